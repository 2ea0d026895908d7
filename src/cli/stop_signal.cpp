#include "cli/stop_signal.hpp"

#include <csignal>

namespace furlong {

const std::atomic<bool>& install_stop_handler() {
  static std::atomic<bool> is_stop_requested{false};
  struct sigaction action {};
  action.sa_handler = [](int) { is_stop_requested.store(true, std::memory_order_relaxed); };
  sigaction(SIGINT, &action, nullptr);
  sigaction(SIGTERM, &action, nullptr);
  return is_stop_requested;
}

}  // namespace furlong
