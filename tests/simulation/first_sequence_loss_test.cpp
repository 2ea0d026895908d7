#include "simulation/scripted_cluster_fixture.hpp"

namespace furlong::simulation {
namespace {

class LossAtFirstSequence : public ScriptedClusterFixture, public testing::WithParamInterface<std::uint32_t> {};

TEST_P(LossAtFirstSequence, IsAFeedGapForEveryReader) {
  for (int count = 0; count < 500; ++count, run_for(kMillisecondNs)) send_heartbeat();
  ASSERT_TRUE(get_publisher(kPrimary).is_active());
  hosts_[GetParam()]->report_feed_loss();
  run_for(kMillisecondNs);
  send_message(make_opening(100));
  send_updates_for(kSecondNs, make_bid(101));
  EXPECT_EQ(get_fresh_bid(), 101);
  // The lost updates may have been trades.
  EXPECT_EQ(subscriber_->get_fresh_volume(InstrumentHandle{0}), std::nullopt);
  send_message({make_trade_summary(0, 1, {.last_trade = {101, 30}, .volume = 30})});
  run_for(kMillisecondNs);
  EXPECT_EQ(subscriber_->get_fresh_volume(InstrumentHandle{0}), 30U);
}

TEST_P(LossAtFirstSequence, OutlastsAnEarlierSessionThatReplacesTheEmptyState) {
  for (int count = 0; count < 500; ++count, run_for(kMillisecondNs)) send_heartbeat();
  hosts_[GetParam()]->report_feed_loss();
  const std::vector<Update> opening = make_opening(50);
  for (const std::uint32_t host_index : {kPrimary, kStandby}) {
    Host& host = *hosts_[host_index];
    host.publish(FeedMessage{kWallOriginNs - kSecondNs, 1, kWallOriginNs + now_ns_, host.read_time_ns(), opening});
  }
  run_for(5 * kMillisecondNs);
  ASSERT_EQ(get_fresh_bid(), 50);
  send_message(make_opening(100));
  send_updates_for(kSecondNs, make_bid(101));
  EXPECT_GE(hosts_.back()->get_position().complete_from, 1U);
  send_message(make_opening(102));
  run_for(kMillisecondNs);
  EXPECT_EQ(get_fresh_bid(), 102);
  EXPECT_EQ(subscriber_->get_fresh_volume(InstrumentHandle{0}), std::nullopt);
}

INSTANTIATE_TEST_SUITE_P(EitherHandler, LossAtFirstSequence, testing::Values(0U, 1U));

}  // namespace
}  // namespace furlong::simulation
