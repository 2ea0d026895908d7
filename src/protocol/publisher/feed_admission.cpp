#include "protocol/publisher/feed_admission.hpp"

#include <algorithm>
#include <utility>

#include "furlong/instrument_state.hpp"
#include "protocol/receiver/feed_floor.hpp"

namespace furlong {
namespace {

using Match = FeedHistory::Match;

// Allows for a handler that converts its times from another clock.
constexpr std::int64_t kMaxArrivalLeadNs = 100 * kMicrosecondNs;
constexpr std::uint64_t kMaxOutlierUpdateCount = 256;  // What a datagram of 9000 bytes holds.

PublishResult check_update(const Update& update, const FeedLimits& limits) noexcept {
  const bool is_unconfigured = is_user_kind(update.kind) && get_user_kind_index(update.kind) >= limits.user_kind_count;
  return is_unconfigured ? PublishResult::kInvalidKind : validate_update(update, limits.max_instruments);
}

[[nodiscard]] inline bool is_valid(const Update& update, const FeedLimits& limits) noexcept {
  const bool is_price = update.kind == UpdateKind::kQuote || update.kind == UpdateKind::kTrade;
  if (is_price && update.instrument_id < limits.max_instruments) [[likely]]
    return true;
  return check_update(update, limits) == PublishResult::kAccepted;
}

[[nodiscard]] inline std::size_t count_valid_prefix(std::span<const Update> updates,
                                                    const FeedLimits& limits) noexcept {
  std::size_t count = 0;
  while (count != updates.size() && is_valid(updates[count], limits)) ++count;
  return count;
}

// The update that takes the sequence of an invalid one, and invalidates what that could have changed.
[[nodiscard]] Update make_replacement(const Update& update, const FeedLimits& limits) noexcept {
  // Bytes after a symbol's NUL leave no doubt about what was meant.
  const std::optional<Symbol> symbol =
      update.kind == UpdateKind::kDefinition ? Symbol::parse(update.symbol.get_text()) : std::nullopt;
  if (symbol && update.instrument_id < limits.max_instruments) {
    Update definition = update;
    definition.symbol = *symbol;
    return definition;
  }
  if (update.instrument_id < limits.max_instruments && !is_user_kind(update.kind)) {
    return make_invalidation(update.instrument_id, update.source_time_ns,
                             update.kind == UpdateKind::kStatus ? kStatusValid : kAllFieldsValid);
  }
  // No state has that id or kind, but the symbol of a definition may be moving there.
  Update replacement = make_invalidation(0, update.source_time_ns, 0);
  if (symbol) {
    replacement.flags |= detail::kBySymbolFlag;
    replacement.symbol = *symbol;
  }
  return replacement;
}

[[nodiscard]] std::uint64_t get_end_sequence(const FeedBatch& message) noexcept {
  return message.first_sequence + message.updates.size();
}

[[nodiscard]] bool is_past(std::int64_t arrival_time_ns, std::int64_t now_ns) noexcept {
  return arrival_time_ns <= now_ns + kMaxArrivalLeadNs && arrival_time_ns > -kMaxTimeNs;
}

[[nodiscard]] PublishResult validate_header(const FeedBatch& message, std::int64_t now_ns) noexcept {
  if (message.first_sequence == 0 || message.first_sequence >= kMaxSequence - message.updates.size()) {
    return PublishResult::kInvalidSequence;
  }
  return is_past(message.arrival_time_ns, now_ns) ? PublishResult::kAccepted : PublishResult::kInvalidArrivalTime;
}

}  // namespace

FeedAdmission::FeedAdmission(const ClusterConfig& config, Counters& counters, FeedSink& sink)
    : limits_{config.max_instruments, config.user_kind_count},
      max_age_ns_(config.max_age_ns),
      // A live session has several messages in max_age. The minimum outlasts a descheduled sender.
      confirmation_timeout_ns_(std::clamp(config.max_age_ns, 100 * kMillisecondNs, kSecondNs)),
      counters_(counters),
      sink_(sink) {}

PublishResult FeedAdmission::admit_message(const FeedBatch& message, std::int64_t now_ns) noexcept {
  if (const PublishResult result = validate_header(message, now_ns); result != PublishResult::kAccepted) [[unlikely]] {
    counters_[Counter::kUpdatesRejected].add(message.updates.size());
    if (!is_current(message.session_id) || !message.updates.empty() || message.first_sequence != next_sequence_) {
      report_loss();
    }
    return result;
  }
  const std::int64_t origin_time_ns = std::min(message.arrival_time_ns, now_ns);
  const bool is_next = is_current(message.session_id) && message.first_sequence == next_sequence_;
  if (is_next && is_last_message_published_) [[likely]] {
    return publish_updates(message.updates, origin_time_ns);
  }
  is_last_message_published_ = false;
  const FeedBatch timed{message.session_id, message.first_sequence, origin_time_ns, message.updates};
  if (completes_opening(timed)) return follow_message(timed);
  if (is_next) return publish_message(timed);
  if (!is_current(message.session_id)) return admit_other_session(timed);
  return message.first_sequence > next_sequence_ ? admit_jump(timed) : admit_regression(timed);
}

void FeedAdmission::admit_heartbeat(std::int64_t arrival_time_ns, std::int64_t now_ns) noexcept {
  if (has_unpublished_loss_ || !is_past(arrival_time_ns, now_ns)) return;
  const std::int64_t origin_time_ns = std::min(arrival_time_ns, now_ns);
  if (heartbeat_target_ == HeartbeatTarget::kAdmitted) {
    sink_.apply_updates(next_sequence_, {}, origin_time_ns);
  } else if (heartbeat_target_ == HeartbeatTarget::kCandidate) {
    static_cast<void>(
        defer_message({candidate_.get_message().session_id, candidate_.get_end_sequence(), origin_time_ns, {}}));
  }
}

const FeedAdmission::SupersededSession* FeedAdmission::find_superseded(std::uint64_t feed_id) const noexcept {
  for (std::uint64_t age = 1; age <= std::min<std::uint64_t>(superseded_count_, kMaxSupersededCount); ++age) {
    const SupersededSession& session = superseded_[(superseded_count_ - age) % kMaxSupersededCount];
    if (session.feed_id == feed_id) return &session;
  }
  return nullptr;
}

template <typename History>
Match FeedAdmission::compare(const History& history, const FeedBatch& message) const noexcept {
  Match match = Match::kUnknown;
  std::uint64_t sequence = message.first_sequence;
  for (const Update& update : message.updates) {
    const Update published = is_valid(update, limits_) ? update : make_replacement(update, limits_);
    match = std::max(match, history.compare(sequence++, published));
  }
  return match;
}

bool FeedAdmission::continues_opening(const FeedBatch& message) const noexcept {
  return message.first_sequence == 1 || (candidate_.has_opening() && candidate_.is_continued_by(message));
}

bool FeedAdmission::was_heard_from_start(const FeedBatch& message) const noexcept {
  return message.first_sequence == 1 ||
         (candidate_.has_session(message.session_id) && candidate_.was_heard_from_start());
}

bool FeedAdmission::may_be_earlier_session(const FeedBatch& message) const noexcept {
  return session_ && message.session_id < session_->feed_id && !was_heard_from_start(message);
}

// Everything from sequence 1 to the admitted position is a complete state, whether it is a replay or a restart.
bool FeedAdmission::completes_opening(const FeedBatch& message) const noexcept {
  return last_gap_.next_sequence != 0 && is_current(message.session_id) && continues_opening(message) &&
         get_end_sequence(message) >= next_sequence_;
}

// True while the feed sends an opening that there is no history to compare with. A late line is then still in the
// earlier run.
bool FeedAdmission::is_restart_pending(std::int64_t arrival_time_ns) const noexcept {
  return !has_opening_ && session_ && candidate_.has_session(session_->feed_id) && candidate_.has_opening() &&
         arrival_time_ns - candidate_.get_last_arrival_ns() < confirmation_timeout_ns_;
}

// The middle of a session, with nothing to compare, is more often a replayed capture or a late sender than a restart
// whose opening was lost. The exception is a return from one message with a wrong sequence.
std::int64_t FeedAdmission::get_confirmation_timeout_ns(const FeedBatch& message) const noexcept {
  const bool is_after_outlier = next_sequence_ - last_gap_.next_sequence <= kMaxOutlierUpdateCount &&
                                last_gap_.next_sequence != 0 &&
                                message.first_sequence >= last_gap_.first_missing_sequence;
  const bool is_unproven =
      is_current(message.session_id)
          ? message.first_sequence < next_sequence_ && !was_heard_from_start(message) && !is_after_outlier
          : may_be_earlier_session(message) && find_superseded(message.session_id) == nullptr;
  return is_unproven ? FeedFloor::kTimeoutNs : confirmation_timeout_ns_;
}

PublishResult FeedAdmission::admit_other_session(const FeedBatch& message) noexcept {
  const bool has_state = next_sequence_ != 1 || superseded_count_ != 0;
  const bool may_be_outlier =
      message.updates.empty() && message.first_sequence > kMaxPlausibleJump && !candidate_.is_continued_by(message);
  if (!has_state && may_be_outlier) return defer_message(message);
  if (!has_state && !may_be_earlier_session(message)) return follow_message(message);
  // A successor that has had only heartbeats has shown no newer state, so its predecessor may return.
  if (find_superseded(message.session_id) != nullptr) {
    const bool may_return = next_sequence_ == 1 && message.session_id == previous_end_.session_id;
    return may_return ? defer_message(message) : admit_superseded_session(message);
  }
  // A sender that is started by mistake, and stopped before its first update, must not end a live session.
  return message.session_id > session_->feed_id && !message.updates.empty() ? follow_message(message)
                                                                            : defer_message(message);
}

PublishResult FeedAdmission::admit_superseded_session(const FeedBatch& message) noexcept {
  // Another opening under a superseded id is a new session.
  if (continues_opening(message)) {
    const FeedHistory::OpeningSample& opening = find_superseded(message.session_id)->opening;
    const Match match = message.session_id == previous_end_.session_id ? compare(previous_history_, message)
                                                                       : compare(opening, message);
    if (match == Match::kDifferent) return follow_message(message);
    if (opening.is_empty()) return defer_message(message);
    if (heartbeat_target_ != HeartbeatTarget::kCandidate) candidate_.add_message(message);
  }
  // One late duplicate changes nothing, but a handler that keeps getting only these has lost the current session.
  superseded_since_ns_ = superseded_since_ns_.value_or(message.arrival_time_ns);
  if (message.arrival_time_ns - *superseded_since_ns_ > max_age_ns_) heartbeat_target_ = HeartbeatTarget::kNone;
  counters_[Counter::kFeedMessagesIgnored].add();
  return PublishResult::kSupersededSession;
}

PublishResult FeedAdmission::admit_jump(const FeedBatch& message) noexcept {
  const bool may_predate_restart =
      message.session_id == previous_end_.session_id && get_end_sequence(message) <= previous_end_.next_sequence;
  const bool is_suspect = message.updates.empty()
                              ? may_predate_restart || message.first_sequence - next_sequence_ > kMaxPlausibleJump
                              : may_predate_restart && compare(previous_history_, message) == Match::kSame;
  // One that arrived before a published update may be older than it, whatever its sequence says.
  return is_suspect || message.arrival_time_ns < last_origin_time_ns_ ? defer_message(message)
                                                                      : follow_message(message);
}

PublishResult FeedAdmission::admit_regression(const FeedBatch& message) noexcept {
  const Match match = compare(history_, message);
  if (match == Match::kDifferent) {
    const bool may_predate_restart =
        message.session_id == previous_end_.session_id && compare(previous_history_, message) == Match::kSame;
    return may_predate_restart ? defer_message(message) : follow_message(message);
  }
  if (get_end_sequence(message) > next_sequence_) return publish_message(message);
  // A replay from sequence 1 is a repeat while it catches up, and a restart once it idles below the admitted position.
  const bool is_repeat = match == Match::kSame || history_.covers(message.first_sequence);
  if (message.updates.empty() ? continues_opening(message) || !is_repeat : !is_repeat) {
    return defer_message(message);
  }
  if (continues_opening(message)) candidate_.add_message(message);
  return PublishResult::kAccepted;
}

PublishResult FeedAdmission::defer_message(const FeedBatch& message) noexcept {
  const bool is_opening = continues_opening(message);
  // A stray message must not displace the opening of a session that is about to be confirmed.
  const bool is_candidate_protected =
      !is_opening && candidate_.has_opening() && !candidate_.has_session(message.session_id) &&
      message.arrival_time_ns - candidate_.get_last_arrival_ns() < confirmation_timeout_ns_;
  if (!is_candidate_protected) {
    // Isolated messages never add up to the timeout.
    if (message.arrival_time_ns - candidate_.get_last_arrival_ns() > std::max(confirmation_timeout_ns_, max_age_ns_))
      candidate_.restart_timer();
    const bool may_be_outlier = message.updates.empty() && !candidate_.is_continued_by(message);
    candidate_.add_message(message);
    if (!may_be_outlier && candidate_.get_duration_ns() >= get_confirmation_timeout_ns(message))
      return follow_message(message);
    const bool is_new_session =
        is_opening && find_superseded(message.session_id) == nullptr && !is_current(message.session_id);
    heartbeat_target_ = is_new_session ? HeartbeatTarget::kCandidate : HeartbeatTarget::kNone;
  }
  if (is_opening) return PublishResult::kAccepted;
  // After a gap or a late start, the slower line has a few of these.
  if (!is_current(message.session_id) || message.first_sequence > next_sequence_ ||
      candidate_.get_duration_ns() > max_age_ns_) {
    counters_[Counter::kFeedMessagesIgnored].add();
  }
  return PublishResult::kOutOfSequence;
}

PublishResult FeedAdmission::follow_message(const FeedBatch& message) noexcept {
  const FeedBatch retained = candidate_.is_continued_by(message) && candidate_.reconcile_overlap(message)
                                   ? candidate_.get_message()
                                   : FeedBatch{};
  if (!is_current(message.session_id) || message.first_sequence <= next_sequence_ || completes_opening(message)) {
    has_opening_ = was_heard_from_start(message);
    start_session(message.session_id);
  }
  candidate_.clear();
  PublishResult result = PublishResult::kAccepted;
  if (!retained.updates.empty() && retained.first_sequence >= next_sequence_) result = publish_message(retained);
  const bool is_new = get_end_sequence(message) > next_sequence_ || message.first_sequence == next_sequence_;
  return is_new ? publish_message(message) : result;
}

void FeedAdmission::start_session(std::uint64_t feed_id) noexcept {
  if (session_ && next_sequence_ != 1) {
    superseded_[superseded_count_++ % kMaxSupersededCount] = {*session_, FeedHistory::OpeningSample(history_)};
    previous_end_ = {session_->feed_id, next_sequence_};
    std::swap(history_, previous_history_);
  }
  // A session that awaited confirmation started before this one too.
  if (const std::uint64_t other_id = candidate_.get_message().session_id;
      candidate_.has_session(other_id) && other_id != feed_id && !is_current(other_id) && has_opening_ &&
      find_superseded(other_id) == nullptr) {
    superseded_[superseded_count_++ % kMaxSupersededCount] = {{other_id, other_id}, {}};
  }
  const Session* const earlier = find_superseded(feed_id);
  if (earlier != nullptr) counters_[Counter::kFeedRestarts].add();
  session_ = {feed_id, earlier != nullptr ? earlier->published_id + kSessionRestartIncrement : feed_id};
  next_sequence_ = 1;
  has_unpublished_loss_ = false;
  last_gap_ = {};
  history_.clear();
  sink_.start_session(session_->published_id);
}

PublishResult FeedAdmission::publish_message(const FeedBatch& message) noexcept {
  // A session that was under way when it was first heard, and has a lower id, started before the current one.
  if (const std::uint64_t other_id = candidate_.get_message().session_id;
      candidate_.has_session(other_id) && other_id < message.session_id && !candidate_.was_heard_from_start() &&
      find_superseded(other_id) == nullptr && candidate_.get_age_ns() >= confirmation_timeout_ns_) {
    superseded_[superseded_count_++ % kMaxSupersededCount] = {{other_id, other_id}, {}};
  }
  // The opening of another session is kept, because its sender can outlive the current one.
  const bool may_be_late_line = is_restart_pending(message.arrival_time_ns);
  const std::int64_t origin_time_ns =
      may_be_late_line && message.arrival_time_ns - candidate_.get_last_arrival_ns() < max_age_ns_ / 2
          ? candidate_.get_last_arrival_ns() - candidate_.get_age_ns()
          : message.arrival_time_ns;
  if (candidate_.has_session(message.session_id) && !may_be_late_line) candidate_.clear();
  if (!candidate_.has_opening()) candidate_.discard_updates();
  candidate_.restart_timer();
  superseded_since_ns_.reset();
  heartbeat_target_ = HeartbeatTarget::kAdmitted;
  if (has_unpublished_loss_ && get_end_sequence(message) == next_sequence_) return PublishResult::kAccepted;
  has_unpublished_loss_ = false;
  is_last_message_published_ = !may_be_late_line;
  if (message.first_sequence > next_sequence_) publish_gap(message.first_sequence, origin_time_ns);
  return publish_updates(message.updates.subspan(next_sequence_ - message.first_sequence), origin_time_ns);
}

inline PublishResult FeedAdmission::publish_updates(std::span<const Update> updates,
                                                    std::int64_t origin_time_ns) noexcept {
  if (count_valid_prefix(updates, limits_) != updates.size()) [[unlikely]] {
    return publish_with_replacements(updates, origin_time_ns);
  }
  publish_valid_updates(updates, origin_time_ns);
  return PublishResult::kAccepted;
}

PublishResult FeedAdmission::publish_with_replacements(std::span<const Update> updates,
                                                       std::int64_t origin_time_ns) noexcept {
  const PublishResult result = check_update(updates[count_valid_prefix(updates, limits_)], limits_);
  while (!updates.empty()) {
    if (const std::size_t valid_count = count_valid_prefix(updates, limits_); valid_count != 0) {
      publish_valid_updates(updates.first(valid_count), origin_time_ns);
      updates = updates.subspan(valid_count);
      continue;
    }
    counters_[Counter::kUpdatesRejected].add();
    if (updates.front().kind == UpdateKind::kFeedGap) {
      publish_gap(next_sequence_ + 1, origin_time_ns);
    } else {
      const Update replacement = make_replacement(updates.front(), limits_);
      publish_valid_updates({&replacement, 1}, origin_time_ns);
    }
    updates = updates.subspan(1);
  }
  return result;
}

inline void FeedAdmission::publish_valid_updates(std::span<const Update> updates,
                                                 std::int64_t origin_time_ns) noexcept {
  const std::uint64_t first_sequence = std::exchange(next_sequence_, next_sequence_ + updates.size());
  sink_.apply_updates(first_sequence, updates, origin_time_ns);
  last_origin_time_ns_ = origin_time_ns;
  history_.record(first_sequence, updates);  // After the sink, so that it adds no latency.
}

void FeedAdmission::publish_gap(std::uint64_t next_sequence, std::int64_t origin_time_ns) noexcept {
  Update update{.kind = UpdateKind::kFeedGap};
  update.payload_words = {std::exchange(next_sequence_, next_sequence), next_sequence, 0};
  last_gap_ = update.feed_gap;
  sink_.apply_gap(update, origin_time_ns);
}

}  // namespace furlong
