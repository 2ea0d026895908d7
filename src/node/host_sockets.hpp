#pragma once

#include <map>
#include <memory>

#include "protocol/cluster_config.hpp"
#include "transport/udp/udp_transport.hpp"

namespace furlong {

// For the socket at local_address, which is a group or an address of `host`.
[[nodiscard]] SocketOptions make_socket_options(const ClusterConfig& config, const HostConfig& host,
                                                std::uint32_t local_address, Port port);

// Opens the sockets of the thread that sends from control_port: Port::kWriter, kRecovery, kSender or kRelay. Adds its
// paths to `counters`, which outlives it. Throws std::runtime_error, but not while one of the host's interfaces is
// usable.
[[nodiscard]] std::unique_ptr<UdpTransport> open_host_transport(const ClusterConfig& config, const HostConfig& host,
                                                                Port control_port, Counters& counters);

// A transport with the descriptor of each channel that it has.
struct ChannelSockets {
  std::unique_ptr<UdpTransport> transport;
  std::map<Channel, int> descriptors;
};

// The two parts of open_host_transport, for a daemon with several streams: the sockets at the host's address, which
// they share, and those of one stream's groups, which cannot send.
[[nodiscard]] ChannelSockets open_unicast_sockets(const ClusterConfig& config, const HostConfig& host,
                                                  Port control_port);
[[nodiscard]] ChannelSockets open_group_sockets(const ClusterConfig& config, const HostConfig& host, Port control_port,
                                                Counters& counters);

// Follows the interfaces, and the reloaded hosts of `config` as sources of the groups. Call it ten times a second.
void maintain_host_transport(const ClusterConfig& config, UdpTransport& transport) noexcept;

// Adds a path for each other host's recovery server that has none yet.
void add_server_paths(const ClusterConfig& config, const HostConfig& host, Counters& counters) noexcept;

}  // namespace furlong
