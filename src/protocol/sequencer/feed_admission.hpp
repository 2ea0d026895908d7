#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <optional>
#include <vector>

#include "furlong/feed_message.hpp"
#include "metrics/counters.hpp"
#include "protocol/sequencer/feed_sink.hpp"
#include "protocol/sequencer/feed_terms.hpp"
#include "protocol/sequencer/held_jump.hpp"
#include "protocol/sequencer/source_clock.hpp"

namespace furlong {

// True if a sink can take `updates` as they are.
[[nodiscard]] bool are_updates_publishable(std::span<const Update> updates, const ClusterConfig& config) noexcept;

// The one component that checks what a feed states, for every kind of feed. docs/feeds.md has the rules.
//
// Invariant: get_version() never decreases, except that a reset empties the position, and a private session can be
// replaced. Every message below the position has reached the sink, or a feed gap has. The origin time is at most the
// arrival time, and at most the bound that the source's clock gives for the newest feed time.
class FeedAdmission {
 public:
  // `stream` is the state of the host's segment. All arguments must outlive this object.
  FeedAdmission(const ClusterConfig& config, const PublisherClocks& clocks, const StreamState& stream,
                Counters& counters, FeedSink& sink, bool is_feed_shared = false);

  // An arrival time shortly after now_ns is lowered to it, and a later one is refused.
  PublishResult admit_message(const FeedMessage& message, std::int64_t now_ns) noexcept;
  PublishResult admit_batch(const FeedBatch& batch, std::int64_t now_ns) noexcept;
  PublishResult admit_heartbeat(const FeedHeartbeat& heartbeat, std::int64_t now_ns) noexcept;
  PublishResult admit_snapshot(const FeedSnapshot& snapshot, std::int64_t now_ns) noexcept;
  // A feed gap at the present position, and in a sequenced session a new StatedLoss. Before the first session, it waits
  // for that.
  void report_loss(std::int64_t now_ns) noexcept;
  // Takes the stated loss of any table of this session. The sink must then give its own table the feed gap.
  void adopt_coverage(const FeedCoverage& coverage) noexcept;
  // Stops waiting for the call that would confirm a far jump in the sequence.
  void publish_held_jump(std::int64_t now_ns) noexcept;
  void add_clock_sample(const SourceClockSample& sample) noexcept { source_clock_.add_sample(sample); }
  void poll_wall_clock(std::int64_t now_ns) noexcept { source_clock_.poll_wall_clock(now_ns); }
  // Keeps the session, in a higher generation.
  void adopt_generation(std::uint64_t generation) noexcept { generation_ = generation; }
  // Forgets the session. Messages that arrived before now_ns count no more. Nor do repeats if is_adopted, since another
  // host's reset can be older than they are.
  void reset(std::uint64_t generation, std::int64_t now_ns, bool is_adopted = false) noexcept;
  // By 1 ns. Returns the new time.
  std::int64_t increment_origin_time() noexcept {
    return times_.origin_ns = std::max(times_.origin_ns, kUnboundedOriginNs) + 1;
  }

  // For the active publisher of a live feed, whose stream has every admitted update. Empty unless its state is
  // ordinary.
  [[nodiscard]] std::optional<FeedTerms> make_terms() const noexcept;
  // Moves to the position of a stream that has grown under those terms. The times are those of its newest update and
  // heartbeat since, or 0.
  void follow_stream(std::int64_t update_feed_time_ns, std::int64_t heartbeat_feed_time_ns) noexcept;
  // For a batch with updates that met the terms, and that the stream has.
  void record_arrival(const FeedBatch& batch, std::int64_t now_ns) noexcept;

  // Its session_id is 0 before the first message.
  [[nodiscard]] const FeedPosition& get_position() const noexcept { return position_; }
  [[nodiscard]] StateVersion get_version() const noexcept {
    return {generation_, position_, get_reached_loss(position_.next_sequence)};
  }
  [[nodiscard]] std::uint64_t get_reset_count() const noexcept { return reset_count_; }  // Calls of reset().
  // The highest stated loss that a table before the message next_sequence must include.
  [[nodiscard]] StatedLoss get_reached_loss(std::uint64_t next_sequence) const noexcept {
    const auto end = std::ranges::upper_bound(stated_losses_, next_sequence, {}, &StatedLoss::sequence);
    return end != stated_losses_.begin() ? *std::prev(end) : StatedLoss{};
  }
  [[nodiscard]] const FeedTimes& get_times() const noexcept { return times_; }
  // The number of calls that have stated the time of the state.
  [[nodiscard]] std::uint64_t get_timed_call_count() const noexcept { return timed_call_count_; }
  // The age of the last such call when it arrived.
  [[nodiscard]] std::int64_t get_excess_delay_ns() const noexcept { return excess_delay_ns_; }
  // True if its last heartbeat has the stream's position, but was refused since the handler may yet pass the messages.
  [[nodiscard]] bool is_awaiting_messages() const noexcept {
    return heartbeat_position_ != position_ && is_confirmed_by_stream(heartbeat_position_) &&
           heartbeat_position_.session_id != 0;
  }
  [[nodiscard]] bool has_conflict() const noexcept;
  // For the stream of an active publisher, which has every admitted update.
  [[nodiscard]] FeedMark make_mark() const noexcept;

 private:
  [[nodiscard]] bool is_stream_in(std::uint64_t session_id) const noexcept {
    return stream_.is_in_session(session_id, generation_);
  }
  [[nodiscard]] bool counts_from_arrival(std::int64_t session_start_ns) const noexcept {
    return config_.feed_clock == FeedClock::kArrival || is_replay_session(session_start_ns);
  }
  [[nodiscard]] PublishResult validate_call(const FeedBatch& call, std::int64_t now_ns) const noexcept;
  // Checks the messages [call.first_sequence, end_sequence), and moves the position to the first of them if that is
  // ahead. Nothing may be published after another result than kAccepted.
  [[nodiscard]] PublishResult enter_position(const FeedBatch& call, std::uint64_t end_sequence,
                                             std::int64_t now_ns) noexcept;
  void enter_session(const FeedPosition& position, std::int64_t now_ns) noexcept;
  [[nodiscard]] bool contradicts_stream(std::uint64_t first_sequence, const FeedMark& own) const noexcept;
  [[nodiscard]] bool contradicts_snapshot(const FeedBatch& call, std::int64_t now_ns) const noexcept;
  [[nodiscard]] bool is_confirmed_by_stream(const FeedPosition& position) const noexcept;
  PublishResult admit_numbered(const FeedBatch& call, std::uint64_t message_count, std::int64_t now_ns) noexcept;
  PublishResult publish_numbered(const FeedBatch& call, std::uint64_t message_count, std::int64_t now_ns) noexcept;
  // `run` has the updates of one message if is_one_message, and otherwise one for each message.
  void publish_run(const UpdateRun& run, bool is_one_message) noexcept;
  PublishResult publish_invalid_run(UpdateRun run, bool is_one_message, std::int64_t now_ns) noexcept;
  [[nodiscard]] bool is_implausible_jump(const FeedBatch& call) const noexcept;
  // Publishes the held call if `call` follows it, and refuses it if `call` has a lower sequence and a later feed time.
  // False if it is still held, and `call` is therefore a repeat or has become a part of it.
  [[nodiscard]] bool resolve_held_jump(const FeedBatch& call, std::int64_t now_ns) noexcept;
  [[nodiscard]] bool confirm_jump(const FeedPosition& position, std::int64_t arrival_ns) noexcept;
  [[nodiscard]] bool number_stated_loss() noexcept;  // False if the report repeats a known loss.
  void raise_stated_loss(const StatedLoss& stated_loss) noexcept;
  void report_refusal(std::uint64_t session_id, std::int64_t now_ns) noexcept;
  void measure_times(const FeedBatch& call, std::int64_t now_ns) noexcept;

  const ClusterConfig& config_;
  const PublisherClocks& clocks_;
  const StreamState& stream_;
  Counters& counters_;
  FeedSink& sink_;
  SourceClock source_clock_;
  HeldJump held_jump_;
  bool is_feed_shared_;
  bool has_standby_ = config_.count_publishers() > 1;  // At the start. One that a reload adds checks its own feed.

  std::uint64_t generation_ = stream_.feed_generation;
  FeedPosition position_;
  FeedMark newest_;                     // Only its feed_time_ns and next_sequence: the newest admitted message.
  FeedMark oldest_;                     // The same for the first one of the session.
  std::int64_t heartbeat_time_ns_ = 0;  // The latest feed time of an accepted heartbeat.
  // The next_sequence of a snapshot that no message has followed, or 0, and the time of its load.
  std::uint64_t snapshot_sequence_ = 0;
  std::int64_t snapshot_load_ns_ = 0;
  FeedTimes times_;
  std::uint64_t timed_call_count_ = 0;
  std::int64_t excess_delay_ns_ = 0;
  bool has_conflict_ = false;
  bool has_snapshot_start_ = false;       // A snapshot preceded the first message.
  bool has_loss_ = false;                 // A refused call or a reported loss follows the newest message.
  bool has_pending_loss_ = false;         // report_loss preceded the first message of any session.
  std::uint64_t refused_session_id_ = 0;  // A session that lost a call before it was entered.
  FeedPosition heartbeat_position_;       // Of the last one.
  FeedPosition jump_position_;            // Of the heartbeats since jump_start_ns_.
  std::int64_t jump_start_ns_ = 0;
  std::vector<StatedLoss> stated_losses_;  // Ascending: the last that the position has reached, and those ahead of it.
  StatedLoss snapshot_loss_;               // The highest that a snapshot at its own sequence is known to have followed.
  std::uint64_t reported_sequence_ = 0;    // Of this handler's last report_loss.
  FeedPosition position_before_reset_;
  std::int64_t repeat_time_ns_ = -1;  // A message before that position is a repeat unless its feed time is later.
  std::uint64_t reset_count_ = 0;
  std::int64_t reset_ns_ = kNoTimeNs;
  std::array<Update, 64> copies_;  // Scratch space of publish_invalid_run.
};

}  // namespace furlong
