#include <gtest/gtest.h>

#include "simulation/timed_cluster.hpp"
#include "support/expected_failure.hpp"

namespace furlong::simulation {
namespace {

// The spare rate carries the snapshot in a few hundred milliseconds, but the extended reorder window lasts 70 ms.
TEST(NarrowLinkWithSmallWindow, CarriesASnapshotThatOutlastsTheWindow) {
  TimedCluster cluster(
      {.host_count = 4, .instrument_count = 4000, .ring_slots = 1U << 14U, .step_ns = 20 * kMicrosecondNs});
  TimedCluster::Link& link = cluster.links[TimedCluster::kFirstPlainHost];
  const std::uint64_t offered_size = link.offered_size;
  cluster.run_for(kSecondNs / 10);
  link.bytes_per_second = static_cast<double>(link.offered_size - offered_size) * 10 * 1.02;
  link.max_queue_delay_ns = 5 * kMillisecondNs;
  ASSERT_EQ(cluster.run_for(kSecondNs / 10).live_fraction, 1);
  link.loss_probability = 1;
  cluster.run_for(kSecondNs / 10);
  link.loss_probability = 0;
  const std::int64_t last_stale_ns = cluster.run_for(3 * kSecondNs).last_stale_ns;
  test_support::expect_failure("narrow-link-snapshot", [&] { EXPECT_LT(last_stale_ns, 2900 * kMillisecondNs); });
}

}  // namespace
}  // namespace furlong::simulation
