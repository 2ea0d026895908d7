#include "simulation/scripted_cluster_fixture.hpp"
#include "support/expected_failure.hpp"

namespace furlong::simulation {
namespace {

using test_support::expect_failure;

class RestatementFailover : public ScriptedClusterFixture {
 protected:
  explicit RestatementFailover(std::uint32_t publisher_count = 2) : ScriptedClusterFixture(publisher_count) {}

  // Every handler misses one message, so no field of the opening is valid.
  void open_session_with_feed_gap() {
    open_session();
    ++next_sequence_;
    send_updates_for(500 * kMillisecondNs, make_bid(101));
    ASSERT_TRUE(get_publisher(kPrimary).is_active());
    ASSERT_TRUE(get_publisher(kStandby).is_ready());
    ASSERT_EQ(std::exchange(reader_.gap_count, 0), 1U);
  }
};

TEST_F(RestatementFailover, StandbyWithoutValidFieldsDoesNotReplaceRestatedOnes) {
  next_sequence_ = 1000;
  send_message({make_bid(100)}, 1U << kStandby);
  restate_values(kPrimary, make_opening(100));
  send_updates_for(kSecondNs, make_bid(101));
  ASSERT_EQ(subscriber_->get_status(), Status::kLive);
  EXPECT_EQ(get_fresh_bid(), 101);
}

TEST_F(RestatementFailover, TakeoverKeepsTheStandbysRestatement) {
  open_session_with_feed_gap();
  restate_values(kStandby, make_opening(101));
  send_updates_for(300 * kMillisecondNs, make_bid(102));
  crash_host(kPrimary);
  send_updates_for(kSecondNs, make_bid(103));
  ASSERT_EQ(subscriber_->get_status(), Status::kLive);
  EXPECT_EQ(get_fresh_bid(), 103);
  EXPECT_EQ(reader_.gap_count, 0U);
}

TEST_F(RestatementFailover, VolumeThatOnlyTheStandbyRestatesReachesReaders) {
  open_session_with_feed_gap();
  for (const std::uint32_t host_index : {kPrimary, kStandby}) restate_values(host_index, make_opening(101));
  restate_values(kStandby, {make_trade_summary(0, 1, {.last_trade = {101, 30}, .volume = 30})});
  send_updates_for(kSecondNs, make_bid(102));
  ASSERT_EQ(get_fresh_bid(), 102);
  EXPECT_EQ(subscriber_->get_fresh_volume(InstrumentHandle{0}), 30U);
  EXPECT_EQ(reader_.gap_count, 0U);
}

TEST_F(RestatementFailover, ValueThatTheActiveHandlerWithdrewDoesNotReturn) {
  open_session_with_feed_gap();
  for (const std::uint32_t host_index : {kStandby, kPrimary}) restate_values(host_index, make_opening(101));
  const Update status = make_status(0, 1, TradingStatus::kTrading);
  send_updates_for(150 * kMillisecondNs, status);
  ASSERT_EQ(get_fresh_bid(), 101);
  restate_values(kPrimary, {make_invalidation(0, 1, kQuoteValid)});
  restate_values(kStandby, {make_trade_summary(0, 1, {.last_trade = {101, 30}, .volume = 30})});
  send_updates_for(kSecondNs, status);
  EXPECT_EQ(subscriber_->get_fresh_volume(InstrumentHandle{0}), 30U);
  EXPECT_EQ(get_fresh_bid(), 0);
}

TEST_F(RestatementFailover, HandlersThatRestateAtDifferentTimesCauseNoTakeover) {
  open_session_with_feed_gap();
  restate_values(kStandby, make_opening(101));
  send_updates_for(150 * kMillisecondNs, make_bid(101));
  restate_values(kPrimary, make_opening(101));
  send_updates_for(2 * kSecondNs, make_bid(102));
  EXPECT_EQ(get_fresh_bid(), 102);
  EXPECT_EQ(hosts_[kStandby]->get_counters()[Counter::kTakeovers].get(), 0U);
}

TEST_F(RestatementFailover, UpdatesThatTheActiveHandlerLostLeaveTheStandbyReady) {
  open_session();
  send_message({make_bid(101)}, 1U << kStandby);
  --next_sequence_;
  send_message({}, 1U << kPrimary);
  hosts_[kPrimary]->report_feed_loss();
  restate_values(kPrimary, make_opening(101));
  send_updates_for(300 * kMillisecondNs, make_bid(102));
  EXPECT_EQ(get_publisher(kStandby).get_readiness(), StandbyReadiness::kReady);
  crash_host(kPrimary);
  send_updates_for(300 * kMillisecondNs, make_bid(103));
  EXPECT_EQ(get_fresh_bid(), 103);
  EXPECT_EQ(reader_.gap_count, 1U);
}

TEST_F(RestatementFailover, StandbyThatIsAheadByAFirstTradeDoesNotReplaceARefreshedStream) {
  open_session();
  std::vector<Update> refresh = make_opening(101);
  refresh.push_back(make_trade_summary(0, 1, {.last_trade = {kNoPrice, 0}}));
  for (Update& update : refresh) update.flags |= kRefreshFlag;
  const std::uint64_t first_sequence = next_sequence_++;
  const std::int64_t feed_time_ns = kWallOriginNs + now_ns_;
  send_message(refresh, 1U << kPrimary);
  for (int count = 0; count < 100; ++count, run_for(kMillisecondNs)) send_heartbeat(1U << kPrimary);
  ASSERT_EQ(get_fresh_bid(), 101);
  reader_.gap_count = 0;

  Host& standby = *hosts_[kStandby];
  standby.publish(FeedMessage{kWallOriginNs, first_sequence, feed_time_ns, standby.read_time_ns(), {}});
  standby.publish(FeedMessage{kWallOriginNs, first_sequence + 1, feed_time_ns, standby.read_time_ns(), refresh});
  send_message({make_trade(0, 1, {101, 500})}, 1U << kStandby);
  run_for(3 * kMillisecondNs);
  --next_sequence_;
  send_message({make_trade(0, 1, {101, 500})}, 1U << kPrimary);
  send_updates_for(300 * kMillisecondNs, make_bid(102));
  EXPECT_EQ(get_fresh_bid(), 102);
  EXPECT_EQ(reader_.gap_count, 0U);
}

TEST_F(RestatementFailover, RestatementOfAListingThatTheStreamLacksDelaysNoTakeover) {
  open_session();
  const Update listing = make_definition(1, 1, Symbol::parse("BAC").value_or(Symbol{}));
  crash_host(kPrimary);
  send_message({listing});
  for (int count = 0; count < 30; ++count) {
    restate_values(kStandby, {listing});
    send_updates_for(kMillisecondNs, make_bid(101));
  }
  EXPECT_EQ(get_fresh_bid(), 101);
  EXPECT_EQ(reader_.gap_count, 0U);
}

TEST_F(RestatementFailover, HostAheadOfTheStandbyAcrossARestatementHasNoGap) {
  open_session_with_feed_gap();
  drop_datagrams(1U << kPrimary, 1U << kStandby, kNeverNs);
  restate_values(kPrimary, make_opening(101));
  send_updates_for(2 * kMillisecondNs, make_bid(102));
  crash_host(kPrimary);
  send_updates_for(500 * kMillisecondNs, make_bid(103));
  ASSERT_EQ(subscriber_->get_status(), Status::kLive);
  EXPECT_EQ(reader_.gap_count, 0U);
}

TEST_F(RestatementFailover, RestatementDuringAHandoverCostsNoGap) {
  open_session_with_feed_gap();
  drop_datagrams(1U << kStandby, kAllHosts, 3 * kMillisecondNs);
  get_publisher(kPrimary).request_handover(hosts_[kPrimary]->read_time_ns());
  send_updates_for(2 * kMillisecondNs, make_bid(101));
  ASSERT_TRUE(get_publisher(kStandby).is_active());
  ASSERT_TRUE(get_publisher(kPrimary).is_active());
  restate_values(kPrimary, make_opening(101));
  send_updates_for(kSecondNs, make_bid(102));
  ASSERT_EQ(get_fresh_bid(), 102);
  EXPECT_EQ(reader_.gap_count, 0U);
}

TEST_F(RestatementFailover, RestatementThatTheStandbyMissesJustBeforeAHandoverCostsNoGap) {
  open_session_with_feed_gap();
  drop_datagrams(1U << kPrimary, 1U << kStandby, 3 * kStepNs);
  restate_values(kPrimary, make_opening(101));
  run_for(2 * kStepNs);
  get_publisher(kPrimary).request_handover(hosts_[kPrimary]->read_time_ns());
  send_updates_for(100 * kMillisecondNs, make_bid(102));
  ASSERT_TRUE(get_publisher(kStandby).is_active());
  EXPECT_EQ(get_fresh_bid(), 102);
  EXPECT_EQ(reader_.gap_count, 0U);
}

TEST_F(RestatementFailover, RestatementDuringAHandoverWithoutAStandbyIsPublished) {
  open_session_with_feed_gap();
  crash_host(kStandby);
  get_publisher(kPrimary).request_handover(hosts_[kPrimary]->read_time_ns(), true);
  restate_values(kPrimary, make_opening(101));
  send_updates_for(30 * kMillisecondNs, make_bid(102));
  EXPECT_EQ(get_fresh_bid(), 102);
  EXPECT_EQ(reader_.gap_count, 0U);
}

TEST_F(RestatementFailover, HostThatIsAheadByARestatementRecoversInAQuietMarket) {
  open_session_with_feed_gap();
  const auto send_heartbeats_for = [&](std::int64_t duration_ns) {
    for (const std::int64_t end_ns = now_ns_ + duration_ns; now_ns_ < end_ns; run_for(kMillisecondNs)) send_heartbeat();
  };
  restate_values(kPrimary, make_opening(101));
  send_heartbeats_for(10 * kMillisecondNs);
  drop_datagrams(1U << kStandby, kAllHosts & ~(1U << kStandby), 100 * kMillisecondNs);
  drop_datagrams(kAllHosts & ~(1U << kStandby), 1U << kStandby, 100 * kMillisecondNs);
  send_heartbeats_for(90 * kMillisecondNs);
  ASSERT_TRUE(get_publisher(kStandby).is_active());
  restate_values(kPrimary, {make_trade_summary(0, 1, {.last_trade = {101, 30}, .volume = 30})});
  send_heartbeats_for(kMillisecondNs);
  crash_host(kPrimary);
  send_heartbeats_for(300 * kMillisecondNs);
  EXPECT_EQ(get_fresh_bid(), 101);
}

TEST_F(RestatementFailover, RestatementOfARestartedStandbyReachesReadersInAQuietMarket) {
  open_session();
  hosts_[kPrimary]->report_feed_loss();
  send_updates_for(kMillisecondNs, make_bid(101));
  hosts_[kStandby]->crash_writer(now_ns_ + 10 * kMillisecondNs);
  run_for(20 * kMillisecondNs);
  restate_values(kStandby, make_opening(101));
  for (int count = 0; count < 3000; ++count, run_for(kMillisecondNs)) send_heartbeat();
  ASSERT_EQ(subscriber_->get_status(), Status::kLive);
  EXPECT_EQ(get_fresh_bid(), 101);
  restate_values(kPrimary, make_opening(101));
  send_updates_for(10 * kMillisecondNs, make_bid(102));
  EXPECT_EQ(get_fresh_bid(), 102);
}

TEST_F(RestatementFailover, OwnRestatementOfAStandbyThatMissedTheEndOfTheStreamCostsNoGap) {
  open_session_with_feed_gap();
  drop_datagrams(1U << kPrimary, 1U << kStandby, kNeverNs);
  restate_values(kStandby, make_opening(101));
  send_updates_for(2 * kMillisecondNs, make_bid(102));
  crash_host(kPrimary);
  send_updates_for(500 * kMillisecondNs, make_bid(103));
  ASSERT_EQ(get_fresh_bid(), 103);
  expect_failure("host-ahead-of-restatement", [&] { EXPECT_EQ(reader_.gap_count, 0U); });
}

class RestatementFailoverOfThree : public RestatementFailover {
 protected:
  static constexpr std::uint32_t kThirdPublisher = 2;
  static constexpr std::uint32_t kPlainHost = 3;

  RestatementFailoverOfThree() : RestatementFailover(3) {}
};

TEST_F(RestatementFailoverOfThree, SecondFailureCostsNoUpdate) {
  open_session_with_feed_gap();
  drop_datagrams(kAllHosts, 1U << kPlainHost, 300 * kMillisecondNs);
  drop_datagrams(1U << kPrimary, 1U << kStandby, kNeverNs);
  hosts_[kThirdPublisher]->server_thread.paused_until_ns = now_ns_ + 100 * kMillisecondNs;
  restate_values(kPrimary, make_opening(101));
  send_updates_for(2 * kMillisecondNs, make_bid(102));
  crash_host(kPrimary);
  send_updates_for(295 * kMillisecondNs, make_bid(103));
  ASSERT_TRUE(get_publisher(kStandby).is_active());
  ASSERT_TRUE(get_publisher(kThirdPublisher).is_ready());
  crash_host(kStandby);
  send_updates_for(kSecondNs, make_bid(104));
  ASSERT_EQ(subscriber_->get_status(), Status::kLive);
  EXPECT_EQ(reader_.gap_count, 0U);
}

}  // namespace
}  // namespace furlong::simulation
