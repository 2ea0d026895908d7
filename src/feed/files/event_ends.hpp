#pragma once

#include <memory>

#include "feed/trace.hpp"

namespace furlong {

// True if `next`, which directly follows `entry` in a file, is of the same feed event whatever its scheduled time is.
[[nodiscard]] bool shares_source_event(const Update& entry, const Update& next) noexcept;

// `trace` with kEndOfEventFlag on the last update of every feed event. A file need not have the flag: its source may
// not set it, or its filter may have removed the update that had it. So an event also ends before an update that has
// neither its time nor its source time, and at the end of the trace. One that a feed gap, a snapshot or a stale period
// interrupts stays open, but a live marker ends it, because a recorder is stale until the end of a paused event. A read
// ends inside an event only if the event fills the buffer.
[[nodiscard]] std::unique_ptr<Trace> complete_event_ends(std::unique_ptr<Trace> trace);

}  // namespace furlong
