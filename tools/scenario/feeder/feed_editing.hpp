#pragma once

#include <cstdint>
#include <span>
#include <string>

namespace furlong::scenario {

// These change a generated feed file in place.

// Maps the scheduled and source times. times_ns has pairs of an old and a new time. Both ascend from (0, 0), which is
// implied. Times are interpolated between pairs, and only shifted after the last.
void retime_feed_file(const std::string& path, std::span<const std::int64_t> times_ns);

enum class Traffic : std::uint8_t {
  kDefinitions,  // Each repeats its instrument's symbol.
  kStatuses,     // Halted or trading.
  kWideQuotes,   // A random price, and a spread above 2^32 price units.
};

// Replaces every quote and trade by an update of `traffic` for the same instrument and time.
void replace_traffic(const std::string& path, Traffic traffic);

}  // namespace furlong::scenario
