// The C++ readers of run.py, with the same protocol as reader.c. With the interface "prefix", each addition is a prefix
// of 111 symbols.
// Usage: clients_cpp_reader update|change|subscribe|prefix DIRECTORY LAST_SEQUENCE SYMBOL...

#include <iostream>

#include "furlong/subscriber.hpp"

namespace {

using namespace furlong;

struct Result {
  static constexpr std::uint64_t kSampleInterval = 61;

  std::size_t symbol_count = 0;
  std::uint64_t callback_count = 0;
  std::uint64_t update_count = 0;
  std::uint64_t wrong_count = 0;
  std::uint64_t gap_count = 0;
  std::int64_t addition_start_ns = 0;  // 0 unless an addition awaits its snapshot.
  bool times_additions = false;
  std::vector<std::int64_t> latencies_ns;

  void check_quote(const Quote& quote, std::int64_t scheduled_ns, std::uint64_t sequence) {
    if (static_cast<std::uint64_t>(quote.bid_price) != sequence) ++wrong_count;
    if (!times_additions && callback_count++ % kSampleInterval == 0)
      latencies_ns.push_back(get_time_ns() - scheduled_ns);
  }
  void on_update(const Update& update, const Delivery& delivery) {
    if (!times_additions || delivery.instrument.index < symbol_count) ++update_count;
    check_quote(update.quote, update.source_time_ns, delivery.sequence);
  }
  void on_change(const InstrumentState& state, const Change& change) {
    update_count += change.update_count;
    if (state.has_valid(kQuoteValid)) check_quote(state.quote, state.quote_time_ns, change.sequence);
  }
  void on_gap(const Gap& gap) { gap_count += gap.cause != GapCause::kFeedGap ? 1 : 0; }
  void on_snapshot(const Snapshot& /*snapshot*/) {
    if (addition_start_ns != 0) latencies_ns.push_back(get_time_ns() - std::exchange(addition_start_ns, 0));
  }
};

}  // namespace

int main(int argc, char** argv) try {
  if (argc < 4) throw std::invalid_argument("usage: clients_cpp_reader INTERFACE DIRECTORY LAST_SEQUENCE SYMBOL...");
  const std::string interface = argv[1];
  const std::uint64_t last_sequence = std::stoull(argv[3]);
  const std::vector<std::string> symbols(argv + 4, argv + argc);
  Subscriber subscriber(
      {.stream = "clients", .symbols = symbols, .directory = argv[2], .conflate = interface == "change"});
  const bool is_prefix = interface == "prefix";
  Result result{.symbol_count = symbols.size(), .times_additions = is_prefix || interface == "subscribe"};
  result.latencies_ns.reserve(std::size_t{1} << 22U);
  while (subscriber.get_status() != Status::kLive || subscriber.get_pending_change_count() != 0)
    subscriber.poll(result);
  std::cout << "live\n" << std::flush;

  std::string text = "none";
  for (std::int64_t next_addition_ns = 0;
       subscriber.get_sequence() < last_sequence || subscriber.get_pending_change_count() != 0;) {
    if (result.times_additions && result.addition_start_ns == 0 && get_time_ns() >= next_addition_ns) {
      result.addition_start_ns = get_time_ns();
      next_addition_ns = result.addition_start_ns + kMillisecondNs;
      is_prefix ? subscriber.unsubscribe_prefix(text) : subscriber.unsubscribe(text);
      const std::size_t index = result.latencies_ns.size();
      text = std::to_string(is_prefix ? 100 + index % 300 : 20 * (index % 2000));
      is_prefix ? subscriber.subscribe_prefix(text) : static_cast<void>(subscriber.subscribe(text));
    }
    subscriber.wait();
    subscriber.poll(result);
  }
  std::cout << result.update_count << ' ' << result.wrong_count << ' ' << result.gap_count << '\n';
  for (const std::int64_t latency_ns : result.latencies_ns) std::cout << latency_ns << '\n';
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 1;
}
