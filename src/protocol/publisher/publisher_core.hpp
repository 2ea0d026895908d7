#pragma once

#include <functional>

#include "furlong/feed_message.hpp"
#include "protocol/publisher/feed_admission.hpp"
#include "protocol/publisher/feed_shadow.hpp"
#include "protocol/publisher/takeover_policy.hpp"
#include "protocol/receiver/receiver.hpp"

namespace furlong {

// The publishing thread's state machine. Active, it numbers the feed into the segment. As a standby, it is a Receiver
// that also follows the feed and takes over when the stream stalls.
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

  PublishResult publish(const FeedMessage& message, std::int64_t now_ns) noexcept {
    return admission_.admit_message(message, now_ns);
  }
  [[nodiscard]] FeedAdmission& get_admission() noexcept { return admission_; }
  void on_datagrams(const DatagramBatch& batch, const Endpoint& source, std::int64_t now_ns) noexcept;
  bool on_live_socket_drained(std::int64_t now_ns) noexcept {
    return !is_active_ && receiver_.on_live_socket_drained(now_ns);
  }
  bool write_held_updates(std::int64_t now_ns) noexcept { return !is_active_ && receiver_.write_held_updates(now_ns); }
  void poll(std::int64_t now_ns) noexcept;
  void request_handover(std::int64_t now_ns) noexcept;

  [[nodiscard]] bool is_active() const noexcept { return is_active_; }
  [[nodiscard]] bool is_ready() const noexcept { return is_active_ || (!is_sole() && receiver_.is_synchronized()); }
  // A sole publisher becomes active at its first feed message. Before that it asks the recovery servers for the last
  // epoch and its state: poll until this is false, before the first publish.
  [[nodiscard]] bool is_listening(std::int64_t now_ns) const noexcept {
    return now_ns < listening_end_ns_ && !receiver_.is_synchronized();
  }
  [[nodiscard]] const Receiver& get_receiver() const noexcept { return receiver_; }

 private:
  [[nodiscard]] bool is_sole() const noexcept { return policy_.is_sole_publisher(); }
  [[nodiscard]] FeedPosition get_feed_position() const noexcept {
    return is_active_ ? writer_.get_state().get_feed_position() : shadow_.get_feed_position();
  }
  void start_session(std::uint64_t session_id) noexcept override;
  void apply_gap(const Update& feed_gap, std::int64_t origin_time_ns) noexcept override;
  void apply_updates(std::uint64_t first_sequence, std::span<const Update> updates,
                     std::int64_t origin_time_ns) noexcept override;
  void write_updates(std::span<const Update> updates, std::int64_t origin_time_ns) noexcept;
  void on_status(const Message& message, std::int64_t now_ns) noexcept;
  void poll_standby(std::int64_t now_ns) noexcept;
  void take_over() noexcept;
  void start_epoch() noexcept;
  void step_down(std::int64_t now_ns) noexcept;

  HostContext context_;
  SegmentWriter& writer_;
  Options options_;
  MessageDecoder decoder_;
  Receiver receiver_;
  TakeoverPolicy policy_;
  FeedShadow shadow_;
  FeedAdmission admission_;

  bool is_active_ = false;
  bool has_feed_message_ = false;
  Epoch highest_epoch_;
  std::int64_t heartbeat_interval_ns_;
  std::int64_t listening_end_ns_ = kNoTimeNs;
  std::int64_t feed_arrival_ns_ = kNoTimeNs;
  std::int64_t next_improvement_ns_ = kNoTimeNs;
  std::int64_t handover_end_ns_ = kNoTimeNs;
};

}  // namespace furlong
