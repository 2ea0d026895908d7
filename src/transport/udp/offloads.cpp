#include "transport/udp/offloads.hpp"

#include <netinet/udp.h>
#include <poll.h>

#include <cerrno>

#include "os/mapping.hpp"
#include "transport/udp/address.hpp"
#include "transport/udp/socket_calls.hpp"

namespace furlong {
namespace {

constexpr std::size_t kProbeDatagramSize = 16;
constexpr int kProbeTimeoutMs = 20;

bool set_udp_option(int descriptor, int option, int value) noexcept {
  return setsockopt(descriptor, SOL_UDP, option, &value, sizeof value) == 0;
}

Offloads probe_offloads() noexcept {
  const FileDescriptor socket_owner(socket(AF_INET, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  const int descriptor = socket_owner.get();
  // Onload passes a local send to the kernel, so the send below would succeed. But it refuses every SOL_UDP option.
  if (descriptor < 0 || !set_udp_option(descriptor, UDP_SEGMENT, 0)) return {};
  const bool is_gro_accepted = set_udp_option(descriptor, UDP_GRO, 1);

  const int is_enabled = 1;
  setsockopt(descriptor, IPPROTO_IP, IP_FREEBIND, &is_enabled, sizeof is_enabled);  // Loopback may be down.
  sockaddr_in address = to_socket_address({INADDR_LOOPBACK, 0});
  socklen_t length = sizeof address;
  auto* generic_address = reinterpret_cast<sockaddr*>(&address);
  std::array<std::byte, 2 * kProbeDatagramSize> bytes{};
  const DatagramBatch batch{bytes, kProbeDatagramSize};
  pollfd request{descriptor, POLLIN};
  iovec vector{bytes.data(), bytes.size()};
  ControlBuffer control;
  mmsghdr message{{.msg_iov = &vector, .msg_iovlen = 1, .msg_control = &control, .msg_controllen = sizeof control}};
  const bool is_received =
      bind(descriptor, generic_address, length) == 0 && getsockname(descriptor, generic_address, &length) == 0 &&
      send_segmented(descriptor, address, batch).error == 0 && poll(&request, 1, kProbeTimeoutMs) == 1 &&
      recvmmsg(descriptor, &message, 1, 0, nullptr) == 1;
  if (!is_received) {
    // Loopback is down or filtered. The kernel parses control messages before it looks for a route, so its refusal of a
    // malformed one shows that they reach it.
    if (address.sin_port == 0) return {};
    const bool is_parsed = send_segmented(descriptor, address, batch, 1).error == EINVAL;
    return {is_parsed, is_parsed && is_gro_accepted, is_parsed};
  }
  // A library that drops control messages also keeps its own receive queues, which no local datagram passes through.
  const bool is_segmented = get_datagram_size(message) == kProbeDatagramSize;
  return {is_segmented, is_segmented && message.msg_len == bytes.size(), is_segmented};
}

}  // namespace

const Offloads& get_offloads() noexcept {
  static const Offloads kOffloads = probe_offloads();
  return kOffloads;
}

}  // namespace furlong
