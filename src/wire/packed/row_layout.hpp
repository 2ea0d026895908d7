#pragma once

#include <cstddef>
#include <cstdint>

// The bit fields of a packed frame's rows. docs/wire-format.md is the contract.
//
// The files that are compiled for one instruction set include this one, so it defines no function: the linker could
// choose their copy of it for every caller.
namespace furlong {

// A field has a narrow and a wide encoding. Bit `field` of a row's control byte selects the wide one.
using RowField = unsigned;
inline constexpr RowField kOriginField = 0;
inline constexpr RowField kTimeField = 1;
inline constexpr RowField kPriceField = 2;
inline constexpr RowField kSpreadField = 3;
inline constexpr RowField kBidSizeField = 4;
inline constexpr RowField kAskSizeField = 5;
inline constexpr std::size_t kRowFieldCount = 6;
inline constexpr std::size_t kLayoutFieldCount = 5;  // Both sizes have the encodings of kBidSizeField.
inline constexpr unsigned kAttributesControlBit = 6;
// With this bit, the row holds any update in whole bytes, and the other bits are the row's size.
inline constexpr unsigned kExtendedControlBit = 7;

// With these limits a compact row is three words, of which the first two have at most 63 bits.
inline constexpr unsigned kAttributesWidth = 6;
inline constexpr std::uint64_t kAttributesWidths[2] = {0, kAttributesWidth};
inline constexpr unsigned kMaxIdWidth = 24;
inline constexpr std::uint8_t kMaxFieldWidths[kLayoutFieldCount] = {10, 31, 47, 32, 20};
inline constexpr bool kIsWideSigned[kLayoutFieldCount] = {false, true, true, true, false};
inline constexpr std::size_t kMaxCompactRowSize = 24;
inline constexpr std::size_t kMaxExtendedRowSize = 47;

// The value is the divisor 2^(exponents % 16) * 5^(exponents / 16), times an integer of `width` bits.
struct FieldEncoding {
  std::uint8_t width;
  std::uint8_t exponents;
};

// The end of each frame.
struct RowLayout {
  FieldEncoding encodings[kLayoutFieldCount][2];  // Narrow, then wide.
  std::uint8_t id_width;
  std::uint8_t padding[3];
};
// A load or store of a whole compact row therefore stays within the frame.
static_assert(sizeof(RowLayout) == kMaxCompactRowSize);

// What the row codec derives from a FieldEncoding. All arithmetic is modulo 2^64.
struct FieldConstants {
  std::uint64_t width;
  std::uint64_t divisor;
  std::uint64_t inverse;  // Of the divisor's odd part.
  std::uint64_t shift;    // The divisor's trailing zeros.
  std::uint64_t bias;     // Added to a signed value: half of the range.
  std::uint64_t excess;   // The bits that are zero in (value + bias) * inverse if the value has this encoding.
};

struct RowConstants {
  FieldConstants fields[kLayoutFieldCount][2];
  std::uint64_t id_width;
};

// What decoding derives from a RowLayout. A bit of the control byte is the index into each pair.
struct alignas(64) DecodingConstants {
  struct Field {
    std::uint64_t widths[2];
    std::uint64_t masks[2];
    std::uint64_t divisors[2];
    std::uint64_t biases[2];
  };

  Field fields[kLayoutFieldCount];
  std::uint8_t row_sizes[256];  // By control byte.
  std::uint64_t id_width;
  bool has_large_factors[kLayoutFieldCount];  // A code or a divisor can exceed 32 bits.
};

// Origin times are offsets from the frame's base in these units, rounded down and saturating.
inline constexpr unsigned kOriginUnitBits = 6;
inline constexpr std::uint64_t kMaxOriginOffset = 0xFFFF'FFFF;

// The times of the update before the next row. A row has the differences from them.
struct RowTimes {
  std::uint64_t base_origin_time_ns;
  std::uint64_t origin_offset;
  std::uint64_t source_time_ns;
};

// The records that a row codec reads or writes. Each starts with an Update.
enum class RecordType : std::uint8_t {
  kPlain,  // Update, with the base origin time.
  kTimed,  // RecordLine for encoding, and TimedUpdate for decoding.
};

inline constexpr std::size_t kRowBlockSize = 64;

// Up to kRowBlockSize rows.
struct alignas(64) EncodedRows {
  std::uint64_t words[3][kRowBlockSize];  // Of a compact row. An extended row has its time difference in word 0.
  // Bits 0 to 7: the control byte. 8 to 15: a compact row's size. 32 to 63: the origin offset.
  std::uint64_t descriptors[kRowBlockSize];
};

struct DecodedRows {
  alignas(64) std::uint64_t offsets[kRowBlockSize + 8];  // Of each row in the frame.
  std::uint64_t end_offset;                              // Of the last row. The next call starts there.
  std::uint64_t excess_ids;                              // Its top bit is set if a compact row's id exceeded the limit.
};

// The functions of one instruction set. All write identical bytes.
struct RowCodec {
  const char* name;
  // `count` is 1 to kRowBlockSize.
  void (*encode_rows)(const RowConstants& constants, RecordType type, const void* records, std::size_t count,
                      const RowTimes& times, EncodedRows& rows) noexcept;
  // False if a row ends after rows_size. It writes records in groups of up to 8, and gives an extended row's only its
  // times.
  bool (*decode_rows)(const DecodingConstants& constants, RecordType type, const std::byte* frame,
                      std::size_t rows_size, std::size_t first_index, std::size_t count, std::uint64_t max_id,
                      RowTimes& times, DecodedRows& rows, void* records) noexcept;
};

extern const RowCodec kPortableRowCodec;
extern const RowCodec kAvx2RowCodec;
extern const RowCodec kAvx512RowCodec;

}  // namespace furlong
