#pragma once

#include <cstdint>
#include <span>

#include "client/instrument_table.hpp"
#include "segment/segment_view.hpp"

namespace furlong {

// Scans the id index from position `begin`, for a filtered `table` and a ring of at least kKeysPerIndexBlock slots.
// Fills `indexes`, which must not be empty, with the distances from `begin` of the slots that the subscriber must read,
// starts their cache misses, and returns their number. The last is the slot at which the scan stopped, subscribed or
// not: reading it validates the skipped keys, and it has the newest origin time.
[[nodiscard]] std::uint64_t scan_index(const SegmentView& view, const InstrumentTable& table, std::uint64_t begin,
                                       std::span<std::uint64_t> indexes) noexcept;

}  // namespace furlong
