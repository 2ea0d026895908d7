#pragma once

#include "protocol/publisher/retained_feed.hpp"
#include "protocol/state_table.hpp"
#include "segment/segment_writer.hpp"

// Appends a publisher's own feed to its host's segment, whose feed position it continues, and sets each feed step.
namespace furlong {

// Whether a restated update changes a table. Source times do not count: two handlers may give one value different ones.
[[nodiscard]] bool changes_table(SegmentWriter& writer, const Update& update) noexcept;
[[nodiscard]] bool changes_table(const StateTable& table, const Update& update) noexcept;

// Of a restatement, only the updates that change the table, or follow such a definition or status, are appended. So the
// streams of two handlers that refresh by their own timers are the same while they have no feed gap.
void write_run(SegmentWriter& writer, const UpdateRun& run, std::int64_t origin_time_ns) noexcept;

// Appends the entries of `indexes`.
void write_retained(SegmentWriter& writer, const RetainedFeed& feed, const Range& indexes) noexcept;

}  // namespace furlong
