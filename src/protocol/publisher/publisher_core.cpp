#include "protocol/publisher/publisher_core.hpp"

#include <utility>

#include "protocol/publisher/feed_writer.hpp"
#include "protocol/status_message.hpp"

namespace furlong {
namespace {

// Reading a whole table delays the standby's own readers, so a lossy feed must not cause one copy for each gap.
constexpr std::int64_t kTableReadIntervalNs = 100 * kMillisecondNs;
// A handover request expires after this time, so a later standby ignores it.
constexpr std::int64_t kHandoverTimeoutNs = kSecondNs;
// A held gap only delays the report that nothing is valid. After one that no standby could avoid, the next ones are
// probably upstream of both too. The hold must outlast a round trip, which a usable max_age does.
constexpr std::int64_t kMinGapHoldNs = 10 * kMillisecondNs;
constexpr std::int64_t kMaxGapHoldNs = 50 * kMillisecondNs;
constexpr std::int64_t kGapHoldIntervalNs = 200 * kMillisecondNs;
constexpr std::size_t kMaxHeldGapCount = 4096;
// Slots bypass the cache, so the comparison reads them in batches that overlap the misses.
constexpr std::uint64_t kComparisonBatchSize = 256;
constexpr std::int64_t kMaintenanceIntervalNs = kMillisecondNs;
// Within this time of a start, every host has noticed the end of the last run, and its server has reported twice.
constexpr std::int64_t kPredecessorTimeoutNs = 40 * kMillisecondNs;
constexpr std::uint32_t kProbeRoundCount = 5;  // Unlike a deadline, a count includes no time in which it did not run.
constexpr std::int64_t kDeliveryMarginNs = 3 * kMillisecondNs;  // Of max_age, for the network and a heartbeat interval.

}  // namespace

PublisherCore::PublisherCore(const HostContext& context, SegmentWriter& writer, Options options, std::int64_t now_ns)
    : context_(context),
      writer_(writer),
      clocks_{std::move(options.get_time_ns), std::move(options.get_wall_time_ns)},
      decoder_(context.config, context.counters),
      receiver_(context, writer),
      monitor_(context, receiver_),
      standby_(context.config, writer, options.first_sequence, options.is_feed_shared),
      parallel_session_(standby_, writer, options.is_new_run),
      admission_(context.config, clocks_, writer.get_state(), context.counters, *this, options.is_feed_shared),
      is_replay_(options.is_replay),
      clock_shift_(context.config.clock_drift_ppm) {
  held_gaps_.reserve(kMaxHeldGapCount);
  start_listening(now_ns);
}

void PublisherCore::start_listening(std::int64_t now_ns) noexcept {
  const ClusterConfig& config = context_.config;
  start_ns_ = now_ns;
  // Other hosts may still have a run or a best delay that this host has lost. With several publishers, the election
  // asks them.
  if (is_sole_ && !writer_.has_table() && config.hosts.size() > 1) probe_round_count_ = kProbeRoundCount;
  if (is_sole_ && std::ranges::count_if(config.hosts, &HostConfig::is_recovery) > 1) {
    listening_end_ns_ = now_ns + get_election_timeout_ns(config);
    min_listening_end_ns_ = now_ns + kPredecessorTimeoutNs;
  }
}

void PublisherCore::start_session(std::int64_t now_ns) noexcept {
  standby_.start_session(admission_.get_version());
  parallel_session_.start_session(now_ns);
  repeated_losses_ = {};
  restatement_loss_ = {};
  has_deferred_gap_ = false;
  const FeedPosition& position = admission_.get_position();
  if (!is_active()) {
    enforce_stated_loss(now_ns);
  } else if (role_ != Role::kActive || is_empty(position) || !try_hold_gap(now_ns)) {
    start_epoch(now_ns);
  }
  if (position.session_id != 0 && !is_private_session(position.session_id) && !std::exchange(has_had_session_, true))
    repeated_losses_.end_shared_loss();                          // Its handler started after the losses that it knows.
  if (position.session_id == 0) empty_loss_session_id_.reset();  // A reset.
  if (position.session_id == empty_loss_session_id_) apply_stated_loss(position.next_sequence, now_ns);
}

void PublisherCore::apply_gap(std::uint64_t next_sequence, std::int64_t now_ns) noexcept {
  context_.counters[Counter::kFeedGaps].add();
  if (role_ == Role::kHoldingGap && held_gaps_.size() == kMaxHeldGapCount) release_held_gap();
  if (role_ == Role::kActive) {
    if (next_sequence != writer_.get_state().complete_from) write_deferred_gap();
    if (!try_hold_gap(now_ns)) return write_gap(next_sequence, standby_.get_loss());
    standby_.restart_from_segment();
  }
  standby_.apply_gap(next_sequence);
  if (role_ == Role::kHoldingGap && writer_.get_state().feed_session_id == admission_.get_position().session_id)
    held_gaps_.push_back({next_sequence, standby_.get_retained_feed().get_indexes().end});
}

bool PublisherCore::try_hold_gap(std::int64_t now_ns, std::uint64_t loss_flag) noexcept {
  if (is_sole_ || is_private_session(admission_.get_position().session_id) ||
      now_ns - gap_hold_start_ns_ < kGapHoldIntervalNs)
    return false;
  gap_hold_start_ns_ = now_ns;
  held_gaps_.clear();
  set_role(Role::kHoldingGap);
  writer_.set_flags(get_origin_flags(now_ns) | kHandoverFlag | loss_flag);
  writer_.commit();
  return true;
}

void PublisherCore::hold_restatement_in_handover(const UpdateRun& run) noexcept {
  if (role_ != Role::kActive || handover_end_ns_ == kNoTimeNs) return;
  const std::int64_t now_ns = clocks_.get_time_ns();
  // A standby that has not taken over by then is not ready.
  if (now_ns - handover_start_ns_ >= kMaxGapHoldNs ||
      std::ranges::none_of(run.updates, [&](const Update& update) { return changes_table(writer_, update); }))
    return;
  write_deferred_gap();
  if (!try_hold_gap(now_ns, 0)) return;
  standby_.restart_from_segment();
  held_gaps_.push_back({0, standby_.get_retained_feed().get_indexes().end});
}

void PublisherCore::apply_stated_loss(std::uint64_t next_sequence, std::int64_t now_ns) noexcept {
  if (next_sequence == 1) empty_loss_session_id_ = admission_.get_position().session_id;
  context_.counters[Counter::kFeedGaps].add();
  if (role_ == Role::kHoldingGap) release_held_gap();
  observe_stated_loss(now_ns);
  const bool follows_gap = is_writing_feed() && ends_with_gap(next_sequence);
  // A handler that has had no message of a session that is under way started after the losses that it knows.
  if ((is_writing_feed() && !follows_gap) || (!admission_.has_messages() && next_sequence != 1))
    repeated_losses_.end_shared_loss();
  // No other table can have a restatement of a private session, or of the only publisher's.
  const bool needs_count = !is_private_session(admission_.get_position().session_id) && !(is_sole_ && is_active());
  standby_.raise_loss(needs_count ? repeated_losses_.count_own_loss(next_sequence) : StatedLoss{next_sequence});
  restatement_loss_ = standby_.get_loss();
  announce_stated_loss(now_ns);
  if (!is_writing_feed()) return standby_.restart_after_gap(next_sequence);
  observe_stated_loss(now_ns);
  has_deferred_gap_ = follows_gap && repeated_losses_.is_in_series(now_ns);
  if (!has_deferred_gap_) write_gap(next_sequence, standby_.get_loss());
}

void PublisherCore::observe_stated_loss(std::int64_t now_ns) noexcept {
  standby_.raise_loss(standby_.get_segment_loss());
  if (std::exchange(restatement_loss_, standby_.get_loss()) != standby_.get_loss())
    admission_.discard_restatements(restatement_loss_.sequence);
  repeated_losses_.observe_loss(standby_.get_loss(), admission_.get_position().next_sequence,
                                standby_.get_segment_sequence(), now_ns);
}

void PublisherCore::enforce_stated_loss(std::int64_t now_ns) noexcept {
  observe_stated_loss(now_ns);
  const std::uint64_t session_id = admission_.get_position().session_id;
  if (!is_writing_feed()) {
    if (may_lack_updates(session_id, writer_.get_state().get_feed_position())) standby_.raise_loss({1});
    return standby_.enforce_stated_loss();
  }
  const StatedLoss loss = standby_.get_loss();
  const std::uint64_t next_sequence = admission_.get_position().next_sequence;
  const auto needs_gap = [&] { return !writer_.get_state().covers_loss(loss); };
  if (!needs_gap() || next_sequence < loss.sequence) return;
  if (is_unsequenced_session(session_id)) {  // A gap record would also invalidate what its own feed has stated.
    standby_.restart_from_segment();
    standby_.enforce_stated_loss();
    return start_epoch(now_ns);
  }
  if (role_ == Role::kHoldingGap) release_held_gap();
  if (!needs_gap()) return;
  if (!has_deferred_gap_) context_.counters[Counter::kFeedGaps].add();
  has_deferred_gap_ = ends_with_gap(next_sequence) && repeated_losses_.is_in_series(now_ns);
  if (!has_deferred_gap_) write_gap(next_sequence, loss);
}

bool PublisherCore::has_unpublished_loss() const noexcept {
  const StreamState& state = writer_.get_state();
  const std::uint64_t session_id = admission_.get_position().session_id;
  if (state.feed_session_id != session_id || is_private_session(session_id)) return false;
  return !state.covers_loss(standby_.get_loss());
}

void PublisherCore::announce_stated_loss(std::int64_t now_ns) noexcept {
  const std::uint64_t session_id = admission_.get_position().session_id;
  if (standby_.get_loss() <= standby_.get_segment_loss() || is_private_session(session_id)) return;
  announce_loss(context_, highest_epoch_, admission_.get_version().times, session_id, standby_.get_loss());
  next_loss_announcement_ns_ = now_ns + get_announcement_interval_ns(context_.config);
}

void PublisherCore::apply_updates(const UpdateRun& run, std::int64_t origin_time_ns) noexcept {
  if (run.numbering == UpdateRun::Numbering::kRestated) [[unlikely]]
    hold_restatement_in_handover(run);
  if (role_ == Role::kHoldingGap && !held_gaps_.empty() &&
      standby_.get_retained_feed().get_indexes().end + run.updates.size() >
          held_gaps_.front().next_index + standby_.get_max_write_count()) [[unlikely]] {
    release_held_gap();
  }
  if (parallel_session_.has_floor() && role_ == Role::kActive &&
      !parallel_session_.admit_updates(run.updates, clocks_.get_time_ns())) [[unlikely]] {
    standby_.restart_from_segment();
    set_role(Role::kCatchingUp);
  }
  if (role_ != Role::kActive) [[unlikely]] {
    // Retained origin times must not decrease, so a restatement does not get that of an untimed heartbeat.
    const std::int64_t proven_ns = admission_.get_proven_origin_ns();
    // With no other publisher to wait for, a new session's first message is delivered.
    const bool is_new_session = is_sole_ && admission_.get_position().session_id != writer_.get_state().feed_session_id;
    if (!is_new_session || !try_take_over(clocks_.get_time_ns())) return standby_.apply_updates(run, proven_ns);
    if (parallel_session_.has_floor()) return apply_updates(run, origin_time_ns);
  }
  if (has_deferred_gap_) [[unlikely]]
    write_deferred_gap();
  lower_origin_time(origin_time_ns);
  write_run(writer_, run, origin_time_ns);
  context_.counters[Counter::kUpdatesPublished].add(run.updates.size());
}

void PublisherCore::confirm_position(std::uint64_t /*next_sequence*/, const FeedTimes& times) noexcept {
  if (standby_.get_loss().sequence != 0) [[unlikely]]
    enforce_stated_loss(times.arrival_ns);
  if (role_ == Role::kActive) [[likely]] {
    write_heartbeat(times.origin_ns);
    // Without any mark, a successor could not tell a reused session start from a repeat.
    if (writer_.get_state().feed_mark.next_sequence <= 1) write_feed_mark();
    writer_.commit();
    context_.counters[Counter::kSequence].set(writer_.get_state().next_sequence - 1);
    return;
  }
  if (is_sole_ && !is_active() && !is_below_floor()) try_take_over(clocks_.get_time_ns());
}

inline void PublisherCore::write_heartbeat(std::int64_t origin_time_ns) noexcept {
  if (origin_time_ns - writer_.get_state().origin_time_ns >= heartbeat_interval_ns_) {
    writer_.append_heartbeat(origin_time_ns);
  }
}

// Origin times never decrease within an epoch, so an update that is older than an untimed heartbeat starts another.
inline void PublisherCore::lower_origin_time(std::int64_t origin_time_ns) noexcept {
  if (origin_time_ns < writer_.get_state().origin_time_ns) [[unlikely]]
    continue_segment(origin_time_ns, 0, true);
}

inline void PublisherCore::write_feed_mark() noexcept {
  if (!is_private_session(admission_.get_position().session_id)) writer_.set_feed_mark(admission_.make_mark());
}

bool PublisherCore::ends_with_gap(std::uint64_t next_sequence) const noexcept {
  const StreamState& state = writer_.get_state();
  return state.feed_gap.sequence != 0 && state.feed_gap.sequence + 1 == state.next_sequence &&
         state.complete_from == next_sequence;
}

void PublisherCore::write_gap(std::uint64_t next_sequence, const StatedLoss& loss) noexcept {
  const StreamState& state = writer_.get_state();
  // A series of refused calls is one gap.
  if (ends_with_gap(next_sequence) && state.get_loss() >= loss.limit_sequence(next_sequence)) return;
  writer_.append_update(make_gap_update(state.get_feed_position().next_sequence, next_sequence, loss),
                        state.origin_time_ns);
  writer_.commit();
}

void PublisherCore::write_deferred_gap() noexcept {
  const std::uint64_t gap_sequence = writer_.get_state().complete_from;
  if (std::exchange(has_deferred_gap_, false) && ends_with_gap(gap_sequence))
    write_gap(gap_sequence, standby_.get_loss());
}

void PublisherCore::release_held_gap() noexcept {
  if (held_gaps_.empty()) return start_epoch(clocks_.get_time_ns());
  const RetainedFeed& feed = standby_.get_retained_feed();
  for (auto gap = held_gaps_.begin(); gap != held_gaps_.end(); ++gap) {
    const Range indexes{gap->next_index, gap + 1 != held_gaps_.end() ? (gap + 1)->next_index : feed.get_indexes().end};
    // Without the loss's count, since the held restatements may precede that loss.
    if (gap->next_sequence != 0) write_gap(gap->next_sequence, {standby_.get_loss().sequence});
    writer_.set_flags(get_origin_flags(clocks_.get_time_ns()));
    if (!indexes.is_empty()) lower_origin_time(feed.get_entry(indexes.begin).origin_time_ns);
    write_retained(writer_, feed, indexes);
    context_.counters[Counter::kUpdatesPublished].add(indexes.get_size());
  }
  writer_.commit();
  set_role(Role::kActive);
}

void PublisherCore::on_datagrams(const DatagramBatch& batch, const Endpoint& source, std::int64_t now_ns) noexcept {
  const auto visit_message = [&](const Message& message) { on_message(message, now_ns); };
  if (role_ != Role::kFollowing) {
    const Epoch known_epoch = highest_epoch_;
    decoder_.visit_messages(batch, source, visit_message);
    if (highest_epoch_ <= known_epoch) return follow_reset(now_ns);
    if (is_active()) step_down(now_ns);
    set_role(Role::kFollowing);
    receiver_.follow(highest_epoch_);
  }
  receiver_.on_datagrams(batch, source, now_ns, visit_message);
  highest_epoch_ = std::max(highest_epoch_, receiver_.get_epoch());
  highest_reset_ms_ = std::max(highest_reset_ms_, writer_.get_state().times.reset_ms);
  follow_reset(now_ns);
  // The publisher's clock had passed the newest origin time when that reached this host.
  const StreamState& state = writer_.get_state();
  if (std::exchange(clock_shift_epoch_, state.epoch) != state.epoch) clock_shift_.reset();
  if (state.origin_time_ns != kNoTimeNs) clock_shift_.add_sample(now_ns, 2 * now_ns - state.origin_time_ns, 0);
  if (isolation_.take_reclaim_request()) reclaim_stream(now_ns);
}

void PublisherCore::reclaim_stream(std::int64_t now_ns) noexcept {
  if ((!standby_.find_continuation() && !has_next_session()) || !try_take_over(now_ns)) return;
  isolation_.record_reclaim(writer_.get_state());
  backoff_level_ = previous_backoff_level_;  // That displacement says nothing about its own links.
}

void PublisherCore::on_message(const Message& message, std::int64_t now_ns) noexcept {
  if (message.type == MessageType::kProbe) monitor_.on_probe(message);
  if (message.type != MessageType::kStatus) return;
  const auto status = message.read<StatusMessage>();
  highest_epoch_ = std::max({highest_epoch_, message.epoch, status.highest_epoch});
  highest_reset_ms_ = std::max(highest_reset_ms_, status.highest_reset_ms);
  if (!status.times.is_voided_by({highest_reset_ms_})) {
    const std::uint64_t session_id = status.feed_position.session_id;
    admission_.add_reported_mark(session_id, status.times, get_local_mark(context_.config, status, now_ns));
    if (session_id == admission_.get_position().session_id) standby_.raise_loss(status.loss);
  }
  if (status.reason == StatusReason::kStatedLoss) return;
  if (message.epoch == highest_epoch_ && (status.flags & (kOriginFlag | kPublisherLostFlag)) != 0 &&
      (status.flags & kStoppedFlag) == 0)
    parallel_session_.continue_run();
  parallel_session_.record_report(message.epoch, status.feed_position);
  // The only publisher of a file drops the datagrams of one that the file omits, so only other hosts can report it.
  if (is_sole_ && !is_active() && message.epoch == highest_epoch_ && message.host_index != context_.host_index &&
      (status.flags & kPublisherHeardFlag) != 0) {
    // A server reports its host's segment, which keeps the flag when the receiver is dead or paused.
    if (message.is_from_server) {
      probe_host(message.host_index);
    } else if (now_ns - start_ns_ >= kPredecessorTimeoutNs) {
      is_sole_ = false;
    }
    const StreamState& state = writer_.get_state();
    if (message.epoch != state.epoch || status.origin_time_ns + kPredecessorTimeoutNs >= state.origin_time_ns)
      min_listening_end_ns_ = start_ns_ + 3 * kPredecessorTimeoutNs;
  }
  isolation_.on_status(message, writer_.get_state(), now_ns);
  monitor_.on_status(message, get_standby_status(now_ns), now_ns);
}

void PublisherCore::probe_host(std::uint32_t host_index) noexcept {
  ProbeMessage probe{.purpose = ProbePurpose::kWitness};
  probe.header.epoch = receiver_.get_epoch();
  context_.send_message(host_index, Port::kWriter, probe);
}

void PublisherCore::poll(std::int64_t now_ns) noexcept {
  context_.counters[Counter::kFeedConflict].set(admission_.has_conflict() ? 1 : 0);
  context_.counters[Counter::kFeedExcessDelayNs].set(admission_.get_excess_delay_ns());
  if (role_ == Role::kFollowing) receiver_.poll(now_ns);
  enforce_stated_loss(now_ns);
  if (probe_round_count_ != 0 && now_ns >= next_host_probe_ns_) {
    --probe_round_count_;
    next_host_probe_ns_ = now_ns + kPredecessorTimeoutNs / 4;
    for (std::uint32_t host_index = 0; host_index < context_.config.hosts.size(); ++host_index) {
      if (host_index != context_.host_index) probe_host(host_index);
    }
  }
  if (is_active()) return poll_active(admission_.get_times(), now_ns);
  if (now_ns >= next_loss_announcement_ns_) announce_stated_loss(now_ns);
  if (admission_.get_times().arrival_ns != kNoTimeNs && !is_sole_) return poll_standby(now_ns);
  // An old segment keeps a publisher without any update from starting an epoch, so that must not wait for one.
  const FeedPosition& position = admission_.get_position();
  const bool is_resuming = get_resume_sequence() != 0;
  const bool is_awaiting_update =
      is_private_session(position.session_id) && is_empty(position) && (is_below_floor() || is_resuming);
  set_readiness(is_awaiting_update          ? StandbyReadiness::kReady
                : is_resuming               ? StandbyReadiness::kFeedBehind
                : admission_.has_conflict() ? StandbyReadiness::kFeedConflict
                                            : StandbyReadiness::kFeedSilent);
}

void PublisherCore::poll_active(const FeedTimes& times, std::int64_t now_ns) noexcept {
  const ClusterConfig& config = context_.config;
  if (role_ == Role::kCatchingUp) {
    if (!parallel_session_.prepare_takeover(true, now_ns)) return;
    start_epoch(now_ns);
  }
  if (role_ == Role::kHoldingGap) {
    if (now_ns - gap_hold_start_ns_ < std::clamp(config.max_age_ns, kMinGapHoldNs, kMaxGapHoldNs)) return;
    release_held_gap();
    write_heartbeat(times.origin_ns);
  }
  // A late feed's origin time is constant after an untimed heartbeat, which standbys must not measure as silence.
  const FeedTimes last = std::exchange(polled_times_, times);
  if (times.origin_ns == last.origin_ns && times.arrival_ns > last.arrival_ns)
    writer_.append_heartbeat(admission_.increment_origin_time());
  write_feed_mark();
  if (!is_sole_) isolation_.poll(writer_.get_state(), now_ns);
  std::uint64_t flags = get_origin_flags(now_ns) | (now_ns < handover_end_ns_ ? kHandoverFlag : 0);
  const std::int64_t max_excess_ns = std::max(config.max_age_ns / 2, config.max_age_ns - kDeliveryMarginNs);
  if (admission_.has_conflict()) {
    flags |= kFeedConflictFlag;
  } else if (now_ns - times.origin_ns > config.max_age_ns || admission_.get_excess_delay_ns() > max_excess_ns) {
    flags |= now_ns - times.arrival_ns > config.max_age_ns ? kFeedSilentFlag : kFeedLateFlag;
  }
  writer_.set_flags(flags);
  writer_.commit();
}

void PublisherCore::request_handover(std::int64_t now_ns, bool is_persistent) noexcept {
  if (!is_active()) return;
  if (now_ns >= handover_end_ns_) handover_start_ns_ = now_ns;
  handover_end_ns_ = is_persistent ? kMaxTimeNs : std::max(handover_end_ns_, now_ns + kHandoverTimeoutNs);
  poll_active(admission_.get_times(), now_ns);
}

void PublisherCore::on_hosts_changed(std::int64_t now_ns) noexcept {
  if (!is_sole_ || context_.config.count_publishers() == 1) return;
  is_sole_ = false;
  isolation_.prepare_takeover(false, now_ns);
}

void PublisherCore::announce_stop() noexcept {
  if (!is_active()) return;
  write_deferred_gap();
  writer_.set_flags(writer_.get_state().flags | kStoppedFlag);
  writer_.commit();
}

void PublisherCore::reset_feed(std::int64_t now_ns) noexcept {
  highest_reset_ms_ = std::max(get_next_epoch_counter(), highest_reset_ms_ + 1);
  apply_reset(true, now_ns);
  if (!is_active()) start_epoch(now_ns);
  context_.counters[Counter::kFeedResets].add();
}

void PublisherCore::follow_reset(std::int64_t now_ns) noexcept {
  if (highest_reset_ms_ <= admission_.get_version().times.reset_ms) return;
  // An active publisher installs its empty table at once, so the reset must also void the segment that it replaces.
  const bool may_replace_segment = !is_active() || writer_.get_state().times.is_voided_by({highest_reset_ms_});
  const bool is_earlier_state =
      admission_.has_started_before(highest_reset_ms_, now_ns) || standby_.is_voided_by({highest_reset_ms_});
  apply_reset(may_replace_segment && is_earlier_state, now_ns);
}

void PublisherCore::apply_reset(bool is_state_void, std::int64_t now_ns) noexcept {
  admission_.set_reset_time(highest_reset_ms_);
  standby_.set_reset_time(highest_reset_ms_);
  if (is_state_void) admission_.reset(now_ns);
}

void PublisherCore::poll_standby(std::int64_t now_ns) noexcept {
  const ClusterConfig& config = context_.config;
  const bool is_maintenance_due = now_ns >= next_maintenance_ns_;
  standby_.compare_with_stream(is_maintenance_due ? 1 : kComparisonBatchSize);
  if (is_maintenance_due) {
    next_maintenance_ns_ = now_ns + kMaintenanceIntervalNs;
    measure_feed_lag(now_ns);
    if (now_ns >= next_table_read_ns_ && standby_.reconcile_tables())
      next_table_read_ns_ = now_ns + kTableReadIntervalNs;
  }

  const StandbyStatus status = get_standby_status(now_ns);
  StreamHealth health = monitor_.measure_health(status, now_ns);
  const std::int64_t earlier_count =
      std::ranges::count_if(config.hosts | std::views::take(context_.host_index), &HostConfig::is_publisher);
  const std::uint64_t end_index = standby_.get_retained_feed().get_indexes().end;
  const std::uint64_t backlog_limit = std::min(standby_.get_max_write_count(), config.get_reorder_window_size()) / 8;
  const bool can_continue = status.can_continue && receiver_.is_synchronized();
  const std::int64_t rank_offset =
      can_continue || has_next_session() ? 0 : 2 * (static_cast<std::int64_t>(config.count_publishers()) - 2);
  const Candidate candidate{
      .completeness = monitor_.compare_completeness(status),
      .can_continue = can_continue,
      .is_backlog_full = end_index - standby_.find_continuation().value_or(end_index) > backlog_limit,
      .is_in_epoch = highest_epoch_ <= writer_.get_state().epoch,
      .has_missed_epoch = highest_epoch_ > receiver_.get_epoch(),
      .is_first_publisher = earlier_count == 0,
      // A removed publisher no longer counts, though it may be the root.
      .rank = std::max<std::int64_t>(
          rank_offset + earlier_count - (receiver_.get_root().value_or(UINT32_MAX) < context_.host_index ? 1 : 0), 0)};
  set_readiness(measure_readiness(status, health, candidate));
  if (readiness_ == StandbyReadiness::kStreamBehind && !can_continue) health.handover_ns.reset();  // Until a repair.
  const TakeoverPlan plan = plan_takeover(config, health, candidate, {backoff_level_, now_ns - displacement_ns_});
  // Between the heartbeats of a quiet market, readiness shows that its feed has missed none.
  const bool has_feed = status.is_feed_live || (plan.reason == TakeoverReason::kHandover && is_ready() && can_continue);
  if (plan.delay_ns != 0 || !has_feed) return set_role(Role::kFollowing);
  isolation_.prepare_takeover(plan.reason == TakeoverReason::kSilence && !health.has_witness, now_ns);
  if (try_take_over(now_ns, plan.reason)) return;
  // Hosts cannot order a private session, so the segment must not fall behind a stream that still advances.
  const bool is_unordered = is_private_session(status.feed_position.session_id | writer_.get_state().feed_session_id);
  set_role(is_unordered ? Role::kFollowing : Role::kAwaitingFeed);
}

// Progress is the feed sequence, or the source time if the stream has a parallel session.
void PublisherCore::measure_feed_lag(std::int64_t now_ns) noexcept {
  if (const ClockBound shift = clock_shift_.get_bound(now_ns); shift.is_known()) {
    const std::int64_t arrival_ns = admission_.get_times().arrival_ns + shift.offset_ns;
    heartbeat_lag_.add_sample(arrival_ns + get_election_timeout_ns(context_.config), writer_.get_state().origin_time_ns,
                              now_ns);
  }
  if (parallel_session_.is_parallel()) {
    const auto [own_progress, stream_progress] = parallel_session_.find_progress(now_ns);
    return feed_lag_.add_sample(own_progress, stream_progress, now_ns);
  }
  const auto own_sequence = static_cast<std::int64_t>(admission_.get_position().next_sequence);
  const FeedPosition stream = writer_.get_state().get_feed_position();
  const bool is_same_session = stream.session_id == admission_.get_position().session_id;
  const std::int64_t floor_sequence = is_same_session ? static_cast<std::int64_t>(stream.next_sequence) + 1 : INT64_MAX;
  feed_lag_.add_sample(own_sequence, is_below_floor() ? floor_sequence : own_sequence, now_ns);
}

StandbyStatus PublisherCore::get_standby_status(std::int64_t now_ns) const noexcept {
  const std::int64_t timeout_ns = get_election_timeout_ns(context_.config);
  const FeedTimes& times = admission_.get_times();
  const bool can_be_copied = receiver_.is_synchronized() && standby_.is_segment_verified() &&
                             writer_.get_state().get_feed_position().next_sequence <
                                 admission_.get_position().next_sequence + context_.config.retained_feed_updates / 2;
  return {.feed_position = standby_.get_feed_position(),
          .feed_arrival_ns = times.arrival_ns,
          .excess_delay_ns = admission_.get_excess_delay_ns(),
          .complete_from = standby_.get_complete_from(),
          .is_feed_live = now_ns - times.arrival_ns <= std::max(timeout_ns, context_.config.max_age_ns) &&
                          !admission_.has_conflict(),
          .can_continue = standby_.find_continuation().has_value(),
          .is_below_floor = is_below_floor(),
          .is_lagging = feed_lag_.get_lag_ns(now_ns) > timeout_ns,
          .can_supply_state = admission_.get_excess_delay_ns() <
                              std::max(context_.config.max_age_ns / 2, can_be_copied ? timeout_ns : 0),
          .has_unpublished_fields = standby_.has_unpublished_fields() && receiver_.is_synchronized()};
}

StandbyReadiness PublisherCore::measure_readiness(const StandbyStatus& status, const StreamHealth& health,
                                                  const Candidate& candidate) const noexcept {
  using enum StandbyReadiness;
  const bool is_private = is_private_session(status.feed_position.session_id);
  const bool has_stream = receiver_.is_synchronized() && health.has_advanced;
  // A handler or a file may wait for this before its first update.
  if (is_private && is_empty(status.feed_position))
    return has_stream || status.is_below_floor || get_resume_sequence() != 0 ? kReady : kNoStream;
  if (admission_.has_conflict()) return kFeedConflict;
  // In a quiet market, the stream has had no later heartbeat either.
  const bool has_missed_heartbeat =
      heartbeat_lag_.get_lag_ns(next_maintenance_ns_) > get_election_timeout_ns(context_.config);
  if (!status.is_feed_live && (is_private || has_missed_heartbeat)) return kFeedSilent;
  if (!has_stream) return kNoStream;
  if (health.is_server_down) return kNoRecoveryServer;
  if (health.is_multicast_down) return kNoMulticast;
  if (status.is_lagging || admission_.get_excess_delay_ns() > context_.config.max_age_ns) return kFeedBehind;
  if (is_private) return candidate.completeness == Completeness::kLess ? kStateIncomplete : kReady;
  const StreamComparator& comparator = standby_.get_comparator();
  if (comparator.is_diverged() || comparator.has_other_details()) return kFeedDiffers;
  if (!standby_.is_segment_verified()) return kFeedUnverified;
  if (candidate.completeness == Completeness::kLess) return kStateIncomplete;
  // At the segment's own feed position, the backlog has only restatements, and does not grow with the stream's lag.
  const bool is_backlog_full =
      candidate.is_backlog_full && status.feed_position != writer_.get_state().get_feed_position();
  return !is_backlog_full && (status.can_continue || status.is_below_floor) ? kReady : kStreamBehind;
}

bool PublisherCore::try_take_over(std::int64_t now_ns, TakeoverReason reason) noexcept {
  if (is_below_floor() || admission_.has_conflict()) return false;
  const bool may_continue = !parallel_session_.has_floor();  // The retained updates have not been compared with it.
  if (!parallel_session_.prepare_takeover(reason == TakeoverReason::kSilence, now_ns)) return false;
  enforce_stated_loss(now_ns);
  standby_.compare_with_stream(1);
  // The last comparison can be kTableReadIntervalNs old.
  if (may_continue && (!standby_.find_continuation() || reason == TakeoverReason::kMoreComplete))
    standby_.reconcile_tables();
  const Completeness completeness = monitor_.compare_completeness(get_standby_status(now_ns));
  if (reason == TakeoverReason::kMoreComplete && completeness != Completeness::kMore) return false;
  takeover_reason_ = reason;
  start_epoch(now_ns, may_continue);
  return true;
}

std::uint64_t PublisherCore::get_next_epoch_counter() const noexcept {
  return std::max({highest_epoch_.counter + 1, highest_reset_ms_, to_epoch_time_ms(clocks_.get_wall_time_ns())});
}

void PublisherCore::allocate_epoch() noexcept {
  const std::uint64_t counter = get_next_epoch_counter();
  highest_epoch_ = {counter, derive_secret(~context_.random_seed, counter)};
  context_.counters[Counter::kEpochCounter].set(counter);
}

void PublisherCore::continue_segment(std::int64_t first_origin_time_ns, std::int64_t clock_shift_ns,
                                     bool is_own_stream) noexcept {
  writer_.commit();
  const StreamState& state = writer_.get_state();
  EpochStart start{state.epoch_start.continuations, {first_origin_time_ns, clock_shift_ns}};
  start.add_continuation({state.epoch, state.next_sequence});
  allocate_epoch();
  if (is_own_stream) highest_epoch_.incarnation = state.epoch.incarnation;
  writer_.continue_in_epoch(highest_epoch_, start, kOwnClockBound, first_origin_time_ns);
}

void PublisherCore::start_epoch(std::int64_t now_ns, bool may_continue) noexcept {
  const RetainedFeed& feed = standby_.get_retained_feed();
  const std::int64_t origin_time_ns = admission_.get_times().origin_ns;
  if (const auto index = is_active() || !may_continue ? std::nullopt : standby_.find_continuation()) {
    const bool has_shift = clock_shift_epoch_ == writer_.get_state().epoch;
    continue_segment(*index == feed.get_indexes().end ? origin_time_ns : feed.get_entry(*index).origin_time_ns,
                     has_shift ? clock_shift_.get_bound(now_ns).offset_ns : kNoTimeNs);
    writer_.set_flags(get_origin_flags(now_ns));
    write_retained(writer_, feed, {*index, feed.get_indexes().end});
    standby_.write_unpublished_fields(origin_time_ns);
    context_.counters[Counter::kUpdatesPublished].add(feed.get_indexes().end - *index);
  } else {
    allocate_epoch();
    standby_.install_table(highest_epoch_, get_origin_flags(now_ns));
    if (writer_.get_state().feed_gap.sequence != 0) context_.counters[Counter::kFeedGaps].add();
  }
  if (origin_time_ns > writer_.get_state().origin_time_ns) writer_.append_heartbeat(origin_time_ns);
  write_feed_mark();
  writer_.commit();
  if (!is_sole_) isolation_.record_own_epoch(writer_.get_state(), now_ns);
  set_role(Role::kActive);
  set_readiness(StandbyReadiness::kReady);
  context_.counters[Counter::kTakeovers].add();
}

void PublisherCore::step_down(std::int64_t now_ns) noexcept {
  writer_.set_flags(writer_.get_state().flags & (kInLossFlag | kUnfollowedFlag));  // Stops the sender.
  writer_.commit();
  has_deferred_gap_ = false;
  if (role_ == Role::kActive) {
    const Backoff backoff{backoff_level_, now_ns - displacement_ns_};
    previous_backoff_level_ = get_backoff_level(backoff);
    backoff_level_ = now_ns < handover_end_ns_ ? 0 : raise_backoff_level(backoff, takeover_reason_);
    displacement_ns_ = now_ns;
    if (backoff_level_ > 1) is_sole_ = false;  // An earlier run's epoch displaces it only once.
    standby_.restart_from_segment();
  }
  handover_end_ns_ = gap_hold_start_ns_ = kNoTimeNs;
  set_readiness(StandbyReadiness::kNoStream);
  context_.counters[Counter::kStepDowns].add();
}

void PublisherCore::set_role(Role role) noexcept {
  role_ = role;
  context_.counters[Counter::kIsActive].set(is_active() ? 1 : 0);
}

void PublisherCore::set_readiness(StandbyReadiness readiness) noexcept {
  readiness_ = readiness;
  context_.counters[Counter::kStandbyReadiness].set(static_cast<std::uint64_t>(readiness));
  context_.counters[Counter::kIsStandbyReady].set(is_ready() && !is_active() ? 1 : 0);
}

}  // namespace furlong
