#pragma once

#include <cstddef>
#include <cstdint>

#include "furlong/update.hpp"

namespace furlong {

// Bits of InstrumentState::valid_fields. A feed gap clears all of them.
inline constexpr std::uint8_t kDefinitionValid = 1;
inline constexpr std::uint8_t kStatusValid = 2;
inline constexpr std::uint8_t kQuoteValid = 4;
inline constexpr std::uint8_t kTradeValid = 8;
inline constexpr std::uint8_t kVolumeValid = 16;
inline constexpr std::uint8_t kBookValid = 32;         // Only a kBookReset sets it.
inline constexpr std::uint8_t kUserValuesValid = 128;  // Those of InstrumentState::user_kinds.
inline constexpr std::uint8_t kAllFieldsValid = 63 | kUserValuesValid;

// The result of all of one instrument's updates. A field whose validity bit is clear holds the last known value.
// A quote changes only the first 64 bytes.
struct InstrumentState {
  std::uint64_t sequence = 0;  // The last update applied, or 0.
  std::uint8_t valid_fields = 0;
  TradingStatus status = TradingStatus::kUnspecified;
  std::uint8_t is_defined = 0;
  std::uint8_t book_depth = 0;        // That of the last kBookReset, or 0 without a book.
  std::uint16_t lost_user_kinds = 0;  // Kinds that left user_kinds when another was restated, and have no value yet.
  std::uint16_t user_kinds = 0;       // A bit for each user-defined kind that has a value.
  Quote quote{kNoPrice, kNoPrice, 0, 0};
  std::int64_t quote_time_ns = 0;
  Trade last_trade{kNoPrice, 0};
  std::int64_t trade_time_ns = 0;
  std::uint64_t volume = 0;
  Symbol symbol{};

  [[nodiscard]] bool has_valid(std::uint8_t fields) const noexcept { return (valid_fields & fields) == fields; }
  friend bool operator==(const InstrumentState&, const InstrumentState&) = default;
};
static_assert(sizeof(InstrumentState) == 104 && offsetof(InstrumentState, trade_time_ns) == 64);

}  // namespace furlong
