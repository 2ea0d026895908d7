#include "protocol/receiver/feed_floor.hpp"

#include "wire/wire.hpp"

namespace furlong {
namespace {

bool has_started_after(const FeedFloor::Candidate& candidate, std::int64_t time_ns, std::int64_t now_ns) noexcept {
  return candidate.session_age_ns && now_ns - *candidate.session_age_ns >= time_ns;
}

}  // namespace

std::int64_t FeedFloor::get_data_time_ns() const noexcept {
  const StreamState& state = writer_.get_state();
  if (state.origin_time_ns == kNoTimeNs || !state.clock_bound.is_known()) return install_ns_;
  return state.origin_time_ns + state.clock_bound.offset_ns;
}

std::uint64_t FeedFloor::get_minimum_sequence(const Candidate& candidate, std::int64_t now_ns) const noexcept {
  const StreamState& state = writer_.get_state();
  if (state.epoch == Epoch{}) return 0;
  if (candidate.position.session_id != state.feed_session_id) {
    const bool is_superseded = candidate.position.session_id == superseded_session_id_ &&
                               now_ns - superseded_ns_ < kTimeoutNs &&
                               !has_started_after(candidate, superseded_ns_, now_ns);
    return is_superseded ? kMaxSequence : 0;
  }
  const std::int64_t data_time_ns = get_data_time_ns();
  if (has_started_after(candidate, data_time_ns, now_ns)) return 0;
  // A position after a feed gap may be an outlier that the feed will never reach.
  const bool is_proven_late = candidate.session_age_ns && state.feed_gap.sequence == 0;
  return is_proven_late || now_ns - data_time_ns < kTimeoutNs ? state.get_feed_position().next_sequence : 0;
}

void FeedFloor::on_install(const Candidate& candidate, std::int64_t now_ns) noexcept {
  const StreamState& state = writer_.get_state();
  // Sessions that ran at the same time, as those of two unsequenced feeds do, have no order.
  if (state.epoch != Epoch{} && candidate.position.session_id != state.feed_session_id &&
      has_started_after(candidate, get_data_time_ns(), now_ns)) {
    superseded_session_id_ = state.feed_session_id;
    superseded_ns_ = now_ns - candidate.session_age_ns.value_or(0);
  }
  install_ns_ = now_ns;
}

}  // namespace furlong
