// A market maker that quotes one cent outside the market, and pulls its quotes whenever it has no fresh price.
// Usage: strategy STREAM SYMBOL...

#include <furlong/subscriber.hpp>

#include <exception>
#include <iostream>
#include <optional>
#include <utility>
#include <vector>

namespace {

class Strategy {
 public:
  explicit Strategy(const furlong::Subscriber& subscriber)
      : subscriber_(subscriber), resting_prices_(subscriber.get_instrument_count()) {}

  void on_update(const furlong::Update&, const furlong::Delivery& delivery) { update_orders(delivery.instrument); }
  // The instruments of an open event were pulled at its updates, and are fresh from its end on.
  void on_event_end() {
    for (std::uint32_t index = 0; index < resting_prices_.size(); ++index) {
      if (!resting_prices_[index]) update_orders({index});
    }
  }
  void on_snapshot(const furlong::Snapshot&) { update_all_orders(); }

  // After a feed gap the status stays live, but no price is fresh until the feed restates it.
  void on_gap(const furlong::Gap& gap) {
    std::cout << "gap " << furlong::get_name(gap.cause) << '\n';
    update_all_orders();
  }

  void on_status(furlong::Status status) {
    std::cout << "status " << furlong::get_name(status) << ' ' << subscriber_.describe_staleness() << '\n';
    update_all_orders();
  }

 private:
  using Prices = std::optional<std::pair<furlong::Price, furlong::Price>>;  // Bid and ask; empty if not quoting.
  static constexpr furlong::Price kCent = furlong::kPriceScale / 100;

  // Both queries read the clock, so they are empty if this program was paused since the poll.
  [[nodiscard]] Prices compute_prices(furlong::InstrumentHandle instrument) const {
    const auto status = subscriber_.get_fresh_trading_status(instrument);
    if (status != furlong::TradingStatus::kTrading && status != furlong::TradingStatus::kUnspecified) return {};
    const auto quote = subscriber_.get_fresh_quote(instrument);
    if (!quote || quote->bid_price == furlong::kNoPrice || quote->ask_price == furlong::kNoPrice) return {};
    return std::pair(quote->bid_price - kCent, quote->ask_price + kCent);
  }

  void update_orders(furlong::InstrumentHandle instrument) { send_orders(instrument, compute_prices(instrument)); }

  void update_all_orders() {
    for (std::uint32_t index = 0; index < resting_prices_.size(); ++index) update_orders({index});
  }

  // Prints instead of calling an order gateway.
  void send_orders(furlong::InstrumentHandle instrument, const Prices& prices) {
    if (std::exchange(resting_prices_[instrument.index], prices) == prices) return;
    std::cout << (prices ? "quote " : "pull ") << subscriber_.get_symbol(instrument);
    if (prices)
      std::cout << ' ' << furlong::format_price(prices->first) << ' ' << furlong::format_price(prices->second);
    std::cout << '\n';
  }

  const furlong::Subscriber& subscriber_;
  std::vector<Prices> resting_prices_;  // Indexed by instrument handle.
};

}  // namespace

int main(int argc, char** argv) try {
  if (argc < 3) {
    std::cerr << "usage: strategy STREAM SYMBOL...\n";
    return 2;
  }
  furlong::Subscriber subscriber({.stream = argv[1], .symbols = {argv + 2, argv + argc}});
  Strategy strategy(subscriber);
  while (std::cout.flush()) {
    subscriber.wait();
    subscriber.poll(strategy);
  }
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 1;
}
