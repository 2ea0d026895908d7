#pragma once

#include <memory>

#include "protocol/cluster_config.hpp"
#include "transport/udp/udp_transport.hpp"

namespace furlong {

// Opens the sockets of the thread that sends from control_port: Port::kWriter, kRecovery or kSender. Throws
// std::runtime_error.
[[nodiscard]] std::unique_ptr<UdpTransport> open_host_transport(const ClusterConfig& config, const HostConfig& host,
                                                                Port control_port);

}  // namespace furlong
