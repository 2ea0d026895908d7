#pragma once

#include <cstddef>
#include <cstdint>
#include <type_traits>
#include <utility>

#if defined(__AVX2__)
#include <immintrin.h>
#endif

// Vectors of Width words, and their transposition from and to records in memory. Each Width is instantiated for one
// instruction set only, so nothing here may call a function that is not a template of Width.
namespace furlong {

template <std::size_t Width>
struct WordVector {
  using Unsigned [[gnu::vector_size(8 * Width)]] = std::uint64_t;
  using Signed [[gnu::vector_size(8 * Width)]] = std::int64_t;
};
template <>
struct WordVector<1> {
  using Unsigned = std::uint64_t;
  using Signed = std::int64_t;
};

// A mask has all bits or none in each lane.
template <std::size_t Width>
struct Lanes {
  using Vector = typename WordVector<Width>::Unsigned;

  static Vector broadcast(std::uint64_t word) noexcept { return Vector{} + word; }
  static Vector select(Vector mask, Vector if_set, Vector if_clear) noexcept {
    return if_clear ^ ((if_set ^ if_clear) & mask);
  }
  static Vector test_zero(Vector values) noexcept {
    if constexpr (Width == 1) {
      return -static_cast<Vector>(values == 0);
    } else {
      return reinterpret_cast<Vector>(values == 0);
    }
  }
  static Vector test_bit(Vector values, unsigned bit_index) noexcept {
    if constexpr (Width == 1) {
      return -(values >> bit_index & 1U);
    } else {
      return reinterpret_cast<Vector>(
          reinterpret_cast<typename WordVector<Width>::Signed>(values << (63 - bit_index)) >> 63);
    }
  }
  // bit_count is below 64.
  static Vector get_low_bits(Vector values, Vector bit_count) noexcept {
    return values & ~(broadcast(~std::uint64_t{0}) << bit_count);
  }

  // NOLINTBEGIN(portability-simd-intrinsics): each function ends with its portable form.

  // Bit bit_index of `values` selects in each lane.
  static Vector select_by_bit(Vector values, unsigned bit_index, Vector if_set, Vector if_clear) noexcept {
#if defined(__AVX512DQ__)
    if constexpr (Width == 8) {
      const __mmask8 mask = _mm512_test_epi64_mask(__m512i(values), __m512i(broadcast(std::uint64_t{1} << bit_index)));
      return Vector(_mm512_mask_blend_epi64(mask, __m512i(if_clear), __m512i(if_set)));
    }
#elif defined(__AVX2__)
    if constexpr (Width == 4)
      return Vector(_mm256_blendv_pd(__m256d(if_clear), __m256d(if_set), __m256d(values << (63 - bit_index))));
#endif
    return select(test_bit(values, bit_index), if_set, if_clear);
  }
  // Bit bit_index of `values` is the index into `words` in each lane.
  static Vector look_up_word(Vector values, unsigned bit_index, const std::uint64_t (&words)[2]) noexcept {
#if defined(__AVX2__) && !defined(__AVX512DQ__)
    if constexpr (Width == 4) {
      return Vector(_mm256_permutevar_pd(_mm256_broadcast_pd(reinterpret_cast<const __m128d*>(words)),
                                         __m256i(bit_index == 0 ? values + values : values >> (bit_index - 1))));
    }
#endif
    if constexpr (Width == 1) {
      return words[values >> bit_index & 1U];
    } else {
      return select_by_bit(values, bit_index, broadcast(words[1]), broadcast(words[0]));
    }
  }
  // Both factors are below 2^32.
  static Vector multiply_halves(Vector first, Vector second) noexcept {
#if defined(__AVX512DQ__)
    if constexpr (Width == 8) return Vector(_mm512_maskz_mul_epu32(0xFF, __m512i(first), __m512i(second)));
#elif defined(__AVX2__)
    if constexpr (Width == 4) return Vector(_mm256_mul_epu32(__m256i(first), __m256i(second)));
#endif
    return first * second;
  }
  // The word at bit `count`, which is below 64, of two consecutive words.
  static Vector extract_word(Vector low, Vector high, Vector count) noexcept {
#if defined(__AVX512DQ__)
    if constexpr (Width == 8)
      return low >> count | Vector(_mm512_maskz_sllv_epi64(0xFF, __m512i(high), __m512i(64 - count)));
#elif defined(__AVX2__)
    if constexpr (Width == 4) return low >> count | Vector(_mm256_sllv_epi64(__m256i(high), __m256i(64 - count)));
#endif
    return low >> count | high << 1U << (count ^ 63U);
  }
  static bool has_odd_lane(Vector values) noexcept {
#if defined(__AVX512DQ__)
    if constexpr (Width == 8) return _mm512_test_epi64_mask(__m512i(values), __m512i(broadcast(1))) != 0;
#elif defined(__AVX2__)
    if constexpr (Width == 4) return _mm256_movemask_pd(__m256d(values << 63U)) != 0;
#endif
    std::uint64_t bits = 0;
    for (std::size_t lane = 0; lane < Width; ++lane) bits |= get_lane(values, lane);
    return (bits & 1U) != 0;
  }
  // Lane i is bytes[i].
  static Vector load_bytes(const std::byte* bytes) noexcept {
    std::uint64_t word = 0;
    __builtin_memcpy(&word, bytes, Width);
#if defined(__AVX512DQ__)
    if constexpr (Width == 8) return Vector(_mm512_maskz_cvtepu8_epi64(0xFF, _mm_cvtsi64_si128(std::int64_t(word))));
#elif defined(__AVX2__)
    if constexpr (Width == 4) return Vector(_mm256_cvtepu8_epi64(_mm_cvtsi32_si128(std::int32_t(word))));
#endif
    return broadcast(word) >> get_lane_indexes() * 8 & 0xFFU;
  }

  // NOLINTEND(portability-simd-intrinsics)

  static Vector get_lane_indexes() noexcept {
    return []<std::size_t... Index>(std::index_sequence<Index...>) { return Vector{Index...}; }
    (std::make_index_sequence<Width>{});
  }
  static std::uint64_t get_lane(Vector values, [[maybe_unused]] std::size_t lane) noexcept {
    if constexpr (Width == 1) {
      return values;
    } else {
      return values[lane];
    }
  }
  static Vector broadcast_last(Vector values) noexcept {
    return shuffle<Width>(values, values, [](std::size_t) { return Width - 1; });
  }
  // Lane i of the result is lane i - 1 of `values`, continued downward by the last lane of `previous`.
  static Vector shift_lanes(Vector previous, Vector values) noexcept {
    return shuffle<Width>(previous, values, [](std::size_t lane) { return Width + lane - 1; });
  }
  // Each step adds the sum of a run of RunSize lanes to the next run.
  template <std::size_t RunSize = 1>
  static Vector compute_prefix_sums(Vector values) noexcept {
    if constexpr (RunSize == Width) {
      return values;
    } else {
      return compute_prefix_sums<2 * RunSize>(values + shuffle<Width>(values, Vector{}, [](std::size_t lane) {
                                                return lane / RunSize % 2 != 0 ? lane - lane % RunSize - 1
                                                                               : Width + lane;
                                              }));
    }
  }
  static void store(void* target, Vector values) noexcept { __builtin_memcpy(target, &values, sizeof(values)); }

  // Lane i of `first` and `second` become the two words at get_address(i).
  template <typename GetAddress>
  static void load_columns(GetAddress get_address, Vector& first, Vector& second) noexcept {
    if constexpr (Width == 1) {
      __builtin_memcpy(&first, get_address(0), 8);
      __builtin_memcpy(&second, get_address(0) + 8, 8);
    } else {
      const Vector even = load_pairs<Width>(get_address, 0);
      const Vector odd = load_pairs<Width>(get_address, 1);
      first = interleave<0>(even, odd);
      second = interleave<1>(even, odd);
    }
  }
  // Writes Width consecutive records. Word j of record i is lane i of columns[j].
  template <std::size_t ColumnCount>
  static void store_records(std::byte* records, const Vector (&columns)[ColumnCount]) noexcept {
    if constexpr (Width == 1) {
      for (std::size_t column = 0; column < ColumnCount; ++column)
        __builtin_memcpy(records + 8 * column, &columns[column], 8);
    } else {
#pragma GCC unroll 4
      for (std::size_t step = 0; step < ColumnCount; step += 2) {
        const std::size_t column = step + 1 < ColumnCount ? step : step - 1;
        constexpr std::size_t kRecordSize = 8 * ColumnCount;
        std::byte* const target = records + 8 * column;
        store_pairs<2 * kRecordSize>(target, interleave<0>(columns[column], columns[column + 1]));
        store_pairs<2 * kRecordSize>(target + kRecordSize, interleave<1>(columns[column], columns[column + 1]));
      }
    }
  }

 private:
  // Lane i of the result is lane GetIndex{}(i) of the concatenated arguments.
  template <std::size_t ResultWidth, typename Part, typename GetIndex>
  static auto shuffle(Part low, Part high, GetIndex /*get_index*/) noexcept {
    if constexpr (Width == 1) {
      return GetIndex{}(0) == 0 ? low : high;
    } else {
      return [&]<std::size_t... Index>(std::index_sequence<Index...>) {
        return __builtin_shufflevector(low, high, std::integral_constant<int, GetIndex{}(Index)>::value...);
      }
      (std::make_index_sequence<ResultWidth>{});
    }
  }
  template <std::size_t Parity>
  static Vector interleave(Vector even, Vector odd) noexcept {
    return shuffle<Width>(even, odd, [](std::size_t lane) { return lane / 2 * 2 + Parity + lane % 2 * Width; });
  }
  // The pairs of every second lane from first_lane on.
  template <std::size_t PartWidth, typename GetAddress>
  static auto load_pairs(GetAddress get_address, std::size_t first_lane) noexcept {
    typename WordVector<PartWidth>::Unsigned part;
    if constexpr (PartWidth == 2) {
      __builtin_memcpy(&part, get_address(first_lane), sizeof(part));
    } else {
      part = shuffle<PartWidth>(load_pairs<PartWidth / 2>(get_address, first_lane),
                                load_pairs<PartWidth / 2>(get_address, first_lane + PartWidth / 2),
                                [](std::size_t lane) { return lane; });
    }
    return part;
  }
  // Pair i of `values` goes to target + i * Stride.
  template <std::size_t Stride>
  static void store_pairs(std::byte* target, Vector values) noexcept {
    [&]<std::size_t... Index>(std::index_sequence<Index...>) {
      using Pair [[gnu::vector_size(16), gnu::may_alias, gnu::aligned(1)]] = std::uint64_t;
      ((*reinterpret_cast<Pair*>(target + Index * Stride) =
            __builtin_shufflevector(values, values, 2 * Index, 2 * Index + 1)),
       ...);
    }
    (std::make_index_sequence<Width / 2>{});
  }
};

}  // namespace furlong
