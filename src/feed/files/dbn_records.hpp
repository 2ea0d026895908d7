#pragma once

#include <array>
#include <cstdint>
#include <limits>
#include <optional>
#include <span>

#include "feed/files/dbn_reader.hpp"
#include "furlong/update.hpp"

// The layouts of DBN records, and the conversion of their values.
namespace furlong::dbn {

// A trade record, and the start of each book record.
struct TickRecord {
  static constexpr std::uint8_t kLastFlag = 0x80;
  static constexpr std::uint8_t kSnapshotFlag = 0x20;
  static constexpr std::uint8_t kBadBookFlag = 0x04;

  DbnRecordHeader header;
  Price price;
  std::uint32_t size;
  char action;
  char side;
  std::uint8_t flags;
  std::uint8_t depth;
  std::int64_t receive_time_ns;
  std::uint32_t unused;
  std::uint32_t venue_sequence;
};
static_assert(sizeof(TickRecord) == 48);
inline constexpr std::size_t kLevelSize = 32;
inline constexpr std::size_t kBookRecordSize = sizeof(TickRecord) + kLevelSize;

struct StatusRecord {
  DbnRecordHeader header;
  std::int64_t receive_time_ns;
  std::uint16_t action;
  std::array<std::uint16_t, 2> unused;
  char is_trading;
};
static_assert(sizeof(StatusRecord) == 32);

struct ImbalanceRecord {
  DbnRecordHeader header;
  std::int64_t receive_time_ns;
  Price reference_price;
  std::int64_t auction_time_ns;
  Price clearing_price;
  std::array<Price, 5> unused_prices;
  std::uint32_t paired_size;
  std::uint32_t imbalance_size;
  std::array<std::uint32_t, 2> unused_sizes;
  char auction_type;
  char side;
};
static_assert(sizeof(ImbalanceRecord) == 112);

// The user-defined kinds of docs/feeds.md: a Quote for each level, and then this.
struct ImbalanceValue {
  Price reference_price;
  Price clearing_price;
  std::uint32_t paired_size;
  std::int32_t imbalance_size;
};
inline constexpr std::uint32_t kLevelCount = 10;
inline constexpr std::uint32_t kImbalanceKindIndex = kLevelCount;

// Empty if the record does not state the trading status.
[[nodiscard]] inline std::optional<TradingStatus> convert_status(const StatusRecord& record) {
  switch (record.action) {
    case 1:  // Pre-open
    case 3:  // Quoting
      return TradingStatus::kPreOpen;
    case 2:  // Pre-cross
    case 4:  // Cross
    case 5:  // Rotation
      return TradingStatus::kAuction;
    case 7:
      return TradingStatus::kTrading;
    case 8:   // Halt
    case 9:   // Pause
    case 10:  // Suspend
      return TradingStatus::kHalted;
    case 11:  // Pre-close
      return record.is_trading == 'N' ? TradingStatus::kAuction : TradingStatus::kTrading;
    case 12:  // Close
    case 13:  // Post-close
    case 15:  // Not available
      return TradingStatus::kClosed;
    default:
      return record.is_trading == 'Y' ? std::optional(TradingStatus::kTrading) : std::nullopt;
  }
}

[[nodiscard]] inline std::uint32_t convert_size(std::uint32_t size) {
  return size == std::numeric_limits<std::uint32_t>::max() ? 0 : size;
}

[[nodiscard]] inline Side convert_side(char side) {
  if (side == 'B') return Side::kBuy;
  return side == 'A' ? Side::kSell : Side::kUnknown;
}

inline constexpr Quote kEmptyQuote{kNoPrice, kNoPrice, 0, 0};

// A level starts with the layout of a Quote.
[[nodiscard]] inline Quote load_level(std::span<const std::byte> record, std::size_t level_index) {
  const auto quote = read_unaligned<Quote>(record, sizeof(TickRecord) + level_index * kLevelSize);
  return {quote.bid_price, quote.ask_price, convert_size(quote.bid_size), convert_size(quote.ask_size)};
}

}  // namespace furlong::dbn
