#include "feed/dbn_builder.hpp"
#include "feed/files/csv_file.hpp"
#include "feed/recorded_stream.hpp"
#include "support/expected_failure.hpp"

namespace furlong {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

class CsvIntegrity : public testing::Test {
 protected:
  static constexpr std::string_view kHeader =
      "time_s,symbol,kind,bid_price,status,invalid_fields,update_flags,volume,price,size\n";

  std::unique_ptr<Trace> open_rows(const std::vector<std::string>& contents, std::optional<FileTime> end_time = {}) {
    std::vector<InputFile> files;
    files.reserve(contents.size());
    for (const std::string& rows : contents)
      files.push_back({directory_.write_file(std::to_string(files.size()), std::string(kHeader) + rows)});
    FileOptions options = collect_warnings(warnings_);
    options.end_time = end_time;
    return open_files(files, options);
  }

  MarketState merge_rows(const std::vector<std::string>& contents) {
    return compute_state(decode_trace(open_rows(contents)).updates);
  }

  // The path of a CSV with that range of `rows`.
  std::string cut_range(const std::string& rows, std::int64_t begin_seconds, std::int64_t end_seconds = 100) {
    auto range = open_bytes(std::string(kHeader) + rows, {.begin_time = FileTime{begin_seconds * kSecondNs},
                                                          .end_time = FileTime{end_seconds * kSecondNs}});
    const std::string text = encode_trace(decode_trace(std::move(range)), write_csv_feed);
    return directory_.write_file(fmt::format("range{}", range_count_++), text);
  }

  TemporaryDirectory directory_;
  int range_count_ = 0;
  std::vector<std::string> warnings_;
};

TEST_F(CsvIntegrity, MergeKeepsTheInvalidFieldsOfADefinition) {
  for (const char* other : {"0,B,quote,1,,,,,,\n", "0,A,quote,1,,,,,,\n"}) {
    EXPECT_EQ(merge_rows({other, "1,A,definition,,,18,,,,\n1,A,quote,2,,,,,,\n"}).at("A").valid_fields,
              kDefinitionValid | kQuoteValid);
  }
}

TEST_F(CsvIntegrity, SplitInsideOneTimeKeepsQuotesAndRefusesAnEqualTrade) {
  EXPECT_EQ(merge_rows({"1,A,quote,9,,,,,,\n2,A,quote,1,,,,,,\n", "2,A,quote,2,,,,,,\n2,A,quote,1,,,,,,\n"})
                .at("A")
                .quote.bid_price,
            kPriceScale);
  EXPECT_THAT(
      [&] {
        merge_rows({"1,A,trade,,,,,,1,5\n2,A,trade,,,,,,1,7\n", "2,A,trade,,,,,,1,7\n"});
      },
      throws_error("join them with cat"));
}

TEST_F(CsvIntegrity, FeedGapOfOverlappingExportsCountsOnce) {
  const std::string common = "4,A,quote,1,,,,,,\n5,,feed_gap,,,,,,,\n5,A,status,,trading,,,,,\n6,A,quote,2,,,,,,\n";
  EXPECT_TRUE(merge_rows({"1,A,quote,9,,,,,,\n" + common, common}).at("A").has_valid(kStatusValid));
}

TEST_F(CsvIntegrity, OpeningStateThatContradictsTheEarlierFileIsAGap) {
  const std::string first = "1,A,quote,1,,,,,,\n2,A,trade,,,,,,1,1\n";
  const auto make_second = [](int volume) {
    return fmt::format(
        "1,A,status,,unspecified,,2,,,\n1,A,quote,1,,,2,,,\n2,A,trade_summary,,,,3,{},1,1\n9,A,trade,,,,,,1,300\n",
        volume);
  };
  const auto is_marker_entry = [](const Update& entry) { return is_marker(entry.kind); };
  EXPECT_TRUE(std::ranges::none_of(read_all(*open_rows({first, make_second(1)})).updates, is_marker_entry));
  const TraceBlock block = read_all(*open_rows({first, make_second(21)}));
  EXPECT_EQ(block.updates.at(3).kind, kStaleMarker);
  EXPECT_EQ(block.times_ns.at(3), kSecondNs);
  MarketTable table;
  for (const Update& entry : block.updates) table.apply_entry(entry);
  EXPECT_TRUE(table.is_live());
  EXPECT_THAT(describe_valid_fields({{"A", table.get_state(0)}}), testing::ContainsRegex("valid=31 .* volume=321"));
  EXPECT_THAT(warnings_, ElementsAre(HasSubstr("updates are missing")));
  EXPECT_THAT(
      [&] {
        merge_rows({first, make_second(21), "0,B,quote,1,,,,,,\n20,B,quote,2,,,,,,\n"});
      },
      throws_error("convert all parts"));
}

TEST_F(CsvIntegrity, GapInvalidatesOnlyTheSymbolsOfTheContradictedFile) {
  const std::string other = "1,B,trade,,,,,,1,500\n1,B,status,,halted,,,,,\n";
  const std::string first = "1,A,definition,,,,2,,,\n2,A,quote,1,,,,,,\n";
  const std::string new_session = "8,C,definition,,,,2,,,\n9,C,quote,1,,,,,,\n";
  const MarketState state = merge_rows({other, first, new_session, "10,B,trade,,,,,,1,7\n"});
  EXPECT_EQ(state.at("A").valid_fields, kDefinitionValid);
  EXPECT_THAT(describe_valid_fields(state), testing::ContainsRegex("B valid=27 halted .* volume=507.C valid=23"));
}

TEST_F(CsvIntegrity, RangeStartsAtItsBeginAlsoWithoutARow) {
  const std::string rows = "1,A,quote,1,,,,,,\n30,A,status,,halted,,,,,\n90,A,status,,trading,,,,,\n";
  for (const std::int64_t end_seconds : {70, 100})
    EXPECT_EQ(open_bytes(read_file(cut_range(rows, 60, end_seconds)), {})->get_start_time_ns(), 60 * kSecondNs);
  const std::string gap_rows = "30,,feed_gap,,,,,,,\n90,A,quote,2,,,,,,\n";
  EXPECT_EQ(open_bytes(read_file(cut_range(gap_rows, 60, 70)), {})->get_start_time_ns(), 60 * kSecondNs);
}

TEST_F(CsvIntegrity, FirstRowOfARangePlaysAtItsTimeAlsoIfItResemblesTheState) {
  for (const char* row : {"12,A,invalidation,,,4,,,,\n", "12,A,trade_summary,,,,,5000,1,7\n"}) {
    const std::string rows = fmt::format("1,A,quote,1,,,,,,\n{}50,A,quote,2,,,,,,\n", row);
    const auto range = open_bytes(read_file(cut_range(rows, 10)), {});
    EXPECT_EQ(range->get_start_time_ns(), 10 * kSecondNs);
    EXPECT_THAT(read_all(*range).times_ns, testing::Contains(2 * kSecondNs));
  }
}

TEST_F(CsvIntegrity, HoleBetweenRangesAfterAFeedGapIsAGap) {
  const std::string rows = "1,,feed_gap,,,,,,,\n5,A,quote,1,,,,,,\n20,A,quote,2,,,,,,\n50,A,quote,3,,,,,,\n";
  decode_paths({cut_range(rows, 5, 10), cut_range(rows, 10)}, collect_warnings(warnings_));
  EXPECT_THAT(warnings_, testing::IsEmpty());
  decode_paths({cut_range(rows, 5, 10), cut_range(rows, 40)}, collect_warnings(warnings_));
  EXPECT_THAT(warnings_, ElementsAre(HasSubstr("updates are missing")));
}

TEST_F(CsvIntegrity, RangeNamesASymbolThatHasOnlyADefinition) {
  const std::string rows =
      "1,,feed_gap,,,,,,,\n2,A,quote,1,,,,,,\n3,B,quote,1,,,,,,\n12,B,invalidation,,,4,,,,\n25,B,quote,2,,,,,,\n";
  decode_paths({cut_range(rows, 10, 20), cut_range(rows, 20)}, collect_warnings(warnings_));
  EXPECT_THAT(warnings_, testing::IsEmpty());
}

TEST_F(CsvIntegrity, StateWhoseDefinitionsHaveTheirQuotesTimesStartsAtItsFirstRow) {
  TraceBlock release_range;
  release_range.append(0, make_position_marker(kSnapshotBeginMarker, {}));
  for (const std::uint32_t id : {0, 1}) {
    const InstrumentState state{.valid_fields = kInitialFields | kQuoteValid,
                                .is_defined = 1,
                                .quote = {1, 2, 1, 1},
                                .quote_time_ns = (5 + id) * kSecondNs,
                                .symbol = make_symbol(id == 0 ? "A" : "B")};
    restate_instrument(id, state, [&](const Update& entry) { release_range.append(0, entry); });
  }
  release_range.append(0, make_snapshot_end_marker({}, std::nullopt));
  release_range.append(0, make_quote(0, 60 * kSecondNs, {2, 3, 1, 1}));
  const std::string text = encode_trace(decode_trace(std::make_unique<BufferedTrace>(release_range)), write_csv_feed);
  EXPECT_EQ(open_bytes(text, {})->get_start_time_ns(), 60 * kSecondNs);
}

TEST_F(CsvIntegrity, CsvOfMergedRangesKeepsItsStateUntilTheCutAfterAFeedGap) {
  const std::string rows = "1,,feed_gap,,,,,,,\n6,A,quote,1,,,,,,\n50,A,quote,3,,,,,,\n";
  const std::string text = encode_trace(decode_paths({cut_range(rows, 5, 30), cut_range(rows, 30)}), write_csv_feed);
  EXPECT_THAT(text, HasSubstr("\n30000000000,,feed_gap"));
}

TEST_F(CsvIntegrity, CsvOfRangesWithAHoleDefinesALaterSymbolAtItsFirstRow) {
  const std::string rows =
      "1,A,quote,1,,,,,,\n15,A,trade,,,,,,1,1\n18,C,trade,,,,,,1,1\n25,A,quote,3,,,,,,\n50,B,quote,4,,,,,,\n";
  const TraceBlock merged = decode_paths({cut_range(rows, 0, 10), cut_range(rows, 20)}, collect_warnings(warnings_));
  const std::string text = encode_trace(merged, write_csv_feed);
  const auto decode_until = [&](std::int64_t end_seconds) {
    return compute_state(decode_trace(open_bytes(text, {.end_time = FileTime{end_seconds * kSecondNs}})).updates);
  };
  EXPECT_FALSE(decode_until(17).contains("C"));
  EXPECT_EQ(decode_until(40).at("C").volume, 1U);
  EXPECT_FALSE(decode_until(40).contains("B"));
  EXPECT_TRUE(decode_until(60).at("B").has_valid(kVolumeValid));
}

TEST_F(CsvIntegrity, CsvOfRangesWithAHoleRestatesNoStatusBeforeTheLaterRange) {
  const std::vector<std::string> ranges{"1,A,status,,trading,,,,,\n2,A,quote,1,,,,,,\n",
                                        "20,A,definition,,,0,2,,,\n2,A,status,,halted,,2,,,\n2,A,quote,1,,,3,,,\n"
                                        "30,A,quote,2,,,,,,\n"};
  const std::string text = encode_trace(decode_trace(open_rows(ranges)), write_csv_feed);
  const auto get_state = [&](std::int64_t end_seconds) {
    const FileOptions options{.end_time = FileTime{end_seconds * kSecondNs, true}};
    return compute_state(decode_trace(open_bytes(text, options)).updates).at("A");
  };
  EXPECT_FALSE(get_state(19).has_valid(kStatusValid));
  EXPECT_TRUE(get_state(21).has_valid(kStatusValid));
  EXPECT_EQ(get_state(21).status, TradingStatus::kHalted);
}

TEST_F(CsvIntegrity, HoleBeforeAnOpeningThatIsInvalidIsAGap) {
  const std::string rows = "1,A,quote,1,,,,,,\n20,A,quote,2,,,,,,\n55,,feed_gap,,,,,,,\n70,A,quote,3,,,,,,\n";
  decode_paths({cut_range(rows, 0, 10), cut_range(rows, 60)}, collect_warnings(warnings_));
  EXPECT_THAT(warnings_, testing::Contains(HasSubstr("is a gap")).Times(1));
}

TEST_F(CsvIntegrity, HoleBeforeAnOpeningWithOnlyADefinitionIsAGap) {
  const std::string rows =
      "1,A,quote,1,,,,,,\n20,A,quote,2,,,,,,\n55,,feed_gap,,,,,,,\n56,A,definition,,,,,,,\n70,A,quote,3,,,,,,\n";
  decode_paths({cut_range(rows, 0, 10), cut_range(rows, 60)}, collect_warnings(warnings_));
  test_support::expect_failure("hole-before-invalid-opening",
                               [&] { EXPECT_THAT(warnings_, testing::Contains(HasSubstr("is a gap"))); });
}

TEST_F(CsvIntegrity, LaterRangeOfOtherSymbolsIsNoGap) {
  const std::string first = "0,A,quote,1,,,,,,\n20,A,quote,2,,,,,,\n";
  const std::string second = "0,B,quote,1,,,,,,\n40,B,quote,2,,,,,,\n";
  const TraceBlock block = decode_paths({cut_range(first, 10), cut_range(second, 30)}, collect_warnings(warnings_));
  test_support::expect_failure("range-of-other-symbols",
                               [&] { EXPECT_TRUE(compute_state(block.updates).at("A").has_valid(kQuoteValid)); });
}

TEST_F(CsvIntegrity, RefreshesAfterAnOpeningStateDoNotDelayAChange) {
  const std::string first = "1,A,quote,100,,,,,,\n2,B,quote,1,,,,,,\n";
  const std::string state = "0,A,definition,,,0,2,,,\n1,A,quote,100,,,3,,,\n2,B,quote,1,,,3,,,\n1,A,quote,100,,,3,,,\n";
  for (const char* gap : {"", "1,,feed_gap,,,,,,,\n20,B,quote,2,,,3,,,\n"}) {
    const std::string second = state + gap + "10,A,quote,110,,,3,,,\n50,B,quote,3,,,,,,\n";
    const InstrumentState early =
        compute_state(decode_trace(open_rows({first, second}, FileTime{15 * kSecondNs, true})).updates).at("A");
    EXPECT_FALSE(early.has_valid(kQuoteValid) && early.quote.bid_price == 100 * kPriceScale) << gap;
    EXPECT_EQ(merge_rows({first, second}).at("A").quote.bid_price, 110 * kPriceScale) << gap;
  }
}

TEST_F(CsvIntegrity, RangeAfterOneThatHasNoTimeOfItsStatusHasNoGap) {
  const std::string rows = "1,A,quote,1,,,,,,\n5,A,status,,halted,,,,,\n12,B,quote,1,,,,,,\n25,B,quote,2,,,,,,\n";
  const std::string release_range =
      "1,A,status,,halted,,2,,,\n1,A,quote,1,,,2,,,\n0,A,trade_summary,,,,3,0,,0\n12,B,quote,1,,,,,,\n";
  decode_paths({directory_.write_file("release", std::string(kHeader) + release_range), cut_range(rows, 20)},
               collect_warnings(warnings_));
  EXPECT_THAT(warnings_, testing::IsEmpty());
}

TEST_F(CsvIntegrity, RangesWithoutACommonSymbolHaveNoGap) {
  const std::string first = "0,A,quote,1,,,,,,\n15,A,quote,2,,,,,,\n70,A,quote,3,,,,,,\n";
  const std::string second = "0,B,quote,1,,,,,,\n30,B,quote,2,,,,,,\n";
  const TraceBlock block = decode_paths({cut_range(first, 10, 60), cut_range(second, 10, 60)});
  EXPECT_TRUE(compute_state(block.updates).at("A").has_valid(kQuoteValid));
  // The last range starts at the last row of the one that it continues.
  const TraceBlock continued =
      decode_paths({cut_range(second, 10, 31), cut_range(first, 10, 20), cut_range(second, 30)});
  EXPECT_TRUE(compute_state(continued.updates).at("A").has_valid(kQuoteValid));
}

TEST_F(CsvIntegrity, ThirdOverlappingRangeRestoresNoOldQuote) {
  const std::string rows =
      "0,B,quote,1,,,,,,\n1,A,quote,1,,,,,,\n6,A,quote,6,,,,,,\n10,A,quote,10,,,,,,\n12,B,quote,2,,,,,,\n20,B,quote,3,,"
      ",,,,\n";
  const TraceBlock block = decode_paths({cut_range(rows, 0, 11), cut_range(rows, 5, 15), cut_range(rows, 10)});
  EXPECT_EQ(compute_state(block.updates).at("A").quote.bid_price, 10 * kPriceScale);
}

TEST_F(CsvIntegrity, SplitAtARefreshRowIsNoGap) {
  EXPECT_TRUE(merge_rows({"1,B,trade,,,,,,1,500\n2,A,quote,1,,,,,,\n", "3,A,quote,2,,,3,,,\n4,B,trade,,,,,,1,7\n"})
                  .at("B")
                  .has_valid(kVolumeValid));
  EXPECT_THAT(warnings_, testing::IsEmpty());
}

TEST_F(CsvIntegrity, RangeOfAFileThatIsSortedBySymbolIsRefused) {
  std::string rows;
  for (int second = 0; second < 1000; ++second) rows += fmt::format("{0},A,quote,1{0},,,,,,\n", second);
  const FileTime end_time{10 * kSecondNs};
  EXPECT_THAT([&] { decode_trace(open_rows({rows + "0,B,quote,1,,,,,,\n1,B,quote,2,,,,,,\n"}, end_time)); },
              throws_error("sort the rows"));
  EXPECT_EQ(decode_trace(open_rows({rows + "1000,A"}, end_time)).updates.size(), 11U);
  EXPECT_THAT(warnings_, ElementsAre(HasSubstr("after the range")));
}

TEST_F(CsvIntegrity, LateFirstValueIsRefused) {
  EXPECT_THAT([&] { merge_rows({"0,A,quote,1,,,,,,\n3600,A,quote,2,,,,,,\n600,A,status,,halted,,,,,\n"}); },
              throws_error("line 4, column 1: an earlier row is more than 60 s newer"));
}

TEST_F(CsvIntegrity, SizeThatPrintfMayHaveRoundedIsRefused) {
  for (const char* size : {"1.2346e+06", "1.235e+07", "1.2e+06", "1e+06", "1.5e+09"})
    EXPECT_THAT([&] { merge_rows({fmt::format("1,A,trade,,,,,,1,{}\n", size)}); }, throws_error("may be rounded"));
  EXPECT_EQ(merge_rows({"1,A,trade,,,,,,1,1e+05\n"}).at("A").volume, 100'000U);
}

TEST_F(CsvIntegrity, FileThatEndsInsideAValueThatItsRowUsesIsRefused) {
  EXPECT_EQ(merge_rows({"1,A,trade,,,,,,1,1500\r"}).at("A").volume, 1500U);
  EXPECT_EQ(merge_rows({"1,A,trade,,,,,,1,\"1500\""}).at("A").volume, 1500U);
  EXPECT_EQ(merge_rows({"1,A,quote,1,,,,,,"}).at("A").quote.bid_price, kPriceScale);
  EXPECT_EQ(decode_bytes("time_s,symbol,kind,status\n1,A,status,halted").updates.size(), 2U);
  EXPECT_THAT(warnings_, testing::IsEmpty());
  EXPECT_THAT([&] { merge_rows({"1,A,trade,,,,,,1,15"}); },
              throws_error(R"(size="15": the last line has no line break)"));
  EXPECT_EQ(decode_bytes(compress_zstd("time_s,symbol,bid_price\n1,A,15")).updates.size(), 2U);
  EXPECT_THAT([] { decode_bytes("time_s,symbol,bid_price\n1,A,"); }, throws_error("no line break"));
}

TEST_F(CsvIntegrity, HoleBetweenRangesIsAGapAlsoIfAValueChangedBack) {
  const auto count_gaps = [](const std::string& rows, std::int64_t first_end_ns) {
    const TemporaryDirectory directory;
    for (const auto& [begin_ns, end_ns] : {std::pair<std::int64_t, std::int64_t>(10, first_end_ns), {40, 45}}) {
      auto range = open_bytes("time_ns,symbol,kind,bid_price,price,size,payload\n" + rows + "40,A,quote,3,,,\n",
                              {.begin_time = FileTime{begin_ns}, .end_time = FileTime{end_ns}});
      static_cast<void>(
          directory.write_file(std::to_string(begin_ns), encode_trace(decode_trace(std::move(range)), write_csv_feed)));
    }
    return std::ranges::count(decode_paths({directory.get_path("*")}).updates, UpdateKind::kFeedGap, &Update::kind);
  };
  const std::string payload = "0x" + std::string(48, '1');
  for (const std::string& rows :
       {std::string("10,A,quote,1,,,\n20,A,quote,2,,,\n30,A,quote,1,,,\n"),
        std::string("10,A,trade,,1,5,\n30,A,trade,,1,0,\n"),
        fmt::format("10,A,user_0,,,,{0}\n20,A,user_0,,,,0x{1:048}\n30,A,user_0,,,,{0}\n", payload, 0)}) {
    EXPECT_EQ(count_gaps(rows, 15), 1) << rows;
    EXPECT_EQ(count_gaps(rows, 40), 0) << rows;
  }
}

TEST_F(CsvIntegrity, RangesThatWereCutFromDifferentFilesOfOneSymbolAreRefused) {
  const std::string quotes = "0,A,quote,1,,,,,,\n5,A,quote,2,,,,,,\n9,A,quote,3,,,,,,\n";
  const std::string trades = "1,A,trade,,,,,,1,500\n4,A,trade,,,,,,1,20\n8,A,trade,,,,,,1,3\n";
  const std::vector<std::pair<std::string, std::string>> cases{
      {quotes, trades},
      {quotes, "1,A,trade,,,,,,1,500\n4,A,trade,,,,,,1,20\n"},
      {quotes, "1,A,trade,,,,,,1,500\n7,A,trade,,,,,,1,20\n"},
      {quotes, "2,A,status,,trading,,,,,\n3,A,status,,halted,,,,,\n"},
      {trades, "1,A,trade,,,,,,2,70\n4,A,trade,,,,,,2,5\n8,A,trade,,,,,,2,1\n"}};
  for (const auto& files : cases) {
    EXPECT_THAT(
        [&] {
          decode_paths({cut_range(files.first, 3), cut_range(files.second, 3)});
        },
        throws_error("with one command"))
        << files.second;
  }
}

TEST_F(CsvIntegrity, DefaultVolumeAfterAHoleIsRefusedUnlessItIsOfTheNextDay) {
  const std::string quotes = "0,A,quote,1,,,,,,\n2,A,quote,2,,,,,,\n5,A,quote,3,,,,,,\n7,A,quote,4,,,,,,\n";
  const std::string trades = directory_.write_file("trades", std::string(kHeader) + "3,A,trade,,,,,,1,500\n");
  EXPECT_THAT(
      [&] {
        decode_paths({cut_range(quotes, 1, 4), trades, cut_range(quotes, 6)});
      },
      throws_error("with one command"));
  const auto days = decode_paths({cut_range("0,A,quote,3,,,,,,\n3,A,trade,,,,,,1,500\n", 1), cut_range(quotes, 6)});
  EXPECT_EQ(compute_state(days.updates).at("A").quote.bid_price, 4 * kPriceScale);
}

TEST_F(CsvIntegrity, RangesMergeIfTheyAreConsecutiveOrOfOtherSymbols) {
  const auto make_rows = [](const char* symbol) {
    return fmt::format(
        "0,{0},status,,halted,,,,,\n1,{0},trade,,,,,,1,500\n4,{0},trade,,,,,,1,20\n8,{0},trade,,,,,,1,3\n", symbol);
  };
  const std::string rows = make_rows("A");
  const auto block = decode_paths({cut_range(rows, 3, 6), cut_range(rows, 6), cut_range(make_rows("B"), 3)});
  EXPECT_EQ(describe_valid_fields(compute_state(block.updates)),
            describe_valid_fields(merge_rows({rows, make_rows("B")})));
}

TEST_F(CsvIntegrity, QuotesAreFreshAfterAHoleBetweenRanges) {
  const std::string rows = "0,A,quote,1,,,,,,\n2,A,quote,2,,,,,,\n4,A,quote,3,,,,,,\n6,A,quote,4,,,,,,\n";
  EXPECT_TRUE(compute_state(decode_paths({cut_range(rows, 1, 3), cut_range(rows, 5)}).updates)
                  .at("A")
                  .has_valid(kDefinitionValid | kStatusValid | kQuoteValid));
}

TEST_F(CsvIntegrity, ConsecutiveRangesOfOneFileForEachSymbolHaveNoGap) {
  std::vector<std::string> paths;
  for (const char* symbol : {"A", "B"}) {
    std::string rows;
    for (int second = 0; second < 10; ++second)
      rows += fmt::format("{0}.{1},{2},quote,1{0},,,,,,\n", second, *symbol - 'A', symbol);
    for (int second = 1; second < 10; second += 3) paths.push_back(cut_range(rows, second, second + 3));
  }
  EXPECT_EQ(std::ranges::count(decode_paths(paths).updates, UpdateKind::kFeedGap, &Update::kind), 0);
}

TEST_F(CsvIntegrity, OpeningStateThatDisagreesWithAnOpenFileIsRefused) {
  const std::string later = "0,A,definition,,,,2,,,\n5,A,trade_summary,,,,3,30,1,20\n4,B,quote,1,,,,,,\n";
  for (const char* earlier : {"1,A,trade,,,,,,1,10\n5,A,trade,,,,,,1,20\n", "1,B,quote,2,,,,,,\n5,A,trade,,,,,,1,30\n"})
    EXPECT_THAT([&] { merge_rows({earlier, later}); }, throws_error("with one command")) << earlier;
}

TEST_F(CsvIntegrity, UnmarkedRestatementOfAValueThatWasNeverStatedIsNotLate) {
  EXPECT_EQ(merge_rows({"100,A,quote,1,,,,,,\n101,A,quote,2,,,,,,\n0,A,status,,unspecified,,,,,\n"}).size(), 1U);
}

TEST_F(CsvIntegrity, DefinitionWithoutATimeDoesNotStartTheSchedule) {
  EXPECT_EQ(open_rows({"5,A,quote,1,,,3,,,\n0,B,definition,,,,,,,\n9,A,quote,2,,,,,,\n"})->get_start_time_ns(),
            9 * kSecondNs);
}

TEST_F(CsvIntegrity, RefreshThatFollowsAnOpeningStateIsNoGap) {
  merge_rows(
      {"1,A,quote,1,,,,,,\n", "1,A,definition,,,,2,,,\n1,A,quote,1,,,3,,,\n2,A,quote,2,,,3,,,\n3,A,quote,3,,,,,,\n"});
  merge_rows(
      {"1,A,trade,,,,,,1,5\n",
       "1,A,definition,,,,2,,,\n1,A,trade_summary,,,,3,5,1,5\n2,A,trade_summary,,,,3,,1,5\n3,A,quote,3,,,,,,\n"});
  EXPECT_THAT(warnings_, testing::IsEmpty());
}

TEST_F(CsvIntegrity, EveryRowBeforeABadOneIsRead) {
  std::size_t update_count = 0;
  const auto read_rows = [&] {
    visit_trace(*open_rows({"1,A,quote,1,,,,,,\n2,A,quote,2,,,,,,\n3,A,quote,x,,,,,,\n"}),
                [&](std::int64_t /*time_ns*/, const Update& /*update*/) { ++update_count; });
  };
  EXPECT_THROW(read_rows(), std::runtime_error);
  EXPECT_EQ(update_count, 3U);
}

TEST_F(CsvIntegrity, ScheduleStartsAfterAnOpeningOfAnyLength) {
  std::string text = "time_s,bid_price,update_flags\n";
  for (int index = 0; index < 1'050'000; ++index) text += "0,1,3\n";
  const MemoryFile file(text + "500,2,\n");
  EXPECT_EQ(open_files(std::array{file.get_input()}, {.csv = {.symbol = "A"}})->get_start_time_ns(), 500 * kSecondNs);
}

TEST_F(CsvIntegrity, RefusalOfALargeZstdWindowNamesTheRemedy) {
  using namespace std::string_view_literals;
  EXPECT_THAT([] { decode_bytes("\x28\xB5\x2F\xFD\x00\xA8\x09\x00\x00x"sv); }, throws_error("zstd -dc --long=31"));
}

}  // namespace
}  // namespace furlong
