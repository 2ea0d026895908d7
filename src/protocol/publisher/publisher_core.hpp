#pragma once

#include "metrics/standby_readiness.hpp"
#include "protocol/publisher/feed_admission.hpp"
#include "protocol/publisher/isolation_monitor.hpp"
#include "protocol/publisher/parallel_session.hpp"
#include "protocol/publisher/repeated_loss.hpp"
#include "protocol/publisher/stream_monitor.hpp"
#include "protocol/receiver/receiver.hpp"

namespace furlong {

// The publishing thread's state machine: it gives the admitted feed to the segment or to a StandbyState, as its role
// says, and changes the role.
//
// Its transport is the Port::kWriter socket. As a standby it needs the Receiver's three sockets and regular polls, also
// between publish calls. While active it needs only the Port::kWriter socket and a poll about once a millisecond;
// leave the groups then, and discard their queues before they are used again.
class PublisherCore final : private FeedSink {
 public:
  struct Options {
    std::function<std::int64_t()> get_time_ns;
    std::function<std::int64_t()> get_wall_time_ns;
    std::uint64_t first_sequence = 1;  // Of each feed session.
    bool is_feed_shared = false;       // Every publisher gets the same updates, as from a UDP feed.
    bool is_replay = false;            // The feed is a file or the generator.
    // The segment is new, or its last writer stopped cleanly. A replay then starts again, unless other hosts show
    // that the stream did not stop cleanly.
    bool is_new_run = false;
  };

  PublisherCore(const HostContext& context, SegmentWriter& writer, Options options, std::int64_t now_ns);

  [[nodiscard]] FeedAdmission& get_admission() noexcept { return admission_; }
  void on_datagrams(const DatagramBatch& batch, const Endpoint& source, std::int64_t now_ns) noexcept;
  bool on_live_socket_drained(std::int64_t now_ns) noexcept {
    return role_ == Role::kFollowing && receiver_.on_live_socket_drained(now_ns);
  }
  bool write_held_updates(std::int64_t now_ns) noexcept {
    return role_ == Role::kFollowing && receiver_.write_held_updates(now_ns);
  }
  void poll(std::int64_t now_ns) noexcept;
  bool advance_table() noexcept { return !is_active() && standby_.advance_table(); }
  // The request expires after a second, unless is_persistent.
  void request_handover(std::int64_t now_ns, bool is_persistent = false) noexcept;
  // Tells the hosts that the stream ends cleanly. It must be the last call.
  void announce_stop() noexcept;
  // Starts an empty epoch that makes every publisher, host and reader forget its feed position.
  void reset_feed(std::int64_t now_ns) noexcept;

  [[nodiscard]] bool is_active() const noexcept { return role_ >= Role::kActive; }
  // True while it knows of a stated loss for which the stream has no feed gap.
  [[nodiscard]] bool has_unpublished_loss() const noexcept;
  // As of the last poll.
  [[nodiscard]] StandbyReadiness get_readiness() const noexcept { return readiness_; }
  [[nodiscard]] bool is_ready() const noexcept { return readiness_ == StandbyReadiness::kReady; }
  // A sole publisher becomes active at its first feed message. Before that it asks the recovery servers for the last
  // epoch and its state: poll until this is false, before the first publish.
  [[nodiscard]] bool is_listening(std::int64_t now_ns) const noexcept {
    return is_sole_ && ((is_replay_ && probe_round_count_ != 0) || now_ns < min_listening_end_ns_ ||
                        (now_ns < listening_end_ns_ && !receiver_.is_synchronized()));
  }
  // The constructor calls it. Call it again before the first poll if allocations have taken time since now_ns was read.
  void start_listening(std::int64_t now_ns) noexcept;
  // False for good once its host list has had another publisher, or one that it omits has proved to run.
  [[nodiscard]] bool is_sole() const noexcept { return is_sole_; }
  void on_hosts_changed(std::int64_t now_ns) noexcept;
  // True while accepted messages wait for a standby to supply the ones before them, which takes at most 50 ms.
  [[nodiscard]] bool is_holding_gap() const noexcept { return role_ == Role::kHoldingGap; }
  // The feed sequence that a standby's replay must reach before it continues the stream, or 0.
  [[nodiscard]] std::uint64_t get_resume_sequence() const noexcept { return parallel_session_.get_resume_sequence(); }
  [[nodiscard]] const Receiver& get_receiver() const noexcept { return receiver_; }

 private:
  enum class Role : std::uint8_t {
    kFollowing,     // A Receiver writes the segment, and the feed goes to standby_.
    kAwaitingFeed,  // A takeover is due, so the segment stays where it is until the feed has reached it.
    kActive,        // The feed goes to the segment.
    kHoldingGap,    // It goes to standby_, while a standby has the chance to continue without the feed gap.
    kCatchingUp,    // It goes to standby_, because it has updates that may be older than the stream that it replaced.
  };

  struct HeldGap {
    std::uint64_t next_sequence = 0;  // 0 if it holds a restatement, and no gap.
    std::uint64_t next_index = 0;     // In the retained feed.
  };

  void start_session(std::int64_t now_ns) noexcept override;
  void apply_gap(std::uint64_t next_sequence, std::int64_t now_ns) noexcept override;
  void apply_stated_loss(std::uint64_t next_sequence, std::int64_t now_ns) noexcept override;
  void apply_updates(const UpdateRun& run, std::int64_t origin_time_ns) noexcept override;
  void confirm_position(std::uint64_t next_sequence, const FeedTimes& times) noexcept override;
  // True if the segment has every admitted update, except during a held gap.
  [[nodiscard]] bool is_writing_feed() const noexcept { return is_active() && role_ != Role::kCatchingUp; }
  void write_heartbeat(std::int64_t origin_time_ns) noexcept;
  void lower_origin_time(std::int64_t origin_time_ns) noexcept;
  void write_feed_mark() noexcept;
  void write_gap(std::uint64_t next_sequence, const StatedLoss& loss) noexcept;
  [[nodiscard]] bool ends_with_gap(std::uint64_t next_sequence) const noexcept;  // The segment.
  void write_deferred_gap() noexcept;
  void observe_stated_loss(std::int64_t now_ns) noexcept;
  // False if no standby can avoid the gap.
  [[nodiscard]] bool try_hold_gap(std::int64_t now_ns, std::uint64_t loss_flag = kInLossFlag) noexcept;
  // A standby that takes over lacks the restatement, so the hosts that have it could not enter that epoch.
  void hold_restatement_in_handover(const UpdateRun& run) noexcept;
  void release_held_gap() noexcept;
  // Gives its table a feed gap if the feed has reached the session's stated loss, and the table does not cover it.
  void enforce_stated_loss(std::int64_t now_ns) noexcept;
  void announce_stated_loss(std::int64_t now_ns) noexcept;  // If the stream lacks it.

  void on_message(const Message& message, std::int64_t now_ns) noexcept;
  void probe_host(std::uint32_t host_index) noexcept;  // Asks its writer for a status.
  void poll_active(const FeedTimes& times, std::int64_t now_ns) noexcept;
  [[nodiscard]] std::uint64_t get_origin_flags(std::int64_t now_ns) const noexcept {
    return kOriginFlag | (!is_sole_ && isolation_.is_isolated(now_ns) ? kUnfollowedFlag : 0);
  }
  // Adopts highest_reset_ms_ if it is new, and forgets the session if that started before it.
  void follow_reset(std::int64_t now_ns) noexcept;
  void apply_reset(bool is_state_void, std::int64_t now_ns) noexcept;
  // Replaces an epoch that has just displaced its own.
  void reclaim_stream(std::int64_t now_ns) noexcept;
  // True if its sequenced feed is in a later session than the segment, which no publisher can then continue.
  [[nodiscard]] bool has_next_session() const noexcept {
    const std::uint64_t session_id = admission_.get_position().session_id;
    return !is_private_session(session_id) && session_id > writer_.get_state().feed_session_id;
  }
  void poll_standby(std::int64_t now_ns) noexcept;
  [[nodiscard]] bool is_below_floor() const noexcept {
    return !admission_.get_version().may_replace(writer_.get_state().get_version());
  }
  void measure_feed_lag(std::int64_t now_ns) noexcept;
  [[nodiscard]] StandbyStatus get_standby_status(std::int64_t now_ns) const noexcept;
  [[nodiscard]] StandbyReadiness measure_readiness(const StandbyStatus& status, const StreamHealth& health,
                                                   const Candidate& candidate) const noexcept;

  // False if its feed has yet to reach the state that its host has had.
  bool try_take_over(std::int64_t now_ns, TakeoverReason reason = TakeoverReason::kSilence) noexcept;
  [[nodiscard]] std::uint64_t get_next_epoch_counter() const noexcept;
  void allocate_epoch() noexcept;  // Into highest_epoch_.
  // is_own_stream: it has been active since the segment's epoch began.
  void continue_segment(std::int64_t first_origin_time_ns, std::int64_t clock_shift_ns,
                        bool is_own_stream = false) noexcept;
  void start_epoch(std::int64_t now_ns, bool may_continue = true) noexcept;
  void step_down(std::int64_t now_ns) noexcept;
  void set_role(Role role) noexcept;
  void set_readiness(StandbyReadiness readiness) noexcept;

  HostContext context_;
  SegmentWriter& writer_;
  PublisherClocks clocks_;
  MessageDecoder decoder_;
  Receiver receiver_;
  StreamMonitor monitor_;
  StandbyState standby_;
  ParallelSession parallel_session_;
  FeedAdmission admission_;
  RepeatedLosses repeated_losses_;
  bool has_had_session_ = false;  // A sequenced one.
  StatedLoss restatement_loss_;   // The waiting restatements are later than it.
  // Its handler stated a loss before this session's first message. An earlier session can interrupt an empty one.
  std::optional<std::uint64_t> empty_loss_session_id_;
  bool is_sole_ = context_.config.count_publishers() == 1;
  std::int64_t heartbeat_interval_ns_ = std::min(context_.config.max_age_ns / 8, kMillisecondNs);

  Role role_ = Role::kFollowing;
  StandbyReadiness readiness_ = StandbyReadiness::kNoStream;
  Epoch highest_epoch_ = writer_.get_state().epoch;  // At least that of the segment, and that of the receiver.
  std::uint64_t highest_reset_ms_ = writer_.get_state().times.reset_ms;
  bool is_replay_;
  std::int64_t start_ns_ = kNoTimeNs;  // Of the listening.
  std::int64_t listening_end_ns_ = kNoTimeNs;
  std::int64_t min_listening_end_ns_ = kNoTimeNs;  // Even if it has the stream earlier.
  std::int64_t next_host_probe_ns_ = kNoTimeNs;
  std::uint32_t probe_round_count_ = 0;  // Remaining. A replay waits for them, to learn its position.
  std::int64_t handover_start_ns_ = kNoTimeNs;
  std::int64_t handover_end_ns_ = kNoTimeNs;
  std::int64_t gap_hold_start_ns_ = kNoTimeNs;
  std::vector<HeldGap> held_gaps_;  // Of Role::kHoldingGap. Empty if it holds the start of a session.
  // The segment ends with a feed gap, and gets one more for a series of losses when that ends, or before any update.
  bool has_deferred_gap_ = false;
  std::int64_t next_maintenance_ns_ = kNoTimeNs;
  std::int64_t next_table_read_ns_ = kNoTimeNs;
  std::int64_t next_loss_announcement_ns_ = kNoTimeNs;
  FeedTimes polled_times_;  // At the last poll_active.

  TakeoverReason takeover_reason_ = TakeoverReason::kSilence;  // Of its last epoch.
  std::uint32_t backoff_level_ = 0;
  std::uint32_t previous_backoff_level_ = 0;  // Before the last displacement.
  std::int64_t displacement_ns_ = kNoTimeNs;
  IsolationMonitor isolation_{context_};
  LagMeter feed_lag_;
  LagMeter heartbeat_lag_;  // Progress is the time of the last message or heartbeat, on the active publisher's clock.

  ClockEstimator clock_shift_;  // Bounds (the clock of the segment's epoch - the local clock).
  Epoch clock_shift_epoch_;
};

}  // namespace furlong
