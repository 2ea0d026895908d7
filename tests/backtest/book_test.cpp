// Books in files, backtests and the refresh cycle, as a subscriber sees them.

#include <random>

#include "feed/dbn_builder.hpp"
#include "feed/files/block_writer.hpp"
#include "feed/files/fixed_record_file.hpp"
#include "feed/recorded_stream.hpp"
#include "feed/refreshing_trace.hpp"
#include "feed/trace_helpers.hpp"
#include "furlong/backtest.hpp"
#include "furlong/order_book.hpp"
#include "support/book_model.hpp"

namespace furlong {
namespace {

using testing::ElementsAre;
using Books = std::vector<std::string>;

// "BIDS|ASKS", with PRICExSIZE/ORDER_COUNT for each level.
std::string format_book(const std::optional<Book>& book) {
  if (!book) return "none";
  std::string text;
  for (const std::span<const BookLevel> levels : {book->get_bids(), book->get_asks()}) {
    for (const BookLevel& level : levels) {
      text +=
          format_price(level.price) + "x" + std::to_string(level.size) + "/" + std::to_string(level.order_count) + " ";
    }
    text += "|";
  }
  return text.substr(0, text.size() - 1);
}

// The successive different answers of get_fresh_book for the first instrument, in each callback.
struct BookLog {
  void on_update(const Update& /*update*/, const Delivery& /*delivery*/) { query_book(); }
  void on_gap(const Gap& /*gap*/) { query_book(); }
  void on_status(Status /*status*/) { query_book(); }
  void query_book() {
    const std::string book = format_book(subscriber->get_fresh_book({0}));
    if (books.empty() ? book != "none" : book != books.back()) books.push_back(book);
  }

  const Subscriber* subscriber;
  Books books;
};

Books list_books(Backtest& backtest) {
  BookLog log{&backtest.get_subscriber()};
  backtest.run_to_end(log);
  return log.books;
}

class BookFiles : public testing::Test {
 protected:
  Books play_files(const std::vector<std::string>& contents, std::uint32_t book_depth = 0) const {
    BacktestOptions options{.book_depth = book_depth};
    for (const std::string& content : contents)
      options.paths.push_back(directory_.write_file(std::to_string(options.paths.size()), content));
    Backtest backtest(options);
    return list_books(backtest);
  }
  Books play_csv(const std::string& rows) const { return play_files({kHeader + rows}); }

  static inline const std::string kHeader = "time_ns,symbol,kind,price,size,volume,update_flags\n";
  TemporaryDirectory directory_;
};

TEST_F(BookFiles, InsertionDropsTheWorstLevelAndSizeZeroRemovesOne) {
  EXPECT_THAT(
      play_csv("1,A,book_reset,,2,,\n2,A,bid_level,10,1,1,\n3,A,bid_level,9,2,,\n4,A,bid_level,11,3,2,\n"
               "5,A,bid_level,8,4,1,\n6,A,ask_level,-1,5,1,\n7,A,bid_level,11,0,,\n"),
      ElementsAre("|", "10x1/1 |", "10x1/1 9x2/0 |", "11x3/2 10x1/1 |", "11x3/2 10x1/1 |-1x5/1 ", "10x1/1 |-1x5/1 "));
}

TEST_F(BookFiles, OnlyAWholeRestatementEndsAFeedGap) {
  EXPECT_THAT(play_csv("1,A,book_reset,,2,1,\n2,A,bid_level,10,1,1,\n3,,feed_gap,,,,\n4,A,bid_level,9,2,1,\n"),
              ElementsAre("10x1/1 |", "none"));
  ScriptedBacktest script({.symbols = {"A"}});
  script.add_update("A", make_book_reset(0, 0, {2, 0}));
  script.add_feed_gap();
  script.add_status("A", TradingStatus::kTrading);
  for (const Update& update :
       {make_bid_level(0, 0, {kPriceScale, 1, 1}), make_book_reset(0, 0, {2, 2}),
        make_bid_level(0, 0, {2 * kPriceScale, 1, 1}), make_ask_level(0, 0, {3 * kPriceScale, 1, 1})}) {
    script.add_delay(1);
    script.add_update("A", update);
  }
  EXPECT_THAT(list_books(script), ElementsAre("|", "none", "2x1/1 |3x1/1 "));
}

TEST(ScriptedBook, SurvivesAGap) {
  ScriptedBacktest script({.symbols = {"A"}});
  const std::array<BookLevel, 2> levels{{{kPriceScale, 1, 2}, {2 * kPriceScale, 3, 4}}};
  script.add_book("A", levels, {});
  script.begin_gap();
  script.add_book("A", {}, levels);
  script.end_gap();
  EXPECT_THAT(list_books(script), ElementsAre("2x3/4 1x1/2 |", "none", "|1x1/2 2x3/4 "));
}

TEST_F(BookFiles, BadRowsAreRefused) {
  EXPECT_THAT([&] { play_csv("1,A,book_reset,,21,,\n"); }, throws_error("the depth, an integer from 1 to 20"));
  EXPECT_THAT([&] { play_csv("1,A,book_reset,,2,5,\n"); }, throws_error("levels that follow, an integer from 0 to 4"));
  EXPECT_THAT([&] { play_csv("1,A,bid_level,,2,5,\n"); }, throws_error("a level needs a price"));
  EXPECT_THAT([&] { play_csv("1,A,ask_level,1,4294967296,1,\n"); }, throws_error("from 0 to 4294967295"));
}

TEST_F(BookFiles, MergedFileChangesOnlyABookThatItHasReset) {
  EXPECT_THAT(
      play_files(
          {kHeader + "1,A,book_reset,,2,,\n3,A,bid_level,10,1,1,\n",
           kHeader + "2,A,bid_level,7,1,1,\n4,A,bid_level,8,1,1,\n5,A,book_reset,,2,1,0\n5,A,ask_level,9,1,1,\n"}),
      ElementsAre("|", "10x1/1 |", "none", "|9x1/1 "));
}

TEST_F(BookFiles, OverlappingFileRepeatsTheLossThatFollowsItsReset) {
  for (const std::string loss_rows : {"2,A,invalidation,,,,,32\n", "2,,feed_gap,,,,,\n3,A,status,,,,trading,\n"}) {
    const std::string file = "time_ns,symbol,kind,price,size,volume,status,invalid_fields\n2,A,book_reset,,2,,,\n" +
                             loss_rows + "4,A,bid_level,8,1,1,,\n";
    EXPECT_EQ(play_files({file, file + "5,A,bid_level,9,1,1,,\n"}).back(), "none") << loss_rows;
  }
}

TEST_F(BookFiles, RefreshesFormatsAndRangesKeepEveryBook) {
  const GeneratorConfig config{.instrument_count = 3,
                               .duration_ns = kSecondNs,
                               .rate = 3000,
                               .halts_per_second = 0,
                               .listings_per_second = 0,
                               .book_depth = 10};
  Books expected_books;
  test_support::BookModel model;
  for (const Update& update : generate_trace(config).updates) {
    if (update.instrument_id == 0) model.apply_update(update);
    const Book book = model.get_book();
    if (book.depth == 0 || (update.flags & kEndOfEventFlag) == 0) continue;
    ASSERT_TRUE(book.bid_count == 10 && book.ask_count == 10 && book.bids[0].price < book.asks[0].price);
    if (expected_books.empty() || expected_books.back() != format_book(book))
      expected_books.push_back(format_book(book));
  }
  ASSERT_GT(expected_books.size(), 300U);
  for (const auto write_feed : {write_csv_feed, write_binary_feed, write_fixed_record_feed}) {
    RefreshingTrace trace(std::make_unique<Generator>(config), 20 * kMillisecondNs, 3, false);
    OutputFile output(directory_.get_path("books"), WriteMode::kAtomic, true);
    write_feed(trace, output);
    Backtest whole({.paths = {directory_.get_path("books")}});
    EXPECT_EQ(list_books(whole), expected_books);
    Backtest range({.paths = {directory_.get_path("books")}, .begin_time_ns = kSecondNs / 2});
    const Books books = list_books(range);
    ASSERT_GT(books.size(), 100U);
    EXPECT_EQ(books, Books(expected_books.end() - std::ssize(books), expected_books.end()));
  }
}

// By symbol: the valid ones, also in a restatement.
std::map<std::string, std::string> list_last_books(const Subscriber& subscriber) {
  std::map<std::string, std::string> books;
  for (std::uint32_t index = 0; index < subscriber.get_instrument_count(); ++index) {
    if (!subscriber.get_last_state({index}).has_valid(kDefinitionValid | kBookValid)) continue;
    const Book book = subscriber.get_last_book({index}).value();
    books[std::string(subscriber.get_symbol({index}))] = format_book(book) + std::to_string(book.missing_level_count);
  }
  return books;
}

TEST_F(BookFiles, RecordingAndItsCsvHaveTheBooksOfTheReaderAfterLapsFeedGapsAndEpochs) {
  std::size_t book_count = 0;
  for (std::uint64_t seed = 0; seed < 12; ++seed) {
    std::mt19937_64 random(seed);
    RecordedStream stream(seed);
    stream.set_book_depth(1 + seed);
    stream.start_session(seed + 1);
    for (int step = 0; step < 20; ++step) {
      stream.publish_random_step(random);
      if (random() % 2 == 0) stream.record_all();
    }
    const std::string recording = stream.record_all();
    OutputFile output(directory_.get_path("books.csv"), WriteMode::kAtomic, true);
    write_scheduled_csv_feed(*flatten_snapshots(open_bytes(recording, {}), [] {}), output);
    const auto expected_books = list_last_books(stream.get_subscriber());
    book_count += expected_books.size();
    for (const std::string& path : {stream.get_path(), directory_.get_path("books.csv")}) {
      Backtest backtest({.paths = {path}, .max_instruments = 256});
      list_books(backtest);
      EXPECT_EQ(list_last_books(backtest.get_subscriber()), expected_books) << "seed=" << seed << " path=" << path;
    }
  }
  EXPECT_GT(book_count, 30U);
}

class MboFile : public BookFiles {
 protected:
  static constexpr std::uint8_t kLast = 0x80;
  static constexpr std::uint8_t kSnapshot = 0x20;

  void add_order(char action, std::uint64_t order_id, char side, Price price, std::uint32_t size,
                 std::uint8_t flags = kLast) {
    builder_.add_record(0xA0, 56, 7, time_ns_).put_value(16, order_id).put_value(24, price * kPriceScale);
    builder_.put_value(32, size).put_value(36, flags).put_value(38, action).put_value(39, side).put_value(40, time_ns_);
    if ((flags & kLast) != 0) ++time_ns_;
  }
  Books play_file() const { return play_files({builder_.get_bytes()}, 2); }

  DbnBuilder builder_{3, {{"A", 20201228, 20201229, "7"}}};
  std::int64_t time_ns_ = DbnBuilder::kTimeNs;
};

TEST_F(MboFile, EventsChangeTheBookAtTheirLastRecord) {
  add_order('R', 0, 'N', 0, 0);
  add_order('A', 1, 'B', 10, 5, 0);
  add_order('A', 2, 'B', 10, 6, 0);
  add_order('A', 3, 'B', 9, 7, 0);
  add_order('A', 4, 'B', 8, 8);
  add_order('T', 0, 'A', 10, 2, 0);
  add_order('F', 1, 'B', 10, 2, 0);
  add_order('C', 1, 'B', 10, 2);
  add_order('M', 3, 'B', 7, 1);
  EXPECT_THAT(play_file(), ElementsAre("|", "10x11/2 9x7/1 |", "10x9/2 9x7/1 |", "10x9/2 8x8/1 |"));
  const MarketState state = compute_state(decode_trace(open_bytes(builder_.get_bytes(), {.book_depth = 2})).updates);
  EXPECT_EQ(state.at("A").quote, (Quote{10 * kPriceScale, kNoPrice, 9, 0}));
  EXPECT_EQ(state.at("A").volume, 2U);
  EXPECT_THAT([&] { decode_bytes(builder_.get_bytes()); }, throws_error("need a book_depth"));
}

TEST_F(MboFile, BookIsValidOnlyFromASnapshotToAContradiction) {
  add_order('A', 1, 'B', 10, 5);
  add_order('A', 2, 'A', 12, 6, kSnapshot);
  add_order('A', 3, 'A', 11, 7, kSnapshot | kLast);
  add_order('C', 1, 'B', 10, 5);
  add_order('A', 4, 'B', 9, 1);
  add_order('A', 3, 'A', 11, 7, kSnapshot | kLast);
  add_order('A', 5, 'B', 9, 1, kLast | 4);
  EXPECT_THAT(play_file(), ElementsAre("|11x7/1 12x6/1 ", "none", "|11x7/1 ", "none"));
}

TEST_F(MboFile, Mbp10RecordsGiveTheirLevels) {
  const auto add_record = [&](const std::vector<Price>& bid_prices, std::uint8_t flags = kLast) {
    ++time_ns_;
    builder_.add_record(0x0A, 368, 7, time_ns_).put_value(28, 'A').put_value(30, flags).put_value(32, time_ns_);
    for (std::size_t index = 0; index < 10; ++index) {
      const Price price = index < bid_prices.size() ? bid_prices[index] * kPriceScale : kNoPrice;
      builder_.put_value(48 + 32 * index, Quote{price, kNoPrice, 5, 0}).put_value(72 + 32 * index, 3U);
    }
  };
  add_record({10, 9, 8});
  add_record({11, 10, 9});
  add_record({11}, kLast | 4);
  add_record({11});
  add_record({10, 11});
  EXPECT_THAT(play_file(), ElementsAre("10x5/3 9x5/3 |", "11x5/3 10x5/3 |", "none", "11x5/3 |", "none"));
}

TEST(BookChanges, TurnAnyBookIntoAnyOther) {
  std::mt19937_64 random(1);  // NOLINT(cert-msc32-c,cert-msc51-cpp)
  OrderBook orders;
  test_support::BookModel model;
  Book previous;
  for (int round = 0; round < 20'000; ++round) {
    const std::uint64_t change_count = 1 + random() % 4 / 3 * (random() % 8);
    for (std::uint64_t index = 0; index < change_count; ++index) {
      const std::uint64_t order_id = random() % 24;
      if (orders.delete_order(order_id)) continue;
      ASSERT_TRUE(
          orders.add_order(order_id, {random() % 2 == 0, static_cast<Price>(random() % 12) - 6, 1 + random() % 3}));
    }
    const Book book = orders.get_book(4, 0);
    std::size_t update_count = 0;
    emit_book_changes(0, previous, book, [&](const Update& update) {
      model.apply_update(update);
      ++update_count;
    });
    ASSERT_EQ(model.get_book(), book) << "round=" << round;
    // One order changes one level. Only its removal can bring another into the depth.
    ASSERT_TRUE(update_count <= 2 * change_count || round == 0);
    previous = book;
  }
}

}  // namespace
}  // namespace furlong
