#pragma once

#include <cstdint>
#include <optional>
#include <unordered_map>
#include <vector>

#include "segment/segment_view.hpp"

namespace furlong {

// Counts the instruments of a segment that the feed has to restate, or whose feed event has been open for three
// counts. Reading an entry costs the writer a cache miss, so a complete one is read again only after something that can
// invalidate it.
class InvalidInstrumentCounter {
 public:
  // Empty if the segment has no table, or the count raced with its writer.
  [[nodiscard]] std::optional<std::uint64_t> count_instruments(const SegmentView& view);

 private:
  friend class SegmentView;  // The sink of SegmentView::copy_table:
  bool begin(const StreamState& checkpoint);
  static bool needs_all_entries() noexcept { return false; }
  bool needs_entry(std::uint32_t instrument_id) const noexcept { return !is_complete_[instrument_id]; }
  void on_entry(std::uint32_t instrument_id, const InstrumentState& entry);
  bool on_update(const Record& record, const detail::FeedGapMark& feed_gap) noexcept;

  [[nodiscard]] bool is_in_stalled_event(const InstrumentState& entry) const noexcept {
    return stalled_event_sequence_ != 0 && entry.sequence >= stalled_event_sequence_;
  }

  StreamState checkpoint_;
  std::uint64_t open_event_sequence_ = 0;                       // At the last count.
  std::uint64_t stalled_event_sequence_ = 0;                    // The same, if the count before it had that event too.
  std::vector<bool> is_complete_;                               // By id.
  std::unordered_map<std::uint32_t, InstrumentState> entries_;  // The others, during a count.
};

}  // namespace furlong
