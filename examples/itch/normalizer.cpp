#include "normalizer.hpp"

#include "fields.hpp"

namespace itch {
namespace {

using furlong::Side;
using furlong::TradingStatus;

// Every message starts with its type at offset 0, a stock locate code at 1, and a timestamp at 5.
constexpr char kSystemEvent = 'S';
constexpr char kStockDirectory = 'R';
constexpr char kTradingAction = 'H';
constexpr char kOperationalHalt = 'h';
constexpr char kAddOrder = 'A';
constexpr char kAddAttributedOrder = 'F';
constexpr char kOrderExecuted = 'E';
constexpr char kOrderExecutedWithPrice = 'C';
constexpr char kOrderCancel = 'X';
constexpr char kOrderDelete = 'D';
constexpr char kOrderReplace = 'U';
constexpr char kHiddenTrade = 'P';
constexpr char kCrossTrade = 'Q';

constexpr char kEndOfSystemHoursEvent = 'E';
constexpr char kNasdaqMarketCode = 'Q';

// ITCH prices have four decimal places.
furlong::Price read_price(std::string_view message, std::size_t offset) {
  return static_cast<furlong::Price>(read_integer(message, offset, 4)) * (furlong::kPriceScale / 10'000);
}

TradingStatus convert_trading_state(char trading_state) {
  if (trading_state == 'T') return TradingStatus::kTrading;
  return trading_state == 'Q' ? TradingStatus::kAuction : TradingStatus::kHalted;  // Quotation only; halted or paused.
}

}  // namespace

std::span<const furlong::Update> Normalizer::apply_message(std::string_view message) {
  updates_.clear();
  time_ns_ = midnight_ns_ + read_timestamp_ns(message);
  if (message.front() == kSystemEvent) {
    apply_system_event(read_code(message, 11));
  } else {
    const auto id = static_cast<std::uint32_t>(read_integer(message, 1, 2));
    if (id >= instruments_.size()) instruments_.resize(id + 1);
    apply_instrument_message(message, id);
  }
  for (std::size_t index = 1; index < updates_.size(); ++index) updates_[index - 1].flags &= ~furlong::kEndOfEventFlag;
  return updates_;
}

std::span<const furlong::Update> Normalizer::make_snapshot() {
  updates_.clear();
  for (std::uint32_t id = 0; id < instruments_.size(); ++id) {
    const Instrument& instrument = instruments_[id];
    if (!instrument.symbol) continue;
    updates_.push_back(furlong::make_definition(id, time_ns_, *instrument.symbol));
    add_status(id);
    updates_.push_back(furlong::make_quote(id, instrument.quote_time_ns, instrument.book.get_quote()));
    if (has_all_trades_)
      updates_.push_back(furlong::make_trade_summary(id, instrument.trade_time_ns, instrument.trades));
  }
  return updates_;
}

void Normalizer::apply_system_event(char event_code) {
  if (event_code != kEndOfSystemHoursEvent) return;
  is_closed_ = true;
  for (std::uint32_t id = 0; id < instruments_.size(); ++id) {
    if (instruments_[id].symbol) add_status(id);
  }
}

void Normalizer::apply_instrument_message(std::string_view message, std::uint32_t id) {
  Instrument& instrument = instruments_[id];
  switch (message.front()) {
    case kStockDirectory:
      instrument.symbol = furlong::Symbol::parse(read_text(message, 11, 8));
      if (!instrument.symbol) throw std::runtime_error("stock_locate=" + std::to_string(id) + " has an invalid symbol");
      updates_.push_back(furlong::make_definition(id, time_ns_, *instrument.symbol));
      return add_status(id);
    case kTradingAction:
      instrument.trading_state = read_code(message, 19);
      return add_status(id);
    case kOperationalHalt:
      if (read_code(message, 19) != kNasdaqMarketCode) return;
      instrument.has_operational_halt = read_code(message, 20) == 'H';
      return add_status(id);
    case kHiddenTrade:
      return add_trade(id, {read_price(message, 32), read_integer(message, 20, 4)}, kHiddenTrade, Side::kUnknown);
    case kCrossTrade:
      return add_trade(id, {read_price(message, 27), read_integer(message, 11, 8)}, kCrossTrade, Side::kUnknown);
    default:
      return apply_order_message(message, id);
  }
}

void Normalizer::apply_order_message(std::string_view message, std::uint32_t id) {
  OrderBook& book = instruments_[id].book;
  const furlong::Quote previous_quote = book.get_quote();
  const auto read_reference = [&] { return read_integer(message, 11, 8); };
  switch (const char type = message.front()) {
    case kAddOrder:
    case kAddAttributedOrder:
      book.add_order(read_reference(),
                     {read_code(message, 19) == 'B', read_price(message, 32), read_integer(message, 20, 4)});
      break;
    case kOrderExecuted:
    case kOrderExecutedWithPrice: {
      const std::uint64_t share_count = read_integer(message, 19, 4);
      const Order order = book.reduce_order(read_reference(), share_count);
      const Side aggressor_side = order.is_buy ? Side::kSell : Side::kBuy;
      if (type == kOrderExecuted) {
        add_trade(id, {order.price, share_count}, type, aggressor_side);
      } else if (read_code(message, 31) == 'Y') {  // The shares of a non-printable execution are in a later cross.
        add_trade(id, {read_price(message, 32), share_count}, type, aggressor_side);
      }
      break;
    }
    case kOrderCancel:
      book.reduce_order(read_reference(), read_integer(message, 19, 4));
      break;
    case kOrderDelete:
      book.delete_order(read_reference());
      break;
    case kOrderReplace: {
      const bool is_buy = book.delete_order(read_reference()).is_buy;
      book.add_order(read_integer(message, 19, 8), {is_buy, read_price(message, 31), read_integer(message, 27, 4)});
      break;
    }
    default:
      return;
  }
  if (const furlong::Quote quote = book.get_quote(); quote != previous_quote) {
    instruments_[id].quote_time_ns = time_ns_;
    updates_.push_back(furlong::make_quote(id, time_ns_, quote));
  }
}

// The trade's `conditions` are the ITCH message type.
void Normalizer::add_trade(std::uint32_t id, const furlong::Trade& trade, char message_type, Side aggressor_side) {
  if (trade.size == 0) return;  // A cross without a match.
  Instrument& instrument = instruments_[id];
  instrument.trades = {trade, instrument.trades.volume + trade.size};
  instrument.trade_time_ns = time_ns_;
  updates_.push_back(
      furlong::make_trade(id, time_ns_, trade, {static_cast<std::uint16_t>(message_type), aggressor_side}));
}

void Normalizer::add_status(std::uint32_t id) {
  const Instrument& instrument = instruments_[id];
  const TradingStatus status =
      instrument.has_operational_halt ? TradingStatus::kHalted : convert_trading_state(instrument.trading_state);
  updates_.push_back(furlong::make_status(id, time_ns_, is_closed_ ? TradingStatus::kClosed : status));
}

}  // namespace itch
