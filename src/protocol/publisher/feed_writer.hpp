#pragma once

#include "protocol/publisher/retained_feed.hpp"
#include "segment/segment_writer.hpp"

// Appends a publisher's own feed to its host's segment, whose feed position it continues, and sets each feed step.
namespace furlong {

// Of a restatement, only the updates that change the table are appended. So the streams of two handlers that refresh by
// their own timers are the same while they have no feed gap.
void write_run(SegmentWriter& writer, const UpdateRun& run, std::int64_t origin_time_ns) noexcept;

// Appends the entries from first_index on. No origin time is below min_origin_ns after shift_ns was added to it.
void write_retained(SegmentWriter& writer, const RetainedFeed& feed, std::uint64_t first_index,
                    std::int64_t shift_ns = 0, std::int64_t min_origin_ns = kNoTimeNs) noexcept;

}  // namespace furlong
