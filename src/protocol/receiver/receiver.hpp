#pragma once

#include <memory>
#include <optional>

#include "metrics/path_status.hpp"
#include "protocol/message_decoder.hpp"
#include "protocol/racing/racing_writer.hpp"
#include "protocol/receiver/catch_up_schedule.hpp"
#include "protocol/receiver/clock_prober.hpp"
#include "protocol/receiver/conflict_monitor.hpp"
#include "protocol/receiver/epoch_transition.hpp"
#include "protocol/receiver/live_monitor.hpp"
#include "protocol/receiver/loss_reporter.hpp"
#include "protocol/receiver/queue_delay_estimator.hpp"
#include "protocol/receiver/reorder_window.hpp"
#include "protocol/receiver/requester.hpp"
#include "protocol/receiver/snapshot_assembler.hpp"
#include "protocol/relay/shard_receiver.hpp"
#include "protocol/sites/backlog_age.hpp"
#include "protocol/status_message.hpp"
#include "segment/segment_writer.hpp"

namespace furlong {

// Follows the highest epoch from the network and writes it, in order, to the host's segment.
//
// Its transport is the Port::kWriter socket. Its input is that socket, Port::kLive and, with multicast, the repair
// group. While is_recovering(), drain its own socket and the repair group before each poll, so that it asks for nothing
// that it already has. Otherwise those two need a read only every few tens of microseconds.
//
// Invariant: the segment's epoch is at most the followed one, and equals it while is_synchronized().
class Receiver {
 public:
  // Never goes below the (epoch, sequence) that `writer` found in the segment. It is the owner of `race`, unless that
  // is null, and lets a MirrorRacer append while it is synchronized and has no hole.
  Receiver(const HostContext& context, SegmentWriter& writer, RacingWriter* race = nullptr);
  Receiver(const Receiver&) = delete;
  Receiver& operator=(const Receiver&) = delete;
  ~Receiver() = default;

  void on_datagrams(const DatagramBatch& batch, const Endpoint& source, std::int64_t now_ns) noexcept;
  // Also passes each valid message to `on_message`, after handling it, except for the live data inside fragments.
  template <typename OnMessage>
  void on_datagrams(const DatagramBatch& batch, const Endpoint& source, std::int64_t now_ns,
                    OnMessage&& on_message) noexcept {
    if (shards_ && shards_->has_fragments(batch, source)) return on_fragments(batch, source, now_ns);
    servers_.update_hosts(context_);
    decoder_.visit_messages(
        batch, source,
        [&](const Message& message) {
          handle_message(message, now_ns);
          on_message(message);
        },
        [&](std::span<const std::byte> datagram) {
          return context_.config.mirror_group != 0 && skip_duplicate(datagram);
        });
    finish_batch(now_ns);
  }
  // Call it when no more live data is waiting, with a time from before the receive call that showed it.
  // Returns whether it wrote held updates, in which case more may remain.
  bool on_live_socket_drained(std::int64_t now_ns) noexcept;
  // Writes a part of the held updates that no hole precedes any more. Returns whether there were any.
  bool write_held_updates(std::int64_t now_ns) noexcept;
  void poll(std::int64_t now_ns) noexcept;

  // Counts a batch that `path` delivered, after on_datagrams.
  void measure_path(const DatagramBatch& batch, PathCounters& path) const noexcept;

  // Leaves the current epoch for a higher one, or just fences the lower ones out until that one shows itself.
  void follow(const Epoch& epoch) noexcept;
  // On a gateway, for the hosts behind it.
  void relay_report(const HighestKnown& highest) noexcept {
    follow(highest.epoch);
    prober_.report_generation(highest.generation);
  }

  [[nodiscard]] const Epoch& get_epoch() const noexcept { return epoch_; }
  // Whether the segment continues the followed epoch, as opposed to waiting to enter it.
  [[nodiscard]] bool is_synchronized() const noexcept { return is_synchronized_; }
  [[nodiscard]] bool is_recovering() const noexcept {
    return is_synchronized_ ? writer_.get_state().next_sequence < highest_live_sequence_ : epoch_ != Epoch{};
  }
  // Whether its live socket has not been empty for a while.
  [[nodiscard]] bool has_live_backlog(std::int64_t now_ns) const noexcept;
  // Whether live data should stay in its socket, if that has room, while write_held_updates is called instead. It would
  // otherwise be held as well, and copied twice.
  [[nodiscard]] bool should_defer_live_data() const noexcept { return has_writable_updates(); }
  // The host of the publisher that was last known to be active.
  [[nodiscard]] std::optional<std::uint32_t> get_root() const noexcept { return servers_.get_root(); }
  // When a repair or a snapshot chunk last added something.
  [[nodiscard]] std::int64_t get_last_recovery_ns() const noexcept { return last_recovery_ns_; }
  [[nodiscard]] std::int64_t get_live_arrival_ns() const noexcept { return live_monitor_.get_arrival_ns(); }
  // Follows the highest batch that the link's source at `address` has sent.
  [[nodiscard]] std::uint64_t get_batch_end_number(std::uint32_t address) const noexcept {
    return shards_ ? shards_->get_end_number(address) : 0;
  }
  // This host's segment, as a witness reports it.
  [[nodiscard]] StatusMessage describe_stream(std::int64_t now_ns) const noexcept;

 private:
  [[nodiscard]] std::uint64_t get_first_unwritten_sequence() const noexcept {
    if (is_synchronized_) return writer_.get_state().next_sequence;
    return assembler_.get_position() ? assembler_.get_next_sequence() : transition_.get_next_sequence();
  }
  // While is_repairable(), later updates are dropped, and requested once the window has reached them.
  [[nodiscard]] std::uint64_t get_window_end() const noexcept {
    return window_.get_end(get_first_unwritten_sequence());
  }
  [[nodiscard]] std::uint64_t find_hole() const noexcept { return window_.find_hole(get_first_unwritten_sequence()); }
  [[nodiscard]] bool is_entering_by(EpochTransition::Method method) const noexcept {
    return !is_synchronized_ && transition_.get_method() == method;
  }
  [[nodiscard]] bool is_repairable() const noexcept {
    return is_synchronized_ || is_entering_by(EpochTransition::Method::kRepair);
  }
  [[nodiscard]] bool has_writable_updates() const noexcept {
    return is_synchronized_ && find_hole() != writer_.get_state().next_sequence;
  }
  [[nodiscard]] bool is_racing() const noexcept { return race_ != nullptr && race_->is_racing(); }
  // For each append outside the race. It can advance the state by the helper's records.
  [[nodiscard]] SegmentWriter& acquire_writer() noexcept {
    if (is_racing()) race_->stop_race();
    return exclusive_writer_;
  }
  // Whether the ring now has all of `data`, which is of the synchronized epoch.
  [[nodiscard]] bool race_updates(const DataMessage& data, std::int64_t now_ns) noexcept;
  void write_heartbeat() noexcept;
  // True, and counted, for live data that another path has already delivered. `datagram` is not validated.
  [[nodiscard]] bool skip_duplicate(std::span<const std::byte> datagram) noexcept;
  void on_fragments(const DatagramBatch& batch, const Endpoint& source, std::int64_t now_ns) noexcept;
  void handle_message(const Message& message, std::int64_t now_ns) noexcept;
  void on_live(const DataMessage& data, std::int64_t now_ns) noexcept;
  void on_repair(const DataMessage& data, std::uint32_t host_index, std::int64_t now_ns) noexcept;
  bool store_updates(const DataMessage& data, std::int64_t now_ns) noexcept;
  void on_chunk(const Message& message, std::int64_t now_ns) noexcept;
  // Installs the next part of a complete snapshot.
  void install_snapshot() noexcept;
  // A standby that has taken over meanwhile has installed its own table instead.
  void finish_install() noexcept {
    if (writer_.has_table()) installed_count_ = 0;
    while (installed_count_ != 0) install_snapshot();
  }
  void on_status(const Message& message, std::int64_t now_ns) noexcept;
  // No server has the first hole.
  void abandon_repairs(std::int64_t now_ns) noexcept;
  void finish_batch(std::int64_t now_ns) noexcept;

  void observe_live_range(const Range& range) noexcept;
  void observe_heartbeat(std::uint64_t next_sequence, std::int64_t origin_time_ns) noexcept;
  void continue_epoch(std::int64_t now_ns) noexcept;
  void finish_transition() noexcept;
  void write_feed_mark() noexcept {
    const FeedMark mark = writer_.get_state().feed_mark.merge(feed_mark_);
    if (mark != writer_.get_state().feed_mark) acquire_writer().set_feed_mark(mark);
  }
  void start_snapshot() noexcept;
  [[nodiscard]] std::uint64_t get_minimum_snapshot_sequence() const noexcept;
  void renew_clock_bound(const TimedUpdate* next_update, std::int64_t now_ns) noexcept;
  [[nodiscard]] std::uint64_t get_flags(std::int64_t now_ns) const noexcept;
  void request_chunks(std::int64_t now_ns) noexcept;
  void poll_snapshot(std::int64_t now_ns) noexcept;
  [[nodiscard]] std::uint64_t get_missing_size() const noexcept;
  void check_link_backlog(std::int64_t now_ns) noexcept;
  void check_catch_up(std::int64_t now_ns) noexcept;
  void poll_repairs(std::int64_t now_ns) noexcept;
  void write_in_order(std::int64_t now_ns) noexcept;

  HostContext context_;
  const SegmentWriter& writer_;
  SegmentWriter& exclusive_writer_;  // Only through acquire_writer.
  RacingWriter* race_;
  MessageDecoder decoder_;
  ServerDirectory servers_;
  ClockProber prober_;
  QueueDelayEstimator queue_delay_;
  LiveMonitor live_monitor_;
  ConflictMonitor conflicts_;
  LossReporter loss_reporter_{context_};
  std::unique_ptr<Requester> repair_requester_;
  std::unique_ptr<Requester> snapshot_requester_;
  CatchUpSchedule catch_up_;
  BacklogAge link_backlog_;
  ReorderWindow window_;
  SnapshotAssembler assembler_;
  EpochTransition transition_;
  std::optional<ShardReceiver> shards_;

  Epoch epoch_;
  bool is_synchronized_ = false;
  bool is_clock_bound_changed_ = false;
  // Every sequence below it exists. Repairs do not raise it, since another host's can overtake queued live datagrams.
  std::uint64_t highest_live_sequence_ = 0;
  std::uint32_t publisher_address_ = 0;
  std::uint64_t installed_count_ = 0;   // Instruments of an unfinished install.
  bool is_install_step_due_ = false;    // The live socket was drained since the last one.
  std::uint64_t unrepairable_end_ = 0;  // A snapshot below it needs an update that the servers have refused.
  // The newest heartbeat, which counts once everything before its sequence is written.
  std::uint64_t heartbeat_sequence_ = 0;
  std::int64_t heartbeat_origin_ns_ = kNoTimeNs;
  // The next sequence and origin time of a status. They count once the live socket proves to be still empty.
  std::optional<std::pair<std::uint64_t, std::int64_t>> status_head_;
  // With unicast: highest_live_sequence_ before a status raised it, until live data arrives again.
  std::optional<std::uint64_t> live_end_before_silence_;
  FeedMark feed_mark_;  // Of epoch_. The segment gets it with the epoch, before a standby can continue that.
  std::int64_t live_drained_ns_ = kNoTimeNs;
  std::int64_t backlog_ns_ = kNoTimeNs;  // When it last read live data that had waited in its socket.
  // Since when every answer has shown a server below the position of the snapshot in transfer.
  std::int64_t snapshot_pending_ns_ = kMaxTimeNs;
  std::int64_t last_recovery_ns_ = kNoTimeNs;
};

}  // namespace furlong
