#include "normalizer.hpp"

#include <furlong/instrument_state.hpp>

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
  for (furlong::Update& update : updates_) update.flags = &update == &updates_.back() ? furlong::kEndOfEventFlag : 0;
  return updates_;
}

std::span<const furlong::Update> Normalizer::make_snapshot() {
  updates_.clear();
  for (std::uint32_t id = 0; id < instruments_.size(); ++id) {
    const Instrument& instrument = instruments_[id];
    if (!instrument.symbol) continue;
    updates_.push_back(furlong::make_definition(id, time_ns_, *instrument.symbol));
    add_status(id);
    add_book(id, {}, instrument.book_time_ns);
    if (instrument.has_all_orders)
      updates_.push_back(furlong::make_quote(id, instrument.quote_time_ns, instrument.orders.get_quote()));
    if (has_all_trades_ && instrument.has_all_trades)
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
      add_status(id);
      return add_book(id, {}, time_ns_);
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
  Instrument& instrument = instruments_[id];
  const furlong::Quote previous_quote = instrument.orders.get_quote();
  std::optional<furlong::Book> previous_book;
  if (book_depth_ != 0) previous_book = instrument.orders.get_book(book_depth_, time_ns_);
  if (!change_orders(message, id)) {
    instrument.has_all_orders = false;
    const std::uint8_t trade_fields = instrument.has_all_trades ? 0 : furlong::kTradeValid | furlong::kVolumeValid;
    updates_.push_back(
        furlong::make_invalidation(id, time_ns_, furlong::kQuoteValid | furlong::kBookValid | trade_fields));
  }
  if (!instrument.has_all_orders) return;
  if (previous_book) add_book(id, *previous_book, time_ns_);
  if (const furlong::Quote quote = instrument.orders.get_quote(); quote != previous_quote) {
    instrument.quote_time_ns = time_ns_;
    updates_.push_back(furlong::make_quote(id, time_ns_, quote));
  }
}

bool Normalizer::change_orders(std::string_view message, std::uint32_t id) {
  furlong::OrderBook& orders = instruments_[id].orders;
  const auto read_reference = [&] { return read_integer(message, 11, 8); };
  switch (const char type = message.front()) {
    case kAddOrder:
    case kAddAttributedOrder:
      return orders.add_order(read_reference(),
                              {read_code(message, 19) == 'B', read_price(message, 32), read_integer(message, 20, 4)});
    case kOrderExecuted:
    case kOrderExecutedWithPrice: {
      const std::uint64_t share_count = read_integer(message, 19, 4);
      const auto order = orders.reduce_order(read_reference(), share_count);
      if (!order) {
        instruments_[id].has_all_trades = false;
        return false;
      }
      const Side aggressor_side = order->is_buy ? Side::kSell : Side::kBuy;
      if (type == kOrderExecuted) {
        add_trade(id, {order->price, share_count}, type, aggressor_side);
      } else if (read_code(message, 31) == 'Y') {  // The shares of a non-printable execution are in a later cross.
        add_trade(id, {read_price(message, 32), share_count}, type, aggressor_side);
      }
      return true;
    }
    case kOrderCancel:
      return orders.reduce_order(read_reference(), read_integer(message, 19, 4)).has_value();
    case kOrderDelete:
      return orders.delete_order(read_reference()).has_value();
    case kOrderReplace: {
      const auto order = orders.delete_order(read_reference());
      return order && orders.add_order(read_integer(message, 19, 8),
                                       {order->is_buy, read_price(message, 31), read_integer(message, 27, 4)});
    }
    default:
      return true;
  }
}

// Adds what differs from previous_book. After an empty one, that is the whole book.
void Normalizer::add_book(std::uint32_t id, const furlong::Book& previous_book, std::int64_t time_ns) {
  Instrument& instrument = instruments_[id];
  if (book_depth_ == 0 || !instrument.has_all_orders) return;
  furlong::emit_book_changes(id, previous_book, instrument.orders.get_book(book_depth_, time_ns),
                             [&](const furlong::Update& update) {
                               instrument.book_time_ns = time_ns;
                               updates_.push_back(update);
                             });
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
