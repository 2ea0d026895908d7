#pragma once

#include <sys/socket.h>
#include <sys/types.h>
#include <sys/un.h>

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "os/mapping.hpp"

namespace furlong {

// The two ends of the protocol of sd_notify(3). `furlong up` and systemd supervise a daemon in the same way.

class ServiceNotifier {
 public:
  // Reads $NOTIFY_SOCKET, $WATCHDOG_USEC and $WATCHDOG_PID. Without a supervisor, send_state does nothing.
  ServiceNotifier();

  void send_state(std::string_view state) const noexcept;
  // 0 if there is no watchdog.
  [[nodiscard]] std::int64_t get_watchdog_timeout_ns() const noexcept { return watchdog_timeout_ns_; }

 private:
  FileDescriptor socket_;
  sockaddr_un address_{.sun_family = AF_UNIX};
  socklen_t address_length_ = 0;
  std::int64_t watchdog_timeout_ns_ = 0;
};

struct Notification {
  // Verified by the kernel.
  pid_t process_id = 0;
  uid_t user_id = static_cast<uid_t>(-1);
  std::string state;  // Lines of NAME=VALUE.

  // Empty if no line assigns `name`.
  [[nodiscard]] std::optional<std::string> find_value(std::string_view name) const;
};

class NotificationSocket {
 public:
  // Binds a free address in the abstract namespace. Throws std::system_error.
  NotificationSocket();

  // Never blocks.
  [[nodiscard]] std::optional<Notification> receive_notification() const;
  // The value for $NOTIFY_SOCKET.
  [[nodiscard]] const std::string& get_address() const noexcept { return address_; }
  [[nodiscard]] int get_descriptor() const noexcept { return socket_.get(); }

 private:
  FileDescriptor socket_;
  std::string address_;
};

}  // namespace furlong
