#pragma once

#include <cstdint>
#include <span>

#include "client/instrument_table.hpp"
#include "segment/segment_view.hpp"

namespace furlong {

struct IndexScan {
  std::uint64_t slot_count = 0;
  bool is_at_end = false;  // The index has no later key yet.
};

// Scans the id index from position `begin`, for a filtered `table` and a ring of at least kKeysPerIndexBlock slots.
// Fills `indexes`, which must not be empty, with the distances from `begin` of the slots that the subscriber must read,
// and starts their cache misses. The last is the slot at which the scan stopped, subscribed or
// not: reading it validates the skipped keys, and it has the newest origin time.
[[nodiscard]] IndexScan scan_index(const SegmentView& view, const InstrumentTable& table, std::uint64_t begin,
                                   std::span<std::uint64_t> indexes) noexcept;

// Starts the cache misses of a scan from `begin` that does not continue a recent one.
void prefetch_index(const SegmentView& view, std::uint64_t begin) noexcept;

}  // namespace furlong
