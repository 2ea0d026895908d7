#include "scenario/checker/market_model.hpp"

#include <utility>

#include "scenario/records/digest.hpp"

namespace furlong::scenario {

void MarketModel::advance_to(std::uint64_t feed_count) noexcept {
  for (; cursor_.get_index() < feed_count; cursor_.advance()) {
    cursor_.prefetch();
    const Update update = cursor_.get_update();
    Instrument& instrument = instruments_[update.instrument_id];
    if (instrument.state.is_defined == 0 && update.kind != UpdateKind::kDefinition) continue;
    const std::uint64_t feed_sequence = cursor_.get_index() + 1;
    if (apply(update, instrument.state)) instrument.change_feed_count = feed_sequence;
    const std::uint64_t hash = hash_update(feed_sequence, update);
    for (DeliveryTotals* const totals : {&instrument.totals, &totals_}) {
      ++totals->update_count;
      totals->digest += hash;
    }
  }
}

bool MarketModel::apply(const Update& update, InstrumentState& state) noexcept {
  switch (update.kind) {
    case UpdateKind::kQuote:
      state.quote = update.quote;
      state.quote_time_ns = update.source_time_ns;
      state.valid_fields |= kQuoteValid;
      return true;
    case UpdateKind::kTrade:
      state.last_trade = update.trade;
      state.trade_time_ns = update.source_time_ns;
      state.volume += update.trade.size;
      state.valid_fields |= kTradeValid;
      return true;
    case UpdateKind::kTradeSummary:
      state.last_trade = update.trade_summary.last_trade;
      state.trade_time_ns = update.source_time_ns;
      state.volume = update.trade_summary.volume;
      state.valid_fields =
          state.last_trade.price != kNoPrice ? state.valid_fields | kTradeValid : state.valid_fields & ~kTradeValid;
      return true;
    case UpdateKind::kStatus:
      return std::exchange(state.status, update.status) != update.status;
    case UpdateKind::kDefinition:
      if (state.is_defined != 0) return false;
      state.is_defined = 1;
      state.symbol = update.symbol;
      state.valid_fields = kDefinitionValid | kStatusValid | kVolumeValid;
      ++defined_count_;
      return true;
    default:
      return false;
  }
}

}  // namespace furlong::scenario
