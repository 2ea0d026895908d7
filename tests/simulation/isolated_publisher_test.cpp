#include "simulation/failover_fixture.hpp"

namespace furlong::simulation {
namespace {

void remove_recovery_hosts(ClusterConfig& config) {
  for (HostConfig& host : config.hosts) host.is_recovery = host.is_publisher;
}

class IsolatedPublisher : public FailoverFixture<remove_recovery_hosts, FaultKind::kAgesFromArrival> {
 protected:
  // The isolated host starts the higher epoch of the new session.
  void expect_no_gap_after_session_change(std::uint32_t isolated_index) {
    world_.hosts[isolated_index]->wall_offset_ms += 20;
    isolate_host(isolated_index, 600 * kMillisecondNs);
    world_.run_for(300 * kMillisecondNs);
    world_.feed.start_session();
    world_.run_for(290 * kMillisecondNs);
    ASSERT_GT(world_.hosts[isolated_index]->get_active_epoch(), world_.hosts[1 - isolated_index]->get_active_epoch());
    const std::uint64_t gap_count = count_gaps();
    world_.run_for(300 * kMillisecondNs);
    expect_settled_on(1 - isolated_index);
    EXPECT_EQ(count_gaps(), gap_count);
  }
};

TEST_F(IsolatedPublisher, StandbyThatReturnsAfterMoreThanARingCostsOtherHostsNoGap) {
  world_.burst_size = 5;
  world_.burst_end_ns = world_.now_ns + 600 * kMillisecondNs;
  isolate_host(kStandby, 600 * kMillisecondNs);
  world_.run_for(590 * kMillisecondNs);
  ASSERT_GT(world_.hosts[kStandby]->get_active_epoch(), first_epoch_);
  ASSERT_EQ(get_status(kStandby), Status::kLive);
  world_.run_for(300 * kMillisecondNs);
  expect_settled_on(kPrimary);
  EXPECT_EQ(count_gaps(), 0U);
}

TEST_F(IsolatedPublisher, StandbyThatReturnsInANewSessionCostsOtherHostsNoGap) {
  expect_no_gap_after_session_change(kStandby);
}

TEST_F(IsolatedPublisher, ActivePublisherThatReturnsInANewSessionCostsOtherHostsNoGap) {
  expect_no_gap_after_session_change(kPrimary);
}

TEST_F(IsolatedPublisher, StandbyThatCannotReceiveDoesNotKeepTheStream) {
  world_.network.impair({world_.now_ns + 2 * kSecondNs, Impairment::kAll, 1U << kStandby, Impairment::kAll, 100});
  world_.run_for(100 * kMillisecondNs);
  for (const std::int64_t end_ns = world_.now_ns + 2 * kSecondNs; world_.now_ns < end_ns; world_.step()) {
    ASSERT_EQ(get_status(kPrimary), Status::kLive);
    ASSERT_TRUE(are_plain_readers_live(first_epoch_));
  }
  expect_settled_on(kPrimary);
  EXPECT_EQ(count_gaps(), 0U);
}

TEST_F(IsolatedPublisher, StandbyThatReceivesAgainBeforeItCanSendCostsOtherHostsNoGap) {
  world_.hosts[kStandby]->wall_offset_ms += 20;
  isolate_host(kStandby, 500 * kMillisecondNs);
  world_.network.impair(
      {world_.now_ns + 800 * kMillisecondNs, 1U << kStandby, ~(1U << kStandby), Impairment::kAll, 100});
  world_.run_for(300 * kMillisecondNs);
  world_.feed.start_session();
  world_.run_for(300 * kMillisecondNs);
  const std::uint64_t gap_count = count_gaps();
  world_.run_for(500 * kMillisecondNs);
  expect_settled_on(kPrimary);
  EXPECT_EQ(count_gaps(), gap_count);
}

TEST_F(IsolatedPublisher, StandbyThatReachesPlainHostsBeforeThePublisherCostsThemNoGap) {
  world_.truth.allows_feed_gaps = true;  // On the standby's host.
  isolate_host(kStandby, 500 * kMillisecondNs);
  for (const auto& [source, destination] : {std::pair(kPrimary, kStandby), std::pair(kStandby, kPrimary)})
    world_.network.impair(
        {world_.now_ns + 800 * kMillisecondNs, 1U << source, 1U << destination, Impairment::kAll, 100});
  world_.run_for(300 * kMillisecondNs);
  lose_feed_messages(kStandby);
  world_.run_for(800 * kMillisecondNs);
  expect_settled_on(kPrimary);
  EXPECT_EQ(count_gaps(), 0U);
}

TEST_F(IsolatedPublisher, PublisherWithoutAFeedDoesNotReclaimAQuietStream) {
  for (std::uint32_t index = kStandby + 1; index < kHostCount; ++index) world_.hosts[index]->crash_writer(kNeverNs);
  world_.hosts[kPrimary]->crash_server(kNeverNs);
  world_.quiet_market_end_ns = kNeverNs;
  world_.run_for(200 * kMillisecondNs);
  world_.feed_lines[kPrimary].loss_end_ns = kNeverNs;
  world_.feed_lines[kPrimary].loss_percent = 100;
  world_.run_for(500 * kMillisecondNs);
  const std::uint64_t takeover_count = get_total(Counter::kTakeovers);
  world_.run_for(500 * kMillisecondNs);
  EXPECT_EQ(get_total(Counter::kTakeovers), takeover_count);
  EXPECT_EQ(get_status(kStandby), Status::kLive);
}

TEST_F(IsolatedPublisher, StandbyThatCannotReceiveDoesNotWinASessionChange) {
  world_.network.impair({kNeverNs, Impairment::kAll, 1U << kStandby, Impairment::kAll, 100});
  world_.run_for(200 * kMillisecondNs);
  for (std::int64_t index = 0; index < 12; ++index) {
    delay_feed(kPrimary, index % 6 * 150 * kMicrosecondNs);
    delay_feed(kStandby, 300 * kMicrosecondNs);
    world_.hosts[kStandby]->wall_offset_ms += 2;
    world_.feed.start_session();
    world_.run_for(120 * kMillisecondNs);
    ASSERT_NE(world_.hosts[kPrimary]->get_active_epoch(), Epoch{}) << "index=" << index;
    ASSERT_TRUE(are_plain_readers_live(world_.hosts[kPrimary]->get_active_epoch())) << "index=" << index;
  }
}

TEST_F(IsolatedPublisher, LoneSurvivorTakesOver) {
  for (std::uint32_t index = 0; index < kHostCount; ++index) {
    if (index == kStandby) continue;
    world_.hosts[index]->crash_writer(kNeverNs);
    world_.hosts[index]->crash_server(kNeverNs);
  }
  world_.run_for(100 * kMillisecondNs);
  EXPECT_GT(world_.hosts[kStandby]->get_active_epoch(), first_epoch_);
  EXPECT_EQ(get_status(kStandby), Status::kLive);
}

}  // namespace
}  // namespace furlong::simulation
