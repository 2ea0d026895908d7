#pragma once

#include <cstdint>
#include <set>
#include <utility>

#include "feed/files/byte_stream.hpp"

namespace furlong {

// A section index and an instrument id of a DBN file.
using DbnInstrument = std::pair<std::uint32_t, std::uint32_t>;

// MBP-1 and TBBO have one record type, so a capture of both has every trade twice, with one venue sequence. Equal fills
// can look the same, but are a minority. This reads `file` up to its end or its first error, and returns the
// instruments whose trades are mostly pairs. It throws std::runtime_error if they are too few to tell, or if only a
// stretch of an instrument's trades is.
[[nodiscard]] std::set<DbnInstrument> find_doubled_instruments(const InputFile& file);

}  // namespace furlong
