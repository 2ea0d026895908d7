// Prints the best bid and ask of a symbol across venues, each of which has its own stream. A venue counts only while
// its quote is fresh, so one that fails drops out within its max_age.
// Usage: best_price SYMBOL STREAM...

#include <furlong/subscriber.hpp>

#include <exception>
#include <iostream>
#include <optional>
#include <span>
#include <string>
#include <utility>
#include <vector>

namespace {

struct Venue {
  std::string stream;
  furlong::Subscriber subscriber;
};

struct BestPrice {
  furlong::Price price = furlong::kNoPrice;
  std::string stream = "none";
  friend bool operator==(const BestPrice&, const BestPrice&) = default;
};

// Both queries read the clock, so no handler has to keep track of a venue's failure.
std::optional<furlong::Quote> get_tradable_quote(const furlong::Subscriber& subscriber) {
  constexpr furlong::InstrumentHandle kInstrument{0};
  const auto status = subscriber.get_fresh_trading_status(kInstrument);
  if (status != furlong::TradingStatus::kTrading && status != furlong::TradingStatus::kUnspecified) return {};
  return subscriber.get_fresh_quote(kInstrument);
}

std::pair<BestPrice, BestPrice> find_best_prices(std::span<const Venue> venues) {
  BestPrice bid;
  BestPrice ask;
  for (const Venue& venue : venues) {
    const std::optional<furlong::Quote> quote = get_tradable_quote(venue.subscriber);
    if (!quote) continue;
    if (quote->bid_price != furlong::kNoPrice && (bid.price == furlong::kNoPrice || quote->bid_price > bid.price))
      bid = {quote->bid_price, venue.stream};
    if (quote->ask_price < ask.price) ask = {quote->ask_price, venue.stream};  // kNoPrice is the highest value.
  }
  return {bid, ask};
}

struct GapPrinter {
  static void on_gap(const furlong::Gap& gap) { std::cout << "gap " << furlong::get_name(gap.cause) << '\n'; }
};

}  // namespace

int main(int argc, char** argv) try {
  if (argc < 3) {
    std::cerr << "usage: best_price SYMBOL STREAM...\n";
    return 2;
  }
  std::vector<Venue> venues;
  constexpr auto kWaitStrategy = furlong::WaitStrategy::kSleep;  // Use kSpin on a dedicated core.
  for (const char* stream : std::span(argv + 2, argv + argc)) {
    venues.push_back(
        {stream, furlong::Subscriber({.stream = stream, .symbols = {argv[1]}, .wait_strategy = kWaitStrategy})});
  }
  std::vector<furlong::Subscriber*> subscribers;
  subscribers.reserve(venues.size());
  for (Venue& venue : venues) subscribers.push_back(&venue.subscriber);
  std::pair<BestPrice, BestPrice> printed_prices;
  while (std::cout.flush()) {
    furlong::wait_for_any(subscribers);
    for (Venue& venue : venues) venue.subscriber.poll_pending(GapPrinter());
    if (const auto prices = find_best_prices(venues); std::exchange(printed_prices, prices) != prices) {
      const auto& [bid, ask] = prices;
      std::cout << "bid " << furlong::format_price(bid.price) << '@' << bid.stream << " ask "
                << furlong::format_price(ask.price) << '@' << ask.stream << '\n';
    }
  }
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 1;
}
