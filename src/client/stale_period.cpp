#include "client/stale_period.hpp"

#include <algorithm>
#include <initializer_list>

#include "furlong/clock.hpp"

namespace furlong {

void StalePeriod::add_time(StaleReason reason, std::int64_t duration_ns, Counters& counters) noexcept {
  // The 1 lets a cause that was seen only at the last moment win over one that was not seen.
  durations_ns_[static_cast<std::size_t>(reason)] += duration_ns + 1;
  duration_ns_ += duration_ns;
  if (duration_ns_ >= kSecondNs) report(select_cause(), counters);
}

// The remainder of a long period is mostly its recovery, so it keeps the period's cause.
void StalePeriod::end(Counters& counters) noexcept { report(get_cause(), counters); }

StaleReason StalePeriod::select_cause() const noexcept {
  using enum StaleReason;
  const auto get_duration_ns = [this](StaleReason reason) { return durations_ns_[static_cast<std::size_t>(reason)]; };
  const auto find_longest = [&](std::initializer_list<StaleReason> reasons) {
    return std::ranges::max(reasons, {}, get_duration_ns);  // The first of equal ones.
  };
  if (2 * (get_duration_ns(kSlowReader) + get_duration_ns(kNotPolling)) > duration_ns_) {
    return find_longest({kSlowReader, kNotPolling});
  }
  const StaleReason cause = find_longest(
      {kNone, kPacketLoss, kNoWriter, kHostLink, kPublisher, kFeedSilent, kFeedLate, kFeedConflict, kFeedReset});
  if (cause == kFeedReset && get_duration_ns(kFeedConflict) != 0) return kFeedConflict;  // The reset ended it.
  // A new epoch often needs a repair or a snapshot. Without a cause, the remaining reasons are only symptoms.
  if (has_epoch_changed_ && (cause == kNone || cause == kPacketLoss)) {
    return get_duration_ns(kFeedReset) != 0 ? kFeedReset : kPublisher;
  }
  return cause != kNone ? cause : find_longest({kNoData, kNoSnapshot, kNoClockBound});
}

void StalePeriod::report(StaleReason cause, Counters& counters) noexcept {
  const bool is_continuation = cause == reported_cause_;
  StaleTotals& totals = counters.stale_totals[static_cast<std::size_t>(cause)];
  totals.period_count.add(is_continuation ? 0 : 1);
  totals.duration_ns.add(duration_ns_);
  const std::int64_t earlier_duration_ns = is_continuation ? reported_duration_ns_ : 0;
  const std::int64_t total_duration_ns = earlier_duration_ns + duration_ns_;
  counters.events.append({.start_ns = start_ns_,
                          .duration_ns = duration_ns_,
                          .cause = static_cast<std::uint8_t>(cause),
                          .is_continuation = static_cast<std::uint8_t>(is_continuation),
                          .earlier_duration_ms = static_cast<std::uint32_t>(earlier_duration_ns / kMillisecondNs)});
  begin(start_ns_ + duration_ns_);
  reported_cause_ = cause;
  reported_duration_ns_ = total_duration_ns;
}

}  // namespace furlong
