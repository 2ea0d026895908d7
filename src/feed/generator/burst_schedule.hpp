#pragma once

#include <cstdint>

#include "feed/feed_config.hpp"

namespace furlong {

// Scheduled times [begin_ns, end_ns).
struct BurstInterval {
  std::int64_t begin_ns = 0;
  std::int64_t end_ns = 0;
  friend bool operator==(const BurstInterval&, const BurstInterval&) = default;
};

// The burst interval that contains time_ns, or else the next one. Requires a nonzero burst_rate.
[[nodiscard]] inline BurstInterval get_next_burst(const GeneratorConfig& config, std::int64_t time_ns) noexcept {
  const std::int64_t end_ns = (time_ns / config.burst_period_ns + 1) * config.burst_period_ns;
  return {end_ns - config.burst_duration_ns, end_ns};
}

}  // namespace furlong
