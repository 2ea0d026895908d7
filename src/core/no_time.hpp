#pragma once

#include <cstdint>

namespace furlong {

// A time or an offset that is not known. It is earlier than any real value, and sums of two do not overflow.
inline constexpr std::int64_t kNoTimeNs = -(std::int64_t{1} << 61U);

}  // namespace furlong
