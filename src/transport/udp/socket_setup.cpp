#include "transport/udp/socket_setup.hpp"

#include <fmt/format.h>
#include <netinet/udp.h>

#include <cerrno>
#include <cstring>
#include <stdexcept>
#include <string_view>
#include <system_error>

#include "os/logger.hpp"

namespace furlong {
namespace {

template <class Value>
void set_option(int descriptor, int level, int option, const Value& value, std::string_view description) {
  if (setsockopt(descriptor, level, option, &value, sizeof value) != 0) {
    const int error = errno;
    throw std::system_error(error, std::generic_category(), fmt::format("cannot set socket option {}", description));
  }
}

NetworkInterface select_interface(const SocketOptions& options) {
  const std::string address = format_address(options.host_address);
  const auto interface = find_interface(options.host_address);
  if (!interface) {
    throw std::runtime_error(fmt::format(
        "no interface of this machine has address={}; correct the host's address or select another host", address));
  }
  if (!interface->is_up) {
    throw std::runtime_error(
        fmt::format("interface={0} with address={1} is down; run `ip link set {0} up`", interface->name, address));
  }
  if (options.mtu > interface->mtu) {
    throw std::runtime_error(
        fmt::format("mtu={} exceeds interface_mtu={} of interface={}; lower network.mtu or raise the interface's MTU",
                    options.mtu, interface->mtu, interface->name));
  }
  return *interface;
}

struct BufferOption {
  int option;
  int privileged_option;  // Ignores the sysctl, and needs CAP_NET_ADMIN in the initial user namespace.
  std::string_view name;
  std::string_view sysctl;
};
constexpr BufferOption kReceiveBuffer{SO_RCVBUF, SO_RCVBUFFORCE, "SO_RCVBUF", "net.core.rmem_max"};
constexpr BufferOption kSendBuffer{SO_SNDBUF, SO_SNDBUFFORCE, "SO_SNDBUF", "net.core.wmem_max"};

void set_buffer_size(int descriptor, const BufferOption& buffer, int requested_bytes) {
  if (requested_bytes == 0) return;
  // VMA and XLIO size their own queue from this option alone.
  set_option(descriptor, SOL_SOCKET, buffer.option, requested_bytes, buffer.name);
  if (setsockopt(descriptor, SOL_SOCKET, buffer.privileged_option, &requested_bytes, sizeof requested_bytes) == 0) {
    return;
  }
  int reported_bytes = 0;
  socklen_t length = sizeof reported_bytes;
  getsockopt(descriptor, SOL_SOCKET, buffer.option, &reported_bytes, &length);
  const int granted_bytes = reported_bytes / 2;  // The kernel doubles the size to allow for its own overhead.
  if (granted_bytes < requested_bytes) {
    get_logger()->warn("{} was clamped: requested_bytes={} granted_bytes={}; raise {}", buffer.name, requested_bytes,
                       granted_bytes, buffer.sysctl);
  }
}

Endpoint bind_socket(int descriptor, const Endpoint& endpoint) {
  sockaddr_in address = to_socket_address(endpoint);
  socklen_t length = sizeof address;
  auto* generic_address = reinterpret_cast<sockaddr*>(&address);
  if (bind(descriptor, generic_address, length) != 0 || getsockname(descriptor, generic_address, &length) != 0) {
    const int error = errno;
    const std::string_view remedy =
        error == EADDRINUSE ? " (stop the process that uses it, or select another port)" : "";
    throw std::system_error(
        error, std::generic_category(),
        fmt::format("cannot bind a UDP socket to endpoint={}{}", format_endpoint(endpoint), remedy));
  }
  return to_endpoint(address);
}

}  // namespace

Endpoint configure_socket(int descriptor, const SocketOptions& options) {
  const NetworkInterface interface = select_interface(options);
  set_buffer_size(descriptor, kReceiveBuffer, options.receive_buffer_bytes);
  set_buffer_size(descriptor, kSendBuffer, options.send_buffer_bytes);
  if (get_offloads().has_coalescing) {
    set_option(descriptor, SOL_UDP, UDP_GRO, 1, "UDP_GRO");
  }
  set_option(descriptor, IPPROTO_IP, IP_MTU_DISCOVER, IP_PMTUDISC_DO, "IP_MTU_DISCOVER");
  // By default a socket also receives what other sockets joined, on any interface.
  set_option(descriptor, IPPROTO_IP, IP_MULTICAST_ALL, 0, "IP_MULTICAST_ALL");

  const ip_mreqn membership{.imr_address = {htonl(options.host_address)}, .imr_ifindex = interface.index};
  set_option(descriptor, IPPROTO_IP, IP_MULTICAST_IF, membership, "IP_MULTICAST_IF interface=" + interface.name);
  set_option(descriptor, IPPROTO_IP, IP_MULTICAST_TTL, options.multicast_ttl,
             fmt::format("IP_MULTICAST_TTL multicast_ttl={}", options.multicast_ttl));
  set_option(descriptor, IPPROTO_IP, IP_MULTICAST_LOOP, options.is_multicast_looped ? 1 : 0, "IP_MULTICAST_LOOP");

  // Without SO_REUSEADDR, a second process on a unicast port fails to start instead of taking its datagrams.
  const std::uint32_t local_address = options.local_endpoint.address;
  if (!is_multicast_address(local_address)) return bind_socket(descriptor, options.local_endpoint);

  set_option(descriptor, SOL_SOCKET, SO_REUSEADDR, 1, "SO_REUSEADDR");
  const Endpoint bound_endpoint = bind_socket(descriptor, options.local_endpoint);
  change_membership(descriptor, options, true);
  return bound_endpoint;
}

void change_interface(int descriptor, const SocketOptions& options, int old_index, int new_index) {
  ip_mreqn request{{htonl(options.local_endpoint.address)}, {htonl(options.host_address)}, old_index};
  setsockopt(descriptor, IPPROTO_IP, IP_DROP_MEMBERSHIP, &request, sizeof request);  // Fails if it had none.
  request.imr_ifindex = new_index;
  set_option(descriptor, IPPROTO_IP, IP_MULTICAST_IF, request, fmt::format("IP_MULTICAST_IF index={}", new_index));
}

void change_membership(int descriptor, const SocketOptions& options, bool is_member) {
  // The interface may be down by now. The kernel then reports the membership when it comes up.
  const NetworkInterface interface = find_interface(options.host_address).value_or(NetworkInterface{});
  const std::uint32_t local_address = options.local_endpoint.address;
  const ip_mreqn membership{{htonl(local_address)}, {htonl(options.host_address)}, interface.index};
  set_option(descriptor, IPPROTO_IP, is_member ? IP_ADD_MEMBERSHIP : IP_DROP_MEMBERSHIP, membership,
             fmt::format("IP_{}_MEMBERSHIP group={} interface={}", is_member ? "ADD" : "DROP",
                         format_address(local_address), interface.name));
  if (is_member && options.is_own_source_blocked) {
    group_source_req filter{.gsr_interface = static_cast<std::uint32_t>(interface.index)};
    const sockaddr_in group = to_socket_address({local_address, 0});
    const sockaddr_in source = to_socket_address({options.host_address, 0});
    std::memcpy(&filter.gsr_group, &group, sizeof group);
    std::memcpy(&filter.gsr_source, &source, sizeof source);
    // Socket accelerators refuse or ignore it, so UdpSocket::receive filters as well.
    setsockopt(descriptor, IPPROTO_IP, MCAST_BLOCK_SOURCE, &filter, sizeof filter);
  }
}

}  // namespace furlong
