#include "scenario/checker/market_model.hpp"

#include <algorithm>
#include <bit>
#include <utility>

#include "scenario/records/digest.hpp"

namespace furlong::scenario {

namespace {

// Indexed by UpdateKind. A trade adds to the volume, so it cannot make an invalid volume valid.
constexpr std::array<std::uint8_t, 12> kRestatedFields{
    0, kQuoteValid, kTradeValid, kStatusValid, kDefinitionValid, kTradeValid | kVolumeValid, 0, 0, 0, 0, 0, kBookValid};

}  // namespace

std::uint8_t MarketModel::Instrument::get_fields_restated_after(std::uint64_t feed_count) const noexcept {
  std::uint8_t fields = 0;
  for (std::size_t index = 0; index < restatement_feed_counts.size(); ++index) {
    if (restatement_feed_counts[index] > feed_count) fields |= 1U << index;
  }
  return fields & state.valid_fields;
}

void MarketModel::advance_to(std::uint64_t feed_count) {
  for (; cursor_.get_index() < feed_count; cursor_.advance()) {
    cursor_.prefetch();
    const Instrument& later_instrument = instruments_[cursor_.peek_instrument_id(12)];
    __builtin_prefetch(&later_instrument.totals);
    __builtin_prefetch(&later_instrument.state.quote_time_ns);
    __builtin_prefetch(&later_instrument.restatement_feed_counts);
    const Update update = cursor_.get_update();
    Instrument& instrument = instruments_[update.instrument_id];
    const std::uint64_t feed_sequence = cursor_.get_index() + 1;
    if ((update.flags & kEndOfEventFlag) != 0 || (update.flags & (kRefreshFlag | kRefreshInEventFlag)) == kRefreshFlag)
      event_end_feed_count_ = feed_sequence;
    if (instrument.state.is_defined == 0 && update.kind != UpdateKind::kDefinition) continue;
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

std::uint64_t MarketModel::hash_book(std::uint32_t handle_index, std::uint32_t instrument_id,
                                     std::uint8_t fields) const noexcept {
  const bool has_book = (fields & kBookValid) != 0 && instrument_id < books_.size();
  return has_book ? scenario::hash_book(handle_index, books_[instrument_id]) : 0;
}

bool MarketModel::has_whole_book(std::uint32_t instrument_id) const noexcept {
  return instrument_id < books_.size() && books_[instrument_id].depth != 0 &&
         books_[instrument_id].missing_level_count == 0 &&
         instruments_[instrument_id].change_feed_count <= event_end_feed_count_;
}

void MarketModel::apply_level(const Update& update) {
  Book& book = books_[update.instrument_id];
  book.source_time_ns = update.source_time_ns;
  if (book.missing_level_count != 0) --book.missing_level_count;
  const bool is_bid = update.kind == UpdateKind::kBidLevel;
  auto& side = is_bid ? book.bids : book.asks;
  std::uint16_t& count = is_bid ? book.bid_count : book.ask_count;
  std::array<BookLevel, kMaxBookDepth + 1> levels{};
  auto* end = std::remove_copy_if(side.begin(), side.begin() + count, levels.begin(),
                                  [&](const BookLevel& level) { return level.price == update.level.price; });
  if (update.level.size != 0) *end++ = {update.level.price, update.level.size, update.level.order_count};
  std::sort(levels.begin(), end, [&](const BookLevel& left, const BookLevel& right) {
    return is_bid ? left.price > right.price : left.price < right.price;
  });
  count = std::min(static_cast<std::uint16_t>(end - levels.begin()), book.depth);
  std::copy_n(levels.begin(), count, side.begin());
}

bool MarketModel::apply(const Update& update, InstrumentState& state) {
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
    case UpdateKind::kBookReset:
      books_.resize(instruments_.size());
      books_[update.instrument_id] = {.source_time_ns = update.source_time_ns,
                                      .depth = static_cast<std::uint16_t>(update.book_reset.depth),
                                      .missing_level_count = static_cast<std::uint16_t>(update.book_reset.level_count)};
      state.valid_fields |= kBookValid;
      return true;
    case UpdateKind::kBidLevel:
    case UpdateKind::kAskLevel:
      if (state.has_valid(kBookValid)) apply_level(update);
      return true;
    default:
      return false;
  }
}

}  // namespace furlong::scenario
