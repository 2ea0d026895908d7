// A standby leaves the stream to the active publisher unless a takeover would help.

#include "simulation/failover_fixture.hpp"
#include "simulation/scripted_cluster_fixture.hpp"

namespace furlong::simulation {
namespace {

class NeedlessTakeover : public ScriptedClusterFixture {
 protected:
  void SetUp() override { open_session(); }
};

TEST_F(NeedlessTakeover, StandbyDoesNotTakeItsOwnProbeReplyForItsServer) {
  hosts_[kStandby]->crash_server(kNeverNs);
  // The other server gets no multicast probe, so the standby repeats it to every host, itself included.
  drop_datagrams(1U << kStandby, 1U << kPrimary, kNeverNs);
  send_updates_for(600 * kMillisecondNs, make_bid(101));
  for (int count = 0; count < 1500; ++count) {
    send_updates_for(kMillisecondNs, make_bid(101));
    ASSERT_EQ(get_publisher(kStandby).get_readiness(), StandbyReadiness::kNoRecoveryServer) << "count=" << count;
  }
}

TEST_F(NeedlessTakeover, LaterSnapshotOfTheStandbyCausesNone) {
  ++next_sequence_;
  send_updates_for(500 * kMillisecondNs, make_bid(101));
  ASSERT_EQ(load_snapshot(kPrimary, make_opening(101)), PublishResult::kAccepted);
  send_updates_for(kMillisecondNs, make_bid(102));
  ASSERT_EQ(load_snapshot(kStandby, make_opening(102)), PublishResult::kAccepted);
  send_updates_for(500 * kMillisecondNs, make_bid(103));
  EXPECT_EQ(get_fresh_bid(), 103);
  EXPECT_EQ(hosts_[kStandby]->get_counters()[Counter::kTakeovers].get(), 0U);
}

void use_unicast_and_a_short_timeout(ClusterConfig& config) {
  config.transport = TransportKind::kUnicast;
  config.max_age_ns = 20 * kMillisecondNs;
  config.takeover_timeout_ns = 3 * kMillisecondNs;
}
using QuietUnicastMarket = FailoverFixture<use_unicast_and_a_short_timeout, FaultKind::kUdpFeed>;

TEST_F(QuietUnicastMarket, HasNoTakeoverWithoutAFault) {
  world_.quiet_market_end_ns = kNeverNs;
  world_.run_for(10 * kSecondNs);
  ASSERT_EQ(world_.readers.back()->get_gap_count(), 0U);
  EXPECT_EQ(get_total(Counter::kTakeovers), 1U);
}

}  // namespace
}  // namespace furlong::simulation
