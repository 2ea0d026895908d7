#include "config/config_values.hpp"

#include <fmt/format.h>

#include <array>
#include <charconv>
#include <cmath>
#include <utility>

#include "feed/escaped_literal.hpp"
#include "furlong/clock.hpp"

namespace furlong {
namespace {

constexpr std::array<std::pair<std::string_view, std::int64_t>, 4> kUnits{
    {{"s", kSecondNs}, {"ms", kMillisecondNs}, {"us", kMicrosecondNs}, {"ns", 1}}};

}  // namespace

std::optional<std::int64_t> parse_duration_ns(std::string_view text) {
  constexpr double kMaxDurationNs = 1e18;
  double count = 0;
  const char* const end = text.data() + text.size();
  const auto [unit_begin, error] = std::from_chars(text.data(), end, count, std::chars_format::fixed);
  if (error != std::errc{}) return std::nullopt;
  for (const auto& [name, unit_ns] : kUnits) {
    const double duration_ns = count * static_cast<double>(unit_ns);
    if (name == std::string_view(unit_begin, end) && duration_ns >= 0 && duration_ns <= kMaxDurationNs) {
      return std::llround(duration_ns);
    }
  }
  return std::nullopt;
}

std::string format_duration(std::int64_t duration_ns) {
  for (const auto& [name, unit_ns] : kUnits) {
    const double count = static_cast<double>(duration_ns) / static_cast<double>(unit_ns);
    if (std::abs(count) >= 1000) return fmt::format("{:.0f}{}", count, name);
    if (std::abs(count) >= 1) return fmt::format("{:.4g}{}", count, name);
  }
  return "0ns";
}

std::string escape_text(std::string_view text) {
  const std::string quoted = format_escaped_literal(text);
  return quoted.substr(1, quoted.size() - 2);
}

}  // namespace furlong
