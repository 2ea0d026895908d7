// A backtest keeps the feed events of a file whole, whether or not the file marks their ends.

#include "backtest/event_log.hpp"
#include "feed/files/block_writer.hpp"
#include "feed/files/event_ends.hpp"
#include "feed/trace_helpers.hpp"

namespace furlong {
namespace {

using testing::ElementsAre;

Update make_bid(Price bid, std::uint8_t flags, std::int64_t source_time_ns = 0) {
  Update update = make_quote(0, source_time_ns, {bid, bid, 1, 1});
  update.flags = flags;
  return update;
}

class BacktestEvent : public testing::Test {
 protected:
  BacktestEvent() { block.append(0, make_definition(0, 0, make_symbol("A"))); }

  Backtest open_backtest() {
    return Backtest({.paths = {directory.write_file("feed", encode_trace(block, write_binary_feed))}});
  }
  std::vector<std::string> collect_quotes() {
    Backtest backtest = open_backtest();
    std::vector<std::string> events = EventLog(backtest).collect_events();
    std::erase_if(events, [](const std::string& event) { return event.find("quote") == std::string::npos; });
    return events;
  }

  TemporaryDirectory directory;
  TraceBlock block;
};

TEST_F(BacktestEvent, UnflaggedEventEndsWhenBothTimesAdvanceOrTheFileEnds) {
  block.append(kMillisecondNs, make_bid(1, 0));
  block.append(kMillisecondNs, make_bid(2, 0));
  block.append(2 * kMillisecondNs, make_bid(3, 0, 7));
  block.append(2 * kMillisecondNs + 1, make_bid(4, 0, 7));
  block.append(3 * kMillisecondNs, make_bid(5, 0, 8));
  EXPECT_THAT(collect_quotes(),
              ElementsAre("1 quote bid=2", "1 quote bid=2", "2 quote bid=4", "2 quote bid=4", "3 quote bid=5"));
}

TEST_F(BacktestEvent, EventThatAFeedGapCutsIsNotFresh) {
  block.append(kMillisecondNs, make_bid(1, 0));
  block.append(2 * kMillisecondNs, make_feed_gap(0));
  EXPECT_THAT(collect_quotes(), ElementsAre(testing::EndsWith("old quote")));
}

TEST_F(BacktestEvent, NoBufferOrDefinitionSplitsAnEvent) {
  std::vector<std::string> expected;
  for (Price bid = 1; bid <= 3000; ++bid) {
    for (Price part = 0; part < bid % 13; ++part) block.append(bid * kMillisecondNs, make_bid(-1, 0));
    Update definition = make_definition(0, 0, make_symbol("A"));
    definition.flags = 0;
    if (bid % 7 == 0) block.append(bid * kMillisecondNs, definition);
    block.append(bid * kMillisecondNs, make_bid(bid, bid % 2 == 0 ? kEndOfEventFlag : 0));
    expected.insert(expected.end(), bid % 13 + 1, fmt::format("{0} quote bid={0}", bid));
  }
  EXPECT_EQ(collect_quotes(), expected);
}

TEST_F(BacktestEvent, SpanHasTheUpdatesOfOneTime) {
  for (Price bid = 0; bid < 300; ++bid)
    block.append((1 + bid / 3) * kSecondNs, make_bid(bid, bid % 3 == 0 ? 0 : kEndOfEventFlag));
  struct SpanChecker {
    void on_updates(const UpdateSpan& span) {
      EXPECT_TRUE(span.is_fresh());
      EXPECT_EQ(span.updates.front().origin_time_ns, span.updates.back().origin_time_ns);
    }
  };
  EXPECT_EQ(open_backtest().run_to_end(SpanChecker()), 301U);
}

TEST(EventEnds, EventThatExceedsTheBufferIsReadWholeWithOneEnd) {
  TraceBlock block;
  for (std::int64_t index = 0; index < 100; ++index) block.append(index / 40, make_bid(index, 0));
  TraceCursor cursor(complete_event_ends(std::make_unique<BufferedTrace>(block)), TraceBuffer::kMinSize);
  std::vector<Price> last_bids;
  for (Price bid = 0; cursor.has_entry(); cursor.advance()) {
    ASSERT_EQ(cursor.get_entry().quote.bid_price, bid++);
    if (cursor.get_entry().flags == kEndOfEventFlag) last_bids.push_back(cursor.get_entry().quote.bid_price);
  }
  EXPECT_THAT(last_bids, ElementsAre(39, 79, 99));
}

}  // namespace
}  // namespace furlong
