#pragma once

#include <algorithm>
#include <array>
#include <functional>
#include <utility>

#include "furlong/clock.hpp"

namespace furlong {

// By how much a publisher has fallen behind its feed in the last 32 s, as the active one or as a standby. A constant
// delay does not count.
class DelayHistory {
 public:
  static constexpr std::int64_t kDurationNs = 32 * kSecondNs;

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

  std::array<std::int64_t, kDurationNs / kIntervalNs>
      maxima_ns_{};  // The first is that of the interval from start_ns_.
  std::int64_t start_ns_ = 0;
  std::int64_t age_ns_ = INT64_MAX;
  std::int64_t min_age_ns_ = INT64_MAX;  // From the last sample before start_ns_ on.
};

// The sum of the stream's delays, less a credit for each sample that has none.
class DelaySum {
 public:
  // delay_ns rises during one delay. Returns the sum, which is at most max_ns, or 0 unless is_counted.
  std::int64_t add_sample(std::int64_t delay_ns, bool is_counted, std::int64_t credit_ns,
                          std::int64_t max_ns) noexcept {
    counted_ns_ = std::min(counted_ns_, delay_ns);
    sum_ns_ += is_counted ? delay_ns - std::exchange(counted_ns_, delay_ns) : -credit_ns;
    sum_ns_ = std::clamp<std::int64_t>(sum_ns_, 0, max_ns);
    return is_counted ? sum_ns_ : 0;
  }

 private:
  std::int64_t sum_ns_ = 0;
  std::int64_t counted_ns_ = 0;  // The part of the present delay that is in sum_ns_.
};

}  // namespace furlong
