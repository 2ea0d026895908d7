#pragma once

#include <cstdint>
#include <vector>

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

// The burst intervals that begin before end_ns.
[[nodiscard]] inline std::vector<BurstInterval> list_bursts(const GeneratorConfig& config, std::int64_t end_ns) {
  std::vector<BurstInterval> bursts;
  if (config.burst_rate == 0) return bursts;
  for (auto burst = get_next_burst(config, 0); burst.begin_ns < end_ns; burst = get_next_burst(config, burst.end_ns)) {
    bursts.push_back(burst);
  }
  return bursts;
}

}  // namespace furlong
