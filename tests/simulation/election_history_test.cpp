// Failovers after delays and displacements that the publishers still remember.

#include "simulation/failover_fixture.hpp"
#include "simulation/timed_cluster.hpp"
#include "support/expected_failure.hpp"

namespace furlong::simulation {
namespace {

void use_long_max_age(ClusterConfig& config) {
  config.max_age_ns = 100 * kMillisecondNs;
  config.takeover_timeout_ns = 50 * kMillisecondNs;
  for (HostConfig& host : config.hosts) host.ring_slots = 1U << 15U;
  config.reorder_window_updates = config.retained_feed_updates = 1U << 16U;
}

class ElectionHistory : public FailoverFixture<use_long_max_age, FaultKind::kUdpFeed> {
 protected:
  // Gives each of these publishers the largest tolerance.
  void delay_feeds_repeatedly(std::initializer_list<std::uint32_t> host_indexes) {
    for (int count = 0; count < 4; ++count) {
      for (const std::uint32_t host_index : host_indexes) delay_feed(host_index, 160 * kMillisecondNs);
      world_.run_for(kMillisecondNs);
      for (const std::uint32_t host_index : host_indexes) delay_feed(host_index, 0);
      world_.run_for(600 * kMillisecondNs);
    }
    ASSERT_EQ(world_.find_settled_epoch(), first_epoch_);
  }
  void delay_datagrams(std::uint32_t host_index, std::int64_t delay_ns) {
    const std::uint32_t mask = 1U << host_index;
    world_.network.impair({.end_ns = kNeverNs, .source_mask = mask, .destination_mask = ~mask, .delay_ns = delay_ns});
  }
};

TEST_F(ElectionHistory, DoesNotLetARestartedPublisherOvertakeAReadyStandby) {
  delay_feeds_repeatedly({kStandby});
  for (const std::int64_t delay_ms : {35, 70}) {
    for (const std::uint32_t host_index : {kPrimary, kStandby}) delay_feed(host_index, delay_ms * kMillisecondNs);
    world_.run_for(300 * kMillisecondNs);
  }
  ASSERT_TRUE(world_.hosts[kStandby]->get_publisher()->is_ready());
  world_.hosts[kPrimary]->crash_writer(world_.now_ns + 10 * kMillisecondNs);
  world_.run_for(kSecondNs);
  EXPECT_TRUE(are_plain_readers_live(get_successor(first_epoch_)));
  EXPECT_EQ(count_gaps(), 0U) << world_.log;
}

TEST_F(ElectionHistory, DoesNotRestartTheWaitAtTheUnsentUpdatesOfARestartedPublisher) {
  delay_feeds_repeatedly({kStandby});
  isolate_host(kPrimary, 5 * kMillisecondNs);
  world_.run_for(5 * kMillisecondNs);
  const std::int64_t restart_ns = world_.now_ns + 250 * kMillisecondNs;
  world_.hosts[kPrimary]->crash_writer(restart_ns);
  world_.hosts[kPrimary]->crash_server(restart_ns);
  EXPECT_LT(wait_until_live(get_successor(first_epoch_)), 500 * kMillisecondNs) << world_.log;
  EXPECT_EQ(count_gaps(), 0U) << world_.log;
}

TEST_F(ElectionHistory, OfSharedFeedDelaysDoesNotKeepAPublisherWithASlowPath) {
  delay_feeds_repeatedly({kPrimary, kStandby});
  delay_datagrams(kPrimary, 150 * kMillisecondNs);
  EXPECT_LT(wait_until_live(get_successor(first_epoch_)), 500 * kMillisecondNs) << world_.log;
}

TEST_F(ElectionHistory, OfStallsDoesNotKeepAPublisherWithASlowPath) {
  delay_datagrams(kPrimary, 150 * kMillisecondNs);
  for (int count = 0; count < 4; ++count) {
    world_.run_for(2 * kSecondNs);
    ASSERT_NE(world_.hosts[kStandby]->get_active_epoch(), Epoch{}) << world_.log;
    Host& host = *world_.hosts[kStandby];
    host.writer_thread.paused_until_ns = host.sender_thread.paused_until_ns = world_.now_ns + 100 * kMillisecondNs;
    world_.run_for(900 * kMillisecondNs);
    ASSERT_TRUE(are_plain_readers_live(first_epoch_)) << "count=" << count << '\n' << world_.log;
  }
}

TEST_F(ElectionHistory, LimitsTheTakeoversOfTwoPublishersWithSlowPaths) {
  for (const std::uint32_t host_index : {kPrimary, kStandby}) delay_datagrams(host_index, 150 * kMillisecondNs);
  world_.run_for(3 * kSecondNs);
  const std::uint64_t takeover_count = get_total(Counter::kTakeovers);
  world_.run_for(8 * kSecondNs);
  EXPECT_LE(get_total(Counter::kTakeovers), takeover_count + 4) << world_.log;
}

TEST(EqualPublishers, KeepTheirRolesInABurstAboveTheirLinks) {
  constexpr std::int64_t kUpdatesPerSecond = 50'000;
  TimedCluster cluster({.ring_slots = 1U << 19U,
                        .updates_per_second = kUpdatesPerSecond,
                        .step_ns = 200 * kMicrosecondNs,
                        .max_age_ns = 100 * kMillisecondNs,
                        .adjust_config = [](ClusterConfig& config) {
                          config.hosts[1].is_publisher = true;
                          config.takeover_timeout_ns = 50 * kMillisecondNs;
                          config.retained_feed_updates = 1U << 19U;
                        }});
  for (const std::uint32_t host_index : {0U, 1U}) {
    cluster.uplinks[host_index].bytes_per_second = 4.0 * kUpdatesPerSecond * TimedCluster::kUpdateSize;
    cluster.uplinks[host_index].max_queue_delay_ns = 5 * kSecondNs;
  }
  ASSERT_EQ(cluster.run_for(kSecondNs).live_fraction, 1);
  ASSERT_TRUE(cluster.get_host(1).get_publisher()->is_ready());
  cluster.updates_per_second = 8 * kUpdatesPerSecond;
  cluster.run_for(600 * kMillisecondNs);
  cluster.updates_per_second = kUpdatesPerSecond;
  cluster.run_for(2 * kSecondNs);
  test_support::expect_failure("equal-publishers-in-burst",
                               [&] { EXPECT_EQ(cluster.get_total(Counter::kTakeovers), 1U); });
}

}  // namespace
}  // namespace furlong::simulation
