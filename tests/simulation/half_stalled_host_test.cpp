#include <gtest/gtest.h>

#include "simulation/timed_cluster.hpp"
#include "support/expected_failure.hpp"

namespace furlong::simulation {
namespace {

struct HalfStall {
  std::string name;
  TransportKind transport;
  std::uint32_t host_index;
  bool is_whole_host;  // Otherwise only its recovery server stalls.
  double loss_probability;
};

// Returns the live fraction of the other hosts.
double run_half_stalled(const HalfStall& stall) {
  constexpr std::int64_t kStallNs = 10 * kMillisecondNs;
  constexpr int kStallCount = 25;
  TimedCluster cluster(
      {.host_count = 8, .ring_slots = 1U << 17U, .step_ns = 20 * kMicrosecondNs, .transport = stall.transport});
  cluster.set_loss_probability(stall.loss_probability);
  if (stall.is_whole_host) cluster.unmeasured_hosts = {stall.host_index};
  const std::uint64_t snapshot_count = cluster.get_total(Counter::kSnapshotsInstalled);
  double live_sum = 0;
  for (int index = 0; index < kStallCount; ++index) {
    cluster.get_host(stall.host_index).server_thread.paused_until_ns = cluster.get_time_ns() + kStallNs;
    if (stall.is_whole_host) cluster.stall_host(stall.host_index, kStallNs);
    live_sum += cluster.run_for(2 * kStallNs).live_fraction;
  }
  EXPECT_EQ(cluster.get_total(Counter::kSnapshotsInstalled), snapshot_count);
  return live_sum / kStallCount;
}

using HalfStalledHost = testing::TestWithParam<HalfStall>;

TEST_P(HalfStalledHost, LeavesOtherHostsLive) { EXPECT_GE(run_half_stalled(GetParam()), 0.99); }

INSTANTIATE_TEST_SUITE_P(Each, HalfStalledHost,
                         testing::Values(HalfStall{"Forwarder", TransportKind::kUnicast, 5, true, 0},
                                         HalfStall{"ForwarderUnderLoss", TransportKind::kUnicast, 5, true, 0.01},
                                         HalfStall{"ForwarderUnderHeavyLoss", TransportKind::kUnicast, 5, true, 0.05},
                                         HalfStall{"UnicastRecoveryHost", TransportKind::kUnicast, 1, true, 0.01},
                                         HalfStall{"UnicastRoot", TransportKind::kUnicast, 0, false, 0.001},
                                         HalfStall{"MulticastServer", TransportKind::kMulticast, 1, false, 0.01},
                                         HalfStall{"MulticastRecoveryHost", TransportKind::kMulticast, 1, true, 0.01},
                                         HalfStall{"MulticastRoot", TransportKind::kMulticast, 0, false, 0.001}),
                         [](const auto& parameter) { return parameter.param.name; });

// The time for which a batch waits behind a lost one is no queue, and must not lengthen the repairs' timeouts.
TEST(UnicastAtTwentyPercentLoss, KeepsHostsLive) {
  TimedCluster cluster({.host_count = 10,
                        .ring_slots = 1U << 17U,
                        .step_ns = 40 * kMicrosecondNs,
                        .max_age_ns = 2 * kMillisecondNs,
                        .transport = TransportKind::kUnicast});
  cluster.set_loss_probability(0.2);
  EXPECT_GT(cluster.run_for(400 * kMillisecondNs).live_fraction, 0.9);
}

// Only the root has an update that every other server has lost.
TEST(HalfStalledRoot, LeavesOtherHostsLiveUnderHeavyLoss) {
  const double live_fraction = run_half_stalled({"", TransportKind::kUnicast, 0, false, 0.05});
  test_support::expect_failure("stalled-root-under-loss", [&] { EXPECT_GE(live_fraction, 0.99); });
}

}  // namespace
}  // namespace furlong::simulation
