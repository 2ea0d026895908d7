#pragma once

#include "metrics/standby_readiness.hpp"
#include "protocol/failover/isolation_monitor.hpp"
#include "protocol/failover/standby_state.hpp"
#include "protocol/failover/stream_monitor.hpp"
#include "protocol/racing/feed_race.hpp"
#include "protocol/receiver/receiver.hpp"
#include "protocol/sequencer/stated_loss_exchange.hpp"

namespace furlong {

// The publishing thread's state machine: it gives the admitted feed to the segment or to a StandbyState, as its role
// says, and changes the role. find_broken_invariant states its invariants.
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
    RacingWriter* race = nullptr;      // It is the owner in either role.
  };

  PublisherCore(const HostContext& context, SegmentWriter& writer, Options options, std::int64_t now_ns);

  // Call stop_race before anything that admits, if start_race was called.
  [[nodiscard]] FeedAdmission& get_admission() noexcept { return admission_; }
  // While it is active, lets a helper publish with race_feed_batch, if the admission has terms for that.
  void start_race() noexcept;
  // The admission and the segment's state then have everything that a helper has appended.
  void stop_race() noexcept {
    if (race_ != nullptr && race_->is_racing()) [[unlikely]] {
      race_->stop_race();
      follow_race();
    }
  }
  // For an active publisher. False, with the race stopped, if the admission must get the batch.
  [[nodiscard]] bool race_batch(const FeedBatch& batch, std::int64_t now_ns) noexcept;
  void on_datagrams(const DatagramBatch& batch, const Endpoint& source, std::int64_t now_ns) noexcept;
  bool on_live_socket_drained(std::int64_t now_ns) noexcept {
    return role_ == Role::kFollowing && (receiver_.on_live_socket_drained(now_ns) || standby_.advance_table());
  }
  bool write_held_updates(std::int64_t now_ns) noexcept {
    return role_ == Role::kFollowing && receiver_.write_held_updates(now_ns);
  }
  void poll(std::int64_t now_ns) noexcept;
  // Unless `observer` is null, a takeover calls it after each slice of its backlog. It must not call this object.
  void set_backlog_observer(const std::function<void()>* observer) noexcept { standby_.set_write_observer(observer); }
  // The request expires after a second, unless is_persistent.
  void request_handover(std::int64_t now_ns, bool is_persistent = false) noexcept;
  // Tells the hosts that the stream ends cleanly. It must be the last call.
  void announce_stop() noexcept;
  // Starts a higher generation, in which every publisher, host and reader forgets its feed position.
  void start_generation(std::int64_t now_ns) noexcept;
  // The same, with an empty epoch that tells them at once.
  void reset_feed(std::int64_t now_ns) noexcept;

  [[nodiscard]] bool is_active() const noexcept { return role_ >= Role::kActive; }
  // As of the last poll.
  [[nodiscard]] StandbyReadiness get_readiness() const noexcept { return readiness_; }
  [[nodiscard]] bool is_ready() const noexcept { return readiness_ == StandbyReadiness::kReady; }
  // A sole publisher becomes active at its first feed message. Before that it asks the recovery servers for the last
  // epoch and its state: poll until this is false, before the first publish.
  [[nodiscard]] bool is_listening(std::int64_t now_ns) const noexcept {
    return is_sole_ && (probe_round_count_ != 0 || now_ns < min_listening_end_ns_ ||
                        (now_ns < listening_end_ns_ && !receiver_.is_synchronized()));
  }
  // The constructor calls it. Call it again before the first poll if allocations have taken time since now_ns was read.
  void start_listening(std::int64_t now_ns) noexcept;
  // False for good once its host list has had another publisher, or one that it omits has proved to run.
  [[nodiscard]] bool is_sole() const noexcept { return is_sole_; }
  void on_hosts_changed(std::int64_t now_ns) noexcept;
  // True while accepted messages wait for a standby to supply the ones before them, which takes at most 50 ms.
  [[nodiscard]] bool is_holding_gap() const noexcept { return role_ == Role::kHoldingGap; }
  [[nodiscard]] bool needs_snapshot() const noexcept override;
  [[nodiscard]] const Receiver& get_receiver() const noexcept { return receiver_; }
  // Between any two calls, it is empty. Otherwise it describes what does not hold.
  [[nodiscard]] std::string_view find_broken_invariant() const noexcept;

 private:
  enum class Role : std::uint8_t {
    kFollowing,     // A Receiver writes the segment, and the feed goes to standby_.
    kAwaitingFeed,  // A takeover is due, so the segment stays where it is until the feed has reached it.
    kActive,        // The feed goes to the segment.
    kHoldingGap,    // It goes to standby_, while a standby has the chance to continue without the feed gap.
  };

  struct HeldGap {
    std::uint64_t next_sequence = 0;
    std::uint64_t next_index = 0;  // In the retained feed.
  };

  void start_session(std::int64_t now_ns) noexcept override;
  void apply_gap(std::uint64_t next_sequence, bool is_local, std::int64_t now_ns) noexcept override;
  void apply_updates(const UpdateRun& run, std::int64_t origin_time_ns) noexcept override;
  [[nodiscard]] bool can_copy_stream() const noexcept override;
  void load_snapshot(std::span<const Update> updates, std::int64_t now_ns) noexcept override;
  void confirm_position(std::uint64_t next_sequence, const FeedTimes& times) noexcept override;
  void write_heartbeat(std::int64_t origin_time_ns) noexcept;
  void write_feed_mark() noexcept;
  void follow_race() noexcept;
  // A helper's records can be later than a time that was read before they were adopted.
  [[nodiscard]] std::int64_t get_time_after_race_ns(std::int64_t now_ns) const noexcept {
    return race_ != nullptr ? clocks_.get_time_ns() : now_ns;
  }
  void write_gap(std::uint64_t next_sequence, const StatedLoss& stated_loss) noexcept;
  // Of the table that gets the feed.
  [[nodiscard]] const FeedCoverage& get_table_coverage() const noexcept {
    return role_ == Role::kActive ? writer_.get_state().coverage : standby_.get_table_coverage();
  }
  // Makes that table include the highest stated loss that it has reached.
  void follow_stated_loss() noexcept;
  // False if no standby can avoid the gap.
  [[nodiscard]] bool try_hold_gap(std::int64_t now_ns) noexcept;
  void release_held_gap() noexcept;

  void on_message(const Message& message, std::int64_t now_ns) noexcept;
  void probe_host(std::uint32_t host_index) noexcept;  // Asks its writer for a status.
  void poll_active(std::int64_t now_ns) noexcept;
  [[nodiscard]] std::uint64_t diagnose_feed(std::int64_t now_ns) noexcept;  // One of kFeedFaultFlags, or 0.
  [[nodiscard]] bool is_feed_late() const noexcept;  // Its delay leaves too little of max_age for the delivery.
  [[nodiscard]] std::uint64_t get_origin_flags(std::int64_t now_ns) const noexcept {
    return kOriginFlag | (!is_sole_ && isolation_.is_isolated(now_ns) ? kUnfollowedFlag : 0);
  }
  // Adopts highest_generation_ if it is new, and forgets a state that may precede that reset.
  void follow_generation(std::int64_t now_ns) noexcept;
  // Replaces an epoch that has just displaced its own.
  void reclaim_stream(std::int64_t now_ns) noexcept;
  // True if its sequenced feed is in a later session than the segment, which no publisher can then continue.
  [[nodiscard]] bool has_next_session() const noexcept {
    const std::uint64_t session_id = admission_.get_position().session_id;
    return !is_private_session(session_id) && session_id > writer_.get_state().feed_session_id;
  }
  void poll_standby(std::int64_t now_ns) noexcept;
  [[nodiscard]] bool is_feed_behind_segment() const noexcept {
    const StreamState& segment = writer_.get_state();
    return !admission_.get_version().may_replace({segment.feed_generation, segment.get_feed_position()});
  }
  // True if the segment or another host has an earlier replay, which only a new generation may replace.
  [[nodiscard]] bool is_replay_interrupted() const noexcept;
  // When this process first saw the segment's present content.
  std::int64_t observe_segment(std::int64_t now_ns) noexcept;
  void measure_feed_lag(std::int64_t now_ns) noexcept;
  [[nodiscard]] StandbyStatus get_standby_status(std::int64_t now_ns) const noexcept;
  [[nodiscard]] StandbyReadiness measure_readiness(const StandbyStatus& status, const StreamHealth& health,
                                                   const Candidate& candidate) const noexcept;

  // False if its feed has yet to reach the state that its host has had.
  bool try_take_over(std::int64_t now_ns, TakeoverReason reason = TakeoverReason::kSilence) noexcept;
  [[nodiscard]] std::uint64_t get_next_epoch_counter() const noexcept;
  void allocate_epoch() noexcept;  // Into highest_epoch_.
  void continue_segment(std::int64_t first_origin_time_ns, std::int64_t clock_shift_ns) noexcept;
  void start_epoch(std::int64_t now_ns, TakeoverReason reason = TakeoverReason::kNewState) noexcept;
  void step_down(std::int64_t now_ns) noexcept;
  void set_role(Role role) noexcept;
  void set_readiness(StandbyReadiness readiness) noexcept;

  HostContext context_;
  SegmentWriter& writer_;
  RacingWriter* race_;
  PublisherClocks clocks_;
  MessageDecoder decoder_;
  Receiver receiver_;
  StreamMonitor monitor_;
  StandbyState standby_;
  FeedAdmission admission_;
  StatedLossExchange loss_exchange_{context_, writer_.get_state(), admission_};
  bool is_sole_ = context_.config.count_publishers() == 1;
  std::int64_t heartbeat_interval_ns_ = get_heartbeat_interval_ns(context_.config);

  Role role_ = Role::kFollowing;
  StandbyReadiness readiness_ = StandbyReadiness::kNoStream;
  Epoch highest_epoch_ = writer_.get_state().epoch;  // At least that of the segment, and that of the receiver.
  std::uint64_t highest_generation_ = writer_.get_state().feed_generation;
  std::uint64_t first_epoch_counter_ = highest_epoch_.counter;  // The first that it has known, or 0.
  bool is_replay_;
  std::optional<std::uint64_t> replay_generation_;     // The highest in which another host has reported a replay.
  std::pair<Epoch, std::uint64_t> observed_sequence_;  // The segment's, since observation_ns_.
  std::int64_t observation_ns_ = kNoTimeNs;
  std::int64_t start_ns_ = kNoTimeNs;  // Of the listening.
  std::int64_t listening_end_ns_ = kNoTimeNs;
  std::int64_t min_listening_end_ns_ = kNoTimeNs;  // Even if it has the stream earlier.
  std::int64_t next_host_probe_ns_ = kNoTimeNs;
  std::uint32_t probe_round_count_ = 0;  // Remaining. The answers can have a replay or a stated loss.
  std::int64_t handover_end_ns_ = kNoTimeNs;
  std::int64_t gap_hold_start_ns_ = kNoTimeNs;
  std::vector<HeldGap> held_gaps_;  // Of Role::kHoldingGap.
  bool is_holding_table_ = false;  // That hold includes the start of a session or a snapshot, so it ends with an epoch.
  std::int64_t next_maintenance_ns_ = kNoTimeNs;
  std::int64_t next_table_read_ns_ = kNoTimeNs;
  bool has_been_ready_ = false;
  std::int64_t sampled_arrival_ns_ = kNoTimeNs;  // The feed's, at the last poll.
  // At the last poll_active:
  FeedTimes polled_times_;
  std::uint64_t polled_call_count_ = 0;
  std::int64_t poll_ns_ = kNoTimeNs;
  std::int64_t feed_progress_ns_ = kNoTimeNs;  // The first poll that saw that count.

  TakeoverReason takeover_reason_ = TakeoverReason::kSilence;  // Of its last epoch.
  std::uint32_t backoff_level_ = 0;
  std::uint32_t previous_backoff_level_ = 0;  // Before the last displacement.
  std::int64_t displacement_ns_ = kNoTimeNs;
  std::int64_t activation_ns_ = kNoTimeNs;  // Of its last takeover.
  IsolationMonitor isolation_{context_};
  LagMeter feed_lag_;
  LagMeter heartbeat_lag_;                          // Progress is the local time of the last message or heartbeat.
  std::pair<Epoch, std::int64_t> observed_origin_;  // The segment's origin time, since origin_change_ns_.
  std::int64_t origin_change_ns_ = kNoTimeNs;

  ClockEstimator clock_shift_;  // Bounds (the clock of the segment's epoch - the local clock).
  Epoch clock_shift_epoch_;
};

}  // namespace furlong
