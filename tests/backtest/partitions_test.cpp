#include "backtest/event_log.hpp"
#include "feed/files/block_writer.hpp"
#include "feed/trace_helpers.hpp"

namespace furlong {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::ThrowsMessage;

class PartitionedBacktest : public testing::Test {
 protected:
  // It has one symbol, and a quote at each of times_ms, whose bid is that time.
  void write_file(const std::string& name, std::string_view symbol, std::int64_t start_ms,
                  const std::vector<std::int64_t>& times_ms) const {
    TraceBlock block;
    block.append(0, make_definition(0, 0, make_symbol(symbol)));
    for (const std::int64_t time_ms : times_ms)
      block.append((time_ms - start_ms) * kMillisecondNs, make_quote(0, 0, {time_ms, time_ms + 1, 1, 1}));
    OutputFile output(directory_.get_path(name), WriteMode::kAtomic, false);
    BlockWriter writer(kBinaryFeedMagic, start_ms * kMillisecondNs);
    writer.begin_file(output);
    writer.append_block(block.get_buffer());
    writer.finish_file();
    output.commit();
  }
  [[nodiscard]] BacktestOptions make_options(std::vector<std::string> boundaries = {"H", "P"}) const {
    return {.paths = {directory_.get_path("day")}, .partition_boundaries = std::move(boundaries)};
  }

  TemporaryDirectory directory_;
};

TEST_F(PartitionedBacktest, UpdatesAreInTheOrderOfTimeAndSeeTheOtherPartitionsFresh) {
  write_file("day+0", "BAC", 0, {10, 5000, 9000});
  write_file("day+2.000001", "XOM", 0, {20, 7000, 9000});
  Backtest backtest(make_options(), {.symbols = {"XOM", "BAC"}});
  EXPECT_THAT(EventLog(backtest).collect_events(),
              ElementsAre("0 snapshot of 0", "0 snapshot of 0", "0 live", "10 quote", "20 quote bid=20",
                          "5000 quote bid=20", "7000 quote bid=7000", "9000 quote bid=7000", "9000 quote bid=9000"));
}

TEST_F(PartitionedBacktest, PartitionIsStaleBeforeAndAfterItsFiles) {
  write_file("day+0", "BAC", 0, {10, 300});
  write_file("day+2", "XOM", 100, {110, 200});
  Backtest backtest(make_options(), {.symbols = {"XOM", "BAC"}});
  EXPECT_THAT(EventLog(backtest).collect_events(),
              ElementsAre("0 snapshot of 0", "10 quote", "100 snapshot of 0", "100 live", "110 quote bid=110",
                          "200 quote bid=200", "300 stale", "300 quote"));
}

TEST_F(PartitionedBacktest, PartitionCanBeAddedAndOneWithoutFilesIsBlind) {
  write_file("day+0", "BAC", 0, {10, 3000});
  write_file("day+2", "XOM", 0, {20, 3000});
  Backtest backtest(make_options(), {.symbols = {"BAC"}});
  Subscriber& subscriber = backtest.get_subscriber();
  EventLog log(backtest);
  while (subscriber.get_time_ns() < 50 * kMillisecondNs && backtest.advance_clock(kMillisecondNs)) subscriber.poll(log);
  const InstrumentHandle xom = subscriber.subscribe("XOM");
  subscriber.subscribe("IBM");
  EXPECT_THAT(log.collect_events(), testing::IsSupersetOf({"50 snapshot of 1 bid=10", "1030 blind"}));
  EXPECT_EQ(subscriber.get_fresh_quote(xom).value_or(Quote{}).bid_price, 3000);
}

TEST_F(PartitionedBacktest, WrongRuleAndMissingFilesAreErrors) {
  EXPECT_THAT([&] { Backtest backtest(make_options()); }, ThrowsMessage<std::runtime_error>(HasSubstr("PATH+INDEX")));
  write_file("day+0", "BAC", 0, {10});
  Backtest backtest(make_options({"B"}));
  EXPECT_THAT([&] { EventLog(backtest).collect_events(); },
              ThrowsMessage<std::runtime_error>(HasSubstr("partition 0 have a symbol of partition 1")));
}

}  // namespace
}  // namespace furlong
