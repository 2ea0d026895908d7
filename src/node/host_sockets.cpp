#include "node/host_sockets.hpp"

#include <spdlog/spdlog.h>

#include "net/address.hpp"

namespace furlong {
namespace {

void check_multicast_route(const HostConfig& host, std::uint32_t group) {
  const std::optional<NetworkInterface> interface = find_interface(host.address);
  if (!interface || interface->is_loopback || has_multicast_route(*interface, group)) return;
  spdlog::warn("group={0} has no route, which lengthens the latency tail; run `ip route add {0}/32 dev {1}`",
               format_address(group), interface->name);
}

}  // namespace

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
  if (is_multicast && port == Port::kSender) check_multicast_route(host, config.live_group);
  if (is_multicast && port == Port::kRecovery) check_multicast_route(host, config.repair_group);
  return socket;
}

}  // namespace furlong
