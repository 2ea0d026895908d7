// Recovery after a server has refused a repair.

#include "simulation/failover_fixture.hpp"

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

}  // namespace
}  // namespace furlong::simulation
