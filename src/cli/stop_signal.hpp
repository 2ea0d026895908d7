#pragma once

#include <atomic>

namespace furlong {

// Handles SIGINT and SIGTERM, and returns the flag that they set. Blocking system calls fail with EINTR.
[[nodiscard]] const std::atomic<bool>& install_stop_handler();

}  // namespace furlong
