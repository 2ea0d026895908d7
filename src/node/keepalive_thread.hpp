#pragma once

#include <cstdint>
#include <functional>
#include <thread>

#include "os/service_notification.hpp"

namespace furlong {

// Reports to the supervisor, and does nothing else, so that no file, netlink or log call can delay a keepalive.
class KeepaliveThread {
 public:
  static constexpr const char* kName = "furlong-notify";

  // The thread sends READY=1 when is_alive(watchdog_timeout_ns, now_ns) first returns true, and then a keepalive each
  // time. is_alive must not block. `notifier` must outlive this object.
  KeepaliveThread(const ServiceNotifier& notifier, std::function<bool(std::int64_t, std::int64_t)> is_alive);

 private:
  std::jthread thread_;
};

}  // namespace furlong
