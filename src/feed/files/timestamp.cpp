#include "feed/files/timestamp.hpp"

#include <fmt/format.h>

#include <array>
#include <chrono>
#include <cstring>
#include <ctime>

#include "feed/files/decimal.hpp"
#include "furlong/clock.hpp"

namespace furlong {

std::optional<std::int64_t> parse_timestamp_ns(std::string_view text) noexcept {
  constexpr std::size_t kDateSize = 10;
  std::array<char, 64> characters{};
  if (text.size() <= kDateSize || text.size() >= characters.size()) return std::nullopt;
  text.copy(characters.data(), text.size());
  std::tm fields{};
  const char* rest = strptime(characters.data(), text[kDateSize] == 'T' ? "%FT%T" : "%F %T", &fields);
  if (rest == nullptr) return std::nullopt;
  const std::string_view fraction(rest, *rest == '.' ? 1 + std::strspn(rest + 1, "0123456789") : 0);
  const std::optional<std::int64_t> fraction_ns = fraction.empty() ? 0 : parse_decimal(fraction, 9);
  rest += fraction.size();
  if (*rest != '\0') rest = strptime(rest, std::string_view(rest) == " UTC" ? " UTC" : "%z", &fields);
  const auto date = std::chrono::year(fields.tm_year + 1900) / (fields.tm_mon + 1) / fields.tm_mday;
  if (rest != characters.data() + text.size() || !fraction_ns || !date.ok()) return std::nullopt;
  const auto time = std::chrono::sys_days(date) + std::chrono::hours(fields.tm_hour) +
                    std::chrono::minutes(fields.tm_min) + std::chrono::seconds(fields.tm_sec - fields.tm_gmtoff);
  std::int64_t time_ns = 0;
  const bool has_overflow = __builtin_mul_overflow(time.time_since_epoch().count(), kSecondNs, &time_ns) ||
                            __builtin_add_overflow(time_ns, *fraction_ns, &time_ns);
  return has_overflow ? std::nullopt : std::optional(time_ns);
}

std::string format_timestamp(std::int64_t time_ns) {
  const std::time_t seconds = std::chrono::floor<std::chrono::seconds>(std::chrono::nanoseconds(time_ns)).count();
  std::tm fields{};
  std::array<char, 32> text{};
  const std::size_t size = std::strftime(text.data(), text.size(), "%FT%T", gmtime_r(&seconds, &fields));
  return fmt::format("{}.{:09}Z", std::string_view(text.data(), size), (time_ns % kSecondNs + kSecondNs) % kSecondNs);
}

}  // namespace furlong
