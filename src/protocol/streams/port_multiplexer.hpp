#pragma once

#include <atomic>
#include <map>
#include <mutex>

#include "transport/transport.hpp"

namespace furlong {

class StreamTransport;

// What a datagram's header names as its destination.
struct StreamKey {
  std::uint64_t stream_id = 0;
  std::uint16_t partition = 0;
  friend auto operator<=>(const StreamKey&, const StreamKey&) = default;
};

// Shares the unicast sockets of a daemon among its streams. Any thread may call it.
//
// Invariant: a datagram reaches only the stream that its header names, in the order of its socket. Nothing is
// validated here: that stream's decoder checks the header again, and its key is that stream's alone.
class PortMultiplexer {
 public:
  // `transport` has Channel::kControl, and with has_live_channel Channel::kLive. One thread may receive from it while
  // another sends.
  PortMultiplexer(Transport& transport, bool has_live_channel) noexcept
      : transport_(transport), has_live_channel_(has_live_channel) {}

  // Moves waiting datagrams to their streams, unless another thread is doing so. Its work is bounded.
  void route_datagrams() noexcept;
  // False while a datagram that has left its socket, or that the last route_datagrams left there, is not routed.
  [[nodiscard]] bool is_drained() const noexcept { return is_drained_; }
  std::size_t send(const Endpoint& destination, const DatagramBatch& batch) noexcept;

  [[nodiscard]] bool has_channel(Channel channel) const noexcept {
    return channel == Channel::kControl || (channel == Channel::kLive && has_live_channel_);
  }
  // The datagrams that named no stream of this daemon.
  [[nodiscard]] std::uint64_t get_unrouted_count() const noexcept { return unrouted_count_; }

  // For StreamTransport. Throws std::logic_error if `key` has a stream already.
  void add_stream(const StreamKey& key, StreamTransport& stream);
  void remove_stream(const StreamKey& key) noexcept;

 private:
  [[nodiscard]] StreamTransport* find_stream(std::span<const std::byte> datagram) const noexcept;
  void route_batch(Channel channel, const ReceivedBatch& received) noexcept;

  Transport& transport_;
  bool has_live_channel_;
  std::mutex send_mutex_;
  std::mutex receive_mutex_;  // Also guards streams_.
  std::map<StreamKey, StreamTransport*> streams_;
  std::atomic<bool> is_drained_{true};
  std::atomic<std::uint64_t> unrouted_count_{0};
};

}  // namespace furlong
