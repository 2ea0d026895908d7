#include <malloc.h>

#include "feed/dbn_builder.hpp"
#include "feed/trace_helpers.hpp"

namespace furlong {
namespace {

using testing::ElementsAre;
using testing::Key;
constexpr std::int64_t kTimeNs = DbnBuilder::kTimeNs;
constexpr std::int64_t kDayNs = 86'400 * kSecondNs;

MarketState merge_files(const std::vector<std::string>& contents, const FileOptions& options = {}) {
  const TemporaryDirectory directory;
  std::vector<std::string> paths;
  paths.reserve(contents.size());
  for (const std::string& bytes : contents) paths.push_back(directory.write_file(std::to_string(paths.size()), bytes));
  return compute_state(decode_paths(paths, options).updates);
}

TEST(DbnMerge, CountsATradeOnceInAnyCombinationOfSchemasButKeepsEqualFills) {
  DbnBuilder books(3, {});
  const std::string tbbo = books.add_book(1, 'T', {2, 5}, {1, 2}).add_book(1, 'T', {2, 5}, {1, 2}).get_bytes();
  const std::string mbp = books.add_book(1, 'C', {}, {1, 3}).get_bytes();
  const std::string mixed = books.add_trade(1, {2, 5}).add_trade(1, {2, 5}).get_bytes();
  const std::string trades = DbnBuilder(2, {}).add_trade(1, {2, 5}).add_trade(1, {2, 5}).get_bytes();
  const std::vector<std::vector<std::string>> cases{{mbp},       {mbp, trades},       {trades, mbp},
                                                    {mbp, tbbo}, {trades, tbbo, mbp}, {mbp, compress_zstd(mbp)},
                                                    {mixed},     {mbp + trades}};
  for (const auto& contents : cases) {
    const InstrumentState state = merge_files(contents).at("1");
    EXPECT_EQ(state.volume, 10U) << &contents - cases.data();
    EXPECT_EQ(state.quote.ask_price, 3) << &contents - cases.data();
  }
  EXPECT_EQ(merge_files({trades, tbbo}).at("1").quote.ask_price, 2);
  const std::string other_venue = DbnBuilder(3, {}).add_trade(1, {2, 5}).put_publisher(2).get_bytes();
  EXPECT_EQ(merge_files({trades, other_venue}).at("1").volume, 15U);
}

TEST(DbnMerge, ReadsJoinedFilesUnlessTheyOverlap) {
  const std::string first = DbnBuilder(1, {{"A", 20201228, 20201229, "1"}}).add_trade(1, {1, 1}).get_bytes();
  const std::string second =
      DbnBuilder(3, {{"B", 20201228, 20201229, "1"}}).add_trade(1, {1, 10}, kTimeNs + 1).get_bytes();
  for (const std::string& joined : {first + second, compress_zstd(first) + compress_zstd(second)}) {
    EXPECT_EQ(merge_files({joined}).at("A").volume, 1U);
    EXPECT_EQ(merge_files({joined}).at("B").volume, 10U);
  }
  EXPECT_THAT([&] { merge_files({second + first}); }, throws_error("name them as separate inputs"));
}

TEST(DbnMerge, TakesSymbolsFromAnotherFilesDefinitionsOfTheSameDayAndDataset) {
  const std::string definitions = DbnBuilder(3, {}).add_definition(7, "A").get_bytes();
  DbnBuilder trades(3, {});
  trades.add_trade(7, {1, 1}, kTimeNs - 1).add_trade(7, {1, 10}).add_trade(7, {1, 100}, kTimeNs + kDayNs);
  std::vector<std::string> warnings;
  const MarketState state = merge_files({trades.get_bytes(), definitions}, collect_warnings(warnings));
  ASSERT_THAT(state, ElementsAre(Key("7"), Key("A")));
  EXPECT_EQ(state.at("A").volume, 11U);
  EXPECT_THAT(warnings, ElementsAre(testing::HasSubstr("instrument_id=7 has no symbol mapping")));
  const std::string other_dataset = DbnBuilder(3, {}).put_value(8, 'X').add_trade(7, {1, 1}).get_bytes();
  EXPECT_EQ(merge_files({definitions, other_dataset}).at("A").volume, 0U);
}

TEST(DbnMerge, VenueKeepsSupplyingTheStatusOfAConsolidatedBook) {
  DbnBuilder builder(3, {});
  builder.add_status(1, 7, 'Y').add_book(1, 'A', {}, {1, 9}).add_book(1, 'A', {}, {2, 8}).put_publisher(95);
  const MarketState state = merge_files({builder.add_status(1, 8, 'N').get_bytes()});
  EXPECT_EQ(state.at("1").status, TradingStatus::kHalted);
  EXPECT_EQ(state.at("1@1").status, TradingStatus::kHalted);
}

TEST(DbnMerge, StatusOfAnotherVenueDoesNotTakeTheSymbolFromTheOnlyBook) {
  DbnBuilder builder(3, {});
  builder.add_status(1, 7, 'Y').put_publisher(9).add_status(1, 8, 'N').add_book(1, 'A', {}, {1, 9});
  const InstrumentState state = merge_files({builder.get_bytes()}).at("1");
  EXPECT_EQ(state.quote.bid_price, 1);
  EXPECT_EQ(state.status, TradingStatus::kHalted);
}

TEST(DbnMerge, VenueThatGetsTheSymbolLeavesNothingValidUnderItsSuffix) {
  DbnBuilder builder(3, {});
  builder.add_status(1, 7, 'Y').add_status(1, 7, 'Y').put_publisher(9).add_book(1, 'A', {}, {1, 9}).put_publisher(9);
  const MarketState state = merge_files({builder.add_status(1, 8, 'N').put_publisher(9).get_bytes()});
  EXPECT_EQ(state.at("1").status, TradingStatus::kHalted);
  EXPECT_FALSE(state.at("1@9").has_valid(kStatusValid));
}

TEST(DbnMerge, ConsolidatedBookTakesTheStatusThatAnotherVenuesBookHadExcluded) {
  DbnBuilder builder(3, {});
  builder.add_book(1, 'A', {}, {1, 9}).add_status(1, 7, 'Y').put_publisher(9);
  builder.add_book(1, 'A', {}, {2, 8}).put_publisher(95);
  EXPECT_EQ(merge_files({builder.get_bytes()}).at("1").status, TradingStatus::kTrading);
  const MarketState state = merge_files({builder.add_status(1, 8, 'N').put_publisher(9).get_bytes()});
  EXPECT_EQ(state.at("1").status, TradingStatus::kHalted);
  EXPECT_FALSE(state.at("1@9").has_valid(kStatusValid));
}

TEST(DbnMerge, ImbalanceThatMovesToTheSymbolIsInvalidUnderTheSuffix) {
  DbnBuilder builder(3, {});
  const auto add_imbalance = [&] { builder.add_record(0x14, 112, 1).put_value(16, kTimeNs).put_publisher(9); };
  builder.add_book(1, 'A', {}, {1, 9});
  add_imbalance();
  builder.add_book(1, 'A', {}, {2, 8}).put_publisher(95);
  EXPECT_TRUE(merge_files({builder.get_bytes()}, {.user_kind_count = 11}).at("1@9").has_valid(kUserValuesValid));
  add_imbalance();
  EXPECT_FALSE(merge_files({builder.get_bytes()}, {.user_kind_count = 11}).at("1@9").has_valid(kUserValuesValid));
}

TEST(DbnMerge, SecondConsolidatedBookGetsASuffix) {
  DbnBuilder builder(3, {});
  builder.add_book(1, 'A', {}, {1, 9}).put_publisher(93).add_book(1, 'A', {}, {2, 8}).put_publisher(95);
  const MarketState state = merge_files({builder.get_bytes()});
  ASSERT_THAT(state, ElementsAre(Key("1"), Key("1@95")));
  EXPECT_EQ(state.at("1").quote.bid_price, 1);
}

TEST(DbnMerge, ConsolidatedTradesOfEveryVenueBelongToTheOneBook) {
  for (const std::uint8_t record_type : {0xB1, 0xC2}) {
    DbnBuilder builder(3, {});
    for (const std::uint16_t publisher_id : {22, 30, 35}) {
      builder.add_book(1, publisher_id == 30 ? 'A' : 'T', {5, 10}, {publisher_id, 99});
      builder.put_publisher(publisher_id).put_value(1, record_type);
    }
    const MarketState state = merge_files({std::string(builder.get_bytes()).replace(8, 11, "OPRA.PILLAR")});
    ASSERT_THAT(state, ElementsAre(Key("1")));
    EXPECT_EQ(state.at("1").quote.bid_price, 35);
    EXPECT_EQ(state.at("1").volume, 20U);
  }
}

TEST(DbnMerge, TradesBeforeAVenuesFirstBookMoveToItsSymbol) {
  DbnBuilder builder(3, {});
  builder.add_trade(1, {1, 1}).add_trade(1, {2, 5000}).put_publisher(40);
  builder.add_book(1, 'A', {}, {1, 9}).add_book(1, 'T', {2, 30}, {2, 8}).put_publisher(40);
  const MarketState state = merge_files({builder.get_bytes()});
  EXPECT_EQ(state.at("1").volume, 1U);
  EXPECT_EQ(state.at("1").last_trade, (Trade{1, 1}));
  EXPECT_EQ(state.at("1@40").volume, 5030U);
}

TEST(DbnMerge, EachContinuousSymbolOfAContractHasItsRecords) {
  const DbnBuilder::Mapping calendar{"ES.c.0", 20201228, 20201229, "1"};
  const DbnBuilder::Mapping volume{"ES.v.0", 20201228, 20201229, "1"};
  const auto make_file = [](const std::vector<DbnBuilder::Mapping>& mappings) {
    return DbnBuilder(3, mappings, 3).add_book(1, 'T', {2, 5}, {1, 2}).get_bytes();
  };
  for (MarketState state :
       {merge_files({make_file({calendar, volume})}), merge_files({make_file({calendar}), make_file({volume})})}) {
    for (const char* symbol : {"ES.c.0", "ES.v.0"}) {
      EXPECT_EQ(state[symbol].volume, 5U) << symbol;
      EXPECT_EQ(state[symbol].quote.ask_price, 2) << symbol;
    }
  }
}

TEST(DbnMerge, StatusIsInvalidAfterSkippedRecordsIfTheInputsHaveAnyStatus) {
  for (const bool is_status_first : {true, false}) {
    DbnBuilder builder(3, {});
    if (is_status_first) builder.add_status(2, 7, 'Y');
    builder.add_record(0x15, 320, 0).put_value(318, '\7').add_book(1, 'A', {}, {3, 4});
    if (!is_status_first) builder.add_status(2, 7, 'Y');
    EXPECT_FALSE(merge_files({builder.get_bytes()}).at("1").has_valid(kStatusValid));
    EXPECT_TRUE(merge_files({builder.add_status(1, 7, 'Y').get_bytes()}).at("1").has_valid(kStatusValid));
  }
}

TEST(DbnMerge, SnapshotRecordAddsNoVolume) {
  const std::string first = DbnBuilder(3, {}).add_book(1, 'T', {2, 5}, {1, 2}).get_bytes();
  const std::string second =
      DbnBuilder(3, {}).add_book(1, 'T', {2, 5}, {1, 2}, 0xA8).put_value(32, kTimeNs + kDayNs).get_bytes();
  EXPECT_EQ(merge_files({first, second}).at("1").volume, 5U);
}

// A capture with mixed schemas. Each run is a number of trades, and the number of copies of each.
std::string build_capture(std::initializer_list<std::pair<int, int>> runs) {
  DbnBuilder builder(3, {});
  builder.put_value(24, std::uint16_t{0xFFFF});
  std::uint32_t sequence = 0;
  for (const auto& [trade_count, copy_count] : runs) {
    for (int index = 0; index < trade_count * copy_count; ++index) {
      if (index % copy_count == 0) ++sequence;
      builder.add_book(1, 'T', {2, 1}, {1, 2}).put_value(32, kTimeNs + sequence).put_value(44, sequence);
    }
  }
  return builder.get_bytes();
}

TEST(DbnMerge, CaptureWithEveryTradeTwiceCountsEachOnceButRareEqualFillsCount) {
  EXPECT_EQ(merge_files({build_capture({{20, 2}, {1, 4}})}).at("1").volume, 22U);
  EXPECT_EQ(merge_files({build_capture({{100, 1}, {1, 80}, {100, 1}})}).at("1").volume, 280U);
  EXPECT_EQ(merge_files({build_capture({{2, 1}, {1, 2}})}).at("1").volume, 4U);
  EXPECT_EQ(merge_files({build_capture({{1, 2}, {2, 1}})}).at("1").volume, 4U);
}

TEST(DbnMerge, PairsThatCanBeEqualFillsOrTwoSchemasAreRefused) {
  EXPECT_THAT([] { merge_files({build_capture({{2, 2}})}); }, throws_error("a file of its own"));
  EXPECT_THAT([] { merge_files({build_capture({{2, 2}, {1, 4}})}); }, throws_error("a file of its own"));
  EXPECT_THAT([] { merge_files({build_capture({{100, 1}, {100, 2}})}); }, throws_error("a file of its own"));

  std::array<int, 2> descriptors{};
  ASSERT_EQ(pipe(descriptors.data()), 0);
  const FileDescriptor read_end(descriptors[0]);
  const std::string bytes = build_capture({{20, 2}});
  ASSERT_EQ(write(FileDescriptor(descriptors[1]).get(), bytes.data(), bytes.size()), std::ssize(bytes));
  EXPECT_THAT([&] { decode_paths({"/dev/fd/" + std::to_string(read_end.get())}); }, throws_error("instead of a pipe"));
}

// A capture with mixed schemas. Each run is a number of events and their records. A digit is a fill of that size with
// the bid 100, and 'C' changes the bid to 99.
std::string build_event_capture(std::initializer_list<std::pair<int, std::string_view>> runs,
                                bool has_sequences = true) {
  DbnBuilder builder(3, {});
  builder.put_value(24, std::uint16_t{0xFFFF});
  std::uint32_t sequence = 0;
  for (const auto& [event_count, records] : runs) {
    for (int index = 0; index < event_count; ++index) {
      ++sequence;
      for (const char record : records) {
        const bool is_fill = record != 'C';
        builder.add_book(1, is_fill ? 'T' : 'C', {100, is_fill ? record - std::uint64_t{'0'} : 0},
                         {is_fill ? 100 : 99, 101});
        builder.put_value(32, kTimeNs + sequence).put_value(44, has_sequences ? sequence : 0);
      }
    }
  }
  return builder.get_bytes();
}

TEST(DbnMerge, CaptureWithoutSequencesCountsADoubledTradeOnceButRareEqualFillsCount) {
  EXPECT_EQ(merge_files({build_event_capture({{30, "11"}}, false)}).at("1").volume, 30U);
  EXPECT_EQ(merge_files({build_event_capture({{30, "1"}, {3, "11"}}, false)}).at("1").volume, 36U);
}

TEST(DbnMerge, DoubledStretchIsRefusedWhateverItsSweepsAndItsShare) {
  for (const char* records : {"1212", "1122", "1111"})
    EXPECT_THAT([&] { merge_files({build_event_capture({{60, "12"}, {40, records}})}); }, throws_error("of its own"));
  EXPECT_THAT([] { merge_files({build_event_capture({{39, "1"}, {400, "11"}})}); }, throws_error("of its own"));
}

TEST(DbnMerge, DoubledEqualFillsKeepTheLastBookAndTheLastTradeInEitherOrder) {
  const std::vector<std::tuple<std::string_view, std::uint64_t, std::uint64_t>> cases{
      {"55C55", 10, 5},   {"55C55C", 10, 5},  {"5C555", 10, 5},    {"552C552", 12, 2},
      {"525C525", 12, 5}, {"552255C", 12, 5}, {"5522C5522", 14, 2}};
  for (const auto& [records, volume, last_size] : cases) {
    const InstrumentState state = merge_files({build_event_capture({{30, "11"}, {1, records}})}).at("1");
    EXPECT_EQ(state.quote.bid_price, 99) << records;
    EXPECT_EQ(state.volume, 30 + volume) << records;
    EXPECT_EQ(state.last_trade.size, last_size) << records;
  }
}

TEST(DbnMerge, MemoryDoesNotGrowWithTheNumberOfDoubledTrades) {
  const auto get_heap_bytes = [] { return static_cast<std::int64_t>(mallinfo2().uordblks + mallinfo2().hblkhd); };
  if (get_heap_bytes() == 0) GTEST_SKIP() << "a sanitizer's allocator reports no heap size";
  const auto measure_open_trace_bytes = [&](int event_count) {
    DbnBuilder builder(3, {});
    builder.put_value(24, std::uint16_t{0xFFFF});
    for (int index = 0; index < 2 * event_count; ++index)
      builder.add_book(1, 'T', {100, 1}, {100, 101}).put_value(32, kTimeNs + index / 2 * kSecondNs);
    const TemporaryDirectory directory;
    const std::vector<InputFile> files{{directory.write_file("capture", builder.get_bytes())}};
    const std::int64_t start_bytes = get_heap_bytes();
    TraceCursor cursor(open_files(files, {}));
    EXPECT_TRUE(cursor.has_entry());
    return get_heap_bytes() - start_bytes;
  };
  constexpr int kEventCount = 100'000;
  EXPECT_LT(measure_open_trace_bytes(2 * kEventCount) - measure_open_trace_bytes(kEventCount), kEventCount);
}

TEST(DbnMerge, ErrorRecordHasNoTimeOfItsOwn) {
  for (const int error_index : {0, 2}) {
    DbnBuilder builder(3, {});
    for (int index = 0; index < 10; ++index) {
      if (index == error_index) builder.add_record(0x15, 320, 0, kTimeNs + 3600 * kSecondNs).put_value(318, '\10');
      builder.add_book(1, 'A', {}, {index, 99}).put_value(32, kTimeNs + index * kSecondNs);
    }
    const InstrumentState state =
        merge_files({builder.get_bytes()}, {.end_time = FileTime{5 * kSecondNs, true}}).at("1");
    EXPECT_EQ(state.quote.bid_price, 4) << error_index;
    EXPECT_FALSE(state.has_valid(kVolumeValid)) << error_index;
  }
}

TEST(DbnMerge, RecordFromTheFutureIsRefusedAlsoForAnEarlierRange) {
  DbnBuilder builder(3, {});
  builder.add_trade(1, {1, 1}).add_trade(2, {1, 1}, kTimeNs + 3600 * kSecondNs).add_trade(1, {1, 1}, kTimeNs + 1);
  EXPECT_THAT([&] { merge_files({builder.get_bytes()}); }, throws_error("sort the records"));
  EXPECT_THAT(
      [&] {
        merge_files({builder.get_bytes()}, {.end_time = FileTime{kSecondNs, true}});
      },
      throws_error("sort the records"));
  EXPECT_EQ(merge_files({builder.get_bytes()}, {.csv = {.keep_row_order = true}}).at("1").volume, 2U);
}

TEST(DbnMerge, RefusalOfImbalancesNamesTheOption) {
  EXPECT_THAT([] { merge_files({DbnBuilder(3, {}).add_record(0x14, 112, 1).get_bytes()}); },
              throws_error("--user-kind-count"));
}

}  // namespace
}  // namespace furlong
