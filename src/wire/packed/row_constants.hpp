#pragma once

#include <algorithm>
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

// `layout` is valid.
[[nodiscard]] inline DecodingConstants compute_decoding_constants(const RowLayout& layout) noexcept {
  DecodingConstants constants{.id_width = layout.id_width};
  for (std::size_t field = 0; field < kLayoutFieldCount; ++field) {
    for (const std::size_t index : {0, 1}) {
      const FieldConstants encoding =
          compute_constants(layout.encodings[field][index], index == 1 && kIsWideSigned[field]);
      constants.fields[field].widths[index] = encoding.width;
      constants.fields[field].masks[index] = (std::uint64_t{1} << encoding.width) - 1;
      constants.fields[field].divisors[index] = encoding.divisor;
      constants.fields[field].biases[index] = encoding.bias;
      constants.has_large_factors[field] |= encoding.width > 32 || encoding.divisor > UINT32_MAX;
    }
  }
  // First in bits, rounded up. Each control bit doubles the table.
  constexpr unsigned kCompactCount = 1U << kExtendedControlBit;
  std::uint8_t* const sizes = constants.row_sizes;
  sizes[0] = layout.id_width + 7;
  for (unsigned bit = 0; bit < kExtendedControlBit; ++bit) {
    const std::uint64_t* const widths =
        bit == kAttributesControlBit ? kAttributesWidths : constants.fields[std::min(bit, kBidSizeField)].widths;
    for (unsigned control = 0; control < 1U << bit; ++control) {
      sizes[control + (1U << bit)] = static_cast<std::uint8_t>(sizes[control] + widths[1]);
      sizes[control] = static_cast<std::uint8_t>(sizes[control] + widths[0]);
    }
  }
  for (unsigned control = 0; control < kCompactCount; ++control) {
    sizes[control] /= 8;
    sizes[kCompactCount + control] = static_cast<std::uint8_t>(control);
  }
  return constants;
}

}  // namespace furlong
