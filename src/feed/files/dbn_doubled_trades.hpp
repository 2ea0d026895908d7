#pragma once

#include <cstdint>
#include <map>
#include <utility>
#include <vector>

#include "feed/files/byte_stream.hpp"

namespace furlong {

// A section index and an instrument id of a DBN file.
using DbnInstrument = std::pair<std::uint32_t, std::uint32_t>;
// The sorted stream offsets of each instrument's trade records that duplicate another record.
using DbnCopyOffsets = std::map<DbnInstrument, std::vector<std::uint64_t>>;

// MBP-1 and TBBO have one record type, so a capture of both has every trade twice. An event is an instrument's trade
// records with one ts_recv and sequence, and is doubled if they are all in equal pairs. Equal fills can look the same,
// but are a minority. This reads `file` up to its end or its first error, and returns the instruments whose events are
// mostly doubled. It throws std::runtime_error if they are too few to tell, or if only a stretch of an instrument's
// events is.
[[nodiscard]] DbnCopyOffsets find_doubled_instruments(const InputFile& file);

}  // namespace furlong
