#pragma once

#include <array>
#include <cstdint>

#include "furlong/feed_message.hpp"
#include "metrics/counters.hpp"
#include "protocol/publisher/feed_delay.hpp"
#include "protocol/publisher/feed_sink.hpp"
#include "protocol/publisher/held_jump.hpp"
#include "protocol/publisher/pending_restatements.hpp"

namespace furlong {

inline PublishResult check_update(const Update& update, const ClusterConfig& config) noexcept {
  const bool is_unconfigured = is_user_kind(update.kind) && get_user_kind_index(update.kind) >= config.user_kind_count;
  const bool is_internal = update.kind == UpdateKind::kInvalidation && (update.flags & detail::kBySymbolFlag) != 0;
  return is_unconfigured || is_internal ? PublishResult::kInvalidKind : validate_update(update, config.max_instruments);
}

// The lead allows for a handler that converts its times from another clock.
[[nodiscard]] inline bool is_valid_arrival_time(std::int64_t arrival_time_ns, std::int64_t now_ns) noexcept {
  return arrival_time_ns <= now_ns + 100 * kMicrosecondNs && arrival_time_ns > -kMaxTimeNs;
}

// The one place that checks what a feed states, for every kind of feed. It keeps no history.
// docs/feeds.md has the rules, and journal/feed-order.md the reasons.
class FeedAdmission {
 public:
  // `stream` is the state of the host's segment. All arguments must outlive this object.
  FeedAdmission(const ClusterConfig& config, const PublisherClocks& clocks, const StreamState& stream,
                Counters& counters, FeedSink& sink, bool is_feed_shared = false);

  // An arrival time shortly after now_ns is lowered to it, and a later one is refused.
  PublishResult admit_message(const FeedMessage& message, std::int64_t now_ns) noexcept;
  PublishResult admit_batch(const FeedBatch& batch, std::int64_t now_ns) noexcept;
  PublishResult admit_heartbeat(const FeedHeartbeat& heartbeat, std::int64_t now_ns) noexcept;
  PublishResult admit_restatement(const FeedRestatement& restatement, std::int64_t now_ns) noexcept;
  // A feed gap without missing sequences. Before the first session, it waits for that.
  void report_loss(std::int64_t now_ns) noexcept;
  // For another handler's loss at next_sequence, which the waiting restatements up to there may precede.
  void discard_restatements(std::uint64_t next_sequence) noexcept;
  // Stops waiting for the call that would confirm a far jump in the sequence.
  void publish_held_jump(std::int64_t now_ns) noexcept;
  void forget_best_delay() noexcept;  // For an operator's statement that the source's clock went back.
  // A probe from before the session may have waited at an idle sender, which would count as a round trip.
  void add_clock_sample(const SourceClockSample& sample) noexcept {
    if (static_cast<std::uint64_t>(sample.session_start_ns) == position_.session_id &&
        sample.probe_time_ns >= entry_ns_) {
      delay_.add_clock_sample(sample);
    }
  }
  // `mark` is of any host's state, which no reset has voided. Its best delay counts if no other publisher's stream can
  // supply that, or if it follows a forget_best_delay that this publisher has missed.
  void add_reported_mark(std::uint64_t session_id, const StateTimes& times, const FeedMark& mark) noexcept;
  // Streams that started before reset_ms count no more. If its own state did too, reset() must follow.
  void set_reset_time(std::uint64_t reset_ms) noexcept {
    state_times_ = {reset_ms, std::max(state_times_.start_ms, reset_ms)};
  }
  // By the wall clock as it was when the session was entered, or as it is now.
  [[nodiscard]] bool has_started_before(std::uint64_t time_ms, std::int64_t now_ns) const noexcept {
    return std::min(state_times_.start_ms, to_epoch_time_ms(clocks_.get_wall_time_ns() - (now_ns - entry_ns_))) <
           time_ms;
  }
  // Forgets the session. Messages that arrived before now_ns count no more.
  void reset(std::int64_t now_ns) noexcept;
  // By 1 ns. Returns the new time.
  std::int64_t increment_origin_time() noexcept {
    ++proven_origin_ns_;
    return ++times_.origin_ns;
  }

  // Its session_id is 0 before the first message.
  [[nodiscard]] const FeedPosition& get_position() const noexcept { return position_; }
  [[nodiscard]] StateVersion get_version() const noexcept { return {state_times_, position_, has_restatement_}; }
  [[nodiscard]] std::uint64_t get_reset_count() const noexcept { return reset_count_; }  // Calls of reset().
  [[nodiscard]] const FeedTimes& get_times() const noexcept { return times_; }
  // The origin time without the untimed heartbeats. It never decreases in a session.
  [[nodiscard]] std::int64_t get_proven_origin_ns() const noexcept { return proven_origin_ns_; }
  [[nodiscard]] std::int64_t get_excess_delay_ns() const noexcept { return excess_delay_ns_; }
  [[nodiscard]] bool has_conflict() const noexcept;
  [[nodiscard]] bool has_messages() const noexcept { return newest_.next_sequence != 0; }  // Of its session.
  // For the stream of an active publisher, which has every admitted update.
  [[nodiscard]] FeedMark make_mark() const noexcept;

 private:
  struct ReportedMark {
    std::uint64_t session_id = 0;
    StateTimes times;
    FeedMark mark;
  };

  [[nodiscard]] std::uint64_t get_sequenced_session_id() const noexcept {  // Or 0.
    return is_private_session(position_.session_id) ? 0 : position_.session_id;
  }
  [[nodiscard]] bool is_stream_in(std::uint64_t session_id) const noexcept {
    return stream_.is_in_session(session_id, state_times_);
  }
  [[nodiscard]] StateTimes make_state_times(std::uint64_t reset_ms, std::int64_t age_ns) const noexcept {
    return {reset_ms, std::max(reset_ms, to_epoch_time_ms(clocks_.get_wall_time_ns() - age_ns))};
  }
  [[nodiscard]] PublishResult validate_call(const FeedBatch& call, std::int64_t now_ns) const noexcept;
  // Checks the messages [call.first_sequence, end_sequence), and moves the position to the first of them if that is
  // ahead. Nothing may be published after another result than kAccepted.
  [[nodiscard]] PublishResult enter_position(const FeedBatch& call, std::uint64_t end_sequence,
                                             std::int64_t now_ns) noexcept;
  void enter_session(const FeedPosition& position, std::int64_t arrival_ns, std::int64_t now_ns) noexcept;
  [[nodiscard]] bool contradicts_stream(std::uint64_t first_sequence, const FeedMark& own) const noexcept;
  // A session without a message replaces its own only if a waiting restatement, or the stream, has instruments there.
  [[nodiscard]] bool is_behind_own_position(const FeedPosition& position) const noexcept;
  [[nodiscard]] bool is_confirmed_by_stream(const FeedPosition& position) const noexcept;
  PublishResult admit_numbered(const FeedBatch& call, std::uint64_t message_count, std::int64_t now_ns) noexcept;
  PublishResult publish_numbered(const FeedBatch& call, std::uint64_t message_count, std::int64_t now_ns) noexcept;
  [[nodiscard]] bool is_implausible_jump(const FeedBatch& call) const noexcept;
  // Publishes the held call if `call` follows it, and refuses it if `call` has a lower sequence and a later feed time.
  // False if it is still held, and `call` is therefore a repeat.
  [[nodiscard]] bool resolve_held_jump(const FeedBatch& call, std::int64_t now_ns) noexcept;
  void follow_late_message(std::int64_t arrival_ns) noexcept;
  [[nodiscard]] bool confirm_jump(const FeedPosition& position, std::int64_t arrival_ns) noexcept;
  [[nodiscard]] bool is_awaiting_message(const FeedPosition& position) const noexcept;
  PublishResult publish_restated(std::span<const Update> updates, std::int64_t now_ns) noexcept;
  bool publish_pending_restatements(std::int64_t now_ns) noexcept;  // Returns whether the position had any.
  // If a loss may be of the next session, discards that one's restatements and stores its id in session_id.
  void extend_loss_to_next_session(std::uint64_t& session_id) noexcept;
  void report_forwarded_gap(std::span<const Update> updates, std::int64_t now_ns) noexcept;
  void report_refusal(std::uint64_t session_id, std::int64_t now_ns) noexcept;
  void measure_times(const FeedBatch& call, std::int64_t now_ns) noexcept;
  PublishResult publish_run(const UpdateRun& run) noexcept;

  const ClusterConfig& config_;
  const PublisherClocks& clocks_;
  const StreamState& stream_;
  Counters& counters_;
  FeedSink& sink_;
  FeedDelay delay_;
  PendingRestatements pending_restatements_;
  HeldJump held_jump_;
  bool is_feed_shared_;
  std::int64_t mark_tolerance_ns_;  // Another handler's running maximum can differ by the jitter of the source's times.

  FeedPosition position_;
  FeedPosition position_before_reset_;
  ReportedMark reported_;  // Of the latest session that it has yet to enter.
  FeedMark newest_;        // Only its feed_time_ns and next_sequence: the newest admitted message.
  FeedMark oldest_;        // The same for the first one of the session.
  std::int64_t message_arrival_ns_ = kNoTimeNs;  // Of the newest one.
  std::int64_t heartbeat_time_ns_ = 0;  // The latest feed time of an accepted heartbeat, less max_feed_delay_ns.
  FeedPosition jump_position_;          // Of the heartbeats since jump_start_ns_.
  std::int64_t jump_start_ns_ = 0;
  FeedTimes times_;
  std::int64_t proven_origin_ns_ = kNoTimeNs;
  std::int64_t late_heartbeat_ns_ = kNoTimeNs;     // When a message last showed that an untimed heartbeat was late.
  std::int64_t lasting_delay_end_ns_ = kNoTimeNs;  // Late messages since then extend it.
  std::int64_t excess_delay_ns_ = 0;
  bool is_delay_repeated_ = false;
  bool has_conflict_ = false;
  bool has_snapshot_start_ = false;       // A restatement preceded the first message, in a session that was under way.
  bool has_restatement_ = false;          // In this session.
  bool has_stated_loss_ = false;          // Since the newest message.
  bool has_pending_loss_ = false;         // report_loss preceded the first session.
  std::uint64_t refused_session_id_ = 0;  // A session that lost a call before it was entered.
  std::uint64_t next_session_id_ = 0;     // Of the last call for a later session, which came at next_session_ns_.
  std::int64_t next_session_ns_ = kNoTimeNs;
  std::uint64_t lossy_session_id_ = 0;       // A session that had a stated loss before it was entered.
  std::uint64_t incomplete_session_id_ = 0;  // The same for another handler's loss, which may have preceded it.
  StateTimes state_times_;
  std::int64_t entry_ns_ = clocks_.get_time_ns();  // The local time of state_times_.start_ms.
  std::uint64_t reset_count_ = 0;
  std::int64_t reset_ns_ = kNoTimeNs;
  std::array<Update, 64> copies_;  // Scratch space of publish_run.
};

}  // namespace furlong
