#include <algorithm>
#include <cmath>
#include <random>
#include <set>

#include "feed/trace_helpers.hpp"

namespace furlong {
namespace {

double count_between(const TraceBlock& block, std::int64_t begin_ns, std::int64_t end_ns) {
  return static_cast<double>(std::ranges::lower_bound(block.times_ns, end_ns) -
                             std::ranges::lower_bound(block.times_ns, begin_ns));
}

std::vector<std::uint32_t> count_by_id(std::span<const Update> updates, std::size_t id_count) {
  std::vector<std::uint32_t> counts(id_count);
  for (const Update& update : updates) ++counts.at(update.instrument_id);
  return counts;
}

TEST(Generator, DependsOnTheSeedAndNotOnTheBufferSize) {
  GeneratorConfig config{.instrument_count = 100,
                         .update_count = 50'000,
                         .rate = 1e5,
                         .burst_rate = 1e6,
                         .burst_period_ns = 200 * kMillisecondNs};
  const TraceBlock expected = generate_trace(config);
  Generator generator(config);
  TraceBlock actual;
  TraceBlock buffer(TraceBuffer::kMinSize + 1);
  while (const std::size_t count = generator.read(buffer.get_buffer())) {
    for (std::size_t index = 0; index < count; ++index) actual.append(buffer.times_ns[index], buffer.updates[index]);
  }
  EXPECT_EQ(actual.updates.size(), 50'000U);
  EXPECT_TRUE(actual.updates == expected.updates && actual.times_ns == expected.times_ns);
  config.seed = 2;
  EXPECT_FALSE(generate_trace(config).updates == expected.updates);
}

TEST(Generator, HoldsTheBaseAndBurstRates) {
  const GeneratorConfig config{.instrument_count = 1000,
                               .duration_ns = 400 * kMillisecondNs,
                               .burst_rate = 1e7,
                               .burst_period_ns = 200 * kMillisecondNs,
                               .burst_duration_ns = 50 * kMillisecondNs};
  const TraceBlock block = generate_trace(config);
  const std::array bursts{get_next_burst(config, 0), get_next_burst(config, config.burst_period_ns)};
  ASSERT_THAT(bursts,
              testing::ElementsAre(BurstInterval{150'000'000, 200'000'000}, BurstInterval{350'000'000, 400'000'000}));
  for (const BurstInterval& burst : bursts) {
    EXPECT_NEAR(count_between(block, burst.begin_ns, burst.end_ns), 500'000, 2'500);
    EXPECT_NEAR(count_between(block, burst.begin_ns - 150'000'000, burst.begin_ns), 300'000, 2'500);
  }
  EXPECT_LT(block.times_ns.back(), config.duration_ns);
}

TEST(Generator, BurstinessVariesTheRateAtSeveralTimescales) {
  for (const double burstiness : {0.0, 0.5}) {
    const TraceBlock block =
        generate_trace({.instrument_count = 10, .duration_ns = 100 * kMillisecondNs, .burstiness = burstiness});
    for (const std::int64_t window_ns : {10'000, 100'000, 1'000'000}) {
      double peak_count = 0;
      for (std::int64_t time_ns = kMillisecondNs; time_ns < 90 * kMillisecondNs; time_ns += window_ns) {
        peak_count = std::max(peak_count, count_between(block, time_ns, time_ns + window_ns));
      }
      EXPECT_EQ(peak_count > 1.5 * 0.002 * static_cast<double>(window_ns), burstiness > 0) << window_ns;
    }
  }
}

TEST(Generator, FollowsZipfAndLeavesDormantInstrumentsAlone) {
  const TraceBlock block = generate_trace({.instrument_count = 1000,
                                           .update_count = 1'000'000,
                                           .hot_set_period_ns = 0,
                                           .halts_per_second = 0,
                                           .listings_per_second = 0});
  auto counts = count_by_id(std::span(block.updates).subspan(3000), 1000);
  EXPECT_EQ(std::ranges::count(counts, 0U), 100);
  std::ranges::sort(counts, std::greater());
  const double harmonic_number = std::log(900) + 0.5778;
  for (const std::size_t rank : {1, 2, 10, 100}) {
    const double expected = 997'000 / harmonic_number / static_cast<double>(rank);
    EXPECT_NEAR(counts[rank - 1], expected, 0.06 * expected) << rank;
  }
}

TEST(Generator, MovesTheHotSet) {
  const TraceBlock block = generate_trace({.instrument_count = 1000,
                                           .update_count = 400'000,
                                           .hot_set_period_ns = 50 * kMillisecondNs,
                                           .listings_per_second = 0});
  std::set<std::ptrdiff_t> hottest_ids;
  for (std::size_t offset = 0; offset < 400'000; offset += 100'000) {
    const auto counts = count_by_id(std::span(block.updates).subspan(offset, 100'000), 1000);
    hottest_ids.insert(std::ranges::max_element(counts) - counts.begin());
  }
  EXPECT_EQ(hottest_ids.size(), 4U);
}

TEST(Generator, ProducesEveryKindOfEvent) {
  const TraceBlock block = generate_trace({.instrument_count = 100, .duration_ns = kSecondNs, .rate = 1e5});
  const auto count_if = [&](auto predicate) { return std::ranges::count_if(block.updates, predicate); };
  EXPECT_NEAR(count_if([](const Update& update) { return update.kind == UpdateKind::kTrade && update.flags == 0; }),
              9'090, 500);
  EXPECT_GT(count_if([](const Update& update) {
              return update.kind == UpdateKind::kStatus && update.status == TradingStatus::kHalted;
            }),
            5);
  EXPECT_EQ(count_if([](const Update& update) { return update.kind == UpdateKind::kDefinition; }), 109);
  EXPECT_GT(count_if([](const Update& update) { return update.instrument_id >= 100; }), 100);
}

TEST(Generator, GroupsUpdatesIntoInstants) {
  const TraceBlock block = generate_trace({.instrument_count = 10, .update_count = 2560, .updates_per_instant = 256});
  EXPECT_EQ(std::set(block.times_ns.begin(), block.times_ns.end()).size(), 10U);
}

TEST(Generator, AnyConfigurationYieldsAConsistentFeed) {
  for (std::uint64_t seed = 0; seed < 200; ++seed) {
    std::mt19937_64 random(seed);
    const auto choose = [&]<typename Value>(std::initializer_list<Value> values) {
      return values.begin()[random() % values.size()];
    };
    const GeneratorConfig config{.seed = seed,
                                 .instrument_count = choose({1U, 2U, 3U, 64U, 1000U}),
                                 .update_count = 5000,
                                 .rate = choose({1.0, 2e3, 1e9}),
                                 .burst_rate = choose({0.0, 5.0, 1e7}),
                                 .burst_duration_ns = choose({1L, 999'999'999L}),
                                 .burstiness = choose({0.0, 0.9}),
                                 .updates_per_instant = choose({1U, 7U}),
                                 .zipf_exponent = choose({0.0, 1.0, 4.0}),
                                 .dormant_fraction = choose({0.0, 0.99}),
                                 .trade_fraction = choose({0.0, 0.1, 1.0}),
                                 .halts_per_second = choose({0.0, 1e5}),
                                 .listings_per_second = choose({0.0, 1e5}),
                                 .max_listing_count = choose({0U, 5U})};
    const TraceBlock block = generate_trace(config);
    ASSERT_EQ(block.updates.size(), 5000U);
    ASSERT_TRUE(std::ranges::is_sorted(block.times_ns)) << seed;
    std::vector<InstrumentState> states(config.instrument_count + config.max_listing_count);
    for (const Update& update : block.updates) {
      ASSERT_EQ(validate_update(update, static_cast<std::uint32_t>(states.size())), PublishResult::kAccepted) << seed;
      InstrumentState& state = states[update.instrument_id];
      ASSERT_EQ(state.is_defined == 0, update.kind == UpdateKind::kDefinition) << seed;
      ASSERT_TRUE(state.status != TradingStatus::kHalted || update.kind == UpdateKind::kStatus) << seed;
      detail::apply_update(state, update, 1, {});
    }
  }
}

TEST(FeedConfig, ErrorsNameTheKeyAndTheValue) {
  const auto expect_error = [](const FeedConfig& config, const std::string& text) {
    EXPECT_THAT([&] { validate_feed_config(config, 50'000); }, throws_error(text));
  };
  expect_error({.generator = {.rate = 0}}, "feed.rate = 0");
  expect_error({.generator = {.rate = std::nan("")}}, "feed.rate = nan");
  expect_error({.generator = {.burst_rate = 5, .burst_duration_ns = kSecondNs}}, "feed.burst_duration = 1000000000ns");
  expect_error({.generator = {.instrument_count = 50'001}}, "exceeds max_instruments = 50000");
  expect_error({.source = FeedSourceKind::kFile}, "feed.path is missing");
  expect_error({.path = "feed.csv"}, R"(add source = "file")");
  expect_error({.speed = -1}, "feed.speed = -1");
  expect_error({.source = FeedSourceKind::kUdp}, "feed.line_a is missing");
  expect_error({.source = FeedSourceKind::kUdp, .line_a = {0, 1}}, "feed.sender_addresses is empty");
}

}  // namespace
}  // namespace furlong
