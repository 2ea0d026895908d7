#include "feed/files/market_table.hpp"
#include "feed/trace_helpers.hpp"

namespace furlong {
namespace {

// A snapshot becomes a feed gap, after which a definition alone makes no status or volume valid.
class FlatTraceAfterASnapshot : public testing::Test {
 protected:
  void SetUp() override {
    append_entry(make_definition(0, 1, make_symbol("A")));
    append_entry(make_quote(0, 1, {1, 2, 3, 4}));
  }

  void append_entry(const Update& entry) {
    table_.apply_entry(entry);
    block_.append(0, entry);
  }

  void append_snapshot() {
    MarketTable(table_).emit_snapshot([this](const Update& entry) { append_entry(entry); });
  }

  std::uint8_t get_valid_fields(const std::string& symbol) {
    return compute_state(decode_trace(std::make_unique<BufferedTrace>(block_)).updates).at(symbol).valid_fields;
  }

  MarketTable table_;
  TraceBlock block_;
};

TEST_F(FlatTraceAfterASnapshot, NewSymbolOfAnIdHasItsDefaultsButAFormerOneHasNone) {
  append_entry(make_status(0, 1, TradingStatus::kHalted));
  append_entry(make_trade(0, 1, {1, 5}));
  append_snapshot();
  append_entry(make_definition(0, 2, make_symbol("B")));
  EXPECT_EQ(get_valid_fields("B"), kInitialFields);
  append_entry(make_definition(1, 3, make_symbol("A")));
  EXPECT_EQ(get_valid_fields("A"), kDefinitionValid);
}

TEST_F(FlatTraceAfterASnapshot, DefaultsOfANewSymbolDoNotEndTheEventOfItsDefinition) {
  append_snapshot();
  for (Update update : {make_trade(0, 2, {2, 4}), make_definition(1, 2, make_symbol("B"))}) {
    continue_event(update);
    append_entry(update);
  }
  append_entry(make_quote(0, 2, {1, 3, 3, 4}));
  const std::vector<Update> updates = decode_trace(std::make_unique<BufferedTrace>(block_)).updates;
  const auto trade = std::ranges::find(updates, UpdateKind::kTrade, &Update::kind);
  EXPECT_EQ(std::find_if_not(trade, updates.end(), detail::continues_event), std::prev(updates.end()));
  EXPECT_EQ(get_valid_fields("B"), kInitialFields);
}

TEST(FlatTrace, UpdatesOfAStalePeriodBeforeAGapAreNeitherFreshNorEarly) {
  TraceBlock block;
  block.append(0, make_definition(0, 1, make_symbol("A")));
  block.append(10, make_freshness_marker(false));
  for (const std::int64_t time_ns : {20, 30}) block.append(time_ns, make_trade(0, time_ns, {1, 1}));
  block.append(40, make_feed_gap(0));
  const TraceBlock output = decode_trace(std::make_unique<BufferedTrace>(block));
  ASSERT_THAT(output.times_ns, testing::ElementsAre(0, 11, 30, 30, 30));
  for (const std::size_t index : {1, 4}) EXPECT_EQ(output.updates[index].kind, UpdateKind::kFeedGap);
  for (const std::size_t index : {2, 3}) EXPECT_TRUE(detail::continues_event(output.updates[index]));
}

// A trade and its quote have one source time, but were received at the times 10 and 12.
class TimeRangeInsideAnEvent : public testing::Test {
 protected:
  TimeRangeInsideAnEvent() {
    Update trade = make_trade(0, 7, {2, 4});
    continue_event(trade);
    block_.append(0, make_definition(0, 1, make_symbol("A")));
    block_.append(0, make_quote(0, 1, {1, 2, 3, 4}));
    block_.append(10, trade);
    block_.append(12, quote_);
    block_.append(20, later_quote_);
  }

  TraceBlock read_range(std::int64_t begin_ns, std::int64_t end_ns) {
    return read_all(*select_time_range(std::make_unique<BufferedTrace>(block_), begin_ns, end_ns));
  }

  TraceBlock block_;
  Update quote_ = make_quote(0, 7, {1, 3, 3, 4});
  Update later_quote_ = make_quote(0, 17, {1, 4, 3, 4});
};

TEST_F(TimeRangeInsideAnEvent, StartsWithAllOfTheEventInItsSnapshot) {
  const std::vector<Update> updates = read_range(11, 30).updates;
  const auto snapshot_end = std::ranges::find(updates, kSnapshotEndMarker, &Update::kind);
  ASSERT_NE(snapshot_end, updates.end());
  EXPECT_THAT(std::vector(snapshot_end + 1, updates.end()), testing::ElementsAre(later_quote_));
  EXPECT_EQ(std::ranges::find(updates, UpdateKind::kQuote, &Update::kind)->quote, quote_.quote);
}

TEST_F(TimeRangeInsideAnEvent, EndsWithAllOfTheEventBeforeItsEndTime) {
  const TraceBlock range = read_range(0, 11);
  EXPECT_EQ(range.updates.back(), quote_);
  EXPECT_EQ(range.times_ns.back(), 10);
}

TEST_F(TimeRangeInsideAnEvent, EndsTheEventWhereTheSourceTimeChanges) {
  ++block_.updates[3].source_time_ns;
  EXPECT_EQ(read_range(0, 11).updates.back().kind, UpdateKind::kTrade);
}

}  // namespace
}  // namespace furlong
