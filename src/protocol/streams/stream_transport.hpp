#pragma once

#include <array>
#include <bit>

#include "core/no_time.hpp"
#include "protocol/cluster_config.hpp"
#include "protocol/streams/port_multiplexer.hpp"
#include "protocol/streams/stream_inbox.hpp"

namespace furlong {

class StreamScheduler;

// The Transport of one stream on a thread that serves several. Unicast goes through the daemon's shared sockets, and
// each multicast group has a socket of its own. A channel without datagrams costs no system call.
//
// A channel counts as drained as of the scheduler's last look at the sockets, which directly precedes the stream's
// turn.
class StreamTransport final : public Transport {
 public:
  static constexpr std::size_t kChannelCount = static_cast<std::size_t>(get_live_channel(2));

  // `groups` has the channels that the scheduler's multiplexer lacks. The arguments outlive this object.
  StreamTransport(const ClusterConfig& config, StreamScheduler& scheduler, Transport& groups);
  StreamTransport(const StreamTransport&) = delete;
  StreamTransport& operator=(const StreamTransport&) = delete;
  ~StreamTransport() override;

  std::size_t send(const Endpoint& destination, const DatagramBatch& batch) noexcept override;
  [[nodiscard]] ReceiveResult receive(Channel channel) noexcept override;
  [[nodiscard]] bool has_spare_receive_buffer(Channel channel) const noexcept override;
  void join_groups() noexcept override { groups_.join_groups(); }
  void leave_groups() noexcept override { groups_.leave_groups(); }
  // Returns at once. The stream gets no further turn until a datagram arrives or the timeout expires.
  void wait_for_datagram(std::int64_t timeout_ns) noexcept override;

  // For the multiplexer, on any thread.
  void deliver_batch(Channel channel, const ReceivedBatch& received) noexcept;

  // For the scheduler and its poller.
  [[nodiscard]] bool& get_readable_flag(Channel channel) noexcept {
    return readable_flags_[static_cast<std::size_t>(channel)];
  }
  void clear_readable_flags() noexcept { readable_flags_ = {}; }
  [[nodiscard]] bool has_datagrams() const noexcept {
    return std::bit_cast<std::uint32_t>(readable_flags_) != 0 || !control_inbox_.is_empty() || !live_inbox_.is_empty();
  }
  // When the stream needs its next turn. kNoTimeNs: at once.
  [[nodiscard]] std::int64_t get_next_turn_ns() const noexcept { return has_datagrams() ? kNoTimeNs : wait_end_ns_; }
  void begin_turn() noexcept { wait_end_ns_ = kNoTimeNs; }

 private:
  StreamKey key_;
  StreamScheduler& scheduler_;
  PortMultiplexer& multiplexer_;
  Transport& groups_;
  std::array<bool, kChannelCount> readable_flags_{};  // Of the channels of groups_.
  std::int64_t wait_end_ns_ = kNoTimeNs;
  StreamInbox control_inbox_;
  StreamInbox live_inbox_;  // With the unicast transport.
};

}  // namespace furlong
