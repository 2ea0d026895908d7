#pragma once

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

// The only output of the protocol state machines. Their input is on_datagrams(batch, source, now_ns).
class Transport {
 public:
  virtual ~Transport() = default;

  // Never blocks. Returns how many leading bytes were consumed, in whole datagrams; the rest met a full send buffer
  // and may be offered again. Datagrams that fail for any other reason count as consumed, like loss in the network.
  virtual std::size_t send(const Endpoint& destination, const DatagramBatch& batch) noexcept = 0;
};

}  // namespace furlong
