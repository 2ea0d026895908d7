#pragma once

#include <cstdint>
#include <optional>

#include "furlong/clock.hpp"

namespace furlong {

// Decides whether a paced repair gains fast enough to end within kDurationNs. A snapshot would cost the readers a gap.
class CatchUpSchedule {
 public:
  void cancel() noexcept { start_ns_.reset(); }
  [[nodiscard]] bool is_active() const noexcept { return start_ns_.has_value(); }

  // The first call after cancel() starts the schedule.
  [[nodiscard]] bool check_progress(std::uint64_t missing_size, std::int64_t now_ns) noexcept {
    if (!start_ns_) {
      start_ns_ = now_ns;
      initial_size_ = missing_size;
    }
    const double remaining_fraction = 1 - static_cast<double>(now_ns - *start_ns_ - kRampUpNs) / kDurationNs;
    return static_cast<double>(missing_size) <= static_cast<double>(initial_size_) * remaining_fraction;
  }

 private:
  static constexpr std::int64_t kRampUpNs = 50 * kMillisecondNs;  // Of the congestion window.
  // It leaves time for a snapshot before the readers are blind.
  static constexpr std::int64_t kDurationNs = 500 * kMillisecondNs;

  std::optional<std::int64_t> start_ns_;
  std::uint64_t initial_size_ = 0;
};

}  // namespace furlong
