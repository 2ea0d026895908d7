#pragma once

#include <string>
#include <string_view>

namespace furlong {

// Such as "0.4.0".
[[nodiscard]] std::string_view get_version() noexcept;

// Such as "wire_format=3 segment_format=3".
[[nodiscard]] std::string describe_formats();

}  // namespace furlong
