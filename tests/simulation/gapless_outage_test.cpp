#include <gtest/gtest.h>

#include "simulation/timed_cluster.hpp"

namespace furlong::simulation {
namespace {

constexpr std::uint32_t kPlainHost = TimedCluster::kFirstPlainHost;

void expect_repair_of_outage(TimedCluster& cluster, std::int64_t outage_ns) {
  cluster.links[kPlainHost].loss_probability = 1;
  cluster.run_for(outage_ns);
  cluster.links[kPlainHost].loss_probability = 0;
  EXPECT_LT(cluster.run_for(500 * kMillisecondNs).last_stale_ns, 400 * kMillisecondNs);
  EXPECT_EQ(cluster.get_count(kPlainHost, Counter::kSnapshotsInstalled), 1U);  // That of its start.
}

// The parameter is the link's longest queue delay.
using OutageOnIdleGigabitLink = testing::TestWithParam<std::int64_t>;

TEST_P(OutageOnIdleGigabitLink, IsRepairedAlthoughTheFirstBurstOverrunsIt) {
  TimedCluster cluster({.host_count = 4,
                        .instrument_count = 40'000,
                        .ring_slots = 1U << 20U,
                        .updates_per_second = 1'000'000,
                        .step_ns = 20 * kMicrosecondNs,
                        .adjust_config = [](ClusterConfig& config) {
                          config.retained_feed_updates = ClusterConfig{}.retained_feed_updates;
                        }});
  cluster.links[kPlainHost].bytes_per_second = 125e6;
  cluster.links[kPlainHost].max_queue_delay_ns = GetParam();
  expect_repair_of_outage(cluster, 800 * kMillisecondNs);
  EXPECT_GT(cluster.get_count(kPlainHost, Counter::kRecoveryOverruns), 0U);
}

INSTANTIATE_TEST_SUITE_P(Each, OutageOnIdleGigabitLink, testing::Values(2400 * kMicrosecondNs, 10 * kMillisecondNs));

// The parameter is the update rate.
using OutageInQuietMarket = testing::TestWithParam<std::int64_t>;

TEST_P(OutageInQuietMarket, IsRepairedAlthoughHeartbeatsLappedTheRings) {
  TimedCluster cluster({.host_count = 4,
                        .instrument_count = 10,
                        .ring_slots = 4096,
                        .updates_per_second = GetParam(),
                        .step_ns = 50 * kMicrosecondNs});
  expect_repair_of_outage(cluster, 2 * kSecondNs);
}

INSTANTIATE_TEST_SUITE_P(Each, OutageInQuietMarket, testing::Values(10, 1500));

}  // namespace
}  // namespace furlong::simulation
