#include <gtest/gtest.h>

#include "simulation/timed_cluster.hpp"

namespace furlong::simulation {
namespace {

constexpr std::uint32_t kPlainHost = TimedCluster::kFirstPlainHost;

TEST(RandomLoss, OfOnePercentMakesNoHostStaleAndAddsNoRedundancy) {
  TimedCluster cluster({});
  cluster.set_loss_probability(0.01);
  const auto measurement = cluster.run_for(300 * kMillisecondNs);
  EXPECT_GT(cluster.get_total(Counter::kLossEvents), 2000U);
  EXPECT_LT(measurement.p999_age_ns, 200 * kMicrosecondNs);
  EXPECT_GE(measurement.live_fraction, 0.999);
  EXPECT_EQ(cluster.get_count(0, Counter::kRedundantCopies), 0U);
}

TEST(RandomLoss, OfOneHostIsRepairedWithoutRedundancyForTheOthers) {
  TimedCluster cluster({});
  cluster.links[kPlainHost].loss_probability = 0.05;
  const auto measurement = cluster.run_for(200 * kMillisecondNs);
  EXPECT_LT(measurement.p999_age_ns, 500 * kMicrosecondNs);
  EXPECT_GE(measurement.live_fraction, 0.99);
  EXPECT_EQ(cluster.get_count(0, Counter::kRedundantCopies), 0U);
}

TEST(RandomLoss, OfARecoveryHostIsRepairedByUnicast) {
  TimedCluster cluster({});
  cluster.links[1].loss_probability = 0.0005;
  cluster.run_for(500 * kMillisecondNs);
  EXPECT_GT(cluster.get_total(Counter::kRepairUnicastBytes), 10 * cluster.get_total(Counter::kRepairMulticastBytes));
}

TEST(RandomLoss, OfTwentyPercentAddsRedundancyUntilItEnds) {
  TimedCluster cluster({});
  cluster.set_loss_probability(0.2);
  EXPECT_GE(cluster.run_for(300 * kMillisecondNs).live_fraction, 0.9);
  EXPECT_EQ(cluster.get_count(0, Counter::kRedundantCopies), 2U);
  cluster.set_loss_probability(0);
  cluster.updates_per_second = 1000;
  cluster.run_for(2 * kSecondNs);
  EXPECT_EQ(cluster.get_count(0, Counter::kRedundantCopies), 0U);
}

// Limits one host's link to rate_factor times what the stream takes of it.
void limit_link(TimedCluster& cluster, double rate_factor, std::int64_t max_queue_delay_ns) {
  TimedCluster::Link& link = cluster.links[kPlainHost];
  const std::uint64_t offered_size = link.offered_size;
  cluster.run_for(kSecondNs / 100);
  link.bytes_per_second = static_cast<double>(link.offered_size - offered_size) * 100 * rate_factor;
  link.max_queue_delay_ns = max_queue_delay_ns;
}

TEST(RandomLoss, AddsNoLastingRedundancyThatALinkCannotCarry) {
  TimedCluster cluster({});
  limit_link(cluster, 1.3, kMillisecondNs);
  cluster.set_loss_probability(0.05);
  cluster.run_for(100 * kMillisecondNs);
  EXPECT_GE(cluster.run_for(200 * kMillisecondNs).live_fraction, 0.98);
  EXPECT_EQ(cluster.get_count(0, Counter::kRedundantCopies), 0U);
}

TEST(LateRepair, GivesNoUpdateALaterArrivalTimeThanItHadUnderClockDrift) {
  constexpr std::int64_t kDriftPpm = 190;
  TimedCluster cluster({.host_count = 4, .instrument_count = 40'000, .ring_slots = 1U << 18U});
  cluster.updates_per_second = 100'000;
  Host& host = cluster.get_host(kPlainHost);
  cluster.get_host(0).clock_drift_ppm = 0;
  host.clock_drift_ppm = kDriftPpm;
  limit_link(cluster, 1.5, kMillisecondNs);
  cluster.links[kPlainHost].loss_probability = 1;
  cluster.run_for(800 * kMillisecondNs);
  cluster.links[kPlainHost].loss_probability = 0;
  for (int step = 0; step < 1000; ++step) {
    const std::uint64_t next_sequence = host.get_stream_state().next_sequence;
    cluster.run_for(100 * kMicrosecondNs);
    const StreamState& state = host.get_stream_state();
    if (state.next_sequence == next_sequence) continue;
    const std::int64_t age_ns = cluster.get_host(0).read_time_ns() - state.origin_time_ns;
    ASSERT_LE(state.origin_time_ns + state.clock_bound.offset_ns,
              host.read_time_ns() - age_ns - age_ns * kDriftPpm / 1'000'000);
  }
  EXPECT_EQ(cluster.get_count(kPlainHost, Counter::kSnapshotsInstalled), 1U);  // That of its start.
}

TEST(TailLoss, IsRepairedWithin200MicrosecondsWhileTheFeedIsSilent) {
  TimedCluster cluster({});
  cluster.links[kPlainHost].loss_probability = 1;
  cluster.run_for(10 * kMicrosecondNs);
  cluster.links[kPlainHost].loss_probability = 0;
  cluster.is_feed_silent = true;
  cluster.run_for(200 * kMicrosecondNs);
  EXPECT_EQ(cluster.get_count(kPlainHost, Counter::kUpdatesMissed), 20U);
  EXPECT_EQ(cluster.get_count(kPlainHost, Counter::kSequence), cluster.get_count(kPlainHost + 1, Counter::kSequence));
}

TEST(BulkLoss, MakesAHostFailOverFromSilentServers) {
  TimedCluster cluster({.ring_slots = 1U << 18U});
  for (const std::uint32_t index : {1U, 2U, kPlainHost}) cluster.links[index].loss_probability = 1;
  cluster.run_for(4 * kMillisecondNs);
  cluster.links[kPlainHost].loss_probability = 0;
  cluster.run_for(50 * kMillisecondNs);
  EXPECT_GT(cluster.get_count(kPlainHost, Counter::kServerFailovers), 0U);
  EXPECT_EQ(cluster.get_count(kPlainHost, Counter::kSequence), cluster.get_count(kPlainHost + 1, Counter::kSequence));
}

// Returns the repair bytes that were multicast, after 200,000 updates were lost by the hosts [begin, end).
std::uint64_t repair_long_outage(TimedCluster& cluster, std::size_t begin, std::size_t end) {
  cluster.updates_per_second = 10'000'000;
  for (std::size_t index = begin; index < end; ++index) cluster.links[index].loss_probability = 1;
  cluster.run_for(20 * kMillisecondNs);
  cluster.set_loss_probability(0);
  cluster.run_for(40 * kMillisecondNs);
  EXPECT_EQ(cluster.run_for(kMillisecondNs).live_fraction, 1);
  return cluster.get_total(Counter::kRepairMulticastBytes);
}

TEST(LongOutage, OfOneRecoveryHostIsRepairedByUnicast) {
  TimedCluster cluster({.host_count = 6, .ring_slots = 1U << 20U});
  EXPECT_EQ(repair_long_outage(cluster, 2, 3), 0U);
  EXPECT_GE(cluster.get_total(Counter::kRepairUnicastBytes), 200'000 * TimedCluster::kUpdateSize);
}

TEST(LongOutage, OfAllHostsCostsLessThanThreeTimesItsSize) {
  TimedCluster cluster({.host_count = 10, .ring_slots = 1U << 20U});
  const std::uint64_t multicast_size = repair_long_outage(cluster, 1, 10);
  EXPECT_GT(multicast_size, 0U);
  EXPECT_LT(multicast_size + cluster.get_total(Counter::kRepairUnicastBytes), 600'000 * TimedCluster::kUpdateSize);
}

// The parameter is the index of the impaired server's host.
using ImpairedServer = testing::TestWithParam<std::uint32_t>;

// Returns the share of the plain hosts' requests that reach the impaired server, after 300 ms of their own loss.
double measure_request_share(TimedCluster& cluster, std::uint32_t server_index) {
  for (TimedCluster::Link& link : std::span(cluster.links).subspan(kPlainHost)) link.loss_probability = 0.01;
  const auto count_requests = [&] {
    std::uint64_t sent_count = 0;
    for (std::uint32_t index = kPlainHost; index < cluster.links.size(); ++index) {
      sent_count += cluster.get_count(index, Counter::kRepairRequestsSent);
    }
    return std::pair(sent_count, cluster.get_count(server_index, Counter::kRequestsReceived));
  };
  cluster.run_for(300 * kMillisecondNs);
  const auto before = count_requests();
  cluster.run_for(100 * kMillisecondNs);
  const auto after = count_requests();
  return static_cast<double>(after.second - before.second) / static_cast<double>(after.first - before.first);
}

TEST_P(ImpairedServer, IsLeftIfItIsSlow) {
  TimedCluster cluster({});
  cluster.links[GetParam()].extra_delay_ns = 2 * kMillisecondNs;
  EXPECT_LT(measure_request_share(cluster, GetParam()), 0.01);
}

TEST_P(ImpairedServer, IsLeftIfItIsLossy) {
  TimedCluster cluster({});
  cluster.links[GetParam()].loss_probability = 0.5;
  EXPECT_LT(measure_request_share(cluster, GetParam()), 0.01);
}

INSTANTIATE_TEST_SUITE_P(Each, ImpairedServer, testing::Values(1U, 2U));

// The host count, the one-way delay and the outage's duration.
using SharedOutage = testing::TestWithParam<std::tuple<std::uint32_t, std::int64_t, std::int64_t>>;

TEST_P(SharedOutage, CostsOneRequestOfEachHostAndOneMulticast) {
  const auto [host_count, delay_ns, outage_ns] = GetParam();
  TimedCluster cluster({.host_count = host_count,
                        .updates_per_second = 200'000,
                        .step_ns = std::min(delay_ns, 50 * kMicrosecondNs),
                        .one_way_delay_ns = delay_ns,
                        .max_age_ns = kMillisecondNs + 6 * delay_ns});
  const std::uint64_t sent_size = cluster.get_recovery_size();
  const std::uint64_t root_request_count = cluster.get_count(0, Counter::kRequestsReceived);
  cluster.updates_per_second = 10'000'000;
  cluster.set_loss_probability(1);
  cluster.run_for(outage_ns);
  cluster.set_loss_probability(0);
  cluster.updates_per_second = 2'000'000;
  EXPECT_LT(cluster.run_for(15 * kMillisecondNs).last_stale_ns, 3 * delay_ns + kMillisecondNs);
  const std::uint64_t lost_size = cluster.get_count(kPlainHost, Counter::kUpdatesMissed) * TimedCluster::kUpdateSize;
  constexpr std::uint64_t kUnfittedSize = 4096;  // A server's first 1,024 updates precede the fit of its layout.
  EXPECT_LT(cluster.get_recovery_size() - sent_size, lost_size * 11 / 10 + kUnfittedSize);
  EXPECT_EQ(cluster.get_total(Counter::kRepairRequestsSent), host_count - 1);
  EXPECT_EQ(cluster.get_count(0, Counter::kRequestsReceived) - root_request_count, 2U);
}

INSTANTIATE_TEST_SUITE_P(Each, SharedOutage,
                         testing::Combine(testing::Values(60U, 250U),
                                          testing::Values(15 * kMicrosecondNs, 1500 * kMicrosecondNs),
                                          testing::Values(100 * kMicrosecondNs, 2 * kMillisecondNs)));

// The link's rate over the stream's, the limit of the time until live, and the link's longest queue delay.
using NarrowLink = testing::TestWithParam<std::tuple<std::pair<double, std::int64_t>, std::int64_t>>;

TEST_P(NarrowLink, CarriesASnapshotBesideTheStream) {
  const auto [rate_factor, limit_ns] = std::get<0>(GetParam());
  TimedCluster cluster(
      {.host_count = 4, .instrument_count = 40'000, .ring_slots = 1U << 20U, .step_ns = 15 * kMicrosecondNs});
  limit_link(cluster, rate_factor, std::get<1>(GetParam()));
  cluster.links[kPlainHost].loss_probability = 1;
  cluster.run_for(kSecondNs / 2);
  cluster.links[kPlainHost].loss_probability = 0;
  EXPECT_LT(cluster.run_for(limit_ns + 100 * kMillisecondNs).last_stale_ns, limit_ns);
  EXPECT_LT(cluster.get_count(kPlainHost, Counter::kUpdatesMissed), 1'010'000U);  // The outage takes 1,000,000.
}

INSTANTIATE_TEST_SUITE_P(Each, NarrowLink,
                         testing::Combine(testing::Values(std::pair(1.2, kSecondNs), std::pair(1.05, 3 * kSecondNs)),
                                          testing::Values(kMillisecondNs, 20 * kMillisecondNs, 50 * kMillisecondNs)));

// The transport, and the link's longest queue delay.
using NarrowLinkWithBursts = testing::TestWithParam<std::tuple<TransportKind, std::int64_t>>;

// For 60 ms of each second the stream exceeds the link, which carries 1.05 times its mean.
TEST_P(NarrowLinkWithBursts, NeedsOneSnapshotAndCatchesUpAfterEachBurst) {
  TimedCluster cluster({.host_count = 4,
                        .instrument_count = 40'000,
                        .ring_slots = 1U << 20U,
                        .step_ns = 20 * kMicrosecondNs,
                        .transport = std::get<0>(GetParam())});
  limit_link(cluster, 1.05 * 1.036, std::get<1>(GetParam()));
  cluster.links[kPlainHost].loss_probability = 1;
  cluster.run_for(kSecondNs / 2);
  cluster.links[kPlainHost].loss_probability = 0;
  cluster.run_for(kSecondNs / 2);
  for (int second = 1; second <= 3; ++second) {
    cluster.updates_per_second = 3'200'000;
    cluster.run_for(60 * kMillisecondNs);
    cluster.updates_per_second = 2'000'000;
    const std::int64_t last_stale_ns = cluster.run_for(940 * kMillisecondNs).last_stale_ns;
    if (second != 1) {
      EXPECT_LT(last_stale_ns, 450 * kMillisecondNs);  // The spare rate needs 380 ms.
    }
  }
  EXPECT_EQ(cluster.get_count(kPlainHost, Counter::kSnapshotsInstalled), 2U);  // With that of its start.
  EXPECT_LT(cluster.get_recovery_size(), 40'000'000U);
}

INSTANTIATE_TEST_SUITE_P(Each, NarrowLinkWithBursts,
                         testing::Values(std::tuple(TransportKind::kUnicast, 2 * kMillisecondNs),
                                         std::tuple(TransportKind::kMulticast, 5 * kMillisecondNs),
                                         std::tuple(TransportKind::kMulticast, 50 * kMillisecondNs)));

TEST(NarrowLinkWithSecondOutage, StartsAnotherSnapshotOnceTheServersLackAHole) {
  TimedCluster cluster(
      {.host_count = 4, .instrument_count = 40'000, .ring_slots = 1U << 17U, .step_ns = 20 * kMicrosecondNs});
  limit_link(cluster, 1.2, 2 * kMillisecondNs);
  for (const std::int64_t outage_ns : {100 * kMillisecondNs, 80 * kMillisecondNs}) {
    cluster.links[kPlainHost].loss_probability = 1;
    cluster.run_for(outage_ns);
    cluster.links[kPlainHost].loss_probability = 0;
    cluster.run_for(50 * kMillisecondNs);
  }
  EXPECT_LT(cluster.run_for(kSecondNs).last_stale_ns, 600 * kMillisecondNs);
}

}  // namespace
}  // namespace furlong::simulation
