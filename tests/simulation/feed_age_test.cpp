// A message's age depends on its feed time alone: not on earlier messages, restarts or heartbeats without a time.

#include "simulation/scripted_cluster_fixture.hpp"

namespace furlong::simulation {
namespace {

class FeedAge : public ScriptedClusterFixture {
 protected:
  FeedAge() : ScriptedClusterFixture(1) {}

  // Sends a new bid once a millisecond for 1 s, and counts how often it is fresh.
  int count_fresh_samples(std::int64_t delay_ns) {
    const std::vector updates = make_opening(++bid_price_);
    int fresh_count = 0;
    for (int count = 0; count < 1000; ++count) {
      publish_to_hosts(
          FeedMessage{kWallOriginNs - kSecondNs, next_sequence_++, kWallOriginNs + now_ns_ - delay_ns, 0, updates});
      run_for(kMillisecondNs);
      fresh_count += get_fresh_bid() == bid_price_ ? 1 : 0;
    }
    return fresh_count;
  }
  void expect_stale_only_while_delayed() {
    EXPECT_EQ(count_fresh_samples(config_.path_delay_ns + config_.max_age_ns + kMillisecondNs), 0);
    EXPECT_GT(count_fresh_samples(config_.path_delay_ns), 900);
  }
  void restart_publisher() {
    hosts_[kPrimary]->crash_writer(now_ns_ + 200 * kMillisecondNs);
    run_for(300 * kMillisecondNs);
  }

  std::int64_t bid_price_ = 100;
};

TEST_F(FeedAge, IncludesADelayThatTheSessionBeganWith) { expect_stale_only_while_delayed(); }

TEST_F(FeedAge, ExcludesTheDeclaredPathDelay) {
  config_.path_delay_ns = 70 * kMillisecondNs;
  expect_stale_only_while_delayed();
}

TEST_F(FeedAge, AllowsForASlowClockDuringThePathDelay) {
  config_.feed_clock = FeedClock::kProbed;
  config_.path_delay_ns = 70 * kMillisecondNs;
  hosts_[kPrimary]->clock_drift_ppm = 1 - config_.clock_drift_ppm;
  run_for(100 * kMillisecondNs);
  get_publisher(kPrimary).get_admission().add_clock_sample(
      {kWallOriginNs - kSecondNs, hosts_[kPrimary]->read_time_ns(), kWallOriginNs + now_ns_});
  EXPECT_GT(count_fresh_samples(config_.path_delay_ns), 900);
  EXPECT_EQ(hosts_[kPrimary]->get_counters()[Counter::kFeedClockDisagreements].get(), 0U);
}

TEST_F(FeedAge, OutlastsTheLossOfTheSegmentAndOfEveryReply) {
  ASSERT_GT(count_fresh_samples(0), 0);
  drop_datagrams(kAllHosts, 1U << kPrimary, 600 * kMillisecondNs);
  hosts_[kPrimary]->crash_writer(now_ns_ + 200 * kMillisecondNs);
  hosts_[kPrimary]->wipe_segment();
  run_for(300 * kMillisecondNs);
  expect_stale_only_while_delayed();
}

TEST_F(FeedAge, OutlastsARestartAfterAReset) {
  ASSERT_GT(count_fresh_samples(0), 0);
  hosts_[kPrimary]->reset_feed();
  restart_publisher();
  expect_stale_only_while_delayed();
}

TEST_F(FeedAge, OfAMessageFromBeforeAResetHasNoBound) {
  ASSERT_GT(count_fresh_samples(0), 0);
  hosts_[kPrimary]->reset_feed();
  run_for(kMillisecondNs);
  publish_to_hosts(
      FeedMessage{kWallOriginNs - kSecondNs, 1, kWallOriginNs + now_ns_ - 5 * kMillisecondNs, 0, make_opening(50)});
  for (int count = 0; count < 20; ++count, run_for(kMillisecondNs)) ASSERT_EQ(get_fresh_bid(), 0);
  EXPECT_EQ(subscriber_->get_last_state({0}).quote.bid_price, 50);
}

TEST_F(FeedAge, HasNoBoundWhileTheWallClockIsFarOff) {
  ASSERT_GT(count_fresh_samples(0), 0);
  for (const std::int64_t offset_ms : {-3'600'000, 3'600'000}) {
    hosts_[kPrimary]->wall_offset_ms = offset_ms;
    run_for(100 * kMillisecondNs);
    EXPECT_EQ(count_fresh_samples(0), 0);
  }
  hosts_[kPrimary]->wall_offset_ms = 0;
  EXPECT_GT(count_fresh_samples(0), 900);
}

TEST_F(FeedAge, CountsAcrossCommonStepsWhileNoMessageArrives) {
  ASSERT_GT(count_fresh_samples(0), 0);
  hosts_[kPrimary]->wall_offset_ms = 500;
  run_for(100 * kMillisecondNs);
  const std::int64_t feed_time_ns = hosts_[kPrimary]->get_wall_time_ns() - kMillisecondNs;
  hosts_[kPrimary]->wall_offset_ms = 0;
  run_for(499 * kMillisecondNs);
  publish_to_hosts(FeedMessage{kWallOriginNs - kSecondNs, next_sequence_++, feed_time_ns, 0, make_opening(50)});
  for (int count = 0; count < 20; ++count, run_for(kMillisecondNs)) ASSERT_EQ(get_fresh_bid(), 0);
  EXPECT_EQ(subscriber_->get_last_state({0}).quote.bid_price, 50);
  EXPECT_GT(count_fresh_samples(0), 900);
}

class UntimedHeartbeat : public ScriptedClusterFixture {
 protected:
  void SetUp() override { open_session(); }

  void send_untimed_heartbeats_for(std::int64_t duration_ns) {
    for (const std::int64_t end_ns = now_ns_ + duration_ns; now_ns_ < end_ns; run_for(kMillisecondNs))
      publish_to_hosts(FeedHeartbeat{kWallOriginNs, next_sequence_, kNoFeedTime});
  }
};

TEST_F(UntimedHeartbeat, KeepsNothingFreshAndCausesNoTakeover) {
  send_untimed_heartbeats_for(config_.max_age_ns + kMillisecondNs);
  EXPECT_EQ(get_fresh_bid(), 0);
  send_untimed_heartbeats_for(2 * kSecondNs);
  EXPECT_EQ(get_fresh_bid(), 0);
  EXPECT_EQ(hosts_[kStandby]->get_counters()[Counter::kTakeovers].get(), 0U);
}

TEST_F(UntimedHeartbeat, ThatAStandbyMissesMakesItNotReady) {
  for (int count = 0; count < 500; ++count, run_for(kMillisecondNs))
    publish_to_hosts(FeedHeartbeat{kWallOriginNs, next_sequence_, kNoFeedTime}, 1U << kPrimary);
  EXPECT_EQ(get_publisher(kStandby).get_readiness(), StandbyReadiness::kFeedSilent);
}

TEST_F(UntimedHeartbeat, KeepsPricesFreshWithAgesFromArrival) {
  config_.feed_clock = FeedClock::kArrival;
  send_untimed_heartbeats_for(kSecondNs);
  EXPECT_EQ(get_fresh_bid(), 100);
}

TEST_F(UntimedHeartbeat, DoesNotMakeALateMessageFreshAlsoAfterATakeover) {
  send_untimed_heartbeats_for(kSecondNs);
  const std::vector updates{make_bid(101)};
  publish_to_hosts(
      FeedMessage{kWallOriginNs, next_sequence_++, kWallOriginNs + now_ns_ - 300 * kMillisecondNs, 0, updates});
  for (int count = 0; count < 600; ++count) {
    if (count == 100) crash_host(kPrimary);
    send_untimed_heartbeats_for(kMillisecondNs);
    ASSERT_EQ(get_fresh_bid(), 0);
  }
  send_updates_for(5 * kMillisecondNs, make_bid(102));
  EXPECT_EQ(get_fresh_bid(), 102);
  EXPECT_EQ(reader_.gap_count, 0U);
}

}  // namespace
}  // namespace furlong::simulation
