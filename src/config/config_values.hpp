#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "transport/transport.hpp"

namespace furlong {

// Text forms shared by the configuration file and the command line. Each parser is empty for malformed text.

// A decimal number and one of the units ns, us, ms and s, such as "1.5ms".
[[nodiscard]] std::optional<std::int64_t> parse_duration_ns(std::string_view text);
// In the largest unit that the magnitude reaches, with at most four significant digits below 10,000 s.
[[nodiscard]] std::string format_duration(std::int64_t duration_ns);

// `text` with backslashes, control characters and invalid UTF-8 escaped, so that a terminal shows it as text.
[[nodiscard]] std::string escape_text(std::string_view text);

}  // namespace furlong
