#include "feed/live/repair_format.hpp"

#include <algorithm>

#include "feed/trace.hpp"

namespace furlong {

std::size_t FeedRepairCodec::get_max_range_count(std::size_t max_datagram_size) noexcept {
  return std::min(kMaxFeedRepairRangeCount, (max_datagram_size - sizeof(FeedRepairMessage)) / sizeof(EncodedRange));
}

std::span<const std::byte> FeedRepairCodec::encode_message(const FeedRepairMessage& message,
                                                           std::span<const Range> ranges) noexcept {
  write_unaligned(buffer_, 0, message);
  std::size_t size = sizeof(message);
  for (const Range& range : ranges) {
    write_unaligned(buffer_, size,
                    EncodedRange{static_cast<std::uint32_t>(range.begin - message.first_sequence),
                                 static_cast<std::uint32_t>(range.get_size())});
    size += sizeof(EncodedRange);
  }
  const std::span<std::byte> datagram = std::span(buffer_).first(size);
  envelope_writer_.seal_datagram(datagram, sizeof(message));
  return datagram;
}

std::optional<FeedRepairMessage> FeedRepairCodec::decode_request(std::span<const std::byte> bytes,
                                                                 FeedRepairRanges& ranges) noexcept {
  const std::optional<FeedRepairMessage> request = decode_message(bytes, MessageType::kFeedRepairRequest);
  if (!request) return std::nullopt;
  const std::span<const std::byte> payload = get_payload(bytes);
  ranges.count = std::min(payload.size() / sizeof(EncodedRange), kMaxFeedRepairRangeCount);
  if (payload.size() != ranges.count * sizeof(EncodedRange)) return std::nullopt;
  for (std::size_t index = 0; index < ranges.count; ++index) {
    const auto [offset, count] = read_unaligned<EncodedRange>(payload, index * sizeof(EncodedRange));
    const std::uint64_t begin = request->first_sequence + offset;
    if (count == 0 || (index != 0 && begin < ranges.values[index - 1].end)) return std::nullopt;
    ranges.values[index] = {begin, begin + count};
  }
  return request;
}

std::optional<FeedRepairMessage> FeedRepairCodec::decode_message(std::span<const std::byte> bytes,
                                                                 MessageType type) noexcept {
  if (bytes.size() < sizeof(FeedRepairMessage) || get_message_type(bytes) != type ||
      envelope_reader_.verify_datagram(bytes) != EnvelopeStatus::kValid) {
    return std::nullopt;
  }
  const auto message = read_fixed_part<FeedRepairMessage>(bytes);
  const bool is_valid = message.first_sequence < kMaxFeedSequence && message.unavailable_count < kMaxFeedSequence;
  return is_valid ? std::optional(message) : std::nullopt;
}

}  // namespace furlong
