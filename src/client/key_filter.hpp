#pragma once

#include <bit>
#include <cstdint>

#if defined(__x86_64__)
#include <immintrin.h>
#endif

#include "client/key_set.hpp"
#include "segment/segment_view.hpp"

// Ways to test a block of keys against a set (journal/id-index.md). Bit i of each result is set if
// set.contains(keys[i]), and with kIsExact only then.
namespace furlong {

struct PortableKeyFilter {
  static constexpr bool kIsExact = true;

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
  static constexpr bool kIsExact = true;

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

// It also matches a few other keys. Testing those would be a cache miss in the bitmap, as the slot's reader has anyway.
struct BloomKeyFilter {
  static constexpr bool kIsExact = false;
  // With more keys, over 1% of the others would match.
  static constexpr std::size_t kMaxKeyCount = 700;

  [[nodiscard]] static bool is_supported() noexcept { return __builtin_cpu_supports("avx512vbmi") != 0; }

  [[nodiscard, gnu::target("avx512vbmi")]] static std::uint64_t match_keys(const KeySet& set,
                                                                           const IndexBlock& keys) noexcept {
    const __m512i vectors[]{load_keys(keys, 0), load_keys(keys, 16), load_keys(keys, 32), load_keys(keys, 48)};
    const __m512i max_key = _mm512_set1_epi32(static_cast<int>(set.get_max_key()));
    const __mmask64 large_keys = _mm512_kunpackd(
        _mm512_kunpackw(_mm512_cmpge_epu32_mask(vectors[3], max_key), _mm512_cmpge_epu32_mask(vectors[2], max_key)),
        _mm512_kunpackw(_mm512_cmpge_epu32_mask(vectors[1], max_key), _mm512_cmpge_epu32_mask(vectors[0], max_key)));
    const Hashes hashes{hash_keys(vectors[0]), hash_keys(vectors[1]), hash_keys(vectors[2]), hash_keys(vectors[3])};
    const __m512i strides = select_bytes<2>(hashes);
    __m512i byte_indexes = select_bytes<3>(hashes);
    const __m512i bit_indexes = _mm512_and_si512(select_bytes<1>(hashes), _mm512_set1_epi8(7));
    __m512i bits = _mm512_shuffle_epi8(_mm512_set1_epi64(static_cast<long long>(0x8040'2010'0804'0201)), bit_indexes);
#pragma GCC unroll 8
    for (const KeySet::BloomRow& row : set.get_bloom_filter()) {
      bits = _mm512_and_si512(
          bits, _mm512_permutex2var_epi8(_mm512_load_si512(row.data()), byte_indexes, _mm512_load_si512(&row[64])));
      byte_indexes = _mm512_add_epi8(byte_indexes, strides);
    }
    return _mm512_test_epi8_mask(bits, bits) | large_keys;
  }

 private:
  struct Hashes {
    __m512i first, second, third, fourth;
  };

  [[nodiscard, gnu::target("avx512vbmi")]] static __m512i load_keys(const IndexBlock& keys, unsigned index) noexcept {
    // With a mask, because GCC 12 warns about the undefined operand of the plain form.
    return _mm512_maskz_inserti64x4(0xFF, _mm512_castsi256_si512(load_eight_keys(keys, index)),
                                    load_eight_keys(keys, index + 8), 1);
  }
  [[nodiscard, gnu::target("avx512vbmi")]] static __m512i hash_keys(__m512i keys) noexcept {
    return _mm512_mullo_epi32(_mm512_mullo_epi32(keys, keys), _mm512_set1_epi32(static_cast<int>(KeySet::kHashFactor)));
  }
  // Byte `ByteIndex` of each of the 64 hashes.
  template <unsigned ByteIndex>
  [[nodiscard, gnu::target("avx512vbmi")]] static __m512i select_bytes(const Hashes& hashes) noexcept {
    static constexpr auto kSources = [] {
      std::array<std::uint8_t, kKeysPerIndexBlock> sources{};
      for (unsigned index = 0; index < sources.size(); ++index) sources[index] = 4 * index + ByteIndex;
      return sources;
    }();
    const __m512i sources = _mm512_loadu_si512(kSources.data());
    return _mm512_mask_blend_epi64(0xF0, _mm512_permutex2var_epi8(hashes.first, sources, hashes.second),
                                   _mm512_permutex2var_epi8(hashes.third, sources, hashes.fourth));
  }
};

// NOLINTEND(portability-simd-intrinsics)
#endif

}  // namespace furlong
