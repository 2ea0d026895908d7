#include "feed/live/live_format.hpp"

#include <algorithm>
#include <bit>
#include <cstring>

#include "core/enum_name.hpp"
#include "core/unaligned.hpp"
#include "feed/trace.hpp"
#include "segment/feed_order.hpp"
#include "wire/wire.hpp"

namespace furlong {
namespace {

std::uint32_t compute_feed_checksum(std::span<const std::byte> datagram) noexcept {
  return static_cast<std::uint32_t>(hash_bytes(datagram.subspan(offsetof(FeedDatagramHeader, version))));
}

}  // namespace

std::string_view describe_reason(FeedDropReason reason) noexcept {
  return select_name(reason,
                     {"none", "its magic number, size or sequence is not that of a feed datagram",
                      "it has live feed format 1; upgrade its sender to format 2 (CHANGELOG.md, 0.3.0)",
                      "its format version is not 2 or 3", "its checksum is wrong",
                      "it belongs to another stream; the sender must use the same stream name",
                      "its session start is not a past time in nanoseconds since 1970, or its feed time is before that",
                      "its source address is not in feed.sender_addresses"});
}

std::size_t encode_feed_datagram(const FeedBatch& message, std::uint64_t stream_id, std::span<std::byte> bytes,
                                 bool is_backlog) noexcept {
  const FeedDatagramHeader header{.version = is_backlog ? kBacklogDatagramVersion : kFeedDatagramVersion,
                                  .update_count = static_cast<std::uint16_t>(message.updates.size()),
                                  .stream_id = static_cast<std::uint32_t>(stream_id),
                                  .session_start_ns = message.session_start_ns,
                                  .first_sequence = message.first_sequence,
                                  .feed_time_ns = message.feed_time_ns};
  const auto datagram = bytes.first(get_feed_datagram_size(message.updates.size()));
  std::memcpy(datagram.data(), &header, sizeof(header));
  std::ranges::copy(std::as_bytes(message.updates), datagram.begin() + sizeof(header));
  const std::uint32_t checksum = compute_feed_checksum(datagram);
  std::memcpy(&datagram[offsetof(FeedDatagramHeader, checksum)], &checksum, sizeof(checksum));
  return datagram.size();
}

FeedDropReason decode_feed_header(std::span<const std::byte> bytes, std::uint64_t stream_id,
                                  FeedBatch& datagram) noexcept {
  if (bytes.size() < offsetof(FeedDatagramHeader, update_count) ||
      read_unaligned<std::array<char, 4>>(bytes, 0) != kFeedDatagramMagic) {
    return FeedDropReason::kMalformed;
  }
  // Before the size, because a heartbeat of format 1 is shorter than this header.
  const auto version = read_unaligned<std::uint16_t>(bytes, offsetof(FeedDatagramHeader, version));
  if (version != kFeedDatagramVersion && version != kBacklogDatagramVersion)
    return version == 1 ? FeedDropReason::kVersion1 : FeedDropReason::kVersion;
  // A datagram is misaligned only if it was coalesced with malformed ones.
  if (bytes.size() < sizeof(FeedDatagramHeader) || std::bit_cast<std::uintptr_t>(bytes.data()) % alignof(Update) != 0) {
    return FeedDropReason::kMalformed;
  }
  const auto header = read_unaligned<FeedDatagramHeader>(bytes, 0);
  if (header.update_count > kMaxFeedDatagramUpdates || bytes.size() != get_feed_datagram_size(header.update_count) ||
      header.first_sequence == 0 || header.first_sequence >= kMaxFeedSequence - header.update_count) {
    return FeedDropReason::kMalformed;
  }
  if (header.stream_id != static_cast<std::uint32_t>(stream_id)) return FeedDropReason::kStream;
  // Admission compares a new session's start with this host's wall clock.
  const std::int64_t min_time_ns = version == kBacklogDatagramVersion ? kMinFeedTimeNs : header.session_start_ns;
  if (header.session_start_ns < kMinFeedTimeNs || header.feed_time_ns < min_time_ns ||
      std::max(header.session_start_ns, header.feed_time_ns) >= kMaxFeedTimeNs) {
    return FeedDropReason::kSessionStart;
  }
  const auto* const updates = reinterpret_cast<const Update*>(bytes.subspan(sizeof(header)).data());
  datagram = {header.session_start_ns, header.first_sequence, header.feed_time_ns, 0, {updates, header.update_count}};
  return FeedDropReason::kNone;
}

bool has_valid_feed_checksum(std::span<const std::byte> bytes) noexcept {
  return read_unaligned<std::uint32_t>(bytes, offsetof(FeedDatagramHeader, checksum)) == compute_feed_checksum(bytes);
}

FeedDropReason decode_feed_datagram(std::span<const std::byte> bytes, std::uint64_t stream_id,
                                    FeedBatch& datagram) noexcept {
  const FeedDropReason reason = decode_feed_header(bytes, stream_id, datagram);
  return reason != FeedDropReason::kNone || has_valid_feed_checksum(bytes) ? reason : FeedDropReason::kChecksum;
}

}  // namespace furlong
