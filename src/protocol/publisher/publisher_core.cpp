#include "protocol/publisher/publisher_core.hpp"

#include <utility>

#include "protocol/status_message.hpp"

namespace furlong {
namespace {

// Reading a whole table delays the standby's own readers, so a lossy feed must not cause one copy for each gap.
constexpr std::int64_t kResynchronizationIntervalNs = 100 * kMillisecondNs;
constexpr std::int64_t kCoverageCheckIntervalNs = 5 * kMillisecondNs;
// A request that no standby took up must not surprise one that starts later.
constexpr std::int64_t kHandoverTimeoutNs = kSecondNs;
// A held gap only delays the news that nothing is valid. After one that no standby could avoid, the next ones are
// probably upstream of both too.
constexpr std::int64_t kGapHoldTimeoutNs = 10 * kMillisecondNs;
constexpr std::int64_t kGapHoldIntervalNs = 200 * kMillisecondNs;
// Slots bypass the cache, so the comparison reads them in batches that overlap the misses.
constexpr std::uint64_t kComparisonBatchSize = 256;
constexpr std::int64_t kComparisonIntervalNs = kMillisecondNs;
// A feed gap after a grant costs an epoch, so a lossy feed gets no grant.
constexpr std::int64_t kGrantDelayNs = 2 * kSecondNs;

}  // namespace

PublisherCore::PublisherCore(const HostContext& context, SegmentWriter& writer, Options options, std::int64_t now_ns)
    : context_(context),
      writer_(writer),
      options_(std::move(options)),
      decoder_(context.config, context.counters),
      receiver_(context, writer),
      policy_(context, receiver_),
      standby_(context.config, writer, options_.first_sequence),
      mirror_(context.config, standby_, writer),
      parallel_session_(standby_, writer),
      admission_(context.config, context.counters, *this),
      heartbeat_interval_ns_(std::min(context.config.max_age_ns / 8, kMillisecondNs)),
      clock_shift_(context.config.clock_drift_ppm) {
  if (is_sole() && std::ranges::count_if(context.config.hosts, &HostConfig::is_recovery) > 1) {
    listening_end_ns_ = now_ns + get_election_timeout_ns(context.config);
  }
}

void PublisherCore::start_session(std::uint64_t session_id) noexcept {
  // A linked handler that waits until it is ready has only heartbeats in a session of its own.
  if (standby_.get_feed_position().next_sequence != 1 ||
      (is_writing_ && writer_.get_state().get_feed_position().next_sequence != 1))
    previous_session_id_ = standby_.get_feed_position().session_id;
  const std::uint64_t feed_id = session_id - admission_.get_restart_count() * kSessionRestartIncrement;
  has_session_id_fallen_ = has_session_id_fallen_ || feed_id < feed_id_;
  feed_id_ = feed_id;
  standby_.start_session(session_id);
  mirror_.reset();
  is_writing_ = false;
  held_gap_.reset();
  first_arrival_ns_ = feed_arrival_ns_ = lag_target_ = kNoTimeNs;
}

void PublisherCore::apply_gap(const Update& feed_gap, std::int64_t origin_time_ns) noexcept {
  const bool is_first = first_arrival_ns_ == kNoTimeNs;
  // A standby that starts in mid-session has missed nothing that the stream lacks.
  if (!is_first || previous_session_id_ || is_sole()) context_.counters[Counter::kFeedGaps].add();
  if (is_first) {
    first_arrival_ns_ = origin_time_ns;
    if (is_active_) start_epoch(origin_time_ns);
  }
  if (held_gap_) write_held_gap();
  if (is_writing_ && (is_sole() || origin_time_ns < next_gap_hold_ns_)) {
    revoke_mirror_grant(origin_time_ns);
    write_updates({&feed_gap, 1}, origin_time_ns);
    return;
  }
  if (std::exchange(is_writing_, false)) {
    held_gap_ = feed_gap;
    held_gap_ns_ = origin_time_ns;
    writer_.set_flags(kOriginFlag | kHandoverFlag | kInLossFlag);
    writer_.commit();
    standby_.restart_from_segment();
  }
  standby_.apply_gap(feed_gap);
}

void PublisherCore::apply_updates(std::uint64_t /*first_sequence*/, std::span<const Update> updates,
                                  std::int64_t origin_time_ns) noexcept {
  if (!is_writing_) [[unlikely]] {
    has_feed_update_ = has_feed_update_ || !updates.empty();
    if (first_arrival_ns_ == kNoTimeNs) first_arrival_ns_ = origin_time_ns;
    if (is_sole() && !is_active_) adopt_restart_count(true);
    // A sole publisher's first message is delivered, unless it must first be compared with the segment.
    const bool is_new_session =
        !writer_.has_table() || writer_.get_state().feed_session_id != standby_.get_feed_position().session_id;
    if (is_active_ ? !held_gap_ : is_sole() && is_new_session && !is_below_floor(origin_time_ns))
      start_epoch(origin_time_ns);
    if (held_gap_ && !standby_.can_write_later(updates.size())) write_held_gap();
  }
  feed_arrival_ns_ = std::max(feed_arrival_ns_, origin_time_ns);
  if (is_writing_) [[likely]] {
    write_updates(updates, origin_time_ns);
    return;
  }
  standby_.apply_updates(updates, origin_time_ns);
  if (context_.config.has_standby_mirror()) mirror_updates(updates, origin_time_ns);
  if (is_sole()) static_cast<void>(try_take_over(origin_time_ns));
}

void PublisherCore::write_updates(std::span<const Update> updates, std::int64_t origin_time_ns) noexcept {
  if (updates.empty()) {
    if (origin_time_ns - writer_.get_state().origin_time_ns < heartbeat_interval_ns_) return;
    writer_.append_heartbeat(origin_time_ns);
  }
  writer_.append_updates(updates, origin_time_ns);
  writer_.commit();
  context_.counters[Counter::kUpdatesPublished].add(updates.size());
  context_.counters[Counter::kSequence].set(writer_.get_state().next_sequence - 1);
}

void PublisherCore::write_held_gap() noexcept {
  revoke_mirror_grant(held_gap_ns_);
  writer_.append_update(std::exchange(held_gap_, std::nullopt).value_or(Update{}), held_gap_ns_);
  writer_.set_flags(kOriginFlag);
  context_.counters[Counter::kUpdatesPublished].add(1 + standby_.write_retained_updates());
  writer_.commit();
  next_gap_hold_ns_ = held_gap_ns_ + kGapHoldIntervalNs;
  is_writing_ = true;
}

void PublisherCore::mirror_updates(std::span<const Update> updates, std::int64_t arrival_time_ns) noexcept {
  const StreamState& state = writer_.get_state();
  const bool is_in_epoch = is_following() && receiver_.is_synchronized() && clock_shift_epoch_ == state.epoch;
  const auto shift_ns =
      is_in_epoch ? mirror_.find_origin_shift_ns(clock_shift_.get_bound(arrival_time_ns)) : std::nullopt;
  is_mirroring_ = shift_ns.has_value();
  context_.counters[Counter::kIsMirroring].set(is_mirroring_ ? 1 : 0);
  if (!shift_ns) return;
  receiver_.write_own_copy(arrival_time_ns, [&, origin_shift_ns = *shift_ns] {
    context_.counters[Counter::kUpdatesMirrored].add(mirror_.write_updates(updates, arrival_time_ns, origin_shift_ns));
    const std::int64_t origin_time_ns = arrival_time_ns + origin_shift_ns;
    if (origin_time_ns - state.origin_time_ns >= heartbeat_interval_ns_) writer_.append_heartbeat(origin_time_ns);
  });
}

// A standby may have given the gap's number to an update, so the gap starts an epoch that continues this one.
void PublisherCore::revoke_mirror_grant(std::int64_t now_ns) noexcept {
  next_grant_ns_ = now_ns + kGrantDelayNs;
  const StreamState& state = writer_.get_state();
  if (granted_epoch_ != state.epoch) return;
  EpochStart start = state.epoch_start;
  std::shift_right(start.continuations.begin(), start.continuations.end(), 1);
  start.continuations[0] = {state.epoch, state.next_sequence};
  start.times.first_origin_time_ns = state.origin_time_ns;
  start.times.clock_shift_ns = 0;
  allocate_epoch();
  writer_.set_flags(state.flags & ~kMirrorGrantFlag);
  writer_.continue_in_epoch(highest_epoch_, start, kOwnClockBound, start.times.first_origin_time_ns);
}

// Other hosts also advance through the mirror, so only the active publisher's own datagrams show that it runs.
void PublisherCore::on_live_data(const Message& message, std::int64_t now_ns) noexcept {
  const DataMessage data(message);
  if (data.get_header().publisher_address == 0 || !is_following() || !receiver_.is_synchronized() ||
      message.epoch != clock_shift_epoch_ || message.epoch != writer_.get_state().epoch) {
    return;
  }
  mirror_.on_stream_data(data);
  StreamState published = writer_.get_state();
  published.next_sequence = data.get_range().end;
  published.origin_time_ns = data.get_header().base.origin_time_ns;
  published.flags = kOriginFlag;
  if (published.origin_time_ns != kNoTimeNs) clock_shift_.add_sample(now_ns, 2 * now_ns - published.origin_time_ns, 0);
  if (is_mirroring_) policy_.on_stream_status(describe_segment(published, {}), get_standby_status(now_ns), now_ns);
}

void PublisherCore::on_datagrams(const DatagramBatch& batch, const Endpoint& source, std::int64_t now_ns) noexcept {
  const auto on_message = [&](const Message& message) {
    if (message.type == MessageType::kStatus) on_status(message, now_ns);
    if (message.type == MessageType::kLive && context_.config.has_standby_mirror()) on_live_data(message, now_ns);
  };
  if (!is_following()) {
    decoder_.visit_messages(batch, source, on_message);
    if (highest_epoch_ <= std::max(writer_.get_state().epoch, receiver_.get_epoch())) return;
    if (is_active_) step_down(now_ns);
    is_awaiting_feed_ = false;
    receiver_.follow(highest_epoch_);
  }
  receiver_.on_datagrams(batch, source, now_ns, on_message);
  measure_clock_shift(now_ns);
}

void PublisherCore::on_status(const Message& message, std::int64_t now_ns) noexcept {
  const auto status = message.read<StatusMessage>();
  highest_epoch_ = std::max({highest_epoch_, message.epoch, status.highest_epoch});
  // Another host's announcement does not show that this one can reach it.
  if (message.host_index == context_.host_index || status.reason != StatusReason::kAnnouncement) {
    policy_.on_host_heard(message.host_index, now_ns);
  }
  if ((status.flags & kMirrorGrantFlag) != 0 && message.epoch == receiver_.get_epoch()) mirror_.on_grant(status);
  if (!is_active_) policy_.on_stream_status(status, get_standby_status(now_ns), now_ns);
}

// The publisher's clock had passed the newest origin time when that reached this host.
void PublisherCore::measure_clock_shift(std::int64_t now_ns) noexcept {
  const StreamState& state = writer_.get_state();
  if (std::exchange(clock_shift_epoch_, state.epoch) != state.epoch) clock_shift_.reset();
  if (state.origin_time_ns == kNoTimeNs) return;
  const std::int64_t shift_ns = state.origin_time_ns - now_ns;
  clock_shift_.add_sample(now_ns, now_ns - shift_ns, 0);
}

void PublisherCore::poll(std::int64_t now_ns) noexcept {
  if (is_active_) {
    poll_active(now_ns);
  } else {
    poll_standby(now_ns);
  }
}

void PublisherCore::poll_active(std::int64_t now_ns) noexcept {
  if (held_gap_ && now_ns - held_gap_ns_ >= kGapHoldTimeoutNs) write_held_gap();
  if (held_gap_) return;
  const bool is_granted = context_.config.has_standby_mirror() && now_ns >= next_grant_ns_;
  if (is_granted) granted_epoch_ = writer_.get_state().epoch;
  writer_.set_flags(kOriginFlag | (now_ns < handover_end_ns_ ? kHandoverFlag : 0) |
                    (is_granted ? kMirrorGrantFlag : 0));
  writer_.commit();
}

void PublisherCore::request_handover(std::int64_t now_ns) noexcept {
  if (!is_active_) return;
  handover_end_ns_ = now_ns + kHandoverTimeoutNs;
  poll_active(now_ns);
}

void PublisherCore::poll_standby(std::int64_t now_ns) noexcept {
  if (is_following()) receiver_.poll(now_ns);
  if (first_arrival_ns_ == kNoTimeNs || is_sole()) return;
  if (now_ns >= next_comparison_ns_) {
    next_comparison_ns_ = now_ns + kComparisonIntervalNs;
    adopt_restart_count(false);
    standby_.compare_with_stream(1);
    measure_feed_lag(now_ns);
    if (standby_.can_resynchronize() && now_ns >= next_table_read_ns_) {
      next_table_read_ns_ = now_ns + kResynchronizationIntervalNs;
      standby_.resynchronize_from_segment();
    }
  } else {
    standby_.compare_with_stream(kComparisonBatchSize);
  }
  const StandbyStatus status = get_standby_status(now_ns);
  is_awaiting_feed_ = policy_.is_takeover_due(status, now_ns) && !try_take_over(now_ns);
  is_standby_ready_ = !is_active_ && policy_.is_ready(status, now_ns);
  context_.counters[Counter::kIsStandbyReady].set(is_standby_ready_ ? 1 : 0);
}

// A publisher that started late, or lost part of the feed, has counted other restarts than the stream's. The content
// shows whether both mean one session. One that never saw a session start has no count, and takes the stream's.
void PublisherCore::adopt_restart_count(bool is_taking_over) noexcept {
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
    const std::int64_t start_ns = receiver_.get_feed_floor().get_session_start_ns().value_or(kNoTimeNs);
    if (feed.get_update(end_sequence - 1).origin_time_ns < start_ns) return;
    StreamComparator comparator(end_sequence - std::min(end_sequence, kComparisonBatchSize));
    comparator.compare_updates(feed, writer_, 1);
    if (comparator.is_diverged() || comparator.get_match_count() == 0) return;
  }
  standby_.set_session_id(stream.session_id);
  admission_.set_published_id(stream.session_id);
}

// Progress is the feed sequence, or the source time if the stream has a parallel session.
void PublisherCore::measure_feed_lag(std::int64_t now_ns) noexcept {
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

StandbyStatus PublisherCore::get_standby_status(std::int64_t now_ns) noexcept {
  return {.feed_position = standby_.get_feed_position(),
          .previous_session_id = previous_session_id_,
          .feed_arrival_ns = feed_arrival_ns_,
          .complete_from = standby_.get_complete_from(),
          .can_continue = standby_.can_continue(),
          .is_below_floor = is_below_floor(now_ns),
          .is_lagging = now_ns - lag_reached_ns_ > get_election_timeout_ns(context_.config),
          .is_unverified = !admission_.has_opening() && standby_.get_match_count() == 0 &&
                           now_ns - first_arrival_ns_ < get_election_timeout_ns(context_.config),
          .is_mirroring = is_mirroring_};
}

// No other publisher can have been ahead of a sole one. A feed that differs from the stream is another session.
std::int64_t PublisherCore::get_session_start_ns() const noexcept {
  return admission_.has_opening() || previous_session_id_ || is_sole() || standby_.is_diverged() ? first_arrival_ns_
                                                                                                 : kNoTimeNs;
}

// A restart under the same id is left out, since a publisher that joins later knows it by the earlier id.
std::uint64_t PublisherCore::find_superseded_session_id() noexcept {
  const StreamState& state = writer_.get_state();
  const std::uint64_t own_id = standby_.get_feed_position().session_id;
  for (const std::uint64_t session_id :
       {previous_session_id_.value_or(0), is_stream_parallel() ? 0 : state.feed_session_id,
        state.epoch_start.session.superseded_session_id}) {
    if (session_id != 0 && session_id < feed_id_ && (own_id - session_id) % kSessionRestartIncrement != 0)
      return session_id;
  }
  return 0;
}

// A feed whose session ids have only risen is late if it is below the stream's, whatever openings it has.
bool PublisherCore::can_supersede_higher_id() const noexcept {
  return admission_.has_opening() && (!previous_session_id_ || has_session_id_fallen_);
}

FeedFloor::Candidate PublisherCore::get_candidate(std::int64_t now_ns) const noexcept {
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

bool PublisherCore::is_below_floor(std::int64_t now_ns) noexcept {
  const FeedFloor& floor = receiver_.get_feed_floor();
  // A feed that starts again with the stream's own updates is a replay, not a restart.
  const bool is_replay = standby_.get_match_count() != 0 && !standby_.is_diverged();
  return !floor.permits(get_candidate(now_ns), now_ns) ||
         (is_replay && !floor.permits({standby_.get_feed_position(), std::nullopt}, now_ns));
}

bool PublisherCore::is_stream_parallel() noexcept {
  const std::uint64_t session_id = writer_.get_state().feed_session_id;
  return writer_.has_table() && session_id != standby_.get_feed_position().session_id &&
         session_id != previous_session_id_ && first_arrival_ns_ < receiver_.get_feed_floor().get_data_time_ns();
}

// Returns false while its feed may still catch up with the stream's. What it lacks after that is a feed gap.
bool PublisherCore::reconcile_parallel_session(std::int64_t now_ns) noexcept {
  if (now_ns < next_table_read_ns_) return false;
  next_table_read_ns_ = now_ns + kCoverageCheckIntervalNs;
  const std::int64_t timeout_ns = get_election_timeout_ns(context_.config);
  const std::int64_t data_time_ns = receiver_.get_feed_floor().get_data_time_ns();
  if (parallel_session_.covers_segment(data_time_ns - timeout_ns)) return true;
  std::int64_t max_lag_ns = 0;
  if (parallel_session_.get_own_source_time_ns() < parallel_session_.get_stream_source_time_ns()) {
    // A replay of the same data is as late as it started.
    const std::optional<std::int64_t> stream_start_ns = receiver_.get_feed_floor().get_session_start_ns();
    max_lag_ns = stream_start_ns ? first_arrival_ns_ - *stream_start_ns : FeedFloor::kTimeoutNs;
  }
  if (now_ns - data_time_ns < timeout_ns + 2 * std::max<std::int64_t>(max_lag_ns, 0)) return false;
  standby_.invalidate_table();
  context_.counters[Counter::kFeedGaps].add();
  return true;
}

bool PublisherCore::try_take_over(std::int64_t now_ns) noexcept {
  adopt_restart_count(true);
  standby_.compare_with_stream(1);
  if (is_below_floor(now_ns) || (is_stream_parallel() && !reconcile_parallel_session(now_ns))) return false;
  start_epoch(now_ns);
  return true;
}

void PublisherCore::allocate_epoch() noexcept {
  const std::uint64_t highest_counter = std::max(highest_epoch_.counter, receiver_.get_epoch().counter);
  const std::uint64_t counter = std::max(highest_counter + 1, options_.get_wall_time_ms());
  highest_epoch_ = {counter, derive_secret(~context_.random_seed, counter)};
  context_.counters[Counter::kEpochCounter].set(counter);
}

void PublisherCore::start_epoch(std::int64_t now_ns) noexcept {
  allocate_epoch();
  const StreamState& state = writer_.get_state();
  EpochStart start{
      .times = {.session_start_ns = get_session_start_ns()},
      .session = {find_superseded_session_id(), can_supersede_higher_id() ? 1U : 0U, admission_.get_restart_count()}};
  if (state.feed_session_id == standby_.get_feed_position().session_id && standby_.get_match_count() != 0) {
    start.session.has_opening |= state.epoch_start.session.has_opening;
  }
  if (!is_active_ && standby_.can_continue()) {
    const FeedPosition position = state.get_feed_position();
    start.continuations = state.epoch_start.continuations;
    std::shift_right(start.continuations.begin(), start.continuations.end(), 1);
    start.continuations[0] = {state.epoch, state.next_sequence};
    start.times.first_origin_time_ns =
        position == standby_.get_feed_position()
            ? feed_arrival_ns_
            : standby_.get_retained_feed().get_update(position.next_sequence).origin_time_ns;
    if (clock_shift_epoch_ == state.epoch) start.times.clock_shift_ns = clock_shift_.get_bound(now_ns).offset_ns;
    writer_.continue_in_epoch(highest_epoch_, start, kOwnClockBound, start.times.first_origin_time_ns);
    writer_.set_flags(kOriginFlag);
    context_.counters[Counter::kUpdatesPublished].add(standby_.write_retained_updates());
  } else {
    if (standby_.can_resynchronize()) standby_.resynchronize_from_segment();
    receiver_.get_feed_floor().on_install(get_candidate(now_ns), now_ns);
    standby_.install_table(highest_epoch_, start);
  }
  if (feed_arrival_ns_ > state.origin_time_ns) writer_.append_heartbeat(feed_arrival_ns_);
  writer_.commit();
  if (!std::exchange(is_active_, true)) handover_end_ns_ = kNoTimeNs;
  is_writing_ = has_feed_update_ = true;
  is_mirroring_ = false;
  context_.counters[Counter::kIsMirroring].set(0);
  context_.counters[Counter::kIsActive].set(1);
  context_.counters[Counter::kTakeovers].add();
}

void PublisherCore::step_down(std::int64_t now_ns) noexcept {
  if (!held_gap_ && now_ns >= handover_end_ns_) policy_.on_displacement(now_ns);
  writer_.set_flags(writer_.get_state().flags & kInLossFlag);  // Stops the sender.
  writer_.commit();
  if (std::exchange(is_writing_, false)) standby_.restart_from_segment();
  held_gap_.reset();
  is_active_ = false;
  context_.counters[Counter::kIsActive].set(0);
  context_.counters[Counter::kStepDowns].add();
}

}  // namespace furlong
