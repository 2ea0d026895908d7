#pragma once

#include <span>

#include "os/page_population.hpp"
#include "segment/segment_view.hpp"
#include "segment/symbol_directory.hpp"

namespace furlong {

// A whole table in private memory: a recovery server's snapshot, or a standby's own view of the feed.
class StateTable {
 public:
  explicit StateTable(std::uint32_t max_instruments, std::uint32_t user_kind_count = 0, std::uint32_t book_depth = 0)
      : max_instruments_(max_instruments),
        entries_(get_max_snapshot_entries(max_instruments)),
        user_values_(max_instruments, user_kind_count, book_depth),
        directory_(max_instruments) {}

  [[nodiscard]] const StreamPosition& get_position() const noexcept { return state_; }
  [[nodiscard]] std::span<const InstrumentState> get_entries() const noexcept {
    return {entries_.get_data(), state_.instrument_count};
  }
  // The entries and then the former symbols, until the next change.
  [[nodiscard]] std::span<const InstrumentState> make_snapshot_entries() noexcept;
  [[nodiscard]] const detail::UserValueTable& get_user_values() const noexcept { return user_values_; }
  SymbolDirectory& synchronize_directory() noexcept;  // With the entries.

  // The start of a feed session.
  void reset(std::uint64_t feed_session_id, std::uint64_t first_sequence = 1) noexcept;
  // False if the segment has no table or the copy raced with its writer. The content is then garbage.
  [[nodiscard]] bool copy_from(const SegmentView& view) noexcept;
  // Gives `updates` the next sequences. It does not follow their feed steps.
  void apply(std::span<const Update> updates) noexcept;
  // A handler's snapshot has followed the last feed gap.
  void mark_handler_snapshot() noexcept { state_.coverage.lacks_snapshot = 0; }
  // The table has no value from before `stated_loss`.
  void include_stated_loss(const StatedLoss& stated_loss) noexcept { state_.coverage.stated_loss = stated_loss; }

 private:
  friend class SegmentView;  // The sink of SegmentView::copy_table:
  bool begin(const StreamState& checkpoint) noexcept;
  static bool needs_all_entries() noexcept { return true; }
  static bool needs_entry(std::uint32_t /*instrument_id*/) noexcept { return true; }
  void on_entry(std::uint32_t instrument_id, const InstrumentState& entry) noexcept {
    entries_[instrument_id] = entry;
    source_->copy_user_values(instrument_id, entry, user_values_, instrument_id);
  }
  void on_book(std::uint32_t instrument_id, std::span<const BookLevel> row) noexcept {
    user_values_.get_books().set_row(instrument_id, row);
  }
  bool on_update(const Record& record, const detail::FeedGapMark& feed_gap) noexcept;
  void on_former_symbol(const FormerSymbol& former) noexcept { directory_.append_former_symbol(former); }

  void apply_special(const Update& update) noexcept;

  StreamState state_;
  std::uint32_t max_instruments_;
  UninitializedArray<InstrumentState> entries_;  // Zeroing it would be part of a restarted publisher's outage.
  detail::UserValueTable user_values_;
  const SegmentView* source_ = nullptr;  // During copy_from.
  SymbolDirectory directory_;
  bool is_directory_current_ = false;  // A recovery server only copies, and never needs it.
};

}  // namespace furlong
