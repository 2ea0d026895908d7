#include <fmt/format.h>

#include <random>

#include "feed/files/csv_file.hpp"
#include "feed/files/csv_rows.hpp"
#include "feed/files/decimal.hpp"
#include "feed/files/market_table.hpp"
#include "feed/files/timestamp.hpp"
#include "feed/recorded_stream.hpp"

namespace furlong {
namespace {

constexpr std::string_view kHeader = "time_ns,symbol,kind,bid_price,bid_size,ask_price,ask_size,price,size,status\n";

TEST(Decimal, IsExact) {
  const std::vector<std::pair<std::string_view, std::int64_t>> cases{{"0", 0},
                                                                     {"-0.000000001", -1},
                                                                     {"+1.5", 1'500'000'000},
                                                                     {".25", 250'000'000},
                                                                     {"3.", 3'000'000'000},
                                                                     {"0.1000000000000", 100'000'000},
                                                                     {"1E-7", 100},
                                                                     {"1.0000000000000000000000000", kPriceScale},
                                                                     {"0000000000000000000000002", 2 * kPriceScale},
                                                                     {"3000000000000000000000e-21", 3 * kPriceScale},
                                                                     {"1.25e+2", 125'000'000'000},
                                                                     {"9223372036.854775806", kNoPrice - 1}};
  for (const auto& [text, expected] : cases) EXPECT_EQ(parse_decimal(text, 9), expected) << text;
  for (const char* text :
       {"", "-", ".", "1.2.3", "1,5", "1e", "e5", "1e-10", "0.0000000001", "9223372036.854775808", "1e300", "nan",
        "0x10", "--1", "1 2", "1.0000000000000000000000001", "18446744073.709551616", "20000000000"}) {
    EXPECT_EQ(parse_decimal(text, 9), std::nullopt) << text;
  }
}

TEST(Decimal, InvertsFormatPrice) {
  std::mt19937_64 random(1);  // NOLINT(bugprone-random-generator-seed): the test must be reproducible.
  for (int count = 0; count < 100'000; ++count) {
    const Price price = static_cast<Price>(random()) >> (random() % 64);
    ASSERT_EQ(parse_decimal(format_price(price), 9), price);
  }
}

TEST(CsvRows, SplitsAnUnquotedRowAsLibcsvDoes) {
  std::mt19937_64 random(1);
  for (int count = 0; count < 10'000; ++count) {
    const char separator = ",\t"[count % 2];
    std::string row = "x";
    for (std::uint64_t length = random() % 12; length > 0; --length) row += "ab  \t,;\0"[random() % 8];
    const std::string text = fmt::format("a{0}b\n{1}{0}z\n{1}{0}\"z\"\n", separator, row);
    CsvRows rows(ByteStream(MemoryFile(text).get_input()));
    std::array<std::vector<std::string>, 3> fields;
    for (auto& row_fields : fields) {
      ASSERT_TRUE(&row_fields == fields.data() ? rows.read_row_with_any_separator() : rows.read_row());
      for (std::size_t index = 0; index < rows.get_field_count(); ++index)
        row_fields.emplace_back(rows.get_field(index));
    }
    ASSERT_EQ(fields[1], fields[2]);
  }
}

TEST(Csv, DefinesEachSymbolAtItsFirstRow) {
  const TraceBlock block = decode_bytes(
      std::string(kHeader) + "100,IBM,quote,1.5,10,,,,,\n130,BAC,trade,,,,,-2,7,\n120,IBM,status,,,,,,,halted");
  EXPECT_THAT(block.updates, testing::ElementsAre(make_definition(0, 100, make_symbol("IBM")),
                                                  make_quote(0, 100, {1'500'000'000, kNoPrice, 10, 0}),
                                                  make_definition(1, 130, make_symbol("BAC")),
                                                  make_trade(1, 130, {-2 * kPriceScale, 7}),
                                                  make_status(0, 120, TradingStatus::kHalted)));
  EXPECT_THAT(block.times_ns, testing::ElementsAre(0, 0, 30, 30, 30));
}

TEST(Csv, ReadsCommonVariantsAlike) {
  const TraceBlock expected = decode_bytes("time_ns,symbol,kind,price,size\n1,A b,trade,2.5,3\n");
  ASSERT_EQ(expected.updates.size(), 2U);
  for (const char* text : {
           "\xEF\xBB\xBFtime_ns,symbol,kind,price,size\r\n1,A b,trade,2.5,3\r\n",
           "time_ns,symbol,kind,price,size\r1,A b,trade,2.5,3\r",
           "time_ns;symbol;kind;price;size\n1;A b;trade;2.5;3\n",
           "time_ns\tsymbol\tkind\tbid_price\tprice\tsize\n1\tA b\ttrade\t\t2.5\t3\n",
           "Time NS,SYMBOL,Kind,Price,Size\n1,A b,TRADE,2.50,3.0\n",
           "\n,,,,\ntime_ns,symbol,kind,price,size\n\n , ,,,\n1,A b,trade,2.5,3\n\n",
           "size, price, venue, kind, symbol, time_ns\n\"3\", 2.5 ,\"x,\ny\", trade,\"A b\",1\n",
           "Ticks of Monday, January 8\n\ntime_ns;symbol;kind;price;size\n1;A b;trade;2.5;3\n",
           "sep=;\n# Exported: 2024-01-08\ntime_ns;symbol;kind;price;size\n1;A b;trade;2.5;3\n",
           "time_ns,symbol,kind,price,size\n\xEF\xBB\xBFtime_ns,symbol,kind,price,size\n1,A b,trade,2.5,3\n",
       }) {
    EXPECT_EQ(decode_bytes(text).updates, expected.updates) << text;
  }
}

TEST(Csv, ErrorsNameTheFileLineColumnAndValue) {
  const std::vector<std::pair<std::string, std::string>> cases{
      {"2,A,quote,1.2x,1,,,,,", R"(column 4: bid_price="1.2x")"},
      {"2,A,quote,0.0000000001,1,,,,,", "column 4: bid_price="},
      {"2,A,quote,9223372036.854775807,1,,,,,", "column 4: bid_price="},
      {"2,A,quote,1,x,,,,,", R"(column 5: bid_size="x")"},
      {"2,A,quote,1,4294967296,,,,,", "column 5: bid_size="},
      {"2,A,trade,,,,,,5,", R"(column 8: price="": a trade needs a price)"},
      {"2,A,trade,,,,,1,-5,", "column 9: size="},
      {"2,A,trade,,,,,1,1.5,", "column 9: size="},
      {"2,A,trade,,,,,1,1.000,", "column 9: size="},
      {"2,A,status,,,,,,,open", "column 10: status="},
      {"2,A,\x1B[2J,,,,,,,", R"(column 3: kind="\x1b[2J")"},
      {"1.38E+18,A,trade,,,,,1,1,", "column 1: time_ns="},
      {"2,,trade,,,,,1,1,", "column 2: symbol="},
      {"2," + std::string(25, 'X') + ",trade,,,,,1,1,", "column 2: symbol="},
      {"2,B,trade,,,,,1,1,", R"(column 2: symbol="B": the file has more symbols than max_instruments=1)"},
      {"2,A,quote,1,1", "column 6: the row has 5 fields, but the header has 10"},
      {"2,A,trade,,,,,1,5,7,", "column 11: the row has 11 fields"},
      {"2,A\"B,trade", "column 2: misplaced double quote"},
      {"2,\"A,trade\n\n", "column 2: the closing quote is missing"},
      {"2,\"" + std::string(70'000, 'x'), "column 2: the row exceeds 65536 bytes"}};
  for (const auto& [row, expected] : cases) {
    const std::string text = fmt::format("{}1,A,trade,,,,,1,1,\r\n\r\n{}", kHeader, row);
    EXPECT_THAT([&] { decode_bytes(text, 1); }, throws_error("input: line 4, " + expected));
  }
}

TEST(Csv, RejectsABadHeader) {
  EXPECT_THAT([] { decode_bytes("when,symbol,kind\n1,A,trade\n"); }, throws_error("a header with a column named time"));
  EXPECT_THAT(
      [] { decode_bytes(fmt::format("{}\n{}", fmt::join(std::vector<std::string>(1000, "1,A"), "\n"), kHeader)); },
      throws_error("none of the first 21 rows"));
  EXPECT_THAT([] { decode_bytes("time_ns,symbol,kind,Symbol\n"); },
              throws_error("column 4: the header names symbol twice"));
  EXPECT_THAT([] { decode_bytes("PK\x03\x04"); }, throws_error("ZIP"));
  EXPECT_THAT([] { decode_bytes("\n\n"); }, throws_error("no header row"));
  EXPECT_THAT(
      [] { decode_bytes("time_ns,symbol,kind,bid,bid_size\n1,A,quote,2,3\n"); },
      throws_error(R"(needs the column bid_price, which the header lacks; the header has the unknown column "bid")"));
}

TEST(Csv, ABadLastRowStopsTheSourceBeforeItsFirstUpdate) {
  const TemporaryDirectory directory;
  const std::string path =
      directory.write_file("feed.csv", std::string(kHeader) + "1,A,trade,,,,,1,1,\n2,A,trade,,,,,x,1,\n");
  EXPECT_THAT([&] { return make_paced_source({.source = FeedSourceKind::kFile, .path = path}, 10); },
              throws_error(path + ": line 3, column 8"));
}

TEST(Csv, RoundTripsTheStateOfAFeedWithAGapAndARefresh) {
  const FeedConfig config{.generator = {.instrument_count = 50, .update_count = 5000, .rate = 1e4},
                          .refresh_cycle_ns = 100 * kMillisecondNs};
  TraceBlock block = read_all(*make_trace(config, 100, TraceUse::kConversion));
  block.updates[1000] = make_feed_gap(0);
  EXPECT_TRUE(compute_state(decode_bytes(encode_trace(block, write_csv_feed)).updates) == compute_state(block.updates));
}

TEST(Csv, SymbolsStayText) {
  TraceBlock block;
  std::uint32_t id = 0;
  for (const char* symbol : {"=1+1", "'=x", "'", "a,\"b\"", " a ", "a\r\nb", "-", "a;b;c;d;e;f;g;h;i;j;k;l"}) {
    block.append(0, make_definition(id, 0, make_symbol(symbol)));
    block.append(0, make_trade(id++, 0, {1, 1}));
  }
  const std::string text = encode_trace(block, write_csv_feed);
  EXPECT_THAT(text, testing::HasSubstr("\n0,'=1+1,trade"));
  EXPECT_THAT(text, testing::HasSubstr("\n0,\"a;b;"));
  EXPECT_EQ(decode_bytes(text).updates, block.updates);
}

TEST(Csv, ReadsEachKindOfTimeColumn) {
  for (const auto& [column, text] :
       std::vector<std::pair<std::string, std::string>>{{"time_us", "1709217000250000"},
                                                        {"time_ms", "1709217000250.000"},
                                                        {"time_s", "1709217000.25"},
                                                        {"time", "2024-02-29T14:30:00.25Z"},
                                                        {"Timestamp", "2024-02-29 14:30:00.250000000"},
                                                        {"time", "2024-02-29 09:30:00.250-05:00"},
                                                        {"time", "2024-02-29T20:00:00.25+0530"},
                                                        {"time", "2024-02-29 14:30:00.25+00"},
                                                        {"time", "2024-02-29 14:30:00.25 UTC"}}) {
    const TraceBlock block = decode_bytes(fmt::format("{},symbol,price,size\n{},A,1,1\n", column, text));
    EXPECT_EQ(block.updates.back().source_time_ns, 1'709'217'000'250'000'000) << text;
  }
  for (const char* text : {"2023-02-29T00:00:00", "2024-01-02", "01/02/2024 09:30:00", "2024-01-02T09:30:00 EST",
                           "2024-01-02T09:30:00.1234567891", "9999-01-01T00:00:00", "2024-01-02T25:00:00"}) {
    EXPECT_EQ(parse_timestamp_ns(text), std::nullopt) << text;
  }
  EXPECT_THAT([] { decode_bytes("time,symbol,price,size\n1709217000250,A,1,1\n"); },
              throws_error("needs the name time_s"));
}

TEST(Csv, ReadsQuotesWithoutSizesOrWithAnAbsentSide) {
  const Update expected = make_quote(0, 1, {kPriceScale, kNoPrice, 0, 0});
  EXPECT_EQ(decode_bytes(",time_ns,symbol,bid_price,ask_price,exchange\n0,1,A,1.0,NaN,X\n").updates.back(), expected);
  EXPECT_EQ(decode_bytes("time_ns,symbol,bid_price,bid_size,ask_price,ask_size\n1,A,1,,NULL,nan\n").updates.back(),
            expected);
  EXPECT_THAT(decode_trace(open_bytes("time_ns,bid_price,ask_price\n1,1,\n", {.csv = {.symbol = "EURUSD"}})).updates,
              testing::ElementsAre(make_definition(0, 1, make_symbol("EURUSD")), expected));
  EXPECT_THAT([] { decode_bytes("time_ns,symbol,price,size\n1,A,NaN,1\n"); }, throws_error("a trade needs a price"));
  EXPECT_THAT([] { decode_bytes("time_ns,symbol,bid_price,price,size\n"); }, throws_error("no column named kind"));
}

TEST(Csv, ScalesFractionalSizesExactly) {
  const auto read_size = [](const char* text, double scale) {
    const std::string bytes = fmt::format("time_ns,symbol,price,size\n1,A,1,{}\n", text);
    return decode_trace(open_bytes(bytes, {.csv = {.size_scale = scale}})).updates.back().trade.size;
  };
  EXPECT_EQ(read_size("0.29", 1e8), 29'000'000U);
  EXPECT_EQ(read_size("1e-05", 1e8), 1000U);
  EXPECT_EQ(read_size("1.000", 1e3), 1000U);
  EXPECT_THAT([&] { read_size("0.0001", 1e3); }, throws_error("size_scale=1000"));
  EXPECT_THAT([&] { read_size("1", 25); }, throws_error("must be a power of ten"));
}

TEST(Csv, RefusesToEndOnAnOldPriceBecauseTheNewestRowIsFirst) {
  for (const char* rows :
       {"9000,A,3,1\n5000,A,2,1\n", "1,A,1,1\n70000,A,2,1\n1,B,1,1\n2,B,2,1\n", "3,A,3,1\n3,B,3,1\n2,A,2,1\n1,A,1,1\n",
        "86400000,A,3,1\n86400001,A,4,1\n86400002,A,5,1\n1,A,1,1\n2,A,2,1\n"}) {
    const std::string text = fmt::format("time_ms,symbol,price,size\n{}", rows);
    EXPECT_THAT([&] { decode_bytes(text); }, throws_error("sort the rows by time_ms, oldest first")) << rows;
    EXPECT_LT(decode_trace(open_bytes(text, {.csv = {.keep_row_order = true}})).updates.back().trade.price,
              3 * kPriceScale);
  }
  std::vector<std::string> warnings;
  decode_trace(open_bytes("time_ms,symbol,price,size\n1,A,1,1\n3,A,2,1\n2,A,3,1\n4,A,4,1\n",
                          {.report_warning = [&](std::string_view text) { warnings.emplace_back(text); }}));
  EXPECT_THAT(warnings, testing::ElementsAre(testing::HasSubstr("line 4 is older")));
}

TEST(Csv, RoundTripsTradeDetailsInvalidationsAndUserKinds) {
  TraceBlock block;
  block.append(0, make_definition(0, 0, make_symbol("A")));
  block.append(0, make_trade(0, 0, {1, 2}, {65535, Side::kSell, 7}));
  block.append(0, make_invalidation(0, 0, kQuoteValid));
  block.append(0, make_user_update(0, 0, 15, Quote{0x1F, -1, 2, 0xAB00'0000}));
  const std::string text = encode_trace(block, write_csv_feed);
  EXPECT_THAT(text, testing::EndsWith(",0x1f00000000000000ffffffffffffffff02000000000000ab,\n"));
  EXPECT_THAT([&] { decode_bytes(text.substr(0, text.size() - 3) + "g,"); }, throws_error("48 hexadecimal digits"));
  EXPECT_THAT(text, testing::HasSubstr(",sell,7,65535,"));
  EXPECT_EQ(decode_bytes(text).updates, block.updates);
}

// As a publisher has it, which gives each symbol one id.
std::string describe_published_state(std::span<const Update> updates) {
  MarketTable table;
  for (const Update& update : updates) table.apply_entry(update);
  MarketState states;
  for (std::uint32_t id = 0; id < table.get_instrument_count(); ++id) {
    if (table.is_defined(id)) states[std::string(table.get_state(id).symbol.get_text())] = table.get_state(id);
  }
  return describe_valid_fields(states);
}

Update make_random_update(std::mt19937_64& random, std::int64_t time_ns) {
  const auto id = static_cast<std::uint32_t>(random() % 3);
  const Trade trade{static_cast<Price>(1 + random() % 2), 100};
  const std::array updates{make_definition(id, time_ns, make_symbol(std::string(1, "ABCD"[random() % 4]))),
                           make_definition(id, time_ns, make_symbol(std::string(1, "ABCD"[id]))),
                           make_quote(id, time_ns, {static_cast<Price>(random() % 3), 5, 0, 1}),
                           make_trade(id, time_ns, trade),
                           make_status(id, time_ns, static_cast<TradingStatus>(random() % 6)),
                           make_trade_summary(id, time_ns, {trade, random() % 1000}),
                           make_invalidation(id, time_ns, random() % 32)};
  Update update = random() % 30 == 0 ? make_feed_gap(time_ns) : updates[random() % updates.size()];
  update.flags |= random() % 2 * kRefreshFlag;
  return update;
}

TEST(Csv, KeepsTheValidFieldsOfAnyTraceAfterEachUpdate) {
  for (std::uint64_t seed = 0; seed < 200; ++seed) {
    std::mt19937_64 random(seed);
    TraceBlock block;
    while (block.updates.size() < 40)
      block.append(0, make_random_update(random, std::ssize(block.updates) * kSecondNs));
    for (std::size_t size = block.updates.size(); size > 0; size -= 1 + random() % std::min<std::size_t>(size, 8)) {
      block.resize(size);
      const std::string text = encode_trace(block, write_csv_feed);
      ASSERT_EQ(describe_published_state(decode_bytes(text).updates), describe_published_state(block.updates))
          << "seed=" << seed << "\n"
          << text;
    }
  }
}

TEST(Csv, KeepsFlagsAndNeverMakesAMissedHaltValid) {
  TraceBlock block;
  block.append(0, make_definition(0, 1, make_symbol("A")));
  block.updates.back().flags |= detail::kUnknownStatusFlag;
  block.append(0, make_quote(0, 1, {1, 2, 3, 4}));
  block.updates.back().flags = 0;
  block.append(0, make_trade(0, 1, {1, 500}));
  block.append(0, make_last_trade(0, 1, {1, 500}));
  block.append(0, make_definition(1, 1, make_symbol("NEVER_QUOTED")));
  const std::string text = encode_trace(block, write_csv_feed);
  EXPECT_EQ(decode_bytes(text).updates, block.updates);
  block.updates.at(3).kind = UpdateKind::kTrade;  // With kRefreshFlag.
  EXPECT_EQ(encode_trace(block, write_csv_feed), text);
  EXPECT_EQ(text.find(",trade,"), text.rfind(",trade,"));
}

TEST(Csv, SchedulesFromTheFirstRowAfterARestatedState) {
  const TraceBlock block =
      decode_bytes("time_ns,symbol,price,size,update_flags\n0,A,1,1,3\n500,B,1,1,3\n9000,A,2,1,\n9010,A,3,1,\n");
  EXPECT_THAT(block.times_ns, testing::ElementsAre(0, 0, 0, 0, 0, 10));
}

TEST(Csv, RefusesNewestFirstRowsOfEveryKind) {
  const std::string payload = "0x" + std::string(47, '0');
  const std::vector<std::pair<std::string, std::string>> cases{
      {"trade_summary,,2,1,20,", "trade_summary,,1,1,10,"},
      {"trade_summary,,1,1,20,", "trade_summary,,1,1,10,"},
      {"trade,,2,1,,", "trade_summary,,1,1,10,"},
      {"trade_summary,,2,1,20,", "trade,,1,1,,"},
      {"user_0,,,,," + payload + "2", "user_0,,,,," + payload + "1"},
      {"invalidation,,,,,", "quote,1,,,,"},
      {"feed_gap,,,,,", "feed_gap,,,,,"}};
  for (const auto& [newer, older] : cases) {
    for (const std::string unit : {"s", "ms"}) {
      const std::string header = fmt::format("time_{},symbol,kind,bid_price,price,size,volume,payload\n", unit);
      const std::string reversed = fmt::format("{}9,A,{}\n1,A,{}\n", header, newer, older);
      EXPECT_THAT([&] { decode_bytes(reversed); }, throws_error("oldest first")) << newer;
      EXPECT_FALSE(decode_bytes(fmt::format("{}1,A,{}\n9,A,{}\n", header, older, newer)).updates.empty());
    }
  }
  EXPECT_THAT([] { decode_bytes("time_s,symbol,bid_price\n1,A,1\n2,A,2\n30,A,2\n10,A,3\n"); },
              throws_error("oldest first"));
}

TEST(Csv, ReadsPriceZeroWithSizeZeroAsNoPrice) {
  std::vector<std::string> warnings;
  const std::string rows =
      "1,A,quote,0,0,0.00,5,,,\n1,A,quote,0,,2,0,,,\n1,A,trade,,,,,0,0,\n1,A,trade,,,,,0,7,\n1,A,trade_summary,,,,,0,0,"
      "0\n";
  const std::string header = "time_ns,symbol,kind,bid_price,bid_size,ask_price,ask_size,price,size,volume\n";
  EXPECT_THAT(decode_trace(open_bytes(header + rows, collect_warnings(warnings))).updates,
              testing::ElementsAre(testing::_, make_quote(0, 1, {kNoPrice, 0, 0, 5}),
                                   make_quote(0, 1, {0, 2 * kPriceScale, 0, 0}), make_trade(0, 1, {0, 7}),
                                   make_trade_summary(0, 1, {{kNoPrice, 0}, 0})));
  EXPECT_THAT(warnings,
              testing::ElementsAre(testing::HasSubstr("line 3, column 4"), testing::HasSubstr("line 4, column 8")));
}

TEST(Csv, NamesTheRightColumnForUnixTimesInAnotherUnit) {
  const std::array<std::string, 4> names{"time_s", "time_ms", "time_us", "time_ns"};
  const auto get_messages = [](const std::string& name, const std::string& time) {
    std::vector<std::string> messages;
    try {
      decode_trace(open_bytes(fmt::format("{0},symbol,price,size\n{1},A,1,1\n{1},A,2,1\n", name, time),
                              collect_warnings(messages)));
    } catch (const std::runtime_error& error) {
      messages.emplace_back(error.what());
    }
    return messages;
  };
  for (const std::string& name : names) {
    std::string time = "1700000000";
    for (const std::string& expected_name : names) {
      if (name == expected_name) {
        EXPECT_THAT(get_messages(name, time), testing::IsEmpty());
      } else {
        EXPECT_THAT(get_messages(name, time),
                    testing::ElementsAre(testing::HasSubstr("name the column " + expected_name)));
      }
      time += "000";
    }
  }
  EXPECT_THAT(get_messages("time_ms", "34200000"), testing::IsEmpty());  // 09:30, counted from midnight.
  EXPECT_THAT(get_messages("time_ns", "34200000000000"), testing::IsEmpty());
}

TEST(Csv, ReadsASizeWithAnExponentUnlessItMayBeRounded) {
  const auto read_size = [](const char* text) {
    return decode_bytes(fmt::format("time_ns,symbol,price,size\n1,A,1,{}\n", text)).updates.back().trade.size;
  };
  for (const char* text : {"1e+05", "1E+05", "1.0E5", "1.000000000000000000e+05", "1.00000E+05"})
    EXPECT_EQ(read_size(text), 100'000U) << text;
  EXPECT_EQ(read_size("1.250000e+06"), 1'250'000U);
  EXPECT_EQ(read_size("1.25e9"), 1'250'000'000U);
  for (const char* text : {"1.38E+12", "1.23457e+06", "1.25e+09"})
    EXPECT_THAT([&] { read_size(text); }, throws_error("may be rounded")) << text;
}

TEST(Csv, ReadsEveryRowWhateverAVendorWritesInTheOptionalColumns) {
  std::vector<std::string> warnings;
  const std::string text =
      "time_ns,symbol,kind,price,size,aggressor_side,venue_id,condition_flags,payload,payload\n"
      "1,A,trade,1,1,B,XNYS,@F,x,y\n1,A,trade,1,2,?,XNAS,70000,,\n1,A,trade,1,3,s,7,9,,\n";
  EXPECT_THAT(decode_trace(open_bytes(text, collect_warnings(warnings))).updates,
              testing::ElementsAre(testing::_, make_trade(0, 1, {kPriceScale, 1}, {0, Side::kBuy, 0}),
                                   make_trade(0, 1, {kPriceScale, 2}),
                                   make_trade(0, 1, {kPriceScale, 3}, {9, Side::kSell, 7})));
  EXPECT_THAT(warnings, testing::ElementsAre(testing::HasSubstr(R"(condition_flags="@F")"),
                                             testing::HasSubstr(R"(venue_id="XNYS")"),
                                             testing::HasSubstr(R"(aggressor_side="?")")));
}

}  // namespace
}  // namespace furlong
