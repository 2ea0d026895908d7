// A recording keeps each feed event whole and apart from the next one, wherever its blocks and parts end.

#include <set>

#include "feed/files/block_writer.hpp"
#include "feed/files/recording_parts.hpp"
#include "feed/recorded_stream.hpp"
#include "furlong/backtest.hpp"

namespace furlong {
namespace {

using testing::ElementsAre;

// Every event gives A and B the same bid.
struct BidLog {
  void check_bids() {
    const std::optional<Quote> first = subscriber.get_fresh_quote({0});
    const std::optional<Quote> second = subscriber.get_fresh_quote({1});
    if (first && second) {
      EXPECT_EQ(first->bid_price, second->bid_price) << "sequence=" << subscriber.get_sequence();
    }
  }
  void on_update(const Update& update, const Delivery& delivery) {
    check_bids();
    const bool is_new_quote = update.kind == UpdateKind::kQuote && (update.flags & kRefreshFlag) == 0;
    if (is_new_quote && delivery.is_event_end && delivery.is_fresh()) event_bids.push_back(update.quote.bid_price);
  }
  void on_snapshot(const Snapshot& /*snapshot*/) { check_bids(); }
  void on_status(Status /*status*/) { check_bids(); }

  Subscriber& subscriber;  // NOLINT(cppcoreguidelines-avoid-const-or-ref-data-members)
  std::vector<Price> event_bids;
};

// Returns the bid of each fresh, new quote that ends an event.
std::vector<Price> run_backtest(const std::string& path) {
  Backtest backtest({.paths = {path}}, {.symbols = {"A", "B"}});
  BidLog log{backtest.get_subscriber()};
  backtest.run_to_end(log);
  log.check_bids();
  return log.event_bids;
}

Update make_bid(std::uint32_t id, Price bid) { return make_quote(id, bid, {bid, bid, 1, 1}); }

// As a publisher numbers each update of a message but its last.
Update make_partial(Update update) {
  detail::set_feed_step(update, detail::kPartialStep);
  return update;
}

class RecordedEvent : public testing::Test {
 protected:
  void start_recorder(const std::vector<std::string>& symbols) {
    stream_.start_recorder(symbols);
    for (const std::uint32_t id : {0, 1, 2})
      stream_.publish_update(make_definition(id, 0, make_symbol(std::string(1, static_cast<char>('A' + id)))));
    for (const std::uint32_t id : {0, 1}) stream_.publish_update(make_bid(id, 0));
    stream_.record_all();
  }
  void publish_message(Price bid) {
    for (const Update& update : {make_partial(make_bid(0, bid)), make_partial(make_bid(1, bid)), make_bid(2, bid)})
      stream_.publish_update(update);
  }
  std::string write_file(const std::string& content) { return directory_.write_file("feed", content); }
  [[nodiscard]] std::string get_parts_pattern() const { return stream_.get_path() + ".*"; }
  std::string export_recording() {
    return write_file(export_csv(open_files(find_input_files(std::array{get_parts_pattern()}), {})));
  }

  TemporaryDirectory directory_;
  RecordedStream stream_{1, {}, 1};
};

TEST_F(RecordedEvent, FullBlockEndsAtAnEventEnd) {
  start_recorder({});
  for (Price bid = 1; bid <= 4 * static_cast<Price>(kMaxBlockEntryCount); ++bid) {
    publish_message(bid);
    stream_.poll_recorder();
  }
  stream_.finish_recording();
  const auto parts = find_parts(stream_.get_path());
  EXPECT_GE(parts.size(), 12U);
  for (const auto& [number, path] : parts) run_backtest(path);
  EXPECT_EQ(run_backtest(get_parts_pattern()).size(), 4 * kMaxBlockEntryCount);
}

TEST_F(RecordedEvent, MessageThatEndsOnAnUnrecordedSymbolEndsItsEvent) {
  start_recorder({"A", "B"});
  for (const Price bid : {1, 2, 3}) publish_message(bid);
  stream_.finish_recording();
  EXPECT_THAT(run_backtest(get_parts_pattern()), ElementsAre(1, 2, 3));
  EXPECT_THAT(run_backtest(export_recording()), ElementsAre(1, 2, 3));
}

// Release 0.3 recorded the feed steps, and the flags as the feed had set them.
TEST_F(RecordedEvent, MessagesOfAnEarlierReleaseAreWholeAndEndWhenTimeAdvances) {
  TraceBlock block;
  for (const std::uint32_t id : {0, 1}) block.append(0, make_definition(id, 0, make_symbol(id == 0 ? "A" : "B")));
  for (const Price bid : {1, 2, 3}) {
    for (const std::uint32_t id : {0, 1}) block.append(bid * kMillisecondNs, make_partial(make_bid(id, bid)));
  }
  EXPECT_THAT(run_backtest(write_file(encode_trace(block, write_binary_feed))), ElementsAre(1, 2, 3));
  EXPECT_THAT(run_backtest(write_file(export_csv(std::make_unique<BufferedTrace>(block)))), ElementsAre(1, 2, 3));
}

TEST_F(RecordedEvent, RefreshInsideAMessageSplitsNoEvent) {
  start_recorder({});
  for (const Update& update :
       {make_partial(make_bid(0, 1)), make_partial(make_trade_summary(0, 1, {{1, 1}, 1})), make_bid(1, 1)}) {
    stream_.publish_update(update);
  }
  stream_.finish_recording();
  EXPECT_THAT(run_backtest(get_parts_pattern()), ElementsAre(1));
  EXPECT_THAT(run_backtest(export_recording()), ElementsAre(1));
}

TEST_F(RecordedEvent, EventThatPausedIsWholeInACsv) {
  start_recorder({});
  Update first = make_bid(0, 1);
  first.flags = 0;
  Update last = make_bid(1, 1);
  last.source_time_ns = 2;
  for (const Update& update : {first, last}) {
    RecordedStream::get_clock_ns() += kMicrosecondNs;
    stream_.publish_update(update);
    stream_.continue_in_next_epoch();  // The recorder then delivers the first part by itself.
    stream_.record_all();
  }
  stream_.finish_recording();
  run_backtest(get_parts_pattern());
  run_backtest(export_recording());
}

// The second part opens with the first run's state, and a gap ends that stale period.
TEST_F(RecordedEvent, ExportHasNothingFreshOfTheRunBeforeItsPartOrRange) {
  start_recorder({});
  publish_message(100);
  stream_.finish_recording();
  const std::size_t first_part_count = find_parts(stream_.get_path()).size();
  RecordedStream::get_clock_ns() += kSecondNs;
  stream_.start_session(2);
  start_recorder({});
  publish_message(200);
  stream_.finish_recording();
  std::vector<InputFile> parts = find_input_files(std::array{get_parts_pattern()});
  const auto list_fresh_bids = [&](const FileOptions& options) {
    Backtest backtest({.paths = {write_file(export_csv(open_files(parts, options)))}}, {.symbols = {"A"}});
    struct {
      void on_update(const Update& /*update*/, const Delivery& /*delivery*/) {
        if (const auto quote = subscriber->get_fresh_quote({0})) bids.insert(quote->bid_price);
      }
      Subscriber* subscriber;
      std::set<Price> bids;
    } handler{&backtest.get_subscriber(), {}};
    backtest.run_to_end(handler);
    return handler.bids;
  };
  const FileTime downtime{kSecondNs / 2, true};
  EXPECT_THAT(list_fresh_bids({.begin_time = downtime}), ElementsAre(0, 200));
  EXPECT_THAT(list_fresh_bids({.begin_time = downtime, .end_time = FileTime{downtime.time_ns + 1, true}}),
              ElementsAre());
  parts.erase(parts.begin(), parts.begin() + static_cast<std::ptrdiff_t>(first_part_count));
  EXPECT_THAT(list_fresh_bids({}), ElementsAre(0, 200));
}

TEST_F(RecordedEvent, ExportOfAPartInsideAnEventHasNothingFresh) {
  start_recorder({});
  stream_.publish_update(make_partial(make_bid(0, 1)));
  stream_.publish_heartbeat();
  stream_.finish_recording();
  for (const std::vector<std::string>& symbols : {std::vector<std::string>{}, {"A", "B"}}) {
    stream_.start_recorder(symbols);
    stream_.finish_recording();
    const std::string last_part = find_parts(stream_.get_path()).rbegin()->second;
    run_backtest(write_file(export_csv(open_files(find_input_files(std::array{last_part}), {}))));
  }
  for (const auto& [number, path] : find_parts(stream_.get_path())) std::filesystem::remove(path);
  stream_.start_recorder({});
  stream_.record_all();
  stream_.kill_recorder();
  run_backtest(export_recording());
}

TEST_F(RecordedEvent, MergedDefinitionWithUnknownFieldsSplitsNoEvent) {
  const std::string header = "time_ns,symbol,kind,bid_price,invalid_fields,update_flags\n";
  static_cast<void>(write_file(header + "0,C,quote,1,,\n"));
  const std::string rows = "1,A,quote,1,,0\n1,B,quote,1,,\n2,A,quote,2,,0\n2,C,definition,,16,0\n2,B,quote,2,,\n";
  static_cast<void>(directory_.write_file("feed2", header + rows));
  EXPECT_THAT(run_backtest(directory_.get_path("feed*")), ElementsAre(kPriceScale, 2 * kPriceScale));
}

TEST_F(RecordedEvent, OverlappingCsvFilesKeepAQuoteWithItsLevels) {
  const std::string header = "time_ns,symbol,kind,bid_price,price,size,volume,update_flags\n";
  std::string rows = "1,A,book_reset,,,5,0,0\n";
  for (int bid = 1; bid <= 6; ++bid)
    rows += fmt::format("{0},A,bid_level,,{1},1,1,0\n{0},A,quote,{1},,,,1\n", (bid + 1) / 2, bid);
  static_cast<void>(write_file(header + rows));
  static_cast<void>(directory_.write_file("feed2", header + rows + "9,A,bid_level,,0,1,1,1\n"));
  Backtest backtest({.paths = {directory_.get_path("feed*")}}, {.symbols = {"A"}});
  struct {
    void on_event_end() {
      const std::optional<Quote> quote = subscriber->get_fresh_quote({0});
      const std::optional<Book> book = subscriber->get_fresh_book({0});
      if (!quote || !book) return;
      EXPECT_EQ(quote->bid_price, book->bids[0].price);
      bids.insert(quote->bid_price / kPriceScale);
    }
    Subscriber* subscriber;
    std::set<Price> bids;
  } handler{&backtest.get_subscriber(), {}};
  backtest.run_to_end(handler);
  EXPECT_THAT(handler.bids, testing::IsSupersetOf({2, 4, 6}));
}

TEST_F(RecordedEvent, ExportedSnapshotShowsNoDefaultVolume) {
  start_recorder({});
  stream_.publish_update(make_trade(0, 1, {1, 500}));
  stream_.record_all();
  stream_.finish_recording();
  const std::string last_part = find_parts(stream_.get_path()).rbegin()->second;
  Backtest backtest({.paths = {write_file(export_csv(open_files(find_input_files(std::array{last_part}), {})))}},
                    {.symbols = {"A"}});
  struct {
    void on_update(const Update& /*update*/, const Delivery& delivery) {
      if (const auto volume = subscriber->get_fresh_volume(delivery.instrument)) volumes.push_back(*volume);
    }
    Subscriber* subscriber;
    std::vector<std::uint64_t> volumes;
  } handler{&backtest.get_subscriber(), {}};
  backtest.run_to_end(handler);
  ASSERT_THAT(handler.volumes, testing::Contains(500));
  EXPECT_THAT(handler.volumes, testing::Each(500));
}

TEST_F(RecordedEvent, FirstCsvRowOfASymbolSplitsNoEvent) {
  const std::string header = "time_ns,symbol,bid_price,update_flags\n";
  const std::string rows = "1,A,1,0\n1,B,1,\n2,A,2,0\n2,NEW,2,0\n2,B,2,\n";
  EXPECT_THAT(run_backtest(write_file(header + rows)), ElementsAre(kPriceScale, 2 * kPriceScale));
  static_cast<void>(directory_.write_file("feed2", header + "0,OTHER,1,\n"));
  EXPECT_THAT(run_backtest(directory_.get_path("feed*")), ElementsAre(kPriceScale, 2 * kPriceScale));
}

}  // namespace
}  // namespace furlong
