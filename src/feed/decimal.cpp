#include "feed/decimal.hpp"

#include <algorithm>
#include <charconv>

namespace furlong {
namespace {

// Removes a leading sign and returns whether it was a minus.
bool remove_sign(std::string_view& text) noexcept {
  const bool is_negative = text.starts_with('-');
  if (is_negative || text.starts_with('+')) text.remove_prefix(1);
  return is_negative;
}

std::optional<int> parse_exponent(std::string_view text) noexcept {
  const bool is_negative = remove_sign(text);
  std::uint8_t magnitude = 0;
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), magnitude);
  if (error != std::errc{} || end != text.data() + text.size()) return std::nullopt;
  return is_negative ? -magnitude : magnitude;
}

bool append_digit(std::int64_t& value, int digit) noexcept {
  return !__builtin_mul_overflow(value, 10, &value) && !__builtin_add_overflow(value, digit, &value);
}

}  // namespace

std::optional<std::int64_t> parse_decimal(std::string_view text, int scale_digits) noexcept {
  const bool is_negative = remove_sign(text);
  const auto* const exponent_begin =
      std::ranges::find_if(text, [](char value) { return value == 'e' || value == 'E'; });
  const std::string_view mantissa(text.begin(), exponent_begin);
  const auto exponent = exponent_begin == text.end() ? 0 : parse_exponent({exponent_begin + 1, text.end()});
  if (!exponent || mantissa.empty() || mantissa == ".") return std::nullopt;

  const auto point_index = std::ranges::find(mantissa, '.') - mantissa.begin();
  std::int64_t integer_digit_count = point_index + *exponent + scale_digits;
  std::int64_t value = 0;
  for (std::ptrdiff_t index = 0; index < std::ssize(mantissa); ++index) {
    if (index == point_index) continue;
    const int digit = mantissa[static_cast<std::size_t>(index)] - '0';
    if (digit < 0 || digit > 9) return std::nullopt;
    if (integer_digit_count-- > 0 ? !append_digit(value, digit) : digit != 0) return std::nullopt;
  }
  for (; integer_digit_count > 0; --integer_digit_count) {
    if (!append_digit(value, 0)) return std::nullopt;
  }
  return is_negative ? -value : value;
}

}  // namespace furlong
