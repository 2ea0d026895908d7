#pragma once

#include <vector>

#include "segment/segment_view.hpp"
#include "wire/wire.hpp"

namespace furlong {

// A copy of a few consecutive entries of a segment's table, which is exact at one position. It takes microseconds,
// whatever the table's size.
class TableSlice {
 public:
  static constexpr std::uint64_t kMaxEntryCount = 8192;

  explicit TableSlice(std::uint32_t user_kind_count, std::uint32_t book_depth = 0)
      : user_values_(kMaxEntryCount, user_kind_count, book_depth) {
    entries_.reserve(kMaxEntryCount);
  }

  // Copies those of `indexes` that exist: at most kMaxEntryCount, and either instruments or former symbols. False if
  // the segment has no table, the copy raced with its writer, or an entry is damaged.
  [[nodiscard]] bool copy_from(const SegmentView& view, const Range& indexes) noexcept;

  [[nodiscard]] const StreamPosition& get_position() const noexcept { return position_; }
  // The leading part of the argument of copy_from that a chunk can settle.
  [[nodiscard]] Range get_indexes() const noexcept {
    return indexes_.intersect(get_index_range(position_, indexes_.begin));
  }
  [[nodiscard]] EntrySpan get_entries() const noexcept { return {indexes_.begin, entries_, &user_values_}; }

 private:
  friend class SegmentView;  // The sink of SegmentView::copy_table:
  static constexpr bool kAppliesSymbolMoves = true;
  bool begin(const StreamState& checkpoint) noexcept;
  static bool needs_all_entries() noexcept { return true; }
  static bool needs_entry(std::uint32_t /*instrument_id*/) noexcept { return true; }
  [[nodiscard]] std::uint32_t get_next_id() const noexcept;
  void on_entry(std::uint32_t instrument_id, const InstrumentState& entry) noexcept;
  void on_book(std::uint32_t /*instrument_id*/, std::span<const BookLevel> row) noexcept {
    user_values_.get_books().set_row(entries_.size() - 1, row);
  }
  bool on_update(const Record& record, const detail::FeedGapMark& feed_gap) noexcept;
  [[nodiscard]] std::uint64_t get_first_former_index() const noexcept { return former_symbol_count_; }
  void on_former_symbol(const FormerSymbol& former) noexcept;

  const SegmentView* view_ = nullptr;  // During copy_from.
  Range indexes_;
  StreamPosition position_;
  std::uint64_t checkpoint_count_ = 0;     // Of instruments.
  std::uint64_t former_symbol_count_ = 0;  // Visited or skipped.
  std::vector<InstrumentState> entries_;
  detail::UserValueTable user_values_;  // By index in entries_.
};

}  // namespace furlong
