#include "node/host_sockets.hpp"

#include <fmt/format.h>

#include <utility>
#include <vector>

#include "metrics/path_status.hpp"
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

struct Route {
  std::uint32_t source_address;
  std::uint32_t destination_address;
};

// Only logs, because the kernel may have cached the MTU of a path that has since recovered.
void check_path_mtu(const ClusterConfig& config, const std::vector<Route>& routes) {
  std::vector<std::string> errors;
  for (const auto& [source_address, address] : routes) {
    const std::uint32_t path_mtu =
        find_path_mtu(source_address, config.get_endpoint(address, Port::kLive)).value_or(config.mtu);
    if (path_mtu >= config.mtu) continue;
    errors.push_back(fmt::format("mtu={} exceeds path_mtu={} of the route to {}; lower network.mtu", config.mtu,
                                 path_mtu, format_address(address)));
  }
  if (errors.empty()) return;
  get_logger()->error("{} (affected_route_count={})", errors.front(), errors.size());
}

std::uint32_t get_interface_address(const ClusterConfig& config, const HostConfig& host, std::uint32_t group) {
  return group == config.mirror_group && host.mirror_address != 0 ? host.mirror_address : host.address;
}

std::vector<std::uint32_t> get_group_sources(const ClusterConfig& config, std::uint32_t group) {
  std::vector<std::uint32_t> addresses;
  for (const HostConfig& host : config.hosts) {
    if (group == config.repair_group ? host.is_recovery : host.is_publisher)
      addresses.push_back(get_interface_address(config, host, group));
  }
  return addresses;
}

bool sends_bulk_data(Port port) { return port == Port::kSender || port == Port::kRecovery || port == Port::kRelay; }

void check_routes(const ClusterConfig& config, const HostConfig& host, Port port) {
  std::vector<Route> routes;
  if (config.transport == TransportKind::kMulticast) {
    for (const std::uint32_t group :
         port == Port::kSender ? config.get_live_groups() : std::vector{config.repair_group}) {
      routes.push_back({get_interface_address(config, host, group), group});
      check_multicast_route(routes.back().source_address, group);
    }
    check_path_mtu(config, std::exchange(routes, {}));
  }
  for (const HostConfig& other : config.hosts) {
    if (other.address != host.address) routes.push_back({host.address, other.address});
  }
  check_path_mtu(config, routes);
}

std::unique_ptr<UdpSocket> open_socket(SocketOptions options, PathCounters* path = nullptr) {
  options.path = path;
  auto socket = std::make_unique<UdpSocket>(std::move(options));
  socket->set_close_on_fork();
  return socket;
}

// By channel.
using SocketList = std::vector<std::unique_ptr<UdpSocket>>;

void set_socket(SocketList& sockets, Channel channel, std::unique_ptr<UdpSocket> socket) {
  const auto index = static_cast<std::size_t>(channel);
  sockets.resize(std::max(sockets.size(), index + 1));
  sockets[index] = std::move(socket);
}

void add_unicast_sockets(const ClusterConfig& config, const HostConfig& host, Port control_port, SocketList& sockets,
                         PathCounters* path = nullptr) {
  set_socket(sockets, Channel::kControl,
             open_socket(make_socket_options(config, host, host.address, control_port), path));
  if (control_port == Port::kWriter && config.transport == TransportKind::kUnicast)
    set_socket(sockets, Channel::kLive, open_socket(make_socket_options(config, host, host.address, Port::kLive)));
  if (control_port == Port::kWriter || control_port == Port::kRecovery) {
    get_logger()->info("UDP offloads: segmentation={} coalescing={}", get_offloads().has_segmentation,
                       get_offloads().has_coalescing);
  }
}

// Also adds the paths of the thread to `counters`, and checks its routes.
void add_group_sockets(const ClusterConfig& config, const HostConfig& host, Port control_port, Counters& counters,
                       SocketList& sockets) {
  const bool is_multicast = config.transport == TransportKind::kMulticast;
  if (is_multicast && (control_port == Port::kWriter || control_port == Port::kRecovery)) {
    set_socket(sockets, Channel::kRepair,
               open_socket(make_socket_options(config, host, config.repair_group, Port::kRepair)));
  }
  if (control_port == Port::kWriter) {
    const std::vector<std::uint32_t> groups = config.get_live_groups();
    for (std::size_t index = 0; is_multicast && index < groups.size(); ++index) {
      set_socket(sockets, get_live_channel(index),
                 open_socket(make_socket_options(config, host, groups[index], Port::kLive),
                             &add_path(counters, PathKind::kReceivedGroup, index)));
    }
    add_server_paths(config, host, counters);
  }
  if (sends_bulk_data(control_port)) check_routes(config, host, control_port);
}

ChannelSockets make_channel_sockets(SocketList sockets) {
  ChannelSockets result;
  for (std::size_t index = 0; index < sockets.size(); ++index) {
    if (sockets[index]) result.descriptors[static_cast<Channel>(index)] = sockets[index]->get_descriptor();
  }
  result.transport = std::make_unique<UdpTransport>(std::move(sockets));
  return result;
}

}  // namespace

SocketOptions make_socket_options(const ClusterConfig& config, const HostConfig& host, std::uint32_t local_address,
                                  Port port) {
  const bool is_group = is_multicast_address(local_address);
  SocketOptions options{
      .host_address = is_group ? get_interface_address(config, host, local_address) : local_address,
      .local_endpoint = config.get_endpoint(local_address, port),
      .mtu = config.mtu,
      .multicast_ttl = config.multicast_ttl,
      // No process needs its own host's multicast: it comes from the segment that the process already has.
      .is_own_source_blocked = true,
      .receive_buffer_bytes =
          port == Port::kSender && config.transport == TransportKind::kMulticast ? 0 : config.socket_buffer_bytes,
      .send_buffer_bytes = !is_group && sends_bulk_data(port) ? config.socket_buffer_bytes : 0,
  };
  if (is_group) options.source_addresses = get_group_sources(config, local_address);
  if (host.mirror_address != 0) {
    SocketOptions primary{.host_address = host.address, .mtu = config.mtu};
    SocketOptions mirror{.host_address = host.mirror_address, .mtu = config.mtu};
    allow_one_failure(primary, mirror);
    options.is_redundant = (options.host_address == host.address ? primary : mirror).is_redundant;
  }
  return options;
}

void maintain_host_transport(const ClusterConfig& config, UdpTransport& transport) noexcept {
  transport.update_group_sources([&](std::uint32_t group) { return get_group_sources(config, group); });
  transport.follow_interfaces();
}

void add_server_paths(const ClusterConfig& config, const HostConfig& host, Counters& counters) noexcept {
  if (config.is_link()) return;  // A gateway probes only its present source.
  for (const HostConfig& other : config.hosts) {
    if (other.is_recovery && other.address != host.address)
      add_path(counters, PathKind::kRecoveryServer, other.address);
  }
}

std::unique_ptr<UdpTransport> open_host_transport(const ClusterConfig& config, const HostConfig& host,
                                                  Port control_port, Counters& counters) {
  SocketList sockets;
  std::vector<UdpTransport::GroupRoute> routes;
  if (control_port == Port::kSender && config.mirror_group != 0) {
    const auto add_sent_group = [&](std::size_t index) { return &add_path(counters, PathKind::kSentGroup, index); };
    add_unicast_sockets(config, host, control_port, sockets, add_sent_group(0));
    // A send buffer of its own keeps a slow mirror from holding up the live group, also on the same interface.
    SocketOptions options =
        make_socket_options(config, host, get_interface_address(config, host, config.mirror_group), Port::kSender);
    options.local_endpoint = config.get_endpoint(options.host_address, Port::kMirror);
    routes.push_back({config.mirror_group, open_socket(std::move(options), add_sent_group(1))});
  } else {
    add_unicast_sockets(config, host, control_port, sockets);
  }
  add_group_sockets(config, host, control_port, counters, sockets);
  return std::make_unique<UdpTransport>(std::move(sockets), std::move(routes));
}

ChannelSockets open_unicast_sockets(const ClusterConfig& config, const HostConfig& host, Port control_port) {
  SocketList sockets;
  add_unicast_sockets(config, host, control_port, sockets);
  return make_channel_sockets(std::move(sockets));
}

ChannelSockets open_group_sockets(const ClusterConfig& config, const HostConfig& host, Port control_port,
                                  Counters& counters) {
  SocketList sockets(1);
  add_group_sockets(config, host, control_port, counters, sockets);
  return make_channel_sockets(std::move(sockets));
}

}  // namespace furlong
