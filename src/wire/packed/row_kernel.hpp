#pragma once

#include "wire/packed/lanes.hpp"
#include "wire/packed/row_layout.hpp"

// Converts between records and compact rows, with one update in each lane. No branch depends on the data. The rule of
// lanes.hpp about calls applies here too, so the records' layout is restated; packed_frame.cpp asserts it.
namespace furlong {

inline constexpr std::size_t kPlainRecordSize = 40;
inline constexpr std::size_t kEncodedTimedRecordSize = 64;
inline constexpr std::size_t kEncodedOriginTimeOffset = 48;
inline constexpr std::size_t kDecodedTimedRecordSize = 48;
inline constexpr std::uint64_t kAbsentPrice = ~std::uint64_t{0} >> 1U;
// Bytes 4 to 7 of an update whose attributes are 0: a quote that ends its event and its feed message.
inline constexpr std::uint64_t kDefaultKindAndFlags = 0x0101;

// The bits of a row's attributes.
inline constexpr unsigned kTradeBit = 0;
inline constexpr unsigned kFirstFlagBit = 1;  // Two bits: the flags, XOR kEndOfEventFlag.
inline constexpr unsigned kPartialStepBit = 3;
inline constexpr unsigned kNoBidBit = 4;
inline constexpr unsigned kNoAskBit = 5;
// A level is a trade with kNoBidBit, and kNoAskBit is its side. If it is a refresh that lacks kEndOfEventFlag, it has
// kRefreshInEventFlag.

template <std::size_t Width>
class RowKernel : Lanes<Width> {
  using Base = Lanes<Width>;
  using Vector = typename Base::Vector;
  using Base::broadcast, Base::get_low_bits, Base::extract_word, Base::look_up_word, Base::select, Base::select_by_bit,
      Base::test_bit, Base::test_zero;

 public:
  struct Fields {
    Vector values[kRowFieldCount];  // A trade has its size as the spread, and its details as the sizes.
    Vector instrument_id;
    Vector attributes;
    Vector excess;  // Nonzero if the attributes cannot state the kind, flags and feed step.
    Vector source_time_ns;
    Vector origin_offset;
  };

  static constexpr RowCodec make_codec(const char* name) noexcept { return {name, encode_rows, decode_rows}; }

  // Reads the records 0 to last_lane. `fields` has the times of the preceding ones.
  template <RecordType Type>
  static void split_records(const std::byte* records, std::size_t last_lane, std::uint64_t base_origin_time_ns,
                            Fields& fields) noexcept {
    const auto load_columns = [&](std::size_t offset, Vector& first, Vector& second) {
      Base::load_columns(
          [&](std::size_t lane) { return records + (lane < last_lane ? lane : last_lane) * kStride<Type> + offset; },
          first, second);
    };
    Vector header, source_time_ns, first_price, second_price, sizes, unused, origin_offset{};
    load_columns(0, header, source_time_ns);
    load_columns(16, first_price, second_price);
    load_columns(24, unused, sizes);
    if constexpr (Type == RecordType::kTimed) {
      load_columns(kEncodedOriginTimeOffset, origin_offset, unused);
      origin_offset -= base_origin_time_ns;
      origin_offset = (origin_offset & ~test_bit(origin_offset, 63)) >> kOriginUnitBits;
      origin_offset = (origin_offset | ~test_zero(origin_offset & ~kMaxOriginOffset)) & kMaxOriginOffset;
    }
    const Vector difference = ((header >> 32U) - 1) ^ (kDefaultKindAndFlags - 1);
    const Vector is_level = test_bit(difference, 3);
    const Vector is_trade = test_bit(difference, 0) | is_level;
    const Vector has_no_bid = test_zero(first_price ^ kAbsentPrice) & ~is_trade;
    const Vector has_no_ask = test_zero(second_price ^ kAbsentPrice) & ~is_trade;
    fields = {
        {(origin_offset - Base::shift_lanes(fields.origin_offset, origin_offset)) & kMaxOriginOffset,
         source_time_ns - Base::shift_lanes(fields.source_time_ns, source_time_ns),
         select(has_no_bid, second_price & ~has_no_ask, first_price),
         (second_price - (first_price & ~is_trade)) & ~(has_no_bid | has_no_ask), sizes & 0xFFFF'FFFFU, sizes >> 32U},
        header & 0xFFFF'FFFFU,
        (difference & 1U) | (is_level & (difference << kNoAskBit | 1U << kNoBidBit | 1U) & 0x31U) |
            (difference >> (8 - kFirstFlagBit) & 3U << kFirstFlagBit) |
            (difference >> (16 - kPartialStepBit) & 1U << kPartialStepBit) | (has_no_bid & 1U << kNoBidBit) |
            (has_no_ask & 1U << kNoAskBit),
        (difference ^ (get_in_event_bit(difference) & is_level)) & ~std::uint64_t{0x1'0309},
        source_time_ns,
        origin_offset};
  }

 private:
  template <RecordType Type>
  static constexpr std::size_t kStride = Type == RecordType::kTimed ? kEncodedTimedRecordSize : kPlainRecordSize;

  // `difference` is bytes 4 to 7 of an update, less 1, XOR those of the default.
  static Vector get_in_event_bit(Vector difference) noexcept { return difference << 4U & difference << 3U & 0x1000U; }

  // One of a row's three words.
  struct RowWord {
    Vector bits{};
    Vector width{};

    void append(Vector code, Vector code_width) noexcept {
      bits |= code << width;
      width += code_width;
    }
  };

  static const FieldConstants (&get_encodings(const RowConstants& constants, RowField field) noexcept)[2] {
    return constants.fields[field == kAskSizeField ? kBidSizeField : field];
  }
  static Vector select_constant(Vector is_wide, std::uint64_t wide, std::uint64_t narrow) noexcept {
    return select(is_wide, broadcast(wide), broadcast(narrow));
  }
  // The bits of `word` that a left shift by `count`, which is below 64, moves out.
  static Vector get_carry(Vector word, Vector count) noexcept { return word >> 1U >> (count ^ 63U); }

  static void encode_group(const RowConstants& constants, const Fields& fields, EncodedRows& rows,
                           std::size_t index) noexcept {
    const Vector is_trade = test_bit(fields.attributes, kTradeBit);
    const Vector has_attributes = ~test_zero(fields.attributes);
    Vector control = has_attributes & 1U << kAttributesControlBit;
    Vector excess = fields.excess | fields.instrument_id >> constants.id_width;
    const auto append_field = [&](RowWord& word, RowField field) {
      const auto& [narrow, wide] = get_encodings(constants, field);
      const Vector value = fields.values[field];
      const bool is_scaled = field != kOriginField;
      const Vector narrow_code = is_scaled ? value * narrow.inverse : value;
      Vector wide_code = is_scaled ? (value + wide.bias) * wide.inverse : value;
      Vector is_wide = ~test_zero(narrow_code & narrow.excess);
      if (field == kSpreadField) {  // A trade's size has the wide width, no divisor and no sign.
        is_wide |= is_trade;
        wide_code = select(is_trade, value << wide.shift, wide_code);
        excess |= value >> wide.width & is_trade;
      }
      excess |= wide_code & wide.excess & is_wide;
      control |= is_wide & 1U << field;
      word.append(select(is_wide, wide_code >> wide.shift, narrow_code >> narrow.shift),
                  select_constant(is_wide, wide.width, narrow.width));
    };
    RowWord first{fields.attributes, has_attributes & kAttributesWidth};
    append_field(first, kOriginField);
    append_field(first, kPriceField);
    RowWord second;
    append_field(second, kTimeField);
    append_field(second, kSpreadField);
    RowWord third{fields.instrument_id, broadcast(constants.id_width)};
    append_field(third, kBidSizeField);
    append_field(third, kAskSizeField);

    const Vector position = first.width + second.width;
    const Vector is_high = test_bit(position, 6);
    const Vector third_low = third.bits << (position & 63U);
    const Vector third_high = get_carry(third.bits, position & 63U);
    const Vector is_extended = ~test_zero(excess);
    Base::store(&rows.words[0][index], select(is_extended, fields.values[kTimeField],
                                              first.bits | second.bits << first.width | (third_low & ~is_high)));
    Base::store(&rows.words[1][index], get_carry(second.bits, first.width) | select(is_high, third_low, third_high));
    Base::store(&rows.words[2][index], third_high & is_high);
    Base::store(&rows.descriptors[index], control | (is_extended & 1U << kExtendedControlBit) |
                                              (position + third.width + 7) >> 3U << 8U | fields.origin_offset << 32U);
  }

  template <RecordType Type>
  [[gnu::flatten]] static void encode_groups(const RowConstants& __restrict constants, const std::byte* records,
                                             std::size_t count, const RowTimes& times,
                                             EncodedRows& __restrict rows) noexcept {
    Fields fields{.source_time_ns = broadcast(times.source_time_ns), .origin_offset = broadcast(times.origin_offset)};
    const std::uint64_t base_origin_time_ns = times.base_origin_time_ns;
    for (std::size_t index = 0; index < count; index += Width) {
      if (Width == 1 || index + Width <= count) {
        split_records<Type>(records + index * kStride<Type>, Width - 1, base_origin_time_ns, fields);
      } else {
        split_records<Type>(records + index * kStride<Type>, count - 1 - index, base_origin_time_ns, fields);
      }
      encode_group(constants, fields, rows, index);
    }
  }

  static void encode_rows(const RowConstants& constants, RecordType type, const void* records, std::size_t count,
                          const RowTimes& times, EncodedRows& rows) noexcept {
    (type == RecordType::kTimed
         ? encode_groups<RecordType::kTimed>
         : encode_groups<RecordType::kPlain>)(constants, static_cast<const std::byte*>(records), count, times, rows);
  }

  // Leaves the times as differences.
  static Fields decode_group(const DecodingConstants& constants, const std::byte* controls, const std::byte* frame,
                             const std::uint64_t* offsets) noexcept {
    static constexpr std::uint64_t kAttributesMasks[2] = {0, (1U << kAttributesWidth) - 1};
    Vector words[3], unused;
    Base::load_columns([&](std::size_t lane) { return frame + offsets[lane]; }, words[0], words[1]);
    Base::load_columns([&](std::size_t lane) { return frame + offsets[lane] + 8; }, unused, words[2]);
    const Vector control = Base::load_bytes(controls);
    Fields fields;
    // Decodes the field at the start of `bits`, and returns its width.
    const auto decode_field = [&](Vector bits, RowField field) {
      const RowField layout_field = field == kAskSizeField ? kBidSizeField : field;
      const DecodingConstants::Field& encodings = constants.fields[layout_field];
      const Vector code = bits & look_up_word(control, field, encodings.masks);
      Vector value = code;
      if (field != kOriginField) {
        const Vector divisor = look_up_word(control, field, encodings.divisors);
        value = Width == 1 || constants.has_large_factors[layout_field] ? code * divisor
                                                                        : Base::multiply_halves(code, divisor);
      }
      if (kIsWideSigned[layout_field]) value -= look_up_word(control, field, encodings.biases);
      fields.values[field] = field == kSpreadField ? select_by_bit(fields.attributes, kTradeBit, code, value) : value;
      return look_up_word(control, field, encodings.widths);
    };
    fields.attributes = words[0] & look_up_word(control, kAttributesControlBit, kAttributesMasks);
    Vector first_width = look_up_word(control, kAttributesControlBit, kAttributesWidths);
    first_width += decode_field(words[0] >> first_width, kOriginField);
    first_width += decode_field(words[0] >> first_width, kPriceField);
    const Vector second = extract_word(words[0], words[1], first_width);
    Vector second_width = decode_field(second, kTimeField);
    second_width += decode_field(second >> second_width, kSpreadField);
    Vector third = extract_word(second, extract_word(words[1], words[2], first_width), second_width);
    fields.instrument_id = third & ((std::uint64_t{1} << constants.id_width) - 1);
    third >>= constants.id_width;
    decode_field(third >> decode_field(third, kBidSizeField), kAskSizeField);

    std::uint64_t control_bytes = 0;
    __builtin_memcpy(&control_bytes, controls, Width);
    if ((control_bytes & 0x0101'0101'0101'0101U << kExtendedControlBit) != 0) [[unlikely]]
      decode_extended_times(words, test_bit(control, kExtendedControlBit), fields);
    return fields;
  }

  // An extended row starts with 3 bytes of sizes, then the origin's difference and the source time's zigzag code.
  static void decode_extended_times(const Vector (&words)[3], Vector is_extended, Fields& fields) noexcept {
    const Vector origin_width = words[0] << 3U & 56U;
    const Vector half_time_width = words[0] >> 2U & 60U;
    const Vector time_code = extract_word(words[0], words[1], (origin_width + 24) & 63U) &
                             ~(broadcast(~std::uint64_t{0}) << half_time_width << half_time_width);
    fields.values[kTimeField] =
        select(is_extended, time_code >> 1U ^ test_bit(time_code, 0), fields.values[kTimeField]);
    fields.values[kOriginField] =
        select(is_extended, get_low_bits(words[0] >> 24U, origin_width), fields.values[kOriginField]);
    fields.instrument_id &= ~is_extended;
  }

  template <RecordType Type>
  static void join_records(const Fields& fields, std::uint64_t base_origin_time_ns, std::byte* records) noexcept {
    Vector attributes = fields.attributes;
    // The product has three copies of the attributes, which do not overlap.
    constexpr std::uint64_t kCopyBits = 1U | 1U << (8 - kFirstFlagBit) | 1U << (16 - kPartialStepBit);
    Vector difference = Base::multiply_halves(attributes, broadcast(kCopyBits)) & 0x1'0301U;
    static_assert(kTradeBit == 0);
    if (const Vector level_bits = attributes & attributes >> kNoBidBit; Base::has_odd_lane(level_bits)) {
      const Vector is_level = test_bit(level_bits, kTradeBit);
      difference ^= is_level & (get_in_event_bit(difference) ^ attributes >> kNoAskBit ^ 9U);
      attributes &= ~is_level | 1U << kTradeBit;
    }
    const Vector price = fields.values[kPriceField];
    const Vector second_price =
        select_by_bit(attributes, kNoAskBit, broadcast(kAbsentPrice),
                      fields.values[kSpreadField] + select_by_bit(attributes, kTradeBit, Vector{}, price));
    const Vector sizes = (fields.values[kBidSizeField] & 0xFFFF'FFFFU) | fields.values[kAskSizeField] << 32U;
    const Vector header = fields.instrument_id | ((difference ^ (kDefaultKindAndFlags - 1)) + 1) << 32U;
    const Vector first_price = select_by_bit(attributes, kNoBidBit, broadcast(kAbsentPrice), price);
    if constexpr (Type == RecordType::kTimed) {
      const Vector origin_time_ns =
          ((fields.origin_offset & kMaxOriginOffset) << kOriginUnitBits) + base_origin_time_ns;
      Base::store_records(records, {header, fields.source_time_ns, first_price, second_price, sizes, origin_time_ns});
    } else {
      Base::store_records(records, {header, fields.source_time_ns, first_price, second_price, sizes});
    }
  }

  template <RecordType Type>
  [[gnu::flatten]] static bool decode_groups(const DecodingConstants& __restrict constants, const std::byte* frame,
                                             std::size_t rows_size, const std::byte* controls, std::size_t count,
                                             std::uint64_t max_id, RowTimes& times, DecodedRows& __restrict rows,
                                             std::byte* __restrict records) noexcept {
    constexpr std::size_t kSize = Type == RecordType::kTimed ? kDecodedTimedRecordSize : kPlainRecordSize;
    std::uint64_t end_offset = rows.end_offset;
#pragma GCC unroll 8
    for (std::size_t index = 0; index < count; ++index) {
      rows.offsets[index] = end_offset;
      end_offset += constants.row_sizes[static_cast<std::size_t>(controls[index])];
    }
    if (end_offset > rows_size) return false;
    rows.end_offset = end_offset;
    Base::store(&rows.offsets[count], Vector{});  // For the unused lanes of the last group.

    Vector source_time_ns = broadcast(times.source_time_ns);
    Vector origin_offset = broadcast(times.origin_offset);
    Vector excess_ids{};
    Vector last_excess_ids{};
    for (std::size_t index = 0; index < count; index += Width) {
      Fields fields = decode_group(constants, controls + index, frame, &rows.offsets[index]);
      excess_ids |= last_excess_ids;
      last_excess_ids = max_id - fields.instrument_id;
      fields.source_time_ns = source_time_ns + Base::compute_prefix_sums(fields.values[kTimeField]);
      fields.origin_offset = origin_offset + Base::compute_prefix_sums(fields.values[kOriginField]);
      source_time_ns = Base::broadcast_last(fields.source_time_ns);
      origin_offset = Base::broadcast_last(fields.origin_offset);
      join_records<Type>(fields, times.base_origin_time_ns, records + index * kSize);
    }
    excess_ids |= last_excess_ids & test_bit(Base::get_lane_indexes() - ((count - 1) % Width + 1), 63);
    // Only a full block has a successor.
    times.source_time_ns = Base::get_lane(source_time_ns, 0);
    times.origin_offset = Base::get_lane(origin_offset, 0);
    for (std::size_t lane = 0; lane < Width; ++lane) rows.excess_ids |= Base::get_lane(excess_ids, lane);
    return true;
  }

  static bool decode_rows(const DecodingConstants& constants, RecordType type, const std::byte* frame,
                          std::size_t rows_size, std::size_t first_index, std::size_t count, std::uint64_t max_id,
                          RowTimes& times, DecodedRows& rows, void* records) noexcept {
    return (type == RecordType::kTimed
                ? decode_groups<RecordType::kTimed>
                : decode_groups<RecordType::kPlain>)(constants, frame, rows_size, frame + rows_size + first_index,
                                                     count, max_id, times, rows, static_cast<std::byte*>(records));
  }
};

}  // namespace furlong
