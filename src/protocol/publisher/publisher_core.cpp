#include "protocol/publisher/publisher_core.hpp"

#include <utility>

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
constexpr std::int64_t kMaxReportedDelayNs = 3600 * kSecondNs;  // Also that of a feed without a clock bound.
constexpr std::int64_t kDeliveryMarginNs = 3 * kMillisecondNs;  // Of max_age, for the network and a heartbeat interval.

}  // namespace

PublisherCore::PublisherCore(const HostContext& context, SegmentWriter& writer, Options options, std::int64_t now_ns)
    : context_(context),
      writer_(writer),
      race_(options.race),
      clocks_{std::move(options.get_time_ns), std::move(options.get_wall_time_ns)},
      decoder_(context.config, context.host_index, context.counters),
      receiver_(context, writer, options.race),
      monitor_(context, receiver_),
      standby_(context.config, writer, options.first_sequence, options.is_feed_shared),
      admission_(context.config, clocks_, writer.get_state(), context.counters, *this, options.is_feed_shared),
      is_replay_(options.is_replay),
      clock_shift_(context.config.clock_drift_ppm) {
  held_gaps_.reserve(kMaxHeldGapCount);
  start_listening(now_ns);
}

void PublisherCore::start_listening(std::int64_t now_ns) noexcept {
  const ClusterConfig& config = context_.config;
  start_ns_ = now_ns;
  observe_segment(now_ns);
  // Other hosts may still have a replay or a generation that this host has lost. With several publishers, the election
  // asks them.
  if (is_sole_ && !writer_.has_table() && config.hosts.size() > 1) probe_round_count_ = kProbeRoundCount;
  if (is_sole_ && std::ranges::count_if(config.hosts, &HostConfig::is_recovery) > 1) {
    listening_end_ns_ = now_ns + get_election_timeout_ns(config);
    min_listening_end_ns_ = now_ns + kPredecessorTimeoutNs;
  }
}

void PublisherCore::start_session(std::int64_t now_ns) noexcept {
  loss_exchange_.adopt_losses();
  standby_.start_session(admission_.get_version());
  if (!is_active()) return;
  if (role_ != Role::kActive || is_empty(admission_.get_position()) || !try_hold_gap(now_ns))
    return start_epoch(now_ns);
  is_holding_table_ = true;
}

void PublisherCore::apply_gap(std::uint64_t next_sequence, bool is_local, std::int64_t now_ns) noexcept {
  context_.counters[Counter::kFeedGaps].add();
  const StatedLoss stated_loss = admission_.get_reached_loss(next_sequence);
  // Before the gap, which a standby would otherwise try to supply.
  loss_exchange_.announce_loss({1, next_sequence, stated_loss}, now_ns);
  const bool may_hold = is_local && stated_loss <= get_table_coverage().stated_loss;
  if (role_ == Role::kHoldingGap && (!may_hold || held_gaps_.size() == kMaxHeldGapCount)) release_held_gap();
  if (role_ == Role::kActive) {
    // A new session's empty table must not outlast this call, since any earlier state could replace it.
    if (!may_hold || is_empty(writer_.get_state().get_feed_position()) || !try_hold_gap(now_ns))
      return write_gap(next_sequence, stated_loss);
    standby_.restart_from_segment();
  }
  standby_.apply_gap(next_sequence, stated_loss);
  if (role_ == Role::kHoldingGap) held_gaps_.push_back({next_sequence, standby_.get_retained_feed().get_indexes().end});
}

inline void PublisherCore::follow_stated_loss() noexcept {
  // Within a call, the admission's position can be ahead of the table's.
  const std::uint64_t next_sequence =
      (role_ == Role::kActive ? writer_.get_state().get_feed_position() : standby_.get_feed_position()).next_sequence;
  const StatedLoss stated_loss = admission_.get_reached_loss(next_sequence);
  if (stated_loss <= get_table_coverage().stated_loss) [[likely]]
    return;
  if (!is_active() && standby_.try_include_loss(stated_loss)) return;
  apply_gap(next_sequence, false, clocks_.get_time_ns());
}

bool PublisherCore::try_hold_gap(std::int64_t now_ns) noexcept {
  if (is_sole_ || is_private_session(admission_.get_position().session_id) ||
      now_ns - gap_hold_start_ns_ < kGapHoldIntervalNs)
    return false;
  gap_hold_start_ns_ = now_ns;
  held_gaps_.clear();
  is_holding_table_ = false;
  set_role(Role::kHoldingGap);
  writer_.set_flags(get_origin_flags(now_ns) | kHandoverFlag | kInLossFlag);
  writer_.commit();
  return true;
}

bool PublisherCore::needs_snapshot() const noexcept {
  const std::uint64_t session_id = admission_.get_position().session_id;
  const FeedCoverage coverage = role_ == Role::kActive ? writer_.get_state().coverage : standby_.get_coverage();
  return session_id == 0 || (!is_private_session(session_id) && coverage.lacks_snapshot != 0);
}

bool PublisherCore::can_copy_stream() const noexcept {
  const StreamState& segment = writer_.get_state();
  return segment.instrument_count == 0 || (standby_.is_segment_verified() && segment.coverage <= get_table_coverage());
}

void PublisherCore::load_snapshot(std::span<const Update> updates, std::int64_t now_ns) noexcept {
  const StateVersion version = admission_.get_version();
  standby_.load_snapshot(version.position.next_sequence, version.stated_loss, updates);
  if (role_ == Role::kActive) start_epoch(now_ns);
  is_holding_table_ = true;
  loss_exchange_.announce_loss(get_table_coverage(), now_ns);
}

void PublisherCore::apply_updates(const UpdateRun& run, std::int64_t origin_time_ns) noexcept {
  if (role_ != Role::kActive) [[unlikely]] {
    if (role_ == Role::kHoldingGap && !is_holding_table_ &&
        standby_.get_retained_feed().get_indexes().end + run.updates.size() >
            held_gaps_.front().next_index + standby_.get_max_write_count()) {
      release_held_gap();
    }
    // With no other publisher to wait for, a new session's first message is delivered.
    if (is_sole_ && !is_active() && admission_.get_position().session_id != writer_.get_state().feed_session_id)
      try_take_over(clocks_.get_time_ns());
    if (role_ != Role::kActive) return standby_.apply_updates(run, origin_time_ns);
  }
  if (run.numbering == UpdateRun::Numbering::kOneEach) [[likely]] {
    writer_.append_updates(run.updates, origin_time_ns);
  } else {
    for (Update update : run.updates) {
      set_feed_step(update, kPartialStep);
      writer_.append_update(update, origin_time_ns);
    }
  }
  context_.counters[Counter::kUpdatesPublished].add(run.updates.size());
}

void PublisherCore::confirm_position(std::uint64_t /*next_sequence*/, const FeedTimes& times) noexcept {
  follow_stated_loss();
  if (role_ == Role::kActive) [[likely]] {
    write_heartbeat(times.origin_ns);
    // Without any mark, a successor could not tell a reused session start from a repeat.
    if (writer_.get_state().feed_mark.next_sequence <= 1) write_feed_mark();
    writer_.commit();
    context_.counters[Counter::kSequence].set(writer_.get_state().next_sequence - 1);
    return;
  }
  if (is_sole_ && !is_active() && !is_feed_behind_segment()) try_take_over(clocks_.get_time_ns());
}

inline void PublisherCore::write_heartbeat(std::int64_t origin_time_ns) noexcept {
  if (origin_time_ns - writer_.get_state().origin_time_ns >= heartbeat_interval_ns_) {
    writer_.append_heartbeat(origin_time_ns);
  }
}

inline void PublisherCore::write_feed_mark() noexcept {
  if (is_private_session(admission_.get_position().session_id)) return;
  FeedMark mark = admission_.make_mark();
  mark.repeated_delay_ms = monitor_.find_repeated_delay_ms();
  writer_.set_feed_mark(mark);
}

void PublisherCore::start_race() noexcept {
  if (race_ == nullptr || role_ != Role::kActive || race_->is_racing()) return;
  if (const std::optional<FeedTerms> terms = admission_.make_terms()) race_->try_start_race(terms, std::nullopt);
}

bool PublisherCore::race_batch(const FeedBatch& batch, std::int64_t now_ns) noexcept {
  if (race_ == nullptr || !race_->is_racing()) return false;
  // The admission takes more from a heartbeat than its time.
  if (batch.updates.empty() || !race_feed_batch(*race_, Racer::kOwner, context_.config, batch, now_ns)) {
    stop_race();
    return false;
  }
  follow_race();
  admission_.record_arrival(batch, now_ns);
  return true;
}

void PublisherCore::follow_race() noexcept {
  if (role_ != Role::kActive) return;
  const std::uint64_t previous_sequence = admission_.get_position().next_sequence;
  admission_.follow_stream(race_->get_update_feed_time_ns(), race_->get_heartbeat_feed_time_ns());
  context_.counters[Counter::kUpdatesPublished].add(admission_.get_position().next_sequence - previous_sequence);
  context_.counters[Counter::kSequence].set(writer_.get_state().next_sequence - 1);
}

void PublisherCore::write_gap(std::uint64_t next_sequence, const StatedLoss& stated_loss) noexcept {
  const StreamState& state = writer_.get_state();
  // A series of refused calls is one gap.
  if (state.feed_gap.sequence + 1 == state.next_sequence &&
      state.coverage == FeedCoverage{1, next_sequence, stated_loss})
    return;
  writer_.append_update(make_gap_update(state.get_feed_position().next_sequence, next_sequence, stated_loss),
                        state.origin_time_ns);
  writer_.commit();
}

void PublisherCore::release_held_gap() noexcept {
  if (is_holding_table_) return start_epoch(clocks_.get_time_ns());
  const std::uint64_t end_index = standby_.get_retained_feed().get_indexes().end;
  for (auto gap = held_gaps_.begin(); gap != held_gaps_.end(); ++gap) {
    const Range indexes{gap->next_index, gap + 1 != held_gaps_.end() ? (gap + 1)->next_index : end_index};
    write_gap(gap->next_sequence, writer_.get_state().coverage.stated_loss);
    writer_.set_flags(get_origin_flags(clocks_.get_time_ns()));
    standby_.write_retained(indexes);
    context_.counters[Counter::kUpdatesPublished].add(indexes.get_size());
  }
  writer_.commit();
  set_role(Role::kActive);
}

void PublisherCore::on_datagrams(const DatagramBatch& batch, const Endpoint& source, std::int64_t now_ns) noexcept {
  const auto visit_message = [&](const Message& message) { on_message(message, now_ns); };
  if (role_ != Role::kFollowing) {
    stop_race();
    const Epoch known_epoch = highest_epoch_;
    decoder_.visit_messages(batch, source, visit_message);
    if (highest_epoch_ <= known_epoch) {
      follow_generation(now_ns);
      return follow_stated_loss();
    }
    if (is_active()) step_down(now_ns);
    set_role(Role::kFollowing);
    receiver_.follow(highest_epoch_);
  }
  receiver_.on_datagrams(batch, source, now_ns, visit_message);
  now_ns = get_time_after_race_ns(now_ns);
  highest_epoch_ = std::max(highest_epoch_, receiver_.get_epoch());
  follow_generation(now_ns);
  follow_stated_loss();
  // The publisher's clock had passed the newest origin time when that reached this host.
  const StreamState& state = writer_.get_state();
  if (std::exchange(clock_shift_epoch_, state.epoch) != state.epoch) clock_shift_.reset();
  if (state.origin_time_ns != kNoTimeNs) clock_shift_.add_sample(now_ns, 2 * now_ns - state.origin_time_ns, 0);
  if (isolation_.take_reclaim_request()) reclaim_stream(now_ns);
}

void PublisherCore::reclaim_stream(std::int64_t now_ns) noexcept {
  if ((!standby_.find_continuation() && !has_next_session()) || !try_take_over(now_ns, TakeoverReason::kReclaim))
    return;
  isolation_.record_reclaim(writer_.get_state());
  backoff_level_ = previous_backoff_level_;  // That displacement says nothing about its own links.
}

void PublisherCore::on_message(const Message& message, std::int64_t now_ns) noexcept {
  if (message.type == MessageType::kProbe) monitor_.on_probe(message);
  if (message.type != MessageType::kStatus) return;
  const auto status = message.read<StatusMessage>();
  loss_exchange_.record_loss(status);
  highest_epoch_ = std::max({highest_epoch_, message.epoch, status.highest_epoch});
  highest_generation_ = std::max(highest_generation_, status.highest_generation);
  if (is_replay_session(status.feed_position.session_id) && !is_empty(status.feed_position))
    replay_generation_ = std::max(replay_generation_.value_or(0), status.feed_generation);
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
  admission_.poll_wall_clock(now_ns);
  context_.counters[Counter::kFeedConflict].set(admission_.has_conflict() ? 1 : 0);
  context_.counters[Counter::kFeedExcessDelayNs].set(
      is_feed_late() ? std::min(admission_.get_excess_delay_ns(), kMaxReportedDelayNs) : 0);
  if (role_ == Role::kFollowing) {
    receiver_.poll(now_ns);
  } else {
    stop_race();
  }
  now_ns = get_time_after_race_ns(now_ns);
  follow_generation(now_ns);
  loss_exchange_.adopt_losses();
  follow_stated_loss();
  loss_exchange_.announce_loss(get_table_coverage(), now_ns);
  if (probe_round_count_ != 0 && now_ns >= next_host_probe_ns_) {
    --probe_round_count_;
    next_host_probe_ns_ = now_ns + kPredecessorTimeoutNs / 4;
    for (std::uint32_t host_index = 0; host_index < context_.config.hosts.size(); ++host_index) {
      if (host_index != context_.host_index) probe_host(host_index);
    }
  }
  // Before it is first ready, it may be replaying its feed.
  const std::int64_t arrival_ns = admission_.get_times().arrival_ns;
  if (std::exchange(sampled_arrival_ns_, arrival_ns) < arrival_ns && has_been_ready_ &&
      admission_.get_excess_delay_ns() < kMaxReportedDelayNs)
    monitor_.record_feed_age(now_ns - arrival_ns + admission_.get_excess_delay_ns(), now_ns);
  if (is_active()) return poll_active(now_ns);
  observe_segment(now_ns);
  if (admission_.get_times().arrival_ns != kNoTimeNs && !is_sole_ && !is_replay_interrupted())
    return poll_standby(now_ns);
  // An old segment keeps a publisher without any update from starting an epoch, so that must not wait for one.
  const FeedPosition& position = admission_.get_position();
  const bool is_awaiting_update =
      is_private_session(position.session_id) && is_empty(position) && is_feed_behind_segment();
  set_readiness(is_replay_interrupted()             ? StandbyReadiness::kReplayInterrupted
                : is_awaiting_update                ? StandbyReadiness::kReady
                : admission_.has_conflict()         ? StandbyReadiness::kFeedConflict
                : admission_.is_awaiting_messages() ? StandbyReadiness::kFeedUnverified
                                                    : StandbyReadiness::kFeedSilent);
}

void PublisherCore::poll_active(std::int64_t now_ns) noexcept {
  const FeedTimes& times = admission_.get_times();
  if (role_ == Role::kHoldingGap) {
    if (now_ns - gap_hold_start_ns_ < std::clamp(context_.config.max_age_ns, kMinGapHoldNs, kMaxGapHoldNs)) return;
    release_held_gap();
    write_heartbeat(times.origin_ns);
  }
  // A feed that is alive can have a constant origin time, which standbys must not measure as silence.
  if (times.origin_ns == polled_times_.origin_ns && times.arrival_ns > polled_times_.arrival_ns)
    writer_.append_heartbeat(admission_.increment_origin_time());
  polled_times_ = times;
  write_feed_mark();
  if (!is_sole_) isolation_.poll(writer_.get_state(), now_ns);
  writer_.set_flags(get_origin_flags(now_ns) | (now_ns < handover_end_ns_ ? kHandoverFlag : 0) | diagnose_feed(now_ns));
  writer_.commit();
}

// A poll can follow a pause of this thread, with the feed's backlog still unread. So the silence ends at the previous
// one.
std::uint64_t PublisherCore::diagnose_feed(std::int64_t now_ns) noexcept {
  const std::int64_t max_age_ns = context_.config.max_age_ns;
  if (std::exchange(polled_call_count_, admission_.get_timed_call_count()) != admission_.get_timed_call_count() ||
      feed_progress_ns_ == kNoTimeNs) {
    feed_progress_ns_ = now_ns;
  }
  const std::int64_t silence_ns = std::exchange(poll_ns_, now_ns) - feed_progress_ns_;
  if (admission_.has_conflict()) return kFeedConflictFlag;
  if (silence_ns > max_age_ns) return kFeedSilentFlag;
  return is_feed_late() ? kFeedLateFlag : 0;
}

bool PublisherCore::is_feed_late() const noexcept {
  const std::int64_t max_age_ns = context_.config.max_age_ns;
  return admission_.get_excess_delay_ns() > std::max(max_age_ns / 2, max_age_ns - kDeliveryMarginNs);
}

void PublisherCore::request_handover(std::int64_t now_ns, bool is_persistent) noexcept {
  if (!is_active()) return;
  stop_race();
  handover_end_ns_ = is_persistent ? kMaxTimeNs : std::max(handover_end_ns_, now_ns + kHandoverTimeoutNs);
  poll_active(now_ns);
}

void PublisherCore::on_hosts_changed(std::int64_t now_ns) noexcept {
  if (!is_sole_ || context_.config.count_publishers() == 1) return;
  is_sole_ = false;
  isolation_.prepare_takeover(false, now_ns);
}

void PublisherCore::announce_stop() noexcept {
  if (!is_active()) return;
  stop_race();
  if (role_ == Role::kActive) write_feed_mark();  // A conflict can have followed the last poll.
  writer_.set_flags(writer_.get_state().flags | kStoppedFlag);
  writer_.commit();
}

// A generation is numbered like an epoch, so it exceeds the counter of every earlier epoch that this publisher knows.
void PublisherCore::start_generation(std::int64_t now_ns) noexcept {
  stop_race();
  highest_generation_ = std::max(get_next_epoch_counter(), highest_generation_ + 1);
  // A replay that is playing has no wrong state, and could not get its table again.
  if (is_replay_ && is_active()) return follow_generation(now_ns);
  admission_.reset(highest_generation_, now_ns);
}

void PublisherCore::reset_feed(std::int64_t now_ns) noexcept {
  start_generation(now_ns);
  if (!is_active()) start_epoch(now_ns);
  context_.counters[Counter::kFeedResets].add();
}

// A publisher that started after the reset, on a host that had lost its segment, has no state that the reset was meant
// for. Either choice is safe, since its state is true; the wrong one costs a feed gap or another reset.
void PublisherCore::follow_generation(std::int64_t now_ns) noexcept {
  const StreamState& segment = writer_.get_state();
  if (first_epoch_counter_ == 0) first_epoch_counter_ = highest_epoch_.counter;
  highest_generation_ = std::max(highest_generation_, segment.feed_generation);
  const StateVersion own = admission_.get_version();
  if (highest_generation_ <= own.generation) [[likely]]
    return;
  const bool is_later_state = is_replay_ || first_epoch_counter_ == 0 || first_epoch_counter_ > highest_generation_;
  if (own.position.session_id != 0 && (!is_later_state || admission_.has_conflict()))
    return admission_.reset(highest_generation_, now_ns, true);
  // A standby stays in the generation of the stream that it can continue, whose publisher adopts the new one too.
  if (!is_active() && own.position.session_id != 0 && segment.is_in_session(own.position.session_id, own.generation))
    return;
  if (role_ == Role::kHoldingGap) release_held_gap();
  admission_.adopt_generation(highest_generation_);
  standby_.adopt_generation(highest_generation_);
  if (!is_active()) return;
  continue_segment(segment.origin_time_ns, 0);
  writer_.commit();
}

bool PublisherCore::is_replay_interrupted() const noexcept {
  const StreamState& segment = writer_.get_state();
  const bool has_replay = is_replay_session(segment.feed_session_id) && !is_empty(segment.get_feed_position());
  const std::uint64_t generation = admission_.get_version().generation;
  return is_replay_ && is_empty(admission_.get_position()) &&
         ((has_replay && segment.feed_generation >= generation) || replay_generation_ >= generation);
}

std::int64_t PublisherCore::observe_segment(std::int64_t now_ns) noexcept {
  const std::pair sequence(writer_.get_state().epoch, writer_.get_state().next_sequence);
  if (std::exchange(observed_sequence_, sequence) != sequence) observation_ns_ = now_ns;
  return observation_ns_;
}

void PublisherCore::poll_standby(std::int64_t now_ns) noexcept {
  const ClusterConfig& config = context_.config;
  const bool is_maintenance_due = now_ns >= next_maintenance_ns_;
  standby_.advance_comparison(is_maintenance_due ? 1 : kComparisonBatchSize, receiver_.has_live_backlog(now_ns));
  if (is_maintenance_due) {
    next_maintenance_ns_ = now_ns + kMaintenanceIntervalNs;
    measure_feed_lag(now_ns);
    if (now_ns >= next_table_read_ns_ && standby_.reconcile_tables())
      next_table_read_ns_ = now_ns + kTableReadIntervalNs;
  }
  // The active publisher can have started after a reset that no segment has.
  if (highest_generation_ > writer_.get_state().feed_generation && receiver_.is_synchronized() &&
      now_ns >= next_host_probe_ns_) {
    next_host_probe_ns_ = now_ns + get_announcement_interval_ns(config);
    announce_to_publishers(context_, std::nullopt, {highest_epoch_, highest_generation_}, true);
  }

  const StandbyStatus status = get_standby_status(now_ns);
  StreamHealth health = monitor_.measure_health(status, now_ns);
  const std::int64_t earlier_count =
      std::ranges::count_if(config.hosts | std::views::take(context_.host_index), &HostConfig::is_publisher);
  const bool can_continue = status.can_continue && receiver_.is_synchronized();
  const std::int64_t rank_offset = (can_continue || has_next_session() ? 0 : 2 * (config.count_publishers() - 2)) +
                                   (can_continue || monitor_.has_server() ? 0 : 1);
  // A network may carry little more than a burst, and then a backlog lasts until its end (journal/time-tables.md).
  const std::uint64_t max_backlog_size = std::min(standby_.get_max_write_count() / 2, config.retained_feed_updates / 4);
  const Candidate candidate{
      .completeness = monitor_.compare_completeness(status),
      .can_continue = can_continue,
      .is_backlog_full = standby_.get_backlog_size() > health.missing_count + max_backlog_size,
      .is_in_epoch = highest_epoch_ <= writer_.get_state().epoch,
      .has_missed_epoch = highest_epoch_ > receiver_.get_epoch(),
      .is_late = status.feed_arrival_ns - status.feed_origin_ns > config.max_age_ns,
      .is_lagging = status.is_lagging,
      .is_first_publisher = earlier_count == 0,
      // A removed publisher no longer counts, though it may be the root.
      .rank = std::max<std::int64_t>(
          rank_offset + earlier_count - (receiver_.get_root().value_or(UINT32_MAX) < context_.host_index ? 1 : 0), 0)};
  set_readiness(measure_readiness(status, health, candidate));
  if (readiness_ == StandbyReadiness::kStreamBehind && !can_continue) health.handover_ns.reset();  // Until a repair.
  const TakeoverPlan plan = plan_takeover(
      config, health, candidate, {backoff_level_, now_ns - displacement_ns_, displacement_ns_ - activation_ns_});
  // Between the heartbeats of a quiet market, readiness shows that its feed has missed none.
  const bool has_feed = status.is_feed_live || (plan.reason == TakeoverReason::kHandover && is_ready() && can_continue);
  if (plan.delay_ns != 0 || !has_feed) return set_role(Role::kFollowing);
  isolation_.prepare_takeover(plan.reason == TakeoverReason::kSilence && !health.has_witness, now_ns);
  if (!try_take_over(now_ns, plan.reason)) set_role(Role::kAwaitingFeed);
}

void PublisherCore::measure_feed_lag(std::int64_t now_ns) noexcept {
  // A heartbeat without a feed time raises the origin time by only 1 ns, so its value says nothing.
  const std::pair origin(writer_.get_state().epoch, writer_.get_state().origin_time_ns);
  if (const auto last = std::exchange(observed_origin_, origin); last.first == origin.first && last != origin)
    origin_change_ns_ = now_ns;
  heartbeat_lag_.add_sample(admission_.get_times().arrival_ns + get_election_timeout_ns(context_.config),
                            origin_change_ns_, now_ns);
  const auto own_sequence = static_cast<std::int64_t>(admission_.get_position().next_sequence);
  const FeedPosition stream = writer_.get_state().get_feed_position();
  const bool is_same_session = stream.session_id == admission_.get_position().session_id;
  const std::int64_t segment_sequence =
      is_same_session ? static_cast<std::int64_t>(stream.next_sequence) + 1 : INT64_MAX;
  feed_lag_.add_sample(own_sequence, is_feed_behind_segment() ? segment_sequence : own_sequence, now_ns);
}

StandbyStatus PublisherCore::get_standby_status(std::int64_t now_ns) const noexcept {
  const std::int64_t timeout_ns = get_election_timeout_ns(context_.config);
  const FeedTimes& times = admission_.get_times();
  // A timely publisher can copy its table only if its retained feed reaches back by this standby's delay.
  const bool can_be_copied =
      receiver_.is_synchronized() && standby_.is_segment_verified() &&
      standby_.get_retained_feed().find_middle_origin_ns() <= times.origin_ns - admission_.get_excess_delay_ns();
  return {.feed_position = standby_.get_feed_position(),
          .feed_arrival_ns = times.arrival_ns,
          .feed_origin_ns = times.origin_ns,
          .excess_delay_ns = admission_.get_excess_delay_ns(),
          .loss_announcement_age_ns = loss_exchange_.get_announcement_age_ns(now_ns),
          .coverage = standby_.get_coverage(),
          .is_feed_live = now_ns - times.arrival_ns <= std::max(timeout_ns, context_.config.max_age_ns) &&
                          !admission_.has_conflict(),
          .can_continue = standby_.find_continuation().has_value(),
          .is_feed_behind_segment = is_feed_behind_segment(),
          .is_lagging = feed_lag_.get_lag_ns(now_ns) > timeout_ns,
          .can_supply_state = times.arrival_ns - times.origin_ns <
                              std::max(context_.config.max_age_ns / 2, can_be_copied ? timeout_ns : 0)};
}

StandbyReadiness PublisherCore::measure_readiness(const StandbyStatus& status, const StreamHealth& health,
                                                  const Candidate& candidate) const noexcept {
  using enum StandbyReadiness;
  const bool is_private = is_private_session(status.feed_position.session_id);
  const bool has_stream = receiver_.is_synchronized() && health.has_advanced;
  // A handler or a file may wait for this before its first update.
  if (is_private && is_empty(status.feed_position))
    return has_stream || status.is_feed_behind_segment ? kReady : kNoStream;
  if (admission_.has_conflict()) return kFeedConflict;
  // In a quiet market, the stream has had no later heartbeat either.
  const bool has_missed_heartbeat =
      heartbeat_lag_.get_lag_ns(next_maintenance_ns_) > get_election_timeout_ns(context_.config);
  if (!status.is_feed_live && (is_private || has_missed_heartbeat)) return kFeedSilent;
  if (!has_stream) return kNoStream;
  if (health.is_server_down) return kNoRecoveryServer;
  if (health.is_multicast_down) return kNoMulticast;
  if (status.is_lagging || admission_.get_excess_delay_ns() > context_.config.max_age_ns) return kFeedBehind;
  if (is_private) return kReady;
  const StreamComparator& comparator = standby_.get_comparator();
  if (comparator.is_diverged() || comparator.has_other_details()) return kFeedDiffers;
  if (!standby_.is_segment_verified()) return kFeedUnverified;
  if (candidate.completeness == Completeness::kLess) return kStateIncomplete;
  const std::uint64_t max_size =
      std::min(standby_.get_max_write_count(), context_.config.get_reorder_window_size()) / 8;
  return standby_.get_backlog_size() <= max_size && (status.can_continue || status.is_feed_behind_segment)
             ? kReady
             : kStreamBehind;
}

bool PublisherCore::try_take_over(std::int64_t now_ns, TakeoverReason reason) noexcept {
  stop_race();
  now_ns = get_time_after_race_ns(now_ns);
  if (is_feed_behind_segment() || admission_.has_conflict() || is_replay_interrupted()) return false;
  if (needs_later_origin(admission_.get_position().session_id, writer_.get_state().get_feed_position()) &&
      admission_.get_times().origin_ns <= observe_segment(now_ns)) {
    return false;
  }
  standby_.compare_with_stream(1);
  // The last comparison can be kTableReadIntervalNs old.
  if (!standby_.find_continuation() || reason == TakeoverReason::kMoreComplete) standby_.reconcile_tables();
  loss_exchange_.adopt_losses();
  follow_stated_loss();
  const Completeness completeness = monitor_.compare_completeness(get_standby_status(now_ns));
  if (reason == TakeoverReason::kMoreComplete && completeness != Completeness::kMore) return false;
  takeover_reason_ = reason;
  activation_ns_ = now_ns;
  start_epoch(now_ns, reason);
  return true;
}

std::uint64_t PublisherCore::get_next_epoch_counter() const noexcept {
  const auto wall_time_ms =
      static_cast<std::uint64_t>(std::max<std::int64_t>(clocks_.get_wall_time_ns(), 0) / kMillisecondNs);
  return std::max({highest_epoch_.counter + 1, highest_generation_, wall_time_ms});
}

void PublisherCore::allocate_epoch() noexcept {
  const std::uint64_t counter = get_next_epoch_counter();
  highest_epoch_ = {counter, derive_secret(~context_.random_seed, counter)};
  context_.counters[Counter::kEpochCounter].set(counter);
}

void PublisherCore::continue_segment(std::int64_t first_origin_time_ns, std::int64_t clock_shift_ns) noexcept {
  writer_.commit();
  const StreamState& state = writer_.get_state();
  EpochStart start{
      state.epoch_start.continuations, {first_origin_time_ns, clock_shift_ns}, admission_.get_version().generation};
  start.add_continuation({state.epoch, state.next_sequence});
  allocate_epoch();
  writer_.continue_in_epoch(highest_epoch_, start, kOwnClockBound, first_origin_time_ns);
}

void PublisherCore::start_epoch(std::int64_t now_ns, TakeoverReason reason) noexcept {
  const RetainedFeed& feed = standby_.get_retained_feed();
  const std::int64_t origin_time_ns = admission_.get_times().origin_ns;
  if (const auto index = is_active() ? std::nullopt : standby_.find_continuation()) {
    const bool has_shift = clock_shift_epoch_ == writer_.get_state().epoch;
    continue_segment(*index == feed.get_indexes().end ? origin_time_ns : feed.get_entry(*index).origin_time_ns,
                     has_shift ? clock_shift_.get_bound(now_ns).offset_ns : kNoTimeNs);
    writer_.set_flags(get_origin_flags(now_ns));
    standby_.write_retained({*index, feed.get_indexes().end});
    context_.counters[Counter::kUpdatesPublished].add(feed.get_indexes().end - *index);
  } else {
    // Every unsequenced session starts with a feed gap, which is no incident unless it replaces a state.
    const bool is_first_session = is_unsequenced_session(admission_.get_position().session_id) &&
                                  is_empty(writer_.get_state().get_feed_position());
    allocate_epoch();
    standby_.install_table(highest_epoch_, get_origin_flags(now_ns));
    if (writer_.get_state().feed_gap.sequence != 0 && !is_first_session) context_.counters[Counter::kFeedGaps].add();
  }
  if (origin_time_ns > writer_.get_state().origin_time_ns) writer_.append_heartbeat(origin_time_ns);
  write_feed_mark();
  writer_.commit();
  if (!is_sole_) isolation_.record_own_epoch(writer_.get_state(), now_ns);
  set_role(Role::kActive);
  set_readiness(StandbyReadiness::kReady);
  context_.counters[Counter::kTakeoverReason].set(static_cast<std::uint64_t>(reason));
  context_.counters[Counter::kTakeovers].add();
}

void PublisherCore::step_down(std::int64_t now_ns) noexcept {
  writer_.set_flags(writer_.get_state().flags & (kInLossFlag | kUnfollowedFlag));  // Stops the sender.
  writer_.commit();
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

std::string_view PublisherCore::find_broken_invariant() const noexcept {
  const StreamState& segment = writer_.get_state();
  const StateVersion own = admission_.get_version();
  const FeedTimes& times = admission_.get_times();
  if (highest_epoch_ < segment.epoch) return "the highest epoch is below the segment's";
  if (own.generation < segment.feed_generation) return "the generation is below the segment's";
  if (times.origin_ns > times.arrival_ns + kMillisecondNs) return "the origin time is after the arrival";
  if (is_active() != ((segment.flags & kOriginFlag) != 0) &&
      (is_active() || segment.epoch.counter != first_epoch_counter_))
    return "the segment's origin flag differs from the role";
  if (is_active() && segment.epoch != highest_epoch_) return "the active publisher knows of a higher epoch";
  if (get_table_coverage().stated_loss.sequence > own.position.next_sequence)
    return "the table includes a stated loss that the feed has not reached";
  if (role_ == Role::kActive && segment.coverage.stated_loss != own.stated_loss)
    return "the active publisher's segment lacks a stated loss";
  if (role_ != Role::kActive)
    return standby_.get_feed_position() == own.position ? "" : "the standby's table is not at the feed's position";
  if (!segment.is_in_session(own.position.session_id, own.generation) || segment.get_feed_position() != own.position)
    return "the active publisher's segment is not at the feed's position";
  return segment.origin_time_ns <= times.origin_ns ? "" : "the segment is fresher than the feed";
}

void PublisherCore::set_role(Role role) noexcept {
  role_ = role;
  context_.counters[Counter::kIsActive].set(is_active() ? 1 : 0);
}

void PublisherCore::set_readiness(StandbyReadiness readiness) noexcept {
  readiness_ = readiness;
  has_been_ready_ = has_been_ready_ || is_ready();
  context_.counters[Counter::kStandbyReadiness].set(static_cast<std::uint64_t>(readiness));
  context_.counters[Counter::kIsStandbyReady].set(is_ready() && !is_active() ? 1 : 0);
}

}  // namespace furlong
