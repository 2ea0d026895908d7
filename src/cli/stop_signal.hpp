#pragma once

#include <atomic>

namespace furlong {

// Handles SIGINT and SIGTERM, and returns the flag that they set. Blocking system calls fail with EINTR.
[[nodiscard]] const std::atomic<bool>& install_stop_handler();

// The last of those signals that arrived; 0 if none has.
[[nodiscard]] int get_stop_signal() noexcept;

// Makes SIGHUP request a reload of the cluster file.
void install_reload_handler();

}  // namespace furlong
