// Turns one session's TotalView-ITCH 5.0 messages into Furlong's updates. The stock locate code is the instrument_id,
// so every handler uses the same ids. The updates depend only on the messages, and never on when the handler started.
#pragma once

#include <furlong/order_book.hpp>

#include <optional>
#include <span>
#include <string_view>
#include <vector>

namespace itch {

// Each returned span is valid until the next call.
class Normalizer {
 public:
  // has_all_trades is false after a snapshot, which has the orders but no trades. book_depth can be 0.
  Normalizer(std::int64_t midnight_ns, bool has_all_trades, std::uint32_t book_depth = 0)
      : midnight_ns_(midnight_ns), has_all_trades_(has_all_trades), book_depth_(book_depth) {}

  // An execution yields a trade. Then follow the levels that a message changes, and a quote if the best ones change. A
  // message that contradicts the orders invalidates the instrument's quote and book for the rest of the session.
  // Throws std::runtime_error for a message that is truncated.
  std::span<const furlong::Update> apply_message(std::string_view message);

  // Every field of every instrument that this object knows.
  std::span<const furlong::Update> make_snapshot();

 private:
  struct Instrument {
    std::optional<furlong::Symbol> symbol;
    char trading_state = 'H';  // An instrument without a trading action counts as halted.
    bool has_operational_halt = false;
    bool has_all_orders = true;
    bool has_all_trades = true;
    furlong::OrderBook orders;
    std::int64_t book_time_ns = 0;
    std::int64_t quote_time_ns = 0;
    furlong::TradeSummary trades{{furlong::kNoPrice, 0}, 0};
    std::int64_t trade_time_ns = 0;
  };

  void apply_system_event(char event_code);
  void apply_instrument_message(std::string_view message, std::uint32_t id);
  void apply_order_message(std::string_view message, std::uint32_t id);
  // False if the message contradicts the orders.
  bool change_orders(std::string_view message, std::uint32_t id);
  void add_book(std::uint32_t id, const furlong::Book& previous_book, std::int64_t time_ns);
  void add_trade(std::uint32_t id, const furlong::Trade& trade, char message_type, furlong::Side aggressor_side);
  void add_status(std::uint32_t id);

  std::int64_t midnight_ns_;
  bool has_all_trades_;
  std::uint32_t book_depth_;
  bool is_closed_ = false;
  std::int64_t time_ns_ = 0;  // Of the last message.
  std::vector<Instrument> instruments_;
  std::vector<furlong::Update> updates_;
};

}  // namespace itch
