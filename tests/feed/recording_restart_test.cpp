#include "feed/files/recording_parts.hpp"
#include "feed/recorded_stream.hpp"
#include "support/expected_failure.hpp"

namespace furlong {
namespace {

class RecordingRestart : public testing::Test {
 protected:
  // One run of a recorder that is killed, with two parts that each have a trade at `price`.
  void record_run(std::int64_t wall_time_ns, Price price) {
    RecordingOutput output(options_, wall_time_ns);
    for (const std::int64_t time_ns : {kSecondNs, 3 * kSecondNs}) {
      TraceBlock block;
      block.append(time_ns, make_definition(0, 0, make_symbol("A")));
      block.append(time_ns + kSecondNs, make_trade(0, 0, {price, 1}));
      output.write_block(block.get_buffer());
    }
  }

  std::vector<Price> replay_prices() const {
    std::vector<Price> prices;
    for (const Update& update : decode_paths({options_.path + ".*"}).updates) {
      if (update.kind == UpdateKind::kTrade) prices.push_back(update.trade.price);
    }
    return prices;
  }

  TemporaryDirectory directory_;
  RecordingOptions options_{.path = directory_.get_path("day"), .rotate_size_bytes = 1};
};

TEST_F(RecordingRestart, ContinuesInOrderEvenIfTheWallClockSteppedBack) {
  record_run(100 * kSecondNs, 1);
  record_run(50 * kSecondNs, 2);
  record_run(200 * kSecondNs, 3);
  EXPECT_THAT(replay_prices(), testing::ElementsAre(1, 1, 2, 2, 3, 3));
  options_.should_overwrite = true;
  record_run(kSecondNs, 4);
  EXPECT_THAT(replay_prices(), testing::ElementsAre(4, 4));
}

TEST_F(RecordingRestart, ReplaysAndContinuesAfterEveryTruncationOfTheLastPart) {
  record_run(kSecondNs, 1);
  const std::string part = read_file(format_part_path(options_.path, 2));
  std::vector<std::string> remainders{std::string(4096, '\0')};
  for (std::size_t size = 0; size < part.size(); ++size) remainders.push_back(part.substr(0, size));
  for (const std::string& remainder : remainders) {
    for (const std::uint32_t number : {2, 3, 4}) std::filesystem::remove(format_part_path(options_.path, number));
    static_cast<void>(directory_.write_file("day.000002", remainder));
    ASSERT_THAT(replay_prices(), testing::ElementsAre(1)) << remainder.size();
    record_run(kSecondNs, 2);
    ASSERT_THAT(replay_prices(), testing::ElementsAre(1, 2, 2)) << remainder.size();
  }
}

class ResumedRecording : public testing::Test {
 protected:
  ResumedRecording() {
    stream_.record_all();
    stream_.publish_updates(100);
    stream_.finish_recording();
    stream_.publish_updates(100);
  }

  // Returns the number of gaps in all parts, whose final state must be the reader's, as that of the last part is.
  std::ptrdiff_t record_next_run(const std::vector<std::string>& symbols = {}) {
    stream_.start_recorder(symbols);
    stream_.finish_recording();
    const std::vector<Update> updates = replay_paths({stream_.get_path() + ".*"});
    for (const auto& input : {updates, replay_paths({find_parts(stream_.get_path()).rbegin()->second})}) {
      MarketTable table;
      for (const Update& update : input) table.apply_entry(update);
      MarketState states;
      for (std::uint32_t id = 0; id < table.get_instrument_count(); ++id)
        states[std::string(table.get_state(id).symbol.get_text())] = table.get_state(id);
      EXPECT_EQ(describe_valid_fields(states), describe_valid_fields(stream_.get_reader_state()));
    }
    return std::ranges::count(updates, UpdateKind::kFeedGap, &Update::kind);
  }

  RecordedStream stream_{1, {}, 1'000'000};
  std::string first_part_ = format_part_path(stream_.get_path(), 1);
};

TEST_F(ResumedRecording, HasAStalePeriodAndNoGap) {
  EXPECT_EQ(record_next_run(), 0);
  int stale_period_count = 0;
  read_all(*flatten_snapshots(open_files(find_input_files(std::array{stream_.get_path() + ".*"}), {}),
                              [&] { ++stale_period_count; }));
  EXPECT_GE(stale_period_count, 1);
}

TEST_F(ResumedRecording, ContinuesAfterTheLastWholeBlockOfAKilledRecorder) {
  const std::string part = read_file(first_part_);
  for (std::size_t size = 400; size < part.size(); size += 37) {
    std::ofstream(first_part_) << part.substr(0, size);
    std::filesystem::remove(format_part_path(stream_.get_path(), 2));
    ASSERT_EQ(record_next_run(), 0) << size;
  }
}

TEST_F(ResumedRecording, HasAGapIfTheEarlierPartLosesItsEndAfterwards) {
  EXPECT_EQ(record_next_run(), 0);
  std::filesystem::resize_file(first_part_, std::filesystem::file_size(first_part_) - 1);
  EXPECT_EQ(record_next_run(), 1);
}

TEST_F(ResumedRecording, HasAGapAfterALapANewSessionOrWithOtherSymbols) {
  stream_.publish_updates(2 * RecordedStream::kRingSlots);
  EXPECT_EQ(record_next_run(), 1);
  stream_.start_session(2);
  stream_.publish_updates(100);
  EXPECT_EQ(record_next_run(), 2);
  EXPECT_EQ(record_next_run({"SYM1"}), 3);
  stream_.publish_updates(100);
  EXPECT_EQ(record_next_run(), 4);
}

TEST_F(ResumedRecording, OfAQuietSymbolContinuesAtTheCrashedRecordersPosition) {
  stream_.start_recorder({"SYM1"});
  stream_.record_all();
  for (std::uint64_t index = 0; index < 2 * RecordedStream::kRingSlots; ++index) {
    stream_.publish_update(make_quote(0, 1, {1, 2, 1, 1}));
    stream_.poll_recorder();
  }
  stream_.record_all();
  RecordedStream::get_clock_ns() += Recorder::kFlushIntervalNs;
  stream_.record_all();
  stream_.kill_recorder();
  const Update trade = make_trade(1, 2, {7, 7});
  stream_.publish_update(trade);
  EXPECT_EQ(record_next_run({"SYM1"}), 1);  // That of the changed subscription.
  EXPECT_EQ(replay_paths({stream_.get_path() + ".*"}).back().payload_words, trade.payload_words);
}

// The ring can be lapped in the time that the state of many books takes to decode.
TEST_F(ResumedRecording, FindsItsPositionBeforeItBuildsTheState) {
  const PartEnd end = read_part_end(first_part_).value_or(PartEnd{});
  ASSERT_TRUE(end.read_table);
  EXPECT_EQ(end.symbols.get_position().sequence, stream_.get_subscriber().get_sequence());
  EXPECT_EQ(end.symbols.find_id(make_symbol("SYM0")), 0U);
  EXPECT_FALSE(end.symbols.get_state(0).has_valid(kQuoteValid));
  std::filesystem::remove(first_part_);  // As a compression does.
  EXPECT_EQ(end.read_table().get_state(0).quote, stream_.get_reader_state().at("SYM0").quote);
}

TEST_F(ResumedRecording, HasNoGapAfterASymbolChangeInItsDowntime) {
  stream_.publish_update(make_definition(0, 1, make_symbol("NEW")));
  stream_.publish_update(make_trade(1, 2, {7, 7}));
  const std::ptrdiff_t gap_count = record_next_run();
  test_support::expect_failure("recorder-restart-across-rename", [&] { EXPECT_EQ(gap_count, 0); });
}

TEST_F(ResumedRecording, InvalidSubscriptionChangesNoFile) {
  EXPECT_THROW(stream_.start_recorder({std::string(30, 'A')}), std::invalid_argument);
  EXPECT_EQ(find_parts(stream_.get_path()).size(), 1U);
}

TEST(LongRecording, ReplaysWithTheStreamsMaxInstrumentsAfterSessionsOfNewSymbols) {
  RecordedStream stream(1, {}, 500);
  for (const int first_index : {0, 50, 100, 75, 150, 25}) {
    stream.start_session(1);
    for (std::uint32_t id = 0; id < 50; ++id) {
      stream.publish_update(make_definition(id, 0, make_symbol(fmt::format("S{}", first_index + id))));
      stream.publish_update(make_trade(id, 1, {first_index, id + 1}));
      if (id % 10 == 9) stream.record_all();
    }
    const std::string last_part = find_parts(stream.get_path()).rbegin()->second;
    for (const std::string& path : {last_part, stream.get_path() + ".*"}) {
      const TraceBlock block = decode_paths({path}, {.max_instruments = 50});
      EXPECT_THAT(block.updates, testing::Each(testing::Field(&Update::instrument_id, testing::Lt(50U))));
      ASSERT_EQ(describe_valid_fields(compute_state(block.updates)), describe_valid_fields(stream.get_reader_state()));
      EXPECT_THAT([&] { decode_paths({path}, {.max_instruments = 49}); }, throws_error("max_instruments=49"));
    }
  }
}

TEST(LongRecording, FollowsTheWallClock) {
  RecordedStream stream(1);
  for (int step = 0; step <= 1000; ++step) {
    RecordedStream::get_clock_ns() += 10 * kMillisecondNs - kMicrosecondNs;
    stream.publish_updates(8);
    stream.record_all();
  }
  stream.finish_recording();
  const std::int64_t end_time_ns = find_part_end_time_ns(stream.get_path()).value_or(0);
  // The clocks have drifted apart by 1 ms.
  EXPECT_LT(std::abs(end_time_ns - RecordedStream::read_wall_clock()), 10 * kMicrosecondNs);
}

}  // namespace
}  // namespace furlong
