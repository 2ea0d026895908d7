#pragma once

#include <functional>

namespace furlong {

// If set, it runs before each fsync of this test program, on the calling thread.
inline std::function<void()>& get_fsync_hook() noexcept {
  static std::function<void()> hook;
  return hook;
}

}  // namespace furlong
