#pragma once

#include <algorithm>
#include <atomic>
#include <cstdint>

#include "furlong/clock.hpp"

namespace furlong {

// Converts times on get_time_ns() to feed times. These never decrease, and never follow a step of the wall clock.
class FeedClock {
 public:
  // The clock reads feed_time_ns at now_ns.
  FeedClock(std::int64_t feed_time_ns, std::int64_t now_ns) noexcept
      : offset_ns_(feed_time_ns - now_ns), adjustment_time_ns_(now_ns), last_feed_time_ns_(feed_time_ns) {}

  [[nodiscard]] std::int64_t get_feed_time_ns(std::int64_t time_ns) noexcept {
    last_feed_time_ns_ = std::max(last_feed_time_ns_, time_ns + offset_ns_.load(std::memory_order_relaxed));
    return last_feed_time_ns_;
  }

  // Approaches the wall clock by at most max_slew_ppm of the time since the last call, so that the oscillator's error
  // does not add up over a day. Returns how far the wall clock is still ahead. One other thread may call it.
  std::int64_t follow_wall_clock(std::int64_t wall_time_ns, std::int64_t now_ns, std::int64_t max_slew_ppm) noexcept {
    const std::int64_t limit_ns = (now_ns - adjustment_time_ns_) / kMicrosecondNs * max_slew_ppm / 1000;
    const std::int64_t error_ns = wall_time_ns - now_ns - offset_ns_.load(std::memory_order_relaxed);
    const std::int64_t adjustment_ns = std::clamp(error_ns, -limit_ns, limit_ns);
    offset_ns_.fetch_add(adjustment_ns, std::memory_order_relaxed);
    adjustment_time_ns_ = now_ns;
    return error_ns - adjustment_ns;
  }

 private:
  std::atomic<std::int64_t> offset_ns_;
  std::int64_t adjustment_time_ns_;
  std::int64_t last_feed_time_ns_;
};

}  // namespace furlong
