#pragma once

#include <array>
#include <bit>
#include <cstdint>

#include "furlong/instrument_state.hpp"
#include "furlong/update.hpp"

// Digests are sums of these hashes modulo 2^64, so the digest of any range and any set of instruments is a difference
// of running sums. A hash costs three multiplications, which a reader can afford for every update.
namespace furlong::scenario {

// Folds the 128-bit product. `key` separates the positions of a word pair; it must not be a plausible field value.
[[nodiscard]] inline std::uint64_t mix_words(std::uint64_t left, std::uint64_t right, std::uint64_t key) noexcept {
  const auto product = static_cast<__uint128_t>(left ^ key) * (right ^ std::rotl(key, 29));
  return static_cast<std::uint64_t>(product) ^ static_cast<std::uint64_t>(product >> 64U);
}

inline constexpr std::array<std::uint64_t, 4> kHashKeys{0x9E37'79B9'7F4A'7C15, 0xC2B2'AE3D'27D4'EB4F,
                                                        0xD6E8'FEB8'6659'FD93, 0xA076'1D64'78BD'642F};

// Every word is mixed with feed_sequence, so exchanging words between two updates changes the sum.
[[nodiscard]] inline std::uint64_t hash_update(std::uint64_t feed_sequence, const Update& update) noexcept {
  const auto words = std::bit_cast<std::array<std::uint64_t, 5>>(update);
  return mix_words(words[0], words[1], kHashKeys[0] + feed_sequence) +
         mix_words(words[2], words[3], kHashKeys[1] + feed_sequence) +
         mix_words(words[4], 0, kHashKeys[2] + feed_sequence);
}

[[nodiscard]] inline std::uint64_t hash_value(const Quote& quote) noexcept {
  return mix_words(static_cast<std::uint64_t>(quote.bid_price), static_cast<std::uint64_t>(quote.ask_price),
                   kHashKeys[0]) +
         mix_words(quote.bid_size, quote.ask_size, kHashKeys[1]);
}

[[nodiscard]] inline std::uint64_t hash_value(const Trade& trade) noexcept {
  return mix_words(static_cast<std::uint64_t>(trade.price), trade.size, kHashKeys[2]);
}

[[nodiscard]] inline std::uint64_t hash_value(const Symbol& symbol) noexcept {
  const auto words = std::bit_cast<std::array<std::uint64_t, 3>>(symbol);
  return mix_words(words[0], words[1], kHashKeys[3]) + words[2];
}

[[nodiscard]] inline std::uint64_t hash_value(TradingStatus status) noexcept {
  return static_cast<std::uint64_t>(status);
}

[[nodiscard]] inline std::uint64_t hash_value(std::uint64_t volume) noexcept { return volume; }

// Covers `valid_fields` and the fields that it names. The other fields may hold anything.
[[nodiscard]] inline std::uint64_t hash_state(std::uint32_t handle_index, const InstrumentState& state,
                                              std::uint8_t valid_fields) noexcept {
  const auto hash_field = [&](std::uint8_t field, std::uint64_t value, std::int64_t time_ns) {
    const std::uint64_t key = kHashKeys[3] + (std::uint64_t{handle_index} << 8U) + field;
    return (valid_fields & field) != 0 ? mix_words(value, static_cast<std::uint64_t>(time_ns), key) : 0;
  };
  return hash_field(kDefinitionValid, hash_value(state.symbol), 0) +
         hash_field(kStatusValid, hash_value(state.status), 0) +
         hash_field(kQuoteValid, hash_value(state.quote), state.quote_time_ns) +
         hash_field(kTradeValid, hash_value(state.last_trade), state.trade_time_ns) +
         hash_field(kVolumeValid, state.volume, 0);
}

}  // namespace furlong::scenario
