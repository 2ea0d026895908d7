#pragma once

#include <algorithm>
#include <atomic>
#include <cstdint>
#include <optional>

#include "os/futex.hpp"
#include "segment/segment_view.hpp"

namespace furlong {

// Says whether the host's ReaderWaker may end a subscriber's next sleep.
//
// Invariant: once a sleep has been followed by updates, the waker ends no other within min_interval_ns of its end.
class SleepSchedule {
 public:
  struct Sleep {
    std::int64_t timeout_ns = 0;
    std::optional<FutexCondition> wake_condition;
  };

  explicit SleepSchedule(std::int64_t min_interval_ns) noexcept : min_interval_ns_(min_interval_ns) {}

  // next_sequence is the reader's, here and below.
  [[nodiscard]] Sleep plan_sleep(const SegmentView& view, std::uint64_t next_sequence, std::int64_t timeout_ns,
                                 std::int64_t now_ns) noexcept {
    if (next_sequence != next_sequence_) earliest_wake_ns_ = sleep_end_ns_ + min_interval_ns_;
    if (now_ns < earliest_wake_ns_) return {std::min(timeout_ns, earliest_wake_ns_ - now_ns), std::nullopt};
    return {timeout_ns, FutexCondition{&view.get_wake_count(), wake_count_}};
  }
  // The caller looks for records afterwards, so a wake-up for any that it misses ends its next sleep. The
  // load orders nothing: a lost wake-up costs only the timeout.
  void record_sleep_end(const SegmentView& view, std::uint64_t next_sequence, std::int64_t now_ns) noexcept {
    wake_count_ = std::atomic_ref(view.get_wake_count()).load(std::memory_order_relaxed);
    next_sequence_ = next_sequence;
    sleep_end_ns_ = now_ns;
  }
  // Updates do not end a sleep before this time.
  [[nodiscard]] std::int64_t get_earliest_wake_ns() const noexcept { return earliest_wake_ns_; }

 private:
  std::int64_t min_interval_ns_;
  std::int64_t earliest_wake_ns_ = kNoTimeNs;
  // As of the end of the last sleep:
  std::uint32_t wake_count_ = 0;
  std::uint64_t next_sequence_ = 0;
  std::int64_t sleep_end_ns_ = kNoTimeNs;
};

}  // namespace furlong
