#include <fmt/format.h>
#include <zlib.h>

#include <thread>

#include "feed/dbn_builder.hpp"
#include "feed/files/block_writer.hpp"
#include "feed/files/csv_file.hpp"
#include "feed/files/open_files.hpp"
#include "feed/trace_helpers.hpp"

namespace furlong {
namespace {

using testing::ElementsAre;

std::string compress_gzip(const std::string& bytes) {
  const TemporaryDirectory directory;
  gzFile file = gzopen(directory.get_path("file").c_str(), "wb1");
  gzwrite(file, bytes.data(), bytes.size());
  gzclose(file);
  return read_file(directory.get_path("file"));
}

TraceBlock decode_pipe(const std::string& bytes) {
  std::array<int, 2> descriptors{};
  EXPECT_EQ(pipe(descriptors.data()), 0);
  const FileDescriptor read_end(descriptors[0]);
  const std::jthread writer([&] {
    const FileDescriptor write_end(descriptors[1]);
    EXPECT_EQ(write(write_end.get(), bytes.data(), bytes.size()), std::ssize(bytes));
  });
  const FeedConfig config{.source = FeedSourceKind::kFile, .path = fmt::format("/dev/fd/{}", read_end.get())};
  return read_all(*make_trace(config, 100, TraceUse::kReplay));
}

TEST(InputFiles, MayBeCompressedOrPipes) {
  const TraceBlock block = generate_trace({.instrument_count = 20, .update_count = 30'000});
  for (const std::string& plain : {encode_trace(block, write_csv_feed), encode_trace(block, write_binary_feed)}) {
    const std::vector<Update> expected = decode_bytes(plain).updates;
    ASSERT_EQ(expected.size(), block.updates.size());
    for (const std::string& bytes : {plain, compress_gzip(plain), compress_zstd(plain)}) {
      EXPECT_TRUE(decode_bytes(bytes).updates == expected);
      EXPECT_TRUE(decode_pipe(bytes).updates == expected);
    }
  }
}

TEST(InputFiles, RejectTruncatedOrDamagedGzip) {
  const std::string bytes = compress_gzip("time_ns,symbol,price,size\n1,A,182,1\n");
  for (std::size_t size = 2; size < bytes.size(); ++size) {
    ASSERT_THAT([&] { decode_bytes(bytes.substr(0, size)); }, throws_error("truncated")) << size;
  }
  EXPECT_THAT([&] { decode_bytes(flip_bit(bytes, 8 * (bytes.size() - 6))); },
              throws_error("gzip: incorrect data check"));
}

TEST(InputFiles, ReadEveryLaterMemberOrFrameOrFail) {
  for (const auto compress : {compress_gzip, compress_zstd}) {
    const std::string first = compress("time_ns,symbol,price,size\n1,A,182,1\n");
    const std::string second = compress("2,A,183,10\n");
    EXPECT_EQ(compute_state(decode_bytes((first + compress("")).append(second)).updates).at("A").volume, 11U);
    for (const std::string& damaged : {flip_bit(second, 0), flip_bit(second, 8), second.substr(0, 1),
                                       std::string(second.size(), '\0'), std::string("2,A,183,10\n")}) {
      EXPECT_THAT([&] { decode_bytes(first + damaged); }, throws_error("input: uncompressed byte"));
    }
  }
}

TEST(InputFiles, AreMergedByTimeAndSymbol) {
  const TemporaryDirectory directory;
  const std::string trades = directory.write_file("a.csv", "time_ns,symbol,price,size\n20,B,1,5\n40,A,2,6\n");
  static_cast<void>(directory.write_file("b.csv", "time_ns,symbol,bid_price,ask_price\n10,A,1,2\n30,B,3,4\n"));
  const TraceBlock block = decode_paths({directory.get_path("*.csv")});
  EXPECT_THAT(
      block.updates,
      ElementsAre(make_definition(0, 10, make_symbol("A")), make_quote(0, 10, {kPriceScale, 2 * kPriceScale}),
                  make_definition(1, 20, make_symbol("B")), make_trade(1, 20, {kPriceScale, 5}),
                  make_quote(1, 30, {3 * kPriceScale, 4 * kPriceScale}), make_trade(0, 40, {2 * kPriceScale, 6})));
  EXPECT_THAT(block.times_ns, ElementsAre(0, 0, 10, 10, 20, 30));
  EXPECT_THAT([&] { decode_paths({trades, directory.get_path("*.csv")}); }, throws_error("named twice"));
  const std::string compressed_copy = directory.write_file("a.csv.gz", compress_gzip(read_file(trades)));
  EXPECT_EQ(decode_paths({trades, compressed_copy}).updates, decode_paths({trades}).updates);
  const std::string binary = directory.write_file("feed", encode_trace(block, write_binary_feed));
  EXPECT_THAT([&] { decode_paths({trades, binary}); }, throws_error("cannot be combined"));
  EXPECT_THAT(
      [&] {
        decode_paths({binary, directory.write_file("copy", read_file(binary))});
      },
      throws_error("must not overlap"));
}

class MergedCsvTest : public testing::Test {
 protected:
  MarketState merge_files(const std::vector<std::string>& texts) {
    std::vector<InputFile> files;
    files.reserve(texts.size());
    for (const std::string& text : texts)
      files.push_back({directory_.write_file(fmt::format("{}.csv", files.size()), text)});
    const FileOptions options{.report_warning = [this](std::string_view text) { warnings_.emplace_back(text); }};
    return compute_state(read_all(*open_files(files, options)).updates);
  }

  TemporaryDirectory directory_;
  std::vector<std::string> warnings_;
};

TEST_F(MergedCsvTest, RowsThatOverlappingExportsShareCountOnce) {
  const std::vector<std::string> rows{
      "1,A,trade,1,1,,\n", "1,A,trade,1,2,,\n", "2,A,trade,1,4,,\n",  "2,A,trade,1,4,,\n",  "2,B,trade,1,8,,\n",
      "3,A,quote,,,1,2\n", "3,A,quote,,,3,4\n", "3,A,trade,1,16,,\n", "9,B,trade,1,32,,\n", "9,A,trade,1,64,,\n"};
  const auto export_rows = [&](std::size_t begin, std::size_t end) {
    return fmt::format("time_s,symbol,kind,price,size,bid_price,ask_price\n{}",
                       fmt::join(std::span(rows).subspan(begin, end - begin), ""));
  };
  const MarketState expected = merge_files({export_rows(0, rows.size())});
  const auto expect_equal_state = [&](const MarketState& state) {
    for (const char* symbol : {"A", "B"}) {
      EXPECT_EQ(state.at(symbol).volume, expected.at(symbol).volume);
      EXPECT_EQ(state.at(symbol).quote, expected.at(symbol).quote);
    }
  };
  for (std::size_t begin = 0; begin < rows.size(); ++begin) {
    for (std::size_t end = begin + 1; end <= rows.size(); ++end) {
      SCOPED_TRACE(fmt::format("begin={} end={}", begin, end));
      const bool shares_trade = export_rows(begin, end).find("trade") != std::string::npos;
      // Files that share only one time could also be the two halves of a file with equal trades.
      const auto check_merge = [&](std::size_t first_end, const std::vector<std::string>& texts) {
        if (!shares_trade || rows[begin].front() != rows[first_end - 1].front())
          return expect_equal_state(merge_files(texts));
        EXPECT_THAT([&] { merge_files(texts); }, throws_error("both have an equal trade"));
      };
      check_merge(rows.size(), {export_rows(0, rows.size()), export_rows(begin, end)});
      check_merge(end, {export_rows(0, end), export_rows(begin, rows.size()), export_rows(begin, end)});
    }
  }
  EXPECT_THAT(warnings_, testing::Each(testing::HasSubstr("their common rows count once")));
}

TEST_F(MergedCsvTest, EqualTradesOfTwoVenuesBothCount) {
  const std::string header = "time_s,symbol,price,size\n";
  EXPECT_EQ(merge_files({header + "1,A,1,1\n3,A,1,4\n", header + "2,A,1,2\n3,A,1,4\n"}).at("A").volume, 11U);
  EXPECT_THAT(warnings_, ElementsAre(testing::HasSubstr("the trades of both count")));
  const std::string venue_header = "time_s,symbol,price,size,venue_id\n";
  EXPECT_EQ(merge_files({venue_header + "1,A,1,1,7\n", venue_header + "1,A,1,1,8\n"}).at("A").volume, 2U);
  EXPECT_EQ(warnings_.size(), 1U);
}

TEST_F(MergedCsvTest, FilesThatShareOnlySomeTradesAreRefused) {
  const std::string header = "time_s,symbol,price,size\n";
  for (const char* rows : {"1,A,1,1\n2,A,1,2\n", "2,A,1,2\n3,A,1,4\n4,A,1,8\n"}) {
    EXPECT_THAT(
        [&] {
          merge_files({header + "1,A,1,1\n3,A,1,4\n4,A,1,8\n", header + rows});
        },
        throws_error("remove the overlap"));
  }
}

TEST_F(MergedCsvTest, SideWithoutANumericPriceIsAbsentWithAWarning) {
  const std::string text = "time_s,symbol,bid_price,bid_size,ask_price,ask_size\n1,A,,,,0\n2,A,NaN,,,5\n3,A,NaN,,,5\n";
  EXPECT_EQ(merge_files({text}).at("A").quote.bid_price, kNoPrice);
  EXPECT_THAT(warnings_, ElementsAre(testing::HasSubstr(R"(line 3, column 3: bid_price="NaN": not a number)"),
                                     testing::HasSubstr(R"(line 3, column 5: ask_price="": the side has a size)")));
}

TEST(InputFiles, DailyDbnFilesAgreeOnSymbolsAndOnEachPublishersBook) {
  constexpr std::int64_t kNextDayNs = DbnBuilder::kTimeNs + 86'400 * kSecondNs;
  DbnBuilder first(3, {{"A", 20201228, 20201229, "1"}});
  first.add_book(1, 'T', {1, 1}, {1, 2, 3, 4});
  DbnBuilder second(2, {{"A", 20201229, 20201230, "2"}, {"B", 20201229, 20201230, "1"}});
  second.add_book(2, 'A', {}, {5, 6, 7, 8}).put_value(32, kNextDayNs).put_publisher(2);
  second.add_trade(2, {1, 10}, kNextDayNs).add_trade(1, {1, 100}, kNextDayNs);
  const TemporaryDirectory directory;
  const MarketState state =
      compute_state(decode_paths({directory.write_file("second", compress_zstd(second.get_bytes())),
                                  directory.write_file("first", first.get_bytes())})
                        .updates);
  EXPECT_EQ(state.at("A").volume, 11U);
  EXPECT_EQ(state.at("B").volume, 100U);
  EXPECT_EQ(state.at("A").quote.bid_price, 1);
  EXPECT_EQ(state.at("A@2").quote.bid_price, 5);
}

}  // namespace
}  // namespace furlong
