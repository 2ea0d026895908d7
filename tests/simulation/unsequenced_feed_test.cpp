// Publishers whose feeds have sessions of their own: unsequenced feeds and replays.

#include "simulation/scripted_cluster_fixture.hpp"

namespace furlong::simulation {
namespace {

// The bid is the market's time. No update has a source time. The only trade is at 100 ms.
class PrivateSessions : public ScriptedClusterFixture {
 protected:
  struct Handler {
    std::int64_t delay_ns = 0;  // Of its feed behind the market.
    std::uint32_t instrument_id = 0;
    std::uint64_t process_count = 0;
    std::uint64_t next_sequence = 1;
    std::int64_t start_ns = 0;  // Of a replay.
  };

  using ScriptedClusterFixture::ScriptedClusterFixture;

  void publish_updates(std::uint32_t host_index) {
    Handler& handler = handlers_[host_index];
    Host& host = *hosts_[host_index];
    if (!host.can_publish()) return;
    const std::uint64_t seed = host_index + 2 * host.get_process_count();
    const std::int64_t session_start_ns = host.is_replay ? make_replay_session(seed) : make_private_session(seed);
    if (handler.process_count != host.get_process_count()) {
      if (host.is_replay && !host.get_publisher()->is_ready())
        return host.publish(FeedHeartbeat{session_start_ns, 1, kNoFeedTime, host.read_time_ns()});
      handler.process_count = host.get_process_count();
      handler.next_sequence = 1;
      handler.start_ns = host.is_replay ? now_ns_ : 0;
    }
    const std::int64_t time_ns = now_ns_ - handler.delay_ns - handler.start_ns;
    if (time_ns < 0) return;
    const std::uint32_t instrument_id = handler.instrument_id;
    std::vector<Update> updates;
    if (handler.next_sequence == 1) {
      updates.push_back(make_definition(instrument_id, 0, Symbol::parse("IBM").value_or(Symbol{})));
      if (has_status_) updates.push_back(make_status(instrument_id, 0, TradingStatus::kTrading));
    }
    if (time_ns == 100 * kMillisecondNs) updates.push_back(make_trade(instrument_id, 0, {1, 5000}));
    if (time_ns == summary_time_ns_) updates.push_back(make_trade_summary(instrument_id, 0, {{1, 5000}, 5000}));
    if (time_ns < quiet_start_ns_) updates.push_back(make_quote(instrument_id, 0, {time_ns + 1, time_ns + 2, 1, 1}));
    host.publish(FeedBatch{session_start_ns, handler.next_sequence,
                           host.is_replay ? kNoFeedTime : kWallOriginNs + time_ns, host.read_time_ns(), updates});
    handler.next_sequence += updates.size();
  }

  // No fresh bid may go back, and no fresh volume may lack the trade.
  void run_market_for(std::int64_t duration_ns) {
    for (const std::int64_t end_ns = now_ns_ + duration_ns; now_ns_ < end_ns && !HasFailure();) {
      for (std::uint32_t index = 0; index + 1 < hosts_.size(); ++index) publish_updates(index);
      run_for(kMillisecondNs);
      if (get_fresh_bid() == 0) continue;
      EXPECT_GE(get_fresh_bid(), std::exchange(last_bid_, get_fresh_bid())) << "now_ns=" << now_ns_;
      if (last_bid_ > 100 * kMillisecondNs) {
        EXPECT_EQ(get_fresh_volume().value_or(5000), 5000U);
      }
    }
  }
  [[nodiscard]] std::optional<std::uint64_t> get_fresh_volume() const { return subscriber_->get_fresh_volume({0}); }

  std::array<Handler, 2> handlers_;
  bool has_status_ = true;
  std::int64_t summary_time_ns_ = -1;
  std::int64_t quiet_start_ns_ = kNeverNs;  // From then on, the feed has only heartbeats.
  std::int64_t last_bid_ = 0;
};

using UnsequencedFeed = PrivateSessions;

TEST_F(UnsequencedFeed, TimelyStandbyWithOtherIdsTakesOverInTime) {
  handlers_[kStandby].instrument_id = 3;
  run_market_for(kSecondNs);
  ASSERT_TRUE(get_publisher(kStandby).is_ready());
  reader_.gap_count = 0;
  crash_host(kPrimary);
  run_market_for(200 * kMillisecondNs);
  EXPECT_GT(get_fresh_bid(), now_ns_ - 5 * kMillisecondNs);
  EXPECT_NE(reader_.gap_count, 0U);
}

TEST_F(UnsequencedFeed, StandbyTakesOverInAQuietMarket) {
  quiet_start_ns_ = 500 * kMillisecondNs;
  run_market_for(kSecondNs);
  const std::int64_t bid = get_fresh_bid();
  ASSERT_NE(bid, 0);
  crash_host(kPrimary);
  run_market_for(200 * kMillisecondNs);
  EXPECT_EQ(get_fresh_bid(), bid);
}

TEST_F(UnsequencedFeed, HasNoVolumeUntilItStatesOneWhichTheStandbyThenKeeps) {
  summary_time_ns_ = 600 * kMillisecondNs;
  run_market_for(500 * kMillisecondNs);
  ASSERT_NE(get_fresh_bid(), 0);
  EXPECT_EQ(get_fresh_volume(), std::nullopt);
  run_market_for(500 * kMillisecondNs);
  crash_host(kPrimary);
  run_market_for(200 * kMillisecondNs);
  EXPECT_EQ(get_fresh_volume(), 5000U);
}

TEST_F(UnsequencedFeed, HasNoFreshPriceWithoutAStatedStatus) {
  has_status_ = false;
  run_market_for(kSecondNs);
  EXPECT_EQ(subscriber_->get_status(), Status::kLive);
  EXPECT_EQ(last_bid_, 0);
}

TEST_F(UnsequencedFeed, StandbyThatRebootsInAPartitionPublishesNoPartialVolume) {
  summary_time_ns_ = 200 * kMillisecondNs;
  run_market_for(500 * kMillisecondNs);
  drop_datagrams(kAllHosts & ~(1U << kStandby), 1U << kStandby, kNeverNs);
  hosts_[kStandby]->crash_writer(now_ns_ + kMillisecondNs);
  hosts_[kStandby]->wipe_segment();
  crash_host(kPrimary);
  run_market_for(kSecondNs);
  ASSERT_TRUE(get_publisher(kStandby).is_active());
  EXPECT_EQ(get_fresh_volume(), std::nullopt);
}

TEST_F(UnsequencedFeed, FailoverRestoresAStatusThatOnlyTheActiveHandlerInvalidated) {
  quiet_start_ns_ = 500 * kMillisecondNs;
  run_market_for(kSecondNs);
  Host& host = *hosts_[kPrimary];
  host.publish(FeedBatch{static_cast<std::int64_t>(host.get_position().feed_session_id),
                         handlers_[kPrimary].next_sequence++, kWallOriginNs + now_ns_, host.read_time_ns(),
                         std::array{make_invalidation(0, 0, kStatusValid)}});
  run_market_for(10 * kMillisecondNs);
  ASSERT_EQ(get_fresh_bid(), 0);
  crash_host(kPrimary);
  run_market_for(200 * kMillisecondNs);
  EXPECT_EQ(get_fresh_bid(), last_bid_);
}

TEST_F(UnsequencedFeed, WithAgesFromArrivalAndAStandbyIsRefused) {
  config_.feed_clock = FeedClock::kArrival;
  run_market_for(kSecondNs);
  EXPECT_EQ(last_bid_, 0);
  for (const std::uint32_t index : {kPrimary, kStandby})
    EXPECT_NE(hosts_[index]->get_counters()[Counter::kUpdatesRejected].get(), 0U);
}

// The parameter is the delay of the standby's feed. max_age is longer, so only the order of states protects the reader.
class SlowUnsequencedStandby : public PrivateSessions, public testing::WithParamInterface<std::int64_t> {
 protected:
  SlowUnsequencedStandby() : PrivateSessions(2, 5 * kSecondNs) {}

  void SetUp() override {
    handlers_[kStandby].delay_ns = GetParam();
    run_market_for(GetParam() + 500 * kMillisecondNs);
    ASSERT_TRUE(get_publisher(kPrimary).is_active());
    ASSERT_NE(get_fresh_bid(), 0);
  }
  void expect_standby_is_followed() {
    run_market_for(2 * GetParam() + kSecondNs);
    ASSERT_TRUE(get_publisher(kStandby).is_active());
    EXPECT_EQ(subscriber_->get_epoch(), hosts_[kStandby]->get_active_epoch());
    EXPECT_GT(get_fresh_bid(), now_ns_ - GetParam() - 5 * kMillisecondNs);
  }
  // The standby takes over on its side of a partition, and the primary then crashes.
  void end_partition_with_a_crash() {
    const std::int64_t duration_ns = GetParam() + 500 * kMillisecondNs;
    drop_datagrams(1U << kStandby, ~(1U << kStandby), duration_ns);
    drop_datagrams(~(1U << kStandby), 1U << kStandby, duration_ns);
    run_market_for(duration_ns);
    ASSERT_TRUE(get_publisher(kStandby).is_active());
    crash_host(kPrimary);
  }
};
INSTANTIATE_TEST_SUITE_P(Delay, SlowUnsequencedStandby, testing::Values(300 * kMillisecondNs, 3 * kSecondNs));

TEST_P(SlowUnsequencedStandby, TakesNoQuoteBackAfterACrash) {
  crash_host(kPrimary);
  expect_standby_is_followed();
}

TEST_P(SlowUnsequencedStandby, TakesNoQuoteBackAfterAHandover) {
  get_publisher(kPrimary).request_handover(hosts_[kPrimary]->read_time_ns(), true);
  run_market_for(GetParam() + kSecondNs);
  EXPECT_NE(get_fresh_bid(), 0);
  crash_host(kPrimary);
  expect_standby_is_followed();
}

TEST_P(SlowUnsequencedStandby, TakesNoQuoteBackAfterItsOwnRestart) {
  crash_host(kPrimary);
  run_market_for(200 * kMillisecondNs);
  hosts_[kStandby]->crash_writer(now_ns_ + kMillisecondNs);
  hosts_[kStandby]->wipe_segment();
  expect_standby_is_followed();
}

TEST_P(SlowUnsequencedStandby, TakesNoQuoteBackAfterAPartition) {
  end_partition_with_a_crash();
  expect_standby_is_followed();
}

TEST_P(SlowUnsequencedStandby, TakesNoQuoteBackOnAHostThatLostItsSegment) {
  end_partition_with_a_crash();
  hosts_.back()->crash_writer(now_ns_ + kMillisecondNs);
  hosts_.back()->wipe_segment();
  expect_standby_is_followed();
}

// The parameter says whether the publisher loses its segment.
class OnlyPublisher : public PrivateSessions, public testing::WithParamInterface<bool> {
 protected:
  OnlyPublisher() : PrivateSessions(1) {}

  void crash_publisher() {
    hosts_[kPrimary]->crash_writer(now_ns_ + 10 * kMillisecondNs);
    if (GetParam()) hosts_[kPrimary]->wipe_segment();
  }
  void start_replay() {
    hosts_[kPrimary]->is_replay = true;
    hosts_[kPrimary]->crash_writer(0);
    run_market_for(kSecondNs);
    ASSERT_EQ(get_fresh_volume(), 5000U);
  }
};
INSTANTIATE_TEST_SUITE_P(IsSegmentWiped, OnlyPublisher, testing::Bool());

TEST_P(OnlyPublisher, OfAnUnsequencedFeedGivesNoPartialVolumeAfterARestart) {
  config_.feed_clock = FeedClock::kArrival;
  summary_time_ns_ = 200 * kMillisecondNs;
  run_market_for(500 * kMillisecondNs);
  ASSERT_EQ(get_fresh_volume(), 5000U);
  crash_publisher();
  run_market_for(300 * kMillisecondNs);
  EXPECT_NE(get_fresh_bid(), 0);
  EXPECT_EQ(get_fresh_volume(), std::nullopt);
}

TEST_P(OnlyPublisher, OfAReplayPlaysNothingAfterACrashUntilAReset) {
  start_replay();
  crash_publisher();
  run_market_for(2 * kSecondNs);
  EXPECT_EQ(get_fresh_bid(), 0);
  EXPECT_EQ(get_publisher(kPrimary).get_readiness(), StandbyReadiness::kReplayInterrupted);
  hosts_[kPrimary]->reset_feed();
  last_bid_ = 0;
  run_market_for(300 * kMillisecondNs);
  EXPECT_EQ(get_fresh_volume(), 5000U);
}

TEST_P(OnlyPublisher, OfAReplayTakesNoQuoteBackOnAHostThatWasDown) {
  start_replay();
  hosts_.back()->stop_writer(now_ns_ + 500 * kMillisecondNs);
  crash_publisher();
  run_market_for(2 * kSecondNs);
  EXPECT_EQ(get_fresh_bid(), 0);
}

using RunningReplay = OnlyPublisher;

TEST_F(RunningReplay, KeepsItsTableInTheResetThatAReturningHostNeeds) {
  start_replay();
  drop_datagrams(1U << 1U, kAllHosts, 500 * kMillisecondNs);
  drop_datagrams(kAllHosts, 1U << 1U, 500 * kMillisecondNs);
  run_market_for(200 * kMillisecondNs);
  hosts_[kPrimary]->crash_writer(now_ns_ + 10 * kMillisecondNs);
  hosts_[kPrimary]->wipe_segment();
  run_market_for(kSecondNs);
  ASSERT_TRUE(get_publisher(kPrimary).is_active());
  EXPECT_NE(subscriber_->describe_staleness().find("furlong reset-feed"), std::string::npos)
      << subscriber_->describe_staleness();
  hosts_[kPrimary]->reset_feed();
  last_bid_ = 0;
  run_market_for(300 * kMillisecondNs);
  EXPECT_EQ(get_fresh_volume(), 5000U);
}

TEST_P(OnlyPublisher, OfAReplayStartsAgainAfterACleanStopOnlyWithItsSegment) {
  start_replay();
  hosts_[kPrimary]->stop_writer(now_ns_ + 10 * kMillisecondNs);
  if (GetParam()) hosts_[kPrimary]->wipe_segment();
  run_market_for(10 * kMillisecondNs);
  last_bid_ = 0;
  run_market_for(500 * kMillisecondNs);
  EXPECT_EQ(get_fresh_bid() == 0, GetParam());
}

}  // namespace
}  // namespace furlong::simulation
