#pragma once

#include "os/page_population.hpp"
#include "segment/segment_view.hpp"
#include "wire/range_set.hpp"

namespace furlong {

// Copies of the updates that heartbeats and other control records are about to evict from the ring, so that a server
// can repair about ring_slots updates at any rate. It copies nothing while nearly every record is an update.
class RepairHistory {
 public:
  struct Entry {
    Record record;
    std::uint64_t ring_position = 0;
  };

  explicit RepairHistory(std::uint64_t capacity) : entries_(capacity, false) {}

  // For a new segment.
  void clear() noexcept {
    sequences_ = {};
    next_position_ = 0;
  }
  // Call it several times in each quarter of a lap.
  void copy_oldest_updates(const SegmentView& view, const StreamState& head) noexcept;
  [[nodiscard]] const Entry* find_entry(std::uint64_t sequence) const noexcept {
    const bool is_held = sequence >= sequences_.begin && sequence < sequences_.end;
    return is_held ? &entries_[(sequence - first_sequence_) % entries_.get_size()] : nullptr;
  }

 private:
  UninitializedArray<Entry> entries_;
  Range sequences_;
  std::uint64_t first_sequence_ = 0;  // Has index 0, so that short runs reuse the same pages.
  std::uint64_t next_position_ = 0;
};

}  // namespace furlong
