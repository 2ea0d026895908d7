#pragma once

#include "segment/word_line.hpp"

// Eight cache lines in AVX-512 registers. What a WordLine does across the words of one line, such as a checksum, is
// here one operation across the lines (journal/slot-groups.md).
#if defined(__x86_64__) && !defined(__SANITIZE_THREAD__)  // ThreadSanitizer takes a vector load for a plain one.
#define FURLONG_HAS_LINE_GROUPS
// A function with this attribute may run only if can_use_line_groups().
#define FURLONG_AVX512 gnu::target("avx512f,avx512dq,avx512vl,avx512bw")
#endif

namespace furlong {

inline constexpr std::size_t kGroupSize = 8;

// The counterpart of LineGroup for AVX2: four cache lines. A WordQuad is half of a line, or one word of each line.
struct LineQuad {
  static constexpr std::size_t kSize = 4;
  using Line = WordLine<kAvx2Width>;

  Line lines[kSize];

  // Calls `function` with the index of each line.
  template <typename Function>
  [[gnu::always_inline]] static void visit_indexes(Function function) noexcept {
    [&]<std::size_t... Index>(std::index_sequence<Index...>) { (function(Index), ...); }
    (std::make_index_sequence<kSize>{});
  }

  [[nodiscard]] bool has_top_bit() const noexcept { return (lines[0] | lines[1] | lines[2] | lines[3]).has_top_bit(); }

  void get_last_words(WordQuad& words) const noexcept {
    words = __builtin_shufflevector(__builtin_shufflevector(lines[0].vectors[1], lines[1].vectors[1], 1, 5, 3, 7),
                                    __builtin_shufflevector(lines[2].vectors[1], lines[3].vectors[1], 1, 5, 3, 7), 2, 3,
                                    6, 7);
  }

  // For each line, the XOR of all words but the last, word i rotated left by (i + 1) * Step bits.
  template <unsigned Step>
  void fold_rotated(WordQuad& terms) const noexcept {
    WordQuad halves[kSize];
    visit_indexes([&](std::size_t index) {
      halves[index] = lines[index].vectors[1] & WordQuad{UINT64_MAX, UINT64_MAX, UINT64_MAX, 0};
      rotate_words<4 * Step>(halves[index]);
      halves[index] ^= lines[index].vectors[0];
    });
    WordQuad pairs[kSize / 2];
    for (const std::size_t index : {0, 1}) {
      pairs[index] = __builtin_shufflevector(halves[2 * index], halves[2 * index + 1], 1, 5, 3, 7);
      rotate_words<Step>(pairs[index]);
      pairs[index] ^= __builtin_shufflevector(halves[2 * index], halves[2 * index + 1], 0, 4, 2, 6);
    }
    terms = __builtin_shufflevector(pairs[0], pairs[1], 2, 3, 6, 7);
    rotate_words<2 * Step>(terms);
    terms ^= __builtin_shufflevector(pairs[0], pairs[1], 0, 1, 4, 5);
    rotate_words<Step>(terms);
  }

 private:
  template <unsigned Count>
  static void rotate_words(WordQuad& words) noexcept {
    words = words << Count % 64 | words >> (64 - Count % 64);
  }
};

#if defined(FURLONG_HAS_LINE_GROUPS)
// Tests clear it, or is_avx2_enabled, to run the code of other processors.
inline bool is_avx512_enabled = []() noexcept {
  __builtin_cpu_init();
  return __builtin_cpu_supports("avx512dq") != 0 && __builtin_cpu_supports("avx512vl") != 0 &&
         __builtin_cpu_supports("avx512bw") != 0;
}();

[[nodiscard]] inline bool can_use_line_groups() noexcept { return is_avx512_enabled && is_avx2_enabled; }

// A cache line, or one word of each line of a group.
using WordOctet [[gnu::vector_size(64), gnu::may_alias]] = std::uint64_t;
inline constexpr WordOctet kLaneIndexes{0, 1, 2, 3, 4, 5, 6, 7};
// Such a part is loaded and stored without a mask, because a masked store is not forwarded to a later load.
inline constexpr std::uint8_t kHalfOctetMask = 0x0F;

// NOLINTBEGIN(portability-simd-intrinsics)
// In a lane mask, bit i stands for word i.
[[nodiscard, FURLONG_AVX512]] inline unsigned get_top_bits(WordOctet words) noexcept {
  return _mm512_movepi64_mask(reinterpret_cast<__m512i>(words));
}
[[nodiscard, FURLONG_AVX512]] inline unsigned find_nonzero_lanes(WordOctet words) noexcept {
  return _mm512_test_epi64_mask(reinterpret_cast<__m512i>(words), reinterpret_cast<__m512i>(words));
}
// `value` in the lanes of lane_mask, and zeros.
[[nodiscard, FURLONG_AVX512]] inline WordOctet broadcast_word(std::uint64_t value, __mmask8 lane_mask) noexcept {
  return reinterpret_cast<WordOctet>(_mm512_maskz_set1_epi64(lane_mask, static_cast<long long>(value)));
}
// These three replace the lanes of lane_mask in `words`. The first reads only those, from private memory.
[[nodiscard, FURLONG_AVX512]] inline WordOctet load_lanes(WordOctet words, __mmask8 lane_mask,
                                                          const void* source) noexcept {
  return reinterpret_cast<WordOctet>(_mm512_mask_loadu_epi64(reinterpret_cast<__m512i>(words), lane_mask, source));
}
[[nodiscard, FURLONG_AVX512]] inline WordOctet permute_lanes(WordOctet words, __mmask8 lane_mask, WordOctet source,
                                                             WordOctet indexes) noexcept {
  return reinterpret_cast<WordOctet>(_mm512_mask_permutexvar_epi64(reinterpret_cast<__m512i>(words), lane_mask,
                                                                   reinterpret_cast<__m512i>(indexes),
                                                                   reinterpret_cast<__m512i>(source)));
}
[[nodiscard, FURLONG_AVX512]] inline WordOctet rotate_lanes(WordOctet words, __mmask8 lane_mask, WordOctet source,
                                                            WordOctet counts) noexcept {
  return reinterpret_cast<WordOctet>(_mm512_mask_rolv_epi64(reinterpret_cast<__m512i>(words), lane_mask,
                                                            reinterpret_cast<__m512i>(source),
                                                            reinterpret_cast<__m512i>(counts)));
}
// NOLINTEND(portability-simd-intrinsics)

// Every loop over the lines is unrolled, so that they stay in registers.
struct LineGroup {
  WordOctet lines[kGroupSize];

  // To private memory that is aligned to a line.
  [[FURLONG_AVX512]] void store_lines(void* target) const noexcept {
#pragma GCC unroll 8
    for (std::size_t index = 0; index < kGroupSize; ++index) static_cast<WordOctet*>(target)[index] = lines[index];
  }

  // The OR of all lines.
  [[nodiscard, FURLONG_AVX512]] WordOctet merge_lines() const noexcept {
    return lines[0] | lines[1] | lines[2] | lines[3] | lines[4] | lines[5] | lines[6] | lines[7];
  }

  // Word Index of each line.
  template <int Index>
  [[nodiscard, FURLONG_AVX512]] WordOctet get_column() const noexcept {
    WordOctet pairs[kGroupSize / 2];
#pragma GCC unroll 4
    for (std::size_t index = 0; index < kGroupSize / 2; ++index) {
      pairs[index] = __builtin_shufflevector(lines[2 * index], lines[2 * index + 1], Index, Index + 8, Index, Index + 8,
                                             Index, Index + 8, Index, Index + 8);
    }
    return __builtin_shufflevector(__builtin_shufflevector(pairs[0], pairs[1], 0, 1, 10, 11, 4, 5, 14, 15),
                                   __builtin_shufflevector(pairs[2], pairs[3], 0, 1, 10, 11, 4, 5, 14, 15), 0, 1, 2, 3,
                                   12, 13, 14, 15);
  }

  // For each line, the XOR of the words of lane_mask, each rotated left by its count.
  [[nodiscard, FURLONG_AVX512]] WordOctet fold_rotated(__mmask8 lane_mask, WordOctet counts) const noexcept {
    WordOctet pairs[kGroupSize / 2];
#pragma GCC unroll 4
    for (std::size_t index = 0; index < kGroupSize / 2; ++index) {
      const WordOctet even = rotate_lanes(WordOctet{}, lane_mask, lines[2 * index], counts);
      const WordOctet odd = rotate_lanes(WordOctet{}, lane_mask, lines[2 * index + 1], counts);
      pairs[index] = __builtin_shufflevector(even, odd, 0, 8, 2, 10, 4, 12, 6, 14) ^
                     __builtin_shufflevector(even, odd, 1, 9, 3, 11, 5, 13, 7, 15);
    }
    return fold_pairs(fold_pairs(pairs[0], pairs[1]), fold_pairs(pairs[2], pairs[3]));
  }

 private:
  // XORs neighboring pairs of words: those of `low` into the low half, and those of `high` into the high half.
  [[nodiscard, FURLONG_AVX512]] static WordOctet fold_pairs(WordOctet low, WordOctet high) noexcept {
    return __builtin_shufflevector(low, high, 0, 1, 4, 5, 8, 9, 12, 13) ^
           __builtin_shufflevector(low, high, 2, 3, 6, 7, 10, 11, 14, 15);
  }
};
#endif

}  // namespace furlong
