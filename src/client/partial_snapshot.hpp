#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "segment/segment_view.hpp"

namespace furlong {

// Exact copies of some entries of a segment's table, which can follow the ring to a later position.
class PartialSnapshot {
 public:
  // instrument_ids is in increasing order. False if the attempt raced with the writer.
  [[nodiscard]] bool take(const SegmentView& view, std::vector<std::uint32_t> instrument_ids);
  // False if the records up to `position` are overwritten or move a symbol. The copies are then not exact.
  [[nodiscard]] bool advance_to(const SegmentView& view, std::uint64_t position) noexcept;

  [[nodiscard]] std::uint64_t get_ring_position() const noexcept { return stream_.ring_position; }
  [[nodiscard]] const StreamPosition& get_position() const noexcept { return stream_; }
  [[nodiscard]] const std::vector<std::uint32_t>& get_ids() const noexcept { return ids_; }
  // Indexed like get_ids().
  [[nodiscard]] std::span<const InstrumentState> get_states() const noexcept { return states_; }
  [[nodiscard]] const detail::UserValueTable& get_user_values() const noexcept { return user_values_; }

 private:
  friend class SegmentView;  // The sink of SegmentView::copy_table:
  [[nodiscard]] bool begin(const StreamState& checkpoint) const noexcept {
    return ids_.empty() || ids_.back() < checkpoint.instrument_count;
  }
  static bool needs_all_entries() noexcept { return false; }
  static bool needs_entry(std::uint32_t /*instrument_id*/) noexcept { return true; }
  [[nodiscard]] std::uint32_t get_next_id() const noexcept { return next_id_; }
  void on_entry(std::uint32_t instrument_id, const InstrumentState& entry) noexcept;
  void on_book(std::uint32_t /*instrument_id*/, std::span<const BookLevel> row) noexcept {
    user_values_.get_books().set_row(states_.size() - 1, row);
  }
  bool on_update(const Record& record, const detail::FeedGapMark& feed_gap) noexcept;

  void select_next_id() noexcept;

  const SegmentView* view_ = nullptr;
  std::vector<std::uint32_t> ids_;
  std::vector<InstrumentState> states_;
  detail::UserValueTable user_values_;
  std::uint32_t next_id_ = 0;
  StreamState stream_;
};

}  // namespace furlong
