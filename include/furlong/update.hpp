#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <compare>
#include <cstddef>
#include <cstdint>
#include <cstring>
#include <limits>
#include <optional>
#include <string>
#include <string_view>
#include <type_traits>

namespace furlong {

// A price in units of 1e-9. Zero and negative values are valid prices.
using Price = std::int64_t;
inline constexpr Price kPriceScale = 1'000'000'000;
inline constexpr Price kNoPrice = std::numeric_limits<Price>::max();  // An absent side, or no trade yet.

// The shortest exact decimal form of `price`; empty for kNoPrice.
[[nodiscard]] std::string format_price(Price price);

// The period in which one publisher is active. A higher epoch supersedes a lower one; the zero epoch means none.
struct Epoch {
  std::uint64_t counter = 0;
  std::uint64_t incarnation = 0;
  friend auto operator<=>(const Epoch&, const Epoch&) = default;
};

// A position in the upstream feed. A session starts at sequence 1 with no instruments.
struct FeedPosition {
  // The session's start in nanoseconds since 1970. With the top bit set, one publisher's private session of a file or
  // of a feed without sequences.
  std::uint64_t session_id = 0;
  std::uint64_t next_sequence = 1;         // Every message below it is included.
  std::uint64_t partial_update_count = 0;  // So are this many updates of that message, if it has more.
  friend bool operator==(const FeedPosition&, const FeedPosition&) = default;
};

// 1 to 24 bytes without NUL, padded with NUL.
struct alignas(8) Symbol {
  static constexpr std::size_t kMaxLength = 24;
  std::array<char, kMaxLength> bytes;

  // Empty if `text` is empty, longer than kMaxLength or contains NUL.
  [[nodiscard]] static constexpr std::optional<Symbol> parse(std::string_view text) noexcept {
    if (text.empty() || text.size() > kMaxLength || text.find('\0') != std::string_view::npos) return std::nullopt;
    Symbol symbol{};
    std::copy(text.begin(), text.end(), symbol.bytes.begin());
    return symbol;
  }
  [[nodiscard]] constexpr std::string_view get_text() const noexcept {
    return {bytes.data(), static_cast<std::size_t>(std::find(bytes.begin(), bytes.end(), '\0') - bytes.begin())};
  }
  // By words, because the default comparison calls memcmp.
  friend constexpr bool operator==(const Symbol& left, const Symbol& right) noexcept {
    const auto left_words = std::bit_cast<std::array<std::uint64_t, 3>>(left.bytes);
    const auto right_words = std::bit_cast<std::array<std::uint64_t, 3>>(right.bytes);
    return ((left_words[0] ^ right_words[0]) | (left_words[1] ^ right_words[1]) | (left_words[2] ^ right_words[2])) ==
           0;
  }
};

struct Quote {
  Price bid_price;
  Price ask_price;
  std::uint32_t bid_size;
  std::uint32_t ask_size;
  friend bool operator==(const Quote&, const Quote&) = default;
};

struct Trade {
  Price price;
  std::uint64_t size;
  friend bool operator==(const Trade&, const Trade&) = default;
};

enum class Side : std::uint8_t { kUnknown, kBuy, kSell };

// Zero means not given. The feed defines the values of `conditions` and `venue`; Furlong only carries them.
struct TradeDetails {
  std::uint16_t conditions;
  Side aggressor_side;
  alignas(4) std::uint16_t venue;  // At this offset, the details fit the wire format's compact record.
  friend bool operator==(const TradeDetails&, const TradeDetails&) = default;
};

// The whole payload of a trade. The details are delivered with the update, and are no part of the instrument's state.
struct TradeReport {
  Trade trade;
  TradeDetails details;
};

// Absolute values from a feed's refresh cycle. It is not a new trade.
struct TradeSummary {
  Trade last_trade;  // price is kNoPrice if the instrument has not traded.
  std::uint64_t volume;
};

// A stream's book_depth is at most this.
inline constexpr std::uint32_t kMaxBookDepth = 20;

// The orders at one price of one side of a book.
struct BookLevel {
  Price price;
  std::uint32_t size;
  std::uint32_t order_count;  // 0 if the feed does not give it.
  friend bool operator==(const BookLevel&, const BookLevel&) = default;
};

// The payload of kBidLevel and kAskLevel: the new values at `price`. A size of 0 removes the level.
struct LevelUpdate {
  Price price;
  std::uint32_t size;
  alignas(8) std::uint32_t order_count;  // At this offset, it packs as the details of a trade do.
};

// Empties the book, which then keeps the best `depth` levels of each side. It is fresh again after level_count level
// updates, so no part of a restatement counts as a book.
struct BookReset {
  std::uint32_t depth;  // From 1 to the stream's book_depth.
  std::uint32_t level_count;
};

enum class TradingStatus : std::uint8_t { kUnspecified, kPreOpen, kAuction, kTrading, kHalted, kClosed };

// "unspecified", "pre_open", "auction", "trading", "halted" or "closed".
[[nodiscard]] std::string_view get_name(TradingStatus status) noexcept;

// The publisher missed part of the upstream feed.
struct FeedGap {
  std::uint64_t first_missing_sequence;  // Equal to next_sequence for a refused call or a reported loss.
  std::uint64_t next_sequence;           // The feed sequence of the next update.
};

enum class UpdateKind : std::uint8_t {
  kQuote = 1,
  kTrade,
  kStatus,
  kDefinition,
  kTradeSummary,
  kFeedGap,
  kInvalidation,  // Some fields of one instrument are unknown until the feed restates them.
  kLastTrade,     // Restates the last trade, in `trade`, while the volume is unknown. It is not a new trade.
  kBidLevel,      // In `level`.
  kAskLevel,
  kBookReset,
  kFirstUserKind = 16,
};

[[nodiscard]] constexpr bool is_level_kind(UpdateKind kind) noexcept {
  return kind == UpdateKind::kBidLevel || kind == UpdateKind::kAskLevel;
}
[[nodiscard]] constexpr bool is_book_kind(UpdateKind kind) noexcept {
  return kind >= UpdateKind::kBidLevel && kind <= UpdateKind::kBookReset;
}

// A stream carries up to this many kinds of the firm's own data, as its user_kind_count says. Each instrument's state
// has the last value of each.
inline constexpr std::uint32_t kMaxUserKindCount = 16;

[[nodiscard]] constexpr UpdateKind get_user_kind(std::uint32_t kind_index) noexcept {
  return static_cast<UpdateKind>(static_cast<std::uint32_t>(UpdateKind::kFirstUserKind) +
                                 std::min(kind_index, kMaxUserKindCount));
}
// At least kMaxUserKindCount for any other kind.
[[nodiscard]] constexpr std::uint32_t get_user_kind_index(UpdateKind kind) noexcept {
  return static_cast<std::uint32_t>(kind) - static_cast<std::uint32_t>(UpdateKind::kFirstUserKind);
}
[[nodiscard]] constexpr bool is_user_kind(UpdateKind kind) noexcept {
  return get_user_kind_index(kind) < kMaxUserKindCount;
}

// Furlong never interprets it.
struct alignas(8) UserPayload {
  std::array<std::byte, 24> bytes;

  // Padding is refused, because two publishers would give it different content.
  template <typename Value>
  [[nodiscard]] static UserPayload encode(const Value& value) noexcept {
    static_assert(std::is_trivially_copyable_v<Value> && sizeof(Value) <= sizeof(bytes));
    static_assert(
        std::has_unique_object_representations_v<Value> || std::is_floating_point_v<Value>,
        "Value must have no padding: add explicit members, and store a floating-point member with std::bit_cast");
    UserPayload payload{};
    std::memcpy(payload.bytes.data(), &value, sizeof(value));
    return payload;
  }
  template <typename Value>
  [[nodiscard]] Value decode() const noexcept {
    static_assert(std::is_trivially_copyable_v<Value> && sizeof(Value) <= sizeof(bytes));
    Value value{};
    std::memcpy(static_cast<void*>(&value), bytes.data(), sizeof(value));
    return value;
  }
  friend bool operator==(const UserPayload&, const UserPayload&) = default;
};

struct UserValue {
  std::int64_t source_time_ns;
  UserPayload payload;
  friend bool operator==(const UserValue&, const UserValue&) = default;
};

inline constexpr std::uint8_t kEndOfEventFlag = 1;  // The last update of one upstream event.
inline constexpr std::uint8_t kRefreshFlag = 2;     // Repeats a current value; nothing happened in the market.
// A refresh ends its event, unless it has this flag and lacks kEndOfEventFlag. It means nothing on another update.
inline constexpr std::uint8_t kRefreshInEventFlag = 16;

namespace detail {
// An invalidation of all fields of whichever instrument has update.symbol. The segment's writer resolves it to an id.
inline constexpr std::uint8_t kBySymbolFlag = 0x20;
// The writer sets this on a definition whose symbol had another id.
inline constexpr std::uint8_t kMovedSymbolFlag = 0x20;
// The writer sets these on a definition whose instrument has an earlier status or volume that the stream lacks.
inline constexpr std::uint8_t kUnknownStatusFlag = 0x40;
inline constexpr std::uint8_t kUnknownVolumeFlag = 0x80;
}  // namespace detail

// One market data event. `kind` selects the union member. Build updates with the make_ functions, which zero the
// unused bytes.
struct Update {
  std::uint32_t instrument_id = 0;  // Dense, chosen by the feed, and below the stream's max_instruments.
  UpdateKind kind{};
  std::uint8_t flags = 0;
  std::uint16_t reserved = 0;  // Furlong replaces it.
  // The source's own timestamp. It never counts toward an age; only a failover of an unsequenced feed compares it.
  std::int64_t source_time_ns = 0;
  union {
    std::array<std::uint64_t, 3> payload_words{};
    Quote quote;
    Trade trade;
    TradeReport trade_report;
    TradingStatus status;
    Symbol symbol;
    TradeSummary trade_summary;
    FeedGap feed_gap;
    LevelUpdate level;
    BookReset book_reset;
    UserPayload user_payload;
    std::uint8_t invalid_fields;  // Bits of InstrumentState::valid_fields.
  };
};
static_assert(sizeof(Update) == 40 && std::is_trivially_copyable_v<Update>);

[[nodiscard]] inline Update make_quote(std::uint32_t instrument_id, std::int64_t source_time_ns,
                                       const Quote& quote) noexcept {
  Update update{instrument_id, UpdateKind::kQuote, kEndOfEventFlag, 0, source_time_ns};
  update.quote = quote;
  return update;
}

[[nodiscard]] inline Update make_trade(std::uint32_t instrument_id, std::int64_t source_time_ns, const Trade& trade,
                                       const TradeDetails& details = {}) noexcept {
  Update update{instrument_id, UpdateKind::kTrade, kEndOfEventFlag, 0, source_time_ns};
  update.payload_words = {static_cast<std::uint64_t>(trade.price), trade.size,
                          details.conditions | static_cast<std::uint64_t>(details.aggressor_side) << 16U |
                              std::uint64_t{details.venue} << 32U};
  return update;
}

[[nodiscard]] inline Update make_status(std::uint32_t instrument_id, std::int64_t source_time_ns,
                                        TradingStatus status) noexcept {
  Update update{instrument_id, UpdateKind::kStatus, kEndOfEventFlag, 0, source_time_ns};
  update.payload_words = {static_cast<std::uint64_t>(status), 0, 0};
  return update;
}

[[nodiscard]] inline Update make_definition(std::uint32_t instrument_id, std::int64_t source_time_ns,
                                            const Symbol& symbol) noexcept {
  Update update{instrument_id, UpdateKind::kDefinition, kEndOfEventFlag, 0, source_time_ns};
  update.symbol = symbol;
  return update;
}

// `last_trade_time_ns` becomes the update's source_time_ns and the state's trade_time_ns.
[[nodiscard]] inline Update make_trade_summary(std::uint32_t instrument_id, std::int64_t last_trade_time_ns,
                                               const TradeSummary& summary) noexcept {
  Update update{instrument_id, UpdateKind::kTradeSummary, kEndOfEventFlag | kRefreshFlag, 0, last_trade_time_ns};
  update.trade_summary = summary;
  return update;
}

[[nodiscard]] inline Update make_last_trade(std::uint32_t instrument_id, std::int64_t last_trade_time_ns,
                                            const Trade& trade) noexcept {
  Update update{instrument_id, UpdateKind::kLastTrade, kEndOfEventFlag | kRefreshFlag, 0, last_trade_time_ns};
  update.trade = trade;
  return update;
}

[[nodiscard]] inline Update make_bid_level(std::uint32_t instrument_id, std::int64_t source_time_ns,
                                           const BookLevel& level) noexcept {
  Update update{instrument_id, UpdateKind::kBidLevel, kEndOfEventFlag, 0, source_time_ns};
  update.payload_words = {static_cast<std::uint64_t>(level.price), level.size, level.order_count};
  return update;
}

[[nodiscard]] inline Update make_ask_level(std::uint32_t instrument_id, std::int64_t source_time_ns,
                                           const BookLevel& level) noexcept {
  Update update = make_bid_level(instrument_id, source_time_ns, level);
  update.kind = UpdateKind::kAskLevel;
  return update;
}

[[nodiscard]] inline Update make_book_reset(std::uint32_t instrument_id, std::int64_t source_time_ns,
                                            const BookReset& reset) noexcept {
  Update update{instrument_id, UpdateKind::kBookReset, kEndOfEventFlag, 0, source_time_ns};
  update.payload_words = {reset.depth | std::uint64_t{reset.level_count} << 32U, 0, 0};
  return update;
}

// kind_index is below the stream's user_kind_count. `value` is a UserPayload, or anything that UserPayload::encode
// takes.
template <typename Value>
[[nodiscard]] Update make_user_update(std::uint32_t instrument_id, std::int64_t source_time_ns,
                                      std::uint32_t kind_index, const Value& value) noexcept {
  Update update{instrument_id, get_user_kind(kind_index), kEndOfEventFlag, 0, source_time_ns};
  update.user_payload = UserPayload::encode(value);
  return update;
}

[[nodiscard]] inline Update make_invalidation(std::uint32_t instrument_id, std::int64_t source_time_ns,
                                              std::uint8_t invalid_fields) noexcept {
  Update update{instrument_id, UpdateKind::kInvalidation, kEndOfEventFlag, 0, source_time_ns};
  update.payload_words = {invalid_fields, 0, 0};
  return update;
}

}  // namespace furlong
