#pragma once

#include <cstddef>
#include <cstdint>
#include <cstring>
#include <span>

#include "segment/stream_state.hpp"

// The records of live and repair datagrams. Each is three words and decodes without the others. A compact record holds
// an ordinary quote or trade in bit fields. Any other update is an extended record. Its payload is inline if it has at
// most 8 bytes, as a status and most symbols do, and otherwise in an extension of the same size as a record.
// docs/wire-format.md is the contract, and journal/wire-records.md has the alternatives.
namespace furlong {

inline constexpr std::size_t kWireRecordSize = 24;
inline constexpr std::size_t kMaxCodecCount = 64;
inline constexpr unsigned kExtendedShift = 47;  // The bit of a record's second word that marks it as extended.
// With this bit too, the lower bits are a biased offset from the base source time, and the third word is the payload.
inline constexpr std::uint64_t kInlinePayloadBit = std::uint64_t{1} << (kExtendedShift - 1);
inline constexpr std::uint64_t kInlineTimeBias = kInlinePayloadBit / 2;
// encode_records and decode_compact write whole vectors: up to this many elements more than their input has.
inline constexpr std::size_t kCodecSlackCount = 3;

// What the times of a datagram's records are relative to.
struct BaseTimes {
  std::int64_t origin_time_ns = 0;
  std::int64_t source_time_ns = 0;
};

// The free part of a datagram.
struct EncodeTarget {
  std::byte* records;
  std::byte* extensions;  // The datagram's first.
  std::size_t first_extension_index;
  std::size_t free_count;  // Of records and extensions together.
};

struct EncodeSummary {
  std::size_t update_count = 0;
  std::size_t extension_count = 0;
};

// Encodes as many leading updates as fit, up to kMaxCodecCount.
[[nodiscard]] EncodeSummary encode_records(std::span<const RecordLine> updates, const BaseTimes& base,
                                           const EncodeTarget& target) noexcept;

struct DecodeSummary {
  std::uint64_t extended_bits = 0;  // Bit i is set if record i is extended.
  bool has_id_over_limit = false;   // Can miss an extended record's.
};

// Decodes up to kMaxCodecCount records as if all were compact, which gives an extended one only its origin time.
[[nodiscard]] DecodeSummary decode_compact(std::span<const std::byte> records, const BaseTimes& base,
                                           std::uint32_t max_instruments, TimedUpdate* updates) noexcept;
// False if the record's extension is not in `extensions`.
[[nodiscard]] inline bool decode_extended(const std::byte* record, std::span<const std::byte> extensions,
                                          const BaseTimes& base, Update& update) noexcept {
  std::uint64_t second_word = 0;
  std::memcpy(&second_word, record + 8, sizeof(second_word));
  std::memcpy(static_cast<void*>(&update), record, offsetof(Update, source_time_ns));
  if ((second_word & kInlinePayloadBit) != 0) {
    update.source_time_ns = static_cast<std::int64_t>(static_cast<std::uint64_t>(base.source_time_ns) +
                                                      second_word % kInlinePayloadBit - kInlineTimeBias);
    update.payload_words = {};
    std::memcpy(update.payload_words.data(), record + 16, 8);
    return true;
  }
  const std::uint64_t offset = second_word % kInlinePayloadBit * kWireRecordSize;
  if (offset + kWireRecordSize > extensions.size()) return false;
  std::memcpy(&update.source_time_ns, record + 16, sizeof(update.source_time_ns));
  std::memcpy(&update.payload_words, &extensions[offset], kWireRecordSize);
  return true;
}

}  // namespace furlong
