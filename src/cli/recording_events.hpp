#pragma once

#include <span>
#include <string>
#include <vector>

#include "metrics/event_history.hpp"

namespace furlong {

// The stale periods, gaps and epoch changes of the reader that made a recording, in order of start time. Throws
// std::runtime_error for a file that cannot be read.
[[nodiscard]] std::vector<Event> read_recording_events(std::span<const std::string> paths);

}  // namespace furlong
