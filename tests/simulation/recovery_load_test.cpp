// Silence raises no send rate, and every search for a server ends. The links are finite, and their queues are deep.

#include <gtest/gtest.h>

#include "simulation/timed_cluster.hpp"
#include "support/expected_failure.hpp"

namespace furlong::simulation {
namespace {

constexpr std::int64_t kUpdatesPerSecond = 100'000;
constexpr double kStreamBytesPerSecond = kUpdatesPerSecond * TimedCluster::kUpdateSize;
constexpr std::uint32_t kFaultyHost = TimedCluster::kFirstPlainHost;

TimedCluster::Options make_options(TransportKind transport, std::uint32_t host_count,
                                   std::function<void(ClusterConfig&)> adjust_config = {}) {
  return {.host_count = host_count,
          .ring_slots = 1U << 18U,
          .updates_per_second = kUpdatesPerSecond,
          .step_ns = 100 * kMicrosecondNs,
          .max_age_ns = 100 * kMillisecondNs,
          .transport = transport,
          .adjust_config = std::move(adjust_config)};
}

void keep_only_root_server(ClusterConfig& config) {
  for (HostConfig& host : config.hosts) host.is_recovery = host.is_publisher;
}

void limit_uplink(TimedCluster& cluster, std::uint32_t host_index, double stream_count) {
  cluster.uplinks[host_index].bytes_per_second = stream_count * kStreamBytesPerSecond;
  cluster.uplinks[host_index].max_queue_delay_ns = 5 * kSecondNs;
}

void stop_host(TimedCluster& cluster, std::uint32_t host_index) {
  cluster.stall_host(host_index, 100 * kSecondNs);
  cluster.links[host_index].loss_probability = 1;
  cluster.unmeasured_hosts.push_back(host_index);
}

using SlowRequests = testing::TestWithParam<std::tuple<TransportKind, std::uint64_t>>;

TEST_P(SlowRequests, CostAtMostThreeTimesTheHoleAndOtherHostsNothing) {
  const auto [transport, seed] = GetParam();
  Random random(seed);
  TimedCluster cluster(make_options(transport, 8, seed % 2 == 0 ? keep_only_root_server : nullptr));
  const double link_factor = transport == TransportKind::kUnicast ? 2 : 1;
  for (std::uint32_t index = 0; index < cluster.uplinks.size(); ++index)
    limit_uplink(cluster, index, link_factor * static_cast<double>(random.draw(3, 6)));
  cluster.run_for(200 * kMillisecondNs);
  const std::int64_t outage_ns = random.draw(20, 100) * kMillisecondNs;
  const std::uint64_t start_size = cluster.get_recovery_size();
  cluster.uplinks[kFaultyHost].extra_delay_ns = random.choose({10, 50, 150, 300}) * kMillisecondNs;
  cluster.links[kFaultyHost].loss_probability = 1;
  cluster.unmeasured_hosts = {kFaultyHost};
  cluster.run_for(outage_ns);
  cluster.links[kFaultyHost].loss_probability = 0;
  EXPECT_EQ(cluster.run_for(kSecondNs).live_fraction, 1);
  EXPECT_GT(cluster.get_count(kFaultyHost, Counter::kSequence) + kUpdatesPerSecond / 10,
            cluster.get_count(0, Counter::kSequence));
  EXPECT_EQ(cluster.get_count(kFaultyHost, Counter::kSnapshotsInstalled), 1U);
  EXPECT_LT(static_cast<double>(cluster.get_recovery_size() - start_size),
            3 * kStreamBytesPerSecond * static_cast<double>(outage_ns) / kSecondNs);
}

INSTANTIATE_TEST_SUITE_P(Each, SlowRequests,
                         testing::Combine(testing::Values(TransportKind::kMulticast, TransportKind::kUnicast),
                                          testing::Range<std::uint64_t>(0, 24)));

using ServersWithALowerMtu = testing::TestWithParam<TransportKind>;

TEST_P(ServersWithALowerMtu, AreLeftAlthoughTheyAnswerProbes) {
  constexpr std::uint32_t kHostCount = 8;
  TimedCluster cluster(make_options(GetParam(), kHostCount));
  for (std::uint32_t index = 1; index < kHostCount; ++index) cluster.uplinks[index].max_datagram_size = 1000;
  cluster.links[kHostCount - 1].loss_probability = 1;
  cluster.run_for(100 * kMillisecondNs);
  cluster.links[kHostCount - 1].loss_probability = 0;
  EXPECT_LT(cluster.run_for(kSecondNs).last_stale_ns, 300 * kMillisecondNs);
}

TEST_P(ServersWithALowerMtu, AreLeftInASnapshot) {
  TimedCluster::Options options = make_options(GetParam(), kFaultyHost + 1);
  options.instrument_count = 40'000;
  TimedCluster cluster(options);
  for (const std::uint32_t index : {1, 2}) cluster.uplinks[index].max_datagram_size = 1000;
  cluster.unmeasured_hosts = {kFaultyHost};
  for (std::uint64_t snapshot_count = 2; snapshot_count < 8; ++snapshot_count) {
    cluster.get_host(kFaultyHost).crash_writer(0);
    cluster.get_host(kFaultyHost).wipe_segment();
    cluster.run_for(800 * kMillisecondNs);
    ASSERT_EQ(cluster.get_count(kFaultyHost, Counter::kSnapshotsInstalled), snapshot_count);
  }
}

INSTANTIATE_TEST_SUITE_P(Each, ServersWithALowerMtu,
                         testing::Values(TransportKind::kMulticast, TransportKind::kUnicast));

// The number of hosts, and request_timeout in milliseconds.
using ServerSearch = testing::TestWithParam<std::tuple<std::uint32_t, std::int64_t>>;

TEST_P(ServerSearch, ReachesTheRootBehindStoppedHosts) {
  const std::uint32_t host_count = std::get<0>(GetParam());
  TimedCluster::Options options = make_options(TransportKind::kUnicast, host_count, [](ClusterConfig& config) {
    keep_only_root_server(config);
    config.request_timeout_ns = std::get<1>(GetParam()) * kMillisecondNs;
  });
  options.updates_per_second = 20'000;
  options.ring_slots = 1U << 12U;
  options.step_ns = 500 * kMicrosecondNs;
  TimedCluster cluster(options);
  cluster.updates_per_second = 200;
  for (std::uint32_t index = 1; index < host_count; ++index) {
    stop_host(cluster, index);
    cluster.get_host(index).crash_writer(0);
    cluster.get_host(index).wipe_segment();
  }
  cluster.run_for(2 * kSecondNs);
  for (std::uint32_t index = 1; index < 7; ++index) {
    Host& host = cluster.get_host(index);
    for (Thread* const thread : {&host.writer_thread, &host.sender_thread, &host.server_thread})
      thread->paused_until_ns = 0;
    cluster.links[index].loss_probability = 0;
    cluster.run_for(kSecondNs);
    EXPECT_EQ(cluster.get_count(index, Counter::kSnapshotsInstalled), 2U) << "host_index=" << index;
    stop_host(cluster, index);
  }
}

INSTANTIATE_TEST_SUITE_P(Each, ServerSearch, testing::Values(std::tuple(14, 100), std::tuple(50, 3)));

TEST(ServerSearch, EndsInAPeersSnapshotIfOnlyStoppedServersCouldHaveTheHole) {
  TimedCluster::Options options = make_options(TransportKind::kUnicast, 7, keep_only_root_server);
  options.ring_slots = 1U << 14U;
  TimedCluster cluster(options);
  cluster.get_host(0).crash_server(100 * kSecondNs);
  cluster.get_host(kFaultyHost).crash_writer(cluster.get_time_ns() + 500 * kMillisecondNs);
  cluster.unmeasured_hosts = {kFaultyHost};
  cluster.run_for(1500 * kMillisecondNs);
  EXPECT_EQ(cluster.get_count(kFaultyHost, Counter::kSnapshotsInstalled), 2U);
  cluster.unmeasured_hosts.clear();
  EXPECT_EQ(cluster.run_for(100 * kMillisecondNs).live_fraction, 1);
}

// The number of hosts that forward, of twelve.
using FewForwarders = testing::TestWithParam<std::uint32_t>;

TEST_P(FewForwarders, KeepTheRotationWithoutOneOfThem) {
  TimedCluster cluster(make_options(TransportKind::kUnicast, 13, [](ClusterConfig& config) {
    for (std::uint32_t index = 0; index < config.hosts.size(); ++index)
      config.hosts[index].is_forwarding_allowed = index <= GetParam();
  }));
  limit_uplink(cluster, 0, 4);
  stop_host(cluster, 1);
  EXPECT_EQ(cluster.run_for(kSecondNs).live_fraction, 1);
  EXPECT_EQ(cluster.get_count(0, Counter::kForwardingHosts), GetParam() - 1);
}

TEST_P(FewForwarders, YieldToDirectSendsOnceAllHaveStopped) {
  TimedCluster cluster(make_options(TransportKind::kUnicast, 13, [](ClusterConfig& config) {
    for (std::uint32_t index = 0; index < config.hosts.size(); ++index)
      config.hosts[index].is_forwarding_allowed = index <= GetParam();
  }));
  for (std::uint32_t index = 1; index <= GetParam(); ++index) stop_host(cluster, index);
  EXPECT_LT(cluster.run_for(kSecondNs).last_stale_ns, 300 * kMillisecondNs);
  EXPECT_EQ(cluster.get_count(0, Counter::kForwardingHosts), 0U);
}

INSTANTIATE_TEST_SUITE_P(Each, FewForwarders, testing::Values(3, 4));

TEST(PublisherOutage, StartsNoDirectSends) {
  TimedCluster cluster(make_options(TransportKind::kUnicast, 25, keep_only_root_server));
  limit_uplink(cluster, 0, 9);  // The rotation's small batches take three times the stream.
  cluster.run_for(100 * kMillisecondNs);
  cluster.links[0].loss_probability = 1;
  cluster.uplinks[0].max_queue_delay_ns = -kSecondNs;  // It drops everything.
  for (int count = 0; count < 100; ++count) {
    cluster.run_for(10 * kMillisecondNs);
    ASSERT_GE(cluster.get_count(0, Counter::kForwardingHosts), 12U);
  }
  cluster.links[0].loss_probability = 0;
  limit_uplink(cluster, 0, 9);
  const std::uint64_t start_size = cluster.get_count(0, Counter::kRepairUnicastBytes);
  EXPECT_LT(cluster.run_for(1500 * kMillisecondNs).last_stale_ns, kSecondNs);
  EXPECT_EQ(cluster.get_total(Counter::kSnapshotsInstalled), 24U);
  // Three hosts take the hole from the root, and pass it on.
  EXPECT_LT(static_cast<double>(cluster.get_count(0, Counter::kRepairUnicastBytes) - start_size),
            4 * kStreamBytesPerSecond);
}

TEST(NewEpoch, LeavesAMajorityOfStoppedHostsOutOfTheRotation) {
  constexpr std::uint32_t kHostCount = 61;
  TimedCluster::Options options = make_options(TransportKind::kUnicast, kHostCount);
  options.updates_per_second = 10'000;
  options.ring_slots = 1U << 14U;
  TimedCluster cluster(options);
  for (std::uint32_t index = 7; index < kHostCount; ++index) stop_host(cluster, index);
  const Epoch epoch = cluster.get_host(0).get_active_epoch();
  cluster.get_host(0).crash_writer(0);
  for (int count = 0; count < 2000 && cluster.get_host(0).get_active_epoch() <= epoch; ++count)
    cluster.run_for(kMillisecondNs);
  ASSERT_GT(cluster.get_host(0).get_active_epoch(), epoch);
  cluster.run_for(150 * kMillisecondNs);
  EXPECT_LE(cluster.get_count(0, Counter::kForwardingHosts), 6U);
  EXPECT_GE(cluster.get_count(0, Counter::kForwardingHosts), 3U);
}

// The cluster's feed is a linked handler, whose calls never wait.
TEST(BacklogOfALinkedHandler, DoesNotLapTheSender) {
  TimedCluster::Options options = make_options(TransportKind::kMulticast, 4);
  options.ring_slots = 1U << 14U;
  TimedCluster cluster(options);
  cluster.updates_per_second = 2 * static_cast<std::int64_t>(options.ring_slots) * kSecondNs / options.step_ns;
  cluster.run_for(options.step_ns);
  cluster.updates_per_second = kUpdatesPerSecond;
  ASSERT_LT(cluster.run_for(500 * kMillisecondNs).last_stale_ns, 400 * kMillisecondNs);
  test_support::expect_failure("released-backlog-laps-sender",
                               [&] { EXPECT_EQ(cluster.get_count(0, Counter::kSenderJumps), 0U); });
}

TEST(RepairGroup, CarriesNoMoreThanTheBudgetOfOneHost) {
  constexpr std::uint64_t kBytesPerSecond = 1'000'000;
  TimedCluster::Options options = make_options(TransportKind::kMulticast, 4);
  options.instrument_count = 10'000;
  options.adjust_config = [](ClusterConfig& config) { config.host_repair_bytes_per_second = kBytesPerSecond; };
  TimedCluster cluster(options);
  cluster.updates_per_second = 100;
  cluster.get_host(1).crash_writer(0);
  cluster.get_host(1).wipe_segment();
  const std::uint64_t start_size = cluster.get_recovery_size();
  cluster.run_for(200 * kMillisecondNs);
  EXPECT_LT(cluster.get_recovery_size() - start_size, kBytesPerSecond / 4);
  cluster.run_for(800 * kMillisecondNs);
  EXPECT_EQ(cluster.get_count(1, Counter::kSnapshotsInstalled), 2U);
}

}  // namespace
}  // namespace furlong::simulation
