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
  send_message({make_bid(102)});  // Once it has seen the stream's snapshot, the standby needs none.
  ASSERT_EQ(load_snapshot(kStandby, make_opening(102)), PublishResult::kAccepted);
  send_updates_for(500 * kMillisecondNs, make_bid(103));
  EXPECT_EQ(get_fresh_bid(), 103);
  EXPECT_EQ(hosts_[kStandby]->get_counters()[Counter::kTakeovers].get(), 0U);
}

TEST_F(NeedlessTakeover, ActivePublisherAdoptsAGenerationThatOnlyTheStandbyKnows) {
  get_publisher(kStandby).start_generation(hosts_[kStandby]->read_time_ns());
  send_openings_for(300 * kMillisecondNs, 101);
  EXPECT_EQ(hosts_.back()->get_position().feed_generation,
            get_publisher(kStandby).get_admission().get_version().generation);
  EXPECT_TRUE(get_publisher(kStandby).is_ready());
  EXPECT_EQ(get_fresh_bid(), 101);
}

void retain_few_updates(ClusterConfig& config) { config.retained_feed_updates = 16; }
using ShortRetention = FailoverFixture<retain_few_updates>;

TEST_F(ShortRetention, LateStandbyDoesNotOfferATableThatCannotBeCopied) {
  world_.truth.allows_feed_gaps = true;
  delay_feed(kStandby, 8 * kMillisecondNs);
  world_.run_for(100 * kMillisecondNs);
  lose_feed_messages(kPrimary);
  for (int count = 0; count < 5; ++count) {
    world_.run_for(200 * kMillisecondNs);
    world_.hosts[kPrimary]->writer_thread.paused_until_ns =
        world_.now_ns + 9 * kMillisecondNs;  // The standby draws level.
  }
  EXPECT_EQ(get_count(kStandby, Counter::kTakeovers), 0U) << world_.log;
}

class UnsequencedQuietMarket
    : public FailoverFixture<keep_config, FaultKind::kUnsequencedFeed, FaultKind::kUntimedHeartbeats> {
 protected:
  UnsequencedQuietMarket() { world_.truth.allows_feed_gaps = true; }
};

TEST_F(UnsequencedQuietMarket, PublishersThatNoHostCanFollowStopReplacingEachOther) {
  world_.hosts[kPrimary]->crash_writer(world_.now_ns + 35 * kMillisecondNs);
  world_.run_for(40 * kMillisecondNs);
  world_.quiet_market_end_ns = kNeverNs;
  for (const auto& [source, destination] : {std::pair(kPrimary, kStandby), std::pair(kStandby, kPrimary)})
    world_.network.impair({kNeverNs, 1U << source, 1U << destination, Impairment::kAll, 100});
  world_.run_for(1500 * kMillisecondNs);
  const std::uint64_t takeover_count = get_total(Counter::kTakeovers);
  world_.run_for(2 * kSecondNs);
  EXPECT_EQ(get_total(Counter::kTakeovers), takeover_count) << world_.log;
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
