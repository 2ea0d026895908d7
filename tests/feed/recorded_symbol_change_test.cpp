#include "feed/files/market_table.hpp"
#include "feed/recorded_stream.hpp"

namespace furlong {
namespace {

TEST(RecordedSymbolChange, NeedsNoSnapshotAndGivesTheReadersState) {
  for (std::uint64_t seed = 0; seed < 10; ++seed) {
    std::mt19937_64 random(seed);
    RecordedStream stream(seed);
    stream.publish_updates(100);
    stream.record_all();
    for (int step = 0; step < 60; ++step) {
      const Symbol symbol = Symbol::parse(fmt::format("NEW{}", random() % 6)).value_or(Symbol{});
      stream.publish_update(make_definition(random() % 14, 0, symbol));
      if (random() % 30 == 0) stream.publish_feed_gap();
      if (random() % 2 == 0) stream.publish_updates(random() % 20);
      MarketTable table;
      const TraceBlock block = read_all(*open_bytes(stream.record_all()));
      for (const Update& entry : block.updates) table.apply_entry(entry);
      MarketState states;
      for (std::uint32_t id = 0; id < table.get_instrument_count(); ++id) {
        const InstrumentState state = table.get_state(id);
        ASSERT_TRUE(state.is_defined == 0 || states.emplace(state.symbol.get_text(), state).second);
      }
      ASSERT_EQ(describe_valid_fields(states), describe_valid_fields(stream.get_reader_state()))
          << "seed=" << seed << " step=" << step;
    }
    EXPECT_GT(stream.get_totals().gap_count, 20U);
    EXPECT_EQ(stream.get_totals().snapshot_count, 1U);
  }
}

}  // namespace
}  // namespace furlong
