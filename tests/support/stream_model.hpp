#pragma once

#include <algorithm>
#include <cstdint>
#include <deque>
#include <iterator>
#include <string_view>
#include <vector>

#include "furlong/clock.hpp"
#include "furlong/instrument_state.hpp"
#include "segment/former_symbol.hpp"
#include "segment/stream_state.hpp"
#include "support/book_model.hpp"

// A reference model of a stream. It shares no logic with the product: it keeps every state that an
// instrument has had, and invalidates eagerly at a feed gap.
namespace furlong::test_support {

class EpochModel {
 public:
  struct Event {
    Update update;
    std::int64_t origin_time_ns = 0;
    std::uint64_t next_feed_sequence = 1;
    std::uint64_t last_feed_gap = 0;
    std::uint64_t open_event_sequence = 0;  // The first of the feed event that has not ended with this update, or 0.
  };

  // `initial_states` are indexed by id. Sequence 0 denotes them.
  EpochModel(Epoch epoch, std::vector<InstrumentState> initial_states, std::int64_t start_time_ns)
      : epoch_(epoch), newest_time_ns_(start_time_ns) {
    events_.push_back({.origin_time_ns = start_time_ns, .next_feed_sequence = 1 + initial_states.size()});
    for (InstrumentState& state : initial_states) {
      state.sequence = 0;
      state.user_kinds = state.lost_user_kinds = state.book_depth = 0;
      histories_.push_back({{0, state}});
    }
  }

  // Continues the content and the numbering of `predecessor` after `sequence`, and forgets its later updates.
  EpochModel(Epoch epoch, EpochModel predecessor, std::uint64_t sequence) : EpochModel(std::move(predecessor)) {
    epoch_ = epoch;
    events_.resize(sequence + 1);
    former_symbols_ = get_former_symbols(sequence);
    newest_time_ns_ = events_.back().origin_time_ns;
    for (auto& history : histories_) {
      std::erase_if(history, [&](const Version& version) { return version.sequence > sequence; });
    }
  }

  void publish(const Update& update, std::int64_t origin_time_ns) {
    const std::uint64_t sequence = events_.size();
    Event event{update, origin_time_ns, events_.back().next_feed_sequence + 1, events_.back().last_feed_gap};
    if (update.kind == UpdateKind::kFeedGap) {
      event.next_feed_sequence = update.feed_gap.next_sequence;
      event.last_feed_gap = sequence;
      for (auto& history : histories_) {
        history.push_back({sequence, history.back().state});
        history.back().state.valid_fields = 0;
      }
    } else {
      if (update.kind == UpdateKind::kDefinition) event.update.flags |= end_earlier_state(update, sequence);
      apply_to_instrument(event.update, sequence);
      if (update.reserved == kPartialStep || (update.flags & (kEndOfEventFlag | kRefreshFlag)) == 0)
        event.open_event_sequence =
            events_.back().open_event_sequence != 0 ? events_.back().open_event_sequence : sequence;
    }
    events_.push_back(event);
    newest_time_ns_ = origin_time_ns;
  }
  void record_heartbeat(std::int64_t origin_time_ns) { newest_time_ns_ = origin_time_ns; }

  [[nodiscard]] Epoch get_epoch() const { return epoch_; }
  [[nodiscard]] std::uint64_t get_last_sequence() const { return events_.size() - 1; }
  [[nodiscard]] const Event& get_event(std::uint64_t sequence) const { return events_.at(sequence); }
  // The latest time at which the state after `sequence` is known to have been the publisher's.
  [[nodiscard]] std::int64_t get_exact_until_ns(std::uint64_t sequence) const {
    return sequence < get_last_sequence() ? get_event(sequence + 1).origin_time_ns : newest_time_ns_;
  }

  [[nodiscard]] InstrumentState get_state(std::uint32_t instrument_id, std::uint64_t sequence) const {
    if (instrument_id >= histories_.size()) return {};
    const auto& history = histories_[instrument_id];
    return std::prev(std::ranges::upper_bound(history, sequence, {}, &Version::sequence))->state;
  }
  // The default state if no id has `symbol`.
  [[nodiscard]] InstrumentState find_state(std::string_view symbol, std::uint64_t sequence) const {
    for (std::uint32_t instrument_id = 0; instrument_id < histories_.size(); ++instrument_id) {
      const InstrumentState state = get_state(instrument_id, sequence);
      if (state.is_defined != 0 && state.symbol.get_text() == symbol) return state;
    }
    return {};
  }
  // For a kind that is in state.user_kinds.
  [[nodiscard]] UserValue get_user_value(const InstrumentState& state, std::uint32_t kind_index) const {
    const std::uint32_t instrument_id = get_event(state.sequence).update.instrument_id;
    for (std::uint64_t sequence = state.sequence;; --sequence) {
      const Update& update = get_event(sequence).update;
      if (update.instrument_id == instrument_id && update.kind == get_user_kind(kind_index)) {
        return {update.source_time_ns, update.user_payload};
      }
    }
  }
  // For a state that has a book_depth.
  [[nodiscard]] Book get_book(const InstrumentState& state) const {
    const auto& history = histories_[get_event(state.sequence).update.instrument_id];
    const auto end = std::ranges::upper_bound(history, state.sequence, {}, &Version::sequence);
    auto version = std::prev(end);
    while (get_event(version->sequence).update.kind != UpdateKind::kBookReset) --version;
    BookModel model;
    for (; version != end; ++version) {
      if (const Update& update = get_event(version->sequence).update; is_book_kind(update.kind))
        model.apply_update(update);
    }
    return model.get_book();
  }
  [[nodiscard]] std::vector<FormerSymbol> get_former_symbols(std::uint64_t sequence) const {
    return {former_symbols_.begin(), std::ranges::upper_bound(former_symbols_, sequence, {}, &FormerSymbol::sequence)};
  }
  // Up to the highest id that has had an update.
  [[nodiscard]] std::vector<InstrumentState> get_table(std::uint64_t sequence) const {
    std::vector<InstrumentState> table(histories_.size());
    for (std::uint32_t index = 0; index < table.size(); ++index) table[index] = get_state(index, sequence);
    while (!table.empty() && table.back() == InstrumentState{}) table.pop_back();
    return table;
  }

 private:
  struct Version {
    std::uint64_t sequence;
    InstrumentState state;
  };

  void apply_to_instrument(const Update& update, std::uint64_t sequence) {
    InstrumentState state = get_state(update.instrument_id, sequence);
    if (state.is_defined == 0 && update.kind != UpdateKind::kDefinition) {
      // An undefined entry's volume lists the fields that were missed.
      state.volume |= kDefinitionValid;
      if (update.kind == UpdateKind::kStatus) state.volume |= kStatusValid;
      if (update.kind == UpdateKind::kTrade || update.kind == UpdateKind::kTradeSummary) state.volume |= kVolumeValid;
      if (update.kind == UpdateKind::kInvalidation)
        state.volume |= update.invalid_fields & (kStatusValid | kVolumeValid);
      return add_version(update.instrument_id, sequence, state);
    }
    switch (update.kind) {
      case UpdateKind::kDefinition:
        if (state.symbol != update.symbol) {
          state = {.is_defined = 1, .symbol = update.symbol};
          if (events_.back().last_feed_gap == 0) state.valid_fields = kStatusValid | kVolumeValid;
          if ((update.flags & detail::kUnknownStatusFlag) != 0) state.valid_fields &= ~kStatusValid;
          if ((update.flags & detail::kUnknownVolumeFlag) != 0) state.valid_fields &= ~kVolumeValid;
        } else if (!state.has_valid(kDefinitionValid) && (update.flags & kRefreshFlag) == 0) {
          state.valid_fields = 0;
        }
        state.valid_fields |= kDefinitionValid;
        break;
      case UpdateKind::kInvalidation:
        state.valid_fields &= ~update.invalid_fields;
        break;
      case UpdateKind::kQuote:
        state.quote = update.quote;
        state.quote_time_ns = update.source_time_ns;
        state.valid_fields |= kQuoteValid;
        break;
      case UpdateKind::kTrade:
        state.last_trade = update.trade;
        state.trade_time_ns = update.source_time_ns;
        if (state.volume + update.trade.size < state.volume) {
          state.valid_fields &= ~kVolumeValid;
        } else {
          state.volume += update.trade.size;
        }
        state.valid_fields |= kTradeValid;
        break;
      case UpdateKind::kTradeSummary:
        state.last_trade = update.trade_summary.last_trade;
        state.trade_time_ns = update.source_time_ns;
        state.volume = update.trade_summary.volume;
        state.valid_fields |= kVolumeValid | kTradeValid;
        if (state.last_trade.price == kNoPrice) state.valid_fields ^= kTradeValid;
        break;
      case UpdateKind::kStatus:
        state.status = update.status;
        state.valid_fields |= kStatusValid;
        break;
      case UpdateKind::kBookReset:
        state.book_depth = static_cast<std::uint8_t>(update.book_reset.depth);
        state.valid_fields |= kBookValid;
        break;
      case UpdateKind::kBidLevel:
      case UpdateKind::kAskLevel:
        break;
      default:
        if (!state.has_valid(kUserValuesValid)) state.lost_user_kinds |= std::exchange(state.user_kinds, 0);
        state.user_kinds |= 1U << get_user_kind_index(update.kind);
        state.lost_user_kinds &= ~state.user_kinds;
        state.valid_fields |= kUserValuesValid;
    }
    add_version(update.instrument_id, sequence, state);
  }

  static bool has_own_status(const InstrumentState& state) {
    return !state.has_valid(kDefinitionValid | kStatusValid) || state.status != TradingStatus::kUnspecified;
  }
  static bool has_own_volume(const InstrumentState& state) {
    return !state.has_valid(kDefinitionValid | kVolumeValid) || state.volume != 0;
  }

  [[nodiscard]] std::uint64_t get_unknown_fields(const Symbol& symbol) const {
    std::uint64_t fields = 0;
    for (const FormerSymbol& former : former_symbols_) fields |= former.symbol == symbol ? former.unknown_fields : 0;
    return fields;
  }

  // Ends any other id of the definition's symbol. Returns the flags that the definition is published with.
  std::uint8_t end_earlier_state(const Update& definition, std::uint64_t sequence) {
    const InstrumentState own = get_state(definition.instrument_id, sequence);
    bool is_status_unknown = own.is_defined == 0 && (own.volume & kStatusValid) != 0;
    bool is_volume_unknown = own.is_defined == 0 && (own.volume & kVolumeValid) != 0;
    std::uint8_t flags = 0;
    for (std::uint32_t instrument_id = 0; instrument_id < histories_.size(); ++instrument_id) {
      // As of its last update: a later feed gap invalidates the new instrument without any flag.
      const InstrumentState other = get_state(instrument_id, get_state(instrument_id, sequence).sequence);
      if (instrument_id == definition.instrument_id || other.symbol != definition.symbol) continue;
      is_status_unknown |= has_own_status(other);
      is_volume_unknown |= has_own_volume(other);
      flags = detail::kMovedSymbolFlag;
      add_version(instrument_id, sequence, {});
    }
    if (flags == 0 && own.symbol != definition.symbol) {
      is_status_unknown |= (get_unknown_fields(definition.symbol) & kStatusValid) != 0;
      is_volume_unknown |= (get_unknown_fields(definition.symbol) & kVolumeValid) != 0;
    }
    if (own.is_defined != 0 && own.symbol != definition.symbol) {
      const InstrumentState last = get_state(definition.instrument_id, own.sequence);
      const std::uint64_t fields =
          (has_own_status(last) ? kStatusValid : 0) | (has_own_volume(last) ? kVolumeValid : 0);
      if ((fields & ~get_unknown_fields(own.symbol)) != 0) former_symbols_.push_back({own.symbol, sequence, fields});
    }
    return flags | (is_status_unknown ? detail::kUnknownStatusFlag : 0) |
           (is_volume_unknown ? detail::kUnknownVolumeFlag : 0);
  }

  void add_version(std::uint32_t instrument_id, std::uint64_t sequence, InstrumentState state) {
    state.sequence = sequence;
    while (histories_.size() <= instrument_id) histories_.push_back({{0, InstrumentState{}}});
    histories_[instrument_id].push_back({sequence, state});
  }

  Epoch epoch_;
  std::int64_t newest_time_ns_;
  std::vector<Event> events_;                    // By sequence.
  std::vector<std::vector<Version>> histories_;  // By id.
  std::vector<FormerSymbol> former_symbols_;
};

class StreamModel {
 public:
  EpochModel& begin_epoch(std::int64_t start_time_ns, std::vector<InstrumentState> initial_states = {}) {
    return epochs_.emplace_back(get_next_epoch(), std::move(initial_states), start_time_ns);
  }
  void continue_in_new_epoch(std::uint64_t sequence) {
    epochs_.emplace_back(get_next_epoch(), epochs_.back(), sequence);
  }

  [[nodiscard]] EpochModel& get_current() { return epochs_.back(); }
  [[nodiscard]] const std::deque<EpochModel>& get_epochs() const { return epochs_; }
  [[nodiscard]] const EpochModel* find_epoch(Epoch epoch) const {
    const auto match = std::ranges::find(epochs_, epoch, &EpochModel::get_epoch);
    return match != epochs_.end() ? &*match : nullptr;
  }

 private:
  [[nodiscard]] Epoch get_next_epoch() const { return {epochs_.size() + 1, ~std::uint64_t{epochs_.size()}}; }

  std::deque<EpochModel> epochs_;
};

[[nodiscard]] inline Update define_symbol(std::uint32_t instrument_id, std::string_view symbol) {
  return make_definition(instrument_id, 0, Symbol::parse(symbol).value());
}

// Every word of these updates depends on `seed`, so any mixture of two of them differs from both. Odd seeds give
// negative prices, which set the top bit of a word.
[[nodiscard]] inline Update make_distinct_quote(std::uint32_t instrument_id, std::uint32_t seed) {
  const Price price = seed % 2 == 0 ? 1000 + Price{seed} : -1000 - Price{seed};
  return make_quote(instrument_id, seed, {price, price + 5, seed + 1, seed + 2});
}
[[nodiscard]] inline Update make_distinct_trade(std::uint32_t instrument_id, std::uint32_t seed) {
  return make_trade(instrument_id, seed, {2000 + Price{seed}, seed + 3});
}

}  // namespace furlong::test_support
