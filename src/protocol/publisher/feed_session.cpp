#include "protocol/publisher/feed_session.hpp"

#include "protocol/publisher/takeover_policy.hpp"

namespace furlong {
namespace {

// The check reads both tables, which delays the standby's own readers.
constexpr std::int64_t kCoverageCheckIntervalNs = 5 * kMillisecondNs;
constexpr std::uint64_t kAdoptionComparisonCount = 256;

}  // namespace

FeedSession::FeedSession(const HostContext& context, SegmentWriter& writer, const FeedFloor& floor,
                         StandbyState& standby, FeedAdmission& admission)
    : context_(context),
      writer_(writer),
      floor_(floor),
      standby_(standby),
      admission_(admission),
      parallel_session_(standby, writer),
      is_sole_publisher_(std::ranges::count_if(context.config.hosts, &HostConfig::is_publisher) == 1) {}

void FeedSession::start_session(std::uint64_t session_id, bool had_updates) noexcept {
  // A linked handler that waits until it is ready has only heartbeats in a session of its own.
  if (had_updates) previous_session_id_ = standby_.get_feed_position().session_id;
  const std::uint64_t feed_id = session_id - admission_.get_restart_count() * kSessionRestartIncrement;
  has_session_id_fallen_ = has_session_id_fallen_ || feed_id < feed_id_;
  feed_id_ = feed_id;
  first_arrival_ns_ = lag_target_ = kNoTimeNs;
}

// A publisher that started late, or lost part of the feed, has counted other restarts than the stream's. The content
// shows whether both mean one session. One that never saw a session start has no count, and takes the stream's.
void FeedSession::adopt_restart_count(bool is_taking_over) noexcept {
  const FeedPosition stream = writer_.get_state().get_feed_position();
  if (!differ_only_by_restarts(stream.session_id, standby_.get_feed_position().session_id) ||
      stream.session_id == previous_session_id_ || writer_.get_state().epoch == Epoch{}) [[likely]] {
    return;
  }
  if (!is_taking_over || has_restart_count()) {
    const RetainedFeed& feed = standby_.get_retained_feed();
    const std::uint64_t end_sequence = std::min(stream.next_sequence, feed.get_range().end);
    if (!writer_.has_table() || end_sequence <= feed.get_range().begin) return;
    // A restart can repeat the content of the session that this publisher's feed is still in.
    const std::int64_t start_ns = floor_.get_session_start_ns().value_or(kNoTimeNs);
    if (feed.get_update(end_sequence - 1).origin_time_ns < start_ns) return;
    StreamComparator comparator(end_sequence - std::min(end_sequence, kAdoptionComparisonCount));
    comparator.compare_updates(feed, writer_, 1);
    if (comparator.is_diverged() || comparator.get_match_count() == 0) return;
  }
  standby_.set_session_id(stream.session_id);
  admission_.set_published_id(stream.session_id);
}

// Progress is the feed sequence, or the source time if the stream has a parallel session.
void FeedSession::measure_feed_lag(std::int64_t now_ns) noexcept {
  const FeedPosition stream = writer_.get_state().get_feed_position();
  auto own_progress = static_cast<std::int64_t>(standby_.get_feed_position().next_sequence);
  auto stream_progress = static_cast<std::int64_t>(stream.next_sequence);
  if (is_stream_parallel()) {
    parallel_session_.update_source_times();
    own_progress = parallel_session_.get_own_source_time_ns();
    stream_progress = parallel_session_.get_stream_source_time_ns();
  } else if (!is_below_floor(now_ns)) {
    stream_progress = own_progress;
  }
  if (own_progress < std::min(lag_target_, stream_progress)) return;
  lag_reached_ns_ = own_progress >= stream_progress ? now_ns : lag_target_ns_;
  lag_target_ = stream_progress;
  lag_target_ns_ = now_ns;
}

StandbyStatus FeedSession::get_standby_status(std::int64_t now_ns) const noexcept {
  return {.feed_position = standby_.get_feed_position(),
          .previous_session_id = previous_session_id_,
          .complete_from = standby_.get_complete_from(),
          .can_continue = standby_.can_continue(),
          .is_below_floor = is_below_floor(now_ns),
          .is_lagging = now_ns - lag_reached_ns_ > get_election_timeout_ns(context_.config)};
}

// No other publisher can have been ahead of a sole one. A feed that differs from the stream is another session.
std::int64_t FeedSession::get_session_start_ns() const noexcept {
  return admission_.has_opening() || previous_session_id_ || is_sole_publisher_ || standby_.is_diverged()
             ? first_arrival_ns_
             : kNoTimeNs;
}

// A restart under the same id is left out, since a publisher that joins later knows it by the earlier id.
std::uint64_t FeedSession::find_superseded_session_id() const noexcept {
  const StreamState& state = writer_.get_state();
  const std::uint64_t own_id = standby_.get_feed_position().session_id;
  for (const std::uint64_t session_id :
       {previous_session_id_.value_or(0), is_stream_parallel() ? 0 : state.feed_session_id,
        state.epoch_start.session.superseded_session_id}) {
    const bool is_earlier = session_id < feed_id_ || (session_id == previous_session_id_ && admission_.has_opening());
    if (session_id != 0 && is_earlier && (own_id - session_id) % kSessionRestartIncrement != 0) return session_id;
  }
  return 0;
}

// A feed whose session ids have only risen is late if it is below the stream's, whatever openings it has.
bool FeedSession::can_supersede_higher_id() const noexcept {
  return admission_.has_opening() && (!previous_session_id_ || has_session_id_fallen_);
}

FeedFloor::Candidate FeedSession::get_candidate(std::int64_t now_ns) const noexcept {
  const std::int64_t start_ns = get_session_start_ns();
  FeedPosition position = standby_.get_feed_position();
  // adopt_restart_count does the same at the takeover.
  if (const std::uint64_t stream_id = writer_.get_state().feed_session_id;
      differ_only_by_restarts(stream_id, position.session_id) && !has_restart_count() &&
      stream_id != previous_session_id_) {
    position.session_id = stream_id;
  }
  return {position, start_ns != kNoTimeNs ? std::optional(now_ns - start_ns) : std::nullopt, can_supersede_higher_id(),
          admission_.get_restart_count()};
}

bool FeedSession::is_below_floor(std::int64_t now_ns) const noexcept {
  // A feed that starts again with the stream's own updates is a replay, not a restart.
  const bool is_replay = standby_.get_match_count() != 0 && !standby_.is_diverged();
  return !floor_.permits(get_candidate(now_ns), now_ns) ||
         (is_replay && !floor_.permits({standby_.get_feed_position(), std::nullopt}, now_ns));
}

bool FeedSession::is_stream_parallel() const noexcept {
  const std::uint64_t session_id = writer_.get_state().feed_session_id;
  return writer_.has_table() && session_id != standby_.get_feed_position().session_id &&
         session_id != previous_session_id_ && first_arrival_ns_ < floor_.get_data_time_ns();
}

// Returns false while its feed may still catch up with the stream's. What it lacks after that is a feed gap.
bool FeedSession::reconcile_parallel_session(std::int64_t now_ns) noexcept {
  if (now_ns < next_coverage_check_ns_) return false;
  next_coverage_check_ns_ = now_ns + kCoverageCheckIntervalNs;
  const std::int64_t timeout_ns = get_election_timeout_ns(context_.config);
  const std::int64_t data_time_ns = floor_.get_data_time_ns();
  if (parallel_session_.covers_segment(data_time_ns - timeout_ns)) return true;
  std::int64_t max_lag_ns = 0;
  if (parallel_session_.get_own_source_time_ns() < parallel_session_.get_stream_source_time_ns()) {
    // A replay of the same data is as late as it started.
    const std::optional<std::int64_t> stream_start_ns = floor_.get_session_start_ns();
    max_lag_ns = stream_start_ns ? first_arrival_ns_ - *stream_start_ns : FeedFloor::kTimeoutNs;
  }
  if (now_ns - data_time_ns < timeout_ns + 2 * std::max<std::int64_t>(max_lag_ns, 0)) return false;
  standby_.invalidate_table();
  context_.counters[Counter::kFeedGaps].add();
  return true;
}

bool FeedSession::prepare_takeover(std::int64_t now_ns) noexcept {
  adopt_restart_count(true);
  standby_.compare_with_stream(1);
  return !is_below_floor(now_ns) && (!is_stream_parallel() || reconcile_parallel_session(now_ns));
}

EpochStart FeedSession::make_epoch_start() const noexcept {
  const StreamState& state = writer_.get_state();
  EpochStart start{
      .times = {.session_start_ns = get_session_start_ns()},
      .session = {find_superseded_session_id(), can_supersede_higher_id() ? 1U : 0U, admission_.get_restart_count()}};
  if (state.feed_session_id == standby_.get_feed_position().session_id && standby_.get_match_count() != 0) {
    start.session.has_opening |= state.epoch_start.session.has_opening;
  }
  return start;
}

}  // namespace furlong
