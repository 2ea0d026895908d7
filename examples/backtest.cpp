// Runs one strategy on a script, as a unit test would, and then on files.
// Usage: backtest SYMBOL FILE...

#include <furlong/backtest.hpp>

#include <exception>
#include <iostream>
#include <optional>

namespace {

// Keeps an order at the bid while that is fresh. It would take a live Subscriber just the same.
struct Strategy {
  const furlong::Subscriber& subscriber;
  std::optional<furlong::Price> order_price;
  int change_count = 0;

  void on_update(const furlong::Update&, const furlong::Delivery&) { update_order(); }
  void on_event_end() { update_order(); }
  void on_gap(const furlong::Gap&) { update_order(); }
  void on_snapshot(const furlong::Snapshot&) { update_order(); }
  void on_status(furlong::Status) { update_order(); }

  void update_order() {
    const auto quote = subscriber.get_fresh_quote({0});
    const auto price = quote && quote->bid_price != furlong::kNoPrice ? std::optional(quote->bid_price) : std::nullopt;
    if (price != order_price) ++change_count;
    order_price = price;
  }
};

bool check_cancellation_while_stale() {
  furlong::ScriptedBacktest script({.symbols = {"IBM"}});
  Strategy strategy{script.get_subscriber()};
  script.add_quote("IBM", {100 * furlong::kPriceScale, 101 * furlong::kPriceScale, 300, 200});
  script.run_to_end(strategy);
  const bool has_order = strategy.order_price == 100 * furlong::kPriceScale;
  script.set_stale(true);
  script.run_to_end(strategy);
  return has_order && !strategy.order_price;
}

}  // namespace

int main(int argc, char** argv) try {
  if (argc < 3) {
    std::cerr << "usage: backtest SYMBOL FILE...\n";
    return 2;
  }
  std::cout << "script " << (check_cancellation_while_stale() ? "passed" : "failed") << '\n';

  furlong::Backtest backtest({.paths = {argv + 2, argv + argc}}, {.symbols = {argv[1]}});
  Strategy strategy{backtest.get_subscriber()};
  const std::size_t update_count = backtest.run_to_end(strategy);
  std::cout << "update_count=" << update_count << " change_count=" << strategy.change_count << '\n';
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 1;
}
