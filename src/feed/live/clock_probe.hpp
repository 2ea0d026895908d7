#pragma once

#include <array>
#include <atomic>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>

#include "os/mapping.hpp"
#include "protocol/publisher/feed_delay.hpp"
#include "transport/transport.hpp"

// A round trip to the live feed's sender, which bounds its clock without any wall clock. docs/feeds.md has the format.
namespace furlong {

using ClockDatagram = std::array<std::byte, 40>;

// A probe has only probe_time_ns. Its reply repeats that, and adds the other fields.
[[nodiscard]] ClockDatagram encode_clock_datagram(const SourceClockSample& sample, std::uint64_t stream_id) noexcept;
// Empty unless `bytes` is an intact probe or reply of this stream.
[[nodiscard]] std::optional<SourceClockSample> decode_clock_datagram(std::span<const std::byte> bytes,
                                                                     std::uint64_t stream_id) noexcept;

// The publisher's side. It opens its socket at the first probe.
class SenderClockProber {
 public:
  explicit SenderClockProber(std::uint64_t stream_id) noexcept : stream_id_(stream_id) {}

  // The polling thread calls it for each new datagram of a line.
  void record_datagram(std::size_t line_index, const Endpoint& source) noexcept {
    senders_[line_index].store(std::uint64_t{source.address} << 16U | source.port, std::memory_order_relaxed);
  }

  // One other thread calls these.
  // To each line's last sender. A failure is the same as a lost probe.
  void send_probes() noexcept;
  // Of the waiting replies from those senders, the one with the latest session and then the tightest bound.
  [[nodiscard]] std::optional<SourceClockSample> receive_replies() noexcept;

 private:
  std::uint64_t stream_id_;
  std::array<std::atomic<std::uint64_t>, 2> senders_{};  // The address and the port, or 0.
  FileDescriptor socket_;
};

}  // namespace furlong
