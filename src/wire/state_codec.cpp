#include "wire/state_codec.hpp"

#if defined(__x86_64__)
#include <immintrin.h>
#endif

#include <array>
#include <cstring>

#include "core/unaligned.hpp"

namespace furlong {
namespace {

static_assert(sizeof(InstrumentState) % 8 == 0);
// In the encoded is_defined. The id takes the bytes of book_depth, and of lost_user_kinds, which is rarely nonzero and
// then follows.
constexpr std::uint8_t kLostKindsFlag = 2;
constexpr unsigned kBookDepthShift = 2;

// What one byte of the mask means for its 8 bytes of an entry.
struct MaskByte {
  std::array<std::uint8_t, 8> packed_from{};    // The position of each packed byte.
  std::array<std::uint8_t, 8> unpacked_from{};  // The packed byte for each position, or 0x80.
  std::uint8_t byte_count = 0;
};
constexpr std::array<MaskByte, 256> kMaskBytes = [] {
  std::array<MaskByte, 256> result{};
  for (unsigned mask = 0; mask < result.size(); ++mask) {
    MaskByte& entry = result[mask];
    for (std::uint8_t position = 0; position < 8; ++position) {
      const bool is_packed = (mask >> position & 1U) != 0;
      entry.unpacked_from[position] = is_packed ? entry.byte_count : 0x80;
      if (is_packed) entry.packed_from[entry.byte_count++] = position;
    }
  }
  return result;
}();

// Writes the mask and the differing bytes, and returns their size. No branch depends on the data, because most bytes
// differ at random.
std::size_t pack_bytes(const std::byte* bytes, const std::byte* previous_bytes, std::byte* target) noexcept {
  std::size_t size = kStateMaskSize;
  for (std::size_t mask_index = 0; mask_index < kStateMaskSize; ++mask_index) {
    unsigned mask = 0;
#pragma GCC unroll 8
    for (unsigned bit_index = 0; bit_index < 8; ++bit_index) {
      const std::byte byte = bytes[8 * mask_index + bit_index];
      const unsigned difference_bit = byte != previous_bytes[8 * mask_index + bit_index] ? 1 : 0;
      target[size] = byte;
      size += difference_bit;
      mask |= difference_bit << bit_index;
    }
    target[mask_index] = static_cast<std::byte>(mask);
  }
  return size;
}

// Overwrites the differing bytes, and returns the size that they and the mask took, or 0 if `source` is truncated.
std::size_t unpack_bytes(std::span<const std::byte> source, std::byte* bytes) noexcept {
  std::size_t size = kStateMaskSize;
  for (std::size_t mask_index = 0; mask_index < kStateMaskSize; ++mask_index) {
    if (source.size() < size) return 0;
    const MaskByte& mask = kMaskBytes[static_cast<std::uint8_t>(source[mask_index])];
    if (source.size() < size + mask.byte_count) return 0;
    for (std::size_t index = 0; index < mask.byte_count; ++index)
      bytes[8 * mask_index + mask.packed_from[index]] = source[size++];
  }
  return size;
}

#if defined(__x86_64__)
[[gnu::target("ssse3")]] std::size_t pack_words(const std::byte* bytes, const std::byte* previous_bytes,
                                                std::byte* target) noexcept {
  std::size_t size = kStateMaskSize;
#pragma GCC unroll 16
  for (std::size_t index = 0; index < kStateMaskSize; ++index) {
    const __m128i word = _mm_loadu_si64(bytes + 8 * index);
    const auto mask =
        static_cast<std::uint8_t>(~_mm_movemask_epi8(_mm_cmpeq_epi8(word, _mm_loadu_si64(previous_bytes + 8 * index))));
    target[index] = std::byte{mask};
    _mm_storeu_si64(target + size, _mm_shuffle_epi8(word, _mm_loadu_si64(kMaskBytes[mask].packed_from.data())));
    size += kMaskBytes[mask].byte_count;
  }
  return size;
}

// It reads up to kMaxEncodedStateSize bytes of `source`.
[[gnu::target("ssse3")]] std::size_t unpack_words(const std::byte* source, std::byte* bytes) noexcept {
  std::size_t size = kStateMaskSize;
#pragma GCC unroll 16
  for (std::size_t index = 0; index < kStateMaskSize; ++index) {
    const MaskByte& mask = kMaskBytes[static_cast<std::uint8_t>(source[index])];
    const __m128i order = _mm_loadu_si64(mask.unpacked_from.data());
    const __m128i kept = _mm_and_si128(_mm_loadu_si64(bytes + 8 * index), _mm_cmplt_epi8(order, _mm_setzero_si128()));
    _mm_storeu_si64(bytes + 8 * index, _mm_or_si128(kept, _mm_shuffle_epi8(_mm_loadu_si64(source + size), order)));
    size += mask.byte_count;
  }
  return size;
}
#endif

std::size_t pack_entry(const InstrumentState& entry, const InstrumentState& previous, std::byte* target) noexcept {
  const auto* const bytes = reinterpret_cast<const std::byte*>(&entry);
  const auto* const previous_bytes = reinterpret_cast<const std::byte*>(&previous);
#if defined(__x86_64__)
  if (__builtin_cpu_supports("ssse3")) return pack_words(bytes, previous_bytes, target);
#endif
  return pack_bytes(bytes, previous_bytes, target);
}

std::size_t unpack_entry(std::span<const std::byte> source, InstrumentState& entry) noexcept {
  auto* const bytes = reinterpret_cast<std::byte*>(&entry);
#if defined(__x86_64__)
  if (source.size() >= kMaxEncodedStateSize && __builtin_cpu_supports("ssse3"))
    return unpack_words(source.data(), bytes);
#endif
  return unpack_bytes(source, bytes);
}

}  // namespace

std::size_t StateCodec::encode_state(std::uint32_t instrument_id, const InstrumentState& state,
                                     std::span<std::byte, kMaxEncodedStateSize> target) noexcept {
  InstrumentState entry = state;
  entry.is_defined |= state.book_depth << kBookDepthShift;
  entry.book_depth = static_cast<std::uint8_t>(instrument_id);
  entry.lost_user_kinds = static_cast<std::uint16_t>(instrument_id >> 8U);
  if (state.lost_user_kinds != 0) entry.is_defined |= kLostKindsFlag;
  const std::size_t size = pack_entry(entry, previous_, target.data());
  previous_ = entry;
  std::memcpy(&target[size], &state.lost_user_kinds, sizeof(state.lost_user_kinds));
  return size + (state.lost_user_kinds != 0 ? sizeof(state.lost_user_kinds) : 0);
}

std::size_t StateCodec::decode_state(std::span<const std::byte> source, std::uint32_t& instrument_id,
                                     InstrumentState& state) noexcept {
  const std::size_t size = unpack_entry(source, previous_);
  const InstrumentState& entry = previous_;
  const std::size_t lost_kinds_size = (entry.is_defined & kLostKindsFlag) != 0 ? sizeof(state.lost_user_kinds) : 0;
  if (size == 0 || source.size() < size + lost_kinds_size) return 0;
  state = entry;
  instrument_id = entry.book_depth | std::uint32_t{entry.lost_user_kinds} << 8U;
  state.is_defined &= 1U;
  state.book_depth = entry.is_defined >> kBookDepthShift;
  state.lost_user_kinds = lost_kinds_size != 0 ? read_unaligned<std::uint16_t>(source, size) : 0;
  return size + lost_kinds_size;
}

}  // namespace furlong
