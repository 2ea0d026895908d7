#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

namespace furlong {

// Nanoseconds since the Unix epoch for an ISO 8601 time such as 2024-01-02T09:30:00.25-05:00. A space may replace the
// T, and a time without an offset is UTC. Empty if `text` is malformed or out of range.
[[nodiscard]] std::optional<std::int64_t> parse_timestamp_ns(std::string_view text) noexcept;

// The inverse, in UTC.
[[nodiscard]] std::string format_timestamp(std::int64_t time_ns);

}  // namespace furlong
