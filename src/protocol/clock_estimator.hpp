#pragma once

#include <algorithm>
#include <cstdint>

#include "furlong/clock.hpp"
#include "segment/clock_bound.hpp"

namespace furlong {

// How long a clock bound in a receiver's ring holds. At the default drift rate it costs 4 us of max_age.
inline constexpr std::int64_t kClockBoundHorizonNs = 20 * kMillisecondNs;

// How far two clocks can drift apart in duration_ns, rounded up.
[[nodiscard]] inline std::int64_t get_max_drift_ns(std::int64_t duration_ns, std::int64_t drift_ppm) noexcept {
  return duration_ns <= 0 ? 0 : (duration_ns / 1000 + 1) * drift_ppm / 1000 + 1;
}

// An upper bound of the publisher's clock at local time now_ns. `bound` must be known.
[[nodiscard]] inline std::int64_t get_latest_publisher_time_ns(const ClockBound& bound, std::int64_t now_ns,
                                                               std::int64_t drift_ppm) noexcept {
  return now_ns - bound.offset_ns + get_max_drift_ns(now_ns - bound.valid_until_ns, drift_ppm);
}

// Keeps the best lower bound of (local clock - publisher's clock) for one epoch.
//
// A probe sent at local time t is answered later, with a publisher time of at most p. The offset is then at least
// t - p, whatever the delays were: delay only makes the bound looser, and prices look older.
class ClockEstimator {
 public:
  explicit ClockEstimator(std::int64_t drift_ppm) noexcept : drift_ppm_(drift_ppm) {}

  void reset() noexcept { best_ = {}; }

  void add_sample(std::int64_t probe_time_ns, std::int64_t publisher_time_ns, std::int64_t bound_age_ns) noexcept {
    best_.measured_ns = std::max(best_.measured_ns, probe_time_ns - bound_age_ns);
    const ClockBound sample{probe_time_ns - publisher_time_ns, probe_time_ns, best_.measured_ns};
    const std::int64_t time_ns = std::max(probe_time_ns, best_.valid_until_ns);
    if (!best_.is_known() || extend(sample, time_ns).offset_ns > extend(best_, time_ns).offset_ns) best_ = sample;
  }

  // A bound that holds until valid_until_ns, or an unknown one.
  [[nodiscard]] ClockBound get_bound(std::int64_t valid_until_ns) const noexcept {
    return best_.is_known() ? extend(best_, valid_until_ns) : ClockBound{};
  }
  [[nodiscard]] std::int64_t get_measured_ns() const noexcept { return best_.measured_ns; }

 private:
  [[nodiscard]] ClockBound extend(const ClockBound& bound, std::int64_t time_ns) const noexcept {
    return {bound.offset_ns - get_max_drift_ns(time_ns - bound.valid_until_ns, drift_ppm_), time_ns, bound.measured_ns};
  }

  std::int64_t drift_ppm_;
  ClockBound best_;
};

}  // namespace furlong
