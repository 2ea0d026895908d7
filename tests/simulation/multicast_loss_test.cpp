#include <gtest/gtest.h>

#include "simulation/timed_cluster.hpp"

namespace furlong::simulation {
namespace {

constexpr std::uint32_t kPlainHost = TimedCluster::kFirstPlainHost;

TEST(RecoveryHostWithoutMulticast, FollowsTheStreamWithoutFloodingOtherHosts) {
  TimedCluster cluster({.ring_slots = 1U << 20U, .step_ns = 20 * kMicrosecondNs});
  const auto measure_inbound_size = [&] {
    const std::uint64_t offered_size = cluster.links[kPlainHost].offered_size;
    cluster.run_for(600 * kMillisecondNs);
    return cluster.links[kPlainHost].offered_size - offered_size;
  };
  const std::uint64_t baseline_size = measure_inbound_size();
  cluster.links[2].drops_live_group = cluster.links[2].drops_repair_group = true;
  EXPECT_LT(measure_inbound_size(), baseline_size * 5 / 4);
  EXPECT_GT(cluster.get_count(2, Counter::kSequence) + 100'000, cluster.get_count(1, Counter::kSequence));
}

TEST(HostsWithoutRepairGroup, GetTheirSnapshotsByUnicast) {
  constexpr std::uint32_t kHostCount = 15;
  TimedCluster cluster({.host_count = kHostCount, .updates_per_second = 100'000, .step_ns = 50 * kMicrosecondNs});
  for (std::uint32_t index = 2; index < kHostCount; ++index) {
    cluster.links[index].drops_repair_group = true;
    cluster.get_host(index).crash_writer(0);
    cluster.get_host(index).wipe_segment();
  }
  EXPECT_LT(cluster.run_for(300 * kMillisecondNs).last_stale_ns, 100 * kMillisecondNs);
}

}  // namespace
}  // namespace furlong::simulation
