#pragma once

#include <cstdint>
#include <ctime>

namespace furlong {

inline constexpr std::int64_t kMicrosecondNs = 1'000;
inline constexpr std::int64_t kMillisecondNs = 1'000'000;
inline constexpr std::int64_t kSecondNs = 1'000'000'000;

// The clock of every arrival time and deadline in the API. CLOCK_MONOTONIC_RAW is neither stepped nor slewed by time
// synchronization, so only the oscillator's tolerance separates the rates of two hosts.
[[nodiscard]] inline std::int64_t get_time_ns() noexcept {
  timespec time{};
  clock_gettime(CLOCK_MONOTONIC_RAW, &time);
  return time.tv_sec * kSecondNs + time.tv_nsec;
}

using ClockFunction = std::int64_t (*)() noexcept;

}  // namespace furlong
