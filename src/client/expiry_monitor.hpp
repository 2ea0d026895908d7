#pragma once

#include <algorithm>
#include <cstdint>
#include <limits>
#include <utility>

#include "furlong/detail/poll_batch.hpp"

namespace furlong {

// Detects that an update expired before its callback returned, without a clock reading for each callback. It keeps the
// earliest deadline that was delivered since the last reading, and asks for the next reading before that is more than
// a tolerance behind. An expiry is never missed, and is reported at most that tolerance early.
class ExpiryMonitor {
 public:
  // In a backtest callbacks take no time, so nothing expires in one.
  void configure(std::int64_t max_age_ns, bool is_real_time) noexcept {
    is_enabled_ = is_real_time;
    tolerance_ns_ = max_age_ns / kTolerancesPerMaxAge;
  }

  // It is armed from when the program can first have seen a fresh price until a status tells it that none is.
  void arm() noexcept { is_armed_ = true; }
  void disarm() noexcept {
    is_armed_ = false;
    clear_deadline();
  }
  [[nodiscard]] bool is_armed() const noexcept { return is_armed_; }

  // True if something with deadline_ns has expired, or would probably be reported as expired after its callbacks.
  [[nodiscard]] bool lacks_margin(std::int64_t deadline_ns, std::int64_t now_ns) const noexcept {
    return is_enabled_ && (deadline_ns < now_ns || get_distance_ns(now_ns, deadline_ns) < 2 * tolerance_ns_);
  }
  // True if check_expiry must precede the delivery of something with deadline_ns.
  [[nodiscard]] bool is_check_due(std::int64_t deadline_ns) const noexcept {
    return deadline_ns > deadline_ns_ && get_distance_ns(deadline_ns_, deadline_ns) > tolerance_ns_;
  }
  // True if something that was recorded since clear_deadline has expired at now_ns.
  [[nodiscard]] bool has_expired(std::int64_t now_ns) const noexcept { return now_ns > deadline_ns_; }
  void clear_deadline() noexcept { deadline_ns_ = kNoDeadlineNs; }
  // Both of those.
  [[nodiscard]] bool check_expiry(std::int64_t now_ns) noexcept {
    return now_ns > std::exchange(deadline_ns_, kNoDeadlineNs);
  }
  void record_deadline(std::int64_t deadline_ns) noexcept {
    if (is_enabled_) deadline_ns_ = std::min(deadline_ns_, deadline_ns);
  }
  void record_expiry() noexcept {
    if (is_armed_) deadline_ns_ = kNeverFreshNs;
  }

  // Records the batch's next update, and returns the end index of the updates that need no check between them.
  [[nodiscard]] std::uint32_t record_updates(const detail::PollBatch& batch, std::int64_t now_ns) noexcept {
    const auto get_deadline = [&](std::uint32_t index) {
      return batch.deadline_rule.get_deadline(batch.updates[index].origin_time_ns);
    };
    const std::int64_t first_deadline_ns = get_deadline(batch.delivered_count);
    std::uint32_t end_index = batch.delivered_count + 1;
    if (first_deadline_ns < now_ns) {
      while (end_index < batch.update_count && get_deadline(end_index) < now_ns) ++end_index;
      return end_index;
    }
    arm();
    record_deadline(first_deadline_ns);
    // One unsigned comparison excludes both an earlier deadline and one for which a check is due.
    const std::uint64_t max_distance_ns =
        is_enabled_ ? tolerance_ns_ - std::min(tolerance_ns_, get_distance_ns(deadline_ns_, first_deadline_ns))
                    : get_distance_ns(first_deadline_ns, kNoDeadlineNs);
    const std::int64_t first_origin_ns = batch.updates[batch.delivered_count].origin_time_ns;
    const detail::PendingUpdate* const updates = batch.updates.data();
    const detail::PendingUpdate* const end =
        std::find_if(updates + end_index, updates + batch.update_count, [&](const detail::PendingUpdate& update) {
          return get_distance_ns(first_origin_ns, update.origin_time_ns) > max_distance_ns;
        });
    end_index = static_cast<std::uint32_t>(end - updates);
    return end_index;
  }

 private:
  static constexpr std::int64_t kNoDeadlineNs = std::numeric_limits<std::int64_t>::max();
  static constexpr std::int64_t kTolerancesPerMaxAge = 16;

  // Unsigned, because a deadline can be kNeverFreshNs.
  [[nodiscard]] static std::uint64_t get_distance_ns(std::int64_t earlier_ns, std::int64_t later_ns) noexcept {
    return static_cast<std::uint64_t>(later_ns) - static_cast<std::uint64_t>(earlier_ns);
  }

  bool is_enabled_ = false;
  bool is_armed_ = false;
  std::uint64_t tolerance_ns_ = 0;
  std::int64_t deadline_ns_ = kNoDeadlineNs;
};

}  // namespace furlong
