#pragma once

#include <algorithm>
#include <cstdint>
#include <vector>

#include "furlong/clock.hpp"

namespace furlong {

// Tells a gateway when a hole is too old to repair over the link. Each attempt costs a round trip, mostly without any
// progress that a CatchUpSchedule could judge, and a snapshot takes only about three (journal/sites.md).
class BacklogAge {
 public:
  void clear() noexcept { marks_.clear(); }

  // Live data that arrived at arrival_ns showed that the stream had reached next_sequence, which is 0 before any.
  void record_head(std::uint64_t next_sequence, std::int64_t arrival_ns) noexcept {
    if (next_sequence == 0 || (!marks_.empty() && arrival_ns - marks_.back().arrival_ns < kMarkIntervalNs)) return;
    if (marks_.size() == kMaxMarkCount) marks_.erase(marks_.begin());
    marks_.push_back({next_sequence, arrival_ns});
  }

  // Whether `sequence` has been missing for longer than the limit, counted from the last live data before it. A
  // gateway's failover takes 100 ms and three round trips, and must stay within it.
  [[nodiscard]] bool is_overdue(std::uint64_t sequence, std::int64_t round_trip_ns,
                                std::int64_t now_ns) const noexcept {
    if (marks_.empty()) return false;
    const auto later = std::ranges::upper_bound(marks_, sequence, {}, &Mark::next_sequence);
    const Mark& mark = later == marks_.begin() ? marks_.front() : *std::prev(later);
    return now_ns - mark.arrival_ns > std::max(kMinLimitNs, 8 * round_trip_ns);
  }

 private:
  static constexpr std::int64_t kMinLimitNs = 700 * kMillisecondNs;
  static constexpr std::int64_t kMarkIntervalNs = 25 * kMillisecondNs;
  static constexpr std::size_t kMaxMarkCount = 128;

  struct Mark {
    std::uint64_t next_sequence = 0;
    std::int64_t arrival_ns = 0;
  };

  std::vector<Mark> marks_;
};

}  // namespace furlong
