#include "feed/files/decimal.hpp"

#include <charconv>
#include <limits>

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

// The value is significand * 10^exponent.
struct Decimal {
  std::uint64_t significand = 0;
  std::int64_t exponent = 0;
};

// Removes the leading digits and returns their count. It stops at a nonzero digit that the significand cannot hold.
std::size_t remove_digits(std::string_view& text, Decimal& decimal) noexcept {
  constexpr std::uint64_t kSignificandLimit = 1'000'000'000'000'000'000;  // A result has at most 19 digits.
  std::size_t count = 0;
  for (; count < text.size(); ++count) {
    const auto digit = static_cast<unsigned>(text[count] - '0');
    if (digit > 9) break;
    if (decimal.significand < kSignificandLimit) {
      decimal.significand = 10 * decimal.significand + digit;
    } else if (digit == 0) {
      ++decimal.exponent;
    } else {
      break;
    }
  }
  text.remove_prefix(count);
  return count;
}

std::optional<std::int64_t> convert_exactly(Decimal decimal, bool is_negative) noexcept {
  for (; decimal.exponent < 0; ++decimal.exponent, decimal.significand /= 10) {
    if (decimal.significand % 10 != 0) return std::nullopt;
  }
  for (; decimal.exponent > 0; --decimal.exponent) {
    if (__builtin_mul_overflow(decimal.significand, 10, &decimal.significand)) return std::nullopt;
  }
  if (decimal.significand > std::numeric_limits<std::int64_t>::max()) return std::nullopt;
  const auto magnitude = static_cast<std::int64_t>(decimal.significand);
  return is_negative ? -magnitude : magnitude;
}

}  // namespace

std::optional<std::int64_t> parse_decimal(std::string_view text, int scale_digits) noexcept {
  const bool is_negative = remove_sign(text);
  Decimal decimal{.exponent = scale_digits};
  std::size_t digit_count = remove_digits(text, decimal);
  if (text.starts_with('.')) {
    text.remove_prefix(1);
    const std::size_t fraction_digit_count = remove_digits(text, decimal);
    decimal.exponent -= static_cast<std::int64_t>(fraction_digit_count);
    digit_count += fraction_digit_count;
  }
  if (digit_count == 0) return std::nullopt;
  if (!text.empty()) {
    const auto exponent = text.front() == 'e' || text.front() == 'E' ? parse_exponent(text.substr(1)) : std::nullopt;
    if (!exponent) return std::nullopt;
    decimal.exponent += *exponent;
  }
  return convert_exactly(decimal, is_negative);
}

}  // namespace furlong
