#include "feed/live/live_format.hpp"

#include <algorithm>
#include <cstring>

#include "core/enum_name.hpp"
#include "feed/trace.hpp"
#include "segment/feed_order.hpp"

namespace furlong {
namespace {

constexpr std::array<char, 4> kEarlierFormatMagic{'F', 'U', 'R', 'F'};

FeedDropReason check_header(const FeedDatagramHeader& header, FeedClock feed_clock) noexcept {
  if (header.header.type != MessageType::kFeedFrame && header.header.type != MessageType::kFeedRecords)
    return FeedDropReason::kUnsupported;
  if (header.update_count > kMaxFrameUpdateCount || header.first_sequence == 0 ||
      header.first_sequence >= kMaxFeedSequence - header.update_count) {
    return FeedDropReason::kMalformed;
  }
  if (feed_clock == FeedClock::kDeclared && (header.header.flags & kNeedsClockProbesFlag) != 0)
    return FeedDropReason::kClock;
  const std::int64_t min_time_ns = header.is_backlog != 0 ? kMinFeedTimeNs : header.session_start_ns;
  const bool has_valid_times = header.session_start_ns >= kMinFeedTimeNs && header.feed_time_ns >= min_time_ns &&
                               std::max(header.session_start_ns, header.feed_time_ns) < kMaxFeedTimeNs;
  return has_valid_times ? FeedDropReason::kNone : FeedDropReason::kSessionStart;
}

}  // namespace

std::string_view describe_reason(FeedDropReason reason) noexcept {
  return select_name(
      reason, {"none", "its size, sequence or updates are not those of a feed datagram",
               "it has another format than 6; upgrade its sender (CHANGELOG.md, 0.4.0)", "its checksum is wrong",
               "it belongs to another stream or protocol; the sender must use the same stream name",
               "it is not authenticated by the feed's key; give the sender and the publishers the same key, or none",
               "it has a message type or a required flag that this release does not know",
               "its session start is not a past time in nanoseconds since 1970, or its feed time is before that",
               "its sender started without feed.max_clock_error; give it the publishers' file, and restart it",
               "its source address is not in feed.sender_addresses"});
}

FeedEncoder::FeedEncoder(const EnvelopeOptions& options, std::size_t max_datagram_size, bool offers_repair,
                         bool needs_clock_probes)
    : datagram_size_(max_datagram_size),
      flags_(static_cast<std::uint16_t>((offers_repair ? kOffersRepairFlag : 0) |
                                        (needs_clock_probes ? kNeedsClockProbesFlag : 0))),
      buffer_(get_max_datagram_count(datagram_size_) * datagram_size_),
      envelope_writer_(options) {}

DatagramBatch FeedEncoder::encode_batch(FeedBatch& message) noexcept {
  std::size_t size = 0;
  do {
    FeedDatagramHeader header{.header = {.type = MessageType::kFeedFrame, .flags = flags_},
                              .session_start_ns = message.session_start_ns,
                              .first_sequence = message.first_sequence,
                              .feed_time_ns = message.feed_time_ns,
                              .is_backlog = message.feed_time_ns < message.session_start_ns ? 1U : 0U,
                              .base_source_time_ns = message.updates.empty() ? 0 : message.updates[0].source_time_ns};
    std::span<std::byte> datagram = std::span(buffer_).subspan(size, datagram_size_);
    frame_encoder_.begin_frame(datagram.subspan(sizeof(header)), {0, header.base_source_time_ns});
    header.update_count = static_cast<std::uint32_t>(frame_encoder_.add_updates(message.updates));
    message.updates = message.updates.subspan(header.update_count);
    message.first_sequence += header.update_count;
    datagram = datagram.first(sizeof(header) + frame_encoder_.finish_frame(!message.updates.empty()));
    write_unaligned(datagram, 0, header);
    envelope_writer_.seal_datagram(datagram, sizeof(header));
    size += datagram.size();
  } while (!message.updates.empty() && size != buffer_.size());
  return {std::span(buffer_).first(size), datagram_size_};
}

FeedDecoder::FeedDecoder(const EnvelopeOptions& options, FeedClock feed_clock)
    : feed_clock_(feed_clock), envelope_reader_(options), updates_(kMaxFrameUpdateCount + kFrameSlackCount) {}

FeedDropReason FeedDecoder::decode_datagram(std::span<const std::byte> bytes, FeedBatch& datagram) noexcept {
  FeedDropReason reason = decode_header(bytes, datagram);
  if (reason == FeedDropReason::kNone) reason = verify_datagram(bytes);
  return reason == FeedDropReason::kNone ? decode_updates(bytes) : reason;
}

FeedDropReason FeedDecoder::decode_header(std::span<const std::byte> bytes, FeedBatch& datagram) noexcept {
  if (!envelope_reader_.has_expected_header(bytes)) [[unlikely]] {
    const bool has_earlier_format =
        bytes.size() >= kEarlierFormatMagic.size() && read_unaligned<std::array<char, 4>>(bytes) == kEarlierFormatMagic;
    return has_earlier_format ? FeedDropReason::kVersion : verify_datagram(bytes);
  }
  const auto header = read_fixed_part<FeedDatagramHeader>(bytes);
  if (const FeedDropReason reason = check_header(header, feed_clock_); reason != FeedDropReason::kNone) [[unlikely]] {
    const FeedDropReason envelope_reason = verify_datagram(bytes);
    return envelope_reason != FeedDropReason::kNone ? envelope_reason : reason;
  }
  datagram = {header.session_start_ns, header.first_sequence, header.feed_time_ns, 0,
              std::span(updates_).first(header.update_count)};
  return FeedDropReason::kNone;
}

FeedDropReason FeedDecoder::verify_datagram(std::span<const std::byte> bytes) noexcept {
  switch (envelope_reader_.verify_datagram(bytes)) {
    case EnvelopeStatus::kValid:
      return FeedDropReason::kNone;
    case EnvelopeStatus::kForeign:
      return FeedDropReason::kStream;
    case EnvelopeStatus::kOtherVersion:
      return FeedDropReason::kVersion;
    case EnvelopeStatus::kUnauthenticated:
      return FeedDropReason::kUnauthenticated;
    case EnvelopeStatus::kUnsupported:
      return FeedDropReason::kUnsupported;
    case EnvelopeStatus::kMalformed:
      break;
  }
  return envelope_reader_.has_expected_header(bytes) ? FeedDropReason::kChecksum : FeedDropReason::kMalformed;
}

FeedDropReason FeedDecoder::decode_updates(std::span<const std::byte> bytes) noexcept {
  const auto header = read_fixed_part<FeedDatagramHeader>(bytes);
  const std::span<const std::byte> payload = get_payload(bytes);
  if (header.header.type == MessageType::kFeedFrame) [[likely]] {
    const FrameStatus status = frame_decoder_.decode_frame(
        payload, header.update_count, {0, header.base_source_time_ns}, UINT32_MAX, updates_.data());
    return status != FrameStatus::kMalformed ? FeedDropReason::kNone : FeedDropReason::kMalformed;
  }
  if (payload.size() != header.update_count * sizeof(Update)) return FeedDropReason::kMalformed;
  std::ranges::copy(payload, std::as_writable_bytes(std::span(updates_)).begin());
  return FeedDropReason::kNone;
}

}  // namespace furlong
