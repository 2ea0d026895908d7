#pragma once

#include <bit>
#include <cstdint>

#if defined(__x86_64__)
#include <immintrin.h>
#endif

#include "client/key_set.hpp"
#include "segment/segment_view.hpp"

// Ways to test a block of keys against a set (journal/id-index.md). Bit i of each result is
// set.contains(keys[i]).
namespace furlong {

struct PortableKeyFilter {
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

// In halves, as the caller loaded them: a wider load could not be forwarded from its stores.
[[nodiscard, gnu::target("avx2")]] inline __m256i load_eight_keys(const IndexBlock& keys, unsigned index) noexcept {
  const auto* const halves = reinterpret_cast<const __m128i*>(&keys[index]);
  return _mm256_loadu2_m128i(halves + 1, halves);
}

struct GatherKeyFilter {
  [[nodiscard]] static bool is_supported() noexcept { return __builtin_cpu_supports("avx2") != 0; }

  [[nodiscard, gnu::target("avx2")]] static std::uint64_t match_keys(const KeySet& set,
                                                                     const IndexBlock& keys) noexcept {
    const __m256i max_key = _mm256_set1_epi32(static_cast<int>(set.get_max_key()));
    const auto* const bitmap = reinterpret_cast<const int*>(set.get_bitmap());
    std::uint64_t matches = 0;
#pragma GCC unroll 8
    for (unsigned index = 0; index < kKeysPerIndexBlock; index += 8) {
      const __m256i key = _mm256_min_epu32(load_eight_keys(keys, index), max_key);
      const __m256i words = _mm256_i32gather_epi32(bitmap, _mm256_srli_epi32(key, 5), 4);
      // Shifting left by 31 - key % 32 moves the key's bit to the sign.
      const __m256i signs = _mm256_sllv_epi32(words, _mm256_andnot_si256(key, _mm256_set1_epi32(31)));
      matches |= static_cast<std::uint64_t>(_mm256_movemask_ps(_mm256_castsi256_ps(signs))) << index;
    }
    return matches;
  }
};

// NOLINTEND(portability-simd-intrinsics)
#endif

}  // namespace furlong
