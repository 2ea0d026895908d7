#include "simulation/feed_run.hpp"

#include <numeric>

#include "support/book_model.hpp"

namespace furlong::simulation {
namespace {

Update make_symbol_definition(std::uint32_t instrument_id, std::int64_t time_ns, std::uint32_t symbol_index) {
  return make_definition(instrument_id, time_ns, Symbol::parse(get_symbol(symbol_index)).value_or(Symbol{}));
}

}  // namespace

void TrueState::apply_book_update(const Update& update) {
  test_support::BookModel model;
  if (book) restate_book(0, *book, [&](const Update& earlier) { model.apply_update(earlier); });
  model.apply_update(update);
  Book result = model.get_book();
  result.source_time_ns = 0;
  book = std::make_shared<const Book>(result);
  existing_fields |= kBookField;
}

std::uint8_t TrueState::find_different_fields(const TrueState& other) const {
  unsigned fields = (status != other.status ? kStatusValid : 0U) | (quote != other.quote ? kQuoteValid : 0U) |
                    (last_trade != other.last_trade ? kTradeValid : 0U) | (volume != other.volume ? kVolumeValid : 0U);
  for (std::uint32_t index = 0; index < kUserKindCount; ++index) {
    if (user_values[index] != other.user_values[index]) fields |= get_user_field(index);
  }
  if (book && other.book && *book != *other.book) fields |= kBookField;
  return existing_fields & (other.is_defined() ? fields | (kAllFields ^ other.existing_fields) : kAllFields);
}

std::uint8_t get_restated_fields(UpdateKind kind) {
  if (is_user_kind(kind)) return get_user_field(get_user_kind_index(kind));
  if (is_book_kind(kind)) return kind == UpdateKind::kBookReset ? kBookField : 0;
  if (kind == UpdateKind::kQuote) return kQuoteValid;
  if (kind == UpdateKind::kTrade) return kTradeValid;
  if (kind == UpdateKind::kStatus) return kStatusValid;
  return kind == UpdateKind::kTradeSummary ? kTradeValid | kVolumeValid : kDefinitionValid;
}

FeedRun::FeedRun(Random& random, std::uint32_t max_instruments, FaultKinds kinds, std::uint32_t run_index,
                 std::int64_t session_start_ns)
    : random_(random),
      kinds_(kinds),
      next_item_{.run_index = run_index, .session_start_ns = session_start_ns, .feed_time_ns = session_start_ns},
      ids_(max_instruments),
      history_(kinds.contains(FaultKind::kSymbolMoves) ? max_instruments * 3 / 4 : max_instruments) {
  std::iota(ids_.begin(), ids_.end(), 0);
  for (std::size_t index = 1; index < ids_.size(); ++index) std::swap(ids_[index], ids_[random_.draw_index(index + 1)]);
}

FeedItem FeedRun::take_item(std::int64_t clock_ns, std::int64_t now_ns) {
  next_item_.feed_time_ns = std::max(next_item_.feed_time_ns, clock_ns);
  next_item_.end_sequence = next_sequence_;
  next_item_.end_index = get_size();
  next_item_.send_ns = now_ns;
  const FeedItem item = next_item_;
  if (!item.is_heartbeat()) sent_items_.push_back(item);
  discard_messages();
  return item;
}

void FeedRun::discard_messages() {
  next_item_.first_sequence = next_sequence_;
  next_item_.begin_index = get_size();
}

std::uint64_t FeedRun::draw_sequence() {
  if (!kinds_.contains(FaultKind::kVariableMessages)) return next_sequence_++;
  const std::uint64_t last_sequence = next_sequence_ - 1;
  const bool is_long = kinds_.contains(FaultKind::kLongEvents);
  const bool can_grow = get_size() > next_item_.begin_index && entries_.back().sequence == last_sequence &&
                        !entries_.back().is_placeholder &&
                        (is_long || get_size() == 1 || entries_[get_size() - 2].sequence != last_sequence);
  if (can_grow && random_.draw_percent(is_long ? 95 : 50)) return last_sequence;
  return next_sequence_++;
}

// A handler's snapshot must be between two events.
void FeedRun::draw_event_flag(FeedEntry& entry) {
  if (!kinds_.contains(FaultKind::kLongEvents) || !entry.is_applicable || !is_defining_ ||
      kinds_.contains_any({FaultKind::kVariableMessages, FaultKind::kHandlerSnapshots, FaultKind::kPartialSnapshots})) {
    return;
  }
  // Readers are stale while an event is open for max_age, so an item ends the one that its predecessor has left open.
  const bool continues_earlier_item =
      get_size() != 0 && get_size() == next_item_.begin_index && continues_event(get_size() - 1);
  if (continues_earlier_item || !random_.draw_percent(80)) return;
  entry.update.flags &= ~kEndOfEventFlag;
  if ((entry.update.flags & kRefreshFlag) != 0 && random_.draw_percent(50)) entry.update.flags |= kRefreshInEventFlag;
}

void FeedRun::append_entry(FeedEntry entry, const TrueState& state) {
  if (entry.symbol_index != FeedEntry::kNoSymbol) {
    std::vector<Version>& versions = history_[entry.symbol_index];
    versions.emplace_back(Version{get_size(), ids_[entry.symbol_index], state}).state.optional_fields =
        entry.is_applicable ? state.optional_fields & ~get_restated_fields(entry.update.kind) : kAllFields;
  }
  entry.sequence = draw_sequence();
  draw_event_flag(entry);
  entries_.push_back(entry);
}

Update FeedRun::draw_quote(std::uint32_t instrument_id, TrueState& state) {
  const std::int64_t serial = get_serial();
  state.existing_fields |= kQuoteValid;
  state.quote = {serial - 1000, random_.draw_percent(2) ? kNoPrice : serial, random_.draw_index(100),
                 random_.draw_index(100)};
  return make_quote(instrument_id, serial, state.quote);
}

Update FeedRun::draw_book_update(std::uint32_t instrument_id, TrueState& state) {
  const BookLevel level{random_.draw(-3, 3), random_.draw_index(3), static_cast<std::uint32_t>(get_serial())};
  Update update = (random_.draw_percent(50) ? make_bid_level : make_ask_level)(instrument_id, get_serial(), level);
  if (!state.book || random_.draw_percent(5))
    update = make_book_reset(instrument_id, get_serial(), {1 + random_.draw_index(kBookDepth), random_.draw_index(3)});
  state.apply_book_update(update);
  return update;
}

Update FeedRun::draw_market_update(std::uint32_t instrument_id, TrueState& state) {
  if (kinds_.contains(FaultKind::kBooks) && random_.draw_percent(50)) return draw_book_update(instrument_id, state);
  const std::int64_t serial = get_serial();
  if (kinds_.contains(FaultKind::kUserKinds) && random_.draw_percent(25)) {
    const std::uint32_t kind_index = random_.draw_index(kUserKindCount);
    state.existing_fields |= get_user_field(kind_index);
    state.user_values[kind_index] = serial;
    return make_user_update(instrument_id, serial, kind_index, serial);
  }
  const std::int64_t choice = random_.draw(0, 99);
  if (choice < 60) return draw_quote(instrument_id, state);
  if (choice < 95) {
    state.existing_fields |= kTradeValid;
    state.last_trade = {serial, 1 + std::uint64_t{random_.draw_index(1000)}};
    state.trade_time_ns = serial;
    state.volume += state.last_trade.size;
    return make_trade(instrument_id, serial, state.last_trade);
  }
  state.status = random_.choose({TradingStatus::kTrading, TradingStatus::kHalted, TradingStatus::kAuction});
  return make_status(instrument_id, serial, state.status);
}

void FeedRun::define_symbol(std::uint32_t symbol_index, TrueState state) {
  if (displaced_symbol_indexes_.contains(symbol_index)) state.optional_fields |= kStatusValid | kVolumeValid;
  state.existing_fields |= kDefinitionValid | kStatusValid | kVolumeValid;
  append_entry({make_symbol_definition(ids_[symbol_index], get_serial(), symbol_index), symbol_index}, state);
}

// The symbol starts again as a new instrument, and the one that had its new id ends.
void FeedRun::move_symbol(std::uint32_t symbol_index) {
  const std::uint32_t other_index = random_.draw_index(ids_.size());
  if (other_index == symbol_index || other_index == suspended_symbol_index_) return;
  if (other_index < get_symbol_count()) {
    // Early updates under that id would otherwise belong to neither symbol.
    if (const TrueState other = get_last_state(other_index); !other.is_defined() && other.optional_fields != 0) return;
    history_[other_index].push_back({get_size(), ids_[symbol_index], {}});
    displaced_symbol_indexes_.insert(other_index);
  }
  std::swap(ids_[symbol_index], ids_[other_index]);
  // The feed may mean that a halt and the volume continue, so a publisher may decline to vouch for the initial values.
  define_symbol(symbol_index, {.optional_fields = kStatusValid | kVolumeValid});
}

void FeedRun::generate_bad_update(std::uint32_t symbol_index) {
  TrueState state = get_last_state(symbol_index);
  const auto bad_id = static_cast<std::uint32_t>(ids_.size()) + random_.choose({0U, 1U << 30U});
  FeedEntry entry{draw_market_update(ids_[symbol_index], state), symbol_index, false};
  const std::int64_t choice = random_.draw(0, 9);
  if (choice < 5) {
    entry.update.instrument_id = bad_id;
    entry.symbol_index = FeedEntry::kNoSymbol;
  } else if (choice == 5) {  // The symbol moves to an id that no table has.
    entry.update = make_symbol_definition(bad_id, get_serial(), symbol_index);
    state = {};
  } else if (kinds_.contains(FaultKind::kPartition)) {
    entry.update = make_definition(ids_[symbol_index], get_serial(), Symbol{{random_.choose({'R', 'T'})}});
  } else if (entry.update.kind == UpdateKind::kStatus) {
    entry.update.payload_words[0] = 200;
  } else {
    entry.update.kind = random_.choose({UpdateKind{0}, UpdateKind{200}});
  }
  append_entry(entry, state);
}

void FeedRun::generate_empty_messages(std::uint64_t count) {
  for (; count != 0; --count)
    entries_.push_back({make_invalidation(0, 0, 0), FeedEntry::kNoSymbol, false, next_sequence_++, true});
}

void FeedRun::generate_gap_update() {
  for (std::uint32_t symbol_index = 0; symbol_index < get_symbol_count(); ++symbol_index) {
    TrueState state = get_last_state(symbol_index);
    if (!state.is_defined() || symbol_index == suspended_symbol_index_ || random_.draw_percent(50)) continue;
    static_cast<void>(draw_market_update(ids_[symbol_index], state));
    history_[symbol_index].push_back({get_size(), ids_[symbol_index], state});
  }
  entries_.push_back({{.kind = UpdateKind::kFeedGap}, FeedEntry::kNoSymbol, false, next_sequence_++});
  gap_end_index_ = get_size();
}

void FeedRun::generate_event() {
  if (kinds_.contains(FaultKind::kVariableMessages)) generate_empty_messages(random_.choose({0U, 0U, 0U, 1U, 3U}));
  // The minimum of two draws skews the traffic, so that some symbols are defined late.
  const std::uint32_t first_draw = random_.draw_index(get_symbol_count());
  const std::uint32_t symbol_index = std::min(first_draw, random_.draw_index(get_symbol_count()));
  if (symbol_index == suspended_symbol_index_) return;
  TrueState state = get_last_state(symbol_index);
  if (!state.is_defined() && !draw_mistake(FaultKind::kEarlyUpdates, 3)) {
    if (is_defining_) define_symbol(symbol_index, state);
  } else if (state.is_defined() && draw_mistake(FaultKind::kSymbolMoves, 100)) {
    move_symbol(symbol_index);
  } else if (state.is_defined() &&
             (draw_mistake(FaultKind::kBadUpdates, 100) || draw_mistake(FaultKind::kManyBadUpdates, 3) ||
              draw_mistake(FaultKind::kPartition, 30))) {
    generate_bad_update(symbol_index);
  } else {
    const Update update = draw_market_update(ids_[symbol_index], state);
    append_entry({update, symbol_index, state.is_defined()}, state);
  }
}

bool FeedRun::generate_lasting_quote(std::uint32_t symbol_index) {
  TrueState state = get_last_state(symbol_index);
  if (!state.is_defined()) return false;
  const Update update = draw_quote(ids_[symbol_index], state);
  append_entry({update, symbol_index}, state);
  suspended_symbol_index_ = symbol_index;
  return true;
}

void FeedRun::generate_refresh() {
  const std::uint32_t symbol_index = refresh_index_++ % get_symbol_count();
  if (kinds_.contains(FaultKind::kNoRefresh) || symbol_index == suspended_symbol_index_) return;
  std::vector<Update> updates;
  restate_symbol(symbol_index, get_size(), updates);
  for (const Update& update : updates) {
    TrueState state = get_last_state(symbol_index);
    if (is_book_kind(update.kind)) state.apply_book_update(update);
    append_entry({update, symbol_index}, state);
  }
}

void FeedRun::restate_symbol(std::uint32_t symbol_index, std::uint64_t index, std::vector<Update>& updates) const {
  const Version* const version = find_version(symbol_index, index);
  if (version == nullptr || !version->state.is_defined()) return;
  const auto& [update_index, instrument_id, state] = *version;
  const auto restate_field = [&](const Update& update) { updates.emplace_back(update).flags |= kRefreshFlag; };
  restate_field(make_symbol_definition(instrument_id, 0, symbol_index));
  restate_field(make_status(instrument_id, 0, state.status));
  if ((state.existing_fields & kQuoteValid) != 0) restate_field(make_quote(instrument_id, 0, state.quote));
  if ((state.existing_fields & kTradeValid) != 0 && kinds_.contains(FaultKind::kRepeatedTrades)) {
    restate_field(make_trade(instrument_id, state.trade_time_ns, state.last_trade));
  }
  for (std::uint32_t kind_index = 0; kind_index < kUserKindCount; ++kind_index) {
    if ((state.existing_fields & get_user_field(kind_index)) == 0) continue;
    restate_field(make_user_update(instrument_id, 0, kind_index, state.user_values[kind_index]));
  }
  if (state.book) restate_book(instrument_id, *state.book, restate_field);
  restate_field(make_trade_summary(instrument_id, state.trade_time_ns, {state.last_trade, state.volume}));
}

std::optional<std::uint64_t> FeedRun::find_index(const FeedPosition& position) const {
  if (position.next_sequence == 0 || position.next_sequence > next_sequence_) return std::nullopt;
  const auto first_entry = std::ranges::lower_bound(entries_, position.next_sequence, {}, &FeedEntry::sequence);
  const std::uint64_t index = (first_entry - entries_.begin()) + position.partial_update_count;
  if (position.partial_update_count == 0) return index;
  return index < get_size() && entries_[index].sequence == position.next_sequence ? std::optional(index) : std::nullopt;
}

const FeedRun::Version* FeedRun::find_version(std::uint32_t symbol_index, std::uint64_t index) const {
  const std::vector<Version>& versions = history_[symbol_index];
  if (!versions.empty() && versions.back().update_index < index) return &versions.back();
  const auto next = std::ranges::lower_bound(versions, index, {}, &Version::update_index);
  return next == versions.begin() ? nullptr : &*(next - 1);
}

TrueState FeedRun::get_state(std::uint32_t symbol_index, std::uint64_t index) const {
  const Version* const version = find_version(symbol_index, index);
  return version != nullptr ? version->state : TrueState{};
}

std::vector<std::uint8_t> FeedRun::get_stated_fields(std::uint64_t begin_index, std::uint64_t end_index,
                                                     std::span<const std::uint32_t> restated_symbol_indexes) const {
  // After a missed update, a new instrument may have had a halt and trades.
  const std::uint8_t initial_fields =
      begin_index == 0 && restated_symbol_indexes.empty() ? kAllFields : kDefinitionValid;
  std::vector<std::uint8_t> stated_fields(get_symbol_count());
  for (const std::uint32_t symbol_index : restated_symbol_indexes) {
    const TrueState state = get_state(symbol_index, begin_index);
    stated_fields[symbol_index] = state.is_defined() ? state.existing_fields : 0;
  }
  for (std::uint64_t index = begin_index; index < end_index; ++index) {
    const auto& [update, symbol_index, is_applicable, sequence, is_placeholder] = entries_[index];
    // A malformed update can invalidate the definition that a snapshot had.
    if (!is_applicable && symbol_index != FeedEntry::kNoSymbol && !restated_symbol_indexes.empty())
      stated_fields[symbol_index] = 0;
    if (!is_applicable) continue;
    std::uint8_t& fields = stated_fields[symbol_index];
    const bool is_definition = update.kind == UpdateKind::kDefinition;
    if (is_definition && (update.flags & kRefreshFlag) == 0) fields = initial_fields;
    if (is_definition || fields != 0) fields |= get_restated_fields(update.kind);
  }
  return stated_fields;
}

}  // namespace furlong::simulation
