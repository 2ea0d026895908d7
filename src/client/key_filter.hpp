#pragma once

#include <bit>
#include <cstdint>
#include <utility>

#if defined(__x86_64__)
#include <immintrin.h>
#endif

#include "client/key_set.hpp"
#include "segment/segment_view.hpp"

// Ways to test a block of keys against a set (journal/id-index.md). Bit i of each result is
// set.contains(keys[i]).
namespace furlong {

struct PortableKeyFilter {
  static constexpr std::size_t kWidth = kPortableWidth;

  [[nodiscard]] static bool is_supported() noexcept { return true; }

  [[nodiscard]] static std::uint64_t match_keys(const KeySet& set, const IndexBlock& keys) noexcept {
    std::uint64_t matches = 0;
#pragma GCC unroll 16
    for (unsigned index = 0; index < kKeysPerIndexBlock; ++index) {
      matches |= static_cast<std::uint64_t>(set.contains(keys[index])) << index;
    }
    return matches;
  }
};

#if defined(__x86_64__)
// NOLINTBEGIN(portability-simd-intrinsics): PortableKeyFilter is the portable version.

// A gather instruction takes five operations for each key on AMD processors, and more on Intel's with the microcode
// against Gather Data Sampling. This takes two (journal/stage-costs.md).
struct Avx2KeyFilter {
  static constexpr std::size_t kWidth = kAvx2Width;

  [[nodiscard]] static bool is_supported() noexcept { return is_avx2_enabled; }

  [[nodiscard, gnu::target("avx2")]] static std::uint64_t match_keys(const KeySet& set,
                                                                     const IndexBlock& keys) noexcept {
    const __m256i max_key = _mm256_set1_epi32(static_cast<int>(set.get_max_key()));
    alignas(32) IndexBlock offsets;
    __m256i bit_indexes[kKeysPerIndexBlock / 8];
#pragma GCC unroll 8
    for (unsigned index = 0; index < kKeysPerIndexBlock; index += 8) {
      const __m256i key = _mm256_min_epu32(_mm256_loadu_si256(reinterpret_cast<const __m256i*>(&keys[index])), max_key);
      _mm256_store_si256(reinterpret_cast<__m256i*>(&offsets[index]), _mm256_srli_epi32(key, 3));
      bit_indexes[index / 8] = key & _mm256_set1_epi32(7);
    }
    asm("" : "+m"(offsets));  // A load of an offset is one operation, and its extraction from a register up to three.
    const auto* const bitmap = reinterpret_cast<const std::uint8_t*>(set.get_bitmap());
    return match_half(bitmap, &offsets[0], &bit_indexes[0]) | match_half(bitmap, &offsets[32], &bit_indexes[4]) << 32U;
  }

 private:
  [[nodiscard, gnu::target("avx2")]] static std::uint64_t match_half(const std::uint8_t* bitmap,
                                                                     const std::uint32_t* offsets,
                                                                     const __m256i* bit_indexes) noexcept {
    const __m256i packed = _mm256_packus_epi16(_mm256_packus_epi32(bit_indexes[0], bit_indexes[1]),
                                               _mm256_packus_epi32(bit_indexes[2], bit_indexes[3]));
    const __m256i bits =
        _mm256_shuffle_epi8(_mm256_set1_epi64x(static_cast<long long>(0x8040'2010'0804'0201)),
                            _mm256_permutevar8x32_epi32(packed, _mm256_setr_epi32(0, 4, 1, 5, 2, 6, 3, 7)));
    const __m256i bytes = _mm256_set_m128i(gather_bytes(bitmap, offsets + 16, std::make_index_sequence<16>{}),
                                           gather_bytes(bitmap, offsets, std::make_index_sequence<16>{}));
    return static_cast<std::uint32_t>(_mm256_movemask_epi8(_mm256_cmpeq_epi8(bytes & bits, bits)));
  }
  template <std::size_t... Index>
  [[nodiscard, gnu::target("avx2")]] static __m128i gather_bytes(const std::uint8_t* bitmap,
                                                                 const std::uint32_t* offsets,
                                                                 std::index_sequence<Index...> /*indexes*/) noexcept {
    __m128i bytes = _mm_setzero_si128();
    ((bytes = _mm_insert_epi8(bytes, bitmap[offsets[Index]], Index)), ...);
    return bytes;
  }
};

// NOLINTEND(portability-simd-intrinsics)
#endif

}  // namespace furlong
