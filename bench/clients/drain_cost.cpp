// What a backlog, an empty poll and a query cost each interface, by the number of partitions. The writer and the
// subscriber run in turn.

#include <CLI/CLI.hpp>
#include <algorithm>
#include <iostream>

#include "furlong/furlong.h"
#include "furlong/subscriber.hpp"
#include "market.hpp"

namespace furlong::bench {
namespace {

constexpr std::uint64_t kBacklogCount = Market::kRingSlots / 2;
constexpr int kRoundCount = 15;

struct Totals {
  std::uint64_t update_count = 0;
  std::uint64_t wrong_count = 0;

  void add_update(Price bid_price, std::uint64_t sequence) noexcept {
    ++update_count;
    wrong_count += static_cast<std::uint64_t>(bid_price) != sequence ? 1 : 0;
  }
};
struct UpdateHandler : Totals {
  void on_update(const Update& update, const Delivery& delivery) {
    add_update(update.quote.bid_price, delivery.sequence);
  }
};
struct SpanHandler : Totals {
  void on_updates(const UpdateSpan& span) {
    for (const DeliveredUpdate& entry : span.updates) add_update(entry.update.quote.bid_price, entry.sequence);
  }
};
struct ChangeHandler : Totals {
  void on_change(const InstrumentState& state, const Change& change) {
    if (change.update_count == 0) return;
    add_update(state.quote.bid_price, change.sequence);
    update_count += change.update_count - 1;
  }
};

void write_backlog(Market& market) {
  for (std::uint64_t count = 0; count < kBacklogCount; count += 64) {
    const std::int64_t now_ns = get_time_ns();
    for (int index = 0; index < 64; ++index) market.append_quote(now_ns);
    market.commit();
  }
}

// The median of kRoundCount times of `run`, each after `prepare`.
template <typename Prepare, typename Run>
void print_cost(std::string_view name, std::uint64_t operation_count, Prepare prepare, Run run) {
  std::array<std::int64_t, kRoundCount> durations_ns{};
  for (std::int64_t& duration_ns : durations_ns) {
    prepare();
    const std::int64_t start_ns = get_time_ns();
    run();
    duration_ns = get_time_ns() - start_ns;
  }
  std::ranges::sort(durations_ns);
  fmt::print("{}_ns={:.2f} ", name,
             static_cast<double>(durations_ns[kRoundCount / 2]) / static_cast<double>(operation_count));
}

template <typename Poll>
void measure_drain(std::string_view name, Market& market, Totals& totals, Poll poll) {
  const auto drain_backlog = [&] {
    for (totals.update_count = 0; totals.update_count < kBacklogCount;) poll();
  };
  poll();  // The snapshots.
  print_cost(
      name, kBacklogCount, [&] { write_backlog(market); }, drain_backlog);
  if (totals.wrong_count != 0 || totals.update_count != kBacklogCount)
    throw std::runtime_error(fmt::format("wrong_count={} update_count={}", totals.wrong_count, totals.update_count));
}

template <typename Handler>
void measure_handler(std::string_view name, Market& market, const std::vector<std::string>& prefixes = {}) {
  constexpr std::uint32_t kCallCount = 100'000;
  Subscriber subscriber({.stream = "bench",
                         .directory = market.get_directory(),
                         .replay_until_lapped = true,
                         .prefixes = prefixes,
                         .conflate = std::is_same_v<Handler, ChangeHandler>});
  Handler handler;
  measure_drain(name, market, handler, [&] { subscriber.poll(handler); });
  if (name != "update") return;
  print_cost(
      "empty_poll", kCallCount, [] {},
      [&] {
        for (std::uint32_t count = 0; count < kCallCount; ++count) subscriber.poll(handler);
      });
  std::uint64_t answer_count = 0;
  print_cost(
      "query", kCallCount, [] {},
      [&] {
        for (std::uint32_t count = 0; count < kCallCount; ++count)
          answer_count += subscriber.get_fresh_volume({count % 1000}) ? 1 : 0;
      });
  if (answer_count != std::uint64_t{kCallCount} * kRoundCount) throw std::runtime_error("a query was not fresh");
}

void measure_c_handler(std::string_view name, Market& market, FurlongHandler handler) {
  const std::string directory = market.get_directory();
  const FurlongSubscriberOptions options{
      .stream = "bench", .directory = directory.c_str(), .replay_until_lapped = true};
  FurlongError error;
  const std::unique_ptr<FurlongSubscriber, void (*)(FurlongSubscriber*)> subscriber(
      furlong_subscriber_open(&options, &error), furlong_subscriber_close);
  if (!subscriber) throw std::runtime_error(error.message);
  Totals totals;
  handler.context = &totals;
  measure_drain(name, market, totals, [&] { furlong_subscriber_poll(subscriber.get(), &handler); });
}

void add_c_update(void* context, const FurlongUpdate* update, const FurlongDelivery* delivery) {
  static_cast<Totals*>(context)->add_update(update->quote.bid_price, delivery->sequence);
}
void add_c_span(void* context, const FurlongUpdateSpan* span) {
  for (const FurlongDeliveredUpdate& entry : std::span(span->updates, span->update_count))
    static_cast<Totals*>(context)->add_update(entry.update.quote.bid_price, entry.sequence);
}

}  // namespace
}  // namespace furlong::bench

int main(int argument_count, char** arguments) try {
  using namespace furlong::bench;
  CLI::App app("Prints the nanoseconds for each update of a backlog, each empty poll and each query");
  std::uint32_t instrument_count = 40'000;
  std::uint32_t partition_count = 1;
  bool is_writer_only = false;
  app.option_defaults()->always_capture_default();
  app.add_option("--instruments", instrument_count)->check(CLI::Range(10'000U, furlong::kMaxInstrumentLimit));
  app.add_option("--partitions", partition_count);
  app.add_flag("--write", is_writer_only, "Print the directory, then write a backlog for each line of standard input");
  CLI11_PARSE(app, argument_count, arguments);
  Market market(instrument_count, partition_count, 60 * furlong::kSecondNs);
  if (is_writer_only) {
    std::cout << market.get_directory() << '\n' << std::flush;
    for (std::string line; std::getline(std::cin, line); std::cout << kBacklogCount << '\n' << std::flush)
      write_backlog(market);
    return 0;
  }
  fmt::print("instruments={} partitions={} ", instrument_count, partition_count);
  measure_handler<UpdateHandler>("update", market);
  std::vector<std::string> letters;
  for (char letter = 'A'; letter <= 'Z'; ++letter) letters.push_back({letter});
  measure_handler<UpdateHandler>("prefix_update", market, letters);
  measure_handler<SpanHandler>("span", market);
  measure_handler<ChangeHandler>("change", market);
  measure_c_handler("c_update", market, {.on_update = add_c_update});
  measure_c_handler("c_span", market, {.on_updates = add_c_span});
  fmt::print("\n");
} catch (const std::exception& error) {
  std::fprintf(stderr, "%s: %s\n", arguments[0], error.what());
  return 1;
}
