#pragma once

#include <cstdint>
#include <span>
#include <variant>

#include "protocol/host_context.hpp"

// Without multicast, the publisher's sender cuts each batch of live datagrams into shards, adds parity shards, and
// gives each shard to another host, which forwards it to all (docs/architecture.md). A shard has one fragment in each
// column, and a fragment is one datagram.
namespace furlong {

inline constexpr std::size_t kMaxDataShardCount = 8;
inline constexpr std::size_t kMaxParityShardCount = 2;
inline constexpr std::size_t kMaxShardCount = kMaxDataShardCount + kMaxParityShardCount;
inline constexpr std::size_t kMaxColumnCount = 128;

// The data shards, back to back, hold the batch and then zeros.
struct BatchLayout {
  std::uint16_t batch_size = 0;
  std::uint16_t datagram_size = 0;  // Of the batch's own datagrams.
  std::uint8_t data_shard_count = 0;
  std::uint8_t parity_shard_count = 0;
  std::uint8_t column_count = 0;
  std::uint8_t padding = 0;

  [[nodiscard]] std::size_t get_shard_count() const noexcept { return data_shard_count + parity_shard_count; }
  [[nodiscard]] std::size_t get_payload_size() const noexcept {
    const std::size_t fragment_count = std::max<std::size_t>(std::size_t{data_shard_count} * column_count, 1);
    return (batch_size + fragment_count - 1) / fragment_count;
  }
  [[nodiscard]] std::size_t get_shard_size() const noexcept { return column_count * get_payload_size(); }
  friend bool operator==(const BatchLayout&, const BatchLayout&) = default;
};

// Of all shards of one batch. A valid layout has no more parity shards than data shards.
inline constexpr std::size_t kMaxCodedBatchSize = 2 * (UINT16_MAX + kMaxDataShardCount * kMaxColumnCount);

// Its payload follows. With a zero layout it is a probe, which has none and goes only to the reporter.
struct FragmentHeader {
  WireHeader header{.type = MessageType::kFragment};
  std::uint64_t batch_number = 0;  // From 0 in each epoch.
  std::int64_t send_time_ns = 0;
  BatchLayout layout;
  std::uint32_t publisher_address = 0;
  std::uint32_t reporter_address = 0;  // This host, if any, sends the publisher a receipt.
  std::uint8_t shard_index = 0;
  std::uint8_t column_index = 0;
  std::uint16_t sender_delay = 0;       // The SenderDelay of the batch's first update, as in DataHeader::feed_flags.
  std::uint32_t forwarder_address = 0;  // No other host forwards it, or gets the credit for its receipt.

  [[nodiscard]] bool is_probe() const noexcept { return layout == BatchLayout{}; }
};
static_assert(sizeof(FragmentHeader) == sizeof(WireHeader) + 40);

// Whether the rotation may give `host` shards to forward.
[[nodiscard]] inline bool can_forward(const HostConfig& host) noexcept {
  return host.is_forwarding_allowed && !host.is_publisher && !host.is_removed;
}

// The longest that a host waits for a late shard. It leaves the other half of max_age for a repair.
[[nodiscard]] inline std::int64_t get_max_forwarding_delay_ns(const ClusterConfig& config) noexcept {
  return std::clamp(config.max_age_ns / 2, 12 * kMillisecondNs, 50 * kMillisecondNs);
}

// Writes a fragment at the start of `output`, and returns its size.
std::size_t write_fragment(const HostContext& context, FragmentHeader header, std::span<const std::byte> payload,
                           std::span<std::byte> output) noexcept;

struct Fragment {
  FragmentHeader header;
  std::span<const std::byte> payload;
};

// The only way from bytes to a Fragment. One thread uses an object.
class FragmentReader {
 public:
  explicit FragmentReader(const ClusterConfig& config)
      : config_(config), envelope_reader_({config.get_wire_name(), config.keys}) {}

  // An authentic fragment of this stream that names a configured publisher, or else the counter of the reason.
  [[nodiscard]] std::variant<Fragment, Counter> read_fragment(std::span<const std::byte> datagram) noexcept;

 private:
  const ClusterConfig& config_;
  EnvelopeReader envelope_reader_;
};

}  // namespace furlong
