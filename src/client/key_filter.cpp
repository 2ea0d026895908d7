#include "client/key_filter.hpp"

#if defined(__x86_64__)

#include <immintrin.h>

namespace furlong {

// NOLINTBEGIN(portability-simd-intrinsics): match_keys_portably is the portable version.
std::uint64_t KeyFilter::match_keys_with_avx2(const IndexBlock& keys) const noexcept {
  const __m256i max_key = _mm256_set1_epi32(static_cast<int>(max_key_));
  std::uint64_t matches = 0;
#pragma GCC unroll 8
  for (unsigned index = 0; index < kKeysPerIndexBlock; index += 8) {
    // Two halves, because the caller has just stored them separately, and a wider load could not be forwarded.
    const auto* const halves = reinterpret_cast<const __m128i*>(&keys[index]);
    const __m256i key = _mm256_min_epu32(_mm256_loadu2_m128i(halves + 1, halves), max_key);
    const __m256i words = _mm256_i32gather_epi32(reinterpret_cast<const int*>(bitmap_), _mm256_srli_epi32(key, 5), 4);
    // Shifting left by 31 - key % 32 moves the key's bit to the sign.
    const __m256i signs = _mm256_sllv_epi32(words, _mm256_andnot_si256(key, _mm256_set1_epi32(31)));
    matches |= static_cast<std::uint64_t>(_mm256_movemask_ps(_mm256_castsi256_ps(signs))) << index;
  }
  return matches;
}
// NOLINTEND(portability-simd-intrinsics)

}  // namespace furlong

#endif
