#pragma once

#include <fmt/compile.h>
#include <fmt/format.h>

#include <string>
#include <string_view>

namespace furlong {

// `text` in double quotes, with control characters and invalid UTF-8 escaped.
[[nodiscard]] inline std::string format_escaped_literal(std::string_view text) {
  // FMT_COMPILE avoids the shared vformat_to, of which Debian 12's libspdlog exports a copy that accepts invalid UTF-8.
  // The buffer avoids fmt 9.1's compiled output to std::string, which reserves too few bytes for this format.
  fmt::memory_buffer buffer;
  fmt::format_to(fmt::appender(buffer), FMT_COMPILE("{:?}"), text);
  return fmt::to_string(buffer);
}

}  // namespace furlong
