#include "feed/live/live_format.hpp"

#include <algorithm>
#include <cstring>

#include "core/enum_name.hpp"
#include "feed/files/byte_stream.hpp"
#include "feed/trace.hpp"
#include "wire/wire.hpp"

namespace furlong {
namespace {

std::uint32_t compute_feed_checksum(std::span<const std::byte> datagram) noexcept {
  return static_cast<std::uint32_t>(hash_bytes(datagram.subspan(offsetof(FeedDatagramHeader, version))));
}

}  // namespace

std::string_view describe_reason(FeedDropReason reason) noexcept {
  return select_name(reason, {"none", "its magic number, size or sequence is not that of a feed datagram",
                              "its format version is not 1", "its checksum is wrong",
                              "it belongs to another stream; the sender must use the same stream name",
                              "its source address is not in feed.sender_addresses"});
}

std::size_t encode_feed_datagram(const FeedBatch& message, std::uint64_t stream_id,
                                 std::span<std::byte> bytes) noexcept {
  const FeedDatagramHeader header{.update_count = static_cast<std::uint16_t>(message.updates.size()),
                                  .stream_id = static_cast<std::uint32_t>(stream_id),
                                  .session_id = message.session_id,
                                  .first_sequence = message.first_sequence};
  const auto datagram = bytes.first(get_feed_datagram_size(message.updates.size()));
  std::memcpy(datagram.data(), &header, sizeof(header));
  std::ranges::copy(std::as_bytes(message.updates), datagram.begin() + sizeof(header));
  const std::uint32_t checksum = compute_feed_checksum(datagram);
  std::memcpy(&datagram[offsetof(FeedDatagramHeader, checksum)], &checksum, sizeof(checksum));
  return datagram.size();
}

FeedDropReason decode_feed_datagram(std::span<const std::byte> bytes, std::uint64_t stream_id,
                                    FeedDatagram& datagram) noexcept {
  if (bytes.size() < sizeof(FeedDatagramHeader)) return FeedDropReason::kMalformed;
  const auto header = read_unaligned<FeedDatagramHeader>(bytes, 0);
  if (header.magic != kFeedDatagramMagic) return FeedDropReason::kMalformed;
  if (header.version != kFeedDatagramVersion) return FeedDropReason::kVersion;
  if (header.update_count > kMaxFeedDatagramUpdates || bytes.size() != get_feed_datagram_size(header.update_count)) {
    return FeedDropReason::kMalformed;
  }
  if (header.checksum != compute_feed_checksum(bytes)) return FeedDropReason::kChecksum;
  if (header.stream_id != static_cast<std::uint32_t>(stream_id)) return FeedDropReason::kStream;
  if (header.session_id == 0 || header.first_sequence == 0 ||
      header.first_sequence >= kMaxFeedSequence - header.update_count) {
    return FeedDropReason::kMalformed;
  }
  datagram = {header.session_id, header.first_sequence, bytes.subspan(sizeof(header)), header.checksum};
  return FeedDropReason::kNone;
}

}  // namespace furlong
