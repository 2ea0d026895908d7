#include "client/lateness_policy.hpp"

#include <algorithm>

#include "segment/stream_diagnosis.hpp"

namespace furlong {
namespace {

constexpr std::int64_t kSnapshotRetryNs = 100 * kMicrosecondNs;
constexpr std::int64_t kEntryCopyNs = 50;
constexpr std::int64_t kMinMaxLagNs = 50 * kMillisecondNs;
constexpr std::int64_t kMaxStaleReplayNs = 200 * kMillisecondNs;
constexpr std::int64_t kMaxPauseNs = 500 * kMillisecondNs;  // Its replay ends well within the blind deadline.
// For updates that were old when they reached the host. A subscriber that is 70% busy needs 2.3 times their age.
constexpr std::int64_t kReplayTimePerAge = 3;
// A snapshot then still fits within the second that a recovery may take. A takeover must cost no update, so its backlog
// has no such limit.
constexpr std::int64_t kMaxScheduledReplayNs = 980 * kMillisecondNs;
constexpr std::int64_t kLagChecksPerMaxLag = 256;
// A backlog this short is replayed however old it is, unless the replay itself takes max_lag_ns.
constexpr std::uint64_t kShortBacklog = 8192;

}  // namespace

void LatenessPolicy::configure(const SubscriberOptions& options, std::int64_t max_age_ns, std::uint32_t max_instruments,
                               bool is_real_time) noexcept {
  is_real_time_ = is_real_time;
  replay_until_lapped_ = options.replay_until_lapped;
  max_age_ns_ = max_age_ns;
  max_lag_ns_ = options.max_lag_ns != 0 ? options.max_lag_ns : std::max(kMinMaxLagNs, 4 * max_age_ns);
  max_pause_ns_ = options.max_lag_ns != 0 ? 0 : kMaxPauseNs;
  can_schedule_replay_ = options.max_lag_ns == 0;
  max_copy_ns_ = kEntryCopyNs * max_instruments;
}

void LatenessPolicy::record_snapshot_attempt(std::int64_t start_ns, std::int64_t end_ns, bool has_succeeded) noexcept {
  // Copying takes cache lines from the writer, so it gets at most a third of this subscriber's time. Any time beyond
  // what a full table takes was spent descheduled.
  const std::int64_t copy_ns = std::min(end_ns - start_ns, max_copy_ns_);
  next_snapshot_ns_ = end_ns + std::clamp(2 * copy_ns, kSnapshotRetryNs, 100 * kMillisecondNs);
  if (!has_succeeded) return;
  if (!is_real_time_) next_snapshot_ns_ = end_ns;  // A backtest has no writer to protect, and waiting moves its clock.
  snapshot_start_ns_ = start_ns;
  pause_ns_ = 0;
  schedule_.reset();
}

void LatenessPolicy::record_live() noexcept {
  snapshot_start_ns_ = deadline_reached_ns_ = kNoTimeNs;
  snapshot_cost_ns_ = 0;
}

// A subscriber whose cost rises as its lag falls can stop gaining with too little margin to be live. It is not late, so
// check_lag would leave it blind.
bool LatenessPolicy::has_settled_at_deadline(const BatchReader& reader, std::int64_t now_ns) noexcept {
  const std::int64_t fresh_until_ns = reader.get_fresh_until_ns();
  if (!reader.may_have_backlog() || fresh_until_ns < now_ns - max_age_ns_) deadline_reached_ns_ = kNoTimeNs;
  if (!reader.may_have_backlog() || fresh_until_ns < now_ns) return false;
  if (deadline_reached_ns_ == kNoTimeNs) deadline_reached_ns_ = now_ns;
  if (now_ns - deadline_reached_ns_ <= std::max(2 * max_lag_ns_, kMaxStaleReplayNs)) return false;
  deadline_reached_ns_ = kNoTimeNs;
  return reader.measure_lag().duration_ns > max_age_ns_ / 4;  // With less, the stream itself is late.
}

// True while the subscriber gains fast enough on a backlog that a takeover, a repair or a writer's restart has caused.
bool LatenessPolicy::check_schedule(const BatchReader& reader, std::int64_t now_ns) noexcept {
  const StreamState& state = reader.get_state();
  if (!can_schedule_replay_ || state.next_sequence == caught_up_sequence_ || state.origin_time_ns == kNoTimeNs ||
      !state.clock_bound.is_known()) {
    return false;
  }
  const std::int64_t age_ns = std::clamp<std::int64_t>(get_age_ns(state, now_ns), 0, kMaxAgeLimitNs);
  if (!schedule_) schedule_ = {now_ns, age_ns, std::max<std::int64_t>(age_ns - (now_ns - caught_up_ns_), 0)};
  const auto& [start_ns, start_age_ns, arrival_age_ns] = *schedule_;
  std::int64_t end_ns = start_ns + kReplayTimePerAge * arrival_age_ns;
  if (state.epoch == fresh_epoch_) end_ns = std::min(end_ns, replay_since_ns_ + kMaxScheduledReplayNs);
  if (now_ns >= end_ns) return false;
  const double remaining_share = static_cast<double>(end_ns - now_ns) / static_cast<double>(end_ns - start_ns);
  return static_cast<double>(age_ns - max_age_ns_) <= remaining_share * static_cast<double>(start_age_ns);
}

bool LatenessPolicy::check_lag(const BatchReader& reader, std::int64_t now_ns) noexcept {
  if (check_schedule(reader, now_ns)) return false;
  // A subscriber that has not been live since its last snapshot lacks CPU time, so a longer replay would not help.
  if (snapshot_cost_ns_ != 0) pause_ns_ = 0;
  // A subscriber that only keeps pace, with a lag between max_age and max_lag, would otherwise stay stale.
  const bool is_stuck =
      now_ns - std::max(fresh_ns_, caught_up_ns_) - pause_ns_ > std::max(max_lag_ns_, kMaxStaleReplayNs);
  const std::int64_t lag_limit_ns = is_stuck ? std::min(max_age_ns_, max_lag_ns_) : max_lag_ns_;
  if (reader.get_fresh_until_ns() >= now_ns + max_age_ns_ - lag_limit_ns) return false;
  // Every update is old when the publisher itself is late, and loading the cursor at each poll would slow it further.
  if (now_ns < next_lag_check_ns_) return false;
  next_lag_check_ns_ = now_ns + max_lag_ns_ / kLagChecksPerMaxLag;
  // A takeover or a repair writes old updates at once. That is no lag of this subscriber.
  if (now_ns - caught_up_ns_ <= max_lag_ns_) return false;
  const BatchReader::Lag lag = reader.measure_lag();
  const bool is_replay_slow = now_ns - replay_since_ns_ > max_lag_ns_;
  // Another snapshot would leave this subscriber as far behind as the last one did, so that lag does not count.
  const std::int64_t allowance_ns = std::max(snapshot_cost_ns_, is_stuck ? 0 : pause_ns_);
  return lag.duration_ns > lag_limit_ns + allowance_ns && (lag.record_count > kShortBacklog || is_replay_slow);
}

}  // namespace furlong
