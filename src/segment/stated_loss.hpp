#pragma once

#include <compare>
#include <cstdint>

namespace furlong {

// Identifies a loss that a handler has stated in a session. A higher one includes every lower one.
struct StatedLoss {
  static constexpr std::uint64_t kMaxCount = UINT32_MAX;

  std::uint64_t sequence = 0;  // The feed sequence at which it was stated, or 0 for no loss.
  // Orders the losses at `sequence`, between which a handler may have restated. With 0, any feed gap there covers it.
  std::uint64_t count = 0;

  // What a feed gap at gap_sequence records of it.
  [[nodiscard]] constexpr StatedLoss limit_sequence(std::uint64_t gap_sequence) const noexcept {
    return sequence <= gap_sequence ? *this : StatedLoss{gap_sequence};
  }
  // True if a table whose last feed gap is at gap_sequence, and has recorded `recorded`, has no value from before it.
  [[nodiscard]] constexpr bool is_covered_by(std::uint64_t gap_sequence, const StatedLoss& recorded) const noexcept {
    return gap_sequence > sequence || (gap_sequence == sequence && (count == 0 || recorded >= *this));
  }
  friend auto operator<=>(const StatedLoss&, const StatedLoss&) = default;
};

}  // namespace furlong
