#include "socket.hpp"

#include <arpa/inet.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <system_error>

#include "fields.hpp"

namespace itch {
namespace {

std::string format_address(in_addr address) {
  std::array<char, INET_ADDRSTRLEN> text{};
  return inet_ntop(AF_INET, &address, text.data(), text.size());
}

std::string format_endpoint(const sockaddr_in& endpoint) {
  return format_address(endpoint.sin_addr) + ':' + std::to_string(ntohs(endpoint.sin_port));
}

[[noreturn]] void throw_system_error(const std::string& operation) {
  throw std::system_error(errno, std::generic_category(), operation);
}

}  // namespace

in_addr parse_address(std::string_view name, std::string_view text) {
  in_addr address{};
  if (inet_pton(AF_INET, std::string(text).c_str(), &address) != 1) {
    throw std::runtime_error(std::string(name) + "=\"" + std::string(text) + "\": expected an IPv4 address");
  }
  return address;
}

sockaddr_in parse_endpoint(std::string_view name, std::string_view text) {
  const std::size_t colon_index = text.find(':');
  const std::string_view port_text = colon_index == std::string_view::npos ? "" : text.substr(colon_index + 1);
  const auto port = static_cast<std::uint16_t>(parse_decimal(std::string(name) + " port", port_text, UINT16_MAX));
  return {.sin_family = AF_INET, .sin_port = htons(port), .sin_addr = parse_address(name, text.substr(0, colon_index))};
}

Socket::Socket(int type)
    : is_stream_(type == SOCK_STREAM), descriptor_(socket(AF_INET, type | SOCK_NONBLOCK | SOCK_CLOEXEC, 0)) {
  if (descriptor_ < 0) throw_system_error("socket");
}

Socket::Socket(const sockaddr_in& group, in_addr local_address) : Socket(SOCK_DGRAM) {
  endpoint_text_ = format_endpoint(group);
  const int is_shared = 1;
  const int buffer_bytes = 16 << 20;  // Limited by net.core.rmem_max.
  membership_ = {group.sin_addr, local_address};
  if (setsockopt(descriptor_, SOL_SOCKET, SO_REUSEADDR, &is_shared, sizeof(is_shared)) != 0 ||
      setsockopt(descriptor_, SOL_SOCKET, SO_RCVBUF, &buffer_bytes, sizeof(buffer_bytes)) != 0 ||
      setsockopt(descriptor_, IPPROTO_IP, IP_ADD_MEMBERSHIP, &membership_, sizeof(membership_)) != 0 ||
      bind(descriptor_, reinterpret_cast<const sockaddr*>(&group), sizeof(group)) != 0) {
    throw_system_error("join group=" + endpoint_text_ + " on local_address=" + format_address(local_address));
  }
}

Socket::Socket(int type, const sockaddr_in& server) : Socket(type) {
  endpoint_text_ = format_endpoint(server);
  if (connect(descriptor_, reinterpret_cast<const sockaddr*>(&server), sizeof(server)) != 0 && errno != EINPROGRESS) {
    throw_system_error("connect to " + endpoint_text_);
  }
}

Socket::~Socket() { close(descriptor_); }

// EADDRINUSE means that the interface is unchanged, and ENODEV that it is absent.
void Socket::renew_membership() const {
  if (setsockopt(descriptor_, IPPROTO_IP, IP_ADD_MEMBERSHIP, &membership_, sizeof(membership_)) != 0 &&
      errno != EADDRINUSE && errno != ENODEV) {
    throw_system_error("rejoin group=" + endpoint_text_);
  }
}

std::optional<std::string_view> Socket::receive_bytes(std::span<char> buffer) const {
  const ssize_t size = recv(descriptor_, buffer.data(), buffer.size(), 0);
  if (size >= 0) return std::string_view(buffer.data(), size);
  throw_unless_transient("receive from ");
  return std::nullopt;
}

bool Socket::send_bytes(std::string_view bytes) const {
  const ssize_t size = send(descriptor_, bytes.data(), bytes.size(), MSG_NOSIGNAL);
  if (size < 0) throw_unless_transient("send to ");
  return size == static_cast<ssize_t>(bytes.size());
}

// A datagram socket reports an unreachable server once, and works again when the server does.
void Socket::throw_unless_transient(const char* operation) const {
  if (is_stream_ && errno != EAGAIN && errno != EINTR) throw_system_error(operation + endpoint_text_);
}

}  // namespace itch
