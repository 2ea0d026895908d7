#pragma once

#include <optional>

#include "protocol/status_message.hpp"
#include "segment/segment_view.hpp"

namespace furlong {

// A recovery server's view of its host's segment.
struct ServedSegment {
  std::optional<SegmentView> view;
  std::optional<StreamState> head;  // Empty if the segment has no table.
  Epoch highest_epoch;              // Heard of from any host.
};

}  // namespace furlong
