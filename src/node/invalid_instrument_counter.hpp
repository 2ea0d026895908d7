#pragma once

#include <cstdint>
#include <optional>
#include <unordered_map>
#include <vector>

#include "segment/segment_view.hpp"

namespace furlong {

// Counts the instruments of a segment that the feed has to restate. Reading an entry costs the writer a cache miss, so
// a complete one is read again only after something that can invalidate it.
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

  StreamState checkpoint_;
  std::vector<bool> is_complete_;                               // By id.
  std::unordered_map<std::uint32_t, InstrumentState> entries_;  // The others, during a count.
};

}  // namespace furlong
