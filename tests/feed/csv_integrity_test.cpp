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

  // The CSV of that range of `rows`.
  static std::string cut_range(const std::string& rows, std::int64_t begin_seconds, std::int64_t end_seconds = 100) {
    return export_csv(open_bytes(std::string(kHeader) + rows, {.begin_time = FileTime{begin_seconds * kSecondNs},
                                                               .end_time = FileTime{end_seconds * kSecondNs}}));
  }

  TemporaryDirectory directory_;
  std::vector<std::string> warnings_;
};

TEST_F(CsvIntegrity, RangesUnderOneHeaderAreRefusedAlsoWithoutTheirLastColumns) {
  const std::string rows =
      "1,A,quote,1,,,,,,\n1,B,quote,1,,,,,,\n3,A,quote,3,,,,,,\n5,B,quote,5,,,,,,\n9,A,quote,9,,,,,,\n";
  const std::string first = cut_range(rows, 2, 4);
  const std::string second = cut_range(rows, 8);
  const auto remove_last_columns = [](const std::string& csv) {
    std::string result;
    std::istringstream lines(csv);
    for (std::string line; std::getline(lines, line);)
      result += line.substr(0, line.rfind(',', line.rfind(',') - 1)) + "\n";
    return result;
  };
  const std::string joined = first + second.substr(second.find('\n') + 1);
  for (const std::string& csv : {joined, remove_last_columns(joined)})
    EXPECT_THAT([&] { decode_bytes(csv); }, throws_error("cannot be merged or appended"));
  const std::vector paths{directory_.write_file("first", remove_last_columns(first)),
                          directory_.write_file("second", remove_last_columns(second))};
  EXPECT_THAT([&] { decode_paths(paths); }, throws_error("cannot be merged or appended"));
  EXPECT_EQ(compute_state(decode_paths({paths[1]}).updates).at("B").quote.bid_price, 5 * kPriceScale);
}

TEST_F(CsvIntegrity, RangesOfRelease04UnderOneHeaderAreRefused) {
  const std::string rows = "1,A,quote,1,,,,,,\n3,A,quote,3,,,,,,\n5,A,quote,5,,,,,,\n9,A,quote,9,,,,,,\n";
  std::string second = cut_range(rows, 8);
  second.erase(second.find(kCsvStartPayload), kCsvStartPayload.size());
  const std::string joined = cut_range(rows, 2, 4) + second.substr(second.find('\n') + 1);
  test_support::expect_failure("joined-csv-exports",
                               [&] { EXPECT_THAT([&] { decode_bytes(joined); }, throws_error("cannot be merged")); });
}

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

TEST_F(CsvIntegrity, RangeStartsAtItsBeginAlsoWithoutARow) {
  const std::string rows = "1,A,quote,1,,,,,,\n30,A,status,,halted,,,,,\n90,A,status,,trading,,,,,\n";
  for (const std::int64_t end_seconds : {70, 100})
    EXPECT_EQ(open_bytes(cut_range(rows, 60, end_seconds), {})->get_start_time_ns(), 60 * kSecondNs);
  const std::string gap_rows = "30,,feed_gap,,,,,,,\n90,A,quote,2,,,,,,\n";
  EXPECT_EQ(open_bytes(cut_range(gap_rows, 60, 70), {})->get_start_time_ns(), 60 * kSecondNs);
}

TEST_F(CsvIntegrity, FirstRowOfARangePlaysAtItsTimeAlsoIfItResemblesTheState) {
  for (const char* row : {"12,A,invalidation,,,4,,,,\n", "12,A,trade_summary,,,,,5000,1,7\n"}) {
    const std::string rows = fmt::format("1,A,quote,1,,,,,,\n{}50,A,quote,2,,,,,,\n", row);
    const auto range = open_bytes(cut_range(rows, 10), {});
    EXPECT_EQ(range->get_start_time_ns(), 10 * kSecondNs);
    EXPECT_THAT(read_all(*range).times_ns, testing::Contains(2 * kSecondNs));
  }
}

TEST_F(CsvIntegrity, RefreshesAfterAnOpeningStateDoNotDelayAChange) {
  const std::string state = "0,A,definition,,,0,2,,,\n1,A,quote,100,,,3,,,\n2,B,quote,1,,,3,,,\n1,A,quote,100,,,3,,,\n";
  for (const char* gap : {"", "1,,feed_gap,,,,,,,\n20,B,quote,2,,,3,,,\n"}) {
    const std::string rows = state + gap + "10,A,quote,110,,,3,,,\n50,B,quote,3,,,,,,\n";
    const InstrumentState early =
        compute_state(decode_trace(open_rows({rows}, FileTime{15 * kSecondNs})).updates).at("A");
    EXPECT_FALSE(early.has_valid(kQuoteValid) && early.quote.bid_price == 100 * kPriceScale) << gap;
    EXPECT_EQ(merge_rows({rows}).at("A").quote.bid_price, 110 * kPriceScale) << gap;
  }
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

TEST_F(CsvIntegrity, UnmarkedRestatementOfAValueThatWasNeverStatedIsNotLate) {
  EXPECT_EQ(merge_rows({"100,A,quote,1,,,,,,\n101,A,quote,2,,,,,,\n0,A,status,,unspecified,,,,,\n"}).size(), 1U);
}

TEST_F(CsvIntegrity, DefinitionWithoutATimeDoesNotStartTheSchedule) {
  EXPECT_EQ(open_rows({"5,A,quote,1,,,3,,,\n0,B,definition,,,,,,,\n9,A,quote,2,,,,,,\n"})->get_start_time_ns(),
            9 * kSecondNs);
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
