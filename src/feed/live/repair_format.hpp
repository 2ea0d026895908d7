#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>

#include "wire/envelope.hpp"
#include "wire/range_set.hpp"

// A publisher's request for lost updates of the live feed, and the status that ends the sender's answer.
// docs/feeds.md has the format.
namespace furlong {

inline constexpr std::size_t kMaxFeedRepairRangeCount = 160;

// Both messages have this header, so no status is larger than its request. A request's payload is its ranges.
struct FeedRepairMessage {
  WireHeader header{.type = MessageType::kFeedRepairRequest};
  std::int64_t session_start_ns = 0;
  std::int64_t request_time_ns = 0;  // On the publisher's clock. It identifies the request.
  std::uint64_t cookie = 0;          // Shows that the publisher receives at the request's source address and port.
  // Of a request: what its ranges are relative to. Of a status: the first requested sequences that the sender lacks.
  std::uint64_t first_sequence = 0;
  std::uint64_t unavailable_count = 0;    // Of a status.
  std::uint64_t sent_datagram_count = 0;  // Of a status.
};
static_assert(sizeof(FeedRepairMessage) == 112);

// The ranges of one request, which ascend and are not empty.
struct FeedRepairRanges {
  std::array<Range, kMaxFeedRepairRangeCount> values{};
  std::size_t count = 0;

  [[nodiscard]] std::span<const Range> get_span() const noexcept { return std::span(values).first(count); }
};

class FeedRepairCodec {
 public:
  // Throws what the KeyStore throws.
  explicit FeedRepairCodec(const EnvelopeOptions& options) : envelope_writer_(options), envelope_reader_(options) {}

  [[nodiscard]] static std::size_t get_max_range_count(std::size_t max_datagram_size) noexcept;

  // The ranges end within 2^32 of message.first_sequence. The result is valid until the next call.
  [[nodiscard]] std::span<const std::byte> encode_message(const FeedRepairMessage& message,
                                                          std::span<const Range> ranges = {}) noexcept;
  // Both are empty unless `bytes` is an intact message of this stream and of their type.
  [[nodiscard]] std::optional<FeedRepairMessage> decode_request(std::span<const std::byte> bytes,
                                                                FeedRepairRanges& ranges) noexcept;
  [[nodiscard]] std::optional<FeedRepairMessage> decode_status(std::span<const std::byte> bytes) noexcept {
    return decode_message(bytes, MessageType::kFeedRepairStatus);
  }

 private:
  struct EncodedRange {
    std::uint32_t offset;
    std::uint32_t count;
  };

  [[nodiscard]] std::optional<FeedRepairMessage> decode_message(std::span<const std::byte> bytes,
                                                                MessageType type) noexcept;

  EnvelopeWriter envelope_writer_;
  EnvelopeReader envelope_reader_;
  std::array<std::byte, sizeof(FeedRepairMessage) + kMaxFeedRepairRangeCount * sizeof(EncodedRange)> buffer_{};
};

}  // namespace furlong
