#pragma once

#include <array>
#include <bit>
#include <cstdint>
#include <cstring>

#include "furlong/book.hpp"
#include "furlong/instrument_state.hpp"
#include "furlong/update.hpp"

// Digests are sums of these hashes modulo 2^64, so the digest of any range and any set of instruments is a difference
// of running sums. hash_update costs three multiplications, which a reader can afford for every update.
namespace furlong::scenario {

inline constexpr std::array<std::uint64_t, 6> kHashKeys{0x9E37'79B9'7F4A'7C15, 0xC2B2'AE3D'27D4'EB4F,
                                                        0xD6E8'FEB8'6659'FD93, 0xA076'1D64'78BD'642F,
                                                        0xE703'7ED1'A0B4'28DB, 0x8EBC'6AF0'9C88'C6E3};

// Folds a 128-bit product. `key` identifies the update or the instrument, and kPairIndex the two words within it.
template <std::size_t kPairIndex, typename Left, typename Right>
[[nodiscard]] std::uint64_t mix_words(Left left, Right right, std::uint64_t key = kHashKeys[0]) noexcept {
  const auto product = static_cast<__uint128_t>(static_cast<std::uint64_t>(left) ^ key) *
                       (static_cast<std::uint64_t>(right) ^ std::get<kPairIndex>(kHashKeys));
  return static_cast<std::uint64_t>(product) ^ static_cast<std::uint64_t>(product >> 64U);
}

// Every word is multiplied with feed_sequence, so exchanging words between two updates changes the sum.
[[nodiscard]] inline std::uint64_t hash_update(std::uint64_t feed_sequence, const Update& update) noexcept {
  // Loading each word by itself avoids a copy of the update on the stack.
  const auto get_word = [&](std::size_t index) {
    std::uint64_t word = 0;
    std::memcpy(&word, reinterpret_cast<const std::byte*>(&update) + 8 * index, sizeof(word));
    return word;
  };
  // The publisher uses a definition's reserved flags to say what the stream lacks. The state check covers their effect.
  constexpr std::uint64_t kReservedFlagsMask = std::uint64_t{0xE0} << 8 * offsetof(Update, flags);
  const std::uint64_t header = get_word(0) & ~(update.kind == UpdateKind::kDefinition ? kReservedFlagsMask : 0);
  const std::uint64_t key = kHashKeys[0] + 2 * feed_sequence;  // Odd, so that multiplying by it loses no bit.
  return mix_words<1>(header, get_word(1), key) + mix_words<2>(get_word(2), get_word(3), key) + get_word(4) * key;
}

[[nodiscard]] inline std::uint64_t hash_value(const Quote& quote) noexcept {
  return mix_words<1>(quote.bid_price, quote.ask_price) + mix_words<2>(quote.bid_size, quote.ask_size);
}
[[nodiscard]] inline std::uint64_t hash_value(const Trade& trade) noexcept {
  return mix_words<1>(trade.price, trade.size);
}
[[nodiscard]] inline std::uint64_t hash_value(TradingStatus status) noexcept {
  return static_cast<std::uint64_t>(status);
}
[[nodiscard]] inline std::uint64_t hash_value(std::uint64_t volume) noexcept { return volume; }

[[nodiscard]] inline std::uint64_t hash_book(std::uint32_t handle_index, const Book& book) noexcept {
  std::uint64_t key = kHashKeys[0] * (2 * std::uint64_t{handle_index} + 1);
  std::uint64_t hash = mix_words<1>(book.source_time_ns, book.depth | book.missing_level_count << 8U, key);
  for (const std::span<const BookLevel> levels : {book.get_bids(), book.get_asks()}) {
    for (const BookLevel& level : levels)
      hash += mix_words<2>(level.price, level.size | std::uint64_t{level.order_count} << 32U, key += kHashKeys[3]);
    key += kHashKeys[4];
  }
  return hash;
}

// Covers `valid_fields` and the fields that it names. The other fields may hold anything. It has no branch, because
// the validity of consecutive instruments is unpredictable.
[[nodiscard]] inline std::uint64_t hash_state(std::uint32_t handle_index, const InstrumentState& state,
                                              std::uint8_t valid_fields) noexcept {
  const auto get_mask = [&](std::uint8_t field) { return 0 - static_cast<std::uint64_t>((valid_fields & field) != 0); };
  const std::uint64_t key = kHashKeys[0] * (2 * (std::uint64_t{handle_index} << 8U | valid_fields) + 1);
  const auto symbol = std::bit_cast<std::array<std::uint64_t, 3>>(state.symbol);
  const auto quote = std::bit_cast<std::array<std::uint64_t, 3>>(state.quote);
  const std::uint64_t symbol_hash = mix_words<1>(symbol[0], symbol[1], key) + symbol[2] * key;
  const std::uint64_t quote_hash =
      mix_words<2>(quote[0], quote[1], key) + mix_words<3>(quote[2], state.quote_time_ns, key);
  const std::uint64_t trade_hash = mix_words<4>(state.last_trade.price, state.trade_time_ns, key);
  return (symbol_hash & get_mask(kDefinitionValid)) + (quote_hash & get_mask(kQuoteValid)) +
         ((trade_hash + state.last_trade.size * key) & get_mask(kTradeValid)) +
         mix_words<5>(state.volume & get_mask(kVolumeValid), hash_value(state.status) & get_mask(kStatusValid), key);
}

}  // namespace furlong::scenario
