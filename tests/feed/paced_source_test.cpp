#include <random>

#include "feed/feed_config.hpp"
#include "feed/files/block_writer.hpp"
#include "feed/refreshing_trace.hpp"
#include "feed/trace_helpers.hpp"
#include "segment/feed_order.hpp"

namespace furlong {
namespace {

TraceBlock make_block(std::initializer_list<std::int64_t> times_ns) {
  TraceBlock block;
  for (const std::int64_t time_ns : times_ns) block.append(time_ns, make_trade(0, time_ns, {1, 1}));
  return block;
}

auto is_message(std::uint64_t first_sequence, std::int64_t arrival_time_ns, std::size_t size) {
  return testing::Pointee(
      testing::FieldsAre(testing::_, first_sequence, kNoFeedTime, arrival_time_ns, testing::SizeIs(size)));
}

TEST(PacedSource, YieldsOnlyHeartbeatsUntilStarted) {
  PacedSource source(std::make_unique<BufferedTrace>(make_block({0, 10})), {});
  EXPECT_THAT(source.poll(1000), is_message(1, 1000, 0));
  EXPECT_EQ(source.poll(100'999), nullptr);
  EXPECT_THAT(source.poll(101'000), is_message(1, 101'000, 0));
  source.start(200'000);
  source.start(300'000);
  EXPECT_FALSE(source.is_finished());
  EXPECT_THAT(source.poll(900'000), is_message(1, 200'000, 2));
  EXPECT_THAT(source.poll(900'001), is_message(3, 900'001, 0));
  EXPECT_TRUE(source.is_finished());
}

TEST(PacedSource, PlaysAFeedGapAsAJump) {
  TraceBlock block = make_block({0});
  block.append(5, make_feed_gap(0, 10));
  PacedSource source(std::make_unique<BufferedTrace>(block), {.start_time_ns = 100});
  EXPECT_THAT(source.poll(200), is_message(1, 100, 1));
  EXPECT_THAT(source.poll(200), is_message(12, 105, 0));
}

TEST(PacedSource, HasNeitherHeartbeatsNorNewArrivalTimesWhileTheTraceIsStale) {
  TraceBlock block = make_block({0});
  block.append(10, make_freshness_marker(false));
  block.append(kSecondNs, make_trade(0, 0, {1, 1}));
  block.append(3 * kSecondNs, make_freshness_marker(true));
  PacedSource source(std::make_unique<BufferedTrace>(block), {.start_time_ns = 100});
  EXPECT_THAT(source.poll(105), is_message(1, 100, 1));
  EXPECT_EQ(source.poll(kSecondNs), nullptr);
  EXPECT_THAT(source.poll(2 * kSecondNs), is_message(2, 100, 1));
  EXPECT_EQ(source.poll(3 * kSecondNs), nullptr);
  EXPECT_THAT(source.poll(4 * kSecondNs), is_message(3, 4 * kSecondNs, 0));
}

TEST(PacedSource, ArrivalTimesAreTheScheduledTimesAtAnyPollingRate) {
  const GeneratorConfig config{.instrument_count = 50, .update_count = 20'000, .rate = 1e6};
  const TraceBlock expected = generate_trace(config);
  for (const std::uint64_t max_step_ns : {300, 20'000, 3'000'000}) {
    std::mt19937_64 random(max_step_ns);
    PacedSource source(std::make_unique<Generator>(config), {.speed = 2, .start_time_ns = 5000});
    const auto get_due_time_ns = [&](std::size_t index) { return 5000 + expected.times_ns[index] / 2; };
    std::vector<Update> updates;
    for (std::int64_t now_ns = 0; !source.is_finished(); now_ns += static_cast<std::int64_t>(random() % max_step_ns)) {
      const FeedBatch* message = source.poll(now_ns);
      if (message == nullptr || message->updates.empty()) {
        ASSERT_TRUE(updates.size() == expected.updates.size() || get_due_time_ns(updates.size()) > now_ns);
        continue;
      }
      ASSERT_TRUE(is_private_session(message->session_start_ns));
      ASSERT_THAT(message, is_message(updates.size() + 1, get_due_time_ns(updates.size()), message->updates.size()));
      updates.insert(updates.end(), message->updates.begin(), message->updates.end());
      ASSERT_LE(get_due_time_ns(updates.size() - 1), now_ns);
    }
    EXPECT_TRUE(updates == expected.updates);
  }
}

TEST(PacedSource, CompressesAFileToTheReplayDuration) {
  const TemporaryDirectory directory;
  const std::string path =
      directory.write_file("feed", encode_trace(make_block({0, 3600 * kSecondNs}), write_binary_feed));
  const auto source = make_paced_source(
      {.source = FeedSourceKind::kFile, .path = path, .replay_duration_ns = kSecondNs, .start_time_ns = 1}, 10);
  EXPECT_THAT(source->poll(kSecondNs), is_message(1, 1, 1));
  EXPECT_THAT(source->poll(kSecondNs + 1), is_message(2, kSecondNs + 1, 1));
}

TEST(RefreshingTrace, RepairsAnyLossWithinOneCycleAndChangesNoState) {
  constexpr std::int64_t kCycleNs = 10 * kMillisecondNs;
  const GeneratorConfig config{.instrument_count = 200,
                               .duration_ns = 100 * kMillisecondNs,
                               .rate = 1e5,
                               .halts_per_second = 500,
                               .listings_per_second = 100};
  RefreshingTrace trace(std::make_unique<Generator>(config), kCycleNs, 1200);
  const TraceBlock block = read_all(trace);
  EXPECT_TRUE(std::ranges::is_sorted(block.times_ns));
  EXPECT_TRUE(compute_state(block.updates) == compute_state(generate_trace(config).updates));

  for (std::size_t lost_index = 100; block.times_ns[lost_index] < config.duration_ns - kCycleNs; lost_index += 997) {
    const auto end = std::ranges::lower_bound(block.times_ns, block.times_ns[lost_index] + kCycleNs * 3 / 2) -
                     block.times_ns.begin();
    std::vector<Update> updates(block.updates.begin(), block.updates.begin() + end);
    const MarketState expected = compute_state(updates);
    std::fill_n(&updates[lost_index - 50], 50, make_feed_gap(0));
    const MarketState actual = compute_state(updates);
    for (std::uint32_t id = 0; id < config.instrument_count; ++id) {
      const std::string symbol(get_generated_symbol(id).get_text());
      ASSERT_TRUE(actual.at(symbol) == expected.at(symbol)) << symbol << " lost_index=" << lost_index;
    }
  }
  for (std::size_t index = 1; index < block.updates.size(); ++index) {
    if (block.updates[index - 1].flags == 0) {
      ASSERT_EQ(block.updates[index].flags & kRefreshFlag, 0);
    }
  }
}

// The instruments that the default cycle restates in the second half of a second, after a generator's opening.
std::int64_t count_default_refreshes(std::uint32_t instrument_count, double rate) {
  const GeneratorConfig config{
      .instrument_count = instrument_count, .duration_ns = kSecondNs, .rate = rate, .listings_per_second = 0};
  RefreshingTrace trace(std::make_unique<Generator>(config), kDefaultRefreshCycleNs, instrument_count);
  std::int64_t refresh_count = 0;
  visit_trace(trace, [&](std::int64_t time_ns, const Update& update) {
    if (time_ns >= kSecondNs / 2 && time_ns < kSecondNs && update.kind == UpdateKind::kDefinition) ++refresh_count;
  });
  return refresh_count;
}

TEST(RefreshingTrace, DefaultCycleTakesASecondUnlessThatExceedsItsShareOfTheRate) {
  EXPECT_NEAR(count_default_refreshes(40'000, 100), 20'000, 100);
  EXPECT_NEAR(count_default_refreshes(40'000, 2e6), 20'000, 100);
  EXPECT_NEAR(count_default_refreshes(200'000, 100), 25'000, 100);
  EXPECT_NEAR(count_default_refreshes(200'000, 1.6e6), 50'000, 1000);
}

TEST(RefreshingTrace, DoesNotRestateWhatAFeedGapInvalidated) {
  TraceBlock block;
  block.append(0, make_definition(0, 0, make_symbol("A")));
  block.append(0, make_quote(0, 0, {1, 2, 3, 4}));
  block.append(1, make_feed_gap(0));
  RefreshingTrace trace(std::make_unique<BufferedTrace>(block), kSecondNs, 1, true);
  TraceBlock actual(16);
  actual.updates.resize(trace.read(actual.get_buffer()));
  EXPECT_EQ(actual.updates, block.updates);
}

}  // namespace
}  // namespace furlong
