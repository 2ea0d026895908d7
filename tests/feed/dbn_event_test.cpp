// DBN ends events for each instrument, and some schemas omit the record that does.

#include "feed/dbn_builder.hpp"
#include "feed/files/dbn_event_assembler.hpp"
#include "feed/trace_helpers.hpp"

namespace furlong {
namespace {

using testing::ElementsAre;
constexpr std::int64_t kTimeNs = DbnBuilder::kTimeNs;

class DbnEvent : public testing::Test {
 protected:
  // The times count from kTimeNs.
  void add_book(char action, Price bid, std::int64_t event_time_ns, std::int64_t receive_time_ns) {
    builder_.add_book(1, action, {bid, 5}, {bid, 200, 1, 1}, action == 'T' ? 0 : 0x80);
    builder_.put_value(8, kTimeNs + event_time_ns).put_value(32, kTimeNs + receive_time_ns);
  }
  static void add_order(DbnBuilder& builder, char action, Price price, std::uint8_t flags, std::int64_t time_ns) {
    builder.add_record(0xA0, 56, 1, kTimeNs + time_ns).put_value(16, price).put_value(24, price).put_value(32, 5U);
    builder.put_value(36, flags).put_value(38, action).put_value(39, 'B').put_value(40, kTimeNs + time_ns);
  }
  static std::vector<std::int64_t> list_event_times(const TraceBlock& block) {
    std::vector<std::int64_t> times_ns;
    for (std::size_t index = 0; index < block.updates.size(); ++index) {
      const Update& update = block.updates[index];
      if (update.kind != UpdateKind::kDefinition && !detail::continues_event(update))
        times_ns.push_back(block.times_ns[index]);
    }
    return times_ns;
  }

  DbnBuilder builder_{3, {}};
  TemporaryDirectory directory_;
};

TEST_F(DbnEvent, TradeWithoutALastRecordPlaysAtItsOwnTime) {
  for (const std::int64_t time_ns : {std::int64_t{0}, kMillisecondNs, 5 * kSecondNs})
    add_book('T', 100, time_ns, time_ns);
  EXPECT_THAT(list_event_times(decode_bytes(builder_.get_bytes())), ElementsAre(0, kMillisecondNs, 5 * kSecondNs));
}

TEST_F(DbnEvent, EventEndsAtItsDurationLimit) {
  for (const std::int64_t time_ns : {std::int64_t{0}, DbnEventAssembler::kMaxEventDurationNs, 5 * kSecondNs})
    add_book('T', 100, 0, time_ns);
  EXPECT_THAT(list_event_times(decode_bytes(builder_.get_bytes())),
              ElementsAre(DbnEventAssembler::kMaxEventDurationNs, 5 * kSecondNs));
}

TEST_F(DbnEvent, StatusOfItsInstrumentDoesNotEndIt) {
  add_book('T', 100, 0, 0);
  builder_.add_status(1, 7, 'Y').put_value(8, kTimeNs + 1).put_value(16, kTimeNs + 1);
  add_book('C', 99, 0, 2);
  const TraceBlock block = decode_bytes(builder_.get_bytes());
  EXPECT_THAT(list_event_times(block), ElementsAre(2));
  EXPECT_EQ(compute_state(block.updates).at("1").status, TradingStatus::kTrading);
}

TEST_F(DbnEvent, SkippedRecordsLeaveNoPartOfItValid) {
  add_book('T', 100, 0, 0);
  builder_.add_trade(2, {1, 1}, kTimeNs + 1).add_record(0x15, 320, 0).put_value(318, '\7');
  const std::vector<Update> updates = decode_bytes(builder_.get_bytes()).updates;
  const auto trade = std::ranges::find(updates, UpdateKind::kTrade, &Update::kind);
  const auto event_end = std::find_if_not(trade, updates.end(), detail::continues_event);
  ASSERT_NE(event_end, updates.end());
  EXPECT_EQ(compute_state({updates.begin(), event_end + 1}).at("1").valid_fields, 0);
}

TEST_F(DbnEvent, OrdersEndItOnlyWithTheirFlag) {
  add_order(builder_, 'R', 0, 0, 0);
  add_order(builder_, 'A', 100, 0x80, 0);
  add_order(builder_, 'T', 100, 0, 1);
  add_order(builder_, 'F', 100, 0, 2);
  add_order(builder_, 'C', 100, 0x80, 3);
  EXPECT_THAT(list_event_times(decode_trace(open_bytes(builder_.get_bytes(), {.book_depth = 2}))), ElementsAre(0, 3));
}

TEST_F(DbnEvent, WithSeveralSourceTimesIsWholeInItsCsv) {
  add_order(builder_, 'R', 0, 0, 0);
  add_order(builder_, 'A', 100, 0x80, 0);
  add_order(builder_, 'T', 100, 0, 1);
  add_order(builder_, 'C', 100, 0x80, 3);
  const TraceBlock expected = decode_trace(open_bytes(builder_.get_bytes(), {.book_depth = 2}));
  const TraceBlock actual = decode_trace(open_bytes(encode_trace(expected, write_csv_feed), {.book_depth = 2}));
  EXPECT_EQ(actual.times_ns, expected.times_ns);
  EXPECT_EQ(actual.updates, expected.updates);
}

TEST_F(DbnEvent, BookBeforeATradeDoesNotReplaceTheLaterOneOfItsOrders) {
  DbnBuilder orders(3, {});
  add_order(orders, 'R', 0, 0, 0);
  add_order(orders, 'A', 99, 0, 0);
  add_order(orders, 'A', 100, 0x80, 0);
  add_order(orders, 'T', 100, 0, 1);
  add_order(orders, 'C', 100, 0x80, 1);
  add_book('T', 100, 1, 1);
  std::vector paths{directory_.write_file("mbo", orders.get_bytes()),
                    directory_.write_file("tbbo", builder_.get_bytes())};
  for (int count = 0; count < 2; ++count, std::ranges::reverse(paths)) {
    const InstrumentState state = compute_state(decode_paths(paths, {.book_depth = 2}).updates).at("1");
    EXPECT_EQ(state.quote.bid_price, 99) << paths.front();
    EXPECT_EQ(state.volume, 5U) << paths.front();
  }
}

}  // namespace
}  // namespace furlong
