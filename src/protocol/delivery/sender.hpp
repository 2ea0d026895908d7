#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "protocol/batch_encoder.hpp"
#include "protocol/delivery/path_race.hpp"
#include "protocol/delivery/redundancy_policy.hpp"
#include "protocol/host_context.hpp"
#include "protocol/message_decoder.hpp"
#include "protocol/relay/shard_sender.hpp"
#include "protocol/sites/link_subscriptions.hpp"
#include "protocol/streams/batch_pacer.hpp"
#include "segment/segment_view.hpp"

namespace furlong {

// Sends the live stream while its host's writer is the active publisher. It is one more
// reader of the ring and shares nothing else with the publishing thread. Whatever was committed during one send call
// goes into the next, so batches grow with the load and no timer delays an update. Only a rotation of forwarding hosts
// has a minimum interval between batches.
//
// On a gateway (config.is_relayed) it sends whatever epoch the host's receiver writes, to a site or over the link.
//
// A mirrored stream has a Sender for each group, and a host takes each update from the earlier one. They take turns: a
// batch that the other has already begun to send waits briefly for a newer update (journal/racing-senders.md).
//
// Invariant: each path carries the ring's updates in order, and omits only those that were overwritten, or that met a
// full send buffer which another destination did not.
//
// Its transport and its only input is the Port::kSender socket. That gets the rotation's receipts, and clock probes
// while no recovery server can answer them, so reading it every few hundred microseconds is enough.
class Sender {
 public:
  // With a mirror, path_index selects the group, and both Senders have the same `race`. Only the one of path 0 sends
  // announcements and takes input.
  Sender(const HostContext& context, const SegmentView& view, std::size_t path_index = 0, PathRace* race = nullptr);

  void on_datagrams(const DatagramBatch& batch, const Endpoint& source, std::int64_t now_ns) noexcept;
  // Sends at most one batch. Returns whether it completed one, so a thread may sleep while a send buffer is full.
  bool poll(std::int64_t now_ns) noexcept;

  // For a gateway that is no longer active. The next poll starts at the head of the ring.
  void stop() noexcept {
    state_.reset();
    epoch_entry_.reset();
    batch_ = {};
    started_epoch_ = {};
  }

  // While false, the thread may sleep between polls.
  [[nodiscard]] bool is_active() const noexcept { return state_.has_value(); }
  // Of the next record that it reads, or UINT64_MAX if it is not active.
  [[nodiscard]] std::uint64_t get_ring_position() const noexcept { return state_ ? state_->ring_position : UINT64_MAX; }
  // Whether it has read updates that wait for a newer one.
  [[nodiscard]] bool is_holding_batch() const noexcept { return hold_end_ns_ != kNoTimeNs; }
  // True if everything committed was handed to the transport.
  [[nodiscard]] bool is_drained() const noexcept {
    return !state_ || (batch_.bytes.empty() && !is_holding_batch() && state_->ring_position >= view_.load_cursor());
  }

 private:
  struct Destination {
    Endpoint endpoint;
    std::size_t sent_size = 0;  // Of batch_.
  };

  [[nodiscard]] bool is_batch_due(std::int64_t now_ns) const noexcept;
  void select_destinations() noexcept;
  void follow_head(std::int64_t now_ns) noexcept;
  void start_epoch(StreamState& state, std::int64_t now_ns) noexcept;
  [[nodiscard]] std::int64_t get_publisher_time_ns(std::int64_t now_ns) const noexcept;
  void begin_data(std::int64_t now_ns) noexcept;
  void encode_batch(std::int64_t now_ns) noexcept;
  void record_batch(std::int64_t max_wait_ns, std::int64_t now_ns) const noexcept;
  [[nodiscard]] bool hold_batch(std::int64_t now_ns) noexcept;
  [[nodiscard]] bool is_overtaken() const noexcept;
  [[nodiscard]] bool read_ring(std::int64_t end_time_ns) noexcept;
  [[nodiscard]] bool follow_control_record(const Record& record) noexcept;
  [[nodiscard]] std::size_t add_updates(std::span<const RecordLine> records, std::int64_t end_time_ns) noexcept;
  [[nodiscard]] std::int64_t repeat_recent_updates(std::size_t copy_count, std::int64_t now_ns) noexcept;
  void send_batch() noexcept;
  void send_through_rotation(std::int64_t now_ns) noexcept;

  HostContext context_;
  SegmentView view_;
  std::size_t path_index_;
  PathRace* race_;  // Null without a mirror.
  // A counter has one writer, and the process's datagram counters belong to the publishing thread.
  std::unique_ptr<Counters> decoder_counters_ = std::make_unique<Counters>();
  MessageDecoder decoder_;
  BatchEncoder encoder_;
  BatchPacer pacer_{context_.config};
  std::vector<Destination> destinations_;
  ShardSender shard_sender_{context_};
  std::optional<StreamState> state_;
  std::optional<StreamState> epoch_entry_;  // On a gateway: state_ after the epoch record that ended it.
  LinkSubscriptions subscriptions_;
  Epoch started_epoch_;
  std::array<RecordLine, 64> records_;  // Scratch space.

  struct RecentSend {
    std::uint64_t ring_position = 0;  // Of its first new record.
    std::int64_t time_ns = kNoTimeNs;
  };
  RedundancyPolicy redundancy_{context_.config};
  std::array<RecentSend, RedundancyPolicy::kMaxCopyCount> recent_sends_;  // With updates, the newest first.

  DatagramBatch batch_;  // Not empty while a full socket buffer holds it up.

  bool was_idle_ = false;               // The last poll reached the head of the ring, and sent nothing.
  std::int64_t drained_ns_ = 0;         // When a poll last reached the head of the ring.
  std::uint64_t announced_cursor_ = 0;  // At the last announcement.
  bool has_new_heartbeat_ = false;
  bool has_backlog_ = false;              // The last batch was full, and went to the rotation.
  std::int64_t hold_end_ns_ = kNoTimeNs;  // Set while the encoder has an unfinished batch.
  std::int64_t next_batch_ns_ = kNoTimeNs;
  std::int64_t next_heartbeat_ns_ = kNoTimeNs;  // Unless the flags have changed.
  std::uint64_t heartbeat_flags_ = 0;           // Of the last heartbeat.
  std::int64_t next_head_check_ns_ = kNoTimeNs;
  std::int64_t repeat_interval_ns_ = kMillisecondNs;
  std::int64_t next_repeat_ns_ = kNoTimeNs;  // Set by the first poll after a send.
  std::int64_t next_announcement_ns_ = kNoTimeNs;
};

}  // namespace furlong
