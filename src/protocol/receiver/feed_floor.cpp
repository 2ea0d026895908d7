#include "protocol/receiver/feed_floor.hpp"

#include <algorithm>
#include <tuple>

#include "wire/wire.hpp"

namespace furlong {
namespace {

// Below the time after which readers are blind, since a restart of so young a session waits that long.
constexpr std::int64_t kMaxOpeningDelayNs = 750 * kMillisecondNs;
constexpr std::int64_t kDelayMarginNs = 50 * kMillisecondNs;

bool has_started_after(const FeedFloor::Candidate& candidate, std::int64_t time_ns, std::int64_t now_ns) noexcept {
  return candidate.session_age_ns && now_ns - *candidate.session_age_ns >= time_ns;
}

}  // namespace

std::int64_t FeedFloor::get_data_time_ns() const noexcept {
  const StreamState& state = writer_.get_state();
  if (state.origin_time_ns == kNoTimeNs || !state.clock_bound.is_known()) return unbounded_data_time_ns_;
  return state.origin_time_ns + state.clock_bound.offset_ns;
}

std::optional<std::int64_t> FeedFloor::get_session_start_ns() const noexcept {
  const StreamState& state = writer_.get_state();
  const std::int64_t start_ns = state.epoch_start.times.session_start_ns;
  if (start_ns == kNoTimeNs || !state.clock_bound.is_known()) return installed_session_start_ns_;
  return start_ns + state.clock_bound.offset_ns;
}

bool FeedFloor::is_superseded(const Candidate& candidate, std::int64_t now_ns) const noexcept {
  const std::uint64_t session_id = candidate.position.session_id;
  const StreamState& state = writer_.get_state();
  const auto& session = state.epoch_start.session;
  const std::int64_t silence_ns = now_ns - get_data_time_ns();
  // A session that ended without any update has shown no newer state.
  if (state.get_feed_position().next_sequence == 1 && silence_ns >= kMaxOpeningDelayNs) return false;
  for (const auto& [superseded_id, superseded_ns] : superseded_sessions_) {
    if (session_id != superseded_id || now_ns - superseded_ns >= kTimeoutNs) continue;
    const bool may_be_late_opening = silence_ns < kMaxOpeningDelayNs;
    if (may_be_late_opening || !has_started_after(candidate, superseded_ns, now_ns)) return true;
  }
  if (session_id == 0 || session_id != session.superseded_session_id) {
    const std::uint64_t feed_id = session_id - candidate.restart_count * kSessionRestartIncrement;
    const std::uint64_t own_feed_id = state.feed_session_id - session.restart_count * kSessionRestartIncrement;
    if (std::tie(feed_id, candidate.restart_count) > std::tie(own_feed_id, session.restart_count)) return false;
    if (feed_id == own_feed_id) return silence_ns < kMaxOpeningDelayNs;
    // A host's first snapshot can precede any status, and then lacks the restart count. The low bits do not depend on
    // it.
    const bool has_lower_low_bits = (feed_id - own_feed_id) % kSessionRestartIncrement >= kSessionRestartIncrement / 2;
    // The segment's feed has risen from one session to the next, so an older session is not a parallel one.
    const bool is_late = session.has_opening == 0 && session.superseded_session_id != 0 &&
                         !has_started_after(candidate, get_data_time_ns(), now_ns);
    return has_lower_low_bits && (!candidate.has_opening || is_late) && silence_ns < kTimeoutNs;
  }
  // Its sender may still run, and a restarted publisher may hear only that one. An opening is a new session under the
  // old id, unless a late feed soon goes on to the segment's session.
  return !candidate.has_opening || silence_ns < kMaxOpeningDelayNs;
}

// Two publishers that started at different times count different restarts for one run of the feed's sender.
bool FeedFloor::may_be_same_run(const Candidate& candidate, std::int64_t now_ns) const noexcept {
  return (candidate.position.session_id - writer_.get_state().feed_session_id) % kSessionRestartIncrement == 0 &&
         !has_started_after(candidate, get_data_time_ns(), now_ns) && now_ns - get_data_time_ns() < kMaxOpeningDelayNs;
}

std::uint64_t FeedFloor::get_minimum_sequence(const Candidate& candidate, std::int64_t now_ns) const noexcept {
  const StreamState& state = writer_.get_state();
  if (state.epoch == Epoch{}) return 0;
  if (candidate.position.session_id != state.feed_session_id) {
    if (is_superseded(candidate, now_ns)) return kMaxSequence;
    return may_be_same_run(candidate, now_ns) ? state.get_feed_position().next_sequence : 0;
  }
  const std::int64_t data_time_ns = get_data_time_ns();
  if (has_started_after(candidate, data_time_ns, now_ns)) {
    const std::optional<std::int64_t> start_ns = get_session_start_ns();
    // A host that has just had data from a publisher that joined in mid-session cannot rule out a late feed.
    if (!start_ns && now_ns - data_time_ns < kMaxOpeningDelayNs) return state.get_feed_position().next_sequence;
    const std::int64_t delay_ns = now_ns - candidate.session_age_ns.value_or(0) - start_ns.value_or(kNoTimeNs);
    if (delay_ns > kMaxOpeningDelayNs || now_ns - data_time_ns > kMaxOpeningDelayNs + kDelayMarginNs) return 0;
  }
  // A position after a feed gap may be an outlier that the feed will never reach.
  const bool is_proven_late = candidate.session_age_ns && state.feed_gap.sequence == 0;
  const bool ends_in_gap = state.feed_gap.sequence + 1 == state.next_sequence;
  const std::int64_t timeout_ns = ends_in_gap ? kMaxOpeningDelayNs : kTimeoutNs;
  return is_proven_late || now_ns - data_time_ns < timeout_ns ? state.get_feed_position().next_sequence : 0;
}

void FeedFloor::on_install(const Candidate& candidate, std::int64_t now_ns) noexcept {
  const StreamState& state = writer_.get_state();
  // Sessions that ran at the same time, as those of two unsequenced feeds do, have no order.
  if (state.epoch != Epoch{} && candidate.position.session_id != state.feed_session_id &&
      has_started_after(candidate, get_data_time_ns(), now_ns)) {
    std::shift_right(superseded_sessions_.begin(), superseded_sessions_.end(), 1);
    superseded_sessions_[0] = {state.feed_session_id, now_ns - candidate.session_age_ns.value_or(0)};
  }
  unbounded_data_time_ns_ = now_ns;
  installed_session_start_ns_ =
      candidate.session_age_ns ? std::optional(now_ns - *candidate.session_age_ns) : std::nullopt;
}

}  // namespace furlong
