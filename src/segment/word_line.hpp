#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <type_traits>
#include <utility>

#if defined(__x86_64__)
#include <immintrin.h>
#endif

// A cache line in vector registers. Code that is a template of Width, the words in a register, is written once and
// compiled for each instruction set (journal/highest-rate.md).
namespace furlong {

inline constexpr std::size_t kWordsPerLine = 8;
inline constexpr std::size_t kPortableWidth = 2;
inline constexpr std::size_t kAvx2Width = 4;
inline constexpr std::size_t kAvx512Width = 8;

using WordPair [[gnu::vector_size(16), gnu::may_alias]] = std::uint64_t;
// Passed by reference only, because its calling convention depends on the instruction set.
using WordQuad [[gnu::vector_size(32)]] = std::uint64_t;

// NOLINTBEGIN(portability-simd-intrinsics)
// Bit i of the result is the top bit of word i.
[[nodiscard]] inline unsigned get_top_bits(const WordPair& pair) noexcept {
#if defined(__x86_64__)
  return _mm_movemask_pd(reinterpret_cast<__m128d>(pair));
#else
  return pair[0] >> 63U | pair[1] >> 63U << 1U;
#endif
}

inline void set_words(WordPair& pair, const std::uint64_t* words) noexcept { pair = WordPair{words[0], words[1]}; }

#if defined(__x86_64__)
[[gnu::target("avx2")]] inline void set_words(WordQuad& quad, const std::uint64_t* words) noexcept {
  quad = WordQuad{words[0], words[1], words[2], words[3]};
}

[[nodiscard, gnu::target("avx2")]] inline unsigned get_top_bits(const WordQuad& quad) noexcept {
  return _mm256_movemask_pd(reinterpret_cast<__m256d>(quad));
}
#endif
// NOLINTEND(portability-simd-intrinsics)

template <std::size_t Width>
struct VectorTypes;
template <>
struct VectorTypes<kPortableWidth> {
  using Aligned = WordPair;
  using Unaligned [[gnu::vector_size(16), gnu::may_alias, gnu::aligned(1)]] = std::uint64_t;
};
template <>
struct VectorTypes<kAvx2Width> {
  using Aligned = WordQuad;
  using Unaligned [[gnu::vector_size(32), gnu::may_alias, gnu::aligned(1)]] = std::uint64_t;
};

// GCC 12 keeps a const local variable of this type in memory.
template <std::size_t Width>
struct alignas(8 * Width) WordLine {
  using Vector = typename VectorTypes<Width>::Aligned;
  using UnalignedVector = typename VectorTypes<Width>::Unaligned;
  using Words = std::array<std::uint64_t, kWordsPerLine>;
  static constexpr std::size_t kVectorCount = kWordsPerLine / Width;

  Vector vectors[kVectorCount];

  // Calls `function` with the index of each vector. The compiler would keep the vectors of a loop in memory.
  template <typename Function>
  [[gnu::always_inline]] static void visit_indexes(Function function) noexcept {
    [&]<std::size_t... Index>(std::index_sequence<Index...>) { (function(Index), ...); }
    (std::make_index_sequence<kVectorCount>{});
  }

  [[nodiscard]] static WordLine make(const Words& words) noexcept {
    WordLine line;
    visit_indexes([&](std::size_t index) { set_words(line.vectors[index], &words[index * Width]); });
    return line;
  }

  // The first WordCount words from private memory, and zeros.
  template <std::size_t WordCount>
  [[nodiscard]] static WordLine load(const void* source) noexcept {
    static_assert(WordCount % Width <= 1);
    const auto* const bytes = static_cast<const std::byte*>(source);
    WordLine line{};
    visit_indexes([&](std::size_t index) {
      if ((index + 1) * Width <= WordCount) {
        line.vectors[index] = *reinterpret_cast<const UnalignedVector*>(bytes + index * sizeof(Vector));
      } else if (index * Width < WordCount) {
        std::uint64_t word = 0;
        __builtin_memcpy(&word, bytes + index * sizeof(Vector), sizeof(word));
        set_words(line.vectors[index], Words{word}.data());
      }
    });
    return line;
  }

  // The first WordCount words to private memory.
  template <std::size_t WordCount>
  void store(void* target) const noexcept {
    static_assert(WordCount % Width <= 1);
    auto* const bytes = static_cast<std::byte*>(target);
    visit_indexes([&](std::size_t index) {
      if ((index + 1) * Width <= WordCount) {
        *reinterpret_cast<UnalignedVector*>(bytes + index * sizeof(Vector)) = vectors[index];
      } else if (index * Width < WordCount) {
        const std::uint64_t word = vectors[index][0];
        __builtin_memcpy(bytes + index * sizeof(Vector), &word, sizeof(word));
      }
    });
  }

  // Word Index must be zero.
  template <std::size_t Index>
  [[nodiscard]] WordLine insert_word(std::uint64_t word) const noexcept {
    Words words{};
    words[Index] = word;
    return *this | make(words);
  }

  [[nodiscard]] bool has_top_bit() const noexcept {
    Vector merged{};
    visit_indexes([&](std::size_t index) { merged |= vectors[index]; });
    return get_top_bits(merged) != 0;
  }
  // Bit i of the result is the top bit of word i.
  [[nodiscard]] std::uint64_t collect_top_bits() const noexcept {
    std::uint64_t bits = 0;
    visit_indexes([&](std::size_t index) { bits |= get_top_bits(vectors[index]) << (index * Width); });
    return bits;
  }

  // The XOR of all words, each rotated left by its count, which is from 1 to 63.
  [[nodiscard]] std::uint64_t fold_rotated(const Words& counts) const noexcept {
    WordLine shifts = make(counts);
    Vector folded{};
    visit_indexes([&](std::size_t index) {
      folded ^= vectors[index] << shifts.vectors[index] | vectors[index] >> (64 - shifts.vectors[index]);
    });
    WordPair pair{folded[0], folded[1]};
    if constexpr (Width == kAvx2Width) pair ^= WordPair{folded[2], folded[3]};
    return pair[0] ^ pair[1];
  }

  [[nodiscard]] WordLine operator|(const WordLine& other) const noexcept {
    WordLine line;
    visit_indexes([&](std::size_t index) { line.vectors[index] = vectors[index] | other.vectors[index]; });
    return line;
  }
  [[nodiscard]] WordLine operator&(const WordLine& other) const noexcept {
    WordLine line;
    visit_indexes([&](std::size_t index) { line.vectors[index] = vectors[index] & other.vectors[index]; });
    return line;
  }
  [[nodiscard]] WordLine operator^(const WordLine& other) const noexcept {
    WordLine line;
    visit_indexes([&](std::size_t index) { line.vectors[index] = vectors[index] ^ other.vectors[index]; });
    return line;
  }
  void operator+=(const WordLine& other) noexcept {
    visit_indexes([&](std::size_t index) { vectors[index] += other.vectors[index]; });
  }
};

#if defined(__x86_64__)
// NOLINTBEGIN(portability-simd-intrinsics)
#define FURLONG_AVX512 gnu::target("avx512f,avx512dq,avx512vl,bmi2")

// One register. It has only the operations that a writer needs.
template <>
struct alignas(64) WordLine<kAvx512Width> {
  using Vector [[gnu::vector_size(64), gnu::may_alias]] = std::uint64_t;
  using Words = std::array<std::uint64_t, kWordsPerLine>;

  Vector vectors[1];

  template <typename Function>
  [[gnu::always_inline]] static void visit_indexes(Function function) noexcept {
    function(0);
  }
  [[nodiscard, FURLONG_AVX512]] static WordLine make(const Words& words) noexcept {
    return {Vector{words[0], words[1], words[2], words[3], words[4], words[5], words[6], words[7]}};
  }
  template <std::size_t WordCount>
  [[nodiscard, FURLONG_AVX512]] static WordLine load(const void* source) noexcept {
    return {Vector(_mm512_maskz_loadu_epi64((1U << WordCount) - 1, source))};
  }
  template <std::size_t WordCount>
  [[FURLONG_AVX512]] void store(void* target) const noexcept {
    static_assert(WordCount == kWordsPerLine);
    _mm512_storeu_si512(target, __m512i(vectors[0]));
  }
  template <std::size_t Index>
  [[nodiscard, FURLONG_AVX512]] WordLine insert_word(std::uint64_t word) const noexcept {
    return {Vector(_mm512_mask_set1_epi64(__m512i(vectors[0]), 1U << Index, static_cast<std::int64_t>(word)))};
  }
  [[nodiscard, FURLONG_AVX512]] std::uint64_t collect_top_bits() const noexcept {
    return _mm512_movepi64_mask(__m512i(vectors[0]));
  }
  [[nodiscard, FURLONG_AVX512]] bool has_top_bit() const noexcept { return collect_top_bits() != 0; }
  [[nodiscard, FURLONG_AVX512]] std::uint64_t fold_rotated(const Words& counts) const noexcept {
    // The masked form, because GCC 12 warns about the undefined operand of the other.
    const auto terms = Vector(_mm512_maskz_rolv_epi64(0xFF, __m512i(vectors[0]), __m512i(make(counts).vectors[0])));
    const WordQuad quad =
        __builtin_shufflevector(terms, terms, 0, 1, 2, 3) ^ __builtin_shufflevector(terms, terms, 4, 5, 6, 7);
    const WordPair pair = __builtin_shufflevector(quad, quad, 0, 1) ^ __builtin_shufflevector(quad, quad, 2, 3);
    return pair[0] ^ pair[1];
  }
  [[nodiscard, FURLONG_AVX512]] WordLine operator|(const WordLine& other) const noexcept {
    return {vectors[0] | other.vectors[0]};
  }
  [[nodiscard, FURLONG_AVX512]] WordLine operator&(const WordLine& other) const noexcept {
    return {vectors[0] & other.vectors[0]};
  }
  [[FURLONG_AVX512]] void operator+=(const WordLine& other) noexcept { vectors[0] += other.vectors[0]; }
};
// NOLINTEND(portability-simd-intrinsics)
#endif

template <std::size_t Width>
using WidthConstant = std::integral_constant<std::size_t, Width>;

// Tests clear it to run the portable code.
inline bool is_avx2_enabled = []() noexcept {
#if defined(__x86_64__) && !defined(__SANITIZE_THREAD__)  // ThreadSanitizer takes a vector load for a plain one.
  __builtin_cpu_init();
  return __builtin_cpu_supports("avx2") != 0;
#else
  return false;
#endif
}();

#if defined(__x86_64__)
template <typename Function>
[[gnu::target("avx2"), gnu::flatten]] auto call_with_avx2(Function& function) noexcept {
  return function(WidthConstant<kAvx2Width>{});
}
#endif

template <typename Function>
[[gnu::noinline, gnu::flatten]] auto call_portably(Function& function) noexcept {
  return function(WidthConstant<kPortableWidth>{});
}

// Calls function(width) with the largest WidthConstant that the processor supports. Everything that `function` calls is
// inlined and compiled for that instruction set, unless it is marked noinline.
template <typename Function>
auto call_with_widest_vectors(Function function) noexcept {
#if defined(__x86_64__)
  if (is_avx2_enabled) [[likely]]
    return call_with_avx2(function);
#endif
  return call_portably(function);
}

#if defined(__x86_64__)
// VBMI2 excludes the first processors with AVX-512, which lower their frequency for it. Tests clear this too.
inline bool is_avx512_enabled =
    is_avx2_enabled && __builtin_cpu_supports("avx512vbmi2") != 0 && __builtin_cpu_supports("avx512dq") != 0 && __builtin_cpu_supports("avx512vl") != 0;

template <typename Function>
[[FURLONG_AVX512, gnu::flatten]] auto call_with_avx512(Function& function) noexcept {
  return function(WidthConstant<kAvx512Width>{});
}
#else
inline bool is_avx512_enabled = false;
#endif

// The same, for a function that also takes kAvx512Width.
template <typename Function>
auto call_with_line_vectors(Function function) noexcept {
#if defined(__x86_64__)
  if (is_avx512_enabled && is_avx2_enabled) return call_with_avx512(function);
#endif
  return call_with_widest_vectors(function);
}

}  // namespace furlong
