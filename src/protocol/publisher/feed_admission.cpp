#include "protocol/publisher/feed_admission.hpp"

#include <algorithm>

#include "furlong/instrument_state.hpp"
#include "segment/invalid_update.hpp"

namespace furlong {
namespace {

using Numbering = UpdateRun::Numbering;

constexpr std::int64_t kMinQuietNs = 50 * kMillisecondNs;      // Without a message.
constexpr std::int64_t kJumpTimeoutNs = 500 * kMillisecondNs;  // For the messages that heartbeats are ahead of.
constexpr std::int64_t kLastingDelayTimeoutNs =
    800 * kMillisecondNs;                                        // Without a message. Within the recovery's second.
constexpr std::uint64_t kMaxPlausibleJump = 1U << 16U;           // In messages.
constexpr std::int64_t kMaxJitterNs = 100 * kMillisecondNs;      // Of the times whose running maximum a handler passes.
constexpr std::int64_t kMaxSourceLeadNs = 100 * kMillisecondNs;  // Of its clock, over the wall clock.

// True if the sink can take `updates` as they are.
inline bool are_publishable(std::span<const Update> updates, const ClusterConfig& config) noexcept {
  const std::uint32_t max_instruments = config.max_instruments;
  return std::ranges::all_of(updates, [&](const Update& update) {
    // The kind minus that of a quote, with the reserved field above it.
    const std::uint32_t kind_offset =
        (read_unaligned<std::uint32_t>(std::as_bytes(std::span(&update, 1)), offsetof(Update, kind)) & 0xFFFF'00FFU) -
        1;
    if (kind_offset <= 1 && update.instrument_id < max_instruments) [[likely]]
      return true;
    return update.reserved == 0 && check_update(update, config) == PublishResult::kAccepted;
  });
}

// The first error, or kAccepted.
PublishResult check_updates(std::span<const Update> updates, const ClusterConfig& config) noexcept {
  for (const Update& update : updates) {
    if (const PublishResult result = check_update(update, config); result != PublishResult::kAccepted) return result;
  }
  return PublishResult::kAccepted;
}

// Two restatements of every field of every instrument.
std::size_t get_restatement_capacity(const ClusterConfig& config) noexcept {
  return std::clamp<std::size_t>(std::size_t{2} * config.max_instruments * (4 + config.user_kind_count), 1U << 12U,
                                 1U << 22U);
}

// Feed times never decrease with the sequence. The messages from first_sequence up to `own` have its feed time.
inline bool contradicts(const FeedMark& mark, std::uint64_t first_sequence, const FeedMark& own,
                        std::int64_t tolerance_ns) noexcept {
  return (first_sequence < mark.next_sequence && own.feed_time_ns - mark.feed_time_ns > tolerance_ns) ||
         (own.next_sequence >= mark.next_sequence && mark.feed_time_ns - own.feed_time_ns > tolerance_ns);
}

}  // namespace

FeedAdmission::FeedAdmission(const ClusterConfig& config, const PublisherClocks& clocks, const StreamState& stream,
                             Counters& counters, FeedSink& sink, bool is_feed_shared)
    : config_(config),
      clocks_(clocks),
      stream_(stream),
      counters_(counters),
      sink_(sink),
      delay_(config, clocks),
      pending_restatements_(is_feed_shared ? 0 : get_restatement_capacity(config)),
      is_feed_shared_(is_feed_shared),
      mark_tolerance_ns_(is_feed_shared ? 0 : config.max_feed_delay_ns),
      state_times_(make_state_times(stream.times.reset_ms, 0)) {
  add_reported_mark(stream.feed_session_id, stream.times, stream.feed_mark);
}

PublishResult FeedAdmission::admit_message(const FeedMessage& message, std::int64_t now_ns) noexcept {
  return admit_numbered(
      {message.session_start_ns, message.sequence, message.feed_time_ns, message.arrival_time_ns, message.updates}, 1,
      now_ns);
}

PublishResult FeedAdmission::admit_batch(const FeedBatch& batch, std::int64_t now_ns) noexcept {
  // A restatement or a forwarded gap applies at its own sequence, wherever a handler's batches end.
  if (batch.updates.size() > 1 &&
      (!pending_restatements_.is_empty() ||
       std::ranges::count(batch.updates, UpdateKind::kFeedGap, &Update::kind) != 0) &&
      validate_call(batch, now_ns) == PublishResult::kAccepted) [[unlikely]] {
    PublishResult result = PublishResult::kAccepted;
    FeedBatch message = batch;
    for (std::size_t index = 0; index < batch.updates.size(); ++index, ++message.first_sequence) {
      message.updates = batch.updates.subspan(index, 1);
      result = std::max(result, admit_numbered(message, 1, now_ns));
    }
    return result;
  }
  if (!batch.updates.empty()) return admit_numbered(batch, batch.updates.size(), now_ns);
  return admit_heartbeat({batch.session_start_ns, batch.first_sequence, batch.feed_time_ns, batch.arrival_time_ns},
                         now_ns);
}

// `call` is one message, or has one update for each.
PublishResult FeedAdmission::admit_numbered(const FeedBatch& call, std::uint64_t message_count,
                                            std::int64_t now_ns) noexcept {
  const bool has_feed_time = call.feed_time_ns != kNoFeedTime || is_private_session(call.session_start_ns);
  PublishResult result = validate_call(call, now_ns);
  if (result == PublishResult::kAccepted && !has_feed_time) result = PublishResult::kInvalidFeedTime;
  if (result != PublishResult::kAccepted) [[unlikely]] {
    counters_[Counter::kUpdatesRejected].add(call.updates.size());
    if (!call.updates.empty() && result != PublishResult::kInvalidSessionStart)
      report_refusal(static_cast<std::uint64_t>(call.session_start_ns), now_ns);
    return result;
  }
  if (!resolve_held_jump(call, now_ns)) [[unlikely]]
    return PublishResult::kAccepted;
  if (is_implausible_jump(call)) [[unlikely]] {
    held_jump_.hold_call(call, message_count);
    return check_updates(call.updates, config_);
  }
  return publish_numbered(call, message_count, now_ns);
}

inline bool FeedAdmission::is_implausible_jump(const FeedBatch& call) const noexcept {
  if (call.first_sequence <= position_.next_sequence + kMaxPlausibleJump) [[likely]]
    return false;
  const auto session_id = static_cast<std::uint64_t>(call.session_start_ns);
  return session_id == position_.session_id && !is_private_session(session_id) && !is_empty(position_) &&
         call.updates.size() <= HeldJump::kMaxUpdateCount &&
         !pending_restatements_.contains({session_id, call.first_sequence}) &&
         !(is_stream_in(session_id) &&
           call.first_sequence <= stream_.get_feed_position().next_sequence + kMaxPlausibleJump);
}

inline bool FeedAdmission::resolve_held_jump(const FeedBatch& call, std::int64_t now_ns) noexcept {
  if (held_jump_.is_empty() || static_cast<std::uint64_t>(call.session_start_ns) != position_.session_id) [[likely]]
    return true;
  const FeedBatch& held = held_jump_.get_call();
  if (call.first_sequence >= held.first_sequence + held_jump_.get_message_count()) {
    publish_held_jump(now_ns);
    return true;
  }
  const bool is_refuted = call.feed_time_ns == kNoFeedTime ? call.first_sequence == position_.next_sequence
                                                           : call.feed_time_ns > held.feed_time_ns;
  if (!is_refuted) return false;
  held_jump_.clear();
  counters_[Counter::kUpdatesRejected].add(held.updates.size());
  report_refusal(position_.session_id, now_ns);
  return true;
}

void FeedAdmission::publish_held_jump(std::int64_t now_ns) noexcept {
  if (held_jump_.is_empty()) return;
  // Another handler may have stated the stream's loss while it held the same call.
  if (is_stream_in(position_.session_id) && stream_.loss_sequence == position_.next_sequence) held_jump_.record_loss();
  const std::uint64_t message_count = held_jump_.get_message_count();
  held_jump_.clear();
  static_cast<void>(publish_numbered(held_jump_.get_call(), message_count, now_ns));
  if (held_jump_.precedes_loss()) report_loss(now_ns);
}

inline PublishResult FeedAdmission::publish_numbered(const FeedBatch& call, std::uint64_t message_count,
                                                     std::int64_t now_ns) noexcept {
  const std::uint64_t end_sequence = call.first_sequence + message_count;
  PublishResult result = enter_position(call, end_sequence, now_ns);
  if (result != PublishResult::kAccepted || end_sequence <= position_.next_sequence) return result;

  measure_times(call, now_ns);
  if (call.arrival_time_ns < lasting_delay_end_ns_ || times_.origin_ns > proven_origin_ns_) [[unlikely]]
    follow_late_message(call.arrival_time_ns);
  message_arrival_ns_ = call.arrival_time_ns;
  has_stated_loss_ = false;
  if (newest_.next_sequence == 0) oldest_ = {call.feed_time_ns, position_.next_sequence + 1};
  newest_ = {call.feed_time_ns, end_sequence};
  const std::uint64_t sequence = std::exchange(position_.next_sequence, end_sequence);
  std::span<const Update> updates = call.updates.subspan(sequence - call.first_sequence);
  if (message_count == 1 && updates.size() > 1) {
    result = publish_run({sequence, Numbering::kPartial, updates.first(updates.size() - 1)});
    updates = updates.last(1);
  }
  if (!updates.empty()) result = std::max(result, publish_run({sequence, Numbering::kOneEach, updates}));
  if (updates.empty()) {  // Every message takes a slot, so the stream's feed position is that of its publisher.
    sink_.apply_updates({sequence, Numbering::kOneEach, std::array{make_invalidation(0, 0, 0)}}, times_.origin_ns);
  }
  if (result != PublishResult::kAccepted && updates.size() == 1)
    report_forwarded_gap(message_count == 1 ? call.updates : updates, now_ns);
  sink_.confirm_position(end_sequence, times_);
  if (publish_pending_restatements(now_ns)) sink_.confirm_position(end_sequence, times_);
  return result;
}

// A message that is older than the untimed heartbeats before it shows that they were late too. The delay counts as
// lasting from the next late message on, until one is timely or none has come for kLastingDelayTimeoutNs.
void FeedAdmission::follow_late_message(std::int64_t arrival_ns) noexcept {
  is_delay_repeated_ = arrival_ns < lasting_delay_end_ns_;
  lasting_delay_end_ns_ = excess_delay_ns_ != 0 ? arrival_ns + kLastingDelayTimeoutNs : kNoTimeNs;
  if (std::exchange(times_.origin_ns, proven_origin_ns_) > proven_origin_ns_) late_heartbeat_ns_ = arrival_ns;
}

PublishResult FeedAdmission::admit_heartbeat(const FeedHeartbeat& heartbeat, std::int64_t now_ns) noexcept {
  const FeedBatch call{heartbeat.session_start_ns, heartbeat.next_sequence, heartbeat.feed_time_ns,
                       heartbeat.arrival_time_ns};
  if (const PublishResult result = validate_call(call, now_ns); result != PublishResult::kAccepted) return result;
  if (!resolve_held_jump(call, now_ns)) return PublishResult::kOutOfSequence;
  const FeedPosition position{static_cast<std::uint64_t>(call.session_start_ns), call.first_sequence};
  // Such a position discards no state: there is none yet, or the host's segment has all of it. A private session's
  // heartbeats come from this process, so its jumps are true.
  const bool may_move = is_private_session(position.session_id) || is_confirmed_by_stream(position) ||
                        confirm_jump(position, call.arrival_time_ns) ||
                        (is_empty(position) && is_empty(position_) &&
                         (position_.session_id == 0 || is_private_session(position_.session_id)));
  if (position_.session_id != 0 && position.session_id > position_.session_id &&
      !is_private_session(position.session_id)) {
    next_session_id_ = position.session_id;
    next_session_ns_ = call.arrival_time_ns;
  }
  const bool is_behind = is_behind_own_position(position);
  if (is_behind && position.session_id == position_.session_id) return PublishResult::kAccepted;
  if (is_behind || (position != position_ && !may_move)) return PublishResult::kOutOfSequence;
  const PublishResult result = enter_position(call, call.first_sequence, now_ns);
  if (result != PublishResult::kAccepted) return result;
  if (call.feed_time_ns != kNoFeedTime && call.feed_time_ns < heartbeat_time_ns_) {  // A slower line's copy.
    sink_.confirm_position(position_.next_sequence, times_);
    return result;
  }
  // In a quiet market, a standby that has every message of the stream is not late, however old the last one was.
  const bool is_delay_lasting = is_delay_repeated_ && call.arrival_time_ns < lasting_delay_end_ns_;
  const bool is_quiet = call.arrival_time_ns - message_arrival_ns_ > kMinQuietNs && !is_delay_lasting;
  if (is_quiet && (stream_.flags & kOriginFlag) == 0 && is_confirmed_by_stream(position)) excess_delay_ns_ = 0;
  heartbeat_time_ns_ = std::max(heartbeat_time_ns_, call.feed_time_ns - config_.max_feed_delay_ns);
  if (call.feed_time_ns != kNoFeedTime || is_private_session(position_.session_id)) {
    measure_times(call, now_ns);
  } else {
    delay_.follow_wall_clock();
    times_.arrival_ns = std::max(times_.arrival_ns, std::min(call.arrival_time_ns, now_ns));
    // Unless the market is quiet, it was in the same backlog as the last message. Each message that lowers the origin
    // time costs an epoch, so after one a lasting delay gets a margin, and heartbeats prove nothing for kMinQuietNs.
    const std::int64_t margin_ns = is_delay_lasting ? excess_delay_ns_ / 4 : 0;
    const std::int64_t delay_ns = is_quiet ? 0 : std::min(excess_delay_ns_ + margin_ns, kMaxTimeNs / 2);
    const std::int64_t origin_ns = std::min(call.arrival_time_ns, now_ns) - delay_ns;
    if (call.arrival_time_ns - late_heartbeat_ns_ > kMinQuietNs)
      times_.origin_ns = std::max(times_.origin_ns, origin_ns);
  }
  sink_.confirm_position(position_.next_sequence, times_);
  return result;
}

// One heartbeat can overtake a message, so a jump takes kJumpTimeoutNs of heartbeats at one position, and nothing else.
bool FeedAdmission::confirm_jump(const FeedPosition& position, std::int64_t arrival_ns) noexcept {
  // Nothing repairs a shared feed. Its heartbeats may therefore skip a plausible loss, or start the state after a
  // reset. A linked handler may still be repairing, unless it has shown otherwise.
  const FeedPosition known =
      is_earlier(position_, stream_.get_feed_position()) ? stream_.get_feed_position() : position_;
  const bool is_plausible = is_empty(known) || (position.session_id == known.session_id &&
                                                position.next_sequence - known.next_sequence <= kMaxPlausibleJump);
  const bool is_unrepaired = is_feed_shared_ || has_stated_loss_ || position == position_before_reset_;
  if (is_empty(position) && position.session_id == jump_position_.session_id && !is_empty(jump_position_))
    jump_position_ = {};  // That session has had no message.
  if (!(is_plausible && is_unrepaired && !is_empty(position)) && !pending_restatements_.contains(position))
    return false;
  if (std::exchange(jump_position_, position) != position || times_.arrival_ns > jump_start_ns_)
    jump_start_ns_ = arrival_ns;
  return arrival_ns - jump_start_ns_ >= kJumpTimeoutNs;
}

PublishResult FeedAdmission::admit_restatement(const FeedRestatement& restatement, std::int64_t now_ns) noexcept {
  const FeedBatch call{restatement.session_start_ns, restatement.next_sequence, kNoFeedTime, now_ns};
  PublishResult result = validate_call(call, now_ns);
  if (result != PublishResult::kAccepted || restatement.updates.empty()) return result;
  const FeedPosition position{static_cast<std::uint64_t>(call.session_start_ns), call.first_sequence};
  static_cast<void>(resolve_held_jump(call, now_ns));
  if (is_awaiting_message(position) && pending_restatements_.add_updates(position, restatement.updates)) {
    if (position.session_id > position_.session_id) {
      next_session_id_ = position.session_id;
      next_session_ns_ = now_ns;
    }
    return check_updates(restatement.updates, config_);
  }
  result = enter_position(call, call.first_sequence, now_ns);
  if (result != PublishResult::kAccepted) return result;
  if (call.first_sequence != position_.next_sequence) return PublishResult::kOutOfSequence;
  if (newest_.next_sequence == 0 && !is_empty(position_)) has_snapshot_start_ = true;
  result = publish_restated(restatement.updates, now_ns);
  sink_.confirm_position(position_.next_sequence, times_);
  return result;
}

// A restatement starts a session that is under way, but skips no message of the current one, and does not end it early.
bool FeedAdmission::is_awaiting_message(const FeedPosition& position) const noexcept {
  if (position.session_id == position_.session_id) return position.next_sequence > position_.next_sequence;
  const auto follows = [&](const FeedPosition& other) {
    return !is_empty(other) && position.session_id > other.session_id;
  };
  return is_empty(position) &&
         (follows(position_) || (position_.session_id == 0 && follows(stream_.get_feed_position())));
}

PublishResult FeedAdmission::publish_restated(std::span<const Update> updates, std::int64_t now_ns) noexcept {
  has_restatement_ = true;
  const PublishResult result = publish_run({position_.next_sequence, Numbering::kRestated, updates});
  if (result != PublishResult::kAccepted) report_forwarded_gap(updates, now_ns);
  return result;
}

inline bool FeedAdmission::publish_pending_restatements(std::int64_t now_ns) noexcept {
  if (pending_restatements_.is_empty()) [[likely]]
    return false;
  const auto entries = pending_restatements_.take_entries(position_);
  for (const auto& entry : entries) static_cast<void>(publish_restated({&entry.update, 1}, now_ns));
  return !entries.empty();
}

// A handler that forwards a gap as an update means that updates are missing.
void FeedAdmission::report_forwarded_gap(std::span<const Update> updates, std::int64_t now_ns) noexcept {
  if (std::ranges::count(updates, UpdateKind::kFeedGap, &Update::kind) != 0) report_loss(now_ns);
}

void FeedAdmission::report_loss(std::int64_t now_ns) noexcept {
  held_jump_.record_loss();
  has_stated_loss_ = true;
  pending_restatements_.discard_session(position_.session_id);  // They may lack the lost updates.
  extend_loss_to_next_session(lossy_session_id_);
  if (position_.session_id == 0 || (is_private_session(position_.session_id) && is_empty(position_))) {
    has_pending_loss_ = true;
  } else {
    sink_.apply_stated_loss(position_.next_sequence, now_ns);
  }
}

void FeedAdmission::discard_restatements(std::uint64_t next_sequence) noexcept {
  static_cast<void>(pending_restatements_.take_entries({position_.session_id, next_sequence}));
  // That handler may stop before it enters the next session, and states the loss there. Only it knows whether it would,
  // so this one gets a gap that its table can fill.
  if (next_sequence >= position_.next_sequence) extend_loss_to_next_session(incomplete_session_id_);
}

// If the handler has had a heartbeat or a restatement of a later session since its last message, a loss may be of that
// one.
void FeedAdmission::extend_loss_to_next_session(std::uint64_t& session_id) noexcept {
  if (next_session_id_ <= position_.session_id || next_session_ns_ < message_arrival_ns_) return;
  session_id = next_session_id_;
  pending_restatements_.discard_session(session_id);
}

// No later message need show the loss, since the handler may use the sequence again.
void FeedAdmission::report_refusal(std::uint64_t session_id, std::int64_t now_ns) noexcept {
  if (session_id == 0) return;
  if (session_id == position_.session_id) {
    held_jump_.record_loss();
    pending_restatements_.discard_session(session_id);
    sink_.apply_gap(position_.next_sequence, now_ns);
  } else if (!is_private_session(session_id) && !is_earlier({session_id, 2}, position_)) {
    refused_session_id_ = session_id;
  }
}

// The epoch's counter makes the step count exceed those of earlier epochs, also if this host has missed their marks.
void FeedAdmission::forget_best_delay() noexcept {
  const std::uint64_t start_ms = position_.session_id / kMillisecondNs;
  const std::uint64_t elapsed_ms = stream_.epoch.counter - std::min(stream_.epoch.counter, start_ms);
  delay_.accept_present_delay(static_cast<std::uint32_t>(std::min<std::uint64_t>(elapsed_ms, INT32_MAX)));
}

void FeedAdmission::add_reported_mark(std::uint64_t session_id, const StateTimes& times,
                                      const FeedMark& mark) noexcept {
  if (session_id == 0 || is_private_session(session_id) || mark.clock_offset_ns == kNoTimeNs) return;
  // A conflict's offset may be that of the wrong feed time which caused it.
  if (session_id == position_.session_id) {
    if (mark.step_count > delay_.get_step_count()) return delay_.add_mark(mark);
    if (mark.step_count != delay_.get_step_count() || mark.is_conflict() ||
        (is_stream_in(session_id) && config_.count_publishers() > 1))
      return;
    const std::int64_t now_ns = clocks_.get_time_ns();
    delay_.raise_proven_time(get_slow_time_ns(now_ns, mark.drift_ppm) + mark.clock_offset_ns, now_ns);
  } else if (session_id > get_sequenced_session_id() && !mark.is_conflict()) {
    if (session_id > reported_.session_id || reported_.times.is_voided_by(times)) reported_ = {session_id, times, mark};
    if (session_id == reported_.session_id) reported_.mark = reported_.mark.merge(mark);
  }
}

void FeedAdmission::reset(std::int64_t now_ns) noexcept {
  // A process that has had no session may be learning of a reset that preceded its start.
  const bool is_new_process = reset_count_++ == 0 && position_.session_id == 0;
  const std::uint64_t wall_time_ms = to_epoch_time_ms(clocks_.get_wall_time_ns());
  const std::uint64_t age_ms = is_new_process ? wall_time_ms - std::min(wall_time_ms, state_times_.reset_ms + 1) : 0;
  reset_ns_ = now_ns - static_cast<std::int64_t>(age_ms) * kMillisecondNs;
  // As FeedDelay keeps the interrupted session's best delay. A reset from before this process voids that too.
  if (get_sequenced_session_id() == 0 && reset_ns_ >= entry_ns_ && reported_.times.is_voided_by(state_times_)) {
    reported_.times = {state_times_.reset_ms, state_times_.reset_ms};
    reported_.mark.step_count = 0;
  }
  if (!is_empty(position_)) position_before_reset_ = position_;
  pending_restatements_.clear();
  enter_session({}, now_ns, now_ns);
}

// The stream's mark can arrive after the message that it contradicts.
bool FeedAdmission::has_conflict() const noexcept {
  return has_conflict_ || contradicts_stream(oldest_.next_sequence - 1, oldest_) ||
         contradicts_stream(newest_.next_sequence - 1, newest_);
}

FeedMark FeedAdmission::make_mark() const noexcept {
  if (has_conflict()) return {.next_sequence = FeedMark::kConflictSequence};
  FeedMark mark = newest_.next_sequence >= stream_.feed_mark.next_sequence ? newest_ : stream_.feed_mark;
  if (has_snapshot_start_) mark.feed_time_ns = std::max(mark.feed_time_ns, stream_.feed_mark.feed_time_ns);
  mark.is_trailing = mark.next_sequence < position_.next_sequence ? 1 : 0;
  mark.is_late = excess_delay_ns_ > config_.max_age_ns / 2 ? 1 : 0;
  const std::int64_t empty_time_ns = mark.next_sequence <= 1 ? mark.feed_time_ns : 0;  // A mark can precede its data.
  if (is_empty(position_)) mark = {std::max(empty_time_ns, heartbeat_time_ns_), 1};
  return delay_.complete_mark(mark);
}

inline PublishResult FeedAdmission::validate_call(const FeedBatch& call, std::int64_t now_ns) const noexcept {
  if (call.first_sequence == 0 || call.first_sequence >= kMaxSequence - call.updates.size()) {
    return PublishResult::kInvalidSequence;
  }
  if (!is_valid_arrival_time(call.arrival_time_ns, now_ns)) return PublishResult::kInvalidArrivalTime;
  if (is_private_session(call.session_start_ns)) return PublishResult::kAccepted;
  // A session that is under way does not depend on the wall clock.
  const auto session_id = static_cast<std::uint64_t>(call.session_start_ns);
  if (session_id == 0 || (session_id != position_.session_id && !is_stream_in(session_id) &&
                          !is_possible_session_start(call.session_start_ns, clocks_.get_wall_time_ns(),
                                                     static_cast<std::int64_t>(stream_.feed_session_id)))) {
    return PublishResult::kInvalidSessionStart;
  }
  // The live feed's decoder has checked a time before the session start.
  const std::int64_t min_time_ns = is_feed_shared_ ? 0 : call.session_start_ns;
  const bool is_valid_time = call.feed_time_ns >= min_time_ns && call.feed_time_ns < kMaxFeedTimeNs;
  return is_valid_time || call.feed_time_ns == kNoFeedTime ? PublishResult::kAccepted : PublishResult::kInvalidFeedTime;
}

inline PublishResult FeedAdmission::enter_position(const FeedBatch& call, std::uint64_t end_sequence,
                                                   std::int64_t now_ns) noexcept {
  const FeedPosition first{static_cast<std::uint64_t>(call.session_start_ns), call.first_sequence};
  if (first.session_id != position_.session_id) [[unlikely]] {
    const FeedPosition end{first.session_id, end_sequence};
    const bool is_superseded =
        is_behind_own_position(end) || (!is_empty(end) && !is_stream_in(first.session_id) &&
                                        !StateVersion{state_times_, end}.may_replace(stream_.get_version()));
    if (call.arrival_time_ns < reset_ns_ && !is_private_session(first.session_id)) return PublishResult::kOutOfSequence;
    if (is_superseded) {
      counters_[Counter::kFeedMessagesIgnored].add();
      return PublishResult::kSupersededSession;
    }
    enter_session(first, call.arrival_time_ns, now_ns);
  }
  if (is_stream_in(position_.session_id)) delay_.add_mark(stream_.feed_mark);
  const FeedMark own{call.feed_time_ns, end_sequence};
  const bool precedes_heartbeat = end_sequence > position_.next_sequence && heartbeat_time_ns_ > call.feed_time_ns;
  has_conflict_ = has_conflict() || (end_sequence != call.first_sequence && !is_private_session(first.session_id) &&
                                     (precedes_heartbeat || contradicts(newest_, call.first_sequence, own, 0) ||
                                      contradicts_stream(call.first_sequence, own)));
  if (has_conflict_) [[unlikely]]
    return PublishResult::kFeedConflict;
  if (first.next_sequence > position_.next_sequence) [[unlikely]] {
    position_ = first;
    sink_.apply_gap(first.next_sequence, now_ns);
  }
  if (first.session_id == refused_session_id_) [[unlikely]]
    report_refusal(std::exchange(refused_session_id_, 0), now_ns);
  if (first.session_id == incomplete_session_id_) [[unlikely]] {
    incomplete_session_id_ = 0;
    if (first.session_id != lossy_session_id_) sink_.apply_gap(position_.next_sequence, now_ns);
  }
  if (first.session_id == lossy_session_id_) [[unlikely]] {
    lossy_session_id_ = 0;
    sink_.apply_stated_loss(position_.next_sequence, now_ns);
  }
  // Unsequenced heartbeats may precede a sequenced session.
  if (has_pending_loss_ && (end_sequence != 1 || !is_private_session(first.session_id))) [[unlikely]] {
    has_pending_loss_ = false;
    sink_.apply_gap(position_.next_sequence, now_ns);
  }
  publish_pending_restatements(now_ns);
  return PublishResult::kAccepted;
}

void FeedAdmission::enter_session(const FeedPosition& position, std::int64_t arrival_ns, std::int64_t now_ns) noexcept {
  position_ = position;
  held_jump_.clear();
  has_snapshot_start_ = has_restatement_ = false;
  entry_ns_ = std::min(arrival_ns, now_ns);
  state_times_ = make_state_times(state_times_.reset_ms, now_ns - entry_ns_);
  oldest_ = newest_ = {};
  heartbeat_time_ns_ = 0;
  times_ = {};
  proven_origin_ns_ = late_heartbeat_ns_ = lasting_delay_end_ns_ = kNoTimeNs;
  has_conflict_ = false;
  excess_delay_ns_ = 0;
  delay_.enter_session(position.session_id);
  if (get_sequenced_session_id() != 0 && position.session_id >= reported_.session_id) {
    if (position.session_id == reported_.session_id && !reported_.times.is_voided_by(state_times_))
      delay_.add_mark(reported_.mark);
    reported_ = {};
  }
  sink_.start_session(now_ns);
}

inline bool FeedAdmission::contradicts_stream(std::uint64_t first_sequence, const FeedMark& own) const noexcept {
  const FeedMark& mark = stream_.feed_mark;
  if (!is_stream_in(position_.session_id)) return false;
  if (mark.is_conflict()) return true;
  if (!contradicts(mark, first_sequence, own, mark_tolerance_ns_)) [[likely]]
    return false;
  // After a start from a snapshot, the handler's running maximum lacks the earlier messages.
  const std::int64_t first_time_ns = newest_.next_sequence == 0 ? own.feed_time_ns : oldest_.feed_time_ns;
  return !has_snapshot_start_ || own.feed_time_ns > mark.feed_time_ns ||
         mark.feed_time_ns - first_time_ns > kMaxJitterNs;
}

bool FeedAdmission::is_behind_own_position(const FeedPosition& position) const noexcept {
  if (!is_earlier(position, position_)) return false;
  const bool has_instruments =
      pending_restatements_.contains(position) || (is_confirmed_by_stream(position) && stream_.instrument_count != 0);
  return is_earlier(StateVersion{{}, position, has_instruments}.get_order_position(position_.session_id), position_);
}

bool FeedAdmission::is_confirmed_by_stream(const FeedPosition& position) const noexcept {
  return is_stream_in(position.session_id) && position.next_sequence == stream_.get_feed_position().next_sequence;
}

// `call` has a feed time, or is of a private session.
inline void FeedAdmission::measure_times(const FeedBatch& call, std::int64_t now_ns) noexcept {
  const std::int64_t arrival_ns = std::min(call.arrival_time_ns, now_ns);
  std::int64_t origin_ns = arrival_ns;
  if (!is_private_session(position_.session_id)) {
    // A sender's backlog can precede its session start, which its clock had reached before it sent anything.
    if (call.feed_time_ns < call.session_start_ns) [[unlikely]]
      delay_.raise_proven_time(call.session_start_ns, now_ns);
    excess_delay_ns_ = delay_.measure_excess_ns(call.feed_time_ns, arrival_ns);
    origin_ns = arrival_ns - excess_delay_ns_;
    counters_[Counter::kFeedClockDisagreements].set(delay_.get_disagreement_count());
    // A reset forgets what would show that a message is a late copy, so one from before it has its greatest age.
    if (proven_origin_ns_ < reset_ns_) [[unlikely]] {
      const std::int64_t earliest_ns = now_ns - (clocks_.get_wall_time_ns() - call.feed_time_ns) - kMaxSourceLeadNs;
      if (earliest_ns < reset_ns_) origin_ns = std::min(origin_ns, std::max(earliest_ns, -kMaxTimeNs / 2));
    }
  }
  proven_origin_ns_ = std::max(proven_origin_ns_, origin_ns);  // A message is no older than its predecessor.
  times_ = {std::max(times_.arrival_ns, arrival_ns), std::max(times_.origin_ns, proven_origin_ns_)};
}

PublishResult FeedAdmission::publish_run(const UpdateRun& run) noexcept {
  if (run.numbering != Numbering::kRestated && are_publishable(run.updates, config_)) [[likely]] {
    sink_.apply_updates(run, times_.origin_ns);
    return PublishResult::kAccepted;
  }
  PublishResult result = PublishResult::kAccepted;
  const bool is_batch = run.numbering == Numbering::kOneEach && run.updates.size() > 1;
  for (std::size_t index = 0; index < run.updates.size();) {
    // A forwarded gap is stated right after its own message, so that its sequence is the same for every handler.
    const auto rest = run.updates.subspan(index, std::min(run.updates.size() - index, copies_.size()));
    const auto gap = is_batch ? std::ranges::find(rest, UpdateKind::kFeedGap, &Update::kind) : rest.end();
    const auto copies =
        std::span(copies_).first(gap != rest.end() ? static_cast<std::size_t>(gap - rest.begin()) + 1 : rest.size());
    std::ranges::transform(run.updates.subspan(index, copies.size()), copies.begin(), [&](Update update) {
      if (const PublishResult error = check_update(update, config_); error != PublishResult::kAccepted) {
        if (result == PublishResult::kAccepted) result = error;
        counters_[Counter::kUpdatesRejected].add();
        update = make_replacement(update, config_.max_instruments);
      }
      update.reserved = 0;
      if (run.numbering == Numbering::kRestated) update.flags |= kRefreshFlag;
      return update;
    });
    const std::uint64_t sequence = run.first_sequence + (run.numbering == Numbering::kOneEach ? index : 0);
    sink_.apply_updates({sequence, run.numbering, copies}, times_.origin_ns);
    index += copies.size();
    if (gap != rest.end()) sink_.apply_stated_loss(run.first_sequence + index, times_.arrival_ns);
  }
  return result;
}

}  // namespace furlong
