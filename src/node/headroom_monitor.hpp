#pragma once

#include <array>
#include <cstdint>
#include <optional>

#include "metrics/counters.hpp"
#include "segment/segment_view.hpp"

namespace furlong {

// Sets a writer's gauges of the peak rate and of its capacities. It reads only the segment's head.
class HeadroomMonitor {
 public:
  // Call it about every 100 ms.
  void measure_segment(const SegmentView& view, Counters& counters, std::int64_t now_ns) noexcept;

 private:
  std::optional<StreamState> previous_head_;
  std::int64_t previous_time_ns_ = 0;
  std::array<std::uint64_t, 600> rates_{};
  std::size_t call_count_ = 0;
};

}  // namespace furlong
