#include "simulation/failover_fixture.hpp"

namespace furlong::simulation {
namespace {

using Election = FailoverFixture<>;

TEST_F(Election, StandbyWithALateFeedDoesNotTakePricesBackAfterAPartition) {
  delay_feed(kStandby, 2 * kSecondNs);
  world_.run_for(2100 * kMillisecondNs);
  isolate_host(kStandby, 3 * kSecondNs);
  world_.run_for(3 * kSecondNs);
  const Epoch late_epoch = world_.truth.epoch_hosts.rbegin()->first;
  ASSERT_GT(late_epoch, first_epoch_);
  world_.run_for(200 * kMillisecondNs);
  expect_settled_on(kPrimary);
  EXPECT_EQ(count_gaps(), 0U);
}

TEST_F(Election, StandbyWithALateFeedIsNotReadyAndMakesNothingFreshAfterACrash) {
  delay_feed(kStandby, 300 * kMillisecondNs);
  world_.run_for(400 * kMillisecondNs);
  for (int step = 0; step < 2000; ++step) {
    world_.step();
    ASSERT_FALSE(world_.hosts[kStandby]->get_publisher()->is_ready());
  }
  world_.hosts[kPrimary]->crash_writer(kNeverNs);
  expect_nothing_fresh_for(kSecondNs);
  delay_feed(kStandby, 0);
  EXPECT_NEAR(wait_until_live(get_successor(first_epoch_)), 300e6, 10e6);
  EXPECT_EQ(count_gaps(), 0U);
}

TEST_F(Election, StandbyWithALateFeedDoesNotReturnToASupersededSession) {
  delay_feed(kStandby, 300 * kMillisecondNs);
  world_.run_for(400 * kMillisecondNs);
  world_.feed.start_session();
  world_.run_for(50 * kMillisecondNs);
  const Epoch epoch = world_.hosts[kPrimary]->get_active_epoch();
  world_.hosts[kPrimary]->crash_writer(kNeverNs);
  expect_nothing_fresh_for(kSecondNs);
  delay_feed(kStandby, 0);
  EXPECT_NEAR(wait_until_live(get_successor(epoch)), 300e6, 10e6);
  EXPECT_EQ(get_count(kStandby, Counter::kTakeovers), 1U);
}

TEST_F(Election, PausedStandbyReplacesAPublisherThatRestartedWithoutState) {
  world_.truth.allows_feed_gaps = true;
  world_.hosts[kStandby]->writer_thread.paused_until_ns = world_.now_ns + 300 * kMillisecondNs;
  world_.run_for(10 * kMillisecondNs);
  world_.hosts[kPrimary]->crash_writer(world_.now_ns + 20 * kMillisecondNs);
  world_.run_for(400 * kMillisecondNs);
  expect_settled_on(kStandby);
  expect_complete_state();
}

TEST_F(Election, StandbyThatRestartedInAPartitionDoesNotReplaceTheState) {
  world_.truth.allows_feed_gaps = true;
  isolate_host(kStandby, kSecondNs);
  world_.hosts[kStandby]->crash_writer(world_.now_ns + 20 * kMillisecondNs);
  world_.run_for(900 * kMillisecondNs);
  ASSERT_GT(world_.hosts[kStandby]->get_active_epoch(), first_epoch_);
  world_.run_for(250 * kMillisecondNs);
  expect_settled_on(kPrimary);
  expect_complete_state();
  EXPECT_EQ(count_gaps(), 0U);
}

TEST_F(Election, FeedLossOfTheActivePublisherAloneIsNoFeedGap) {
  lose_feed_messages(kPrimary);
  world_.run_for(20 * kMillisecondNs);
  expect_settled_on(kStandby);
  world_.run_for(200 * kMillisecondNs);
  lose_feed_messages(kStandby);
  world_.run_for(20 * kMillisecondNs);
  expect_settled_on(kPrimary);
  expect_complete_state();
  EXPECT_EQ(count_gaps(), 0U);
}

TEST_F(Election, StandbyThatMissedTheHandoverSuppliesTheStateAfterAFeedGap) {
  world_.truth.allows_feed_gaps = true;
  world_.hosts[kStandby]->writer_thread.paused_until_ns = world_.now_ns + 40 * kMillisecondNs;
  lose_feed_messages(kPrimary);
  world_.run_for(30 * kMillisecondNs);
  ASSERT_GT(count_gaps(), 0U);
  world_.run_for(70 * kMillisecondNs);
  expect_settled_on(kStandby);
  expect_complete_state();
}

TEST_F(Election, FeedLossOfBothPublishersIsAFeedGapInTheSameEpoch) {
  world_.truth.allows_feed_gaps = true;
  lose_feed_messages(kPrimary);
  lose_feed_messages(kStandby);
  world_.run_for(15 * kMillisecondNs);
  EXPECT_EQ(count_gaps(), (kHostCount - kFirstPlainHost) * World::kReadersPerHost);
  world_.run_for(kSecondNs);
  EXPECT_EQ(world_.find_settled_epoch(), first_epoch_);
}

TEST_F(Election, StandbyThatDeferredItsTableStartsFromTheExactState) {
  // The stream trails its feed by 4,000 updates for longer than it retains them.
  world_.burst_size = 50;
  world_.burst_end_ns = world_.now_ns + 350 * kMillisecondNs;
  world_.network.impair({.end_ns = world_.now_ns + 200 * kMillisecondNs,
                         .destination_mask = 1U << kStandby,
                         .delay_ns = 20 * kMillisecondNs});
  world_.run_for(200 * kMillisecondNs);
  isolate_host(kStandby, 200 * kMillisecondNs);
  world_.run_for(400 * kMillisecondNs);
  EXPECT_GT(get_count(kStandby, Counter::kTakeovers), 0U);
  EXPECT_GT(world_.find_settled_epoch(), first_epoch_);
  expect_complete_state();
}

TEST_F(Election, PublisherWithASlowPathIsReplaced) {
  world_.network.impair({.end_ns = kNeverNs, .source_mask = 1U << kPrimary, .delay_ns = 5 * kMillisecondNs});
  EXPECT_LT(wait_until_live(get_successor(first_epoch_)), 400 * kMillisecondNs);
  world_.run_for(2 * kSecondNs);
  EXPECT_EQ(get_total(Counter::kTakeovers), 2U);
  EXPECT_EQ(count_gaps(), 0U);
}

TEST_F(Election, PublisherWhoseFeedDelayLeavesNoMarginForTheNetworkIsReplaced) {
  delay_feed(kPrimary, world_.config.max_age_ns - kMillisecondNs);
  world_.run_for(500 * kMillisecondNs);
  expect_settled_on(kStandby);
  EXPECT_EQ(count_gaps(), 0U);
}

class ElectionWithResets : public FailoverFixture<keep_config, FaultKind::kWrongSession, FaultKind::kReportedLosses> {
 protected:
  // Returns the active publisher's host. The first message follows 50 ms later.
  std::uint32_t start_empty_session() {
    world_.truth.allows_feed_gaps = true;
    world_.quiet_market_end_ns = world_.now_ns + 200 * kMillisecondNs;
    world_.feed.start_session();
    world_.feed_operator.reset_feed(world_, kPrimary);
    world_.run_for(150 * kMillisecondNs);
    return world_.truth.epoch_hosts.rbegin()->second;
  }
};

TEST_F(ElectionWithResets, StandbyDoesNotContinueAFeedGapBeforeTheFirstMessage) {
  Host& active_host = *world_.hosts[start_empty_session()];
  // A refused call is a feed gap with a position, so the standby may supply its updates.
  const std::array updates{make_status(0, 1, TradingStatus::kTrading)};
  active_host.publish(
      FeedMessage{world_.feed.get_run().get_session_start_ns(), 1, kNoFeedTime, active_host.read_time_ns(), updates});
  ASSERT_NE(active_host.get_counters()[Counter::kUpdatesRejected].get(), 0U);
  world_.run_for(30 * kMillisecondNs);
  active_host.crash_writer(world_.now_ns + 300 * kMillisecondNs);
  world_.run_for(500 * kMillisecondNs);
  expect_complete_state();
}

TEST_F(ElectionWithResets, StandbyContinuesFirstMessagesWhoseFeedMarkWasLost) {
  const std::uint32_t host_index = start_empty_session();
  const std::uint64_t gap_count = count_gaps();
  world_.network.impair({kNeverNs, 1U << host_index, Impairment::kAll, ~kLivePortMask, 100});
  world_.quiet_market_end_ns = 0;
  world_.run_for(3 * kMillisecondNs);
  ASSERT_TRUE(world_.hosts[1 - host_index]->get_stream_state().lacks_feed_mark());
  world_.hosts[host_index]->crash_writer(kNeverNs);
  world_.run_for(200 * kMillisecondNs);
  EXPECT_TRUE(are_plain_readers_live(first_epoch_));
  EXPECT_EQ(count_gaps(), gap_count);
}

TEST_F(Election, SlowPathsOfBothPublishersCauseOneTakeoverEach) {
  world_.network.impair({.end_ns = kNeverNs, .port_mask = kLivePortMask, .delay_ns = 5 * kMillisecondNs});
  world_.run_for(4 * kSecondNs);
  EXPECT_EQ(get_total(Counter::kTakeovers), 3U);
}

TEST_F(Election, FirstPublisherWinsAlthoughItStartsSlightlyLater) {
  world_.truth.allows_feed_gaps = true;
  world_.hosts[kPrimary]->crash_writer(world_.now_ns + 200 * kMillisecondNs);
  world_.hosts[kStandby]->crash_writer(world_.now_ns + 100 * kMillisecondNs);
  world_.run_for(kSecondNs);
  EXPECT_EQ(world_.truth.epoch_hosts.upper_bound(first_epoch_)->second, kPrimary);
}

void shorten_timeout(ClusterConfig& config) { config.takeover_timeout_ns = 2 * kMillisecondNs; }
using ElectionWithShortTimeout = FailoverFixture<shorten_timeout>;

TEST_F(ElectionWithShortTimeout, StandbyThatLosesFeedAndNetworkTogetherStartsNoEpoch) {
  world_.burst_size = 5;
  world_.burst_end_ns = world_.now_ns + 10 * kMillisecondNs;
  isolate_host(kStandby, 40 * kMillisecondNs);
  world_.run_for(500 * kMicrosecondNs);
  world_.feed_lines[kStandby].loss_percent = 100;
  world_.feed_lines[kStandby].loss_end_ns = world_.now_ns + 40 * kMillisecondNs;
  world_.run_for(200 * kMillisecondNs);
  EXPECT_EQ(world_.find_settled_epoch(), first_epoch_);
}

TEST_F(ElectionWithShortTimeout, DisplacedPublisherPreventsTheFeedGapOfAStandbyThatWasCutOff) {
  isolate_host(kStandby, 40 * kMillisecondNs);
  world_.run_for(10 * kMillisecondNs);
  ASSERT_GT(world_.hosts[kStandby]->get_active_epoch(), first_epoch_);
  world_.feed_lines[kStandby].loss_percent = 100;
  world_.feed_lines[kStandby].loss_end_ns = world_.now_ns + 35 * kMillisecondNs;
  for (const std::int64_t end_ns = world_.now_ns + 200 * kMillisecondNs; world_.now_ns < end_ns; world_.step()) {
    for (const auto& host : world_.hosts) ASSERT_EQ(host->get_position().coverage.complete_from, 0U) << world_.log;
  }
  expect_settled_on(kPrimary);
  EXPECT_EQ(count_gaps(), 0U);
}

void remove_recovery_hosts(ClusterConfig& config) {
  for (HostConfig& host : config.hosts) host.is_recovery = host.is_publisher;
}
using ElectionWithoutRecoveryHosts = FailoverFixture<remove_recovery_hosts>;

TEST_F(ElectionWithoutRecoveryHosts, FailedLinkBetweenThePublishersCausesNoTakeover) {
  world_.network.impair({kNeverNs, 1U << kPrimary, 1U << kStandby, Impairment::kAll, 100});
  world_.network.impair({kNeverNs, 1U << kStandby, 1U << kPrimary, Impairment::kAll, 100});
  world_.run_for(3 * kSecondNs);
  EXPECT_EQ(get_total(Counter::kTakeovers), 1U);
  EXPECT_EQ(get_status(kFirstPlainHost), Status::kLive);
}

void add_third_publisher(ClusterConfig& config) { config.hosts[2].is_publisher = true; }
using ElectionOfThree = FailoverFixture<add_third_publisher>;

TEST_F(ElectionOfThree, ThirdAcceptsAHandoverWhileTheFirstIsDown) {
  world_.hosts[kPrimary]->crash_writer(kNeverNs);
  world_.run_for(200 * kMillisecondNs);
  request_handover(kStandby);
  world_.run_for(15 * kMillisecondNs);
  EXPECT_TRUE(world_.hosts[2]->get_publisher()->is_active());
  EXPECT_EQ(count_gaps(), 0U);
}

void allow_rare_heartbeats(ClusterConfig& config) { config.max_age_ns = 250 * kMillisecondNs; }
using ElectionWithRareHeartbeats = FailoverFixture<allow_rare_heartbeats, FaultKind::kRareHeartbeats>;

TEST_F(ElectionWithRareHeartbeats, StandbyTakesOverOnlyAfterACrash) {
  world_.run_for(kSecondNs);
  ASSERT_EQ(world_.find_settled_epoch(), first_epoch_);
  world_.hosts[kPrimary]->crash_writer(kNeverNs);
  EXPECT_LT(wait_until_live(get_successor(first_epoch_)), 150 * kMillisecondNs);
}

void add_mirror_group(ClusterConfig& config) {
  allow_rare_heartbeats(config);
  config.mirror_group = config.repair_group + 1;
}
using ElectionWithAMirror = FailoverFixture<add_mirror_group, FaultKind::kUdpFeed>;

TEST_F(ElectionWithAMirror, LateStandbyWithoutALinkToThePublisherTakesOverOnlyAfterACrash) {
  delay_feed(kStandby, 100 * kMillisecondNs);
  world_.quiet_market_end_ns = kNeverNs;
  world_.run_for(300 * kMillisecondNs);
  world_.network.impair({kNeverNs, 1U << kPrimary, 1U << kStandby, Impairment::kAll, 100});
  world_.run_for(kSecondNs);
  EXPECT_EQ(get_count(kStandby, Counter::kTakeovers), 0U);
  world_.hosts[kPrimary]->crash_writer(kNeverNs);
  EXPECT_LT(wait_until_live(get_successor(first_epoch_)), 100 * kMillisecondNs);
}

using ElectionWithUntimedHeartbeats = FailoverFixture<allow_rare_heartbeats, FaultKind::kRareHeartbeats,
                                                      FaultKind::kUntimedHeartbeats, FaultKind::kVariableMessages>;

TEST_F(ElectionWithUntimedHeartbeats, LateFeedsOfBothPublishersCauseNoTakeover) {
  delay_feed(kPrimary, 150 * kMillisecondNs);
  delay_feed(kStandby, 150 * kMillisecondNs);
  world_.quiet_market_end_ns = kNeverNs;
  world_.run_for(5 * kSecondNs);
  EXPECT_LE(world_.truth.epoch_hosts.size(), 1U) << world_.log;
  for (const std::uint32_t host_index : {kPrimary, kStandby}) delay_feed(host_index, 0);
  world_.run_for(kSecondNs);
  expect_settled_on(kPrimary);
  EXPECT_EQ(get_count(kPrimary, Counter::kTakeovers), 1U) << world_.log;
  EXPECT_EQ(get_count(kStandby, Counter::kTakeovers), 0U) << world_.log;
  EXPECT_EQ(count_gaps(), 0U);
}

using LateStandbyWithOtherIds = FailoverFixture<keep_config, FaultKind::kUntimedHeartbeats, FaultKind::kDifferentIds>;

TEST_F(LateStandbyWithOtherIds, DoesNotDisplaceATimelyPublisherAgainAndAgain) {
  world_.truth.allows_feed_gaps = true;
  delay_feed(kStandby, 20 * kMillisecondNs);
  world_.hosts[kPrimary]->crash_writer(world_.now_ns + 200 * kMillisecondNs);
  world_.run_for(2 * kSecondNs);
  EXPECT_EQ(get_count(kStandby, Counter::kTakeovers), 1U) << world_.log;
  EXPECT_EQ(get_count(kPrimary, Counter::kIsActive), 1U);
}

TEST_F(Election, LateStandbyDoesNotDisplaceAPublisherThatHasStatedALoss) {
  world_.truth.allows_feed_gaps = true;
  delay_feed(kStandby, 20 * kMillisecondNs);
  world_.run_for(100 * kMillisecondNs);
  world_.hosts[kPrimary]->report_feed_loss();
  world_.run_for(2 * kSecondNs);
  EXPECT_EQ(world_.find_settled_epoch(), first_epoch_) << world_.log;
}

}  // namespace
}  // namespace furlong::simulation
