#pragma once

#include <chrono>
#include <cstdint>

namespace furlong {

// Nanoseconds since the Unix epoch. For labels only: no timeout or age depends on it.
[[nodiscard]] inline std::int64_t get_wall_time_ns() noexcept {
  return std::chrono::nanoseconds(std::chrono::system_clock::now().time_since_epoch()).count();
}

}  // namespace furlong
