#include "os/service_notification.hpp"

#include <unistd.h>

#include <array>
#include <cerrno>
#include <climits>
#include <cstddef>
#include <cstdlib>
#include <cstring>
#include <sstream>

#include "furlong/clock.hpp"

namespace furlong {
namespace {

constexpr std::size_t kPathOffset = offsetof(sockaddr_un, sun_path);

std::int64_t read_environment_integer(const char* name, std::int64_t default_value) {
  const char* text = std::getenv(name);
  return text != nullptr ? std::strtoll(text, nullptr, 10) : default_value;
}

}  // namespace

ServiceNotifier::ServiceNotifier() {
  const char* path = std::getenv("NOTIFY_SOCKET");
  const std::size_t path_length = path != nullptr ? std::strlen(path) : 0;
  if (path_length == 0 || path_length >= sizeof address_.sun_path) return;
  std::memcpy(address_.sun_path, path, path_length);
  if (path[0] == '@') address_.sun_path[0] = '\0';
  address_length_ = kPathOffset + path_length;
  socket_ = FileDescriptor(socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  // The supervisor's queue may hold only 10 datagrams, so a send waits for space instead of losing the state.
  const timeval send_timeout{.tv_sec = 5};
  setsockopt(socket_.get(), SOL_SOCKET, SO_SNDTIMEO, &send_timeout, sizeof send_timeout);
  if (read_environment_integer("WATCHDOG_PID", getpid()) == getpid()) {
    watchdog_timeout_ns_ = read_environment_integer("WATCHDOG_USEC", 0) * kMicrosecondNs;
  }
}

void ServiceNotifier::send_state(std::string_view state) const noexcept {
  if (address_length_ == 0) return;
  const auto* address = reinterpret_cast<const sockaddr*>(&address_);
  // A supervisor with a full queue has keepalives to read, and the next one follows, so this one must not wait.
  const int flags = MSG_NOSIGNAL | (state == "WATCHDOG=1" ? MSG_DONTWAIT : 0);
  TEMP_FAILURE_RETRY(sendto(socket_.get(), state.data(), state.size(), flags, address, address_length_));
}

std::optional<std::string> Notification::find_value(std::string_view name) const {
  const std::string prefix = std::string(name) + "=";
  std::istringstream lines(state);
  for (std::string line; std::getline(lines, line);) {
    if (line.starts_with(prefix)) return line.substr(prefix.size());
  }
  return std::nullopt;
}

NotificationSocket::NotificationSocket() : socket_(socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC | SOCK_NONBLOCK, 0)) {
  const int is_enabled = 1;
  sockaddr_un address{.sun_family = AF_UNIX};
  auto* generic_address = reinterpret_cast<sockaddr*>(&address);
  socklen_t length = sizeof address;
  if (!socket_.is_open() || setsockopt(socket_.get(), SOL_SOCKET, SO_PASSCRED, &is_enabled, sizeof is_enabled) != 0 ||
      bind(socket_.get(), generic_address, sizeof address.sun_family) != 0 ||
      getsockname(socket_.get(), generic_address, &length) != 0) {
    throw_errno("cannot create the notification socket");
  }
  address_ = "@" + std::string(&address.sun_path[1], length - kPathOffset - 1);
}

std::optional<Notification> NotificationSocket::receive_notification() const {
  std::array<char, PIPE_BUF> state{};
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(ucred))> control{};
  iovec buffer{state.data(), state.size()};
  msghdr message{.msg_iov = &buffer, .msg_iovlen = 1, .msg_control = control.data(), .msg_controllen = control.size()};
  const ssize_t size = recvmsg(socket_.get(), &message, 0);
  if (size < 0) return std::nullopt;
  ucred credentials{.uid = static_cast<uid_t>(-1)};
  const cmsghdr* header = CMSG_FIRSTHDR(&message);
  if (header != nullptr && header->cmsg_type == SCM_CREDENTIALS) {
    std::memcpy(&credentials, CMSG_DATA(header), sizeof credentials);
  }
  return Notification{credentials.pid, credentials.uid, std::string(state.data(), static_cast<std::size_t>(size))};
}

}  // namespace furlong
