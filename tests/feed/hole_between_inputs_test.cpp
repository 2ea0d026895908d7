// Ranges and recordings with a hole between them are refused as CSV, and have a gap as binary files.

#include <fmt/format.h>

#include "feed/files/block_writer.hpp"
#include "feed/files/market_table.hpp"
#include "feed/recorded_stream.hpp"

namespace furlong {
namespace {

constexpr std::string_view kHeader = "time_s,symbol,kind,bid_price,status,update_flags,volume,price,size\n";

class HoleBetweenInputs : public testing::Test {
 protected:
  static std::unique_ptr<Trace> open_range(const std::string& rows, int begin_seconds, int end_seconds) {
    return open_bytes(std::string(kHeader) + rows, {.begin_time = FileTime{begin_seconds * kSecondNs},
                                                    .end_time = FileTime{end_seconds * kSecondNs}});
  }

  std::unique_ptr<Trace> open_contents(const std::vector<std::string>& contents) {
    std::vector<InputFile> files;
    files.reserve(contents.size());
    for (const std::string& content : contents)
      files.push_back({directory_.write_file(fmt::to_string(files.size()), content)});
    return open_files(files, {});
  }

  // Before any update is read.
  void expect_refusal(const std::vector<std::string>& contents) {
    EXPECT_THAT([&] { static_cast<void>(open_contents(contents)); },
                throws_error("name the recordings or the original inputs in one command"));
  }

  TemporaryDirectory directory_;
};

struct HoleCase {
  const char* name;
  const char* rows;  // The ranges are 0 to 10 s and 60 to 100 s.
};

class HoleBetweenRanges : public HoleBetweenInputs, public testing::WithParamInterface<HoleCase> {
 protected:
  std::string rows_ = fmt::format("1,A,quote,1,,,,,\n2,A,trade,,,,,1,5\n{}70,A,quote,3,,,,,\n", GetParam().rows);
};

INSTANTIATE_TEST_SUITE_P(
    Cases, HoleBetweenRanges,
    testing::Values(HoleCase{"NoRow", ""}, HoleCase{"Quote", "20,A,quote,2,,,,,\n"},
                    HoleCase{"QuoteThatChangedBack", "20,A,quote,2,,,,,\n30,A,quote,1,,,,,\n"},
                    HoleCase{"StatusThatChangedBack", "20,A,status,,halted,,,,\n30,A,status,,unspecified,,,,\n"},
                    HoleCase{"Trade", "20,A,trade,,,,,1,5\n"}, HoleCase{"NewSymbol", "20,B,quote,2,,,,,\n"},
                    HoleCase{"Halt", "20,A,status,,halted,,,,\n"},
                    HoleCase{"SymbolsInAndAfterIt", "20,B,trade,,,,,1,5\n65,C,quote,2,,,,,\n"},
                    HoleCase{"FeedGap", "20,A,quote,2,,,,,\n55,,feed_gap,,,,,,\n"},
                    HoleCase{"FeedGapAndDefinition", "20,A,quote,2,,,,,\n55,,feed_gap,,,,,,\n56,A,definition,,,,,,\n"}),
    [](const auto& parameter) { return parameter.param.name; });

TEST_P(HoleBetweenRanges, IsRefusedAsCsv) {
  expect_refusal({export_csv(open_range(rows_, 0, 10)), export_csv(open_range(rows_, 60, 100))});
}

TEST_P(HoleBetweenRanges, IsRefusedInConcatenatedCsvFiles) {
  const std::string text = export_csv(open_range(rows_, 0, 10)) + export_csv(open_range(rows_, 60, 100));
  EXPECT_THAT([&] { decode_bytes(text); }, throws_error("cannot be merged or appended"));
}

TEST_P(HoleBetweenRanges, HasNoValidFieldInTheCsvOfTheirFeedFiles) {
  const std::string text = export_csv(open_contents({encode_trace(*open_range(rows_, 0, 10), write_binary_feed),
                                                     encode_trace(*open_range(rows_, 60, 100), write_binary_feed)}));
  const auto read_state = [](const std::string& csv, int end_seconds) {
    return compute_state(decode_trace(open_bytes(csv, {.end_time = FileTime{end_seconds * kSecondNs}})).updates);
  };
  EXPECT_TRUE(read_state(text, 2).at("A").has_valid(kQuoteValid));
  for (const int end_seconds : {11, 60})
    EXPECT_EQ(describe_valid_fields(read_state(text, end_seconds)), "") << end_seconds;
  for (const int end_seconds : {61, 100}) {
    EXPECT_EQ(describe_valid_fields(read_state(text, end_seconds)),
              describe_valid_fields(read_state(std::string(kHeader) + rows_, end_seconds)))
        << end_seconds;
  }
}

TEST_F(HoleBetweenInputs, RangesOfOtherSymbolsAreRefusedAndTheRangeOfBothInputsKeepsEach) {
  const std::string first = "0,A,quote,1,,,,,\n20,A,quote,2,,,,,\n";
  const std::string second = "0,B,quote,1,,,,,\n40,B,quote,2,,,,,\n";
  expect_refusal({export_csv(open_range(first, 10, 100)), export_csv(open_range(second, 30, 100))});
  auto both = open_contents({std::string(kHeader) + first, std::string(kHeader) + second});
  const TraceBlock range = decode_bytes(export_csv(select_time_range(std::move(both), 10 * kSecondNs, 99 * kSecondNs)));
  for (const char* symbol : {"A", "B"}) EXPECT_TRUE(compute_state(range.updates).at(symbol).has_valid(kQuoteValid));
}

TEST_F(HoleBetweenInputs, RunsOfARecorderAreRefusedAsCsvEvenIfTheirStatesAreEqualOrEmpty) {
  MarketTable trading;
  trading.apply_entry(make_definition(0, 0, make_symbol("A")));
  trading.apply_entry(make_status(0, 0, TradingStatus::kTrading));
  for (const MarketTable& table : {trading, MarketTable()}) {
    std::vector<std::string> contents;
    for (const std::int64_t time_ns : {10, 40}) {
      TraceBlock recording;
      recording.append(0, make_freshness_marker(true));
      table.emit_snapshot([&](const Update& entry) { recording.append(0, entry); });
      recording.append(0, make_definition(1, time_ns, make_symbol("B")));
      recording.append(0, make_quote(1, time_ns, {1, 2, 3, 4}));
      contents.push_back(export_csv(std::make_unique<BufferedTrace>(recording)));
    }
    expect_refusal(contents);
  }
}

TEST_F(HoleBetweenInputs, ExportOfAnEarlierReleaseIsRefusedInAMerge) {
  for (const char* first_row : {"0,A,definition,,,2,,,\n", "1,A,status,,halted,2,,,\n", "0,,feed_gap,,,,,,\n"})
    expect_refusal({std::string(kHeader) + "1,A,quote,1,,,,,\n", std::string(kHeader) + first_row});
}

}  // namespace
}  // namespace furlong
