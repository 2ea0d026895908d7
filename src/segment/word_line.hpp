#pragma once

#include <array>
#include <bit>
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
#else
// Only x86-64 runs the code of kAvx2Width, but every target compiles it.
inline void set_words(WordQuad& quad, const std::uint64_t* words) noexcept {
  quad = WordQuad{words[0], words[1], words[2], words[3]};
}

[[nodiscard]] inline unsigned get_top_bits(const WordQuad& quad) noexcept {
  return get_top_bits(WordPair{quad[0], quad[1]}) | get_top_bits(WordPair{quad[2], quad[3]}) << 2U;
}
#endif
// NOLINTEND(portability-simd-intrinsics)

template <std::size_t Width>
struct VectorTypes;
template <>
struct VectorTypes<kPortableWidth> {
  using Aligned = WordPair;
  using HalfWords [[gnu::vector_size(16)]] = std::uint32_t;
  using Unaligned [[gnu::vector_size(16), gnu::may_alias, gnu::aligned(1)]] = std::uint64_t;
};
template <>
struct VectorTypes<kAvx2Width> {
  using Aligned = WordQuad;
  using HalfWords [[gnu::vector_size(32)]] = std::uint32_t;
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
  [[nodiscard, gnu::always_inline]] std::uint64_t fold_rotated(const Words& counts) const noexcept {
    if constexpr (Width == kPortableWidth) {
      // SSE2 cannot shift each word by a count of its own.
      std::uint64_t folded = 0;
      visit_indexes([&](std::size_t index) {
        folded ^= std::rotl(vectors[index][0], static_cast<int>(counts[2 * index])) ^
                  std::rotl(vectors[index][1], static_cast<int>(counts[2 * index + 1]));
      });
      return folded;
    } else {
      WordLine shifts = make(counts);
      Vector folded{};
      visit_indexes([&](std::size_t index) {
        folded ^= vectors[index] << shifts.vectors[index] | vectors[index] >> (64 - shifts.vectors[index]);
      });
      const WordPair pair = WordPair{folded[0], folded[1]} ^ WordPair { folded[2], folded[3] };
      return pair[0] ^ pair[1];
    }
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

}  // namespace furlong
