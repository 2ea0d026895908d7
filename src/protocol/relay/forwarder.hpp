#pragma once

#include <array>
#include <tuple>
#include <vector>

#include "protocol/loop_context.hpp"
#include "protocol/relay/fragment.hpp"

namespace furlong {

// Sends the fragments that a publisher gives this host, byte for byte, to every host but that publisher. It shares
// nothing with the host's Receiver, and has a thread of its own. Its transport is the Port::kRelay socket.
//
// Invariant: a fragment is forwarded at most once, only by the host that it names, and only if it came from its
// publisher, so nothing loops and a replayed datagram is not multiplied.
class Forwarder {
 public:
  explicit Forwarder(const HostContext& context) : context_(context), reader_(context.config) {
    pending_bytes_.reserve(kMaxBytesPerSend);
  }

  void on_datagrams(const DatagramBatch& batch, const Endpoint& source, std::int64_t now_ns) noexcept;
  // Forwards the fragments of an incomplete shard. Call it when no more input is waiting.
  void flush_fragments() noexcept;

 private:
  using FragmentId = std::tuple<Epoch, std::uint64_t, std::uint8_t>;  // With the batch number and the column.

  [[nodiscard]] bool is_new_fragment(const FragmentHeader& header) noexcept;
  void forward_probe(const FragmentHeader& header, std::span<const std::byte> datagram) const noexcept;

  HostContext context_;
  FragmentReader reader_;
  // Fragments of one size and one publisher, which leave in one send for each host.
  std::vector<std::byte> pending_bytes_;
  std::size_t pending_datagram_size_ = 0;
  std::uint32_t pending_publisher_address_ = 0;
  std::array<FragmentId, 64> highest_ids_{};  // Of those forwarded, in ascending order.
};

// One pass of a Forwarder's thread, which never blocks. Returns whether anything arrived.
inline bool poll_forwarder(const LoopContext& context, Forwarder& forwarder) noexcept {
  const bool has_received = context.drain_channel(Channel::kControl, forwarder);
  forwarder.flush_fragments();
  return has_received;
}

}  // namespace furlong
