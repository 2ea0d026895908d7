#pragma once

#include <cstddef>
#include <cstdint>
#include <type_traits>
#include <utility>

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
  // Lane i of the result is lane i - Distance of `values`, continued downward by the last lanes of `previous`.
  template <std::size_t Distance = 1>
  static Vector shift_lanes(Vector previous, Vector values) noexcept {
    return shuffle<Width>(previous, values, [](std::size_t lane) { return Width + lane - Distance; });
  }
  template <std::size_t Distance = 1>
  static Vector compute_prefix_sums(Vector values) noexcept {
    if constexpr (Distance == Width) {
      return values;
    } else {
      return compute_prefix_sums<2 * Distance>(values + shift_lanes<Distance>(Vector{}, values));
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
      [&]<std::size_t... Index>(std::index_sequence<Index...>) {
        (store(records + Index * sizeof(Vector), gather_words<Index * Width>(columns)), ...);
      }
      (std::make_index_sequence<ColumnCount>{});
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
  // The words of the records from FirstWord on. Each step takes those of two more columns.
  template <std::size_t FirstWord, std::size_t Column = 0, std::size_t ColumnCount>
  static Vector gather_words(const Vector (&columns)[ColumnCount]) noexcept {
    const Vector pair =
        shuffle<Width>(columns[Column], columns[Column + 1 < ColumnCount ? Column + 1 : Column], [](std::size_t lane) {
          return (FirstWord + lane) / ColumnCount + (FirstWord + lane) % ColumnCount % 2 * Width;
        });
    if constexpr (Column + 2 >= ColumnCount) {
      return pair;
    } else {
      return shuffle<Width>(pair, gather_words<FirstWord, Column + 2>(columns), [](std::size_t lane) {
        return (FirstWord + lane) % ColumnCount / 2 == Column / 2 ? lane : Width + lane;
      });
    }
  }
};

}  // namespace furlong
