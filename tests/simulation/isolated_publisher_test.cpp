#include "simulation/failover_fixture.hpp"

namespace furlong::simulation {
namespace {

void remove_recovery_hosts(ClusterConfig& config) {
  for (HostConfig& host : config.hosts) host.is_recovery = host.is_publisher;
}

class IsolatedPublisher : public FailoverFixture<remove_recovery_hosts> {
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
