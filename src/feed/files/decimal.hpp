#pragma once

#include <cstdint>
#include <optional>
#include <string_view>

namespace furlong {

// The value of a decimal such as "-12.50" or "1e-05", times 10^scale_digits. Empty if the text is malformed, or if
// the result is not an integer or not below 2^63 in magnitude. It never rounds.
[[nodiscard]] std::optional<std::int64_t> parse_decimal(std::string_view text, int scale_digits) noexcept;

}  // namespace furlong
