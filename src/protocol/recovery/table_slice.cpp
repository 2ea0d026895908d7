#include "protocol/recovery/table_slice.hpp"

namespace furlong {

bool TableSlice::copy_from(const SegmentView& view, const Range& indexes) noexcept {
  view_ = &view;
  indexes_ = indexes.intersect({0, indexes.begin + kMaxEntryCount});
  const std::optional<StreamState> state = view.copy_table(*this);
  if (!state) return false;
  position_ = *state;
  position_.former_symbol_count = former_symbol_count_;
  if (indexes_.begin >= kFirstFormerIndex) return true;
  // An id that no update has named is undefined.
  entries_.resize(indexes_.intersect({0, state->instrument_count}).get_size());
  // User values are verified apart from their copy.
  return user_values_.get_kind_count() == 0 ||
         !view.find_unreadable_entry(indexes_.begin, std::min(indexes_.end, checkpoint_count_));
}

bool TableSlice::begin(const StreamState& checkpoint) noexcept {
  entries_.clear();
  checkpoint_count_ = checkpoint.instrument_count;
  former_symbol_count_ = indexes_.begin < kFirstFormerIndex
                             ? checkpoint.former_symbol_count
                             : std::min(checkpoint.former_symbol_count, indexes_.begin - kFirstFormerIndex);
  return true;
}

std::uint32_t TableSlice::get_next_id() const noexcept {
  return entries_.size() < indexes_.get_size() ? static_cast<std::uint32_t>(indexes_.begin + entries_.size())
                                               : UINT32_MAX;
}

void TableSlice::on_entry(std::uint32_t instrument_id, const InstrumentState& entry) noexcept {
  view_->copy_user_values(instrument_id, entry, user_values_, entries_.size());
  entries_.push_back(entry);
}

bool TableSlice::on_update(const Record& record, const detail::FeedGapMark& feed_gap) noexcept {
  const Update& update = record.update;
  if (moves_symbol(update)) {
    for (InstrumentState& entry : entries_) {
      if (entry.sequence < record.sequence && entry.symbol == update.symbol) entry = {.sequence = record.sequence};
    }
  }
  if (update.instrument_id < indexes_.begin || update.instrument_id >= indexes_.end) return true;
  const std::size_t row_index = update.instrument_id - indexes_.begin;
  if (row_index >= entries_.size()) entries_.resize(row_index + 1);
  user_values_.replay_update(row_index, entries_[row_index], update, record.sequence, feed_gap);
  return true;
}

void TableSlice::on_former_symbol(const FormerSymbol& former) noexcept {
  const std::uint64_t index = kFirstFormerIndex + former_symbol_count_++;
  if (index >= indexes_.begin && index < indexes_.end) entries_.push_back(former.to_entry());
}

}  // namespace furlong
