#include "protocol/sequencer/feed_admission.hpp"

#include <algorithm>
#include <ranges>
#include <utility>

#include "protocol/sequencer/update_check.hpp"

namespace furlong {
namespace {

using Numbering = UpdateRun::Numbering;

constexpr std::int64_t kJumpTimeoutNs = 500 * kMillisecondNs;  // For the messages that heartbeats are ahead of.
constexpr std::uint64_t kMaxPlausibleJump = 1U << 16U;         // In messages.
constexpr std::size_t kMaxStatedLossCount = 1024;  // Beyond it, a loss takes effect at the next one's sequence.
// After a start from a snapshot, a handler's running maximum of the feed times lacks the earlier messages.
constexpr std::int64_t kSnapshotJitterNs = 100 * kMillisecondNs;

inline bool is_each_publishable(std::span<const Update> updates, const ClusterConfig& config) noexcept {
  const std::uint32_t max_instruments = config.max_instruments;
  return std::ranges::all_of(updates, [&](const Update& update) {
    // The kind minus that of a quote, with the feed step above it.
    const std::uint32_t kind_offset =
        (read_unaligned<std::uint32_t>(std::as_bytes(std::span(&update, 1)), offsetof(Update, kind)) & 0xFFFF'00FFU) -
        1;
    if (kind_offset <= 1 && update.instrument_id < max_instruments) [[likely]]
      return true;
    return !continues_message(update) && check_update(update, config) == PublishResult::kAccepted;
  });
}

#if defined(FURLONG_HAS_LINE_GROUPS)
// `updates` has at least one group. The last group overlaps its predecessor.
[[FURLONG_AVX512, gnu::flatten]] bool are_groups_publishable(std::span<const Update> updates,
                                                             const ClusterConfig& config) noexcept {
  const std::uint64_t max_instruments = config.max_instruments;
  for (std::size_t index = 0; index < updates.size(); index += kGroupSize) {
    const auto group = updates.subspan(std::min(index, updates.size() - kGroupSize)).first<kGroupSize>();
    const HeaderColumns headers = HeaderColumns::load_headers(group);
    const WordOctet errors =
        (headers.kinds - 1) >> 1U | headers.feed_steps | (max_instruments - 1 - headers.instrument_ids) >> 63U;
    if (find_nonzero_lanes(errors) != 0 && !is_each_publishable(group, config)) [[unlikely]]
      return false;
  }
  return true;
}
#endif

// True if the sink can take `updates` as they are.
inline bool are_publishable(std::span<const Update> updates, const ClusterConfig& config) noexcept {
#if defined(FURLONG_HAS_LINE_GROUPS)
  if (updates.size() >= kGroupSize && can_use_line_groups()) return are_groups_publishable(updates, config);
#endif
  return is_each_publishable(updates, config);
}

// A kFeedGap update voids those before it.
std::span<const Update> skip_to_last_gap(std::span<const Update> updates) noexcept {
  const auto reversed = updates | std::views::reverse;
  const auto gap = std::ranges::find(reversed, UpdateKind::kFeedGap, &Update::kind);
  return gap == reversed.end() ? updates : std::span(std::prev(gap.base()), updates.end());
}

// Feed times never decrease with the sequence. The messages from first_sequence up to `own` have its feed time.
inline bool contradicts(const FeedMark& mark, std::uint64_t first_sequence, const FeedMark& own,
                        std::int64_t tolerance_ns) noexcept {
  return (first_sequence < mark.next_sequence && own.feed_time_ns - mark.feed_time_ns > tolerance_ns) ||
         (own.next_sequence >= mark.next_sequence && mark.feed_time_ns - own.feed_time_ns > tolerance_ns);
}

}  // namespace

bool are_updates_publishable(std::span<const Update> updates, const ClusterConfig& config) noexcept {
  return are_publishable(updates, config);
}

FeedAdmission::FeedAdmission(const ClusterConfig& config, const PublisherClocks& clocks, const StreamState& stream,
                             Counters& counters, FeedSink& sink, bool is_feed_shared)
    : config_(config),
      clocks_(clocks),
      stream_(stream),
      counters_(counters),
      sink_(sink),
      source_clock_(config, clocks, counters),
      is_feed_shared_(is_feed_shared) {
  stated_losses_.reserve(kMaxStatedLossCount);
}

PublishResult FeedAdmission::admit_message(const FeedMessage& message, std::int64_t now_ns) noexcept {
  return admit_numbered(
      {message.session_start_ns, message.sequence, message.feed_time_ns, message.arrival_time_ns, message.updates}, 1,
      now_ns);
}

PublishResult FeedAdmission::admit_batch(const FeedBatch& batch, std::int64_t now_ns) noexcept {
  if (!batch.updates.empty()) return admit_numbered(batch, batch.updates.size(), now_ns);
  return admit_heartbeat({batch.session_start_ns, batch.first_sequence, batch.feed_time_ns, batch.arrival_time_ns},
                         now_ns);
}

// `call` is one message, or has one update for each.
PublishResult FeedAdmission::admit_numbered(const FeedBatch& call, std::uint64_t message_count,
                                            std::int64_t now_ns) noexcept {
  PublishResult result = validate_call(call, now_ns);
  if (result == PublishResult::kAccepted && call.feed_time_ns == kNoFeedTime &&
      !(is_private_session(call.session_start_ns) && counts_from_arrival(call.session_start_ns))) {
    result = PublishResult::kInvalidFeedTime;
  }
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
         !(is_stream_in(session_id) &&
           call.first_sequence <= stream_.get_feed_position().next_sequence + kMaxPlausibleJump);
}

inline bool FeedAdmission::resolve_held_jump(const FeedBatch& call, std::int64_t now_ns) noexcept {
  if (held_jump_.is_empty() || static_cast<std::uint64_t>(call.session_start_ns) != position_.session_id) [[likely]]
    return true;
  // The arbiter releases a datagram in parts, and one must not confirm another.
  if (is_feed_shared_ && held_jump_.try_append_call(call)) return false;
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
  const std::uint64_t message_count = held_jump_.get_message_count();
  held_jump_.clear();
  const bool is_loss_stated = reported_sequence_ == position_.next_sequence;
  static_cast<void>(publish_numbered(held_jump_.get_call(), message_count, now_ns));
  if (!held_jump_.precedes_loss()) return;
  if (is_loss_stated) static_cast<void>(number_stated_loss());
  report_refusal(position_.session_id, now_ns);
}

inline PublishResult FeedAdmission::publish_numbered(const FeedBatch& call, std::uint64_t message_count,
                                                     std::int64_t now_ns) noexcept {
  const std::uint64_t end_sequence = call.first_sequence + message_count;
  PublishResult result = enter_position(call, end_sequence, now_ns);
  if (result != PublishResult::kAccepted || end_sequence <= position_.next_sequence) return result;

  measure_times(call, now_ns);
  has_loss_ = false;
  snapshot_sequence_ = 0;
  if (newest_.next_sequence == 0) oldest_ = {call.feed_time_ns, position_.next_sequence + 1};
  newest_ = {call.feed_time_ns, end_sequence};
  const std::uint64_t sequence = std::exchange(position_.next_sequence, end_sequence);
  const UpdateRun run{sequence, Numbering::kOneEach, call.updates.subspan(sequence - call.first_sequence)};
  if (are_publishable(run.updates, config_)) [[likely]] {
    publish_run(run, message_count == 1);
  } else {
    result = publish_invalid_run(run, message_count == 1, now_ns);
  }
  sink_.confirm_position(end_sequence, times_);
  return result;
}

inline void FeedAdmission::publish_run(const UpdateRun& run, bool is_one_message) noexcept {
  const auto& [sequence, numbering, updates] = run;
  if (updates.empty()) {  // Every message takes a slot, so the stream's feed position is that of its publisher.
    sink_.apply_updates({sequence, numbering, std::array{make_invalidation(0, 0, 0)}}, times_.origin_ns);
  } else if (is_one_message && updates.size() > 1) {
    sink_.apply_updates({sequence, Numbering::kPartial, updates.first(updates.size() - 1)}, times_.origin_ns);
    sink_.apply_updates({sequence, numbering, updates.last(1)}, times_.origin_ns);
  } else {
    sink_.apply_updates(run, times_.origin_ns);
  }
}

// A kFeedGap update means that earlier updates are missing. The gap precedes its message, so that no state has the
// message without the gap.
PublishResult FeedAdmission::publish_invalid_run(UpdateRun run, bool is_one_message, std::int64_t now_ns) noexcept {
  const PublishResult result = check_updates(run.updates, config_);
  counters_[Counter::kUpdatesRejected].add(std::ranges::count_if(
      run.updates, [&](const Update& update) { return check_update(update, config_) != PublishResult::kAccepted; }));
  if (is_one_message) run.updates = skip_to_last_gap(run.updates);
  while (!run.updates.empty()) {
    if (run.updates.front().kind == UpdateKind::kFeedGap) sink_.apply_gap(run.first_sequence, false, now_ns);
    const auto candidates = run.updates.first(std::min(run.updates.size(), copies_.size()));
    const std::span<const Update> part(candidates.begin(),
                                       std::ranges::find(candidates.subspan(1), UpdateKind::kFeedGap, &Update::kind));
    std::ranges::transform(part, copies_.begin(),
                           [&](const Update& update) { return make_publishable(update, config_); });
    run.updates = run.updates.subspan(part.size());
    const Numbering numbering = is_one_message && !run.updates.empty() ? Numbering::kPartial : Numbering::kOneEach;
    publish_run({run.first_sequence, numbering, std::span(copies_).first(part.size())}, is_one_message);
    if (!is_one_message) run.first_sequence += part.size();
  }
  return result;
}

PublishResult FeedAdmission::admit_heartbeat(const FeedHeartbeat& heartbeat, std::int64_t now_ns) noexcept {
  const FeedBatch call{heartbeat.session_start_ns, heartbeat.next_sequence, heartbeat.feed_time_ns,
                       heartbeat.arrival_time_ns};
  if (const PublishResult result = validate_call(call, now_ns); result != PublishResult::kAccepted) return result;
  if (!resolve_held_jump(call, now_ns)) return PublishResult::kOutOfSequence;
  const FeedPosition position{static_cast<std::uint64_t>(call.session_start_ns), call.first_sequence};
  heartbeat_position_ = position;
  // Such a position discards no state: there is none yet, or the host's segment has all that the skipped messages could
  // still give. A private session's heartbeats come from this process, so its jumps are true.
  const bool may_skip_to_stream = is_confirmed_by_stream(position) &&
                                  (is_feed_shared_ || has_loss_ || has_pending_loss_ || sink_.can_copy_stream());
  const bool may_move = is_private_session(position.session_id) || may_skip_to_stream ||
                        confirm_jump(position, call.arrival_time_ns) ||
                        (is_empty(position) && is_empty(position_) &&
                         (position_.session_id == 0 || is_private_session(position_.session_id)));
  const bool is_behind = is_earlier(position, position_);
  if (is_behind && position.session_id == position_.session_id) return PublishResult::kAccepted;
  if (is_behind || (position != position_ && !may_move)) return PublishResult::kOutOfSequence;
  const PublishResult result = enter_position(call, call.first_sequence, now_ns);
  if (result != PublishResult::kAccepted) return result;
  if (call.feed_time_ns == kNoFeedTime && !counts_from_arrival(call.session_start_ns)) {
    // Its delay has no bound, so it shows only that the feed is alive. A standby that has every message of a timely
    // stream is not late, however old the last one was.
    times_.arrival_ns = std::max(times_.arrival_ns, std::min(call.arrival_time_ns, now_ns));
    if ((stream_.flags & kOriginFlag) == 0 && stream_.feed_mark.is_late == 0 && is_confirmed_by_stream(position))
      excess_delay_ns_ = 0;
  } else if (call.feed_time_ns == kNoFeedTime || call.feed_time_ns >= heartbeat_time_ns_) {  // No slower line's copy.
    heartbeat_time_ns_ = std::max(heartbeat_time_ns_, call.feed_time_ns);
    measure_times(call, now_ns);
  }
  sink_.confirm_position(position_.next_sequence, times_);
  return result;
}

// One heartbeat can overtake a message, so a jump takes kJumpTimeoutNs of heartbeats at one position, and nothing else.
// It never goes further beyond the last known position than a single message may, also without a state.
bool FeedAdmission::confirm_jump(const FeedPosition& position, std::int64_t arrival_ns) noexcept {
  const bool is_stream_ahead =
      stream_.feed_generation == generation_ && is_earlier(position_, stream_.get_feed_position());
  FeedPosition known = is_stream_ahead ? stream_.get_feed_position() : position_;
  const std::uint64_t min_sequence = known.next_sequence;
  if (is_empty(known))
    known = position.session_id == position_before_reset_.session_id ? position_before_reset_
                                                                     : FeedPosition{position.session_id};
  const bool is_plausible = position.session_id == known.session_id && position.next_sequence >= min_sequence &&
                            position.next_sequence <= known.next_sequence + kMaxPlausibleJump;
  // A linked handler may still be repairing, unless it has shown otherwise.
  const bool is_unrepaired = is_feed_shared_ || has_loss_ || has_pending_loss_ || position == position_before_reset_;
  if (is_empty(position) && position.session_id == jump_position_.session_id)
    jump_position_ = {};  // That session has had no message.
  if (!is_plausible || !is_unrepaired || is_empty(position)) return false;
  if (std::exchange(jump_position_, position) != position || times_.arrival_ns > jump_start_ns_)
    jump_start_ns_ = arrival_ns;
  return arrival_ns - jump_start_ns_ >= kJumpTimeoutNs;
}

PublishResult FeedAdmission::admit_snapshot(const FeedSnapshot& snapshot, std::int64_t now_ns) noexcept {
  const FeedBatch call{snapshot.session_start_ns, snapshot.next_sequence, kNoFeedTime, now_ns};
  if (snapshot.next_sequence == 1) return PublishResult::kInvalidSequence;
  if (const PublishResult result = validate_call(call, now_ns); result != PublishResult::kAccepted) return result;
  static_cast<void>(resolve_held_jump(call, now_ns));
  if (static_cast<std::uint64_t>(call.session_start_ns) == position_.session_id) {
    if (snapshot.next_sequence < position_.next_sequence) return PublishResult::kOutOfSequence;
    // Before the first message, a later snapshot discards nothing that the handler has passed.
    const bool replaces_start =
        has_snapshot_start_ && newest_.next_sequence == 0 && snapshot.next_sequence > position_.next_sequence;
    if (!is_empty(position_) && !replaces_start && !sink_.needs_snapshot()) return PublishResult::kSnapshotNotNeeded;
  }
  const PublishResult result = enter_position(call, call.first_sequence, now_ns);
  if (result != PublishResult::kAccepted) return result;
  snapshot_sequence_ = snapshot.next_sequence;
  snapshot_load_ns_ = clocks_.get_time_ns();
  has_snapshot_start_ = has_snapshot_start_ || newest_.next_sequence == 0;
  sink_.load_snapshot(skip_to_last_gap(snapshot.updates), now_ns);
  sink_.confirm_position(position_.next_sequence, times_);
  return check_updates(snapshot.updates, config_);
}

void FeedAdmission::report_loss(std::int64_t now_ns) noexcept {
  // Unsequenced heartbeats may precede a sequenced session.
  if (position_.session_id == 0 || (is_private_session(position_.session_id) && is_empty(position_)))
    has_pending_loss_ = true;
  if (position_.session_id == 0 || is_private_session(position_.session_id) || number_stated_loss())
    return report_refusal(position_.session_id, now_ns);
  has_loss_ = true;
  held_jump_.record_loss();
}

// Reports at one sequence are one loss, unless a snapshot lies between them. The first report of a handler that is
// behind the stream may only repeat an earlier one, as in a rewind.
bool FeedAdmission::number_stated_loss() noexcept {
  const std::uint64_t sequence = position_.next_sequence;
  const bool is_in_stream = is_stream_in(position_.session_id);
  if (is_in_stream) adopt_coverage(stream_.coverage);
  const StatedLoss known = get_reached_loss(sequence);
  const bool is_first_report = std::exchange(reported_sequence_, sequence) != sequence;
  const bool may_repeat = is_first_report && is_in_stream && is_earlier(position_, stream_.get_feed_position());
  if (known.sequence == sequence && (may_repeat || (known != snapshot_loss_ && sink_.needs_snapshot()))) return false;
  raise_stated_loss({sequence, known.sequence == sequence ? known.count + 1 : 1});
  return true;
}

void FeedAdmission::adopt_coverage(const FeedCoverage& coverage) noexcept {
  raise_stated_loss(coverage.stated_loss);
  if (coverage.has_snapshot_at_loss()) snapshot_loss_ = std::max(snapshot_loss_, coverage.stated_loss);
}

void FeedAdmission::raise_stated_loss(const StatedLoss& stated_loss) noexcept {
  const StatedLoss reached_loss = get_reached_loss(position_.next_sequence);
  if (stated_loss <= reached_loss || std::ranges::binary_search(stated_losses_, stated_loss)) return;
  std::erase_if(stated_losses_, [&](const StatedLoss& loss) { return loss < reached_loss; });
  if (stated_losses_.size() == kMaxStatedLossCount) stated_losses_.erase(stated_losses_.end() - 2);
  stated_losses_.insert(std::ranges::lower_bound(stated_losses_, stated_loss), stated_loss);
}

// No later message need show the loss, since the handler may use the sequence again.
void FeedAdmission::report_refusal(std::uint64_t session_id, std::int64_t now_ns) noexcept {
  if (session_id == 0) return;
  if (session_id == position_.session_id) {
    has_loss_ = true;
    held_jump_.record_loss();
    sink_.apply_gap(position_.next_sequence, true, now_ns);
  } else if (!is_private_session(session_id) && !is_earlier({session_id, 2}, position_)) {
    refused_session_id_ = session_id;
  }
}

void FeedAdmission::reset(std::uint64_t generation, std::int64_t now_ns, bool is_adopted) noexcept {
  repeat_time_ns_ = is_adopted && !has_conflict() ? newest_.feed_time_ns : -1;
  generation_ = generation;
  ++reset_count_;
  reset_ns_ = now_ns;
  if (!is_empty(position_)) position_before_reset_ = position_;
  enter_session({}, now_ns);
}

// Where the age counts from the arrival, it needs the earlier of both lines', which a racer does not know.
std::optional<FeedTerms> FeedAdmission::make_terms() const noexcept {
  const std::uint64_t session_id = position_.session_id;
  if (!is_feed_shared_ || is_private_session(session_id) || config_.feed_clock == FeedClock::kArrival ||
      source_clock_.get_bound().session_id != session_id || newest_.next_sequence == 0 ||
      !is_confirmed_by_stream(position_) || stream_.feed_mark.next_sequence <= 1 ||
      stream_.feed_mark.next_sequence > position_.next_sequence || has_conflict() || !held_jump_.is_empty() ||
      has_pending_loss_ || refused_session_id_ == session_id) {
    return std::nullopt;
  }
  return FeedTerms{std::max({newest_.feed_time_ns, heartbeat_time_ns_, stream_.feed_mark.feed_time_ns}),
                   std::max(reset_ns_, kUnboundedOriginNs), source_clock_.get_bound()};
}

void FeedAdmission::follow_stream(std::int64_t update_feed_time_ns, std::int64_t heartbeat_feed_time_ns) noexcept {
  const FeedPosition position = stream_.get_feed_position();
  if (std::exchange(position_.next_sequence, position.next_sequence) != position.next_sequence)
    newest_ = {update_feed_time_ns, position.next_sequence};
  heartbeat_time_ns_ = std::max(heartbeat_time_ns_, heartbeat_feed_time_ns);
  if (stream_.origin_time_ns <= times_.origin_ns) return;
  times_ = {std::max(times_.arrival_ns, stream_.origin_time_ns), stream_.origin_time_ns};
  ++timed_call_count_;
}

void FeedAdmission::record_arrival(const FeedBatch& batch, std::int64_t now_ns) noexcept {
  measure_times(batch, now_ns);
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
  return is_empty(position_) ? FeedMark{std::max(empty_time_ns, heartbeat_time_ns_), 1} : mark;
}

inline PublishResult FeedAdmission::validate_call(const FeedBatch& call, std::int64_t now_ns) const noexcept {
  if (call.first_sequence == 0 || call.first_sequence >= kMaxSequence - call.updates.size()) {
    return PublishResult::kInvalidSequence;
  }
  if (!is_valid_arrival_time(call.arrival_time_ns, now_ns)) return PublishResult::kInvalidArrivalTime;
  // A session that is under way does not depend on the wall clock.
  const auto session_id = static_cast<std::uint64_t>(call.session_start_ns);
  if (is_private_session(session_id)) {
    if (has_standby_ && !call.updates.empty() && counts_from_arrival(call.session_start_ns))
      return PublishResult::kUnorderedFeed;
  } else if (session_id == 0 || (session_id != position_.session_id && !is_stream_in(session_id) &&
                                 !is_possible_session_start(call.session_start_ns, clocks_.get_wall_time_ns(),
                                                            static_cast<std::int64_t>(stream_.feed_session_id)))) {
    return PublishResult::kInvalidSessionStart;
  }
  // The live feed's decoder has checked a time before the session start.
  const std::int64_t min_time_ns = is_feed_shared_ ? 0 : std::max<std::int64_t>(call.session_start_ns, 0);
  const bool is_valid_time = call.feed_time_ns >= min_time_ns && call.feed_time_ns < kMaxFeedTimeNs;
  return is_valid_time || call.feed_time_ns == kNoFeedTime ? PublishResult::kAccepted : PublishResult::kInvalidFeedTime;
}

inline PublishResult FeedAdmission::enter_position(const FeedBatch& call, std::uint64_t end_sequence,
                                                   std::int64_t now_ns) noexcept {
  const FeedPosition first{static_cast<std::uint64_t>(call.session_start_ns), call.first_sequence};
  const bool is_private = is_private_session(first.session_id);
  if (first.session_id != position_.session_id) [[unlikely]] {
    const bool is_repeat = call.feed_time_ns <= repeat_time_ns_ && is_earlier(first, position_before_reset_) &&
                           first.session_id == position_before_reset_.session_id;
    if ((call.arrival_time_ns < reset_ns_ || is_repeat) && !is_private) return PublishResult::kOutOfSequence;
    const FeedPosition end{first.session_id, end_sequence};
    if (is_earlier(end, position_) || (!is_empty(end) && !is_stream_in(first.session_id) &&
                                       !StateVersion{generation_, end}.may_replace(stream_.get_version()))) {
      counters_[Counter::kFeedMessagesIgnored].add();
      return PublishResult::kSupersededSession;
    }
    enter_session(first, now_ns);
  }
  const FeedMark own{call.feed_time_ns, end_sequence};
  const bool precedes_heartbeat = end_sequence > position_.next_sequence && heartbeat_time_ns_ > call.feed_time_ns;
  has_conflict_ =
      has_conflict() || (end_sequence != call.first_sequence && !is_private &&
                         (precedes_heartbeat || contradicts(newest_, call.first_sequence, own, 0) ||
                          contradicts_stream(call.first_sequence, own) || contradicts_snapshot(call, now_ns)));
  if (has_conflict_) [[unlikely]]
    return PublishResult::kFeedConflict;
  if (first.next_sequence > position_.next_sequence) [[unlikely]] {
    position_ = first;
    sink_.apply_gap(first.next_sequence, true, now_ns);
  }
  if (first.session_id == refused_session_id_ || (has_pending_loss_ && !is_private)) [[unlikely]] {
    refused_session_id_ = 0;
    if (std::exchange(has_pending_loss_, false)) static_cast<void>(number_stated_loss());
    report_refusal(first.session_id, now_ns);
  }
  return PublishResult::kAccepted;
}

void FeedAdmission::enter_session(const FeedPosition& position, std::int64_t now_ns) noexcept {
  // An earlier session can replace one that has had no message, which then returns with its first.
  if (has_loss_ && is_empty(position_) && position.session_id != 0 && !has_pending_loss_)
    refused_session_id_ = position_.session_id;
  position_ = position;
  held_jump_.clear();
  has_snapshot_start_ = has_conflict_ = has_loss_ = false;
  oldest_ = newest_ = {};
  snapshot_sequence_ = 0;
  stated_losses_.clear();
  snapshot_loss_ = {};
  reported_sequence_ = 0;
  heartbeat_time_ns_ = excess_delay_ns_ = 0;
  times_ = {};
  sink_.start_session(now_ns);
}

inline bool FeedAdmission::contradicts_stream(std::uint64_t first_sequence, const FeedMark& own) const noexcept {
  const FeedMark& mark = stream_.feed_mark;
  if (!is_stream_in(position_.session_id) || is_private_session(position_.session_id)) return false;
  if (mark.is_conflict()) return true;
  if (!contradicts(mark, first_sequence, own, is_feed_shared_ ? 0 : kFeedTimeJitterNs)) [[likely]]
    return false;
  const std::int64_t first_time_ns = newest_.next_sequence == 0 ? own.feed_time_ns : oldest_.feed_time_ns;
  return !has_snapshot_start_ || own.feed_time_ns > mark.feed_time_ns ||
         mark.feed_time_ns - first_time_ns > kSnapshotJitterNs;
}

// A snapshot has no feed time, but the source had sent its messages before the handler loaded it. The message's age is
// by the present wall clock, so a step of that clock since the load has no effect.
inline bool FeedAdmission::contradicts_snapshot(const FeedBatch& call, std::int64_t now_ns) const noexcept {
  if (call.first_sequence >= snapshot_sequence_ || config_.feed_clock != FeedClock::kDeclared) [[likely]]
    return false;
  const std::int64_t max_age_ns = clocks_.get_wall_time_ns() + config_.max_clock_error_ns - call.feed_time_ns;
  return max_age_ns >= 0 && now_ns - max_age_ns > snapshot_load_ns_ + kSnapshotJitterNs;
}

bool FeedAdmission::is_confirmed_by_stream(const FeedPosition& position) const noexcept {
  return is_stream_in(position.session_id) && position.next_sequence == stream_.get_feed_position().next_sequence;
}

// `call` has a feed time, unless it counts from its arrival.
inline void FeedAdmission::measure_times(const FeedBatch& call, std::int64_t now_ns) noexcept {
  const std::int64_t arrival_ns = std::min(call.arrival_time_ns, now_ns);
  std::int64_t origin_ns = counts_from_arrival(call.session_start_ns)
                               ? arrival_ns
                               : std::min(arrival_ns, source_clock_.get_earliest_arrival_ns(position_.session_id,
                                                                                            call.feed_time_ns, now_ns));
  // After a reset, only a state that is later than everything before the reset is fresh.
  if (origin_ns < reset_ns_ && !counts_from_arrival(call.session_start_ns)) origin_ns = kUnboundedOriginNs;
  // A message is no older than its predecessor.
  times_ = {std::max(times_.arrival_ns, arrival_ns), std::max(times_.origin_ns, origin_ns)};
  excess_delay_ns_ = std::max<std::int64_t>(arrival_ns - times_.origin_ns, 0);
  ++timed_call_count_;
}

}  // namespace furlong
