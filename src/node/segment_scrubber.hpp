#pragma once

#include <atomic>
#include <cstdint>

#include "segment/segment_writer.hpp"

namespace furlong {

// Finds damage to a running writer's segment on the monitor's thread, so that the writer's thread only repairs it.
class SegmentScrubber {
 public:
  // Verifies the header and the next part of the table, and logs earlier repairs.
  void check_segment(const SegmentView& view);

  [[nodiscard]] bool is_repair_due() const noexcept { return suspect_id_.load(std::memory_order_relaxed) != kNoPart; }
  // Does nothing if the suspect entry turns out to be intact.
  void repair_segment(SegmentWriter& writer) noexcept;

 private:
  static constexpr std::uint64_t kNoPart = UINT64_MAX;
  static constexpr std::uint64_t kAnyPart = kNoPart - 1;

  std::atomic<std::uint64_t> suspect_id_ = kNoPart;     // An instrument id, or one of the two above.
  std::atomic<std::uint64_t> repaired_part_count_ = 0;  // Not logged yet.
  std::uint64_t next_id_ = 0;
  std::int64_t next_log_time_ns_ = 0;
};

}  // namespace furlong
