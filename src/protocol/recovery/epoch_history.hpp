#pragma once

#include <map>

#include "segment/segment_view.hpp"

namespace furlong {

// Where the epochs in a host's ring ended. A publisher can continue its own epoch any number of times, and a full
// EpochStart omits some of those epochs (journal/bug-missed-own-continuations.md).
class EpochHistory {
 public:
  // The updates from some sequence until end_sequence.
  struct Run {
    std::uint64_t end_sequence = UINT64_MAX;
    Epoch omitted_epoch;  // That published them. Zero if the head's EpochStart names it.
  };

  // For a new segment.
  void clear() noexcept { *this = {}; }
  // Ignores every record but a kContinuationRecord.
  void add_record(const Record& record) noexcept;
  // Adds the records from first_position until the head's epoch. A later call for that epoch skips them.
  void scan_ring(const SegmentView& view, const StreamState& head, std::uint64_t first_position) noexcept;
  // Forgets the oldest epochs, unless their last update is among the max_update_count before the head.
  void remove_old_epochs(const StreamState& head, std::uint64_t max_update_count) noexcept;

  [[nodiscard]] Run find_run(const StreamState& head, std::uint64_t sequence) const noexcept;

 private:
  void add_continuation(const Continuation& continuation) noexcept;

  std::map<Epoch, std::uint64_t> end_sequences_;
  std::uint64_t scan_begin_ = 0;  // The ring positions that scan_ring has read.
  std::uint64_t scan_end_ = 0;
};

}  // namespace furlong
