#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <span>

namespace furlong {

// An IPv4 address and a UDP port, in host byte order.
struct Endpoint {
  std::uint32_t address = 0;
  std::uint16_t port = 0;
  friend bool operator==(const Endpoint&, const Endpoint&) = default;
};

// The limits of one UDP_SEGMENT send on every supported kernel.
inline constexpr std::size_t kMaxDatagramsPerSend = 64;
inline constexpr std::size_t kMaxBytesPerSend = 65'507;

// Datagrams back to back. Each has datagram_size bytes, except that the last may be shorter.
struct DatagramBatch {
  std::span<const std::byte> bytes;
  std::size_t datagram_size = 0;
};

// The most bytes that one send carries in datagrams of datagram_size.
[[nodiscard]] constexpr std::size_t get_max_send_size(std::size_t datagram_size) noexcept {
  return std::clamp<std::size_t>(kMaxBytesPerSend / datagram_size, 1, kMaxDatagramsPerSend) * datagram_size;
}

// An empty batch, or one without a datagram_size, is one datagram.
template <typename OnDatagram>
void visit_datagrams(const DatagramBatch& batch, OnDatagram&& on_datagram) noexcept {
  std::span<const std::byte> rest = batch.bytes;
  do {
    const std::size_t size = batch.datagram_size != 0 ? std::min(batch.datagram_size, rest.size()) : rest.size();
    on_datagram(rest.first(size));
    rest = rest.subspan(size);
  } while (!rest.empty());
}

// The only output of the protocol state machines. Their input is on_datagrams(batch, source, now_ns).
class DatagramSink {
 public:
  virtual ~DatagramSink() = default;

  // Never blocks. Returns how many leading bytes were consumed, in whole datagrams; the rest met the destination's
  // full send buffer and may be offered again. Datagrams that fail for any other reason count as consumed, like loss.
  virtual std::size_t send(const Endpoint& destination, const DatagramBatch& batch) noexcept = 0;
};

// Consecutive datagrams of one source. Never empty, and datagram_size is never 0.
struct ReceivedBatch {
  DatagramBatch batch;
  Endpoint source;
};

struct ReceiveResult {
  std::span<const ReceivedBatch> batches;  // Valid until the next receive call.
  // The queue was empty at some instant during the call, so whatever a later call returns was queued after this call
  // began.
  bool is_drained = true;
};

// A receive queue of a Transport.
enum class Channel : std::uint8_t {
  kControl,  // Unicast to the port that the transport sends from.
  kRepair,   // The repair group.
  kLive,     // The first live path. Further paths follow it.
};

[[nodiscard]] constexpr Channel get_live_channel(std::size_t path_index) noexcept {
  return static_cast<Channel>(static_cast<std::size_t>(Channel::kLive) + path_index);
}

// All network I/O of one thread. It starts as a member of its groups. A channel that it lacks is always empty.
class Transport : public DatagramSink {
 public:
  // Never blocks.
  [[nodiscard]] virtual ReceiveResult receive(Channel channel) noexcept = 0;
  // Whether waiting datagrams are known to take less than half of the channel's buffer. It may cost a system call.
  [[nodiscard]] virtual bool has_spare_receive_buffer(Channel channel) const noexcept = 0;
  // Discards what is queued on every channel except kControl, and joins their groups. Like leave_groups, it may take
  // effect after it returns.
  virtual void join_groups() noexcept = 0;
  virtual void leave_groups() noexcept = 0;
  // Calls one of the two if is_member has changed since the last call. It is initially true.
  void set_membership(bool is_member) noexcept {
    if (is_member == has_membership_) return;
    has_membership_ = is_member;
    if (is_member) {
      join_groups();
    } else {
      leave_groups();
    }
  }
  // Returns when any channel has a datagram, or after timeout_ns.
  virtual void wait_for_datagram(std::int64_t timeout_ns) noexcept = 0;

 private:
  bool has_membership_ = true;
};

}  // namespace furlong
