#pragma once

#include <cstdint>

#include "furlong/clock.hpp"

namespace furlong {

// The clock of a loop. The simulation substitutes its own.
class TimeSource {
 public:
  virtual ~TimeSource() = default;
  [[nodiscard]] virtual std::int64_t read_time_ns() const noexcept = 0;
};

// The clock of get_time_ns().
class HostClock final : public TimeSource {
 public:
  [[nodiscard]] std::int64_t read_time_ns() const noexcept override { return get_time_ns(); }
};

}  // namespace furlong
