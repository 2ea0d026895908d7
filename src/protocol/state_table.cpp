#include "protocol/state_table.hpp"

#include <utility>

namespace furlong {

void StateTable::reset(std::uint64_t feed_session_id, std::uint64_t first_sequence) noexcept {
  is_directory_current_ = false;
  directory_.clear_former_symbols();
  state_ = {{.next_sequence = first_sequence,
             .feed_session_id = feed_session_id,
             .feed_sequence_offset = 1 - first_sequence}};
}

bool StateTable::copy_from(const SegmentView& view) noexcept {
  if (view.get_geometry().max_instruments > max_instruments_ ||
      view.get_geometry().user_kind_count > user_values_.get_kind_count() ||
      view.get_geometry().book_depth > user_values_.get_books().get_max_depth()) {
    return false;
  }
  source_ = &view;
  const std::optional<StreamState> state = view.copy_table(*this);
  if (state) state_ = *state;
  state_.former_symbol_count = directory_.get_former_symbols().size();
  return state.has_value();
}

std::span<const InstrumentState> StateTable::make_snapshot_entries() noexcept {
  std::ranges::transform(directory_.get_former_symbols(), &entries_[state_.instrument_count], &FormerSymbol::to_entry);
  return {entries_.get_data(), state_.get_entry_count()};
}

bool StateTable::begin(const StreamState& checkpoint) noexcept {
  state_ = checkpoint;
  is_directory_current_ = false;
  directory_.clear_former_symbols();
  return true;
}

bool StateTable::on_update(const Record& record, const detail::FeedGapMark& feed_gap) noexcept {
  const std::uint32_t instrument_id = record.update.instrument_id;
  while (state_.instrument_count <= instrument_id) entries_[state_.instrument_count++] = {};
  user_values_.replay_update(instrument_id, entries_[instrument_id], record.update, record.sequence, feed_gap);
  return true;
}

// A standby does this for the whole feed, on the thread that also receives the whole stream.
void StateTable::apply(std::span<const Update> updates) noexcept {
  constexpr std::size_t kPrefetchDistance = 16;
  std::size_t prefetch_count = 0;
  for (std::size_t index = 0; index < updates.size(); ++index) {
    for (; prefetch_count < std::min(index + kPrefetchDistance, updates.size()); ++prefetch_count) {
      const InstrumentState& entry = entries_[updates[prefetch_count].instrument_id];
      __builtin_prefetch(&entry, 1);
      __builtin_prefetch(&entry.volume, 1);
      user_values_.get_books().prefetch_row(updates[prefetch_count].instrument_id, updates[prefetch_count].kind);
    }
    const Update& update = updates[index];
    if (is_plain(update.kind) && update.instrument_id < state_.instrument_count) [[likely]] {
      state_.apply_event_step(update, state_.next_sequence);
      user_values_.apply_update(update.instrument_id, entries_[update.instrument_id], update, state_.next_sequence++,
                                state_.feed_gap);
    } else {
      apply_special(update);
    }
  }
}

SymbolDirectory& StateTable::synchronize_directory() noexcept {
  if (!std::exchange(is_directory_current_, true)) {
    directory_.synchronize(state_.instrument_count,
                           [&](std::uint32_t instrument_id) { return entries_[instrument_id].symbol; });
  }
  return directory_;
}

void StateTable::apply_special(const Update& update) noexcept {
  const SymbolDirectory::Resolution resolution =
      synchronize_directory().resolve_update(update, state_.next_sequence, [&](std::uint32_t instrument_id) {
        return instrument_id < state_.instrument_count ? entries_[instrument_id] : InstrumentState{};
      });
  state_.former_symbol_count = directory_.get_former_symbols().size();
  const Record record{resolution.update, state_.next_sequence, kNoTimeNs};
  if (moves_symbol(record.update)) entries_[resolution.ended_id] = {.sequence = record.sequence};
  if (has_instrument(record.update)) on_update(record, state_.feed_gap);
  state_.advance(record);
}

}  // namespace furlong
