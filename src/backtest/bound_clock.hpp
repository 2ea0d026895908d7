#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>

#include "furlong/clock.hpp"

namespace furlong {

// Makes a ClockFunction, which has no context, from a closure. That keeps the live path's clock a plain call, and gives
// each of several backtests its own time. After the destructor, the function returns a time at which nothing is fresh.
class BoundClock {
 public:
  static constexpr std::size_t kMaxCount = 1024;

  // Throws std::runtime_error if kMaxCount others exist.
  explicit BoundClock(std::function<std::int64_t()> read_time_ns);
  BoundClock(const BoundClock&) = delete;
  BoundClock& operator=(const BoundClock&) = delete;
  ~BoundClock();

  [[nodiscard]] ClockFunction get_function() const noexcept;

 private:
  std::function<std::int64_t()> read_time_ns_;
  std::size_t index_ = 0;
};

}  // namespace furlong
