#include "feed/files/market_table.hpp"

#include <algorithm>
#include <array>
#include <bit>

namespace furlong {

void restate_instrument(std::uint32_t instrument_id, const InstrumentState& state, const EmitFunction& emit,
                        const detail::UserValueTable& user_values) {
  std::array<Update, 4> updates;
  std::size_t count = 0;
  if (state.has_valid(kDefinitionValid))
    updates[count++] = make_definition(instrument_id, state.quote_time_ns, state.symbol);
  if (state.has_valid(kStatusValid)) updates[count++] = make_status(instrument_id, state.quote_time_ns, state.status);
  if (state.has_valid(kQuoteValid)) updates[count++] = make_quote(instrument_id, state.quote_time_ns, state.quote);
  if (state.has_valid(kVolumeValid)) {
    const Trade trade = state.has_valid(kTradeValid) ? state.last_trade : Trade{kNoPrice, 0};
    updates[count++] = make_trade_summary(instrument_id, state.trade_time_ns, {trade, state.volume});
  } else if (state.has_valid(kTradeValid)) {  // A trade summary would validate the volume.
    updates[count++] = make_last_trade(instrument_id, state.trade_time_ns, state.last_trade);
  }
  const unsigned user_kinds = state.has_valid(kUserValuesValid) ? state.user_kinds : 0;
  const std::span field_updates(updates.data(), count);
  count += std::popcount(user_kinds);
  const std::span book_row =
      user_values.get_books().get_row(instrument_id, state.has_valid(kBookValid) ? state.book_depth : 0);
  count += book_row.empty() ? 0 : 1;
  const auto emit_refresh = [&](Update update) {
    update.flags = --count == 0 ? kRefreshFlag | kEndOfEventFlag : kRefreshFlag;
    emit(update);
  };
  std::ranges::for_each(field_updates, emit_refresh);
  detail::visit_user_kinds(user_kinds, [&](std::uint32_t kind_index) {
    const UserValue value = user_values.get_value(instrument_id, kind_index);
    emit_refresh(make_user_update(instrument_id, value.source_time_ns, kind_index, value.payload));
  });
  if (book_row.empty()) return;
  Book book;
  detail::load_book(book_row, book);
  count += book.bid_count + book.ask_count;
  restate_book(instrument_id, book, [&](Update update) {
    // As one event, so that no reader lacks the book in between.
    update.flags = kRefreshFlag | (--count == 0 ? kEndOfEventFlag : kRefreshInEventFlag);
    emit(update);
  });
}

void MarketTable::apply_special(const Update& entry) {
  if (is_freshness_marker(entry.kind)) {
    is_live_ = entry.kind == kLiveMarker;
  } else if (entry.kind == kSnapshotBeginMarker) {
    states_.clear();
    status_times_ns_.clear();
    directory_.synchronize(0, [](std::uint32_t) { return Symbol{}; });
    feed_gap_ = {};
    directory_.clear_former_symbols();
    snapshot_position_ = get_marker_position(entry);
  } else if (entry.kind == kSnapshotEndMarker) {
    set_positions(snapshot_position_.value_or(get_position()), {entry.payload_words[0], entry.payload_words[1]});
    snapshot_position_.reset();
    // Release 0.2 stored only hashes of the former symbols there, so any symbol can be one.
    if (entry.source_time_ns != 0) directory_.append_former_symbol({});
  } else if (entry.kind == kPositionMarker) {
    epoch_ = get_marker_position(entry).epoch;
    sequence_offset_ = get_marker_position(entry).sequence - entry_count_;
  } else if (entry.kind == UpdateKind::kFeedGap) {
    feed_gap_ = {++entry_count_};
  } else {
    apply_update(entry);
  }
}

void MarketTable::add_id(std::uint32_t instrument_id) {
  if (instrument_id < states_.size()) return;
  states_.resize(instrument_id + 1);
  status_times_ns_.resize(states_.size(), INT64_MIN);
}

Update MarketTable::apply_update(const Update& entry) {
  ++entry_count_;
  add_id(entry.instrument_id);
  const auto [update, ended_id] =
      directory_.resolve_update(entry, entry_count_, [&](std::uint32_t id) { return states_[id]; });
  if (detail::is_placeholder(update)) return update;
  if (ended_id != SymbolDirectory::kNoId) states_[ended_id] = {};
  if (update.kind == UpdateKind::kStatus) status_times_ns_[update.instrument_id] = update.source_time_ns;
  if (update.kind == UpdateKind::kDefinition && update.symbol != states_[update.instrument_id].symbol)
    status_times_ns_[update.instrument_id] = INT64_MIN;
  user_values_.apply_update(update.instrument_id, states_[update.instrument_id], update, entry_count_, feed_gap_);
  return update;
}

InstrumentState MarketTable::get_state(std::uint32_t instrument_id) const noexcept {
  InstrumentState state = states_[instrument_id];
  state.valid_fields = detail::get_valid_fields(state, feed_gap_);
  state.sequence = 0;
  return state;
}

std::int64_t MarketTable::get_status_time_ns(std::uint32_t instrument_id) const noexcept {
  return std::max(status_times_ns_[instrument_id], states_[instrument_id].quote_time_ns);
}

bool MarketTable::has_same_valid_fields(const MarketTable& other) const {
  const auto restate = [](const MarketTable& table, std::uint32_t id, std::vector<Update>& updates) {
    updates.clear();
    if (!table.is_defined(id)) return;
    InstrumentState state = table.get_state(id);
    if (!state.has_valid(kQuoteValid)) state.quote_time_ns = 0;
    if (!state.has_valid(kTradeValid)) state.trade_time_ns = 0;
    restate_instrument(
        id, state, [&](const Update& update) { updates.push_back(update); }, table.user_values_);
  };
  std::vector<Update> own_updates;
  std::vector<Update> other_updates;
  for (std::uint32_t id = 0; id < std::max(get_instrument_count(), other.get_instrument_count()); ++id) {
    restate(*this, id, own_updates);
    restate(other, id, other_updates);
    if (!std::ranges::equal(std::as_bytes(std::span(own_updates)), std::as_bytes(std::span(other_updates))))
      return false;
  }
  return has_feed_gap() == other.has_feed_gap();
}

void MarketTable::set_state(std::uint32_t instrument_id, const InstrumentState& state) {
  add_id(instrument_id);
  states_[instrument_id] = state;
  states_[instrument_id].sequence = entry_count_;
}

void MarketTable::set_book(std::uint32_t instrument_id, const Book& book) {
  restate_book(instrument_id, book,
               [&](const Update& update) { user_values_.get_books().apply_update(instrument_id, book.depth, update); });
}

void MarketTable::set_positions(const ReaderPosition& position, const FeedPosition& feed_position) noexcept {
  epoch_ = position.epoch;
  sequence_offset_ = position.sequence - entry_count_;
  feed_position_ = feed_position;
}

void MarketTable::emit_instrument(std::uint32_t instrument_id, const EmitFunction& emit) const {
  restate_fields(instrument_id, get_state(instrument_id), emit);
}

void MarketTable::restate_fields(std::uint32_t instrument_id, const InstrumentState& state,
                                 const EmitFunction& emit) const {
  const auto emit_with_time = [&](Update update) {
    if (update.kind == UpdateKind::kStatus) update.source_time_ns = get_status_time_ns(instrument_id);
    if (update.kind == UpdateKind::kDefinition) update.source_time_ns = 0;  // The table does not have it.
    emit(update);
  };
  restate_instrument(instrument_id, state, std::ref(emit_with_time), user_values_);
}

void MarketTable::emit_snapshot(const EmitFunction& emit, std::optional<GapCause> gap_cause) const {
  emit(make_position_marker(kSnapshotBeginMarker, get_position()));
  if (has_feed_gap()) emit(make_feed_gap(0));
  const std::uint8_t defined_fields = has_feed_gap() ? kDefinitionValid : kInitialFields;
  for (std::uint32_t id = 0; id < states_.size(); ++id) {
    InstrumentState state = get_state(id);
    const std::uint8_t invalid_fields =
        is_defined(id) ? defined_fields & ~state.valid_fields : detail::get_missed_fields(state);
    if (invalid_fields != 0) {  // The definition alone would make them valid.
      Update definition = make_definition(id, 0, state.symbol);
      definition.flags |= kRefreshFlag | get_unknown_field_flags(invalid_fields);
      if (is_defined(id)) emit(definition);
      emit(make_invalidation(id, state.quote_time_ns, invalid_fields));
      state.valid_fields &= ~kDefinitionValid;
    }
    restate_fields(id, state, emit);
  }
  emit(make_snapshot_end_marker(get_feed_position(), gap_cause));
}

}  // namespace furlong
