#pragma once

#include <algorithm>
#include <cstddef>
#include <utility>

#include "segment/word_line.hpp"

// Transposes between rows of words in memory and columns in vector registers: lane i of column j is word j of row i.
namespace furlong {

template <std::size_t Width, std::size_t ColumnCount>
struct WordColumns {
  using Vector = typename VectorTypes<Width>::Aligned;

  Vector columns[ColumnCount];

  // Reads the rows 0 to last_row, and repeats that one in the other lanes.
  void load_rows(const void* rows, std::size_t last_row) noexcept {
    visit_column_pairs(
        [&](std::size_t column) { load_column_pair(static_cast<const std::byte*>(rows), last_row, column); });
  }
  // Writes Width rows.
  void store_rows(void* rows) const noexcept {
    visit_column_pairs([&](std::size_t column) { store_column_pair(static_cast<std::byte*>(rows), column); });
  }

 private:
  using UnalignedPair = VectorTypes<kPortableWidth>::Unaligned;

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
};

}  // namespace furlong
