#include "feed/files/block_format.hpp"
#include "feed/files/recording_parts.hpp"
#include "feed/recorded_stream.hpp"
#include "furlong/recording.hpp"

namespace furlong {
namespace {

using testing::HasSubstr;
using testing::IsEmpty;
using testing::ThrowsMessage;

struct Delivered {
  std::uint64_t epoch_counter;
  std::uint64_t sequence;
  std::string symbol;
  std::array<std::uint64_t, 3> payload;
  bool is_event_end;
  friend bool operator==(const Delivered&, const Delivered&) = default;
  friend void PrintTo(const Delivered& value, std::ostream* stream) {
    *stream << fmt::format("{}:{} {} end={}", value.epoch_counter, value.sequence, value.symbol, value.is_event_end);
  }
};

// What a strategy has seen in all of its runs.
struct Strategy {
  void on_update(const Update& update, const Delivery& delivery) {
    if (!has_snapshot) {
      EXPECT_EQ(delivery.fresh_until_ns, kNeverFreshNs);
      EXPECT_FALSE(subscriber->get_fresh_trade(delivery.instrument));
    }
    if (counts_only_trades && update.kind != UpdateKind::kTrade) return;
    updates.push_back({delivery.epoch.counter, delivery.sequence,
                       std::string(subscriber->get_symbol(delivery.instrument)), update.payload_words,
                       delivery.is_event_end && !counts_only_trades});
  }
  void on_gap(const Gap& gap) {
    if (!gap.is_part_of_snapshot()) gaps.push_back(gap);
  }
  void on_snapshot(const Snapshot&) { has_snapshot = true; }

  void start(const SubscriberOptions& options) {
    subscriber.emplace(options);
    has_snapshot = false;
  }
  void poll_until_current() {
    for (int count = 0; count < 100'000 && (!has_snapshot || subscriber->has_work()); ++count) {
      RecordedStream::get_clock_ns() += has_snapshot ? kMicrosecondNs : kMillisecondNs;
      subscriber->poll(*this);
    }
    ASSERT_TRUE(has_snapshot);
  }
  [[nodiscard]] bool has_gap_over(const Delivered& update) const {
    return std::ranges::any_of(gaps, [&](const Gap& gap) {
      // After an epoch_change, the new epoch is missing up to the next update.
      if (gap.cause == GapCause::kEpochChange && update.epoch_counter > gap.epoch.counter) return true;
      return update.epoch_counter >= gap.epoch.counter && update.sequence >= gap.first_sequence &&
             update.sequence <= gap.last_sequence;
    });
  }

  bool counts_only_trades = false;
  std::optional<Subscriber> subscriber;
  bool has_snapshot = false;
  std::vector<Delivered> updates;
  std::vector<Gap> gaps;
};

// The parameter is is_trades_only. The ring has 1,024 slots, and a part about 2 kB.
class RecordingReplayTest : public testing::TestWithParam<bool> {
 protected:
  void start_stream(std::uint64_t seed, std::vector<std::string> symbols = {}, std::uint64_t rotate_size_bytes = 2000) {
    reference_ = {GetParam()};
    strategy_ = {GetParam()};
    symbols_ = std::move(symbols);
    stream_.emplace(seed, std::vector<std::string>(), rotate_size_bytes, GetParam());
    stream_->record_all();
    reference_.start(stream_->make_subscriber_options(symbols_));
    reference_.poll_until_current();
  }
  void publish_updates(std::size_t count, bool is_recorded = true) {
    for (std::size_t index = 0; index < count; index += 200) {
      stream_->publish_updates(std::min<std::size_t>(200, count - index));
      stream_->publish_update(make_quote(0, 0, {1, 2, 3, 4}));  // A reader would hold back an open event.
      reference_.poll_until_current();
      if (is_recorded) stream_->record_all();
    }
  }
  void start_strategy(const ReaderPosition& start_after = {}, std::optional<std::int64_t> start_time_ns = {}) {
    SubscriberOptions options = stream_->make_subscriber_options(symbols_);
    options.start_after = start_after;
    options.recording = open_recording(stream_->get_path(), start_time_ns);
    strategy_.start(options);
  }
  void restart_strategy() { start_strategy(strategy_.subscriber->get_resume_position()); }

  // Returns the number of updates that a gap has replaced.
  std::size_t expect_each_update_once_or_in_a_gap() {
    std::size_t index = 0;
    for (const Delivered& update : reference_.updates) {
      const Delivered* const next = index < strategy_.updates.size() ? &strategy_.updates[index] : nullptr;
      if (next != nullptr && next->epoch_counter == update.epoch_counter && next->sequence == update.sequence) {
        EXPECT_EQ(std::tie(next->symbol, next->payload), std::tie(update.symbol, update.payload));
        ++index;
      } else if (!strategy_.has_gap_over(update)) {
        ADD_FAILURE() << "skipped silently: " << testing::PrintToString(update);
        break;
      }
    }
    EXPECT_EQ(index, strategy_.updates.size());
    return reference_.updates.size() - index;
  }

  std::optional<RecordedStream> stream_;
  std::vector<std::string> symbols_;
  Strategy reference_;  // It runs throughout.
  Strategy strategy_;
};

TEST_P(RecordingReplayTest, LateStartHasTheUpdatesAndEventEndsOfAReaderThatRanThroughout) {
  for (const std::vector<std::string>& symbols : {std::vector<std::string>{}, {"SYM1", "SYM12"}}) {
    start_stream(5, symbols);
    publish_updates(5000);
    publish_updates(600, false);
    start_strategy();
    strategy_.poll_until_current();
    publish_updates(100);
    strategy_.poll_until_current();
    EXPECT_GT(strategy_.updates.size(), 20U);
    EXPECT_EQ(strategy_.updates, reference_.updates);
    EXPECT_THAT(strategy_.gaps, IsEmpty());
    EXPECT_EQ(describe_valid_fields(get_market_state(*strategy_.subscriber)),
              describe_valid_fields(get_market_state(*reference_.subscriber)));
  }
}

TEST_P(RecordingReplayTest, RestartsOfStrategyRecorderAndPublisherLoseNothing) {
  for (std::uint64_t seed = 1; seed <= 4; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(seed);
    start_stream(seed, seed % 2 == 0 ? std::vector<std::string>{"SYM0", "SYM2"} : std::vector<std::string>{}, 20'000);
    start_strategy();
    for (int step = 0; step < 15; ++step) {
      publish_updates(random() % 2000);
      if (random() % 3 == 0) stream_->continue_in_next_epoch();
      publish_updates(1 + random() % 300, false);
      if (random() % 3 == 0) stream_->start_recorder({});
      if (random() % 2 == 0) stream_->record_all();
      restart_strategy();
      for (std::uint64_t count = random() % 12; count != 0; --count) strategy_.subscriber->poll(strategy_);
      stream_->record_all();
    }
    restart_strategy();
    strategy_.poll_until_current();
    EXPECT_EQ(strategy_.updates, reference_.updates);
    EXPECT_THAT(strategy_.gaps, IsEmpty());
  }
}

TEST_P(RecordingReplayTest, RecorderThatRestartsWithoutAMissedUpdateLosesNothing) {
  start_stream(5, {}, 1'000'000);
  publish_updates(1000);
  stream_->start_recorder({});
  stream_->record_all();
  publish_updates(2000);
  start_strategy();
  strategy_.poll_until_current();
  EXPECT_EQ(strategy_.updates, reference_.updates);
  EXPECT_THAT(strategy_.gaps, IsEmpty());
}

TEST_P(RecordingReplayTest, PartsThatAreBeingCompressedLoseNothing) {
  start_stream(5);
  publish_updates(10'000);
  for (const auto& [part_number, path] : find_parts(stream_->get_path())) {
    for (const char* suffix : {".gz", ".zst", ".xz"}) std::ofstream(path + suffix) << "unfinished output";
  }
  start_strategy();
  strategy_.poll_until_current();
  EXPECT_EQ(strategy_.updates, reference_.updates);
  EXPECT_THAT(strategy_.gaps, IsEmpty());
}

class RecordingReplayOfSymbols : public RecordingReplayTest {};

TEST_F(RecordingReplayOfSymbols, DowntimeAfterARunWithSelectedSymbolsIsAGap) {
  stream_.emplace(5, std::vector<std::string>{"SYM0"}, 1'000'000);
  reference_.start(stream_->make_subscriber_options({}));
  publish_updates(200);
  stream_->finish_recording();
  const ReaderPosition position = reference_.subscriber->get_resume_position();
  reference_.updates.clear();
  publish_updates(200, false);
  stream_->start_recorder({});
  stream_->record_all();
  publish_updates(2000);
  start_strategy(position);
  strategy_.poll_until_current();
  EXPECT_LT(expect_each_update_once_or_in_a_gap(), 300U);
}

TEST_F(RecordingReplayOfSymbols, ReplayWithoutAStartHasAGapForARunWithSelectedSymbols) {
  stream_.emplace(5, std::vector<std::string>{"SYM0"}, 1'000'000);
  reference_.start(stream_->make_subscriber_options({}));
  publish_updates(200);
  stream_->finish_recording();
  stream_->start_recorder({});
  stream_->record_all();
  publish_updates(2000);
  start_strategy();
  strategy_.poll_until_current();
  EXPECT_EQ(strategy_.gaps.size(), 1U);
  EXPECT_LT(expect_each_update_once_or_in_a_gap(), 300U);
}

TEST_P(RecordingReplayTest, RecorderThatIsKilledInTheOpeningKeyframeOfAPartLosesNothing) {
  start_stream(3, {}, 1'000'000);
  publish_updates(2000);
  stream_->finish_recording();
  for (const std::uint32_t part_number : {2, 3}) {
    stream_->start_recorder({});
    const std::string path = format_part_path(stream_->get_path(), part_number);
    stream_->kill_recorder();
    std::filesystem::resize_file(path, sizeof(BlockFileHeader) + sizeof(BlockHeader) + 1);
    publish_updates(200, false);
  }
  stream_->start_recorder({});
  stream_->record_all();
  publish_updates(2000);
  start_strategy();
  strategy_.poll_until_current();
  EXPECT_THAT(strategy_.gaps, IsEmpty());
  EXPECT_EQ(strategy_.updates, reference_.updates);
  MarketTable table;
  for (const Update& update : decode_paths({stream_->get_path() + ".*"}).updates) table.apply_entry(update);
  if (!GetParam()) {
    const auto symbol = stream_->get_subscriber().get_symbol({0});
    EXPECT_EQ(table.get_state(table.find_id(*Symbol::parse(symbol)).value()).volume,
              stream_->get_subscriber().get_last_state({0}).volume);
  }
}

TEST_P(RecordingReplayTest, EachHoleIsAGapAndNothingRepeats) {
  std::size_t missing_count = 0;
  for (std::uint64_t seed = 1; seed <= 4; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(seed);
    start_stream(seed);
    start_strategy();
    strategy_.poll_until_current();
    for (int step = 0; step < 12; ++step) {
      const std::uint64_t choice = random() % 6;
      if (choice == 0) stream_->start_session(random());
      if (choice == 1) stream_->publish_feed_gap();
      RecordedStream::get_clock_ns() += kSecondNs;  // Snapshots have a rate limit, and the reference must miss nothing.
      reference_.poll_until_current();
      publish_updates(random() % 2000, choice != 2);
      if (choice == 3) stream_->start_recorder({});
      if (const auto parts = find_parts(stream_->get_path()); choice == 4 && parts.size() > 2)
        std::filesystem::remove(std::prev(parts.end(), 2)->second);
      if (random() % 3 != 0) continue;
      restart_strategy();
      strategy_.poll_until_current();
    }
    restart_strategy();
    strategy_.poll_until_current();
    missing_count += expect_each_update_once_or_in_a_gap();
  }
  EXPECT_GT(missing_count, 0U);
}

TEST_P(RecordingReplayTest, MissingAndDamagedPartsAreGapsOfExactlyTheirUpdates) {
  start_stream(3, {}, 500);
  publish_updates(6000);
  std::filesystem::remove(format_part_path(stream_->get_path(), 3));
  std::fstream(format_part_path(stream_->get_path(), 6)).seekp(130).write("damage", 6);
  start_strategy();
  strategy_.poll_until_current();
  ASSERT_EQ(strategy_.gaps.size(), 2U);
  const auto covered_count = std::ranges::count_if(
      reference_.updates, [&](const Delivered& update) { return strategy_.has_gap_over(update); });
  EXPECT_EQ(expect_each_update_once_or_in_a_gap(), static_cast<std::size_t>(covered_count));
}

TEST_P(RecordingReplayTest, WaitsForACopyThatIsBehindTheRingAndEndsInsideABlock) {
  start_stream(3, {}, 0);
  publish_updates(5000);
  const std::string bytes = read_file(stream_->get_path());
  const std::string copy_path = stream_->get_path() + "-copy";
  std::ofstream(copy_path) << bytes.substr(0, bytes.size() / 2);
  SubscriberOptions options = stream_->make_subscriber_options({});
  options.recording = open_recording(copy_path);
  strategy_.start(options);
  for (int count = 0; count < 200; ++count) strategy_.subscriber->poll(strategy_);
  EXPECT_FALSE(strategy_.has_snapshot);
  std::ofstream(copy_path, std::ios::app) << bytes.substr(bytes.size() / 2);
  strategy_.poll_until_current();
  EXPECT_EQ(strategy_.updates, reference_.updates);
}

TEST_P(RecordingReplayTest, StartsAtATime) {
  start_stream(3);
  publish_updates(3000);
  RecordedStream::get_clock_ns() += kSecondNs;
  const std::int64_t start_time_ns = RecordedStream::read_wall_clock() - kSecondNs / 2;
  reference_.updates.clear();
  publish_updates(3000);
  start_strategy({}, start_time_ns);
  strategy_.poll_until_current();
  EXPECT_EQ(strategy_.updates, reference_.updates);
  EXPECT_THAT(strategy_.gaps, IsEmpty());

  std::filesystem::remove(format_part_path(stream_->get_path(), 1));
  start_strategy({}, 0);
  strategy_.poll_until_current();
  ASSERT_EQ(strategy_.gaps.size(), 1U) << "the recording starts after that time";
  EXPECT_EQ(strategy_.gaps[0].first_sequence, 1U);
}

INSTANTIATE_TEST_SUITE_P(Content, RecordingReplayTest, testing::Bool(),
                         [](const auto& test) { return test.param ? "trades" : "all"; });

TEST(RecordingReplayOptions, RefusesWhatWouldLackUpdatesSilently) {
  RecordedStream stream(1, {"SYM0"});
  stream.record_all();
  SubscriberOptions options = stream.make_subscriber_options({});
  const auto expect_refusal = [&](const char* text) {
    EXPECT_THAT([&] { Subscriber{options}; }, ThrowsMessage<std::runtime_error>(HasSubstr(text)));
  };
  options.recording = open_recording(stream.get_path());
  expect_refusal("it lacks symbols");
  options.stream = "other";
  expect_refusal("not a recording of stream=other");
  options.recording = open_recording(stream.get_path() + "-absent");
  expect_refusal("no such recording");
}

TEST(TradeRecording, HasNoValidStatusOrVolumeAndSoNothingFreshInAReplay) {
  RecordedStream stream(1, {}, 0, true);
  stream.publish_updates(100);
  stream.record_all();
  stream.publish_updates(900);
  stream.finish_recording();
  MarketTable table;
  std::size_t trade_count = 0;
  for (const Update& entry : decode_paths({stream.get_path()}).updates) {
    table.apply_entry(entry);
    EXPECT_NE(entry.kind, UpdateKind::kQuote);
    if (entry.kind != UpdateKind::kTrade) continue;
    ++trade_count;
    EXPECT_EQ(table.get_state(entry.instrument_id).valid_fields & (kStatusValid | kVolumeValid), 0);
  }
  EXPECT_GT(trade_count, 20U);
}

}  // namespace
}  // namespace furlong
