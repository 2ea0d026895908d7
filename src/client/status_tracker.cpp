#include "client/status_tracker.hpp"

#include <algorithm>

#include "segment/stream_diagnosis.hpp"

namespace furlong {
namespace {

constexpr std::int64_t kMaxAgesPerHysteresis = 4;
// After a reset, the publishers need this long for a message, an election and the first refreshes.
constexpr std::int64_t kResetDurationNs = 120 * kMillisecondNs;
// A diagnosis can stall the writer, so most polls keep the last one.
constexpr std::int64_t kMinDiagnosisIntervalNs = 100 * kMicrosecondNs;
constexpr std::int64_t kMaxDiagnosisIntervalNs = 5 * kMillisecondNs;

// After a reset, a publisher has first had no feed, and then a late one.
bool is_symptom_of_reset(StaleReason reason) noexcept {
  using enum StaleReason;
  return reason == kFeedSilent || reason == kFeedLate || reason == kPublisher || reason == kNoData;
}

}  // namespace

StatusTracker::~StatusTracker() {
  if (batch_.status != Status::kLive) end_period();
}

bool StatusTracker::is_catching_up(std::int64_t now_ns) const noexcept {
  const bool has_time = batch_.status == Status::kBlind ||
                        (batch_.status == Status::kStale && now_ns - stale_since_ns_ < kBlindTimeoutNs);
  return has_time && !is_hysteresis_skipped_ && reader_.may_have_backlog() && reader_.has_new_records();
}

bool StatusTracker::update_status_not_live(std::int64_t now_ns) noexcept {
  const Status status = get_status(now_ns);
  // Hysteresis. A subscriber that is catching up and barely fresh would be stale again after its own on_status
  // callback, and so on at every poll, without ever gaining on the writer.
  // One whose cost rises as its lag falls can settle short of that margin, so the hysteresis ends after a while.
  if (status != Status::kLive || fresh_since_ns_ == kNoTimeNs)
    fresh_since_ns_ = status == Status::kLive ? now_ns : kNoTimeNs;
  const bool is_live_withheld = status == Status::kLive && batch_.fresh_until_ns - now_ns < batch_.max_age_ns / 2 &&
                                now_ns - fresh_since_ns_ < kMaxAgesPerHysteresis * batch_.max_age_ns &&
                                is_catching_up(now_ns);
  is_hysteresis_skipped_ = false;
  if (is_live_withheld || status == batch_.status) return false;
  set_status(status, now_ns);
  return true;
}

void StatusTracker::set_status(Status status, std::int64_t now_ns) noexcept {
  Counters& counters = segment_.get_counters();
  if (status == Status::kStale) {
    stale_since_ns_ = now_ns;
    // A subscriber that was paused learns only now that it has been stale since its deadline.
    begin_period(std::min(std::max(last_deadline_ns_, previous_poll_ns_), now_ns));
    record_stale_poll(now_ns);
    counters[Counter::kStaleTransitions].add();
  } else if (status == Status::kBlind) {
    counters[Counter::kBlindTransitions].add();
  } else {
    known_generation_ = reader_.get_state().feed_generation;
    account_until(now_ns);
    end_period();
  }
  counters[Counter::kReaderStatus].set(static_cast<std::uint64_t>(status));
  batch_.status = status;
  fresh_since_ns_ = kNoTimeNs;
}

std::int64_t StatusTracker::get_time_until_blind_ns(std::int64_t now_ns) const noexcept {
  return kBlindTimeoutNs - (stale_since_ns_ != kNoTimeNs ? std::min(now_ns - stale_since_ns_, kBlindTimeoutNs) : 0);
}

Status StatusTracker::get_status(std::int64_t now_ns) const noexcept {
  if (now_ns <= batch_.fresh_until_ns) return Status::kLive;
  const bool is_timer_running = batch_.status != Status::kLive && stale_since_ns_ != kNoTimeNs;
  return is_timer_running && now_ns - stale_since_ns_ >= kBlindTimeoutNs ? Status::kBlind : Status::kStale;
}

StaleReason StatusTracker::get_reason(std::int64_t now_ns) const noexcept {
  const StaleReason reason = diagnosis_.diagnose(now_ns);
  if (reason == StaleReason::kSlowReader && was_absent()) {
    const bool was_in_callbacks = 2 * (callbacks_end_ns_ - previous_poll_ns_) > poll_ns_ - previous_poll_ns_;
    // A process cannot tell a stop signal during a callback from a slow callback, but the host's writer sees it.
    return was_in_callbacks && !segment_.was_stopped() ? reason : StaleReason::kNotPolling;
  }
  // The poll that finds the subscriber stale directly follows an idle one, so its unread records were written late.
  if (reason == StaleReason::kSlowReader && stale_since_ns_ >= poll_ns_ && callbacks_end_ns_ < previous_poll_ns_ &&
      now_ns - previous_poll_ns_ <= batch_.max_age_ns / 2) {
    return StaleReason::kNoData;
  }
  if (now_ns < reset_ns_ + kResetDurationNs && is_symptom_of_reset(reason)) return StaleReason::kFeedReset;
  const bool is_writer_idle =
      segment_.is_real_time() && segment_.get_view() && batch_.status != Status::kLive &&
      reader_.get_state().ring_position == ring_position_ && !diagnosis_.is_behind() &&
      now_ns - last_record_ns_ > get_diagnosis_age_ns(segment_.get_view()->get_geometry().max_age_ns);
  // A writer that runs would have written a flag or a clock bound by now. One that crashed has left its last flags.
  const bool has_no_writer = is_writer_idle && (reason == StaleReason::kNoData || segment_.has_writer_exited(now_ns));
  return has_no_writer ? StaleReason::kNoWriter : reason;
}

void StatusTracker::begin_period(std::int64_t start_ns) noexcept {
  period_.begin(start_ns);
  period_epoch_ = batch_.epoch;
  period_generation_ = reader_.get_state().feed_generation;
  accounted_until_ns_ = last_record_ns_ = start_ns;
  reason_ = StaleReason::kNone;
}

void StatusTracker::end_period() noexcept {
  // The wait for the first snapshot is no incident unless it is long.
  if (last_deadline_ns_ == kNoTimeNs && !period_.is_reported()) return;
  Counters& counters = segment_.get_counters();
  period_.end(counters);
  counters[Counter::kStaleReason].set(static_cast<std::uint64_t>(period_.get_cause()));
}

void StatusTracker::record_stale_poll(std::int64_t now_ns) noexcept {
  if (stale_since_ns_ == kNoTimeNs) {  // The first poll starts the timeout from stale to blind.
    previous_poll_ns_ = now_ns;
    stale_since_ns_ = earlier_stale_since_ns_ != kNoTimeNs ? earlier_stale_since_ns_ : now_ns;
    begin_period(now_ns);
  }
  const StreamState& state = reader_.get_state();
  if (known_generation_ && *known_generation_ < state.feed_generation) {
    known_generation_ = state.feed_generation;
    reset_ns_ = now_ns;
  }
  const std::int64_t interval_ns = std::clamp(batch_.max_age_ns / 4, kMinDiagnosisIntervalNs, kMaxDiagnosisIntervalNs);
  if (reason_ != StaleReason::kNone && now_ns - diagnosis_ns_ < interval_ns && state.flags == diagnosed_flags_) return;
  const StaleReason reason = get_reason(now_ns);
  // A diagnosis holds until the next, except that the time without any poll is explained only afterwards.
  if (reason_ == StaleReason::kNone || was_absent()) reason_ = reason;
  account_until(now_ns);
  reason_ = reason;
  diagnosis_ns_ = now_ns;
  diagnosed_flags_ = state.flags;
  if (std::exchange(ring_position_, state.ring_position) != state.ring_position) last_record_ns_ = now_ns;
  segment_.get_counters()[Counter::kStaleReason].set(static_cast<std::uint64_t>(reason));
}

void StatusTracker::account_until(std::int64_t now_ns) noexcept {
  if (const Epoch epoch = std::exchange(period_epoch_, batch_.epoch); epoch != batch_.epoch && epoch != Epoch{}) {
    const std::uint64_t generation = reader_.get_state().feed_generation;
    period_.record_epoch_change(std::exchange(period_generation_, generation) < generation);
  }
  const std::int64_t duration_ns = now_ns - std::exchange(accounted_until_ns_, now_ns);
  Counters& counters = segment_.get_counters();
  counters[Counter::kStaleTimeNs].add(duration_ns);
  period_.add_time(reason_, duration_ns, counters);
}

}  // namespace furlong
