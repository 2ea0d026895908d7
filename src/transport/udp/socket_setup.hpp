#pragma once

#include "transport/udp/udp_socket.hpp"

namespace furlong {

// Applies `options` to a new UDP socket and binds it. Returns the bound endpoint. Throws std::runtime_error.
Endpoint configure_socket(int descriptor, const SocketOptions& options);

// Joins or leaves the group options.local_endpoint.address. Throws std::runtime_error.
void change_membership(int descriptor, const SocketOptions& options, bool is_member);

// Sends multicast on the interface with new_index, and ends any membership on the one with old_index.
void change_interface(int descriptor, const SocketOptions& options, int old_index, int new_index);

}  // namespace furlong
