#pragma once

#include <algorithm>
#include <cstdint>
#include <utility>

#include "furlong/clock.hpp"

namespace furlong {

// Decides whether a large repair proceeds fast enough to end in time. A snapshot would cost the readers a gap.
//
// Only the time with progress counts: while this host or all servers are stalled, a snapshot is no faster.
class CatchUpSchedule {
 public:
  void cancel() noexcept { *this = {}; }
  [[nodiscard]] bool is_active() const noexcept { return is_active_; }

  // `size` is 0 for other time that counts, as when the host writes held updates.
  void on_progress(std::uint64_t size, std::int64_t now_ns) noexcept {
    if (!is_active_) return;
    repaired_size_ += size;
    elapsed_ns_ += std::min(now_ns - std::exchange(last_repair_ns_, now_ns), kMaxPauseNs);
  }

  // Whether missing_size bytes arrive in time at the rate so far. The first call after cancel() starts the schedule.
  [[nodiscard]] bool check_progress(std::uint64_t missing_size, std::int64_t round_trip_ns,
                                    std::int64_t now_ns) noexcept {
    if (!std::exchange(is_active_, true)) last_repair_ns_ = now_ns;
    const std::int64_t ramp_up_ns = std::clamp(kRampUpRoundTrips * round_trip_ns, kMinRampUpNs, kMaxRampUpNs);
    const std::int64_t remaining_ns = ramp_up_ns + kDurationNs - elapsed_ns_;
    return elapsed_ns_ < ramp_up_ns ||
           (remaining_ns > 0 && static_cast<double>(missing_size) * static_cast<double>(elapsed_ns_) <=
                                    static_cast<double>(repaired_size_) * static_cast<double>(remaining_ns));
  }

 private:
  // Of the congestion window.
  static constexpr std::int64_t kRampUpRoundTrips = 100;
  static constexpr std::int64_t kMinRampUpNs = 50 * kMillisecondNs;
  static constexpr std::int64_t kMaxRampUpNs = 250 * kMillisecondNs;
  // It leaves time for a snapshot before the readers are blind.
  static constexpr std::int64_t kDurationNs = 500 * kMillisecondNs;
  static constexpr std::int64_t kMaxPauseNs = 20 * kMillisecondNs;

  bool is_active_ = false;
  std::uint64_t repaired_size_ = 0;
  std::int64_t elapsed_ns_ = 0;
  std::int64_t last_repair_ns_ = 0;
};

}  // namespace furlong
