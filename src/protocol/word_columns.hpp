#pragma once

#include <algorithm>
#include <array>
#include <cstddef>
#include <cstdint>
#include <cstring>
#include <utility>

#include "segment/word_line.hpp"

// Transposes between rows of words in memory and columns in vector registers: lane i of column j is word j of row i.
// Vectors are passed by reference only, because their calling convention depends on the instruction set.
namespace furlong {

inline constexpr std::size_t kAvx512Width = 8;

template <>
struct VectorTypes<kAvx512Width> {
  using Aligned [[gnu::vector_size(64)]] = std::uint64_t;
  using Unaligned [[gnu::vector_size(64), gnu::may_alias, gnu::aligned(1)]] = std::uint64_t;
};
using WordOctet = VectorTypes<kAvx512Width>::Aligned;

#if defined(__x86_64__)
// Tests clear it to run the narrower code.
inline bool is_avx512_enabled = []() noexcept {
  __builtin_cpu_init();
  return __builtin_cpu_supports("avx512dq") != 0;
}();

[[nodiscard, gnu::target("avx512dq")]] inline unsigned get_top_bits(const WordOctet& octet) noexcept {
  return _mm512_movepi64_mask(reinterpret_cast<__m512i>(octet));  // NOLINT(portability-simd-intrinsics)
}

template <typename Function>
[[gnu::target("avx512dq"), gnu::flatten]] auto call_with_avx512(Function& function) noexcept {
  return function(WidthConstant<kAvx512Width>{});
}
#endif

// Like call_with_widest_vectors, for code that also has the width kAvx512Width.
template <typename Function>
auto call_with_widest_columns(Function function) noexcept {
#if defined(__x86_64__)
  if (is_avx512_enabled) return call_with_avx512(function);
#endif
  return call_with_widest_vectors(function);
}

template <std::size_t Width, std::size_t ColumnCount>
struct WordColumns {
  using Vector = typename VectorTypes<Width>::Aligned;

  Vector columns[ColumnCount];

  // Reads the rows 0 to last_row, and repeats that one in the other lanes. With kAvx512Width every row must exist.
  void load_rows(const void* rows, std::size_t last_row) noexcept {
    const auto* const bytes = static_cast<const std::byte*>(rows);
    if constexpr (Width == kAvx512Width) {
      load_octets(reinterpret_cast<const UnalignedOctet*>(bytes));
    } else {
      visit_column_pairs([&](std::size_t column) { load_column_pair(bytes, last_row, column); });
    }
  }

  // Writes Width rows.
  void store_rows(void* rows) const noexcept {
    auto* const bytes = static_cast<std::byte*>(rows);
    if constexpr (Width == kAvx512Width) {
      store_octets(reinterpret_cast<UnalignedOctet*>(bytes));
    } else {
      visit_column_pairs([&](std::size_t column) { store_column_pair(bytes, column); });
    }
  }

 private:
  using UnalignedPair = VectorTypes<kPortableWidth>::Unaligned;
  using UnalignedOctet = VectorTypes<kAvx512Width>::Unaligned;

  // With an odd number of columns, the last pair overlaps the one before it.
  template <typename Function>
  static void visit_column_pairs(Function function) noexcept {
    [&]<std::size_t... Index>(std::index_sequence<Index...>) { (function(std::min(2 * Index, ColumnCount - 2)), ...); }
    (std::make_index_sequence<(ColumnCount + 1) / 2>{});
  }

  void load_column_pair(const std::byte* bytes, std::size_t last_row, std::size_t column) noexcept {
    const auto load = [=](std::size_t row) {
      return *reinterpret_cast<const UnalignedPair*>(bytes + 8 * (std::min(row, last_row) * ColumnCount + column));
    };
    if constexpr (Width == kPortableWidth) {
      columns[column] = __builtin_shufflevector(load(0), load(1), 0, 2);
      columns[column + 1] = __builtin_shufflevector(load(0), load(1), 1, 3);
    } else {
      const Vector even = __builtin_shufflevector(load(0), load(2), 0, 1, 2, 3);
      const Vector odd = __builtin_shufflevector(load(1), load(3), 0, 1, 2, 3);
      columns[column] = __builtin_shufflevector(even, odd, 0, 4, 2, 6);
      columns[column + 1] = __builtin_shufflevector(even, odd, 1, 5, 3, 7);
    }
  }

  void store_column_pair(std::byte* bytes, std::size_t column) const noexcept {
    const auto store = [=](std::size_t row, WordPair pair) {
      *reinterpret_cast<UnalignedPair*>(bytes + 8 * (row * ColumnCount + column)) = pair;
    };
    if constexpr (Width == kPortableWidth) {
      store(0, __builtin_shufflevector(columns[column], columns[column + 1], 0, 2));
      store(1, __builtin_shufflevector(columns[column], columns[column + 1], 1, 3));
    } else {
      const Vector even = __builtin_shufflevector(columns[column], columns[column + 1], 0, 4, 2, 6);
      const Vector odd = __builtin_shufflevector(columns[column], columns[column + 1], 1, 5, 3, 7);
      store(0, __builtin_shufflevector(even, even, 0, 1));
      store(1, __builtin_shufflevector(odd, odd, 0, 1));
      store(2, __builtin_shufflevector(even, even, 2, 3));
      store(3, __builtin_shufflevector(odd, odd, 2, 3));
    }
  }

  // Lane i of `target` is word GetIndex{}(8 * Part + i) of the 24 words of the three sources.
  template <std::size_t Part, typename GetIndex>
  static void select_words(const Vector& first, const Vector& second, const Vector& third, Vector& target) noexcept {
    [&]<std::size_t... Lane>(std::index_sequence<Lane...>) {
      constexpr std::array<std::size_t, 8> kIndexes{GetIndex{}(8 * Part + Lane)...};
      const Vector partial = __builtin_shufflevector(first, second, (kIndexes[Lane] % 16)...);
      target = __builtin_shufflevector(partial, third, (kIndexes[Lane] < 16 ? Lane : kIndexes[Lane] - 8)...);
    }
    (std::make_index_sequence<8>{});
  }
  template <typename GetIndex>
  static void permute_words(const Vector& first, const Vector& second, const Vector& third, Vector* targets) noexcept {
    select_words<0, GetIndex>(first, second, third, targets[0]);
    select_words<1, GetIndex>(first, second, third, targets[1]);
    select_words<2, GetIndex>(first, second, third, targets[2]);
  }
  struct Deinterleave {
    constexpr std::size_t operator()(std::size_t index) const noexcept { return index % 8 * 3 + index / 8; }
  };
  // Takes UnitSize words from each source in turn.
  template <std::size_t UnitSize>
  struct Interleave {
    constexpr std::size_t operator()(std::size_t index) const noexcept {
      return index / UnitSize % 3 * 8 + index / (3 * UnitSize) * UnitSize + index % UnitSize;
    }
  };

  void load_octets(const UnalignedOctet* octets) noexcept {
    static_assert(ColumnCount == 3 || ColumnCount == 8);
    Vector sources[ColumnCount];
#pragma GCC unroll 8
    for (std::size_t index = 0; index < ColumnCount; ++index) sources[index] = octets[index];
    if constexpr (ColumnCount == 3) {
      permute_words<Deinterleave>(sources[0], sources[1], sources[2], columns);
    } else {
      // Moving the even words before the odd ones three times transposes 8 x 8 words.
      separate_even_words(sources, columns);
      separate_even_words(columns, sources);
      separate_even_words(sources, columns);
    }
  }
  static void separate_even_words(const Vector* sources, Vector* targets) noexcept {
#pragma GCC unroll 4
    for (std::size_t index = 0; index < 4; ++index) {
      targets[index] = __builtin_shufflevector(sources[2 * index], sources[2 * index + 1], 0, 2, 4, 6, 8, 10, 12, 14);
      targets[index + 4] =
          __builtin_shufflevector(sources[2 * index], sources[2 * index + 1], 1, 3, 5, 7, 9, 11, 13, 15);
    }
  }

  void store_octets(UnalignedOctet* octets) const noexcept {
    static_assert(ColumnCount == 3 || ColumnCount == 6);
    Vector targets[ColumnCount];
    if constexpr (ColumnCount == 3) {
      permute_words<Interleave<1>>(columns[0], columns[1], columns[2], targets);
    } else {
      Vector low[3];
      Vector high[3];
      visit_column_pairs([&](std::size_t column) {
        low[column / 2] = __builtin_shufflevector(columns[column], columns[column + 1], 0, 8, 1, 9, 2, 10, 3, 11);
        high[column / 2] = __builtin_shufflevector(columns[column], columns[column + 1], 4, 12, 5, 13, 6, 14, 7, 15);
      });
      permute_words<Interleave<2>>(low[0], low[1], low[2], targets);
      permute_words<Interleave<2>>(high[0], high[1], high[2], targets + 3);
    }
#pragma GCC unroll 6
    for (std::size_t index = 0; index < ColumnCount; ++index) octets[index] = targets[index];
  }
};

}  // namespace furlong
