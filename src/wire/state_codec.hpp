#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

#include "furlong/instrument_state.hpp"

// The entries of a snapshot chunk. Each is a bit mask of the bytes in which it differs from the chunk's previous entry,
// and then those bytes. docs/wire-format.md is the contract, and journal/recovery-pacing.md has the alternatives.
namespace furlong {

inline constexpr std::size_t kStateMaskSize = sizeof(InstrumentState) / 8;
inline constexpr std::size_t kMaxEncodedStateSize = kStateMaskSize + sizeof(InstrumentState) + sizeof(std::uint16_t);
// For estimating a transfer before it has arrived.
inline constexpr std::size_t kTypicalEncodedStateSize = 48;

// Encodes or decodes the entries of one chunk, in order.
class StateCodec {
 public:
  // Returns the encoded size. It can write to all of `target`.
  [[nodiscard]] std::size_t encode_state(std::uint32_t instrument_id, const InstrumentState& state,
                                         std::span<std::byte, kMaxEncodedStateSize> target) noexcept;
  // Returns the encoded size, or 0 if `source` is truncated.
  [[nodiscard]] std::size_t decode_state(std::span<const std::byte> source, std::uint32_t& instrument_id,
                                         InstrumentState& state) noexcept;

 private:
  // With its id in book_depth and lost_user_kinds. No id equals the initial one, so no mask is zero, and zeros can pad
  // a chunk.
  InstrumentState previous_{.book_depth = 0xFF, .lost_user_kinds = 0xFFFF};
};

}  // namespace furlong
