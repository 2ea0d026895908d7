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

}  // namespace
}  // namespace furlong
