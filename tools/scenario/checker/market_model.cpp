#include "scenario/checker/market_model.hpp"

#include <bit>
#include <utility>

#include "scenario/records/digest.hpp"

namespace furlong::scenario {

namespace {

// Indexed by UpdateKind. A trade adds to the volume, so it cannot make an invalid volume valid.
constexpr std::array<std::uint8_t, 6> kRestatedFields{
    0, kQuoteValid, kTradeValid, kStatusValid, kDefinitionValid, kTradeValid | kVolumeValid};

}  // namespace

std::uint8_t MarketModel::Instrument::get_fields_restated_after(std::uint64_t feed_count) const noexcept {
  std::uint8_t fields = 0;
  for (std::size_t index = 0; index < restatement_feed_counts.size(); ++index) {
    if (restatement_feed_counts[index] > feed_count) fields |= 1U << index;
  }
  return fields & state.valid_fields;
}

void MarketModel::advance_to(std::uint64_t feed_count) noexcept {
  for (; cursor_.get_index() < feed_count; cursor_.advance()) {
    cursor_.prefetch();
    const Instrument& later_instrument = instruments_[cursor_.peek_instrument_id(12)];
    __builtin_prefetch(&later_instrument.totals);
    __builtin_prefetch(&later_instrument.state.quote_time_ns);
    __builtin_prefetch(&later_instrument.restatement_feed_counts);
    const Update update = cursor_.get_update();
    Instrument& instrument = instruments_[update.instrument_id];
    if (instrument.state.is_defined == 0 && update.kind != UpdateKind::kDefinition) continue;
    const std::uint64_t feed_sequence = cursor_.get_index() + 1;
    if (apply(update, instrument.state)) instrument.change_feed_count = feed_sequence;
    for (unsigned fields = kRestatedFields[static_cast<std::size_t>(update.kind)]; fields != 0; fields &= fields - 1) {
      instrument.restatement_feed_counts[std::countr_zero(fields)] = feed_sequence;
    }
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
