// Snapshots that a linked handler loads after a feed gap or a late start.

#include "simulation/scripted_cluster_fixture.hpp"

namespace furlong::simulation {
namespace {

using enum PublishResult;

std::vector<Update> make_listings(std::uint32_t ibm_id, std::uint32_t bac_id, std::int64_t ibm_bid) {
  std::vector<Update> updates;
  for (const auto& [instrument_id, name] : {std::pair{ibm_id, "IBM"}, {bac_id, "BAC"}, {2U, "XOM"}}) {
    updates.push_back(make_definition(instrument_id, 1, Symbol::parse(name).value_or(Symbol{})));
    updates.push_back(make_status(instrument_id, 1, TradingStatus::kTrading));
    updates.push_back(make_quote(instrument_id, 1, {instrument_id == ibm_id ? ibm_bid : 50, 500, 1, 1}));
  }
  return updates;
}

// The parameter is the host whose handler loads the snapshot.
class HandlerSnapshot : public ScriptedClusterFixture, public testing::WithParamInterface<std::uint32_t> {
 protected:
  void SetUp() override { open_session(); }

  [[nodiscard]] static std::uint32_t get_other_index() { return 1 - GetParam(); }
  void lose_message() {
    ++next_sequence_;
    send_updates_for(300 * kMillisecondNs, make_bid(101));
    ASSERT_EQ(get_fresh_bid(), 0);
  }
};
INSTANTIATE_TEST_SUITE_P(EitherHandler, HandlerSnapshot, testing::Values(0U, 1U));

TEST_P(HandlerSnapshot, IsRefusedWithoutAFeedGap) {
  EXPECT_FALSE(get_publisher(GetParam()).needs_snapshot());
  EXPECT_EQ(load_snapshot(GetParam(), make_opening(999)), kSnapshotNotNeeded);
  send_heartbeats_for(300 * kMillisecondNs);
  EXPECT_EQ(get_fresh_bid(), 100);
  EXPECT_EQ(reader_.gap_count, 0U);
}

TEST_P(HandlerSnapshot, IsRefusedBehindTheHandlersPosition) {
  lose_message();
  const std::vector updates = make_opening(999);
  EXPECT_EQ(hosts_[GetParam()]->publish(FeedSnapshot{kWallOriginNs, next_sequence_ - 1, updates}), kOutOfSequence);
  send_heartbeats_for(300 * kMillisecondNs);
  EXPECT_EQ(get_fresh_bid(), 0);
}

TEST_P(HandlerSnapshot, IsRefusedBeforeTheFirstMessageOfASession) {
  EXPECT_EQ(hosts_[GetParam()]->publish(FeedSnapshot{kWallOriginNs + now_ns_, 1, make_opening(200)}), kInvalidSequence);
  send_heartbeats_for(300 * kMillisecondNs);
  EXPECT_EQ(get_fresh_bid(), 100);
}

TEST_P(HandlerSnapshot, ReachesReadersInAQuietMarketAndOutlastsItsHandler) {
  lose_message();
  ASSERT_TRUE(get_publisher(GetParam()).needs_snapshot());
  ASSERT_EQ(load_snapshot(GetParam(), make_opening(101)), kAccepted);
  send_heartbeats_for(500 * kMillisecondNs);
  EXPECT_EQ(get_fresh_bid(), 101);
  EXPECT_EQ(subscriber_->get_fresh_volume({0}), std::nullopt);  // The snapshot has none.
  send_updates_for(300 * kMillisecondNs, make_bid(102));
  EXPECT_FALSE(get_publisher(get_other_index()).needs_snapshot());
  reader_.gap_count = 0;
  crash_host(GetParam());
  send_updates_for(300 * kMillisecondNs, make_bid(103));
  EXPECT_EQ(get_fresh_bid(), 103);
  EXPECT_EQ(reader_.gap_count, 0U);
}

TEST_P(HandlerSnapshot, OfARestartedHandlerReachesReadersInAQuietMarket) {
  lose_message();
  hosts_[GetParam()]->crash_writer(now_ns_ + 200 * kMillisecondNs);
  send_heartbeats_for(400 * kMillisecondNs);
  ASSERT_EQ(load_snapshot(GetParam(), make_opening(101)), kAccepted);
  send_heartbeats_for(500 * kMillisecondNs);
  EXPECT_EQ(get_fresh_bid(), 101);
}

TEST_P(HandlerSnapshot, IsVoidedByALaterLossOfBothHandlersAtTheSameSequence) {
  lose_message();
  ASSERT_EQ(load_snapshot(GetParam(), make_opening(101)), kAccepted);
  send_heartbeats_for(500 * kMillisecondNs);
  ASSERT_EQ(get_fresh_bid(), 101);
  for (const std::uint32_t index : {kPrimary, kStandby}) hosts_[index]->report_feed_loss();
  send_heartbeats_for(kSecondNs);
  ASSERT_EQ(subscriber_->get_status(), Status::kLive);
  EXPECT_EQ(get_fresh_bid(), 0);
}

TEST_P(HandlerSnapshot, MakesNothingFresh) {
  lose_message();
  run_for(100 * kMillisecondNs);
  ASSERT_EQ(load_snapshot(GetParam(), make_opening(101)), kAccepted);
  for (int count = 0; count < 500; ++count, run_for(kMillisecondNs)) ASSERT_EQ(get_fresh_bid(), 0);
}

// XOM has the same id for both handlers, and is the only symbol with messages.
TEST_P(HandlerSnapshot, WithExchangedIdsIsNotContinuedByTheOtherHandler) {
  const Update common_update = make_quote(2, 1, {300, 301, 1, 1});
  lose_message();
  ASSERT_EQ(load_snapshot(GetParam(), make_listings(1, 0, 101)), kAccepted);
  send_updates_for(300 * kMillisecondNs, common_update);
  ASSERT_EQ(get_fresh_bid(), 101);
  static_cast<void>(load_snapshot(get_other_index(), make_listings(0, 1, 101)));
  send_updates_for(300 * kMillisecondNs, common_update);
  crash_host(GetParam());
  send_updates_for(kSecondNs, make_quote(1, 1, {51, 52, 1, 1}));
  ASSERT_EQ(subscriber_->get_status(), Status::kLive);
  EXPECT_NE(get_fresh_bid(), 51);
}

TEST_P(HandlerSnapshot, OutlastsATakeoverWithABacklogBeyondAContinuation) {
  lose_message();
  ASSERT_EQ(load_snapshot(GetParam(), make_opening(101)), kAccepted);
  send_updates_for(500 * kMillisecondNs, make_bid(102));
  crash_host(GetParam());
  for (int count = 0; count < 13'000; ++count) send_message({make_bid(103)});
  send_updates_for(500 * kMillisecondNs, make_bid(104));
  EXPECT_EQ(get_fresh_bid(), 104);
}

}  // namespace
}  // namespace furlong::simulation
