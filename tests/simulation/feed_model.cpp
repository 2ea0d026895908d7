#include "simulation/feed_model.hpp"

#include <numeric>

namespace furlong::simulation {

std::uint8_t TrueState::find_different_fields(const TrueState& other) const {
  unsigned fields = (status != other.status ? kStatusValid : 0U) | (quote != other.quote ? kQuoteValid : 0U) |
                    (last_trade != other.last_trade ? kTradeValid : 0U) | (volume != other.volume ? kVolumeValid : 0U);
  for (std::uint32_t index = 0; index < kUserKindCount; ++index) {
    if (user_values[index] != other.user_values[index]) fields |= get_user_field(index);
  }
  return existing_fields & (other.is_defined() ? fields | (kAllFields ^ other.existing_fields) : kAllFields);
}

std::uint8_t get_restated_fields(UpdateKind kind) {
  if (is_user_kind(kind)) return get_user_field(get_user_kind_index(kind));
  if (kind == UpdateKind::kQuote) return kQuoteValid;
  if (kind == UpdateKind::kTrade) return kTradeValid;
  if (kind == UpdateKind::kStatus) return kStatusValid;
  return kind == UpdateKind::kTradeSummary ? kTradeValid | kVolumeValid : kDefinitionValid;
}

FeedModel::FeedModel(Random& random, std::uint32_t max_instruments, FaultKinds kinds)
    : random_(random),
      kinds_(kinds),
      ids_(max_instruments),
      history_(kinds.contains(FaultKind::kSymbolMoves) ? max_instruments * 3 / 4 : max_instruments) {
  start_session();
}

void FeedModel::start_session(std::optional<std::uint64_t> session_id) {
  runs_.push_back({session_id.value_or(++highest_session_id_), get_size(), {{1, get_size()}}});
  std::iota(ids_.begin(), ids_.end(), 0);
  for (std::size_t index = 1; index < ids_.size(); ++index) std::swap(ids_[index], ids_[random_.draw_index(index + 1)]);
}

void FeedModel::append_entry(const FeedEntry& entry, const TrueState& state) {
  if (entry.symbol_index != FeedEntry::kNoSymbol) {
    TrueState& stored = history_[entry.symbol_index].emplace_back(Version{get_size(), state}).state;
    stored.optional_fields =
        entry.is_applicable ? state.optional_fields & ~get_restated_fields(entry.update.kind) : kAllFields;
  }
  entries_.push_back(entry);
}

Update FeedModel::make_symbol_definition(std::uint32_t symbol_index) const {
  return make_definition(ids_[symbol_index], static_cast<std::int64_t>(get_size()),
                         Symbol::parse(get_symbol(symbol_index)).value_or(Symbol{}));
}

Update FeedModel::draw_market_update(std::uint32_t instrument_id, TrueState& state) {
  const auto time_ns = static_cast<std::int64_t>(get_size());
  if (kinds_.contains(FaultKind::kUserKinds) && random_.draw_percent(25)) {
    const std::uint32_t kind_index = random_.draw_index(kUserKindCount);
    state.existing_fields |= get_user_field(kind_index);
    state.user_values[kind_index] = time_ns;
    return make_user_update(instrument_id, time_ns, kind_index, time_ns);
  }
  const std::int64_t choice = random_.draw(0, 99);
  if (choice < 60) {
    state.existing_fields |= kQuoteValid;
    state.quote = {time_ns - 1000, choice == 0 ? kNoPrice : time_ns, random_.draw_index(100), random_.draw_index(100)};
    return make_quote(instrument_id, time_ns, state.quote);
  }
  if (choice < 95) {
    state.existing_fields |= kTradeValid;
    state.last_trade = {time_ns, 1 + std::uint64_t{random_.draw_index(1000)}};
    state.trade_time_ns = time_ns;
    state.volume += state.last_trade.size;
    return make_trade(instrument_id, time_ns, state.last_trade);
  }
  state.status = random_.choose({TradingStatus::kTrading, TradingStatus::kHalted, TradingStatus::kAuction});
  return make_status(instrument_id, time_ns, state.status);
}

void FeedModel::define_symbol(std::uint32_t symbol_index, TrueState state) {
  // A publisher remembers displaced symbols only by a hash, so any later listing may be one that returns.
  if (displacement_run_count_ == runs_.size()) state.optional_fields |= kStatusValid | kVolumeValid;
  state.existing_fields |= kDefinitionValid | kStatusValid | kVolumeValid;
  append_entry({make_symbol_definition(symbol_index), symbol_index}, state);
}

// The symbol starts again as a new instrument, and the one that had its new id ends.
void FeedModel::move_symbol(std::uint32_t symbol_index) {
  const std::uint32_t other_index = random_.draw_index(ids_.size());
  if (other_index == symbol_index) return;
  if (other_index < get_symbol_count()) {
    // Early updates under that id would otherwise belong to neither symbol.
    if (const TrueState other = get_last_state(other_index); !other.is_defined() && other.optional_fields != 0) return;
    history_[other_index].push_back({get_size(), {}});
    displacement_run_count_ = runs_.size();
  }
  std::swap(ids_[symbol_index], ids_[other_index]);
  // The feed may mean that a halt and the volume continue, so a publisher may decline to vouch for the initial values.
  define_symbol(symbol_index, {.optional_fields = kStatusValid | kVolumeValid});
}

void FeedModel::generate_bad_update(std::uint32_t symbol_index) {
  TrueState state = get_last_state(symbol_index);
  const auto bad_id = static_cast<std::uint32_t>(ids_.size()) + random_.choose({0U, 1U << 30U});
  FeedEntry entry{draw_market_update(ids_[symbol_index], state), symbol_index, false};
  const std::int64_t choice = random_.draw(0, 9);
  if (choice < 5) {
    entry.update.instrument_id = bad_id;
    entry.symbol_index = FeedEntry::kNoSymbol;
  } else if (choice == 5) {  // The symbol moves to an id that no table has.
    entry.update = make_symbol_definition(symbol_index);
    entry.update.instrument_id = bad_id;
    state = {};
  } else if (entry.update.kind == UpdateKind::kStatus) {
    entry.update.payload_words[0] = 200;
  } else {
    entry.update.kind = random_.choose({UpdateKind{0}, UpdateKind{200}});
  }
  append_entry(entry, state);
}

void FeedModel::generate_event() {
  // The minimum of two draws skews the traffic, so that some symbols are defined late.
  const std::uint32_t first_draw = random_.draw_index(get_symbol_count());
  const std::uint32_t symbol_index = std::min(first_draw, random_.draw_index(get_symbol_count()));
  TrueState state = get_last_state(symbol_index);
  if (!state.is_defined() && !draw_mistake(FaultKind::kEarlyUpdates, 3)) {
    if (is_defining_) define_symbol(symbol_index, state);
  } else if (state.is_defined() && draw_mistake(FaultKind::kSymbolMoves, 100)) {
    move_symbol(symbol_index);
  } else if (state.is_defined() && draw_mistake(FaultKind::kBadUpdates, 100)) {
    generate_bad_update(symbol_index);
  } else {
    const Update update = draw_market_update(ids_[symbol_index], state);
    append_entry({update, symbol_index, state.is_defined()}, state);
  }
}

void FeedModel::generate_refresh() {
  const std::uint32_t symbol_index = refresh_index_++ % get_symbol_count();
  const std::uint32_t instrument_id = ids_[symbol_index];
  const TrueState state = get_last_state(symbol_index);
  if (!state.is_defined() || kinds_.contains(FaultKind::kNoRefresh)) return;
  const auto restate_field = [&](Update update) {
    update.flags |= kRefreshFlag;
    append_entry({update, symbol_index}, get_last_state(symbol_index));
  };
  restate_field(make_symbol_definition(symbol_index));
  restate_field(make_status(instrument_id, 0, state.status));
  if ((state.existing_fields & kQuoteValid) != 0) restate_field(make_quote(instrument_id, 0, state.quote));
  if ((state.existing_fields & kTradeValid) != 0 && kinds_.contains(FaultKind::kRepeatedTrades)) {
    restate_field(make_trade(instrument_id, state.trade_time_ns, state.last_trade));
  }
  for (std::uint32_t index = 0; index < kUserKindCount; ++index) {
    if ((state.existing_fields & get_user_field(index)) == 0) continue;
    restate_field(make_user_update(instrument_id, 0, index, state.user_values[index]));
  }
  restate_field(make_trade_summary(instrument_id, state.trade_time_ns, {state.last_trade, state.volume}));
}

void FeedModel::skip_sequences(std::uint64_t sequence_count) {
  runs_.back().span_indexes.emplace(get_position().next_sequence + sequence_count, get_size());
}

FeedPosition FeedModel::generate_outlier(std::uint64_t error) {
  FeedPosition position = get_position();
  position.next_sequence += error;
  runs_.back().outlier_indexes[position.next_sequence] = get_size();
  return position;
}

FeedPosition FeedModel::get_position() const {
  const auto& [first_sequence, first_index] = *runs_.back().span_indexes.rbegin();
  return {runs_.back().session_id, first_sequence + get_size() - first_index};
}

Update FeedModel::normalize_update(Update update, std::uint32_t host_index) const {
  if (kinds_.contains(FaultKind::kDifferentIds) && update.instrument_id < ids_.size()) {
    update.instrument_id = (update.instrument_id + host_index) % ids_.size();
  }
  if (kinds_.contains(FaultKind::kDifferentTimes)) update.source_time_ns += host_index;
  return update;
}

std::optional<std::uint64_t> FeedModel::find_index(std::uint32_t run_index, std::uint64_t sequence) const {
  const FeedRun& run = runs_[run_index];
  if (sequence == 0) return std::nullopt;
  const auto next_span = run.span_indexes.upper_bound(sequence);
  const auto& [first_sequence, first_index] = *std::prev(next_span);
  const std::uint64_t index = first_index + sequence - first_sequence;
  if (index <= (next_span == run.span_indexes.end() ? get_end_index(run_index) : next_span->second)) return index;
  const auto outlier = run.outlier_indexes.find(sequence);
  return outlier != run.outlier_indexes.end() ? std::optional(outlier->second) : std::nullopt;
}

TrueState FeedModel::get_state(std::uint32_t symbol_index, std::uint32_t run_index, std::uint64_t index) const {
  const std::vector<Version>& versions = history_[symbol_index];
  const auto next = std::ranges::lower_bound(versions, index, {}, &Version::update_index);
  if (next == versions.begin() || (next - 1)->update_index < runs_[run_index].begin_index) return {};
  return (next - 1)->state;
}

std::vector<std::uint8_t> FeedModel::get_stated_fields(std::uint64_t begin_index, std::uint64_t end_index) const {
  // After a missed update, a new instrument may have had a halt and trades.
  const std::uint8_t initial_fields = begin_index <= runs_.back().begin_index ? kAllFields : kDefinitionValid;
  std::vector<std::uint8_t> stated_fields(get_symbol_count());
  for (std::uint64_t index = std::max(begin_index, runs_.back().begin_index); index < end_index; ++index) {
    const auto& [update, symbol_index, is_applicable] = entries_[index];
    if (!is_applicable) continue;
    std::uint8_t& fields = stated_fields[symbol_index];
    const bool is_definition = update.kind == UpdateKind::kDefinition;
    if (is_definition && (update.flags & kRefreshFlag) == 0) fields = initial_fields;
    if (is_definition || fields != 0) fields |= get_restated_fields(update.kind);
  }
  return stated_fields;
}

}  // namespace furlong::simulation
