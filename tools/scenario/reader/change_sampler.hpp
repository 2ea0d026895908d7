#pragma once

#include <cstdint>
#include <deque>

#include "furlong/subscriber.hpp"
#include "scenario/records/record_file.hpp"

namespace furlong::scenario {

// Keeps what a conflating reader was told about each instrument, and records samples of it for the checker. Update
// counts accumulate between gaps, so a sample also shows a change that was lost or repeated before it.
class ChangeSampler {
 public:
  explicit ChangeSampler(RecordAppender& records) : records_(records) {}

  // The state is as of `sequence`. Returns whether this change was recorded.
  bool add_change(const InstrumentState& state, const Change& change, std::uint64_t sequence, std::int64_t now_ns,
                  std::uint64_t book_hash = 0);
  // Follows a snapshot or a feed gap at `sequence`.
  void restart_counts(std::uint64_t sequence, bool is_feed_gap);
  void reserve(std::uint32_t handle_count);
  // Records every instrument's last change as its state at `sequence`. No change may be pending.
  void append_all(std::uint64_t sequence);

 private:
  RecordAppender& records_;
  std::deque<ChangeRecord> instruments_;  // By handle. Growing a vector would stall the reader.
  std::uint64_t restart_sequence_ = 0;
  std::uint64_t previous_first_sequence_ = 0;
  std::int64_t next_sample_ns_ = 0;
};

}  // namespace furlong::scenario
