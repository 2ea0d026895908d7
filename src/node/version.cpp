#include "node/version.hpp"

#include <fmt/format.h>

#include "furlong/version.h"
#include "segment/layout.hpp"
#include "wire/wire.hpp"

namespace furlong {

std::string_view get_version() noexcept { return furlong_get_version(); }

std::string describe_formats() {
  return fmt::format("wire_format={} segment_format={}", kWireFormatVersion, kSegmentFormatVersion);
}

}  // namespace furlong
