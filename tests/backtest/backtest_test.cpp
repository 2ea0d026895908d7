#include "furlong/backtest.hpp"

#include <fmt/format.h>

#include <random>

#include "backtest/event_log.hpp"
#include "feed/files/block_writer.hpp"
#include "feed/recorded_stream.hpp"

namespace furlong {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::MatchesRegex;

template <typename Function>
struct UpdateHandler {
  Function function;
  void on_update(const Update& update, const Delivery& delivery) { function(update, delivery); }
};

template <typename Function>
std::size_t visit_updates(Backtest& backtest, Function function) {
  return backtest.run_to_end(UpdateHandler<Function>{function});
}

TEST(ScriptedBacktest, EndsIfOnChangeRequestsEachChangeThatIsNotFresh) {
  ScriptedBacktest script({.conflate = true});
  struct {
    Subscriber* subscriber;
    std::vector<bool> answers;
    void on_change(const InstrumentState&, const Change& change) {
      answers.push_back(change.is_fresh());
      if (answers.size() < 100 && !change.is_fresh()) subscriber->request_change(change.instrument);
    }
  } handler{&script.get_subscriber()};
  script.add_quote("IBM", {1, 2, 3, 4});
  script.run_to_end(handler);
  handler.answers.clear();
  script.set_stale(true);
  script.add_quote("IBM", {5, 6, 7, 8});
  script.add_delay(kMillisecondNs);
  script.set_stale(false);
  script.run_to_end(handler);
  EXPECT_THAT(std::exchange(handler.answers, {}), ElementsAre(false, true));
  script.add_feed_gap();
  script.add_quote("IBM", {5, 6, 7, 8});
  script.run_to_end(handler);
  EXPECT_THAT(handler.answers, testing::AllOf(testing::SizeIs(testing::Lt(3)), testing::Contains(false)));
}

TEST(ScriptedBacktest, DeliversUpdatesStalenessAndGapsOnItsOwnClock) {
  ScriptedBacktest script({.symbols = {"IBM", "BAC"}});
  EventLog log(script);
  script.add_quote("IBM", {100, 101, 1, 1});
  script.add_quote("OTHER", {5, 6, 1, 1});
  script.add_trade("BAC", {1, 1});
  script.add_delay(5 * kSecondNs);
  EXPECT_THAT(log.collect_events(), ElementsAre("0 snapshot of 0", "0 live", "0 quote bid=100"));

  script.set_stale(true);
  script.add_quote("IBM", {102, 103, 1, 1});
  script.add_delay(2 * kSecondNs);
  script.set_stale(false);
  EXPECT_THAT(log.collect_events(), ElementsAre("5000 stale", "5000 old quote", "5980 blind", "7000 live bid=102"));

  for (const Price bid_price : {104, 105}) {
    script.begin_gap();
    script.add_quote("IBM", {bid_price, 110, 1, 1});
    script.end_gap();
    EXPECT_THAT(log.collect_events(), ElementsAre("7000 stale", "7000 host_recovery", "7000 snapshot of 1",
                                                  fmt::format("7000 live bid={}", bid_price)));
  }

  script.add_feed_gap();
  script.add_quote("IBM", {106, 110, 1, 1});
  script.add_status("IBM", TradingStatus::kTrading);
  script.add_quote("IBM", {107, 110, 1, 1});
  EXPECT_THAT(log.collect_events(), ElementsAre("7000 feed_gap", "7000 old quote", "7000 quote bid=107"));
  EXPECT_THAT(log.collect_events(), IsEmpty());
}

TEST(ScriptedBacktest, RejectsBadArgumentsAndKeepsClocksApart) {
  ScriptedBacktest first;
  const ScriptedBacktest second;
  EXPECT_THAT([&] { first.add_quote("", {}); }, throws_error("symbol must be"));
  EXPECT_THAT([&] { first.add_status("A", TradingStatus{9}); }, throws_error("status must be"));
  EXPECT_THAT([&] { first.add_delay(-1); }, throws_error("duration_ns=-1"));
  EXPECT_THAT([&] { first.end_gap(); }, throws_error("must alternate"));
  first.add_delay(7);
  EventLog(first).collect_events();
  EXPECT_EQ(first.get_subscriber().get_time_ns(), 7);
  EXPECT_EQ(second.get_subscriber().get_time_ns(), 0);
}

class FeedBacktest : public testing::Test {
 protected:
  TemporaryDirectory directory_;
  TraceBlock feed_ = generate_trace({.instrument_count = 200,
                                     .update_count = 100'000,
                                     .rate = 500,
                                     .burst_rate = 5e6,
                                     .burst_period_ns = 100 * kMillisecondNs,
                                     .burst_duration_ns = kMillisecondNs});
  std::string path_ = directory_.write_file("feed", encode_trace(feed_, write_binary_feed));
};

TEST_F(FeedBacktest, DeliversEachUpdateFreshAtItsTimeAndShowsNoLaterState) {
  Backtest backtest({.paths = {path_}});
  const Subscriber& subscriber = backtest.get_subscriber();
  TraceBlock actual;
  visit_updates(backtest, [&](const Update& update, const Delivery& delivery) {
    actual.append(subscriber.get_time_ns(), update);
    ASSERT_TRUE(delivery.is_fresh());
    ASSERT_TRUE(update.kind != UpdateKind::kQuote || subscriber.get_fresh_quote(delivery.instrument) == update.quote);
  });
  EXPECT_TRUE(actual.updates == feed_.updates);
  EXPECT_TRUE(actual.times_ns == feed_.times_ns);
}

TEST_F(FeedBacktest, KeepsASubscriberOfFewSymbolsLiveAndGivesTheSameEventsEachTime) {
  std::array<std::vector<std::string>, 3> runs;
  for (auto& events : runs) {
    Backtest backtest({.paths = {path_}, .is_subscription_fixed = &events == &runs.back()},
                      {.symbols = {"SYM7", "SYM150"}});
    events = EventLog(backtest).collect_events();
    EXPECT_EQ(backtest.get_subscriber().get_fresh_quote({0}), compute_state(feed_.updates).at("SYM7").quote);
  }
  EXPECT_EQ(runs[0], runs[1]);
  EXPECT_EQ(runs[0], runs[2]);
  EXPECT_THAT(runs[0], testing::Each(testing::Not(testing::ContainsRegex("stale|old"))));
}

TEST_F(FeedBacktest, SupportsConflationAndChangingSubscriptions) {
  struct {
    std::map<std::uint32_t, Quote> quotes;
    void on_change(const InstrumentState& state, const Change& change) {
      quotes[change.instrument.index] = state.quote;
    }
  } handler;
  Backtest backtest({.paths = {path_}}, {.symbols = {"SYM7"}, .conflate = true});
  Subscriber& subscriber = backtest.get_subscriber();
  while (backtest.advance_clock() && subscriber.get_sequence() < 5000) subscriber.poll(handler);
  const InstrumentHandle added = subscriber.subscribe("SYM8");
  backtest.run_to_end(handler);
  EXPECT_EQ(handler.quotes[0], compute_state(feed_.updates).at("SYM7").quote);
  EXPECT_EQ(subscriber.get_fresh_quote(added), compute_state(feed_.updates).at("SYM8").quote);
}

TEST_F(FeedBacktest, ServesTimersAndStartsARangeWithItsState) {
  Backtest backtest({.paths = {path_}, .begin_time_ns = kSecondNs, .end_time_ns = 1500 * kMillisecondNs});
  Subscriber& subscriber = backtest.get_subscriber();
  EventLog log(backtest);
  constexpr std::int64_t kTimeoutNs = 30 * kMicrosecondNs;
  for (std::int64_t time_ns = kSecondNs; backtest.advance_clock(kTimeoutNs); time_ns = subscriber.get_time_ns()) {
    subscriber.poll(log);
    ASSERT_THAT(subscriber.get_time_ns() - time_ns, testing::AllOf(testing::Ge(0), testing::Le(kTimeoutNs)));
    ASSERT_EQ(subscriber.get_status(), Status::kLive);
  }
  const auto count = std::ranges::lower_bound(feed_.times_ns, 1500 * kMillisecondNs) - feed_.times_ns.begin();
  EXPECT_EQ(describe_valid_fields(get_market_state(subscriber)),
            describe_valid_fields(compute_state(std::span(feed_.updates).first(count))));
}

TEST_F(FeedBacktest, ReportsBadInput) {
  EXPECT_THAT([&] { Backtest({.paths = {directory_.get_path("absent")}}); }, throws_error("No such file"));
  EXPECT_THAT([&] { Backtest({.paths = {path_}, .poll_interval_ns = kSecondNs}); }, throws_error("poll_interval_ns"));
  const std::string bytes = read_file(path_);
  Backtest backtest({.paths = {directory_.write_file("damaged", flip_bit(bytes, 7 * bytes.size()))}});
  EXPECT_THAT([&] { EventLog(backtest).collect_events(); }, throws_error("wrong block checksum"));
  EXPECT_THAT([&] { return backtest.advance_clock(); }, throws_error("wrong block checksum"));
}

TEST(RecordingBacktest, EndsWithTheRecordersStatePositionAndGaps) {
  struct GapCounter {
    std::uint64_t count = 0;
    void on_gap(const Gap& gap) { count += gap.is_part_of_snapshot() ? 0 : 1; }
  };
  for (std::uint64_t seed = 0; seed < 100; ++seed) {
    std::mt19937_64 random(seed);
    RecordedStream stream(seed);
    for (int step = 0; step < 40; ++step) {
      stream.publish_random_step(random);
      if (random() % 2 == 0) stream.record_all();
    }
    const std::string recording = stream.finish_recording();
    Backtest backtest({.paths = {stream.get_path()}});
    GapCounter gaps;
    ASSERT_EQ(backtest.run_to_end(gaps), stream.get_totals().update_count) << "seed=" << seed;
    ASSERT_EQ(gaps.count, stream.get_totals().gap_count) << "seed=" << seed;
    const Subscriber& subscriber = backtest.get_subscriber();
    ASSERT_EQ(subscriber.get_epoch(), stream.get_subscriber().get_epoch());
    // Sequences are consecutive in a backtest, so they differ after an update that the recorder was not given.
    const bool has_skipped =
        std::ranges::count(read_all(*open_bytes(recording)).updates, kPositionMarker, &Update::kind) != 0;
    ASSERT_TRUE(has_skipped || subscriber.get_sequence() == stream.get_subscriber().get_sequence());
    ASSERT_EQ(describe_valid_fields(get_market_state(subscriber)), describe_valid_fields(stream.get_reader_state()));
  }
}

TEST(RecordingBacktest, HasUserValuesFromUpdatesSnapshotsKeyframesAndRefreshes) {
  RecordedStream stream(1, {}, 1);
  stream.publish_updates(50);
  stream.publish_update(make_user_update(1, 5, 15, 150));
  stream.publish_update(make_user_update(1, 5, 3, 0));
  stream.record_all();
  stream.publish_update(make_user_update(1, 6, 3, 30));
  stream.record_all();
  stream.finish_recording();
  const std::string pattern = stream.get_path() + ".*";
  TraceBlock refreshed = read_all(*make_trace(
      {.source = FeedSourceKind::kFile, .path = pattern, .refresh_cycle_ns = kSecondNs}, 100, TraceUse::kConversion));
  const auto is_original = [&](std::size_t index) { return refreshed.times_ns[index] < kMillisecondNs; };
  for (std::size_t index = 0; is_original(index); ++index) refreshed.updates[index] = make_feed_gap(0);
  const MemoryFile refresh_only(encode_trace(refreshed, write_binary_feed));
  for (const std::string& path :
       {pattern, find_input_files({&pattern, 1}).back().path, refresh_only.get_input().path}) {
    Backtest backtest({.paths = {path}}, {.symbols = {"SYM1"}});
    EventLog(backtest).collect_events();
    EXPECT_EQ(backtest.get_subscriber().get_fresh_user_value({0}, 15), (UserValue{5, UserPayload::encode(150)}))
        << path;
    EXPECT_EQ(backtest.get_subscriber().get_fresh_user_value({0}, 3), (UserValue{6, UserPayload::encode(30)})) << path;
    EXPECT_EQ(backtest.get_subscriber().get_fresh_user_value({0}, 0), std::nullopt);
  }
}

TEST(ScriptedBacktest, ReportsAUserValueThatChangedInAGap) {
  ScriptedBacktest script({.symbols = {"IBM"}});
  script.add_update("IBM", make_user_update(0, 1, 2, 10));
  script.begin_gap();
  script.add_update("IBM", make_user_update(0, 1, 2, 11));
  script.end_gap();
  EXPECT_THAT(EventLog(script).collect_events(), testing::Contains("0 snapshot of 1"));
  EXPECT_EQ(script.get_subscriber().get_fresh_user_value({0}, 2), (UserValue{1, UserPayload::encode(11)}));
}

TEST(RecordingBacktest, ReproducesTheOutageOfAVersion1Recording) {
  Backtest backtest({.paths = {FURLONG_SOURCE_DIRECTORY "/tests/feed/stored/version_1.recording"}},
                    {.symbols = {"NONE"}});
  EXPECT_THAT(
      EventLog(backtest).collect_events(),
      ElementsAre("0 snapshot of 0", "0 live", MatchesRegex("3.. stale"), MatchesRegex("12.. blind"),
                  MatchesRegex("33.. epoch_change"), MatchesRegex("33.. snapshot of 0"), MatchesRegex("33.. live")));
}

}  // namespace
}  // namespace furlong
