#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <string_view>
#include <vector>

#include "furlong/clock.hpp"
#include "furlong/feed_message.hpp"
#include "protocol/cluster_config.hpp"
#include "transport/transport.hpp"
#include "wire/envelope.hpp"
#include "wire/packed_frame.hpp"

// The live feed's datagrams. docs/feeds.md is the contract.
namespace furlong {

inline constexpr std::int64_t kMinFeedTimeNs = 946'684'800 * kSecondNs;  // The year 2000.

inline constexpr std::uint16_t kOffersRepairFlag = 1;  // In the envelope: the sender answers repair requests.
// In the envelope: the feed times are not of the sender's wall clock, so feed.max_clock_error does not bound them.
inline constexpr std::uint16_t kNeedsClockProbesFlag = 2;

// The payload is update_count updates: a packed frame in kFeedFrame, and Update structs in kFeedRecords.
struct FeedDatagramHeader {
  WireHeader header{.type = MessageType::kFeedFrame};
  std::int64_t session_start_ns = 0;
  std::uint64_t first_sequence = 0;
  std::int64_t feed_time_ns = 0;
  std::uint32_t update_count = 0;
  std::uint32_t is_backlog = 0;          // 1 allows a feed time before the session start.
  std::int64_t base_source_time_ns = 0;  // Of a packed frame.
};
static_assert(sizeof(FeedDatagramHeader) == 104);

enum class FeedDropReason : std::uint8_t {
  kNone,
  kMalformed,
  kVersion,
  kChecksum,
  kStream,
  kUnauthenticated,
  kUnsupported,
  kSessionStart,
  kClock,
  kSender
};

// The cause, and the remedy where there is one.
[[nodiscard]] std::string_view describe_reason(FeedDropReason reason) noexcept;

// `bytes` has passed FeedDecoder::decode_header.
[[nodiscard]] inline bool has_repair_offer(std::span<const std::byte> bytes) noexcept {
  return (read_unaligned<std::uint16_t>(bytes, offsetof(WireHeader, flags)) & kOffersRepairFlag) != 0;
}

class FeedEncoder {
 public:
  // Throws what the KeyStore throws.
  FeedEncoder(const EnvelopeOptions& options, std::size_t max_datagram_size, bool offers_repair = false,
              bool needs_clock_probes = false);

  // Encodes as many updates as one send call carries, or a heartbeat, and removes them from `message`. The result is
  // valid until the next call.
  [[nodiscard]] DatagramBatch encode_batch(FeedBatch& message) noexcept;

 private:
  std::size_t datagram_size_;
  std::uint16_t flags_;
  std::vector<std::byte> buffer_;
  EnvelopeWriter envelope_writer_;
  FrameEncoder frame_encoder_;
};

// It validates neither the updates nor the order of the times.
class FeedDecoder {
 public:
  // Throws what the KeyStore throws.
  explicit FeedDecoder(const EnvelopeOptions& options, FeedClock feed_clock = FeedClock::kProbed);

  // With kNone it sets `datagram`, whose arrival time is 0, and whose updates are valid until the next decode_updates.
  [[nodiscard]] FeedDropReason decode_datagram(std::span<const std::byte> bytes, FeedBatch& datagram) noexcept;

  // Its three steps, so that a repeat can be dropped after the first. Nothing is authentic before the second, and the
  // updates have no content before the third.
  [[nodiscard]] FeedDropReason decode_header(std::span<const std::byte> bytes, FeedBatch& datagram) noexcept;
  [[nodiscard]] FeedDropReason verify_datagram(std::span<const std::byte> bytes) noexcept;
  [[nodiscard]] FeedDropReason decode_updates(std::span<const std::byte> bytes) noexcept;

 private:
  FeedClock feed_clock_;
  EnvelopeReader envelope_reader_;
  FrameDecoder frame_decoder_;
  std::vector<Update> updates_;
};

}  // namespace furlong
