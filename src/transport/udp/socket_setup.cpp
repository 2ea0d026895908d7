#include "transport/udp/socket_setup.hpp"

#include <fmt/format.h>
#include <netinet/udp.h>

#include <cerrno>
#include <cstring>
#include <set>
#include <string_view>
#include <system_error>

#include "os/logger.hpp"
#include "transport/udp/offloads.hpp"

namespace furlong {
namespace {

template <class Value>
void set_option(int descriptor, int level, int option, const Value& value, std::string_view description) {
  if (setsockopt(descriptor, level, option, &value, sizeof value) != 0) {
    const int error = errno;
    throw std::system_error(error, std::generic_category(), fmt::format("cannot set socket option {}", description));
  }
}

struct BufferOption {
  int option;
  int privileged_option;  // Ignores the sysctl, and needs CAP_NET_ADMIN in the initial user namespace.
  std::string_view name;
  std::string_view sysctl;
};
constexpr BufferOption kReceiveBuffer{SO_RCVBUF, SO_RCVBUFFORCE, "SO_RCVBUF", "net.core.rmem_max"};
constexpr BufferOption kSendBuffer{SO_SNDBUF, SO_SNDBUFFORCE, "SO_SNDBUF", "net.core.wmem_max"};

int get_buffer_size(int descriptor, const BufferOption& buffer) noexcept {
  int reported_bytes = 0;
  socklen_t length = sizeof reported_bytes;
  getsockopt(descriptor, SOL_SOCKET, buffer.option, &reported_bytes, &length);
  return reported_bytes / 2;  // The kernel doubles the size to allow for its own overhead.
}

// False if the sysctl limits the size.
bool request_buffer_size(int descriptor, const BufferOption& buffer, int requested_bytes) {
  // VMA and XLIO size their own queue from this option alone.
  set_option(descriptor, SOL_SOCKET, buffer.option, requested_bytes, buffer.name);
  return setsockopt(descriptor, SOL_SOCKET, buffer.privileged_option, &requested_bytes, sizeof requested_bytes) == 0 ||
         get_buffer_size(descriptor, buffer) >= requested_bytes;
}

void set_buffer_size(int descriptor, const BufferOption& buffer, int requested_bytes) {
  if (requested_bytes == 0 || request_buffer_size(descriptor, buffer, requested_bytes)) return;
  get_logger()->warn("{} was clamped: requested_bytes={} granted_bytes={}; raise {}", buffer.name, requested_bytes,
                     get_buffer_size(descriptor, buffer), buffer.sysctl);
}

// IP_PMTUDISC_DO would also refuse every full datagram for as long as the kernel caches a lower path MTU, which is
// 10 minutes after one ICMP message.
void forbid_fragmentation(int descriptor) {
  set_option(descriptor, IPPROTO_IP, IP_MTU_DISCOVER, IP_PMTUDISC_PROBE, "IP_MTU_DISCOVER");
}

}  // namespace

FileDescriptor create_udp_socket() {
  FileDescriptor descriptor(socket(AF_INET, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  if (!descriptor.is_open()) throw_errno("cannot create a UDP socket");
  return descriptor;
}

void set_coalescing(int descriptor, bool is_enabled) {
  if (get_offloads().has_coalescing) set_option(descriptor, SOL_UDP, UDP_GRO, is_enabled ? 1 : 0, "UDP_GRO");
}

void configure_socket(int descriptor, const SocketOptions& options) {
  set_buffer_size(descriptor, kReceiveBuffer, options.receive_buffer_bytes);
  set_buffer_size(descriptor, kSendBuffer, options.send_buffer_bytes);
  set_coalescing(descriptor, options.is_coalescing_delay_allowed);
  forbid_fragmentation(descriptor);
  // By default a socket also receives what other sockets joined, on any interface.
  set_option(descriptor, IPPROTO_IP, IP_MULTICAST_ALL, 0, "IP_MULTICAST_ALL");
  set_option(descriptor, IPPROTO_IP, IP_MULTICAST_TTL, options.multicast_ttl,
             fmt::format("IP_MULTICAST_TTL multicast_ttl={}", options.multicast_ttl));
  set_option(descriptor, IPPROTO_IP, IP_MULTICAST_LOOP, options.is_multicast_looped ? 1 : 0, "IP_MULTICAST_LOOP");
  if (is_multicast_address(options.local_endpoint.address)) {
    // Without it, a second process on a unicast port fails to start instead of taking its datagrams.
    set_option(descriptor, SOL_SOCKET, SO_REUSEADDR, 1, "SO_REUSEADDR");
  } else if (options.is_redundant) {
    // Sends fail until an interface has the address, so none leaves by another interface.
    set_option(descriptor, IPPROTO_IP, IP_FREEBIND, 1, "IP_FREEBIND");
  }
}

void bind_socket(int descriptor, const Endpoint& endpoint) {
  const sockaddr_in address = to_socket_address(endpoint);
  if (bind(descriptor, reinterpret_cast<const sockaddr*>(&address), sizeof address) == 0) return;
  const int error = errno;
  const std::string_view remedy = error == EADDRINUSE ? " (stop the process that uses it, or select another port)" : "";
  throw std::system_error(error, std::generic_category(),
                          fmt::format("cannot bind a UDP socket to endpoint={}{}", format_endpoint(endpoint), remedy));
}

std::size_t get_send_buffer_size(int descriptor) noexcept {
  return static_cast<std::size_t>(get_buffer_size(descriptor, kSendBuffer));
}

Endpoint get_bound_endpoint(int descriptor) noexcept {
  sockaddr_in address{};
  socklen_t length = sizeof address;
  getsockname(descriptor, reinterpret_cast<sockaddr*>(&address), &length);
  return to_endpoint(address);
}

FileDescriptor clone_for_sending(int descriptor) {
  constexpr std::uint16_t kDiscardPort = 9;
  FileDescriptor clone = create_udp_socket();
  clone.set_close_on_fork();
  request_buffer_size(clone.get(), kSendBuffer, get_buffer_size(descriptor, kSendBuffer));
  forbid_fragmentation(clone.get());
  const Endpoint endpoint = get_bound_endpoint(descriptor);
  const sockaddr_in address = to_socket_address(endpoint);
  const sockaddr_in peer = to_socket_address({endpoint.address, kDiscardPort});
  const auto set_reuse = [&](int is_enabled) {
    set_option(descriptor, SOL_SOCKET, SO_REUSEADDR, is_enabled, "SO_REUSEADDR");
  };
  // A bind needs SO_REUSEADDR on every socket of the port. The clones keep it, for later clones. `descriptor` has it
  // only during this bind, so a second process still fails to start. A connected socket receives only from its peer,
  // which never sends, and still sends to any address that a call names.
  set_option(clone.get(), SOL_SOCKET, SO_REUSEADDR, 1, "SO_REUSEADDR");
  set_reuse(1);
  const bool is_bound = bind(clone.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address) == 0 &&
                        connect(clone.get(), reinterpret_cast<const sockaddr*>(&peer), sizeof peer) == 0;
  set_reuse(0);
  if (!is_bound) throw_errno("cannot open a second socket at endpoint=" + format_endpoint(endpoint));
  return clone;
}

void set_multicast_interface(int descriptor, const NetworkInterface& interface) {
  const ip_mreqn request{.imr_address = {htonl(interface.address)}, .imr_ifindex = interface.index};
  set_option(descriptor, IPPROTO_IP, IP_MULTICAST_IF, request, "IP_MULTICAST_IF interface=" + interface.name);
}

void join_group(int descriptor, const SocketOptions& options, const NetworkInterface& interface) {
  const std::uint32_t group = options.local_endpoint.address;
  const std::string detail = fmt::format("group={} interface={}", format_address(group), interface.name);
  if (is_source_specific_group(group)) {
    for (const std::uint32_t source : std::set(options.source_addresses.begin(), options.source_addresses.end())) {
      if (options.is_own_source_blocked && source == interface.address) continue;
      const ip_mreq_source request{{htonl(group)}, {htonl(interface.address)}, {htonl(source)}};
      set_option(descriptor, IPPROTO_IP, IP_ADD_SOURCE_MEMBERSHIP, request,
                 fmt::format("IP_ADD_SOURCE_MEMBERSHIP {} source={} (net.ipv4.igmp_max_msf limits the sources)", detail,
                             format_address(source)));
    }
    return;
  }
  const ip_mreqn request{{htonl(group)}, {htonl(interface.address)}, interface.index};
  set_option(descriptor, IPPROTO_IP, IP_ADD_MEMBERSHIP, request, "IP_ADD_MEMBERSHIP " + detail);
  if (!options.is_own_source_blocked) return;
  group_source_req filter{.gsr_interface = static_cast<std::uint32_t>(interface.index)};
  const sockaddr_in group_address = to_socket_address({group, 0});
  const sockaddr_in source_address = to_socket_address({interface.address, 0});
  std::memcpy(&filter.gsr_group, &group_address, sizeof group_address);
  std::memcpy(&filter.gsr_source, &source_address, sizeof source_address);
  // Socket accelerators refuse or ignore it, so UdpSocket::receive filters as well.
  setsockopt(descriptor, IPPROTO_IP, MCAST_BLOCK_SOURCE, &filter, sizeof filter);
}

void leave_group(int descriptor, std::uint32_t group, int interface_index) noexcept {
  const ip_mreqn request{.imr_multiaddr = {htonl(group)}, .imr_ifindex = interface_index};
  setsockopt(descriptor, IPPROTO_IP, IP_DROP_MEMBERSHIP, &request, sizeof request);
}

}  // namespace furlong
