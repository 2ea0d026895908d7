#pragma once

#include <algorithm>
#include <array>
#include <functional>

#include "furlong/clock.hpp"

namespace furlong {

// By how much a publisher has fallen behind its feed in the last 32 s, as the active one or as a standby. A constant
// delay does not count.
class DelayHistory {
 public:
  // age_ns is that of the newest feed message when it was admitted.
  void add_sample(std::int64_t age_ns, std::int64_t now_ns) noexcept {
    if (const std::int64_t count = std::min((now_ns - start_ns_) / kIntervalNs, std::ssize(maxima_ns_)); count > 0) {
      std::fill(maxima_ns_.begin(), std::shift_right(maxima_ns_.begin(), maxima_ns_.end(), count), 0);
      start_ns_ = now_ns;
      min_age_ns_ = age_ns_;
    }
    age_ns_ = age_ns;
    min_age_ns_ = std::min(min_age_ns_, age_ns);
    maxima_ns_.front() = std::max(maxima_ns_.front(), get_delay_ns());
  }
  [[nodiscard]] std::int64_t get_delay_ns() const noexcept { return age_ns_ - min_age_ns_; }
  // The longest delay that it has had in three intervals. One pause can span two.
  [[nodiscard]] std::int64_t find_repeated_delay_ns() const noexcept {
    std::array<std::int64_t, 3> longest_ns{};
    std::ranges::partial_sort_copy(maxima_ns_, longest_ns, std::greater());
    return longest_ns.back();
  }

 private:
  static constexpr std::int64_t kIntervalNs = 500 * kMillisecondNs;

  std::array<std::int64_t, 64> maxima_ns_{};  // The first is that of the interval from start_ns_.
  std::int64_t start_ns_ = 0;
  std::int64_t age_ns_ = INT64_MAX;
  std::int64_t min_age_ns_ = INT64_MAX;  // From the last sample before start_ns_ on.
};

}  // namespace furlong
