#include "client/subscribed_ids.hpp"

#include <algorithm>

namespace furlong {
namespace {

// Rejecting a symbol takes a few nanoseconds, so the lookup prefetches further ahead than a copy.
constexpr std::uint32_t kSymbolPrefetchDistance = 64;

}  // namespace

void SubscribedIds::begin_copy(const SegmentView& view, const StreamState& checkpoint,
                               const StreamState& previous) noexcept {
  view_ = &view;
  entry_count_ = checkpoint.instrument_count;
  has_unread_entry_ = false;
  table_.get_fingerprints().truncate(entry_count_);
  const bool is_known =
      has_bindings_ && view.has_same_symbols_since(std::min(previous.ring_position, checkpoint.ring_position));
  known_count_ = is_known ? std::min(previous.instrument_count, entry_count_) : 0;
  const bool is_scanned = candidates_.id_count != 0 &&
                          view.has_same_symbols_since(std::min(candidates_.ring_position, checkpoint.ring_position));
  scanned_count_ = is_scanned ? candidates_.id_count : 0;
  candidate_index_ = 0;
  for (std::uint32_t instrument_id = 0; instrument_id < kEntryPrefetchDistance; ++instrument_id) {
    prefetch_entry(instrument_id);
  }
}

bool SubscribedIds::look_up_symbol(std::uint32_t instrument_id) noexcept {
  if (has_unread_entry_) return false;
  const std::uint32_t later_id = instrument_id + kSymbolPrefetchDistance;
  if (later_id < entry_count_) view_->prefetch_entry(later_id);
  InstrumentState entry;
  if (!view_->read_entry(instrument_id, entry)) {
    has_unread_entry_ = true;
    return false;
  }
  table_.get_fingerprints().record_symbol(instrument_id, entry.symbol);
  return table_.follows_symbol(entry.symbol);
}

}  // namespace furlong
