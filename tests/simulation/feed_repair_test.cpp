// A lossy live feed whose sender repairs it. The readers' checks forbid feed gaps.

#include <gmock/gmock.h>

#include "simulation/cluster_fixture.hpp"

namespace furlong::simulation {
namespace {

using enum FaultKind;

struct RepairedFeed : ClusterFixture {
  using ClusterFixture::make_config;
};

// Loses the feed to either publisher or both, partly or wholly, and meanwhile pauses publishers.
void run_lossy_feed(std::uint64_t seed, FaultKinds kinds, PlantedBug bug = PlantedBug::kNone, bool has_repair = true) {
  ClusterConfig config = RepairedFeed::make_config();
  config.hosts.resize(5);
  World world(Random(seed), config, false, kinds);
  Random& random = world.random;
  for (FeedLine& line : world.feed_lines) {
    line.planted_bug = bug;
    if (!has_repair) continue;
    RepairPath& path = line.add_repair_path();
    path.max_delay_ns = random.choose({100, 1000, 3000}) * kMicrosecondNs;
    path.loss_percent = random.choose({0, 20});
  }
  world.run_for(300 * kMillisecondNs);
  for (int fault_count = 0; fault_count < 6; ++fault_count) {
    const std::int64_t end_ns = world.now_ns + random.draw(1, random.choose({20, 300})) * kMillisecondNs;
    for (FeedLine& line : world.feed_lines) {
      line.loss_percent = random.choose({0, 10, 100, 100});
      line.loss_end_ns = end_ns;
    }
    if (random.draw_percent(30))
      world.hosts[random.draw_index(2)]->writer_thread.paused_until_ns = end_ns + kMillisecondNs;
    world.run_for((end_ns - world.now_ns) / 2);
    if (random.draw_percent(50)) world.quiet_market_end_ns = end_ns + 50 * kMillisecondNs;  // A tail loss.
    world.run_for(end_ns - world.now_ns + random.draw(1, 100) * kMillisecondNs);
  }
  world.run_for(500 * kMillisecondNs);
  EXPECT_TRUE(world.find_settled_epoch()) << "seed=" << seed << "\n" << world.log;
  for (std::uint32_t index = 0; index < world.feed_lines.size(); ++index)
    EXPECT_EQ(world.hosts[index]->get_counters()[Counter::kFeedGaps].get(), 0U) << "seed=" << seed;
}

TEST(FeedRepair, NoLossIsAFeedGapOrMakesAnOldPriceFresh) {
  const std::array kind_sets{FaultKinds{kUdpFeed}, FaultKinds{kUdpFeed, kAgesFromArrival},
                             FaultKinds{kUdpFeed, kDeclaredClock, kTwoLines}};
  for (std::uint64_t seed = 0; seed < 12; ++seed)
    EXPECT_NO_THROW(run_lossy_feed(seed, kind_sets[seed % kind_sets.size()])) << "seed=" << seed;
}

TEST(FeedRepair, ChecksFindTheGapsOfASenderWithoutRepair) {
  EXPECT_THAT([] { run_lossy_feed(1, {kUdpFeed}, PlantedBug::kNone, false); },
              testing::ThrowsMessage<std::runtime_error>(testing::HasSubstr("gap")));
}

TEST(FeedRepair, ChecksFindARepairWhoseAgeCountsFromItsOwnArrival) {
  EXPECT_THAT(
      [] {
        for (std::uint64_t seed = 0; seed < 12; ++seed)
          run_lossy_feed(seed, {kUdpFeed, kAgesFromArrival}, PlantedBug::kRepairTimeAsArrival);
      },
      testing::ThrowsMessage<std::runtime_error>(testing::HasSubstr("P6: fresh at")));
}

}  // namespace
}  // namespace furlong::simulation
