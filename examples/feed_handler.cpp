// A feed handler that publishes synthetic quotes for IBM and BAC, ten a second for each.
// Usage: feed_handler CONFIG [HOST]

#include <furlong/publisher.hpp>

#include <array>
#include <exception>
#include <iostream>
#include <stdexcept>
#include <string>

namespace {

constexpr std::array kSymbols{"IBM", "BAC"};  // The index is the instrument_id.
constexpr std::int64_t kQuoteIntervalNs = 50 * furlong::kMillisecondNs;

// A real handler passes the time at which the message reached this host as publish's second argument.
void publish_or_throw(furlong::Publisher& publisher, const furlong::Update& update) {
  const furlong::PublishResult result = publisher.publish(update);
  if (result != furlong::PublishResult::kAccepted) throw std::runtime_error(std::string(describe_result(result)));
}

furlong::Update generate_quote(std::int64_t quote_index) {
  constexpr furlong::Price kCent = furlong::kPriceScale / 100;
  const furlong::Price bid_price = (10'000 + quote_index % 7) * kCent;
  return furlong::make_quote(
      quote_index % kSymbols.size(), furlong::get_time_ns(),
      {.bid_price = bid_price, .ask_price = bid_price + kCent, .bid_size = 100, .ask_size = 200});
}

}  // namespace

int main(int argc, char** argv) try {
  if (argc != 2 && argc != 3) {
    std::cerr << "usage: feed_handler CONFIG [HOST]\n";
    return 2;
  }
  furlong::Publisher publisher({.config_path = argv[1], .host = argc == 3 ? argv[2] : ""});
  while (!publisher.is_ready()) publisher.publish_heartbeat();
  for (std::uint32_t id = 0; id < kSymbols.size(); ++id) {
    publish_or_throw(publisher, furlong::make_definition(id, 0, furlong::Symbol::parse(kSymbols[id]).value()));
  }
  for (std::int64_t quote_index = 0;; ++quote_index) {
    publish_or_throw(publisher, generate_quote(quote_index));
    // Heartbeats keep the readers fresh between updates. Send them only while the upstream feed is known to be alive.
    const std::int64_t next_quote_time_ns = furlong::get_time_ns() + kQuoteIntervalNs;
    while (furlong::get_time_ns() < next_quote_time_ns) publisher.publish_heartbeat();
  }
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 1;
}
