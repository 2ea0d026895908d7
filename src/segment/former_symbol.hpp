#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>

#include "furlong/instrument_state.hpp"

namespace furlong {

// A symbol that lost its id, or was defined with an id that no table has. It can return under another id, and then has
// no default for unknown_fields. A session's list of them only grows (journal/former-symbols.md).
struct FormerSymbol {
  Symbol symbol{};             // Empty in the last one of a full list, which stands for every symbol.
  std::uint64_t sequence = 0;  // Of the update that added it.
  std::uint64_t unknown_fields = 0;

  // In a snapshot they follow the instruments, as undefined entries.
  [[nodiscard]] InstrumentState to_entry() const noexcept {
    return {.sequence = sequence, .volume = unknown_fields, .symbol = symbol};
  }
  [[nodiscard]] static FormerSymbol from_entry(const InstrumentState& entry) noexcept {
    return {entry.symbol, entry.sequence, entry.volume};
  }
};

[[nodiscard]] constexpr std::uint32_t get_max_former_symbols(std::uint32_t max_instruments) noexcept {
  return std::clamp<std::uint32_t>(std::bit_ceil(max_instruments), 256, 65'536);
}
[[nodiscard]] constexpr std::uint32_t get_max_snapshot_entries(std::uint32_t max_instruments) noexcept {
  return max_instruments + get_max_former_symbols(max_instruments);
}

}  // namespace furlong
