// Recovery after a server has refused a repair.

#include "simulation/failover_fixture.hpp"
#include "simulation/timed_cluster.hpp"

namespace furlong::simulation {
namespace {

void throttle_recovery(ClusterConfig& config) {
  config.host_repair_bytes_per_second = 50'000;
  config.reorder_window_updates = 1U << 15U;
  config.mtu = 576;
  for (HostConfig& host : config.hosts) host.ring_slots = 32;
}

using ThrottledSnapshot = FailoverFixture<throttle_recovery>;

TEST_F(ThrottledSnapshot, IsReplacedIfTheUpdatesAfterItCannotBeRepaired) {
  constexpr std::uint32_t kHostMask = 1U << kFirstPlainHost;
  world_.run_for(500 * kMillisecondNs);
  const std::uint64_t snapshot_count = get_count(kFirstPlainHost, Counter::kSnapshotsInstalled);
  lose_live_data(kHostMask, 30 * kMillisecondNs, 1);
  world_.run_for(5 * kMillisecondNs);
  ASSERT_EQ(get_count(kFirstPlainHost, Counter::kSnapshotsInstalled), snapshot_count);
  lose_live_data(kHostMask, 15 * kMillisecondNs, 1);
  EXPECT_LT(wait_until_settled(first_epoch_), 150 * kMillisecondNs);  // Three times a transfer.
}

using RefusedRepair = FailoverFixture<>;

TEST_F(RefusedRepair, IsRequestedFromEveryServerAgainInTheNextEpoch) {
  const std::uint32_t plain_mask = Impairment::kAll << kFirstPlainHost;
  world_.network.impair({world_.now_ns + 50 * kMillisecondNs, Impairment::kAll, plain_mask, Impairment::kAll, 100});
  world_.run_for(10 * kMillisecondNs);
  // Only the publishers' servers then have the missing updates.
  for (const std::uint32_t host_index : {2U, 3U}) {
    world_.hosts[host_index]->crash_writer(0);
    world_.hosts[host_index]->wipe_segment();
  }
  world_.run_for(39 * kMillisecondNs);
  for (const std::uint32_t host_index : {kPrimary, kStandby})
    world_.hosts[host_index]->server_thread.paused_until_ns = world_.now_ns + 6 * kMillisecondNs;
  world_.run_for(4 * kMillisecondNs);
  ASSERT_GT(get_total(Counter::kRequestsUnavailable), 0U);
  request_handover(kPrimary);
  world_.run_for(100 * kMillisecondNs);
  expect_settled_on(kStandby);
  EXPECT_EQ(count_gaps(), 0U);
}

// The plain host asks the other two servers before the root.
TEST(RefusedRepairs, OfSeveralRequestsInFlightCostNoSnapshot) {
  TimedCluster cluster({.host_count = 4, .ring_slots = 1U << 18U, .step_ns = 20 * kMicrosecondNs});
  TimedCluster::Link& link = cluster.links.back();
  const auto pause_server = [&](std::uint32_t host_index, std::int64_t duration_ns) {
    cluster.get_host(host_index).server_thread.paused_until_ns = cluster.get_time_ns() + duration_ns;
  };
  for (const std::uint32_t host_index : {0U, 1U, 2U}) pause_server(host_index, 2 * kMillisecondNs);
  link.loss_probability = 0.5;
  cluster.run_for(kMillisecondNs);
  link.loss_probability = 1;
  for (const std::uint32_t host_index : {1U, 2U}) {
    cluster.get_host(host_index).crash_writer(0);
    cluster.get_host(host_index).wipe_segment();
  }
  cluster.run_for(35 * kMillisecondNs);
  for (const std::uint32_t host_index : {0U, 1U, 2U})
    pause_server(host_index, (host_index == 0 ? 3 : 4) * kMillisecondNs);
  link.loss_probability = 0;
  EXPECT_LT(cluster.run_for(100 * kMillisecondNs).last_stale_ns, 50 * kMillisecondNs);
  ASSERT_GT(cluster.get_total(Counter::kRequestsUnavailable), 1U);
  EXPECT_EQ(cluster.get_count(TimedCluster::kFirstPlainHost, Counter::kSnapshotsInstalled), 1U);
}

// A recovery host prefers the root, which refuses its oldest holes and repairs the later ones.
TEST(RefusedRepairs, OfARootThatRepairsLaterHolesCostNoSnapshot) {
  TimedCluster cluster({.host_count = 4,
                        .ring_slots = 1U << 18U,
                        .updates_per_second = 200'000,
                        .step_ns = 100 * kMicrosecondNs,
                        .max_age_ns = 5 * kMillisecondNs,
                        .transport = TransportKind::kUnicast,
                        .adjust_config = [](ClusterConfig& config) { config.hosts[0].ring_slots = 1U << 12U; }});
  for (std::int64_t outage_ms = 30; outage_ms < 60; outage_ms += 3) {
    for (const std::uint32_t host_index : {0U, 1U, 3U})
      cluster.get_host(host_index).server_thread.paused_until_ns = cluster.get_time_ns() + outage_ms * kMillisecondNs;
    cluster.links[2].loss_probability = 0.5;
    cluster.run_for(outage_ms * kMillisecondNs);
    cluster.links[2].loss_probability = 0;
    ASSERT_LT(cluster.run_for(100 * kMillisecondNs).last_stale_ns, 90 * kMillisecondNs);
  }
  ASSERT_GT(cluster.get_count(0, Counter::kRequestsUnavailable), 0U);
  EXPECT_EQ(cluster.get_count(2, Counter::kSnapshotsInstalled), 1U);
}

TEST(RefusedRepairs, OfServersWithSmallerRingsCostNoSnapshot) {
  TimedCluster cluster(
      {.host_count = 4, .ring_slots = 1U << 18U, .step_ns = 20 * kMicrosecondNs, .adjust_config = [](auto& config) {
         config.hosts[1].ring_slots = config.hosts[2].ring_slots = 1U << 14U;
       }});
  cluster.links.back().loss_probability = 1;
  cluster.run_for(30 * kMillisecondNs);
  cluster.links.back().loss_probability = 0;
  EXPECT_LT(cluster.run_for(100 * kMillisecondNs).last_stale_ns, 50 * kMillisecondNs);
  ASSERT_GT(cluster.get_total(Counter::kRequestsUnavailable), 0U);
  EXPECT_EQ(cluster.get_count(TimedCluster::kFirstPlainHost, Counter::kSnapshotsInstalled), 1U);
}

}  // namespace
}  // namespace furlong::simulation
