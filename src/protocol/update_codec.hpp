#pragma once

#include <algorithm>
#include <bit>
#include <cstddef>
#include <cstdint>
#include <cstring>

#include "segment/stream_state.hpp"

namespace furlong {

inline constexpr unsigned kOriginUnitBits = 6;

inline void encode_update(const Update& update, std::int64_t delay_ns, std::byte* record) noexcept {
  const auto delay = static_cast<std::uint16_t>(std::clamp<std::int64_t>(delay_ns >> kOriginUnitBits, 0, 0xFFFF));
  std::memcpy(record, &update, sizeof(update));
  std::memcpy(record + offsetof(Update, reserved), &delay, sizeof(delay));
}

// A delta-coded record is a u32 with the kind, the flags and seven 3-bit length codes, then seven little-endian fields
// without their leading zero bytes. Times are differences from the previous record of the datagram, and a quote's ask
// is a difference from its bid. Records are read and written in 8-byte words, so buffers need kMaxDeltaRecordSize of slack.
inline constexpr std::size_t kMaxDeltaRecordSize = 42;

struct DeltaState {
  std::uint64_t source_time_ns = 0;
  std::uint64_t delay = 0;
};

inline std::uint64_t encode_zigzag(std::uint64_t value) noexcept { return value << 1U ^ -(value >> 63U); }
inline std::uint64_t decode_zigzag(std::uint64_t value) noexcept { return value >> 1U ^ -(value & 1U); }

inline std::byte* encode_delta(const Update& update, std::int64_t delay_ns, DeltaState& state, std::byte* record) noexcept {
  const auto delay = static_cast<std::uint64_t>(std::clamp<std::int64_t>(delay_ns >> kOriginUnitBits, 0, 0xFFFF));
  const auto source_time_ns = static_cast<std::uint64_t>(update.source_time_ns);
  const auto& words = update.payload_words;
  const std::uint64_t quote_mask = -static_cast<std::uint64_t>(update.kind == UpdateKind::kQuote);
  const std::uint64_t fields[]{update.instrument_id, (delay - state.delay) & 0xFFFFU,
                               encode_zigzag(source_time_ns - state.source_time_ns), words[0],
                               encode_zigzag(words[1] - (words[0] & quote_mask)), words[2] & 0xFFFF'FFFFU, words[2] >> 32U};
  state = {source_time_ns, delay};
  std::uint32_t control = static_cast<std::uint32_t>(update.kind) << 21U | std::uint32_t{update.flags} << 24U;
  std::byte* target = record + sizeof(control);
#pragma GCC unroll 7
  for (unsigned index = 0; index < 7; ++index) {
    const auto size = static_cast<unsigned>(71 - std::countl_zero(fields[index] | 1U)) / 8;
    const unsigned code = std::min(size, 7U);  // 7 stands for 8 bytes.
    control |= code << 3 * index;
    std::memcpy(target, &fields[index], 8);
    target += code + (code + 1) / 8;
  }
  std::memcpy(record, &control, sizeof(control));
  return target;
}

// Writes the fixed form to `target`.
inline const std::byte* decode_delta(const std::byte* record, DeltaState& state, std::byte* target) noexcept {
  static constexpr std::uint64_t kMasks[]{0, 0xFF, 0xFFFF, 0xFF'FFFF, 0xFFFF'FFFF, 0xFF'FFFF'FFFF, 0xFFFF'FFFF'FFFF, ~0ULL};
  std::uint32_t control = 0;
  std::memcpy(&control, record, sizeof(control));
  record += sizeof(control);
  std::uint64_t fields[7];
#pragma GCC unroll 7
  for (unsigned index = 0; index < 7; ++index) {
    const unsigned code = control >> 3 * index & 7U;
    std::memcpy(&fields[index], record, 8);
    fields[index] &= kMasks[code];
    record += code + (code + 1) / 8;
  }
  state = {state.source_time_ns + decode_zigzag(fields[2]), (state.delay + fields[1]) & 0xFFFFU};
  const std::uint64_t kind = control >> 21U & 7U;
  const std::uint64_t quote_mask = -static_cast<std::uint64_t>(kind == static_cast<unsigned>(UpdateKind::kQuote));
  const std::uint64_t words[]{(fields[0] & 0xFFFF'FFFFU) | kind << 32U | std::uint64_t{control >> 24U} << 40U | state.delay << 48U,
                              state.source_time_ns, fields[3], decode_zigzag(fields[4]) + (fields[3] & quote_mask),
                              fields[5] | fields[6] << 32U};
  for (unsigned index = 0; index < 5; ++index) std::memcpy(target + 8 * index, &words[index], 8);
  return record;
}

// The result keeps the delay in its reserved field, which every consumer clears or replaces.
inline TimedUpdate decode_update(const std::byte* record, std::int64_t base_time_ns) noexcept {
  TimedUpdate timed;
  std::memcpy(&timed.update, record, sizeof(Update));
  timed.origin_time_ns = base_time_ns + (std::int64_t{timed.update.reserved} << kOriginUnitBits);
  return timed;
}

}  // namespace furlong
