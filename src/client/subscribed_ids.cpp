#include "client/subscribed_ids.hpp"

#include <algorithm>
#include <utility>

namespace furlong {
namespace {

// Rejecting a symbol takes a few nanoseconds, so the lookup prefetches further ahead than a copy.
constexpr std::uint32_t kSymbolPrefetchDistance = 64;

}  // namespace

void SubscribedIds::reset() {
  known_count_ = 0;
  // Several ids can have one symbol.
  if (table_.is_filtered()) ids_.reserve(2 * table_.get_instrument_count());
}

void SubscribedIds::begin_copy(const SegmentView& view, const StreamState& checkpoint) noexcept {
  view_ = &view;
  entry_count_ = checkpoint.instrument_count;
  next_index_ = 0;
  const std::optional<std::uint64_t> version = view.load_symbol_version(checkpoint);
  if (std::exchange(version_, version) != version || !version) known_count_ = 0;
  ids_.erase(std::ranges::lower_bound(ids_, known_count_), ids_.end());  // A failed copy can have added some.
  for (std::size_t index = 0; index < kEntryPrefetchDistance; ++index) prefetch_entry(index);
}

bool SubscribedIds::look_up_symbol(std::uint32_t instrument_id) noexcept {
  const std::uint32_t later_id = instrument_id + kSymbolPrefetchDistance;
  if (later_id < entry_count_) view_->prefetch_symbol(later_id);
  // A torn symbol is harmless: the definition that is being written is part of the replay, and changes the version.
  if (table_.find_symbol(view_->peek_symbol(instrument_id)) == InstrumentTable::kNone) return false;
  if (ids_.size() < ids_.capacity()) {
    ids_.push_back(instrument_id);
  } else {
    version_.reset();  // A snapshot must not allocate.
  }
  return true;
}

}  // namespace furlong
