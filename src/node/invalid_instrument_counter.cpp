#include "node/invalid_instrument_counter.hpp"

#include <utility>

namespace furlong {

std::optional<std::uint64_t> InvalidInstrumentCounter::count_instruments(const SegmentView& view) {
  const std::optional<StreamState> head = view.copy_table(*this);
  if (!head) return std::nullopt;
  const bool is_same_event =
      std::exchange(open_event_sequence_, head->open_event_sequence) == head->open_event_sequence;
  // A publisher that starts after a feed gap, with no host's table to copy, has lost an unknown number of instruments.
  std::uint64_t invalid_count = head->feed_gap.sequence != 0 && head->instrument_count == 0 ? 1 : 0;
  for (const auto& [instrument_id, entry] : entries_) {
    const bool is_incomplete =
        detail::is_incomplete(entry, head->feed_gap) || (is_same_event && is_in_stalled_event(entry));
    is_complete_[instrument_id] = !is_incomplete && entry.is_defined != 0;
    if (is_incomplete) ++invalid_count;
  }
  entries_ = decltype(entries_){};
  stalled_event_sequence_ = is_same_event ? open_event_sequence_ : 0;
  return invalid_count;
}

bool InvalidInstrumentCounter::begin(const StreamState& checkpoint) {
  if (stalled_event_sequence_ != 0 || checkpoint.install_ring_position != checkpoint_.install_ring_position ||
      checkpoint.feed_gap.sequence != checkpoint_.feed_gap.sequence ||
      checkpoint.invalidation_ring_position != checkpoint_.invalidation_ring_position) {
    is_complete_.clear();
  }
  checkpoint_ = checkpoint;
  is_complete_.resize(checkpoint.instrument_count);
  entries_.clear();
  return true;
}

void InvalidInstrumentCounter::on_entry(std::uint32_t instrument_id, const InstrumentState& entry) {
  is_complete_[instrument_id] =
      entry.is_defined != 0 && !detail::is_incomplete(entry, checkpoint_.feed_gap) && stalled_event_sequence_ == 0;
  if (!is_complete_[instrument_id]) entries_.emplace(instrument_id, entry);
}

// The table trails the ring, so the last restatements of a quiet feed are only there.
bool InvalidInstrumentCounter::on_update(const Record& record, const detail::FeedGapMark& feed_gap) noexcept {
  const auto match = entries_.find(record.update.instrument_id);
  if (match != entries_.end() && match->second.sequence < record.sequence) {
    detail::apply_update(match->second, record.update, record.sequence, feed_gap);
  }
  return true;
}

}  // namespace furlong
