#pragma once

#include "protocol/publisher/retained_feed.hpp"
#include "segment/segment_writer.hpp"

// Appends a publisher's own feed to its host's segment, whose feed position it continues, and sets each feed step.
namespace furlong {

// Of a restatement, only the updates that change the table are appended. So the streams of two handlers that refresh by
// their own timers are the same while they have no feed gap.
void write_run(SegmentWriter& writer, const UpdateRun& run, std::int64_t origin_time_ns) noexcept;

// Appends the entries from first_index on.
void write_retained(SegmentWriter& writer, const RetainedFeed& feed, std::uint64_t first_index) noexcept;

}  // namespace furlong
