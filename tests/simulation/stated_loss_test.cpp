// Losses that one handler states, and kFeedGap updates, which every handler has.

#include "simulation/scripted_cluster_fixture.hpp"

namespace furlong::simulation {
namespace {

constexpr Update kGapUpdate{.kind = UpdateKind::kFeedGap};

// The parameter is the host whose handler states the loss.
class StatedLoss : public ScriptedClusterFixture, public testing::WithParamInterface<std::uint32_t> {
 protected:
  [[nodiscard]] static std::uint32_t get_other_index() { return 1 - GetParam(); }
};
INSTANTIATE_TEST_SUITE_P(EitherHandler, StatedLoss, testing::Values(0U, 1U));

TEST_P(StatedLoss, BeforeAJumpIsSuppliedByTheOtherHandler) {
  open_session();
  hosts_[GetParam()]->report_feed_loss();
  send_message({make_trade(0, 1, {101, 30})}, 1U << get_other_index());
  send_updates_for(300 * kMillisecondNs, make_bid(102));
  EXPECT_EQ(get_fresh_bid(), 102);
  EXPECT_EQ(subscriber_->get_fresh_volume({0}), 30U);
  EXPECT_EQ(reader_.gap_count != 0, GetParam() == kPrimary);
  EXPECT_EQ(hosts_[kStandby]->get_counters()[Counter::kTakeovers].get(), GetParam() == kPrimary ? 1U : 0U);
  EXPECT_TRUE(get_publisher(GetParam()).is_ready());
}

TEST_P(StatedLoss, OfBothHandlersSomeMessagesApartIsAFeedGap) {
  for (const std::int64_t skew_ns : {10 * kMillisecondNs, 300 * kMillisecondNs}) {
    send_openings_for(500 * kMillisecondNs, 100);
    ASSERT_EQ(get_fresh_bid(), 100);
    const Update other_quote = make_quote(1, 1, {50, 51, 1, 1});
    hosts_[GetParam()]->report_feed_loss();
    send_updates_for(skew_ns, other_quote);
    hosts_[get_other_index()]->report_feed_loss();
    send_updates_for(kMillisecondNs, other_quote);
    for (int count = 0; count < 1000; ++count, send_updates_for(kMillisecondNs, other_quote))
      ASSERT_EQ(get_fresh_bid(), 0) << "skew_ns=" << skew_ns << " count=" << count;
    EXPECT_EQ(subscriber_->get_status(), Status::kLive);
  }
}

TEST_P(StatedLoss, OfAHandlerThatThenCrashesCostsNoField) {
  open_session();
  send_message(make_opening(101), 1U << get_other_index());
  hosts_[GetParam()]->report_feed_loss();
  crash_host(GetParam());
  send_updates_for(300 * kMillisecondNs, make_bid(102));
  EXPECT_EQ(get_fresh_bid(), 102);
}

TEST_P(StatedLoss, IsAFeedGapIfTheOtherHandlerCrashesBeforeItSuppliesIt) {
  open_session();
  hosts_[GetParam()]->report_feed_loss();
  crash_host(get_other_index());
  send_updates_for(kSecondNs, make_bid(102));
  ASSERT_EQ(subscriber_->get_status(), Status::kLive);
  EXPECT_EQ(get_fresh_bid(), 0);
  EXPECT_NE(reader_.gap_count, 0U);
}

TEST_P(StatedLoss, OfBothHandlersInAQuietMarketIsAFeedGap) {
  open_session();
  for (const std::uint32_t index : {GetParam(), get_other_index()}) {
    hosts_[index]->report_feed_loss();
    send_heartbeats_for(500 * kMillisecondNs);
  }
  ASSERT_EQ(subscriber_->get_status(), Status::kLive);
  EXPECT_EQ(get_fresh_bid(), 0);
}

TEST_P(StatedLoss, OfTheOnlyRunningHandlerAtTheFirstSequenceLeavesTheVolumeUnknown) {
  send_heartbeats_for(500 * kMillisecondNs);
  crash_host(get_other_index());
  hosts_[GetParam()]->report_feed_loss();
  send_openings_for(kSecondNs, 101);
  EXPECT_EQ(get_fresh_bid(), 101);
  EXPECT_EQ(subscriber_->get_fresh_volume({0}), std::nullopt);
  send_message({make_trade_summary(0, 1, {.last_trade = {101, 30}, .volume = 30})});
  run_for(kMillisecondNs);
  EXPECT_EQ(subscriber_->get_fresh_volume({0}), 30U);
}

// The parameter is the host that crashes.
class GapUpdate : public StatedLoss {};
INSTANTIATE_TEST_SUITE_P(EitherHandler, GapUpdate, testing::Values(0U, 1U));

TEST_P(GapUpdate, VoidsTheUpdatesBeforeItAndOutlastsEitherHandler) {
  open_session();
  std::vector updates = make_opening(101);
  updates.push_back(kGapUpdate);
  send_message(updates);
  crash_host(GetParam());
  send_heartbeats_for(kSecondNs);
  ASSERT_EQ(subscriber_->get_status(), Status::kLive);
  EXPECT_EQ(get_fresh_bid(), 0);
  send_openings_for(5 * kMillisecondNs, 102);
  EXPECT_EQ(get_fresh_bid(), 102);
}

TEST_P(GapUpdate, InTheFirstMessageOfASessionOutlastsEitherHandler) {
  open_session();
  const std::int64_t start_ns = kWallOriginNs + now_ns_;
  std::vector updates = make_opening(200);
  updates.insert(updates.begin(), kGapUpdate);
  publish_to_hosts(FeedMessage{start_ns, 1, start_ns, 0, updates});
  run_for(kMillisecondNs);
  crash_host(GetParam());
  for (int count = 0; count < 600; ++count, run_for(kMillisecondNs))
    publish_to_hosts(FeedHeartbeat{start_ns, 2, kWallOriginNs + now_ns_});
  EXPECT_EQ(get_fresh_bid(), 200);
  EXPECT_EQ(subscriber_->get_fresh_volume({0}), std::nullopt);
}

class ThreeHandlers : public ScriptedClusterFixture {
 protected:
  static constexpr std::uint32_t kThird = 2;

  ThreeHandlers() : ScriptedClusterFixture(3) {}
};

TEST_F(ThreeHandlers, GapUpdateReachesReadersThroughAPublisherThatWasCutOff) {
  open_session();
  drop_datagrams(kAllHosts, 1U << kThird, 300 * kMillisecondNs);
  drop_datagrams(1U << kThird, kAllHosts, 300 * kMillisecondNs);
  send_message({kGapUpdate});
  for (const std::uint32_t index : {kPrimary, kStandby}) crash_host(index);
  send_heartbeats_for(2 * kSecondNs);
  ASSERT_EQ(subscriber_->get_status(), Status::kLive);
  EXPECT_EQ(get_fresh_bid(), 0);
}

TEST_F(ThreeHandlers, LossOfTheSlowestKeepsTheValuesOfOneWithoutIt) {
  open_session();
  hosts_[kPrimary]->report_feed_loss();
  send_message({make_bid(101)}, 1U << kStandby);
  send_updates_for(200 * kMillisecondNs, make_trade(0, 1, {101, 1}));
  hosts_[kThird]->report_feed_loss();
  send_heartbeats_for(kSecondNs);
  EXPECT_EQ(get_fresh_bid(), 101);
  EXPECT_EQ(subscriber_->get_fresh_volume({0}), 200U);
}

}  // namespace
}  // namespace furlong::simulation
