// Publishes paced quotes with Zipf-distributed instruments for run.py. A quote's source time is its scheduled time, and
// its bid price is its sequence. A feed gap marks the end.
// Usage: clients_writer CONFIG RATE UPDATE_COUNT SYMBOL...
// Prints "defined", starts when standard input closes, and then prints how many quotes the symbols had (no symbol: all
// instruments).

#include <poll.h>
#include <unistd.h>

#include <iostream>
#include <stdexcept>
#include <string>
#include <vector>

#include "furlong/publisher.hpp"
#include "instruments.hpp"

namespace {

using namespace furlong;

constexpr std::size_t kIdCycleLength = 1 << 22;
constexpr std::size_t kMaxBatchSize = 256;

void publish_or_throw(Publisher& publisher, std::span<const Update> updates, std::int64_t arrival_time_ns) {
  const PublishResult result = publisher.publish(updates, arrival_time_ns);
  if (result != PublishResult::kAccepted) throw std::runtime_error(std::string(describe_result(result)));
}

void define_instruments(Publisher& publisher) {
  while (!publisher.is_active()) publisher.publish_heartbeat(get_time_ns());
  publish_or_throw(publisher, make_definitions(), get_time_ns());
  for (std::uint32_t id = 0; id < kInstrumentCount; ++id) {
    publish_or_throw(publisher, std::array{make_status(id, 0, TradingStatus::kTrading)}, get_time_ns());
  }
}

void publish_quotes(Publisher& publisher, const std::vector<std::uint32_t>& ids, double rate, std::uint64_t count) {
  const std::uint64_t first_sequence = publisher.get_sequence() + 1;
  const double interval_ns = kSecondNs / rate;
  const std::int64_t start_ns = get_time_ns();
  std::vector<Update> batch;
  for (std::uint64_t index = 0; index < count; batch.clear()) {
    const std::int64_t now_ns = get_time_ns();
    for (; index < count && batch.size() < kMaxBatchSize; ++index) {
      const auto scheduled_ns = start_ns + static_cast<std::int64_t>(static_cast<double>(index) * interval_ns);
      if (scheduled_ns > now_ns) break;
      const auto price = static_cast<Price>(first_sequence + index);
      batch.push_back(make_quote(ids[index % kIdCycleLength], scheduled_ns, {price, price + 1, 1, 1}));
    }
    if (batch.empty()) {
      publisher.publish_heartbeat(now_ns);
    } else {
      publish_or_throw(publisher, batch, batch.front().source_time_ns);
    }
  }
  publisher.publish_feed_gap();
}

}  // namespace

int main(int argc, char** argv) try {
  if (argc < 4) throw std::invalid_argument("usage: clients_writer CONFIG RATE UPDATE_COUNT SYMBOL...");
  const std::uint64_t update_count = std::stoull(argv[3]);
  const std::vector<std::uint32_t> ids = draw_instrument_ids(kIdCycleLength);
  Publisher publisher({.config_path = argv[1]});
  define_instruments(publisher);
  std::cout << "defined\n" << std::flush;
  for (pollfd input{STDIN_FILENO, POLLIN, 0}; poll(&input, 1, 0) == 0;) publisher.publish_heartbeat(get_time_ns());
  publish_quotes(publisher, ids, std::stod(argv[2]), update_count);

  std::vector<bool> is_subscribed(kInstrumentCount, argc == 4);
  for (int index = 4; index < argc; ++index) is_subscribed.at(std::stoul(argv[index])) = true;
  std::uint64_t subscribed_count = 0;
  for (std::uint64_t index = 0; index < update_count; ++index)
    subscribed_count += is_subscribed[ids[index % kIdCycleLength]];
  std::cout << "subscribed_count=" << subscribed_count << '\n';
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 1;
}
