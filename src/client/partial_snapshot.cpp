#include "client/partial_snapshot.hpp"

#include <algorithm>
#include <limits>

namespace furlong {

bool PartialSnapshot::take(const SegmentView& view, std::vector<std::uint32_t> instrument_ids) {
  view_ = &view;
  ids_ = std::move(instrument_ids);
  states_.clear();
  states_.reserve(ids_.size());
  user_values_ =
      detail::UserValueTable(ids_.size(), view.get_geometry().user_kind_count, view.get_geometry().book_depth);
  select_next_id();
  const std::optional<StreamState> stream = view.copy_table(*this);
  if (stream) stream_ = *stream;
  return stream.has_value();
}

bool PartialSnapshot::advance_to(const SegmentView& view, std::uint64_t position) noexcept {
  for (Record record; stream_.ring_position < position; stream_.advance(record)) {
    if (!view.read_record(stream_.ring_position, record)) return false;
    if (has_instrument(record.update) && !on_update(record, stream_.feed_gap)) return false;
  }
  return true;
}

void PartialSnapshot::select_next_id() noexcept {
  constexpr std::size_t kPrefetchDistance = 16;
  const std::size_t index = states_.size();
  next_id_ = index < ids_.size() ? ids_[index] : std::numeric_limits<std::uint32_t>::max();
  if (index + kPrefetchDistance < ids_.size()) view_->prefetch_entry(ids_[index + kPrefetchDistance]);
}

void PartialSnapshot::on_entry(std::uint32_t instrument_id, const InstrumentState& entry) noexcept {
  view_->copy_user_values(instrument_id, entry, user_values_, states_.size());
  states_.push_back(entry);
  select_next_id();
}

bool PartialSnapshot::on_update(const Record& record, const detail::FeedGapMark& feed_gap) noexcept {
  const Update& update = record.update;
  if (moves_symbol(update)) return false;
  const auto found = std::lower_bound(ids_.begin(), ids_.end(), update.instrument_id);
  if (found == ids_.end() || *found != update.instrument_id) return true;
  const std::size_t row_index = found - ids_.begin();
  user_values_.replay_update(row_index, states_[row_index], update, record.sequence, feed_gap);
  return true;
}

}  // namespace furlong
