#pragma once

#include <cstdint>
#include <ctime>

#include "furlong/detail/suspended_time.hpp"

namespace furlong {

inline constexpr std::int64_t kMicrosecondNs = 1'000;
inline constexpr std::int64_t kMillisecondNs = 1'000'000;
inline constexpr std::int64_t kSecondNs = 1'000'000'000;

// The clock of every arrival time and deadline in the API: CLOCK_MONOTONIC_RAW plus the time for which the operating
// system has been suspended. It is neither stepped nor slewed by time synchronization, so only the oscillator's
// tolerance separates the rates of two hosts.
[[nodiscard]] inline std::int64_t get_time_ns() noexcept {
  const std::int64_t raw_time_ns = detail::read_clock_ns(CLOCK_MONOTONIC_RAW);
  return raw_time_ns + detail::suspended_time.get_total_ns(raw_time_ns);
}

using ClockFunction = std::int64_t (*)() noexcept;

}  // namespace furlong
