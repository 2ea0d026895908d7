#include "wire/update_codec.hpp"

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>

#include "segment/seqlock.hpp"
#include "wire/word_columns.hpp"

namespace furlong {
namespace {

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
constexpr unsigned kDelayShift = 48;
constexpr unsigned kDelayUnitBits = 6;
constexpr std::uint64_t kPriceMask = (std::uint64_t{1} << kExtendedShift) - 1;
constexpr std::int64_t kMaxDelay = 0xFFFF;
// Its third word.
constexpr unsigned kTimeOffsetBits = 28;
constexpr unsigned kStepShift = 32 + kTimeOffsetBits;  // The feed step plus 1, which makes a restatement's 0.
constexpr std::uint64_t kTimeOffsetBias = 1U << (kTimeOffsetBits - 1);
// An Update's first word.
constexpr unsigned kUpdateKindShift = 8 * offsetof(Update, kind);
constexpr unsigned kUpdateFlagsShift = 8 * offsetof(Update, flags);
constexpr unsigned kUpdateStepShift = 8 * offsetof(Update, reserved);
constexpr std::uint64_t kUpdateHeaderMask = (std::uint64_t{1} << kUpdateStepShift) - 1;
constexpr std::uint64_t kQuoteKind = static_cast<std::uint64_t>(UpdateKind::kQuote);

static_assert(kWireRecordSize == sizeof(RecordWords) && kWireRecordSize == sizeof(Update::payload_words));
static_assert(offsetof(TimedUpdate, origin_time_ns) == 40 && offsetof(Record, origin_time_ns) == 48);
static_assert(kCodecSlackCount >= kAvx2Width - 1);

// Encodes the updates 0 to last_lane. Bit i of the result is set if update i does not fit.
template <std::size_t Width>
inline unsigned encode_group(const RecordLine* updates, std::size_t last_lane, BaseTimes base,
                             std::byte* records) noexcept {
  using Vector = typename VectorTypes<Width>::Aligned;
  WordColumns<Width, sizeof(RecordLine) / 8> source;
  source.load_rows(updates, last_lane);
  const auto& [first_word, source_time_ns, price, second_word, sizes, sequence, origin_time_ns, unused] =
      source.columns;
  const Vector header = (first_word - (kQuoteKind << kUpdateKindShift)) & kUpdateHeaderMask;
  const Vector step = (first_word + (std::uint64_t{1} << kUpdateStepShift)) >> kUpdateStepShift;
  const Vector trade_bit = header >> kUpdateKindShift & 1U;
  const Vector difference = second_word - (price & (trade_bit - 1));  // An ask minus its bid, or a trade's size.
  const Vector time_offset = source_time_ns + (kTimeOffsetBias - static_cast<std::uint64_t>(base.source_time_ns));
  const Vector delay = (origin_time_ns - static_cast<std::uint64_t>(base.origin_time_ns)) >> kDelayUnitBits;
  WordColumns<Width, 3>{{(header & kIdMask) | trade_bit << kTradeShift | header >> kUpdateFlagsShift << kFlagsShift |
                             (sizes & kSizeMask) << kBidSizeShift | sizes >> 32U << kAskSizeShift,
                         price | delay << kDelayShift, difference | time_offset << 32U | step << kStepShift}}
      .store_rows(records);
  const Vector excess = (header & ~(kIdMask | std::uint64_t{1} << kUpdateKindShift | kFlagsMask << kUpdateFlagsShift)) |
                        (sizes & ~(kSizeMask << 32U | kSizeMask)) | price >> kExtendedShift | difference >> 32U |
                        time_offset >> kTimeOffsetBits | step >> (64 - kStepShift) | delay >> (64 - kDelayShift);
  return get_top_bits(excess | -excess);
}

// Decodes the records 0 to last_lane. No branch depends on the data, because trades and extended records come at
// random.
template <std::size_t Width>
inline DecodeSummary decode_group(const std::byte* records, std::size_t last_lane, BaseTimes base, std::uint64_t max_id,
                                  TimedUpdate* updates) noexcept {
  using Vector = typename VectorTypes<Width>::Aligned;
  WordColumns<Width, 3> source;
  source.load_rows(records, last_lane);
  const auto& [identity, price_word, offsets] = source.columns;
  const Vector instrument_id = identity & kIdMask;
  const Vector trade_bit = identity >> kTradeShift & 1U;
  const Vector price = price_word & kPriceMask;
  WordColumns<Width, sizeof(TimedUpdate) / 8>{
      {instrument_id | (trade_bit + kQuoteKind) << kUpdateKindShift |
           (identity & kFlagsMask << kFlagsShift) << (kUpdateFlagsShift - kFlagsShift) |
           ((offsets >> kStepShift) - 1) << kUpdateStepShift,
       (offsets >> 32U & (2 * kTimeOffsetBias - 1)) +
           (static_cast<std::uint64_t>(base.source_time_ns) - kTimeOffsetBias),
       price, (offsets & 0xFFFF'FFFFU) + (price & (trade_bit - 1)),
       (identity >> kBidSizeShift & kSizeMask) | identity >> kAskSizeShift << 32U,
       (price_word >> kDelayShift << kDelayUnitBits) + static_cast<std::uint64_t>(base.origin_time_ns)}}
      .store_rows(updates);
  return {get_top_bits(price_word << (63 - kExtendedShift)), get_top_bits(max_id - instrument_id) != 0};
}

// Calls on_group(index, last_lane) for consecutive groups of `count` elements.
template <std::size_t Width, typename OnGroup>
inline void visit_groups(std::size_t count, OnGroup on_group) noexcept {
  std::size_t index = 0;
  for (; index + Width <= count; index += Width) on_group(index, Width - 1);
  if (index != count) on_group(index, count - 1 - index);
}

template <std::size_t Width>
std::uint64_t encode_groups(std::span<const RecordLine> updates, BaseTimes base, std::byte* records) noexcept {
  std::uint64_t extended_bits = 0;
  visit_groups<Width>(updates.size(), [&](std::size_t index, std::size_t last_lane) {
    const unsigned bits = encode_group<Width>(&updates[index], last_lane, base, records + index * kWireRecordSize);
    extended_bits |= std::uint64_t{bits & ((2U << last_lane) - 1)} << index;
  });
  return extended_bits;
}

inline void encode_extended(const Record& source, const BaseTimes& base, std::uint64_t second_word_bits,
                            std::uint64_t third_word, std::byte* record) noexcept {
  // Rounded down and saturating, which can only make the update older.
  const auto delay = static_cast<std::uint64_t>(
      std::clamp<std::int64_t>((source.origin_time_ns - base.origin_time_ns) >> kDelayUnitBits, 0, kMaxDelay));
  const RecordWords words{read_word(&source.update, 0),
                          second_word_bits | std::uint64_t{1} << kExtendedShift | delay << kDelayShift, third_word};
  // By words: one copy would load them from the stack, and wait for their stores.
  for (std::size_t index = 0; index < words.size(); ++index) std::memcpy(record + 8 * index, &words[index], 8);
}

template <std::size_t Width>
DecodeSummary decode_groups(std::span<const std::byte> records, BaseTimes base, std::uint64_t max_id,
                            TimedUpdate* updates) noexcept {
  DecodeSummary summary;
  visit_groups<Width>(records.size() / kWireRecordSize, [&](std::size_t index, std::size_t last_lane) {
    const auto group = decode_group<Width>(&records[index * kWireRecordSize], last_lane, base, max_id, updates + index);
    summary.extended_bits |= (group.extended_bits & ((2U << last_lane) - 1)) << index;
    summary.has_id_over_limit |= group.has_id_over_limit;
  });
  return summary;
}

}  // namespace

EncodeSummary encode_records(std::span<const RecordLine> updates, const BaseTimes& base,
                             const EncodeTarget& target) noexcept {
  updates = updates.first(std::min({updates.size(), target.free_count, kMaxCodecCount}));
  std::uint64_t extended_bits =
      call_with_widest_vectors([&](auto width) { return encode_groups<width>(updates, base, target.records); });
  // Local copies stay in registers across the stores.
  const auto [records, extensions, first_extension_index, free_count] = target;
  const BaseTimes base_times = base;
  std::size_t extension_count = 0;
  for (; extended_bits != 0; extended_bits &= extended_bits - 1) {
    const auto index = static_cast<std::size_t>(std::countr_zero(extended_bits));
    const Update& update = updates[index].update;
    const auto source_time_ns = static_cast<std::uint64_t>(update.source_time_ns);
    const std::uint64_t time_offset =
        source_time_ns - static_cast<std::uint64_t>(base_times.source_time_ns) + kInlineTimeBias;
    std::byte* const record = records + index * kWireRecordSize;
    if ((update.payload_words[1] | update.payload_words[2] | time_offset / kInlinePayloadBit) == 0) {
      encode_extended(updates[index], base_times, kInlinePayloadBit | time_offset, update.payload_words[0], record);
      continue;
    }
    if (index + extension_count + 2 > free_count)
      return {std::min(index, free_count - extension_count), extension_count};
    const std::size_t extension_index = first_extension_index + extension_count++;
    encode_extended(updates[index], base_times, extension_index, source_time_ns, record);
    std::memcpy(extensions + extension_index * kWireRecordSize, &update.payload_words, kWireRecordSize);
  }
  return {std::min(updates.size(), free_count - extension_count), extension_count};
}

DecodeSummary decode_compact(std::span<const std::byte> records, const BaseTimes& base, std::uint32_t max_instruments,
                             TimedUpdate* updates) noexcept {
  const DecodeSummary summary = call_with_widest_vectors(
      [&](auto width) { return decode_groups<width>(records, base, max_instruments - std::uint64_t{1}, updates); });
  if (base.origin_time_ns == kNoTimeNs) [[unlikely]] {  // A delay after an unknown time gives an unknown time.
    for (TimedUpdate& timed : std::span(updates, records.size() / kWireRecordSize)) timed.origin_time_ns = kNoTimeNs;
  }
  return summary;
}

}  // namespace furlong
