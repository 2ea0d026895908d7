#include "client/subscriber_core.hpp"

#include <algorithm>
#include <stdexcept>

#include "client/partition_provider.hpp"
#include "core/stream_name.hpp"

namespace furlong {
namespace {

using detail::PollStep;

constexpr std::int64_t kRecentNs = 5 * kMicrosecondNs;
// With a backlog, and callbacks fast enough to finish the previous poll in kFastPollNs, a poll delivers several
// batches. That spreads its clock readings over more updates.
constexpr std::uint64_t kBacklogBatchesPerPoll = 4;
constexpr std::int64_t kFastPollNs = 20 * kMicrosecondNs;

void validate_duration(const char* name, std::int64_t value_ns) {
  if (value_ns >= 0 && value_ns <= kMaxAgeLimitNs) return;
  throw std::invalid_argument(std::string(name) + " must be between 0 and one day: " + name + "=" +
                              std::to_string(value_ns));
}

}  // namespace

ReaderPosition get_start_position(const SubscriberOptions& options) noexcept {
  const auto& positions = options.start_after_partitions;
  const auto found =
      std::ranges::find_if(positions, [](const ReaderPosition& position) { return position.epoch != Epoch{}; });
  return found != positions.end() ? *found : options.start_after;
}

SubscriberCore::SubscriberCore(const SubscriberOptions& options, std::unique_ptr<SegmentProvider> provider)
    : options_(options),
      segment_(options, std::move(provider)),
      table_(options.starts_empty || !options.symbols.empty() || !options.prefixes.empty(), options.symbols.size()),
      subscription_(table_, options) {
  validate_segment_name(options.stream);
  validate_duration("max_age_ns", options.max_age_ns);
  validate_duration("max_lag_ns", options.max_lag_ns);
  validate_duration("sleep_interval_ns", options.sleep_interval_ns);
  if (options.clock == nullptr) throw std::invalid_argument("clock must not be null");
  if (options.start_after.epoch != Epoch{} && !options.start_after_partitions.empty())
    throw std::invalid_argument("start_after and start_after_partitions exclude each other");
  if (options.conflate && get_start_position(options).epoch != Epoch{})
    throw std::invalid_argument("start_after needs conflate=false, because a conflating subscriber gets only states");
  if (options.conflate && options.recording)
    throw std::invalid_argument("recording needs conflate=false, because a conflating subscriber gets only states");
  if (options.updates_only && (options.conflate || table_.is_filtered()))
    throw std::invalid_argument("updates_only needs conflate=false and a subscription to every instrument");
  options_.symbols = {};
  // Without the table, a change of symbol skips updates that the ring still has.
  batch_.is_updates_only = options.updates_only && !options.replay_until_lapped;
  batch_.is_real_time = segment_.is_real_time();
  batch_.clock = options.clock;
  batch_.is_conflating = options.conflate;
  batch_.max_age_ns = options.max_age_ns;
  batch_.partition = get_partition_index(options.stream);
  publish_instruments();
}

// Follows each change of the view, also to none.
void SubscriberCore::adopt_segment() {
  batch_.apply_delivered_updates();
  recovery_.record_segment_change();
  gap_cause_ = gap_cause_.value_or(GapCause::kHostRecovery);
  batch_.fresh_until_ns = kNeverFreshNs;
  const std::optional<SegmentView>& view = segment_.get_view();
  if (!view) return;
  const SegmentGeometry& geometry = view->get_geometry();
  table_.reserve_ids(geometry.max_instruments, geometry.user_kind_count, geometry.book_depth);
  batch_.user_values = nullptr;
  publish_instruments();
  recovery_.reserve(geometry.max_instruments);
  if (batch_.is_conflating && !table_.is_filtered()) changes_.get_queue().reserve(geometry.max_instruments);
  apply_max_age(geometry);
  get_counter(Counter::kEpochCounter).set(batch_.epoch.counter);
}

void SubscriberCore::apply_max_age(const SegmentGeometry& geometry) noexcept {
  batch_.max_age_ns = options_.max_age_ns != 0 ? options_.max_age_ns : geometry.max_age_ns;
  expiry_.configure(batch_.max_age_ns, segment_.is_real_time());
  lateness_.configure(options_, batch_.max_age_ns, geometry.max_instruments, segment_.is_real_time());
  reader_.set_max_age_ns(batch_.max_age_ns);
  batch_.fresh_until_ns = std::min(batch_.fresh_until_ns, reader_.get_fresh_until_ns());
}

[[gnu::noinline]] void SubscriberCore::check_segment(std::int64_t now_ns) noexcept {
  if (history_.is_reading()) return;  // It needs this segment and its bindings.
  if (const std::optional<SegmentView>& view = segment_.get_view()) {
    if (segment_.refresh_max_age()) apply_max_age(view->get_geometry());
    if (!gap_cause_ && view->is_slot_blocked(reader_.get_awaited_position(), segment_.get_checked_cursor()))
      gap_cause_ = GapCause::kLapped;
  }
  // Once the feed has restated every instrument, deliveries need no test of their validity.
  if (!batch_.is_all_valid && !batch_.is_conflating && !table_.is_filtered() && !gap_cause_ &&
      !table_.has_invalid_handles()) {
    table_.set_all_handles_invalid(false);
    batch_.is_all_valid = true;
  }
  try {
    const StreamState* const reader_state = recovery_.has_used_segment() ? &reader_.get_state() : nullptr;
    if (segment_.check_segment(now_ns, batch_.status == Status::kLive, reader_state)) adopt_segment();
  } catch (const std::exception& error) {
    segment_.reject_segment(error);
    publish_instruments();
  }
}

// True if the next batch can be delivered while it is read.
inline bool SubscriberCore::open_batch() noexcept {
  return batch_.status == Status::kLive && !gap_cause_ && !batch_.is_conflating &&
         get_remaining_update_count() >= ReadPlanner::kSingleReadCount && reader_.open_batch(batch_);
}

// True if it appended an update that needs no further check before its callback.
inline bool SubscriberCore::extend_batch() noexcept {
  if (!reader_.extend_batch(batch_)) return false;
  const std::int64_t deadline_ns = reader_.get_fresh_until_ns();
  if (deadline_ns < now_ns_ || expiry_.is_check_due(deadline_ns)) [[unlikely]]
    return false;
  expiry_.record_deadline(deadline_ns);
  batch_.end_update_index = batch_.update_count;
  return true;
}

// This is all that precedes a callback near the writer (journal/subscriber-path.md).
[[gnu::flatten]] PollStep SubscriberCore::start_poll() noexcept {
  if (stage_ != Stage::kBegin && resume_poll()) [[unlikely]]
    return advance_stages();
  stage_ = Stage::kRead;
  if (const PollStep step = begin_poll(); step != PollStep::kDone) return step;
  if (open_batch()) stage_ = Stage::kExtend;
  return advance_poll();
}

[[gnu::flatten]] PollStep SubscriberCore::advance_poll() noexcept {
  batch_.advance_position();
  return stage_ == Stage::kExtend && extend_batch() ? PollStep::kUpdates : advance_stages();
}

// A callback of the last poll threw, any time ago. False if only changes were left, which must have the latest state.
[[gnu::noinline]] bool SubscriberCore::resume_poll() noexcept {
  batch_.advance_position();
  now_ns_ = batch_.clock();
  if (stage_ == Stage::kDeliverChanges) finish_poll();
  return stage_ != Stage::kBegin;
}

inline void SubscriberCore::finish_poll() noexcept {
  changes_.finish_poll();
  // The program can act on the state until its next poll or wait.
  if (expiry_.is_armed()) expiry_.record_deadline(batch_.fresh_until_ns);
  metrics_.finish_poll();
  stage_ = Stage::kBegin;
}

// Precedes the return to the program, which can then query the state.
inline void SubscriberCore::arm_expiry_if_fresh() noexcept {
  if (!expiry_.is_armed() && batch_.fresh_until_ns >= now_ns_ && batch_.fresh_until_ns >= batch_.clock()) expiry_.arm();
}

[[gnu::noinline]] PollStep SubscriberCore::advance_stages() noexcept {
  const PollStep step = find_next_step();
  if (step != PollStep::kDone) arm_expiry_if_fresh();
  return step;
}

inline PollStep SubscriberCore::find_next_step() noexcept {
  PollStep step = PollStep::kDone;
  while (step == PollStep::kDone) {
    switch (stage_) {
      case Stage::kBegin:
      case Stage::kRead:
      case Stage::kExtend:
        if (!gap_cause_ && (stage_ != Stage::kExtend || batch_.update_count == first_open_index_)) read_batch();
        stage_ = Stage::kDeliver;
        // The program gets kStale before it gets a late update.
        if (now_ns_ > get_next_deadline_ns()) step = report_stale();
        break;
      case Stage::kDeliver:
        if (is_event_end_due()) return report_event_end();
        if (batch_.delivered_count < batch_.update_count) {
          if (!batch_.is_conflating) return prepare_updates();
          changes_.merge_updates();
        }
        if (!can_continue_batch()) close_batch();
        if (can_read_more()) {
          stage_ = open_batch() ? Stage::kExtend : Stage::kRead;
          if (stage_ == Stage::kExtend && extend_batch()) return PollStep::kUpdates;
          break;
        }
        if (record_gap_cause_ == GapCause::kSymbolChange && batch_.status == Status::kLive) [[unlikely]]
          return report_stale_before_symbol_change();
        // The read that found the gap had fresh updates before it.
        if (gap_cause_ && batch_.status == Status::kLive) [[unlikely]]
          return report_stale();
        stage_ = Stage::kRecover;
        step = finish_batch();
        break;
      case Stage::kRecover:
        if (is_event_end_due()) return report_event_end();
        stage_ = Stage::kReportStatus;
        step = gap_cause_ ? recover() : add_instruments();
        break;
      case Stage::kReportSnapshot:
        stage_ = Stage::kReportIncompleteState;
        return PollStep::kSnapshot;
      case Stage::kReportIncompleteState:
        stage_ = Stage::kReportStatus;
        step = report_incomplete_state();
        break;
      case Stage::kReportStatus:
        if (is_event_end_due()) return report_event_end();
        stage_ = Stage::kDeliverChanges;
        step = report_status();
        break;
      case Stage::kDeliverChanges:
        if (batch_.is_conflating && prepare_change()) return PollStep::kChange;
        arm_expiry_if_fresh();
        finish_poll();
        return PollStep::kDone;
    }
  }
  return step;
}

PollStep SubscriberCore::begin_poll() noexcept {
  now_ns_ = batch_.clock();
  get_counter(Counter::kLastPollTimeNs).set(now_ns_);
  status_.record_poll(now_ns_, metrics_.get_callbacks_end_ns());
  if (segment_.is_check_due(now_ns_)) check_segment(now_ns_);
  lateness_.record_poll(reader_, now_ns_);
  if (!gap_cause_ && lateness_.check_lateness(reader_, batch_.status == Status::kLive, now_ns_))
    gap_cause_ = GapCause::kLate;
  const bool is_long = now_ns_ - std::exchange(poll_start_ns_, now_ns_) < kFastPollNs && reader_.has_long_backlog();
  poll_update_limit_ = detail::PollBatch::kMaxUpdateCount * (is_long ? kBacklogBatchesPerPoll : 1);
  if (const auto& view = segment_.get_view(); batch_.is_conflating && view)
    poll_update_limit_ = view->get_geometry().ring_slots;
  poll_end_position_ = reader_.get_state().ring_position + poll_update_limit_;
  poll_update_count_ = 0;
  // Reading first could hide that the deadline had passed, and a program that found a price expired would wait for its
  // next change.
  return expiry_.check_expiry(now_ns_) ? report_stale() : PollStep::kDone;
}

// Prices can be fresh before kLive is reported. If one of those expires, the program gets its last status again.
PollStep SubscriberCore::report_stale() noexcept {
  if (!expiry_.is_armed()) return PollStep::kDone;
  batch_.fresh_until_ns = kNeverFreshNs;
  expiry_.disarm();
  if (batch_.status == Status::kLive) status_.set_status(Status::kStale, now_ns_);
  metrics_.record_callback();
  return PollStep::kStatus;
}

// True if a fresh price expired before something with deadline_ns followed, or if that itself is late.
inline bool SubscriberCore::check_expiry_before(std::int64_t deadline_ns) noexcept {
  if (batch_.status != Status::kLive || expiry_.is_check_due(deadline_ns)) [[unlikely]] {
    now_ns_ = batch_.clock();
    if (expiry_.check_expiry(now_ns_)) return true;
  }
  // A poll that resumes after an exception has a later now_ns_ than its last check.
  return (now_ns_ > deadline_ns || expiry_.has_expired(now_ns_)) && expiry_.is_armed();
}

// A subscriber that catches up passes through prices that are about to expire. Each that it showed as fresh would cost
// a clock reading or a status callback, which can take all of its spare time (journal/bugs/barely-fresh-reader.md).
inline bool SubscriberCore::is_freshness_withheld(std::int64_t deadline_ns) const noexcept {
  return !expiry_.is_armed() && expiry_.lacks_margin(deadline_ns, now_ns_) && status_.is_catching_up(now_ns_);
}

inline PollStep SubscriberCore::prepare_updates() noexcept {
  if (check_expiry_before(get_next_deadline_ns())) return report_stale();
  if (is_freshness_withheld(get_next_deadline_ns())) [[unlikely]]
    withheld_rule_ = withheld_rule_.value_or(std::exchange(batch_.deadline_rule, {}));
  batch_.end_update_index = expiry_.record_updates(batch_, now_ns_);
  return PollStep::kUpdates;
}

// For an event end that no update's callback has reported.
[[gnu::noinline]] PollStep SubscriberCore::report_event_end() noexcept {
  if (check_expiry_before(batch_.fresh_until_ns)) return report_stale();
  if (expiry_.is_armed()) expiry_.record_deadline(batch_.fresh_until_ns);
  batch_.is_event_end_due = false;
  return PollStep::kEventEnd;
}

inline bool SubscriberCore::can_read_more() const noexcept {
  // A poll that followed a busy writer slot by slot would withhold its first updates from a program that acts after it.
  const std::int64_t current_deadline_ns = now_ns_ + get_allowed_age_ns(batch_.max_age_ns);
  const bool is_current =
      batch_.is_conflating ? reader_.get_fresh_until_ns() > current_deadline_ns
                           : reader_.is_near_writer() && reader_.get_fresh_until_ns() > current_deadline_ns - kRecentNs;
  if (is_current) return false;
  return !gap_cause_ && !record_gap_cause_ && reader_.may_have_backlog() && reader_.get_state().epoch == batch_.epoch &&
         reader_.get_state().ring_position < poll_end_position_;
}

inline void SubscriberCore::read_batch() noexcept {
  gap_cause_ =
      reader_.read(batch_, std::min<std::uint64_t>(detail::PollBatch::kMaxUpdateCount, get_remaining_update_count()));
  if (gap_cause_ == GapCause::kFeedGap || gap_cause_ == GapCause::kSymbolChange)
    record_gap_cause_ = std::exchange(gap_cause_, std::nullopt);
  publish_instruments();
}

// Behind a short backlog, the callbacks of all its updates precede their changes to the states, unless one is queried.
inline bool SubscriberCore::can_defer_states() const noexcept {
  return reader_.has_short_backlog() && !batch_.is_conflating && !gap_cause_ && !record_gap_cause_ &&
         !subscription_.has_removals() && !subscription_.has_additions();
}

inline bool SubscriberCore::can_continue_batch() const noexcept {
  return can_defer_states() && batch_.update_count - first_open_index_ < detail::PollBatch::kMaxUpdateCount &&
         batch_.deadline_rule == reader_.get_deadline_rule() && can_read_more();
}

inline void SubscriberCore::close_batch() noexcept {
  const auto updates = std::span(batch_.updates).first(batch_.update_count).subspan(first_open_index_);
  if (!updates.empty()) {
    metrics_.record_batch(updates, withheld_rule_.value_or(batch_.deadline_rule), now_ns_, poll_update_limit_);
    withheld_rule_.reset();
  }
  poll_update_count_ += updates.size();
  first_open_index_ = batch_.update_count;
  // The last read of a batch can begin just below kMaxUpdateCount.
  const bool is_full = batch_.update_count + 2 * detail::PollBatch::kMaxUpdateCount > detail::PollBatch::kCapacity;
  if (is_full || !can_defer_states()) clear_batch();
  if (subscription_.has_removals()) [[unlikely]]
    apply_subscription();
}

// Every update of batch_ must be delivered.
inline void SubscriberCore::clear_batch() noexcept {
  batch_.apply_delivered_updates();
  batch_.applied_count = batch_.delivered_count = batch_.visible_count = batch_.update_count = first_open_index_ = 0;
}

// Of the batch's next update or, if it has none, of the state.
inline std::int64_t SubscriberCore::get_next_deadline_ns() const noexcept {
  const std::uint32_t index = batch_.delivered_count;
  if (index < batch_.update_count) return batch_.deadline_rule.get_deadline(batch_.updates[index].origin_time_ns);
  return gap_cause_ ? kNeverFreshNs : reader_.get_fresh_until_ns();
}

bool SubscriberCore::prepare_change() noexcept {
  if (batch_.is_delivering_change) finish_change();
  // A gap or an interrupted read leaves states that are not the latest.
  if (gap_cause_ || (is_read_interrupted_ && !batch_.takes_all_changes && has_new_records())) return false;
  return changes_.prepare_change(now_ns_);
}

void SubscriberCore::finish_change() noexcept {
  now_ns_ = batch_.clock();
  metrics_.record_callbacks_end(now_ns_);
  changes_.finish_change(now_ns_);
}

PollStep SubscriberCore::finish_batch() noexcept {
  is_read_interrupted_ = record_gap_cause_ || reader_.get_state().epoch != batch_.epoch;
  publish_position();
  const std::optional<GapCause> cause = std::exchange(record_gap_cause_, std::nullopt);
  if (!cause) return PollStep::kDone;
  if (cause == GapCause::kSymbolChange) return change_symbol();
  table_.set_all_handles_invalid(true);
  batch_.is_all_valid = false;
  batch_.open_event_sequence = detail::PollBatch::kNoOpenEvent;  // The gap has cut it.
  metrics_.record_gap(now_ns_);
  return PollStep::kGap;
}

// As around every gap with a snapshot, so that a program that cancels its orders in on_gap can resume at kLive.
[[gnu::noinline]] PollStep SubscriberCore::report_stale_before_symbol_change() noexcept {
  gap_cause_ = GapCause::kSymbolChange;  // For the stale cause.
  publish_position();
  expiry_.arm();
  const PollStep step = report_stale();
  gap_cause_.reset();
  status_.skip_hysteresis();
  return step;
}

[[gnu::noinline]] PollStep SubscriberCore::change_symbol() noexcept {
  const std::optional<SegmentView>& view = segment_.get_view();
  // With updates_only, only a whole snapshot gives the states that on_snapshot can query.
  if (!view || batch_.is_updates_only || !recovery_.change_symbol(*view)) {
    gap_cause_ = GapCause::kSymbolChange;
    publish_position();
    return report_stale();
  }
  publish_instruments();
  publish_position();
  schedule_snapshot_event();
  metrics_.record_gap(now_ns_);
  return PollStep::kGap;
}

PollStep SubscriberCore::recover() noexcept {
  if (history_.is_reading()) return read_history();
  const std::optional<SegmentView>& view = segment_.get_view();
  if (view && history_.is_replaying()) return replay_recording(*view);
  if (!view || !lateness_.can_take_snapshot(now_ns_)) return PollStep::kDone;
  const StreamState previous = reader_.get_state();
  const std::int64_t start_ns = batch_.clock();
  const std::int64_t stale_duration_ns = batch_.status != Status::kLive ? now_ns_ - status_.get_stale_since_ns() : 0;
  const bool accepts_lower_epoch = recovery_.can_accept_lower_epoch(*view, stale_duration_ns, start_ns);
  const std::optional<StreamState> state = history_.is_ahead_of(*view, accepts_lower_epoch)
                                               ? std::nullopt
                                               : recovery_.take_snapshot(*view, accepts_lower_epoch);
  publish_instruments();
  now_ns_ = batch_.clock();
  lateness_.record_snapshot_attempt(start_ns, now_ns_, state.has_value());
  if (!state) return PollStep::kDone;

  recovery_.resume_reading(*view, *state, gap_cause_.value_or(GapCause::kHostRecovery));
  batch_.open_event_sequence = detail::PollBatch::kNoOpenEvent;
  batch_.open_event(state->open_event_sequence);
  batch_.has_states = true;
  ++recovery_count_;
  if (previous.epoch == Epoch{}) metrics_.start_sample(*state, now_ns_);
  if (history_.start_reading(*view, *state)) {
    publish_position();
    return read_history();
  }
  finish_recovery();
  if (previous.epoch == Epoch{} || batch_.gap.first_sequence > batch_.gap.last_sequence) return PollStep::kDone;
  if (recovery_.has_skipped_only_empty_messages()) return PollStep::kDone;
  if (batch_.gap.cause != GapCause::kSymbolChange || batch_.gap.first_sequence != batch_.gap.last_sequence)
    changes_.get_queue().merge_queued_into_snapshot();
  metrics_.record_skipped_updates(previous, *state, table_.is_filtered(), now_ns_);
  return PollStep::kGap;
}

void SubscriberCore::finish_recovery() noexcept {
  gap_cause_.reset();
  recovery_.finish_additions();
  publish_position();
  schedule_snapshot_event();
}

PollStep SubscriberCore::replay_recording(const SegmentView& view) noexcept {
  const PollStep step = history_.replay_next(view, batch_, now_ns_);
  publish_instruments();
  if (step == PollStep::kGap) metrics_.record_gap(now_ns_);
  if (step != PollStep::kDone) stage_ = Stage::kRecover;
  return step;
}

// Until it ends, gap_cause_ keeps the snapshot's state from being fresh, and reader_ from advancing.
PollStep SubscriberCore::read_history() noexcept {
  const PollStep step = history_.read_next(batch_);
  if (step == PollStep::kGap) metrics_.record_gap(now_ns_);
  if (step != PollStep::kDone) stage_ = Stage::kRecover;
  if (!history_.is_reading()) finish_recovery();
  return step;
}

PollStep SubscriberCore::report_incomplete_state() noexcept {
  if (!recovery_.prepare_incomplete_state_gap()) return PollStep::kDone;
  metrics_.record_gap(now_ns_);
  return PollStep::kGap;
}

PollStep SubscriberCore::add_instruments() noexcept {
  const std::optional<SegmentView>& view = segment_.get_view();
  if (!subscription_.has_additions() || !view || !recovery_.is_addition_due(now_ns_)) return PollStep::kDone;
  const bool has_added = recovery_.add_instruments(*view);
  publish_instruments();
  if (has_added) {
    batch_.open_event(subscription_.get_addition_position().open_event_sequence);
    schedule_snapshot_event();
  }
  return PollStep::kDone;
}

void SubscriberCore::schedule_snapshot_event() noexcept {
  metrics_.record_callback();
  batch_.snapshot.is_inside_event = batch_.has_open_event();
  changes_.merge_snapshot();
  stage_ = Stage::kReportSnapshot;
}

void SubscriberCore::apply_subscription() noexcept {
  publish_instruments();
  const bool is_batch_open = batch_.update_count != first_open_index_;
  if (is_batch_open && batch_.is_polling) return;
  if (!is_batch_open) clear_batch();
  batch_.apply_delivered_updates();
  if (subscription_.has_removals()) reader_.release_held_event();
  subscription_.apply_removals(changes_.get_queue());
  remove_undelivered_updates();
}

// A callback that threw can have left updates of instruments that are no longer followed.
void SubscriberCore::remove_undelivered_updates() noexcept {
  std::uint32_t kept_count = batch_.delivered_count;
  for (std::uint32_t index = kept_count; index < batch_.update_count; ++index) {
    const detail::PendingUpdate& update = batch_.updates[index];
    if (table_.is_followed(update.instrument.index)) {
      batch_.updates[kept_count++] = update;
      continue;
    }
    if (index < batch_.applied_count) --batch_.visible_count;
    if (!detail::ends_event(update) || kept_count == 0 || detail::ends_event(batch_.updates[kept_count - 1])) continue;
    batch_.updates[kept_count - 1].is_event_end = true;
    batch_.is_event_end_due |= kept_count == batch_.delivered_count;
  }
  batch_.update_count = kept_count;
  batch_.applied_count = batch_.visible_count;
}

void SubscriberCore::publish_position() noexcept {
  const StreamState& state = reader_.get_state();
  if (batch_.epoch != state.epoch) get_counter(Counter::kEpochCounter).set(state.epoch.counter);
  batch_.epoch = state.epoch;
  batch_.sequence = state.next_sequence - 1;
  batch_.feed_gap = state.feed_gap;
  const std::int64_t deadline_ns = reader_.get_fresh_until_ns();
  batch_.fresh_until_ns = gap_cause_ || is_freshness_withheld(deadline_ns) ? kNeverFreshNs : deadline_ns;
  get_counter(Counter::kSequence).set(batch_.sequence);
  get_counter(Counter::kRingPosition).set(state.ring_position);
}

void SubscriberCore::publish_instruments() noexcept {
  batch_.invalid_handles = table_.get_invalid_handles();
  batch_.followed_words = table_.get_followed_words();
  batch_.instruments = table_.get_instruments().data();
  batch_.instrument_count = static_cast<std::uint32_t>(table_.get_instruments().size());
}

PollStep SubscriberCore::report_status() noexcept {
  if (check_expiry_before(batch_.fresh_until_ns)) return report_stale();
  // While live, now_ns_ can predate the callbacks. That only delays kStale until the next poll, where it comes first.
  if (!status_.update_status(now_ns_)) return PollStep::kDone;
  if (batch_.status == Status::kLive) {
    expiry_.arm();
    lateness_.record_live();
  }
  metrics_.record_callback();
  return PollStep::kStatus;
}

ReaderPosition SubscriberCore::get_resume_position() noexcept {
  if (const std::optional<ReaderPosition> position = history_.find_position()) return *position;
  batch_.advance_position();
  const bool has_undelivered_updates = batch_.delivered_count != batch_.update_count;
  return {batch_.epoch,
          has_undelivered_updates ? batch_.updates[batch_.delivered_count].sequence - 1 : batch_.sequence};
}

detail::PendingWork SubscriberCore::get_pending_work() const noexcept {
  return {.fresh_until_ns = batch_.clock() + batch_.max_age_ns, .recovery_count = recovery_count_};
}

// It must not poll until a poll is empty: on a busy stream none is.
bool SubscriberCore::update_pending_work(detail::PendingWork& work, std::size_t delivered_count) const noexcept {
  constexpr std::uint32_t kPollsBeforeCursorLoad = 16;
  if (history_.has_backlog() && segment_.get_view()) return true;
  if (work.is_read) {
    work.change_count =
        std::min(work.change_count - std::min(work.change_count, delivered_count), get_pending_change_count());
  } else {
    // A late stream never reaches work.fresh_until_ns. Its end is the writer's cursor, which is costly to load.
    const std::optional<SegmentView>& view = segment_.get_view();
    if (++work.poll_count == kPollsBeforeCursorLoad && view) work.ring_position = view->load_cursor();
    // A snapshot of the whole table is as of the cursor, and can be of another segment.
    const bool has_passed_cursor = work.poll_count >= kPollsBeforeCursorLoad &&
                                   (gap_cause_ || !has_new_records() || recovery_count_ != work.recovery_count ||
                                    reader_.get_state().ring_position >= work.ring_position);
    work.is_read = batch_.fresh_until_ns >= work.fresh_until_ns || has_passed_cursor;
    work.change_count = get_pending_change_count();
  }
  return (!work.is_read || (work.change_count != 0 && !gap_cause_)) && has_work();
}

bool SubscriberCore::has_undelivered_events() const noexcept {
  if (stage_ != Stage::kBegin || history_.is_reading() || (history_.is_replaying() && segment_.get_view())) return true;
  return !gap_cause_ && (changes_.get_pending_count() != 0 ||
                         (subscription_.has_additions() && recovery_.is_addition_due(batch_.clock())));
}

bool SubscriberCore::has_work() const noexcept {
  if (has_undelivered_events() || has_new_records()) return true;
  const std::int64_t now_ns = batch_.clock();
  if (get_status(now_ns) != batch_.status) return true;
  if (expiry_.has_expired(now_ns) || (expiry_.is_armed() && now_ns > batch_.fresh_until_ns)) return true;
  if (batch_.status != Status::kLive && segment_.is_check_due(now_ns)) return true;
  return gap_cause_ && segment_.get_view() && lateness_.can_take_snapshot(now_ns);
}

std::int64_t SubscriberCore::get_poll_timeout_ns() const noexcept {
  if (has_undelivered_events()) return 0;
  if (!segment_.get_view()) return SegmentAttachment::kCheckIntervalNs;
  if (!gap_cause_ && subscription_.has_additions()) return SnapshotRecovery::kAdditionRetryNs;
  if (options_.sleep_interval_ns != 0) return options_.sleep_interval_ns;
  return std::clamp(batch_.max_age_ns / 4, 10 * kMicrosecondNs, 10 * kMillisecondNs);
}

bool SubscriberCore::has_known_work() const noexcept {
  return has_undelivered_events() || (reader_.may_have_backlog() && has_new_records()) || !segment_.is_real_time();
}

bool SubscriberCore::begin_wait(std::int64_t now_ns) noexcept {
  batch_.apply_delivered_updates();
  if (expiry_.has_expired(now_ns)) return false;
  expiry_.clear_deadline();
  return true;
}

SleepSchedule::Sleep SubscriberCore::plan_sleep(std::int64_t now_ns) noexcept {
  std::int64_t timeout_ns = get_poll_timeout_ns();
  if (expiry_.is_armed())
    timeout_ns = std::clamp(batch_.fresh_until_ns, now_ns - 1, now_ns + timeout_ns - 1) + 1 - now_ns;
  if (batch_.status == Status::kStale) timeout_ns = std::min(timeout_ns, status_.get_time_until_blind_ns(now_ns));
  const std::optional<SegmentView>& view = segment_.get_view();
  if (!view) return {timeout_ns, std::nullopt};
  return sleep_schedule_.plan_sleep(*view, reader_.get_state().next_sequence, timeout_ns, now_ns);
}

void SubscriberCore::finish_sleep(std::int64_t now_ns) noexcept {
  if (const std::optional<SegmentView>& view = segment_.get_view())
    sleep_schedule_.record_sleep_end(*view, reader_.get_state().next_sequence, now_ns);
  if (!gap_cause_) reader_.expect_backlog();
}

bool SubscriberCore::check_for_work(std::int64_t now_ns) noexcept {
  if (batch_.status == Status::kLive && segment_.is_check_due(now_ns)) check_segment(now_ns);
  return has_work();
}

std::string SubscriberCore::describe_staleness() const {
  const std::int64_t now_ns = batch_.clock();
  if (get_status(now_ns) != Status::kLive) return diagnosis_.format_reason(status_.get_reason(now_ns));
  const std::size_t incomplete_count = batch_.has_states ? recovery_.count_incomplete_instruments() : 0;
  if (incomplete_count == 0 && batch_.has_open_event()) {
    return "the instruments of a feed event are not fresh until it ends: first_sequence=" +
           std::to_string(batch_.open_event_sequence);
  }
  if (incomplete_count == 0) return {};
  return "instruments are invalid after a feed gap or an invalid update, until the feed restates them: "
         "invalid_instrument_count=" +
         std::to_string(incomplete_count);
}

}  // namespace furlong
