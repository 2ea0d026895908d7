#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

#include "segment/stream_state.hpp"

// The records of live and repair datagrams. Each is three words and decodes without the others. A compact record holds
// an ordinary quote or trade in bit fields. Any other update is an extended record, with its payload in an extension of
// the same size. docs/wire-format.md is the contract, and journal/wire-records.md has the alternatives.
namespace furlong {

inline constexpr std::size_t kWireRecordSize = 24;
inline constexpr std::size_t kMaxDecodeCount = 64;
// encode_compact and decode_compact write whole vectors: up to this many elements more than their input has.
inline constexpr std::size_t kCodecSlackCount = 3;

// What the times of a datagram's records are relative to.
struct BaseTimes {
  std::int64_t origin_time_ns = 0;
  std::int64_t source_time_ns = 0;
};

// Stops at the first update that needs an extended record. Returns the number before it.
[[nodiscard]] std::size_t encode_compact(std::span<const RecordLine> updates, const BaseTimes& base,
                                         std::byte* records) noexcept;
// The update's payload belongs in the extension with `extension_index`.
void encode_extended(const Record& source, const BaseTimes& base, std::uint64_t extension_index,
                     std::byte* record) noexcept;

struct DecodeSummary {
  std::uint64_t extended_bits = 0;  // Bit i is set if record i is extended.
  bool has_id_over_limit = false;   // Can miss an extended record's.
};

// Decodes up to kMaxDecodeCount records as if all were compact, which gives an extended one only its origin time.
[[nodiscard]] DecodeSummary decode_compact(std::span<const std::byte> records, const BaseTimes& base,
                                           std::uint32_t max_instruments, TimedUpdate* updates) noexcept;
// False if the record's extension is not in `extensions`.
[[nodiscard]] bool decode_extended(const std::byte* record, std::span<const std::byte> extensions,
                                   Update& update) noexcept;

}  // namespace furlong
