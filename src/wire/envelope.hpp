#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <cstring>
#include <memory>
#include <span>
#include <string_view>

#include "core/unaligned.hpp"
#include "furlong/update.hpp"
#include "wire/key_store.hpp"

// What every datagram of a cluster and of its live feed has: a WireHeader, the body of its type, and any payload.
// docs/wire-format.md is the contract, and journal/authentication.md has the design of nonces and replay protection.
namespace furlong {

inline constexpr std::uint16_t kWireMagic = 0x4C46;  // "FL"
inline constexpr std::uint8_t kWireFormatVersion = 7;
inline constexpr std::uint8_t kLiveFeedFormatVersion = 6;  // Users write senders of their own.

enum class MessageType : std::uint8_t {
  kLive = 1,
  kRepair,
  kSnapshotChunk,
  kProbe,
  kStatus,
  kRepairRequest,
  kSnapshotRequest,
  kFragment,  // Of the rotation (protocol/relay/fragment.hpp).
  kJoin,      // Of the leases (protocol/membership/membership.hpp).
  kMemberList,
  // The live feed.
  kFeedRecords = 64,
  kFeedFrame,
  kClockProbe,
  kClockReply,
  kFeedRepairRequest,
  kFeedRepairStatus,
};

[[nodiscard]] constexpr std::uint8_t get_supported_version(MessageType type) noexcept {
  return type < MessageType::kFeedRecords ? kWireFormatVersion : kLiveFeedFormatVersion;
}

// Only the live feed has a flag. A receiver ignores an unknown one, unless it is one of these.
inline constexpr std::uint16_t kRequiredFlagsMask = 0xFF00;

// A sender sets the type and the epoch, and an EnvelopeWriter the rest.
struct WireHeader {
  std::uint16_t magic = kWireMagic;
  std::uint8_t format_version = kWireFormatVersion;
  MessageType type{};
  std::uint32_t checksum = 0;
  std::uint64_t stream_id = 0;  // The fields up to here are the same in every version.
  Tag tag{};
  std::uint16_t body_size = 0;
  std::uint16_t flags = 0;
  std::uint64_t run_id = 0;   // Random, for each EnvelopeWriter.
  std::uint32_t counter = 0;  // Of its datagrams, from 1. With run_id it is the tag's nonce.
  std::uint8_t key_id = 0;    // 0: there is no tag.
  std::uint8_t site = 0;      // The sender's.
  std::uint16_t partition = 0;
  Epoch epoch;
};
static_assert(sizeof(WireHeader) == 64);

// XXH3-64.
[[nodiscard]] std::uint64_t hash_bytes(std::span<const std::byte> bytes) noexcept;
// In both, `datagram` has at least 16 bytes.
[[nodiscard]] std::uint32_t compute_checksum(std::span<const std::byte> datagram) noexcept;
void write_checksum(std::span<std::byte> datagram) noexcept;

// `datagram` has at least 16 bytes.
[[nodiscard]] inline std::uint8_t get_format_version(std::span<const std::byte> datagram) noexcept {
  return read_unaligned<std::uint8_t>(datagram, offsetof(WireHeader, format_version));
}

[[nodiscard]] inline MessageType get_message_type(std::span<const std::byte> datagram) noexcept {
  return datagram.size() < sizeof(WireHeader) ? MessageType{}
                                              : read_unaligned<MessageType>(datagram, offsetof(WireHeader, type));
}

// The header and the body. `datagram` has at least a WireHeader.
[[nodiscard]] inline std::span<const std::byte> get_fixed_part(std::span<const std::byte> datagram) noexcept {
  const std::size_t body_size = read_unaligned<std::uint16_t>(datagram, offsetof(WireHeader, body_size));
  return datagram.first(std::min(sizeof(WireHeader) + body_size, datagram.size()));
}
[[nodiscard]] inline std::span<const std::byte> get_payload(std::span<const std::byte> datagram) noexcept {
  return datagram.subspan(get_fixed_part(datagram).size());
}

// Reads a struct that starts with a WireHeader. Fields that the sender's body lacks are zero, and further ones are
// ignored, so a release can append a field whose zero means that it is absent.
template <typename Struct>
[[nodiscard]] Struct read_fixed_part(std::span<const std::byte> datagram) noexcept {
  const std::span<const std::byte> bytes = get_fixed_part(datagram);
  if (bytes.size() >= sizeof(Struct)) [[likely]]
    return read_unaligned<Struct>(bytes);
  std::array<std::byte, sizeof(Struct)> padded_bytes{};
  std::ranges::copy(bytes, padded_bytes.begin());
  return read_unaligned<Struct>(padded_bytes);
}

struct EnvelopeOptions {
  std::string_view stream;
  std::shared_ptr<KeyStore> keys;  // Null: datagrams have no tag.
  std::uint16_t partition = 0;
  std::uint8_t site = 0;
};

// One thread uses an object. It cannot be copied, because the copies would repeat each other's nonces.
class EnvelopeWriter {
 public:
  // Throws what the KeyStore throws.
  explicit EnvelopeWriter(const EnvelopeOptions& options);
  EnvelopeWriter(const EnvelopeWriter&) = delete;
  EnvelopeWriter& operator=(const EnvelopeWriter&) = delete;

  // Completes the header of a datagram whose header and body have fixed_size bytes. Nothing may change it afterwards.
  void seal_datagram(std::span<std::byte> datagram, std::size_t fixed_size) noexcept;

 private:
  friend class EnvelopeTest;

  WireHeader header_;                      // Of the last datagram.
  std::uint64_t fork_count_ = UINT64_MAX;  // When the run began.
  KeyCache keys_;
};

enum class [[nodiscard]] EnvelopeStatus : std::uint8_t{
    kValid,           kMalformed,
    kForeign,  // Of another protocol, stream or partition.
    kOtherVersion,
    kUnauthenticated,  // It is intact, and has a tag of no accepted key; or just one side has a key.
    kUnsupported,      // It has an unknown required flag.
};

// One thread uses an object.
class EnvelopeReader {
 public:
  // Throws what the KeyStore throws.
  explicit EnvelopeReader(const EnvelopeOptions& options);

  // It depends on the bytes alone, so a datagram can be forwarded unchanged. It accepts a replay.
  EnvelopeStatus verify_datagram(std::span<const std::byte> datagram) noexcept;
  // True if only the checksum, the tag or the flags can make verify_datagram refuse it.
  [[nodiscard]] bool has_expected_header(std::span<const std::byte> datagram) const noexcept;

 private:
  std::uint64_t stream_id_;
  std::uint16_t partition_;
  KeyCache keys_;
};

}  // namespace furlong
