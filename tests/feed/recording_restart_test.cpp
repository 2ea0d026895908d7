#include "feed/files/recording_parts.hpp"
#include "feed/recorded_stream.hpp"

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
