#include "feed/files/entry_codec.hpp"

#define ZSTD_STATIC_LINKING_ONLY  // For one parameter. A library that rejects it only compresses less.
#include <zstd.h>

#include <algorithm>
#include <bit>
#include <cstring>
#include <new>
#include <stdexcept>
#include <string>
#include <utility>

#include "feed/files/byte_stream.hpp"
#include "segment/word_line.hpp"

namespace furlong {
namespace {

// The second word is a price in a quote and a size in a trade or a level, which have different exponents.
enum class Column : std::uint8_t {
  kTime,
  kInstrument,
  kType,
  kSourceTime,
  kWord0,
  kWord1,
  kTradeSize,
  kWord2Low,
  kWord2High
};
using enum Column;
constexpr std::size_t kColumnCount = 9;
constexpr std::uint64_t kCommonType = 0x101;  // A quote that ends its event.
constexpr std::uint64_t kSizeKindBits = 1U << static_cast<unsigned>(UpdateKind::kTrade) |
                                        1U << static_cast<unsigned>(UpdateKind::kBidLevel) |
                                        1U << static_cast<unsigned>(UpdateKind::kAskLevel);

// Followed by `width` planes with one byte of each significand, and then the exceptions.
struct ColumnHeader {
  std::uint8_t exponent = 0;
  std::uint8_t width = 0;
  std::uint16_t exception_count = 0;
};

constexpr std::size_t kExceptionSize = sizeof(std::uint16_t) + sizeof(std::uint64_t);  // The index and the value.
constexpr std::size_t kMaxColumnSize = sizeof(ColumnHeader) + kExceptionSize * kMaxBlockEntryCount;
constexpr std::uint32_t kNoSignificand = 0xFFFF'FFFF;
constexpr std::array<std::uint32_t, 5> kMaxSignificands{0, 0xFF, 0xFFFF, 0xFF'FFFF, kNoSignificand - 1};  // By width.
// A shorter block shares one entropy table among its planes.
constexpr std::size_t kMinCountForPlaneTables = 256;
constexpr std::size_t kPrefetchDistance = 32;

constexpr std::array<std::uint64_t, 16> kPowersOfTen = [] {
  std::array<std::uint64_t, 16> powers{1};
  for (std::size_t index = 1; index < powers.size(); ++index) powers[index] = 10 * powers[index - 1];
  return powers;
}();

// Of 5^index, modulo 2^64.
constexpr std::array<std::uint64_t, 16> kInversePowersOfFive = [] {
  std::array<std::uint64_t, 16> inverses{1};
  for (std::size_t index = 1; index < inverses.size(); ++index)
    inverses[index] = 0xCCCC'CCCC'CCCC'CCCD * inverses[index - 1];
  return inverses;
}();

std::uint64_t extend_sign(std::uint64_t low_half) noexcept {
  return static_cast<std::uint64_t>(std::int64_t{static_cast<std::int32_t>(low_half)});
}

// The exponent that saves the most digits in a sample of the values: that of the tick size or the lot size.
unsigned choose_exponent(std::span<const std::uint64_t> values) noexcept {
  constexpr unsigned kSampleSize = 32;
  constexpr unsigned kExceptionDigitCount = 24;  // What a value costs if it is no multiple.
  std::array<unsigned, kPowersOfTen.size()> saved_digits{};
  unsigned sample_size = 0;
  for (std::size_t count = values.size(); count != 0; --count) {
    auto quotient = static_cast<std::int64_t>(values[count - 1]);  // The first values often lack a history.
    if (quotient == 0) continue;
    for (unsigned exponent = 1; exponent < saved_digits.size() && quotient % 10 == 0; ++exponent, quotient /= 10) {
      saved_digits[exponent] += kExceptionDigitCount + exponent;
    }
    saved_digits.front() += kExceptionDigitCount;
    if (++sample_size == kSampleSize) break;
  }
  return static_cast<unsigned>(std::ranges::max_element(saved_digits) - saved_digits.begin());
}

// Zigzag-encodes each value / 10^exponent that is exact and fits 32 bits.
void compute_significands(std::span<const std::uint64_t> values, unsigned exponent,
                          std::uint32_t* significands) noexcept {
  const std::uint64_t inverse = kInversePowersOfFive[exponent];
  const std::uint64_t power = kPowersOfTen[exponent];
  for (std::size_t index = 0; index < values.size(); ++index) {
    const auto quotient = static_cast<std::uint32_t>(values[index] * inverse >> exponent);
    const bool is_exact = extend_sign(quotient) * power == values[index];
    significands[index] = is_exact ? quotient << 1U ^ (0 - (quotient >> 31U)) : kNoSignificand;
  }
}

// The width that gives the fewest bytes.
ColumnHeader choose_width(std::span<const std::uint32_t> significands) noexcept {
  ColumnHeader header;
  std::size_t min_size = kMaxColumnSize;
  for (std::size_t width = 0; width < kMaxSignificands.size() && width * significands.size() < min_size; ++width) {
    std::uint32_t exception_count = 0;
    for (const std::uint32_t value : significands)
      exception_count += static_cast<unsigned>(value > kMaxSignificands[width]);
    const std::size_t size = width * significands.size() + kExceptionSize * exception_count;
    if (size >= min_size) continue;
    min_size = size;
    header = {0, static_cast<std::uint8_t>(width), static_cast<std::uint16_t>(exception_count)};
  }
  return header;
}

std::size_t get_column_size(const ColumnHeader& header, std::size_t count) noexcept {
  return sizeof(header) + header.width * count + kExceptionSize * header.exception_count;
}

ColumnHeader encode_column(std::span<const std::uint64_t> values, std::byte* bytes) noexcept {
  const std::size_t count = values.size();
  std::array<std::uint32_t, kMaxBlockEntryCount> significands;
  const unsigned exponent = choose_exponent(values);
  compute_significands(values, exponent, significands.data());
  ColumnHeader header = choose_width(std::span(significands).first(count));
  header.exponent = static_cast<std::uint8_t>(exponent);
  std::memcpy(bytes, &header, sizeof(header));
  bytes += sizeof(header);
  for (unsigned shift = 0; shift < 8U * header.width; shift += 8, bytes += count) {
    for (std::size_t index = 0; index < count; ++index)
      bytes[index] = static_cast<std::byte>(significands[index] >> shift);
  }
  const auto is_exception = [limit = kMaxSignificands[header.width]](std::uint32_t value) { return value > limit; };
  const auto* exception = significands.cbegin();
  for (unsigned remaining = header.exception_count; remaining != 0; --remaining, bytes += kExceptionSize) {
    exception = std::find_if(exception, significands.cend(), is_exception);
    const auto index = static_cast<std::uint16_t>(exception++ - significands.cbegin());
    std::memcpy(bytes, &index, sizeof(index));
    std::memcpy(bytes + sizeof(index), &values[index], sizeof(values[index]));
  }
  return header;
}

// Removes the column from `bytes`. Returns false if it is malformed.
bool decode_column(std::span<const std::byte>& bytes, std::span<std::uint64_t> values) noexcept {
  const std::size_t count = values.size();
  if (bytes.size() < sizeof(ColumnHeader)) return false;
  const auto header = read_unaligned<ColumnHeader>(bytes, 0);
  const std::size_t size = get_column_size(header, count);
  if (header.exponent >= kPowersOfTen.size() || header.width >= kMaxSignificands.size() || size > bytes.size())
    return false;
  std::array<std::uint32_t, kMaxBlockEntryCount> significands;
  std::fill_n(significands.begin(), count, 0);
  std::size_t offset = sizeof(header);
  for (unsigned shift = 0; shift < 8U * header.width; shift += 8, offset += count) {
    const std::byte* const plane = &bytes[offset];
    for (std::size_t index = 0; index < count; ++index)
      significands[index] |= static_cast<std::uint32_t>(plane[index]) << shift;
  }
  const std::uint64_t power = kPowersOfTen[header.exponent];
  for (std::size_t index = 0; index < count; ++index) {
    values[index] = extend_sign(significands[index] >> 1U ^ (0 - (significands[index] & 1U))) * power;
  }
  for (; offset != size; offset += kExceptionSize) {
    const auto index = read_unaligned<std::uint16_t>(bytes, offset);
    if (index >= count) return false;
    values[index] = read_unaligned<std::uint64_t>(bytes, offset + sizeof(index));
  }
  bytes = bytes.subspan(size);
  return true;
}

// In many files the source time advances with the scheduled time. Returns whether that was subtracted from it.
bool subtract_schedule(std::span<const std::uint64_t> times, std::span<std::uint64_t> source_times) noexcept {
  std::size_t equal_count = 0;
  for (std::size_t index = 0; index < times.size(); ++index)
    equal_count += static_cast<std::size_t>(times[index] == source_times[index]);
  if (4 * equal_count < 3 * times.size()) return false;
  for (std::size_t index = 0; index < times.size(); ++index) source_times[index] -= times[index];
  return true;
}

void compress_bytes(ZSTD_CCtx* compressor, std::span<const std::byte> bytes, ZSTD_EndDirective directive,
                    ZSTD_outBuffer& output) {
  ZSTD_inBuffer input{bytes.data(), bytes.size(), 0};
  const std::size_t result = ZSTD_compressStream2(compressor, &output, &input, directive);
  if (ZSTD_isError(result) != 0) throw std::runtime_error(std::string("zstd: ") + ZSTD_getErrorName(result));
}

}  // namespace

EntryEncoder::EntryEncoder()
    : compressor_(ZSTD_createCCtx(), ZSTD_freeCCtx),
      values_(kColumnCount * kMaxBlockEntryCount),
      column_bytes_(kMaxColumnSize),
      payload_(2 * kColumnCount * ZSTD_compressBound(column_bytes_.size())) {
  if (!compressor_) throw std::bad_alloc();
  // Huffman coding alone. Searching for matches would save 10 to 20% of the bytes, and take 50% longer.
  ZSTD_CCtx_setParameter(compressor_.get(), ZSTD_c_compressionLevel, -static_cast<int>(kMaxBlockEntryCount));
  ZSTD_CCtx_setParameter(compressor_.get(), ZSTD_c_literalCompressionMode, ZSTD_ps_enable);
}

std::span<const std::byte> EntryEncoder::encode_block(const TraceBuffer& entries) {
  const std::size_t count = entries.size();
  auto time_ns = static_cast<std::uint64_t>(entries.times_ns.front());
  std::uint64_t source_time_ns = 0;
  std::uint64_t* const values = values_.data();
  for (std::size_t index = 0; index < count; ++index) {
    __builtin_prefetch(&history_.get_payload(entries.updates[std::min(index + kPrefetchDistance, count - 1)]));
    const auto words = std::bit_cast<std::array<std::uint64_t, 5>>(entries.updates[index]);
    const auto previous = std::exchange(history_.get_payload(entries.updates[index]), {words[2], words[3], words[4]});
    const auto entry_time_ns = static_cast<std::uint64_t>(entries.times_ns[index]);
    const auto store_value = [=](Column column, std::uint64_t value) {
      values[static_cast<std::size_t>(column) * count + index] = value;
    };
    store_value(kTime, entry_time_ns - std::exchange(time_ns, entry_time_ns));
    store_value(kInstrument, words[0] & 0xFFFF'FFFFU);
    store_value(kType, words[0] >> 32U ^ kCommonType);
    store_value(kSourceTime, words[1] - std::exchange(source_time_ns, words[1]));
    store_value(kWord0, words[2] - previous[0]);
    const std::uint64_t trade_mask =
        0 - (kSizeKindBits >> static_cast<unsigned>(entries.updates[index].kind) % 64 & 1U);
    store_value(kWord1, (words[3] - previous[1]) & ~trade_mask);
    store_value(kTradeSize, (words[3] - previous[1]) & trade_mask);
    store_value(kWord2Low, extend_sign(words[4] - previous[2]));
    store_value(kWord2High, extend_sign((words[4] >> 32U) - (previous[2] >> 32U)));
  }
  ZSTD_outBuffer output{payload_.data(), payload_.size(), 0};
  const auto get_column = [&](auto column) {
    return std::span(values_).subspan(static_cast<std::size_t>(column) * count, count);
  };
  const auto follows_schedule = static_cast<std::byte>(subtract_schedule(get_column(kTime), get_column(kSourceTime)));
  compress_bytes(compressor_.get(), {&follows_schedule, 1}, ZSTD_e_continue, output);
  for (std::size_t column = 0; column < kColumnCount; ++column) {
    const ColumnHeader header =
        call_with_widest_vectors([&](auto) { return encode_column(get_column(column), column_bytes_.data()); });
    std::span<const std::byte> bytes = std::span(column_bytes_).first(get_column_size(header, count));
    for (unsigned plane = 0; plane < header.width && count >= kMinCountForPlaneTables;
         ++plane, bytes = bytes.subspan(count)) {
      compress_bytes(compressor_.get(), bytes.first(count), ZSTD_e_flush, output);
    }
    compress_bytes(compressor_.get(), bytes, ZSTD_e_continue, output);
  }
  compress_bytes(compressor_.get(), {}, ZSTD_e_end, output);
  return std::span(payload_).first(output.pos);
}

EntryDecoder::EntryDecoder() : decompressor_(ZSTD_createDCtx(), ZSTD_freeDCtx) {
  if (!decompressor_) throw std::bad_alloc();
}

bool EntryDecoder::decode_block(std::span<const std::byte> payload, std::int64_t first_time_ns,
                                const TraceBuffer& entries) {
  const std::size_t count = entries.size();
  values_.resize(std::max(values_.size(), kColumnCount * count));
  column_bytes_.resize(
      std::max(column_bytes_.size(), 1 + kColumnCount * (sizeof(ColumnHeader) + kExceptionSize * count)));
  const std::size_t size = ZSTD_decompressDCtx(decompressor_.get(), column_bytes_.data(), column_bytes_.size(),
                                               payload.data(), payload.size());
  if (ZSTD_isError(size) != 0 || size == 0) return false;
  const std::uint64_t schedule_mask = 0 - static_cast<std::uint64_t>(column_bytes_.front() != std::byte{});
  std::span<const std::byte> bytes = std::span(column_bytes_).subspan(1, size - 1);
  for (std::size_t column = 0; column < kColumnCount; ++column) {
    const auto column_values = std::span(values_).subspan(column * count, count);
    if (!call_with_widest_vectors([&](auto) { return decode_column(bytes, column_values); })) return false;
  }
  if (!bytes.empty()) return false;

  auto time_ns = static_cast<std::uint64_t>(first_time_ns);
  std::uint64_t source_time_ns = 0;
  const std::uint64_t* const values = values_.data();
  const std::uint64_t* const ids = values + static_cast<std::size_t>(kInstrument) * count;
  const std::uint64_t* const types = values + static_cast<std::size_t>(kType) * count;
  for (std::size_t index = 0; index < count; ++index) {
    const std::size_t later_index = std::min(index + kPrefetchDistance, count - 1);
    __builtin_prefetch(
        &history_.get_payload(ids[later_index], static_cast<UpdateKind>(types[later_index] ^ kCommonType)), 1);
    const auto get_value = [=](Column column) { return values[static_cast<std::size_t>(column) * count + index]; };
    time_ns += get_value(kTime);
    source_time_ns += get_value(kSourceTime) + (get_value(kTime) & schedule_mask);
    const std::uint64_t type = get_value(kType) ^ kCommonType;
    entries.times_ns[index] = static_cast<std::int64_t>(time_ns);
    Update& entry = entries.updates[index];
    const std::uint64_t first_word = (get_value(kInstrument) & 0xFFFF'FFFFU) | type << 32U;
    std::memcpy(static_cast<void*>(&entry), &first_word, sizeof(first_word));
    entry.source_time_ns = static_cast<std::int64_t>(source_time_ns);
    PayloadHistory::Payload& words = history_.get_payload(entry);
    const std::uint64_t high_half = (words[2] >> 32U) + get_value(kWord2High);
    entry.payload_words[0] = words[0] += get_value(kWord0);
    entry.payload_words[1] = words[1] += get_value(kWord1) + get_value(kTradeSize);
    entry.payload_words[2] = words[2] = ((words[2] + get_value(kWord2Low)) & 0xFFFF'FFFFU) | high_half << 32U;
  }
  return true;
}

}  // namespace furlong
