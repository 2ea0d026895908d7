#include "backtest/event_log.hpp"
#include "feed/files/block_writer.hpp"
#include "feed/files/recording_output.hpp"
#include "feed/trace_helpers.hpp"

namespace furlong {
namespace {

struct TradeCounter {
  std::size_t trade_count = 0;
  void on_update(const Update& update, const Delivery& /*delivery*/) {
    if (update.kind == UpdateKind::kTrade) ++trade_count;
  }
};

TEST(BacktestDelivery, EveryUpdateBeforeADamagedBlockPrecedesTheError) {
  const TemporaryDirectory directory;
  RecordingOutput output({.path = directory.get_path("day")}, 0);
  for (std::int64_t index = 0; index < 100; ++index) {
    TraceBlock block;
    block.append(index, make_definition(0, 0, make_symbol("A")));
    block.append(index, make_trade(0, 0, {1, 1}));
    output.write_block(block.get_buffer());
  }
  output.finish();
  const std::string bytes = read_file(directory.get_path("day"));
  const std::string path = directory.write_file("day", flip_bit(bytes, 8 * (bytes.size() - sizeof(BlockHeader) - 1)));
  TradeCounter counter;
  EXPECT_THAT([&] { Backtest({.paths = {path}}).run_to_end(counter); }, throws_error("wrong block checksum"));
  EXPECT_EQ(counter.trade_count, 99U);
}

TEST(BacktestDelivery, RestatedDefinitionOfAnotherSymbolSkipsNoUpdate) {
  TraceBlock block;
  for (const char* symbol : {"A", "B"}) {
    Update definition = make_definition(0, 0, make_symbol(symbol));
    definition.flags |= kRefreshFlag;
    block.append(std::ssize(block.updates) * kMillisecondNs, definition);
    for (int index = 0; index < 50; ++index)
      block.append(std::ssize(block.updates) * kMillisecondNs, make_trade(0, 0, {1, 1}));
  }
  const TemporaryDirectory directory;
  TradeCounter counter;
  Backtest({.paths = {directory.write_file("feed", encode_trace(block, write_binary_feed))}}).run_to_end(counter);
  EXPECT_EQ(counter.trade_count, 100U);
}

TEST(BacktestDelivery, GapsTakeNoRecordedTime) {
  ScriptedBacktest script({.symbols = {"IBM"}});
  for (int index = 0; index < 3; ++index) {
    script.begin_gap();
    script.end_gap();
    script.add_trade("IBM", {1, 1});
  }
  TradeCounter counter;
  script.run_to_end(counter);
  EXPECT_EQ(counter.trade_count, 3U);
  EXPECT_EQ(script.get_subscriber().get_time_ns(), 0);
}

}  // namespace
}  // namespace furlong
