#pragma once

#include <chrono>
#include <cstdint>

#include "furlong/clock.hpp"

namespace furlong {

// Nanoseconds since the Unix epoch. No timeout depends on it.
[[nodiscard]] inline std::int64_t get_wall_time_ns() noexcept {
  return std::chrono::nanoseconds(std::chrono::system_clock::now().time_since_epoch()).count();
}

// The wall clock minus get_time_ns(). A preemption between the two readings can only make it too low.
[[nodiscard]] inline std::int64_t get_wall_offset_ns() noexcept {
  const std::int64_t wall_time_ns = get_wall_time_ns();
  return wall_time_ns - get_time_ns();
}

}  // namespace furlong
