#pragma once

#include "transport/udp/udp_socket.hpp"

namespace furlong {

// Applies `options` to a new UDP socket and binds it. Returns the bound endpoint. Throws std::runtime_error.
Endpoint configure_socket(int descriptor, const SocketOptions& options);

}  // namespace furlong
