#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <span>

#include "furlong/detail/book_rows.hpp"
#include "segment/checksum.hpp"

#if defined(FURLONG_HAS_LINE_GROUPS)
namespace furlong {

// The index in a book row of the best level of the side that a level update of `kind` changes.
[[nodiscard]] inline std::size_t get_side_index(std::size_t depth, UpdateKind kind) noexcept {
  return 1 + depth * static_cast<std::size_t>(kind == UpdateKind::kAskLevel);
}

// NOLINTBEGIN(portability-simd-intrinsics)
// One side of a book row in OctetCount AVX-512 registers, with zeros after it. Masks replace the loops of
// apply_book_update, so no branch depends on a level's index or on the kind of change (journal/depth.md).
template <std::size_t OctetCount>
class BookSide {
 public:
  [[FURLONG_AVX512]] explicit BookSide(std::span<const BookLevel> side) noexcept
      : word_mask_((std::uint64_t{1} << 2 * side.size()) - 1) {
#pragma GCC unroll 8
    for (std::size_t index = 0; index < OctetCount; ++index)
      octets_[index] = load_words(&side[index * kLevelsPerOctet], get_stored_words(index));
  }

  // The kind is_level_kind. Returns the change of the side's checksum terms, as if it began at word 0.
  [[FURLONG_AVX512]] std::uint64_t apply_update(const Update& update) noexcept {
    constexpr std::uint64_t kPriceBits = 0x5555'5555'5555'5555;
    const __m512i value = _mm512_maskz_broadcast_i64x2(
        0xFF,
        _mm_set_epi64x(static_cast<std::int64_t>(std::uint64_t{update.level.order_count} << 32U | update.level.size),
                       update.level.price));
    // With it, a better price is higher on either side, and so is the size of a level that exists.
    const __m512i order_mask = _mm512_maskz_set1_epi64(0x55, -std::int64_t{update.kind == UpdateKind::kAskLevel});
    const __m512i limits = _mm512_maskz_xor_epi64(0x55, value, order_mask);
    const __m512i fields = _mm512_set4_epi64(UINT32_MAX, -1, UINT32_MAX, -1);
    std::uint64_t higher_bits = 0;
    std::uint64_t equal_bits = 0;
#pragma GCC unroll 8
    for (std::size_t index = 0; index < OctetCount; ++index) {
      const __m512i keys = (octets_[index] ^ order_mask) & fields;
      higher_bits |= std::uint64_t{_mm512_cmpgt_epi64_mask(keys, limits)} << 8 * index;
      equal_bits |= std::uint64_t{_mm512_cmpeq_epi64_mask(keys, limits)} << 8 * index;
    }
    const std::uint64_t size_bits = higher_bits >> 1U;
    const std::uint64_t other_bits = ~(higher_bits & size_bits) & kPriceBits;
    const std::uint64_t level_bit = other_bits & -other_bits;  // Of the first level that is not better.
    const std::uint64_t match_bit = level_bit & equal_bits & size_bits;
    const std::uint64_t size_mask = -std::uint64_t{update.level.size != 0};
    const std::uint64_t inserted_words = -(level_bit ^ match_bit) & size_mask & word_mask_;
    const std::uint64_t removed_words = -match_bit & ~size_mask;
    const std::uint64_t value_words = 3 * level_bit & size_mask & word_mask_;

    __m512i previous = _mm512_setzero_si512();
    __m512i terms = previous;
#pragma GCC unroll 8
    for (std::size_t index = 0; index < OctetCount; ++index) {
      const __m512i current = octets_[index];
      const __m512i next = index + 1 < OctetCount ? octets_[(index + 1) % OctetCount] : _mm512_setzero_si512();
      __m512i levels = _mm512_mask_alignr_epi64(current, inserted_words >> 8 * index, current, previous, 6);
      levels = _mm512_mask_alignr_epi64(levels, removed_words >> 8 * index, next, current, 2);
      octets_[index] = _mm512_mask_mov_epi64(levels, value_words >> 8 * index, value);
      terms ^= _mm512_maskz_rolv_epi64(0xFF, current ^ octets_[index],
                                       reinterpret_cast<__m512i>((kLaneIndexes + 8 * index) * kChecksumRotation));
      previous = current;
    }
    const auto words = reinterpret_cast<WordOctet>(terms);
    const WordQuad quad =
        __builtin_shufflevector(words, words, 0, 1, 2, 3) ^ __builtin_shufflevector(words, words, 4, 5, 6, 7);
    const WordPair pair = __builtin_shufflevector(quad, quad, 0, 1) ^ __builtin_shufflevector(quad, quad, 2, 3);
    return pair[0] ^ pair[1];
  }

  // In shared or private memory.
  [[FURLONG_AVX512]] void store_levels(BookLevel* side) const noexcept {
#pragma GCC unroll 8
    for (std::size_t index = 0; index < OctetCount; ++index) {
      store_shared_words(reinterpret_cast<std::uint64_t*>(side + index * kLevelsPerOctet), get_stored_words(index),
                         reinterpret_cast<WordOctet>(octets_[index]));
    }
  }

  static constexpr std::size_t kLevelsPerOctet = sizeof(WordOctet) / sizeof(BookLevel);

 private:
  [[nodiscard, FURLONG_AVX512]] static __m512i load_words(const BookLevel* levels, std::uint8_t word_mask) noexcept {
    if (word_mask != kHalfOctetMask) return _mm512_maskz_loadu_epi64(word_mask, levels);
    return _mm512_maskz_inserti64x4(0xFF, _mm512_setzero_si512(), _mm256_loadu_epi64(levels), 0);
  }
  [[nodiscard]] std::uint8_t get_stored_words(std::size_t index) const noexcept {
    return index + 1 < OctetCount ? UINT8_MAX : static_cast<std::uint8_t>(word_mask_ >> 8 * index);
  }

  std::uint64_t word_mask_;
  __m512i octets_[OctetCount];
};
// NOLINTEND(portability-simd-intrinsics)

// Calls function(side) with the BookSide of `levels`, which is not empty.
template <std::size_t OctetCount = 1, typename Function>
[[gnu::always_inline]] inline void visit_book_side(std::span<const BookLevel> levels, Function function) noexcept {
  constexpr std::size_t kMaxLevelCount = OctetCount * BookSide<OctetCount>::kLevelsPerOctet;
  if constexpr (kMaxLevelCount < kMaxBookDepth) {
    if (levels.size() > kMaxLevelCount) return visit_book_side<OctetCount + 1>(levels, function);
  }
  BookSide<OctetCount> side(levels);
  function(side);
}

}  // namespace furlong
#endif
