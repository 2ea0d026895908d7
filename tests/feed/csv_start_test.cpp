// The time at which the CSV of a recording, or of a range of one, starts and plays its restatements.

#include "feed/files/csv_file.hpp"
#include "feed/files/trace_filters.hpp"
#include "feed/trace_helpers.hpp"

namespace furlong {
namespace {

constexpr std::string_view kHeader = "time_s,symbol,kind,bid_price,status,invalid_fields,update_flags,price,size\n";

std::int64_t read_start_time_ns(const std::string& rows) {
  return open_bytes(std::string(kHeader) + rows, {})->get_start_time_ns();
}

Update make_refresh(Update update) {
  update.flags |= kRefreshFlag;
  return update;
}

std::int64_t read_range_start_time_ns(const TraceBlock& recording, std::int64_t begin_ns) {
  auto range = select_time_range(std::make_unique<BufferedTrace>(recording), begin_ns, 100 * kSecondNs);
  const std::string text = export_csv(std::move(range));
  EXPECT_EQ(decode_bytes(text).updates.back(), recording.updates.back());
  return open_bytes(text, {})->get_start_time_ns();
}

// Release 0.3 had no scheduled_time_ns, and gave the first definition the time of the range's begin.
TEST(CsvStart, RangeOfAnEarlierReleaseStartsAtItsFirstDefinition) {
  const std::string state = "60,A,definition,,,0,2,,\n30,A,status,,halted,,2,,\n1,A,quote,1,,,3,,\n";
  for (const char* rows : {"", "90,A,status,,trading,,,,\n", "62,A,invalidation,,,4,,,\n", "62,A,quote,2,,,3,,\n"}) {
    const auto range = open_bytes(std::string(kHeader) + state + rows, {});
    EXPECT_EQ(range->get_start_time_ns(), 60 * kSecondNs) << rows;
    EXPECT_EQ(read_all(*range).times_ns.back() != 0, *rows != 0) << rows;
  }
  EXPECT_EQ(read_start_time_ns("0,,feed_gap,,,,,,\n" + state + "90,A,quote,2,,,,,\n"), 60 * kSecondNs);
}

TEST(CsvStart, DefinitionOfARefreshCycleStatesNoStart) {
  EXPECT_EQ(
      read_start_time_ns("1,A,definition,,,0,2,,\n1,A,status,,halted,,2,,\n1,A,quote,1,,,3,,\n3600,A,quote,2,,,,,\n"),
      3600 * kSecondNs);
}

TEST(CsvStart, RestatementOfAFieldThatTheStateLacksIsNoChange) {
  EXPECT_EQ(read_start_time_ns("0,,feed_gap,,,,,,\n0,A,definition,,,0,3,,\n1,A,invalidation,,,1,,,\n"
                               "1,A,definition,,,0,2,,\n1,A,quote,1,,,2,,\n2,A,trade,,,,3,1,1\n"
                               "3600,A,quote,2,,,,,\n"),
            3600 * kSecondNs);
}

TEST(CsvStart, RangeThatBeginsWithARefreshStartsAtItsBeginWhateverTheSourceClockIs) {
  for (const bool has_gap : {false, true}) {
    for (const std::int64_t offset_ns : {std::int64_t{0}, 3600 * kSecondNs}) {
      const Update quote = make_quote(0, offset_ns + kSecondNs, {1, 2, 1, 1});
      const Update trade = make_trade(0, offset_ns + 2 * kSecondNs, {1, 1});
      const Update definition = make_definition(0, quote.source_time_ns, make_symbol("A"));
      TraceBlock recording;
      recording.append(0, make_definition(0, offset_ns, make_symbol("A")));
      recording.append(kSecondNs, quote);
      recording.append(2 * kSecondNs, trade);
      if (has_gap) recording.append(9 * kSecondNs, make_feed_gap(0));
      for (const Update& update : {definition, quote, trade}) recording.append(12 * kSecondNs, make_refresh(update));
      recording.append(50 * kSecondNs, make_quote(0, offset_ns + 50 * kSecondNs, {3, 4, 1, 1}));
      EXPECT_EQ(read_range_start_time_ns(recording, 10 * kSecondNs), 10 * kSecondNs) << has_gap;
    }
  }
}

TEST(CsvStart, DefinitionOnAnotherClockThanItsQuotesHasNoRow) {
  TraceBlock recording;
  for (const std::uint32_t id : {0U, 1U}) {
    recording.append(0, make_definition(id, 900 * kSecondNs, make_symbol(id == 0 ? "A" : "B")));
    for (const Price bid : {1, 2}) recording.append(0, make_quote(id, (2 * id + bid) * kSecondNs, {bid, 3, 1, 1}));
  }
  const auto trace = open_bytes(encode_trace(recording, write_csv_feed), {});
  EXPECT_EQ(trace->get_start_time_ns(), kSecondNs);
  EXPECT_EQ(compute_state(read_all(*trace).updates).at("B").quote.bid_price, 2);
}

TEST(CsvSchedule, StatusThatWasLostAndRestatedDoesNotPlayEarly) {
  const Update definition = make_definition(0, kSecondNs, make_symbol("A"));
  const Update quote = make_quote(0, kSecondNs, {1, 2, 1, 1});
  TraceBlock recording;
  for (const Update& update : {definition, make_status(0, kSecondNs, TradingStatus::kTrading), quote})
    recording.append(0, update);
  for (const Update& update : {make_feed_gap(0), make_refresh(definition),
                               make_refresh(make_status(0, kSecondNs, TradingStatus::kHalted)), make_refresh(quote)})
    recording.append(30 * kSecondNs, update);
  recording.append(50 * kSecondNs, make_quote(0, 51 * kSecondNs, {3, 4, 1, 1}));
  const std::string text = export_csv(std::make_unique<BufferedTrace>(recording));
  const auto read_state = [&](std::int64_t end_time_ns) {
    return compute_state(read_all(*open_bytes(text, {.end_time = FileTime{end_time_ns}})).updates).at("A");
  };
  for (const auto& [end_time_ns, status] :
       {std::pair(30 * kSecondNs, TradingStatus::kTrading), std::pair(30 * kSecondNs + 1, TradingStatus::kHalted)}) {
    EXPECT_TRUE(read_state(end_time_ns).has_valid(kStatusValid));
    EXPECT_EQ(read_state(end_time_ns).status, status);
  }
}

TEST(CsvSchedule, ScheduledTimesMustBeSortedAndExact) {
  const std::string first_rows = "time_s,symbol,bid_price,scheduled_time_ns\n900,A,1,20\n";
  EXPECT_THAT(decode_bytes(first_rows + "5,A,2,25\n").times_ns, testing::ElementsAre(0, 0, 5));
  EXPECT_THAT([&] { decode_bytes(first_rows + "901,A,2,19\n"); }, throws_error("sort the rows by scheduled_time_ns"));
  for (const char* time : {"1.7E+18", ""})
    EXPECT_THAT([&] { decode_bytes(first_rows + "901,A,2," + time + "\n"); }, throws_error("expected an integer"));
}

}  // namespace
}  // namespace furlong
