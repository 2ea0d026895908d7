#include <fmt/format.h>

#include "feed/dbn_builder.hpp"
#include "feed/files/csv_rows.hpp"
#include "feed/trace_helpers.hpp"

namespace furlong {
namespace {

using testing::ElementsAre;
using testing::Key;
constexpr std::int64_t kTimeNs = DbnBuilder::kTimeNs;
constexpr std::int64_t kDayNs = 86'400 * kSecondNs;

constexpr TradeDetails kDetails{.venue = 1};

Update clear_flags(Update update) {
  update.flags = 0;
  return update;
}

class DbnVersion : public testing::TestWithParam<int> {};
INSTANTIATE_TEST_SUITE_P(Each, DbnVersion, testing::Values(1, 2, 3));

TEST_P(DbnVersion, DecodesEachRecordType) {
  DbnBuilder builder(GetParam(), {{"ESH1", 20201228, 20201229, "5482"}});
  builder.add_book(5482, 'A', {9, 9}, {1, kNoPrice, 3, 0xFFFF'FFFF}, 0).add_book(5482, 'T', {5, 6}, {1, 2, 3, 4});
  builder.add_record(0x20, 56, 1).add_definition(77, "MSFT").add_status(77, 9, 'N').add_status(77, 14, '~');
  builder.add_book(77, 'M', {1, 1}, {1, 2, 3, 4}, 0x84)
      .add_symbol_mapping(78, "IBM")
      .add_trade(78, {-7, 8})
      .add_trade(79, {1, 1});
  const std::vector expected{make_definition(0, kTimeNs, make_symbol("ESH1")),
                             clear_flags(make_quote(0, kTimeNs, {1, kNoPrice, 3, 0})),
                             clear_flags(make_quote(0, kTimeNs, {1, 2, 3, 4})),
                             make_trade(0, kTimeNs, {5, 6}, kDetails),
                             make_definition(1, kTimeNs, make_symbol("MSFT")),
                             make_status(1, kTimeNs, TradingStatus::kHalted),
                             make_quote(1, kTimeNs, {kNoPrice, kNoPrice, 0, 0}),
                             make_definition(2, kTimeNs, make_symbol("IBM")),
                             make_trade(2, kTimeNs, {-7, 8}, kDetails),
                             make_definition(3, kTimeNs, make_symbol("79")),
                             make_trade(3, kTimeNs, {1, 1}, kDetails)};
  EXPECT_EQ(decode_bytes(builder.get_bytes()).updates, expected);
  EXPECT_EQ(decode_bytes(compress_zstd(builder.get_bytes())).updates, expected);
}

TEST_P(DbnVersion, RejectsEveryTruncationInsideARecordOrFrame) {
  DbnBuilder builder(GetParam(), {{"A", 20201228, 20201229, "1"}});
  const std::size_t metadata_size = builder.get_bytes().size();
  const std::string plain = builder.add_trade(1, {1, 1}).get_bytes();
  for (const std::string& bytes : {plain, compress_zstd(plain)}) {
    for (std::size_t size = 4; size < bytes.size(); ++size) {
      if (size == metadata_size) continue;
      ASSERT_THAT([&] { decode_bytes(bytes.substr(0, size)); }, throws_error("truncated")) << size;
    }
  }
}

TEST(Dbn, KeepsATradeWithItsBookChangeAcrossAnotherInstrumentsEvent) {
  DbnBuilder builder(3, {{"A", 20201228, 20201229, "1"}, {"B", 20201228, 20201229, "2"}});
  builder.add_book(2, 'A', {}, {7, 8, 1, 1}, 0x80).add_book(1, 'T', {2, 1}, {1, 2, 1, 1}, 0);
  builder.add_book(2, 'A', {}, {7, 8, 2, 2}, 0x80).add_book(1, 'C', {2, 1}, {1, 3, 1, 1}, 0x80);
  const std::vector updates = decode_bytes(builder.get_bytes()).updates;
  const auto trade = std::ranges::find(updates, UpdateKind::kTrade, &Update::kind);
  const auto event_end =
      std::find_if(trade, updates.end(), [](const Update& update) { return (update.flags & kEndOfEventFlag) != 0; });
  ASSERT_NE(event_end, updates.end());
  EXPECT_EQ(event_end->instrument_id, trade->instrument_id);
}

TEST(Dbn, FollowsASymbolWhoseIdChangesByDate) {
  DbnBuilder builder(3,
                     {{"A", 20201228, 20201229, "1"}, {"B", 20201229, 20201230, "1"}, {"A", 20201229, 20201230, "2"}});
  builder.add_trade(1, {1, 1}).add_trade(1, {1, 10}, kTimeNs + kDayNs).add_trade(2, {1, 100}, kTimeNs + kDayNs);
  const TraceBlock block = decode_bytes(builder.get_bytes());
  EXPECT_EQ(compute_state(block.updates).at("A").volume, 101U);
  EXPECT_EQ(compute_state(block.updates).at("B").volume, 10U);
  EXPECT_EQ(block.times_ns.back(), kDayNs);
}

TEST(Dbn, NeverMergesTheBooksOfAParentSymbolOrOfTwoPublishers) {
  DbnBuilder builder(3, {{"ES.FUT", 20201228, 20201229, "1"}, {"ES.FUT", 20201228, 20201229, "2"}}, 4);
  builder.add_book(1, 'A', {}, {1, 2}).add_book(2, 'A', {}, {1, 2}).add_book(2, 'A', {}, {1, 2}).put_publisher(40);
  EXPECT_THAT(compute_state(decode_bytes(builder.get_bytes()).updates), ElementsAre(Key("1"), Key("2"), Key("2@40")));
}

TEST(Dbn, NamesEachContractOfAParentSymbolAlsoWhenIdsAreReused) {
  const std::string spread = "UD:1V: GN 0123456789 0123456789";
  DbnBuilder builder(3,
                     {{"ESH1", 20201228, 20201229, "1"},
                      {"ESM1", 20201229, 20201230, "1"},
                      {spread + "A", 20201228, 20201229, "2"},
                      {spread + "B", 20201229, 20201230, "2"}},
                     4);
  builder.add_definition(1, "ESH1").add_trade(1, {1, 1}).add_trade(2, {1, 1});
  builder.add_trade(1, {1, 10}, kTimeNs + kDayNs).add_trade(2, {1, 1}, kTimeNs + kDayNs);
  const MarketState state = compute_state(decode_bytes(builder.get_bytes()).updates);
  ASSERT_THAT(state, ElementsAre(Key("2"), Key("2#2"), Key("ESH1"), Key("ESM1")));
  EXPECT_EQ(state.at("ESM1").volume, 10U);
}

TEST(Dbn, GivesTheSymbolTheTradesOfEveryVenueWithoutABook) {
  DbnBuilder builder(3, {{"A", 20201228, 20201229, "1"}});
  builder.add_trade(1, {1, 1})
      .put_publisher(20)
      .add_trade(1, {1, 2})
      .put_publisher(21)
      .add_trade(1, {1, 5})
      .put_publisher(22);
  const Quote empty{kNoPrice, kNoPrice, 0, 0};
  builder.add_book(1, 'T', {1, 10}, empty).put_publisher(82).add_book(1, 'A', {}, {1, 2, 3, 4}).put_publisher(81);
  builder.add_book(1, 'T', {1, 100}, empty).put_publisher(82);
  const MarketState state = compute_state(decode_bytes(builder.get_bytes()).updates);
  ASSERT_THAT(state, ElementsAre(Key("A")));
  EXPECT_EQ(state.at("A").volume, 118U);
  EXPECT_EQ(state.at("A").quote.ask_price, 2);
}

TEST(Dbn, GivesTheSymbolToTheConsolidatedPublisher) {
  DbnBuilder builder(3, {{"A", 20201228, 20201229, "1"}});
  builder.add_book(1, 'A', {}, {1, 9}).put_publisher(20).add_book(1, 'A', {}, {3, 7}).put_publisher(30);
  builder.add_book(1, 'A', {}, {2, 8}).put_publisher(20);
  const MarketState state = compute_state(decode_bytes(builder.get_bytes()).updates);
  ASSERT_THAT(state, ElementsAre(Key("A"), Key("A@20")));
  EXPECT_EQ(state.at("A").quote.bid_price, 3);
}

TEST(Dbn, SkippedRecordsAreAFeedGap) {
  DbnBuilder builder(3, {});
  builder.add_book(1, 'T', {1, 1}, {1, 2}).add_book(2, 'A', {}, {1, 2}).add_record(0x15, 320, 0).put_value(318, '\4');
  EXPECT_TRUE(compute_state(decode_bytes(builder.get_bytes()).updates).at("2").has_valid(kQuoteValid));
  builder.put_value(318, '\7').add_book(1, 'A', {}, {3, 4});
  const MarketState state = compute_state(decode_bytes(builder.get_bytes()).updates);
  EXPECT_EQ(state.at("1").valid_fields, kDefinitionValid | kStatusValid | kQuoteValid);
  EXPECT_EQ(state.at("2").valid_fields, 0);
}

TEST(Dbn, GivesChangedBookLevelsAndImbalancesAsTheUserKindsThatTheStreamHas) {
  DbnBuilder builder(3, {});
  const auto make_level = [](std::uint32_t index) { return Quote{100 - index, 101 + index, index, 2 * index}; };
  for (int count = 0; count < 2; ++count) {
    builder.add_record(0x0A, 368, 1).put_value(30, '\x80').put_value(32, kTimeNs);
    for (std::uint32_t index = 0; index < 10; ++index) builder.put_value(48 + 32 * index, make_level(index));
  }
  builder.put_value(48 + 32 * 9, make_level(20));
  builder.add_record(0x14, 112, 1).put_value(16, kTimeNs).put_value(24, Price{5}).put_value(40, Price{6});
  builder.put_value(88, 7U).put_value(92, 8U).put_value(105, 'A');

  std::vector expected{make_definition(0, kTimeNs, make_symbol("1"))};
  for (std::uint32_t index = 0; index < 10; ++index)
    expected.push_back(clear_flags(make_user_update(0, kTimeNs, index, make_level(index))));
  const Update quote = make_quote(0, kTimeNs, make_level(0));
  expected.insert(expected.end(), {quote, clear_flags(make_user_update(0, kTimeNs, 9, make_level(20))), quote,
                                   make_user_update(0, kTimeNs, 10, Quote{5, 6, 7, 0U - 8})});
  EXPECT_EQ(decode_trace(open_bytes(builder.get_bytes(), {.user_kind_count = 11})).updates, expected);
  EXPECT_THAT(decode_bytes(builder.get_bytes()).updates, ElementsAre(expected[0], quote, quote));
}

TEST(Dbn, UserValuesOfAVenueThatLosesTheSymbolAreInvalid) {
  DbnBuilder depth(3, {});
  depth.add_record(0x0A, 368, 1).put_value(32, kTimeNs).put_value(48, Quote{1, 2, 3, 4});
  depth.add_book(1, 'A', {}, {2, 8}).put_publisher(95);
  DbnBuilder imbalance(3, {});
  imbalance.add_record(0x14, 112, 1).put_value(16, kTimeNs);
  imbalance.add_book(1, 'A', {}, {2, 8}).put_publisher(9).add_book(1, 'A', {}, {1, 9});
  for (const std::string& bytes : {depth.get_bytes(), imbalance.get_bytes()}) {
    const MarketState state = compute_state(decode_trace(open_bytes(bytes, {.user_kind_count = 11})).updates);
    EXPECT_EQ(state.at("1").valid_fields & (kQuoteValid | kUserValuesValid), kQuoteValid);
  }
}

TEST(Dbn, ReadsRecordsAcrossFramesAndBuffers) {
  DbnBuilder builder(2, {});
  for (std::uint64_t index = 1; index <= 20'000; ++index) builder.add_trade(1, {1, index});
  const std::string& bytes = builder.get_bytes();
  const TraceBlock block = decode_bytes(compress_zstd(bytes.substr(0, 1001)) + compress_zstd(bytes.substr(1001)));
  EXPECT_EQ(compute_state(block.updates).at("1").volume, 200'010'000U);
}

TEST(Dbn, NamesWhatItCannotUse) {
  const auto expect_error = [](const std::string& bytes, const std::string& text) {
    EXPECT_THAT([&] { decode_bytes(bytes, 1); }, throws_error(text));
  };
  expect_error(DbnBuilder(4, {}).get_bytes(), "DBN version 4 is not supported");
  expect_error(DbnBuilder(3, {}).add_record(0x20, 56, 1).get_bytes(), "it has rtype 0x20");
  expect_error(DbnBuilder(3, {}).add_record(0xA0, 56, 1).get_bytes(), "only MBO records, which need a book_depth");
  expect_error(DbnBuilder(3, {}).add_record(0x01, 48, 1).get_bytes(), "byte 128: a record of rtype 0x01 has 48 bytes");
  expect_error(DbnBuilder(3, {}).add_trade(1, {}).put_value(0, '\0').get_bytes(), "has 0 bytes");
  expect_error(DbnBuilder(3, {}).add_trade(1, {}).add_trade(2, {}).get_bytes(), "max_instruments=1");
}

// Databento's own test files, which are not part of the repository.
class DbnSample : public testing::Test {
 protected:
  void SetUp() override {
    if (!std::filesystem::exists(kDirectory)) GTEST_SKIP() << "the sample files are absent: " << kDirectory;
  }

  static TraceBlock decode_file(const std::filesystem::path& path) { return decode_paths({path}); }

  // The updates that the decoded values in expected/SCHEMA.csv stand for.
  static TraceBlock read_expected(const std::string& schema) {
    CsvRows rows(ByteStream({fmt::format("{}/expected/{}.csv", kDirectory, schema)}));
    const auto get_number = [&](std::size_t index) { return std::stoll(std::string(rows.get_field(index))); };
    TraceBlock block;
    std::int64_t first_time_ns = 0;
    for (rows.read_row(); rows.read_row();) {
      if (block.updates.empty()) {
        first_time_ns = get_number(0);
        block.append(0, make_definition(0, get_number(1), make_symbol("ESH1")));
      }
      const bool is_trade = rows.get_field(5) == "T";
      if (schema != "trades") {
        const Update quote = make_quote(0, get_number(1),
                                        {get_number(13), get_number(14), static_cast<std::uint32_t>(get_number(15)),
                                         static_cast<std::uint32_t>(get_number(16))});
        block.append(get_number(0) - first_time_ns, is_trade ? clear_flags(quote) : quote);
      }
      if (is_trade)
        block.append(get_number(0) - first_time_ns,
                     make_trade(0, get_number(1), {get_number(8), static_cast<std::uint64_t>(get_number(9))},
                                {0, rows.get_field(6) == "B" ? Side::kBuy : Side::kSell, 1}));
    }
    return block;
  }

  static constexpr const char* kDirectory = FURLONG_SOURCE_DIRECTORY "/../shared/data/dbn";
};

TEST_F(DbnSample, TicksEqualTheExpectedValuesInEveryVersion) {
  for (const char* schema : {"mbp-1", "tbbo", "trades"}) {
    const TraceBlock expected = read_expected(schema);
    for (const char* suffix : {"dbn", "v1.dbn.zst", "v2.dbn.zst", "v3.dbn.zst"}) {
      const TraceBlock actual = decode_file(fmt::format("{}/test_data.{}.{}", kDirectory, schema, suffix));
      EXPECT_EQ(actual.updates, expected.updates) << schema << '.' << suffix;
      EXPECT_EQ(actual.times_ns, expected.times_ns) << schema << '.' << suffix;
    }
  }
}

TEST_F(DbnSample, OtherSchemasAgreeBetweenVersions) {
  for (const char* schema : {"definition", "status", "bbo-1s", "cmbp-1"}) {
    const TraceBlock expected = decode_file(fmt::format("{}/test_data.{}.v3.dbn.zst", kDirectory, schema));
    EXPECT_FALSE(expected.updates.empty());
    EXPECT_EQ(decode_file(fmt::format("{}/test_data.{}.v2.dbn.zst", kDirectory, schema)).updates, expected.updates)
        << schema;
  }
  EXPECT_THAT(compute_state(decode_file(fmt::format("{}/test_data.definition.v1.dbn.zst", kDirectory)).updates),
              ElementsAre(Key("MSFT")));
  EXPECT_THAT([] { decode_file(fmt::format("{}/test_data.mbp-1.v4.dbn.zst", kDirectory)); }, throws_error("version 4"));
}

TEST(DbnSampling, QuoteHasTheSampleTimeAndNotThatOfTheLastTrade) {
  for (const std::uint8_t record_type : {0xC0, 0xC1, 0xC3, 0xC4}) {
    DbnBuilder builder(2, {});
    builder.add_book(1, '\0', {}, {1, 2, 3, 4})
        .put_value(1, record_type)
        .put_value(8, DbnBuilder::kTimeNs - 600 * kSecondNs);
    EXPECT_EQ(decode_bytes(builder.get_bytes()).updates.back(), make_quote(0, DbnBuilder::kTimeNs, {1, 2, 3, 4}));
  }
}

}  // namespace
}  // namespace furlong
