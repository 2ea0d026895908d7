#pragma once

#include <algorithm>
#include <array>
#include <cstddef>
#include <cstdint>
#include <cstring>

#include "segment/stream_state.hpp"

// The records of live and repair datagrams. Each has 24 bytes and decodes without the others. A compact record holds an
// ordinary quote or trade in bit fields. Any other update is an extended record, with its payload in an extension of
// the same size. docs/wire-format.md is the contract, and journal/wire-records.md has the alternatives.
namespace furlong {

// What the times of a datagram's records are relative to.
struct BaseTimes {
  std::int64_t origin_time_ns = 0;
  std::int64_t source_time_ns = 0;
};

class WireRecord {
 public:
  static constexpr std::size_t kSize = 24;

  explicit WireRecord(const std::byte* bytes) noexcept
      : identity_(load_word(bytes, 0)), price_(load_word(bytes, 1)), offsets_(load_word(bytes, 2)) {}

  // Writes kSize bytes, which are a record only if it returns true.
  [[nodiscard]] static bool encode_compact(const Record& record, const BaseTimes& base, std::byte* target) noexcept {
    const Update& update = record.update;
    const std::uint64_t trade_bit = static_cast<std::uint64_t>(update.kind) - static_cast<unsigned>(UpdateKind::kQuote);
    const std::uint64_t price = update.payload_words[0];
    // An ask minus its bid, or a trade's size. No branch depends on the kind, which is unpredictable.
    const std::uint64_t difference = update.payload_words[1] - (price & (trade_bit - 1));
    const std::uint64_t sizes = update.payload_words[2];
    const std::uint64_t time_offset = static_cast<std::uint64_t>(update.source_time_ns) -
                                      static_cast<std::uint64_t>(base.source_time_ns) + kTimeOffsetBias;
    const std::uint64_t flags = update.flags;
    store_word(target, 0,
               update.instrument_id | trade_bit << kTradeShift | flags << kFlagsShift |
                   (sizes & kSizeMask) << kBidSizeShift | sizes >> 32U << kAskSizeShift);
    store_word(target, 1, price | encode_delay(record, base));
    store_word(target, 2, difference | time_offset << 32U);
    return (update.instrument_id >> kTradeShift | trade_bit >> 1U | flags >> 2U | price >> kExtendedShift |
            (difference | time_offset) >> 32U | (sizes & ~(kSizeMask << 32U | kSizeMask))) == 0;
  }

  // The update's payload belongs in the extension with `extension_index`.
  static void encode_extended(const Record& record, const BaseTimes& base, std::uint64_t extension_index,
                              std::byte* target) noexcept {
    const Update& update = record.update;
    store_word(target, 0, make_first_word(update.instrument_id, static_cast<std::uint64_t>(update.kind), update.flags));
    store_word(target, 1, extension_index | std::uint64_t{1} << kExtendedShift | encode_delay(record, base));
    store_word(target, 2, static_cast<std::uint64_t>(update.source_time_ns));
  }

  [[nodiscard]] bool is_extended() const noexcept { return (price_ >> kExtendedShift & 1U) != 0; }
  [[nodiscard]] std::uint64_t get_extension_index() const noexcept { return price_ & kPriceMask; }
  [[nodiscard]] std::uint64_t get_compact_id() const noexcept { return identity_ & ((1U << kTradeShift) - 1); }

  // `extensions` must include that of an extended record. Every consumer clears or replaces the reserved field.
  [[nodiscard]] TimedUpdate decode(const BaseTimes& base, const std::byte* extensions) const noexcept {
    const std::uint64_t trade_bit = identity_ >> kTradeShift & 1U;
    std::uint64_t first_word = make_first_word(get_compact_id(), trade_bit + static_cast<unsigned>(UpdateKind::kQuote),
                                               identity_ >> kFlagsShift & 3U);
    std::uint64_t source_time_ns =
        static_cast<std::uint64_t>(base.source_time_ns) - kTimeOffsetBias + (offsets_ >> 32U);
    std::uint64_t price = price_ & kPriceMask;
    std::uint64_t second_word = (offsets_ & 0xFFFF'FFFFU) + (price & (trade_bit - 1));
    std::uint64_t sizes = (identity_ >> kBidSizeShift & kSizeMask) | identity_ >> kAskSizeShift << 32U;
    if (is_extended()) [[unlikely]] {
      const std::byte* const extension = extensions + get_extension_index() * kSize;
      first_word = identity_;
      source_time_ns = offsets_;
      price = load_word(extension, 0);
      second_word = load_word(extension, 1);
      sizes = load_word(extension, 2);
    }
    TimedUpdate timed;
    auto* const bytes = reinterpret_cast<std::byte*>(&timed.update);
    store_word(bytes, 0, first_word);
    store_word(bytes, 1, source_time_ns);
    store_word(bytes, 2, price);
    store_word(bytes, 3, second_word);
    store_word(bytes, 4, sizes);
    timed.origin_time_ns = base.origin_time_ns + static_cast<std::int64_t>(price_ >> kDelayShift << kDelayUnitBits);
    return timed;
  }

 private:
  static constexpr unsigned kTradeShift = 21;
  static constexpr unsigned kFlagsShift = 22;
  static constexpr unsigned kBidSizeShift = 24;
  static constexpr unsigned kAskSizeShift = 44;
  static constexpr std::uint64_t kSizeMask = (1U << 20U) - 1;
  static constexpr unsigned kExtendedShift = 47;
  static constexpr std::uint64_t kPriceMask = (std::uint64_t{1} << kExtendedShift) - 1;
  static constexpr unsigned kDelayShift = 48;
  static constexpr unsigned kDelayUnitBits = 6;
  static constexpr std::uint64_t kTimeOffsetBias = 1U << 31U;

  [[nodiscard]] static std::uint64_t load_word(const std::byte* bytes, std::size_t index) noexcept {
    std::uint64_t word = 0;
    std::memcpy(&word, bytes + index * sizeof(word), sizeof(word));
    return word;
  }
  static void store_word(std::byte* bytes, std::size_t index, std::uint64_t word) noexcept {
    std::memcpy(bytes + index * sizeof(word), &word, sizeof(word));
  }
  [[nodiscard]] static std::uint64_t make_first_word(std::uint64_t instrument_id, std::uint64_t kind,
                                                     std::uint64_t flags) noexcept {
    return instrument_id | kind << 8 * offsetof(Update, kind) | flags << 8 * offsetof(Update, flags);
  }
  // Rounded down and saturating, which can only make the update older.
  [[nodiscard]] static std::uint64_t encode_delay(const Record& record, const BaseTimes& base) noexcept {
    const std::int64_t delay = (record.origin_time_ns - base.origin_time_ns) >> kDelayUnitBits;
    return static_cast<std::uint64_t>(std::clamp<std::int64_t>(delay, 0, 0xFFFF)) << kDelayShift;
  }

  std::uint64_t identity_;  // The id, kind, flags and sizes; or the first word of the Update.
  std::uint64_t price_;     // The price or the extension's index, the extended bit, and the origin time's delay.
  std::uint64_t offsets_;   // The second payload word and the source time, as differences; or the source time.
};
static_assert(WireRecord::kSize == sizeof(Update::payload_words));

}  // namespace furlong
