#include "node/host_sockets.hpp"

#include <fmt/format.h>
#include <stdexcept>
#include <vector>
#include "os/logger.hpp"
#include "transport/udp/address.hpp"

namespace furlong {
namespace {

void check_multicast_route(std::uint32_t host_address, std::uint32_t group) {
  const std::optional<NetworkInterface> interface = find_interface(host_address);
  if (!interface || interface->is_loopback || has_multicast_route(*interface, group)) return;
  get_logger()->warn("group={0} has no route, which lengthens the latency tail; run `ip route add {0}/32 dev {1}`",
                     format_address(group), interface->name);
}

// Refuses an MTU that reaches none of `addresses`. A few hosts behind a smaller link must not stop all the others.
void check_path_mtu(const ClusterConfig& config, std::uint32_t host_address,
                    const std::vector<std::uint32_t>& addresses) {
  std::vector<std::string> errors;
  for (const std::uint32_t address : addresses) {
    const std::uint32_t path_mtu =
        find_path_mtu(host_address, config.get_endpoint(address, Port::kLive)).value_or(config.mtu);
    if (path_mtu >= config.mtu) continue;
    errors.push_back(fmt::format("mtu={} exceeds path_mtu={} of the route to {}; lower network.mtu", config.mtu,
                                 path_mtu, format_address(address)));
  }
  if (errors.empty()) return;
  if (errors.size() == addresses.size()) throw std::runtime_error(errors.front());
  get_logger()->error("{} (affected_host_count={})", errors.front(), errors.size());
}

std::uint32_t get_interface_address(const ClusterConfig& config, const HostConfig& host, std::uint32_t group) {
  return group == config.mirror_group && host.mirror_address != 0 ? host.mirror_address : host.address;
}

bool sends_bulk_data(const HostConfig& host, Port port) {
  return port == Port::kSender || port == Port::kRecovery || (port == Port::kWriter && host.is_relay);
}

void check_routes(const ClusterConfig& config, const HostConfig& host, Port port) {
  if (config.transport == TransportKind::kMulticast) {
    for (const std::uint32_t group :
         port == Port::kSender ? config.get_live_groups() : std::vector{config.repair_group}) {
      check_path_mtu(config, get_interface_address(config, host, group), {group});
      check_multicast_route(get_interface_address(config, host, group), group);
    }
  }
  std::vector<std::uint32_t> addresses;
  for (const HostConfig& other : config.hosts) {
    if (other.address != host.address) addresses.push_back(other.address);
  }
  check_path_mtu(config, host.address, addresses);
}

// local_address is a group, or an address of `host`.
std::unique_ptr<UdpSocket> open_socket(const ClusterConfig& config, const HostConfig& host, std::uint32_t local_address,
                                       Port port) {
  auto socket = std::make_unique<UdpSocket>(SocketOptions{
      .host_address =
          is_multicast_address(local_address) ? get_interface_address(config, host, local_address) : local_address,
      .local_endpoint = config.get_endpoint(local_address, port),
      .mtu = config.mtu,
      .multicast_ttl = config.multicast_ttl,
      // No process needs its own host's multicast: it comes from the segment that the process already has.
      .is_own_source_blocked = true,
      .receive_buffer_bytes = port == Port::kSender ? 0 : config.socket_buffer_bytes,
      .send_buffer_bytes = sends_bulk_data(host, port) ? config.socket_buffer_bytes : 0,
  });
  socket->set_close_on_fork();
  return socket;
}

}  // namespace

std::unique_ptr<UdpTransport> open_host_transport(const ClusterConfig& config, const HostConfig& host,
                                                  Port control_port) {
  const bool is_multicast = config.transport == TransportKind::kMulticast;
  std::vector<std::unique_ptr<UdpSocket>> sockets;
  sockets.push_back(open_socket(config, host, host.address, control_port));
  if (control_port != Port::kSender) {
    sockets.push_back(is_multicast ? open_socket(config, host, config.repair_group, Port::kRepair) : nullptr);
  }
  if (control_port == Port::kWriter) {
    for (const std::uint32_t address : is_multicast ? config.get_live_groups() : std::vector{host.address}) {
      sockets.push_back(open_socket(config, host, address, Port::kLive));
    }
  }
  std::vector<UdpTransport::GroupRoute> routes;
  if (control_port == Port::kSender && host.mirror_address != 0) {
    routes.push_back({config.mirror_group, open_socket(config, host, host.mirror_address, control_port)});
  }
  if (sends_bulk_data(host, control_port)) check_routes(config, host, control_port);
  if (control_port != Port::kSender) {
    get_logger()->info("UDP offloads: segmentation={} coalescing={}", get_offloads().has_segmentation,
                       get_offloads().has_coalescing);
  }
  return std::make_unique<UdpTransport>(std::move(sockets), std::move(routes));
}

}  // namespace furlong
