#include "feed/live/repair_socket.hpp"

#include <linux/errqueue.h>
#include <netinet/in.h>

#include <array>
#include <cerrno>
#include <cstring>

namespace furlong {
namespace {

SocketOptions make_socket_options(const SocketOptions& line) {
  return {.host_address = line.host_address,
          .local_endpoint = {line.interface_name.empty() ? line.host_address : 0, 0},
          .receive_buffer_bytes = line.receive_buffer_bytes,
          .interface_name = line.interface_name,
          .is_redundant = line.is_redundant};
}

}  // namespace

// Without IP_RECVERR, a dead sender is only found by the timeout.
RepairSocket::RepairSocket(const SocketOptions& line_options) : socket_(make_socket_options(line_options)) {
  const int is_enabled = 1;
  setsockopt(socket_.get_descriptor(), IPPROTO_IP, IP_RECVERR, &is_enabled, sizeof(is_enabled));
}

bool RepairSocket::send(const Endpoint& destination, std::span<const std::byte> request) noexcept {
  const sockaddr_in address = to_socket_address(destination);
  const ssize_t size = sendto(socket_.get_descriptor(), request.data(), request.size(), 0,
                              reinterpret_cast<const sockaddr*>(&address), sizeof(address));
  return size >= 0 || errno != ENETUNREACH;
}

std::optional<Endpoint> RepairSocket::take_closed_endpoint() noexcept {
  sockaddr_in address{};
  alignas(cmsghdr) std::array<char, 256> control{};
  msghdr message{.msg_name = &address,
                 .msg_namelen = sizeof(address),
                 .msg_control = control.data(),
                 .msg_controllen = control.size()};
  if (recvmsg(socket_.get_descriptor(), &message, MSG_ERRQUEUE) < 0) return std::nullopt;
  for (cmsghdr* item = CMSG_FIRSTHDR(&message); item != nullptr; item = CMSG_NXTHDR(&message, item)) {
    if (item->cmsg_level != IPPROTO_IP || item->cmsg_type != IP_RECVERR) continue;
    sock_extended_err error{};
    std::memcpy(&error, CMSG_DATA(item), sizeof(error));
    if (error.ee_errno == ECONNREFUSED) return to_endpoint(address);
  }
  return std::nullopt;
}

}  // namespace furlong
