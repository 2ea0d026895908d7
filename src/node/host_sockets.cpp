#include "node/host_sockets.hpp"

#include <fmt/format.h>
#include <stdexcept>
#include <vector>
#include "os/logger.hpp"
#include "transport/udp/address.hpp"

namespace furlong {
namespace {

void check_multicast_route(const HostConfig& host, std::uint32_t group) {
  const std::optional<NetworkInterface> interface = find_interface(host.address);
  if (!interface || interface->is_loopback || has_multicast_route(*interface, group)) return;
  get_logger()->warn("group={0} has no route, which lengthens the latency tail; run `ip route add {0}/32 dev {1}`",
                     format_address(group), interface->name);
}

// Refuses an MTU that reaches none of `addresses`. A few hosts behind a smaller link must not stop all the others.
void check_path_mtu(const ClusterConfig& config, const HostConfig& host, const std::vector<std::uint32_t>& addresses) {
  std::vector<std::string> errors;
  for (const std::uint32_t address : addresses) {
    const std::uint32_t path_mtu =
        find_path_mtu(host.address, config.get_endpoint(address, Port::kLive)).value_or(config.mtu);
    if (path_mtu >= config.mtu) continue;
    errors.push_back(fmt::format("mtu={} exceeds path_mtu={} of the route to {}; lower network.mtu", config.mtu,
                                 path_mtu, format_address(address)));
  }
  if (errors.empty()) return;
  if (errors.size() == addresses.size()) throw std::runtime_error(errors.front());
  get_logger()->error("{} (affected_host_count={})", errors.front(), errors.size());
}

void check_path_mtus(const ClusterConfig& config, const HostConfig& host) {
  if (config.transport == TransportKind::kMulticast) {
    for (const std::uint32_t group : {config.live_group, config.repair_group}) check_path_mtu(config, host, {group});
  }
  std::vector<std::uint32_t> addresses;
  for (const HostConfig& other : config.hosts) {
    if (other.address != host.address) addresses.push_back(other.address);
  }
  check_path_mtu(config, host, addresses);
}

std::unique_ptr<UdpSocket> open_host_socket(const ClusterConfig& config, const HostConfig& host, Port port) {
  const bool is_multicast = config.transport == TransportKind::kMulticast;
  if (port == Port::kRepair && !is_multicast) return nullptr;
  std::uint32_t local_address = host.address;
  if (port == Port::kRepair) local_address = config.repair_group;
  if (port == Port::kLive && is_multicast) local_address = config.live_group;

  const bool sends_bulk_data =
      port == Port::kSender || port == Port::kRecovery || (port == Port::kWriter && host.is_relay);
  auto socket = std::make_unique<UdpSocket>(SocketOptions{
      .host_address = host.address,
      .local_endpoint = config.get_endpoint(local_address, port),
      .mtu = config.mtu,
      .multicast_ttl = config.multicast_ttl,
      // No process needs its own host's multicast: it comes from the segment that the process already has.
      .is_own_source_blocked = true,
      .receive_buffer_bytes = port == Port::kSender ? 0 : config.socket_buffer_bytes,
      .send_buffer_bytes = sends_bulk_data ? config.socket_buffer_bytes : 0,
  });
  socket->set_close_on_fork();
  if (sends_bulk_data) check_path_mtus(config, host);
  if (is_multicast && port == Port::kSender) check_multicast_route(host, config.live_group);
  if (is_multicast && port == Port::kRecovery) check_multicast_route(host, config.repair_group);
  return socket;
}

}  // namespace

std::unique_ptr<UdpTransport> open_host_transport(const ClusterConfig& config, const HostConfig& host,
                                                  Port control_port) {
  std::vector<std::unique_ptr<UdpSocket>> sockets;
  sockets.push_back(open_host_socket(config, host, control_port));
  if (control_port != Port::kSender) sockets.push_back(open_host_socket(config, host, Port::kRepair));
  if (control_port == Port::kWriter) sockets.push_back(open_host_socket(config, host, Port::kLive));
  if (control_port != Port::kSender) {
    get_logger()->info("UDP offloads: segmentation={} coalescing={}", get_offloads().has_segmentation,
                       get_offloads().has_coalescing);
  }
  return std::make_unique<UdpTransport>(std::move(sockets));
}

}  // namespace furlong
