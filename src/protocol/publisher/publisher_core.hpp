#pragma once

#include <functional>
#include <optional>

#include "furlong/feed_message.hpp"
#include "protocol/publisher/feed_admission.hpp"
#include "protocol/publisher/feed_session.hpp"
#include "protocol/publisher/mirror.hpp"
#include "protocol/publisher/takeover_policy.hpp"
#include "protocol/receiver/receiver.hpp"

namespace furlong {

// The publishing thread's state machine. Active, it numbers the feed into the segment. As a standby, it is a Receiver
// that also follows the feed and takes over when its TakeoverPolicy says so, and its own feed has reached what its host
// has had.
//
// Its transport is the Port::kWriter socket. As a standby it needs the Receiver's three sockets and regular polls, also
// between publish calls. While active it sends nothing, and needs only the Port::kWriter socket and a poll about once
// a millisecond; leave the groups then, and discard their queues before they are used again.
class PublisherCore final : private FeedSink {
 public:
  struct Options {
    std::function<std::uint64_t()> get_wall_time_ms;  // A floor for epoch counters, which survives a total restart.
    std::uint64_t first_sequence = 1;                 // Of each feed session.
  };

  PublisherCore(const HostContext& context, SegmentWriter& writer, Options options, std::int64_t now_ns);

  PublishResult publish(const FeedBatch& message, std::int64_t now_ns) noexcept {
    return admission_.admit_message(message, now_ns);
  }
  [[nodiscard]] FeedAdmission& get_admission() noexcept { return admission_; }
  void on_datagrams(const DatagramBatch& batch, const Endpoint& source, std::int64_t now_ns) noexcept;
  bool on_live_socket_drained(std::int64_t now_ns) noexcept {
    return is_following() && receiver_.on_live_socket_drained(now_ns);
  }
  bool write_held_updates(std::int64_t now_ns) noexcept {
    return is_following() && receiver_.write_held_updates(now_ns);
  }
  void poll(std::int64_t now_ns) noexcept;
  void request_handover(std::int64_t now_ns) noexcept;

  [[nodiscard]] bool is_active() const noexcept { return is_active_; }
  // A standby is ready while it could take over at once, and before its first feed update if it follows the stream.
  [[nodiscard]] bool is_ready() const noexcept {
    return is_active_ || (!is_sole() && receiver_.is_synchronized() &&
                          (has_feed_update_ ? is_standby_ready_ : policy_.has_seen_progress()));
  }
  // A sole publisher becomes active at its first feed message. Before that it asks the recovery servers for the last
  // epoch and its state: poll until this is false, before the first publish.
  [[nodiscard]] bool is_listening(std::int64_t now_ns) const noexcept {
    return now_ns < listening_end_ns_ && !receiver_.is_synchronized();
  }
  [[nodiscard]] const Receiver& get_receiver() const noexcept { return receiver_; }

 private:
  [[nodiscard]] bool is_sole() const noexcept { return policy_.is_sole_publisher(); }
  [[nodiscard]] bool is_following() const noexcept { return !is_active_ && !is_awaiting_feed_; }
  void start_session(std::uint64_t session_id) noexcept override;
  void apply_gap(const Update& feed_gap, std::int64_t origin_time_ns) noexcept override;
  void apply_updates(std::uint64_t first_sequence, std::span<const Update> updates,
                     std::int64_t origin_time_ns) noexcept override;
  void write_updates(std::span<const Update> updates, std::int64_t origin_time_ns) noexcept;
  void write_held_gap() noexcept;
  void mirror_updates(std::span<const Update> updates, std::int64_t arrival_time_ns) noexcept;
  // Call it before the active publisher writes a feed gap.
  void revoke_mirror_grant(std::int64_t now_ns) noexcept;
  void on_live_data(const Message& message, std::int64_t now_ns) noexcept;
  void on_status(const Message& message, std::int64_t now_ns) noexcept;
  void poll_active(std::int64_t now_ns) noexcept;
  void poll_standby(std::int64_t now_ns) noexcept;
  void measure_clock_shift(std::int64_t now_ns) noexcept;
  [[nodiscard]] StandbyStatus get_standby_status(std::int64_t now_ns) const noexcept;
  // False if its feed has yet to reach the state that its host has had.
  [[nodiscard]] bool try_take_over(std::int64_t now_ns) noexcept;
  void allocate_epoch() noexcept;  // Into highest_epoch_.
  void start_epoch(std::int64_t now_ns) noexcept;
  void step_down(std::int64_t now_ns) noexcept;

  HostContext context_;
  SegmentWriter& writer_;
  Options options_;
  MessageDecoder decoder_;
  Receiver receiver_;
  TakeoverPolicy policy_;
  StandbyState standby_;
  Mirror mirror_;
  FeedAdmission admission_;
  FeedSession session_;

  bool is_active_ = false;
  bool is_writing_ = false;  // The feed goes to the segment, as opposed to standby_.
  // A takeover is due, so the segment stays where it is until the feed has reached it.
  bool is_awaiting_feed_ = false;
  bool is_standby_ready_ = false;
  bool has_feed_update_ = false;
  Epoch highest_epoch_;
  std::int64_t heartbeat_interval_ns_;
  std::int64_t listening_end_ns_ = kNoTimeNs;
  std::int64_t handover_end_ns_ = kNoTimeNs;

  // An active publisher's feed gap, while a standby has the chance to continue without it.
  std::optional<Update> held_gap_;
  std::int64_t held_gap_ns_ = kNoTimeNs;
  std::int64_t next_gap_hold_ns_ = kNoTimeNs;

  bool is_mirroring_ = false;  // As of the last feed message.
  Epoch granted_epoch_;        // The last one in which this publisher set kMirrorGrantFlag.
  std::int64_t next_grant_ns_ = kNoTimeNs;

  std::int64_t feed_arrival_ns_ = kNoTimeNs;  // Of the current session's newest message.

  ClockEstimator clock_shift_;  // Bounds (the clock of the segment's epoch - the local clock).
  Epoch clock_shift_epoch_;
  std::int64_t next_comparison_ns_ = kNoTimeNs;
  std::int64_t next_table_read_ns_ = kNoTimeNs;
};

}  // namespace furlong
