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
  EXPECT_LT(cluster.run_for(3 * kSecondNs).last_stale_ns, 2900 * kMillisecondNs);
}

// The host learns of a hole 50 ms late, and the servers' rings last 8 ms.
TEST(NarrowLinkWithSmallWindow, RecoversUnderLossBehindAQueueThatOutlastsTheRings) {
  TimedCluster cluster({.host_count = 4,
                        .instrument_count = 4000,
                        .ring_slots = 1U << 14U,
                        .step_ns = 25 * kMicrosecondNs,
                        .max_age_ns = 5 * kMillisecondNs});
  TimedCluster::Link& link = cluster.links[TimedCluster::kFirstPlainHost];
  const std::uint64_t offered_size = link.offered_size;
  cluster.run_for(kSecondNs / 10);
  link.bytes_per_second = static_cast<double>(link.offered_size - offered_size) * 10 * 1.05;
  link.max_queue_delay_ns = 50 * kMillisecondNs;
  link.loss_probability = 1;
  cluster.run_for(kSecondNs / 10);
  link.loss_probability = 0.0005;
  EXPECT_LT(cluster.run_for(2 * kSecondNs).last_stale_ns, kSecondNs);
}

// The added delay looks like a queue that outlasts the rings, but no pacing shortens it.
TEST(SlowerPathWithSmallWindow, DoesNotKeepASnapshotAtItsLowestRate) {
  TimedCluster cluster({.host_count = 4,
                        .instrument_count = 4000,
                        .ring_slots = 1U << 14U,
                        .step_ns = 50 * kMicrosecondNs,
                        .max_age_ns = 30 * kMillisecondNs});
  TimedCluster::Link& link = cluster.links[TimedCluster::kFirstPlainHost];
  link.extra_delay_ns = 10 * kMillisecondNs;
  cluster.run_for(20 * kMillisecondNs);
  link.loss_probability = 1;
  cluster.run_for(200 * kMicrosecondNs);
  link.loss_probability = 0;
  EXPECT_LT(cluster.run_for(kSecondNs).last_stale_ns, 900 * kMillisecondNs);
  EXPECT_EQ(cluster.get_count(TimedCluster::kFirstPlainHost, Counter::kSnapshotsInstalled), 2U);
}

// The live fraction in one second of 10% loss after an outage, with a round trip of 5 ms and rings of 4 ms.
double measure_lossy_slow_path(bool was_faster) {
  constexpr std::int64_t kRoundTripNs = 5 * kMillisecondNs;
  TimedCluster cluster({.host_count = 4,
                        .instrument_count = 4000,
                        .ring_slots = 1U << 13U,
                        .step_ns = 50 * kMicrosecondNs,
                        .one_way_delay_ns = 15 * kMicrosecondNs + (was_faster ? 0 : kRoundTripNs / 2),
                        .max_age_ns = 30 * kMillisecondNs});
  TimedCluster::Link& link = cluster.links[TimedCluster::kFirstPlainHost];
  link.extra_delay_ns = was_faster ? kRoundTripNs : 0;
  cluster.run_for(20 * kMillisecondNs);
  link.loss_probability = 1;
  cluster.run_for(kSecondNs / 10);
  link.loss_probability = 0.1;
  cluster.run_for(kSecondNs / 10);
  return cluster.run_for(kSecondNs).live_fraction;
}

TEST(SlowerPathWithSmallWindow, DoesNotKeepALossyHostBlind) {
  ASSERT_GT(measure_lossy_slow_path(false), 0.5);
  const double live_fraction = measure_lossy_slow_path(true);
  test_support::expect_failure("narrow-link-snapshot", [&] { EXPECT_GT(live_fraction, 0); });
}

// Shared loss starts the copies. One link then carries link_factor times the stream with them, and has an outage.
// Returns the time from its end until the host stays live, or 1.1 s if that is longer.
std::int64_t measure_recovery_with_copies(double loss_probability, double link_factor) {
  TimedCluster cluster({.instrument_count = 4000,
                        .updates_per_second = 1'000'000,
                        .step_ns = 25 * kMicrosecondNs,
                        .max_age_ns = 5 * kMillisecondNs});
  TimedCluster::Link& link = cluster.links[TimedCluster::kFirstPlainHost];
  cluster.run_for(kSecondNs / 10);
  cluster.set_loss_probability(loss_probability);
  cluster.run_for(kSecondNs / 10);
  cluster.set_loss_probability(0);
  const std::uint64_t offered_size = link.offered_size;
  cluster.run_for(kSecondNs / 10);
  link.bytes_per_second = static_cast<double>(link.offered_size - offered_size) * 10 * link_factor;
  link.max_queue_delay_ns = 200 * kMicrosecondNs;
  link.loss_probability = 1;
  cluster.run_for(kSecondNs / 10);
  link.loss_probability = 0;
  return cluster.run_for(1100 * kMillisecondNs).last_stale_ns;
}

// Without the copies, 46% of the link would be free.
TEST(NarrowLinkWithRedundantCopies, RecoversWithinASecondIfTheyFillIt) {
  ASSERT_LT(measure_recovery_with_copies(0.05, 1.1), kSecondNs / 2);
  EXPECT_LT(measure_recovery_with_copies(0.05, 1.001), kSecondNs);
}

// The link carries twice the stream, and its queue is too short for a congestion report.
TEST(NarrowLinkWithRedundantCopies, RecoversWithinASecondIfTheyExceedIt) {
  const std::int64_t recovery_ns = measure_recovery_with_copies(0.2, 0.7);
  test_support::expect_failure("narrow-link-snapshot", [&] { EXPECT_LT(recovery_ns, kSecondNs); });
}

// Most hosts have a link without a queue, as behind a policer, which cannot carry redundant copies.
TEST(NarrowLinksOfMostHosts, RecoverFromASharedOutageWithoutRedundantCopies) {
  TimedCluster cluster({.host_count = 7,
                        .instrument_count = 4000,
                        .ring_slots = 1U << 20U,
                        .step_ns = 25 * kMicrosecondNs,
                        .max_age_ns = 5 * kMillisecondNs});
  const std::span links = std::span(cluster.links).subspan(TimedCluster::kFirstPlainHost);
  const std::uint64_t offered_size = links[0].offered_size;
  cluster.run_for(kSecondNs / 10);
  const double bytes_per_second = static_cast<double>(links[0].offered_size - offered_size) * 10 * 1.05;
  for (TimedCluster::Link& link : links) {
    link.bytes_per_second = bytes_per_second;
    link.max_queue_delay_ns = 200 * kMicrosecondNs;
    link.loss_probability = 1;
  }
  cluster.run_for(kSecondNs / 10);
  cluster.set_loss_probability(0);
  EXPECT_LT(cluster.run_for(kSecondNs).last_stale_ns, 900 * kMillisecondNs);
  EXPECT_LT(cluster.get_recovery_size(), 50'000'000U);
}

// The table is too small for one attempt to count as an overrun.
TEST(NarrowLinkWithSmallWindow, PacesASmallSnapshot) {
  TimedCluster cluster(
      {.host_count = 4, .instrument_count = 4000, .ring_slots = 1U << 14U, .step_ns = 20 * kMicrosecondNs});
  TimedCluster::Link& link = cluster.links[TimedCluster::kFirstPlainHost];
  const std::uint64_t offered_size = link.offered_size;
  cluster.run_for(kSecondNs / 10);
  link.bytes_per_second = static_cast<double>(link.offered_size - offered_size) * 10 * 1.05;
  link.max_queue_delay_ns = 200 * kMicrosecondNs;
  link.loss_probability = 1;
  cluster.run_for(kSecondNs / 10);
  link.loss_probability = 0;
  const std::uint64_t initial_size = cluster.get_total(Counter::kSnapshotBytes);
  EXPECT_LT(cluster.run_for(kSecondNs / 2).last_stale_ns, 400 * kMillisecondNs);
  EXPECT_LT(cluster.get_total(Counter::kSnapshotBytes) - initial_size, 3'000'000U);
}

// At the lowest budget the snapshot takes 450 ms and one datagram 14 ms. The servers' rings last 8 ms.
TEST(LowBudgetWithSmallWindow, CarriesASnapshotThatOutlastsTheWindow) {
  TimedCluster cluster({.host_count = 4,
                        .instrument_count = 500,
                        .ring_slots = 1U << 13U,
                        .updates_per_second = 1000,
                        .step_ns = 50 * kMicrosecondNs,
                        .max_age_ns = 20 * kMillisecondNs,
                        .adjust_config = [](ClusterConfig& config) { config.host_repair_bytes_per_second = 100'000; }});
  cluster.updates_per_second = 1'000'000;
  TimedCluster::Link& link = cluster.links[TimedCluster::kFirstPlainHost];
  link.loss_probability = 1;
  cluster.run_for(kSecondNs / 10);
  link.loss_probability = 0.0005;
  EXPECT_LT(cluster.run_for(1500 * kMillisecondNs).last_stale_ns, 1200 * kMillisecondNs);
}

}  // namespace
}  // namespace furlong::simulation
