// A backtest of a recording delivers what a live subscriber did, with the same epochs and sequences.

#include "feed/files/block_writer.hpp"
#include "feed/recorded_stream.hpp"
#include "furlong/backtest.hpp"

namespace furlong {
namespace {

using Symbols = std::vector<std::string>;

struct PositionLog {
  void on_update(const Update& update, const Delivery& delivery) {
    lines.push_back(fmt::format("{}:{} {} kind={} {}", delivery.epoch.counter, delivery.sequence,
                                subscriber.get_symbol(delivery.instrument), static_cast<int>(update.kind),
                                fmt::join(update.payload_words, ",")));
  }
  void on_gap(const Gap& gap) {
    if (gap.is_part_of_snapshot()) return;
    lines.push_back(fmt::format("{}:{} {}", gap.epoch.counter, gap.first_sequence, get_name(gap.cause)));
  }

  Subscriber& subscriber;  // NOLINT(cppcoreguidelines-avoid-const-or-ref-data-members)
  std::vector<std::string> lines;
};

std::vector<std::string> run_backtest(const std::vector<std::string>& paths, const Symbols& symbols = {}) {
  Backtest backtest({.paths = paths}, {.symbols = symbols});
  PositionLog log{backtest.get_subscriber()};
  backtest.run_to_end(log);
  return log.lines;
}

class RecordedPosition : public testing::TestWithParam<Symbols> {
 protected:
  RecordedPosition() { record_all(); }

  void publish_step() {
    stream_.publish_updates(random_() % 100);
    for (std::uint64_t count = random_() % 3; count != 0; --count) stream_.publish_update(make_invalidation(0, 0, 0));
  }

  void record_all() {
    stream_.record_all();
    while (live_.has_work()) live_.poll(log_);
  }

  void expect_live_events() {
    stream_.finish_recording();
    EXPECT_GT(log_.lines.size(), 100U);
    EXPECT_EQ(run_backtest({stream_.get_path() + ".*"}, GetParam()), log_.lines);
  }

  std::mt19937_64 random_{1};
  RecordedStream stream_{1, GetParam(), 3000};
  Subscriber live_{stream_.make_subscriber_options(GetParam())};
  PositionLog log_{live_};
};

INSTANTIATE_TEST_SUITE_P(Subscriptions, RecordedPosition, testing::Values(Symbols{}, Symbols{"SYM1", "ABSENT"}),
                         [](const auto& parameter) { return parameter.param.empty() ? "All" : "OneSymbol"; });

TEST_P(RecordedPosition, EqualsTheLiveOneAcrossEmptyMessagesFeedGapsAndEpochs) {
  for (int step = 0; step < 100; ++step) {
    if (step % 10 == 3) stream_.publish_feed_gap();
    if (step % 10 == 6) stream_.continue_in_next_epoch();
    if (step % 30 == 29) stream_.start_session(step);
    publish_step();
    record_all();
  }
  expect_live_events();
}

TEST_P(RecordedPosition, RestartedRecorderLosesNoUpdateThatTheRingHas) {
  for (int step = 0; step < 40; ++step) {
    publish_step();
    record_all();
    if (step % 4 != 0) stream_.finish_recording();
    publish_step();
    if (step % 7 == 3) stream_.continue_in_next_epoch();
    if (step % 10 == 9) stream_.publish_feed_gap();
    publish_step();
    if (step % 4 == 0) continue;
    stream_.start_recorder(GetParam());
    record_all();
  }
  expect_live_events();
  EXPECT_EQ(std::ranges::count(replay_paths({stream_.get_path() + ".*"}), UpdateKind::kFeedGap, &Update::kind), 4);
}

TEST_P(RecordedPosition, JumpInsideAnEventKeepsItFresh) {
  stream_.publish_updates(100);
  record_all();
  for (const std::uint32_t id : {1, 2, 1}) {
    Update update = make_status(id, 0, TradingStatus::kAuction);
    update.flags = 0;
    stream_.publish_update(update);
  }
  stream_.publish_update(make_status(2, 0, TradingStatus::kAuction));
  stream_.finish_recording();
  struct {
    void on_update(const Update& update, const Delivery& delivery) {
      if (update.kind == UpdateKind::kStatus && update.status == TradingStatus::kAuction && delivery.is_fresh())
        sequences.push_back(delivery.sequence);
    }
    std::vector<std::uint64_t> sequences;
  } handler;
  Backtest({.paths = {stream_.get_path() + ".*"}}, {.symbols = {"SYM1"}}).run_to_end(handler);
  EXPECT_THAT(handler.sequences, testing::ElementsAre(101, 103));
}

TEST(RecordedEpoch, MayBeLowerInTheNextRecording) {
  const TemporaryDirectory directory;
  TraceBlock days;
  for (const std::uint64_t counter : {5, 2}) {
    const auto time_ns = static_cast<std::int64_t>(days.updates.size());
    days.append(time_ns, make_position_marker(kSnapshotBeginMarker, {{counter, 1}, 100 * counter}));
    days.append(time_ns, make_definition(0, 0, make_symbol("A")));
    days.append(time_ns, make_snapshot_end_marker({}, GapCause::kHostRecovery));
    days.append(time_ns, make_status(0, 0, TradingStatus::kTrading));
  }
  EXPECT_THAT(run_backtest({directory.write_file("days", encode_trace(days, write_binary_feed))}),
              testing::ElementsAre("5:501 A kind=3 3,0,0", "5:502 epoch_change", "2:201 A kind=3 3,0,0"));
}

}  // namespace
}  // namespace furlong
