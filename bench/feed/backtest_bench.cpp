// The rate of a backtest, through the public API, for a handler that reads each update and for one that also asks for
// each update's fresh quote. Usage: backtest_bench FILE...

#include <fmt/format.h>

#include <exception>

#include "furlong/backtest.hpp"

namespace furlong {
namespace {

struct SummingHandler {
  const Subscriber& subscriber;
  bool queries_quotes;
  std::uint64_t sum = 0;

  void on_update(const Update& update, const Delivery& delivery) {
    sum += update.payload_words[0];
    if (queries_quotes) sum += subscriber.get_fresh_quote(delivery.instrument).value_or(Quote{}).bid_size;
  }
};

void measure_rate(const BacktestOptions& options, bool queries_quotes) {
  const std::int64_t start_ns = get_time_ns();
  Backtest backtest(options);
  SummingHandler handler{backtest.get_subscriber(), queries_quotes};
  const std::size_t update_count = backtest.run_to_end(handler);
  fmt::print("queries_quotes={} update_count={} sum={} rate={:.1f}M/s\n", queries_quotes, update_count, handler.sum,
             1e3 * static_cast<double>(update_count) / static_cast<double>(get_time_ns() - start_ns));
}

}  // namespace
}  // namespace furlong

int main(int argc, char** argv) try {
  for (const bool queries_quotes : {false, true})
    furlong::measure_rate({.paths = {argv + 1, argv + argc}}, queries_quotes);
} catch (const std::exception& error) {
  fmt::print(stderr, "{}\n", error.what());
  return 1;
}
