#pragma once

#include <array>

#include "wire/packed/row_layout.hpp"

namespace furlong {

inline constexpr unsigned kMaxDivisorExponent = 15;

[[nodiscard]] constexpr std::array<std::uint64_t, kMaxDivisorExponent + 1> compute_powers(std::uint64_t base) noexcept {
  std::array<std::uint64_t, kMaxDivisorExponent + 1> powers{1};
  for (std::size_t index = 1; index < powers.size(); ++index) powers[index] = powers[index - 1] * base;
  return powers;
}
inline constexpr auto kPowersOfFive = compute_powers(5);
inline constexpr auto kInversePowersOfFive = compute_powers(0xCCCC'CCCC'CCCC'CCCD);  // Modulo 2^64.

// encoding.width is at most 48.
[[nodiscard]] inline FieldConstants compute_constants(FieldEncoding encoding, bool is_signed) noexcept {
  const unsigned shift = encoding.exponents % 16U;
  const std::uint64_t divisor = kPowersOfFive[encoding.exponents / 16] << shift;
  const std::uint64_t range = std::uint64_t{1} << encoding.width;
  return {encoding.width,
          divisor,
          kInversePowersOfFive[encoding.exponents / 16],
          shift,
          is_signed ? range / 2 * divisor : 0,
          ~((range - 1) << shift)};
}

[[nodiscard]] inline bool is_valid_layout(const RowLayout& layout) noexcept {
  for (std::size_t field = 0; field < kLayoutFieldCount; ++field) {
    for (const FieldEncoding& encoding : layout.encodings[field]) {
      if (encoding.width > kMaxFieldWidths[field]) return false;
    }
  }
  return layout.id_width <= kMaxIdWidth;
}

// `layout` is valid.
[[nodiscard]] inline RowConstants compute_constants(const RowLayout& layout) noexcept {
  RowConstants constants{.id_width = layout.id_width};
  for (std::size_t field = 0; field < kLayoutFieldCount; ++field) {
    constants.fields[field][0] = compute_constants(layout.encodings[field][0], false);
    constants.fields[field][1] = compute_constants(layout.encodings[field][1], kIsWideSigned[field]);
  }
  return constants;
}

}  // namespace furlong
