#include <gtest/gtest.h>

#include "simulation/timed_cluster.hpp"

namespace furlong::simulation {
namespace {

// The budget of a host, the total budget, and the hosts' loss probability.
using SnapshotUnderBudget = testing::TestWithParam<std::tuple<std::uint64_t, std::uint64_t, double>>;

TEST_P(SnapshotUnderBudget, CompletesOnEveryHost) {
  constexpr std::uint32_t kHostCount = 9;
  constexpr std::uint32_t kInstrumentCount = 4000;  // A snapshot of about 350 kB.
  TimedCluster cluster({.host_count = kHostCount,
                        .instrument_count = kInstrumentCount,
                        .updates_per_second = 20'000,
                        .step_ns = 100 * kMicrosecondNs,
                        .max_age_ns = 20 * kMillisecondNs,
                        .transport = TransportKind::kUnicast,
                        .adjust_config = [](ClusterConfig& config) {
                          config.host_repair_bytes_per_second = std::get<0>(GetParam());
                          config.total_repair_bytes_per_second = std::get<1>(GetParam());
                        }});
  cluster.run_for(kSecondNs / 2);
  for (std::uint32_t index = TimedCluster::kFirstPlainHost; index < kHostCount; ++index) {
    cluster.get_host(index).crash_writer(0);
    cluster.get_host(index).wipe_segment();
    cluster.links[index].loss_probability = std::get<2>(GetParam());
  }
  cluster.run_for(4 * kSecondNs);
  for (std::uint32_t index = TimedCluster::kFirstPlainHost; index < kHostCount; ++index)
    EXPECT_EQ(cluster.get_count(index, Counter::kSnapshotsInstalled), 2U);  // With that of its start.
  EXPECT_LT(cluster.get_total(Counter::kSnapshotBytes), 4'000'000U);
  cluster.set_loss_probability(0);
  EXPECT_LT(cluster.run_for(200 * kMillisecondNs).last_stale_ns, 100 * kMillisecondNs);
}

INSTANTIATE_TEST_SUITE_P(Each, SnapshotUnderBudget,
                         testing::Values(std::tuple(3'000'000, 1'000'000'000, 0), std::tuple(100'000, 1'000'000'000, 0),
                                         std::tuple(600'000'000, 1'000'000, 0),
                                         std::tuple(1'000'000, 1'000'000'000, 0.1)));

}  // namespace
}  // namespace furlong::simulation
