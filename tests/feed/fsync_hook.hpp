#pragma once

#include <functional>

namespace furlong {

// If set, it runs instead of each fsync of this test program, on the calling thread.
inline std::function<void()>& get_fsync_hook() noexcept {
  static std::function<void()> hook;
  return hook;
}

}  // namespace furlong
