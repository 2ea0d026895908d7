#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <span>
#include <string_view>

#include "furlong/clock.hpp"
#include "furlong/feed_message.hpp"

namespace furlong {

// The live feed's datagram of docs/feeds.md: this header, then update_count updates.
inline constexpr std::array<char, 4> kFeedDatagramMagic{'F', 'U', 'R', 'F'};
inline constexpr std::uint16_t kFeedDatagramVersion = 2;
// The same layout, for a feed time before the session start.
inline constexpr std::uint16_t kBacklogDatagramVersion = 3;
inline constexpr std::int64_t kMinFeedTimeNs = 946'684'800 * kSecondNs;  // The year 2000.
inline constexpr std::size_t kMaxFeedDatagramUpdates = 1636;             // What the largest UDP payload holds.

struct FeedDatagramHeader {
  std::array<char, 4> magic = kFeedDatagramMagic;
  std::uint32_t checksum = 0;  // The low half of XXH3-64 of every later byte.
  std::uint16_t version = kFeedDatagramVersion;
  std::uint16_t update_count = 0;
  std::uint32_t stream_id = 0;  // The low half of get_stream_id().
  std::int64_t session_start_ns = 0;
  std::uint64_t first_sequence = 0;
  std::int64_t feed_time_ns = 0;
};
static_assert(sizeof(FeedDatagramHeader) == 40);

enum class FeedDropReason : std::uint8_t {
  kNone,
  kMalformed,
  kVersion1,
  kVersion,
  kChecksum,
  kStream,
  kSessionStart,
  kSender
};

// The cause, and the remedy where there is one.
[[nodiscard]] std::string_view describe_reason(FeedDropReason reason) noexcept;

[[nodiscard]] constexpr std::size_t get_feed_datagram_size(std::size_t update_count) noexcept {
  return sizeof(FeedDatagramHeader) + update_count * sizeof(Update);
}

// Writes `message` as one datagram at the start of `bytes`, which must hold it, and returns its size.
std::size_t encode_feed_datagram(const FeedBatch& message, std::uint64_t stream_id, std::span<std::byte> bytes,
                                 bool is_backlog = false) noexcept;

// Sets `datagram`, which then refers to `bytes`, and returns kNone if `bytes` is valid for this stream. Neither its
// updates nor its times are validated, and its arrival time is 0.
[[nodiscard]] FeedDropReason decode_feed_datagram(std::span<const std::byte> bytes, std::uint64_t stream_id,
                                                  FeedBatch& datagram) noexcept;

// The two steps of decode_feed_datagram, so that a repeat can be dropped before its updates are read.
[[nodiscard]] FeedDropReason decode_feed_header(std::span<const std::byte> bytes, std::uint64_t stream_id,
                                                FeedBatch& datagram) noexcept;
[[nodiscard]] bool has_valid_feed_checksum(std::span<const std::byte> bytes) noexcept;

}  // namespace furlong
