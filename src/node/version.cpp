#include "node/version.hpp"

#include <fmt/format.h>

#include "segment/layout.hpp"
#include "wire/wire.hpp"

namespace furlong {

std::string_view get_version() noexcept { return FURLONG_VERSION; }

std::string describe_formats() {
  return fmt::format("wire_format={} segment_format={}", kWireFormatVersion, kSegmentFormatVersion);
}

}  // namespace furlong
