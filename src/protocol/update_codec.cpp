#include "protocol/update_codec.hpp"

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>

#include "segment/word_line.hpp"

namespace furlong {
namespace {

using UnalignedPair = VectorTypes<kPortableWidth>::Unaligned;
using RecordWords = std::array<std::uint64_t, 3>;

// A record's first word.
constexpr unsigned kTradeShift = 21;
constexpr unsigned kFlagsShift = 22;
constexpr unsigned kBidSizeShift = 24;
constexpr unsigned kAskSizeShift = 44;
constexpr std::uint64_t kIdMask = (1U << kTradeShift) - 1;
constexpr std::uint64_t kFlagsMask = 3;
constexpr std::uint64_t kSizeMask = (1U << 20U) - 1;
// Its second word.
constexpr unsigned kExtendedShift = 47;
constexpr unsigned kDelayShift = 48;
constexpr unsigned kDelayUnitBits = 6;
constexpr std::uint64_t kPriceMask = (std::uint64_t{1} << kExtendedShift) - 1;
constexpr std::int64_t kMaxDelay = 0xFFFF;
// Its third word.
constexpr std::uint64_t kTimeOffsetBias = 1U << 31U;
// An Update's first word.
constexpr unsigned kUpdateKindShift = 8 * offsetof(Update, kind);
constexpr unsigned kUpdateFlagsShift = 8 * offsetof(Update, flags);
constexpr std::uint64_t kUpdateHeaderMask = (std::uint64_t{1} << 8 * offsetof(Update, reserved)) - 1;
constexpr std::uint64_t kQuoteKind = static_cast<std::uint64_t>(UpdateKind::kQuote);

static_assert(kWireRecordSize == sizeof(RecordWords) && kWireRecordSize == sizeof(Update::payload_words));
static_assert(offsetof(TimedUpdate, origin_time_ns) == 40 && offsetof(Record, origin_time_ns) == 48);
static_assert(kCodecSlackCount >= kAvx2Width - 1);

// Sets lane i of `first` and of `second` to the two words at bytes + min(i, last_lane) * Stride.
template <std::size_t Stride, typename Vector>
inline void load_columns(const std::byte* bytes, std::size_t last_lane, Vector& first, Vector& second) noexcept {
  const auto load = [=](std::size_t lane) {
    return *reinterpret_cast<const UnalignedPair*>(bytes + std::min(lane, last_lane) * Stride);
  };
  if constexpr (sizeof(Vector) == sizeof(WordPair)) {
    first = __builtin_shufflevector(load(0), load(1), 0, 2);
    second = __builtin_shufflevector(load(0), load(1), 1, 3);
  } else {
    const Vector even = __builtin_shufflevector(load(0), load(2), 0, 1, 2, 3);
    const Vector odd = __builtin_shufflevector(load(1), load(3), 0, 1, 2, 3);
    first = __builtin_shufflevector(even, odd, 0, 4, 2, 6);
    second = __builtin_shufflevector(even, odd, 1, 5, 3, 7);
  }
}

// Sets the two words at bytes + i * Stride to lane i of `first` and of `second`.
template <std::size_t Stride, typename Vector>
inline void store_columns(std::byte* bytes, const Vector& first, const Vector& second) noexcept {
  const auto store = [=](std::size_t lane, WordPair pair) {
    *reinterpret_cast<UnalignedPair*>(bytes + lane * Stride) = pair;
  };
  if constexpr (sizeof(Vector) == sizeof(WordPair)) {
    store(0, __builtin_shufflevector(first, second, 0, 2));
    store(1, __builtin_shufflevector(first, second, 1, 3));
  } else {
    const Vector even = __builtin_shufflevector(first, second, 0, 4, 2, 6);
    const Vector odd = __builtin_shufflevector(first, second, 1, 5, 3, 7);
    store(0, __builtin_shufflevector(even, even, 0, 1));
    store(1, __builtin_shufflevector(odd, odd, 0, 1));
    store(2, __builtin_shufflevector(even, even, 2, 3));
    store(3, __builtin_shufflevector(odd, odd, 2, 3));
  }
}

// Encodes the updates 0 to last_lane. Bit i of the result is set if update i does not fit.
template <std::size_t Width>
inline unsigned encode_group(const RecordLine* updates, std::size_t last_lane, BaseTimes base,
                             std::byte* records) noexcept {
  using Vector = typename VectorTypes<Width>::Aligned;
  const auto* const bytes = reinterpret_cast<const std::byte*>(updates);
  // NOLINTNEXTLINE(readability-isolate-declaration)
  Vector header, source_time_ns, price, second_word, sizes, origin_time_ns, unused;
  load_columns<sizeof(RecordLine)>(bytes, last_lane, header, source_time_ns);
  load_columns<sizeof(RecordLine)>(bytes + 16, last_lane, price, second_word);
  load_columns<sizeof(RecordLine)>(bytes + 32, last_lane, sizes, unused);
  load_columns<sizeof(RecordLine)>(bytes + 48, last_lane, origin_time_ns, unused);
  header = (header - (kQuoteKind << kUpdateKindShift)) & kUpdateHeaderMask;
  const Vector trade_bit = header >> kUpdateKindShift & 1U;
  const Vector difference = second_word - (price & (trade_bit - 1));  // An ask minus its bid, or a trade's size.
  const Vector time_offset = source_time_ns + (kTimeOffsetBias - static_cast<std::uint64_t>(base.source_time_ns));
  const Vector delay = (origin_time_ns - static_cast<std::uint64_t>(base.origin_time_ns)) >> kDelayUnitBits;
  const Vector price_word = price | delay << kDelayShift;
  store_columns<kWireRecordSize, Vector>(records + 8, price_word, difference | time_offset << 32U);
  store_columns<kWireRecordSize, Vector>(records,
                                         (header & kIdMask) | trade_bit << kTradeShift |
                                             header >> kUpdateFlagsShift << kFlagsShift |
                                             (sizes & kSizeMask) << kBidSizeShift | sizes >> 32U << kAskSizeShift,
                                         price_word);
  const Vector excess = (header & ~(kIdMask | std::uint64_t{1} << kUpdateKindShift | kFlagsMask << kUpdateFlagsShift)) |
                        (sizes & ~(kSizeMask << 32U | kSizeMask)) | price >> kExtendedShift |
                        (difference | time_offset) >> 32U | delay >> (64 - kDelayShift);
  return get_top_bits(excess | -excess);
}

// Decodes the records 0 to last_lane. Bit i of the result is set if record i is extended. A lane of id_margins becomes
// negative with an id over max_id. No branch depends on the data, because trades and extended records come at random.
template <typename Vector>
inline unsigned decode_group(const std::byte* records, std::size_t last_lane, BaseTimes base, std::uint64_t max_id,
                             Vector& id_margins, TimedUpdate* updates) noexcept {
  Vector identity, price_word, offsets;  // NOLINT(readability-isolate-declaration)
  load_columns<kWireRecordSize>(records + 8, last_lane, price_word, offsets);
  load_columns<kWireRecordSize>(records, last_lane, identity, price_word);
  const Vector instrument_id = identity & kIdMask;
  const Vector trade_bit = identity >> kTradeShift & 1U;
  const Vector price = price_word & kPriceMask;
  auto* const bytes = reinterpret_cast<std::byte*>(updates);
  store_columns<sizeof(TimedUpdate), Vector>(
      bytes,
      instrument_id | (trade_bit + kQuoteKind) << kUpdateKindShift |
          (identity & kFlagsMask << kFlagsShift) << (kUpdateFlagsShift - kFlagsShift),
      (offsets >> 32U) + (static_cast<std::uint64_t>(base.source_time_ns) - kTimeOffsetBias));
  store_columns<sizeof(TimedUpdate), Vector>(bytes + 16, price, (offsets & 0xFFFF'FFFFU) + (price & (trade_bit - 1)));
  store_columns<sizeof(TimedUpdate), Vector>(
      bytes + 32, (identity >> kBidSizeShift & kSizeMask) | identity >> kAskSizeShift << 32U,
      (price_word >> kDelayShift << kDelayUnitBits) + static_cast<std::uint64_t>(base.origin_time_ns));
  id_margins |= max_id - instrument_id;
  return get_top_bits(price_word << (63 - kExtendedShift));
}

template <std::size_t Width>
std::size_t encode_groups(std::span<const RecordLine> updates, BaseTimes base, std::byte* records) noexcept {
  std::size_t index = 0;
  for (; index + Width <= updates.size(); index += Width) {
    const unsigned bits = encode_group<Width>(&updates[index], Width - 1, base, records + index * kWireRecordSize);
    if (bits != 0) return index + std::countr_zero(bits);
  }
  if (index == updates.size()) return index;
  const std::size_t count = updates.size() - index;
  return index +
         std::countr_zero(encode_group<Width>(&updates[index], count - 1, base, records + index * kWireRecordSize) |
                          1U << count);
}

template <std::size_t Width>
DecodeSummary decode_groups(std::span<const std::byte> records, BaseTimes base, std::uint64_t max_id,
                            TimedUpdate* updates) noexcept {
  typename VectorTypes<Width>::Aligned id_margins{};
  std::uint64_t extended_bits = 0;
  const auto decode_at = [&](std::size_t index, std::size_t last_lane) {
    const std::uint64_t bits =
        decode_group(&records[index * kWireRecordSize], last_lane, base, max_id, id_margins, updates + index);
    extended_bits |= bits << index;
  };
  const std::size_t count = records.size() / kWireRecordSize;
  std::size_t index = 0;
  for (; index + Width <= count; index += Width) decode_at(index, Width - 1);
  if (index != count) {
    decode_at(index, count - 1 - index);
    extended_bits &= (std::uint64_t{1} << count) - 1;
  }
  return {extended_bits, get_top_bits(id_margins) != 0};
}

}  // namespace

std::size_t encode_compact(std::span<const RecordLine> updates, const BaseTimes& base, std::byte* records) noexcept {
  return call_with_widest_vectors([&](auto width) { return encode_groups<width>(updates, base, records); });
}

void encode_extended(const Record& source, const BaseTimes& base, std::uint64_t extension_index,
                     std::byte* record) noexcept {
  // Rounded down and saturating, which can only make the update older.
  const auto delay = static_cast<std::uint64_t>(
      std::clamp<std::int64_t>((source.origin_time_ns - base.origin_time_ns) >> kDelayUnitBits, 0, kMaxDelay));
  RecordWords words{0, extension_index | std::uint64_t{1} << kExtendedShift | delay << kDelayShift,
                    static_cast<std::uint64_t>(source.update.source_time_ns)};
  std::memcpy(words.data(), &source.update, offsetof(Update, reserved));
  std::memcpy(record, words.data(), kWireRecordSize);
}

DecodeSummary decode_compact(std::span<const std::byte> records, const BaseTimes& base, std::uint32_t max_instruments,
                             TimedUpdate* updates) noexcept {
  return call_with_widest_vectors(
      [&](auto width) { return decode_groups<width>(records, base, max_instruments - std::uint64_t{1}, updates); });
}

bool decode_extended(const std::byte* record, std::span<const std::byte> extensions, Update& update) noexcept {
  RecordWords words{};
  std::memcpy(words.data(), record, kWireRecordSize);
  const std::uint64_t offset = (words[1] & kPriceMask) * kWireRecordSize;
  if (offset + kWireRecordSize > extensions.size()) return false;
  std::memcpy(static_cast<void*>(&update), record, offsetof(Update, source_time_ns));
  update.source_time_ns = static_cast<std::int64_t>(words[2]);
  std::memcpy(&update.payload_words, &extensions[offset], kWireRecordSize);
  return true;
}

}  // namespace furlong
