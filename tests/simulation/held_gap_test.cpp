// Messages that one publisher, or both, have missed.

#include "simulation/failover_fixture.hpp"
#include "simulation/scripted_cluster_fixture.hpp"

namespace furlong::simulation {
namespace {

using EmptyMessages = ScriptedClusterFixture;
using HeldGap = ScriptedClusterFixture;
using HeldSessionStart = FailoverFixture<>;

TEST_F(EmptyMessages, LossAtTheActivePublisherIsNoFeedGap) {
  open_session();
  send_message({}, 1U << kStandby);
  for (int count = 0; count < 200; ++count, run_for(kMillisecondNs)) send_message({});
  EXPECT_EQ(get_fresh_bid(), 100);
  EXPECT_EQ(reader_.gap_count, 0U);
}

TEST_F(EmptyMessages, LossAtTheStandbyCausesNoTakeover) {
  open_session();
  send_message({}, 1U << kPrimary);
  for (int count = 0; count < 500; ++count, run_for(kMillisecondNs)) send_message({});
  EXPECT_EQ(hosts_[kStandby]->get_counters()[Counter::kTakeovers].get(), 0U);
  EXPECT_TRUE(get_publisher(kStandby).is_ready());
}

TEST_F(HeldGap, EachLossOfTheActivePublisherIsHandedOver) {
  open_session();
  for (const std::uint32_t standby_index : {kStandby, kPrimary, kStandby, kPrimary}) {
    send_message({make_bid(101)}, 1U << standby_index);
    send_updates_for(60 * kMillisecondNs, make_bid(102));
    EXPECT_TRUE(get_publisher(standby_index).is_active());
  }
  EXPECT_EQ(reader_.gap_count, 0U);
}

TEST_F(HeldGap, UpdateBetweenTwoGapsOfBothPublishersIsDelivered) {
  open_session();
  ++next_sequence_;
  send_message({make_trade(0, 1, {777, 1})});
  ++next_sequence_;
  send_updates_for(100 * kMillisecondNs, make_bid(102));
  EXPECT_EQ(subscriber_->get_last_state({0}).last_trade.price, 777);
  EXPECT_EQ(subscriber_->get_last_state({0}).quote.bid_price, 102);
}

TEST_F(HeldGap, TwoGapsOfTheActivePublisherAreHandedOverTogether) {
  open_session();
  for (const std::uint32_t host_mask : {1U << kStandby, kAllHosts, 1U << kStandby})
    send_message({make_bid(101)}, host_mask);
  send_updates_for(100 * kMillisecondNs, make_bid(102));
  EXPECT_EQ(get_fresh_bid(), 102);
  EXPECT_EQ(reader_.gap_count, 0U);
}

TEST_F(HeldSessionStart, LossOfTheFirstMessagesAtTheActivePublisherIsNoFeedGap) {
  world_.feed.start_session();
  lose_feed_messages(kPrimary);
  for (const std::int64_t end_ns = world_.now_ns + 200 * kMillisecondNs; world_.now_ns < end_ns; world_.step())
    ASSERT_EQ(world_.hosts[kPrimary]->get_position().coverage.complete_from, 0U) << world_.log;
  expect_settled_on(kStandby);
  expect_complete_state();
}

void add_third_publisher(ClusterConfig& config) { config.hosts[2].is_publisher = true; }
using HeldSessionStartOfThree = FailoverFixture<add_third_publisher>;

TEST_F(HeldSessionStartOfThree, FirstStandbyTakesOverWithinTheHold) {
  world_.feed.start_session();
  lose_feed_messages(kPrimary);
  world_.run_for(8 * kMillisecondNs);
  EXPECT_GT(world_.hosts[kStandby]->get_active_epoch(), first_epoch_) << world_.log;
  world_.run_for(200 * kMillisecondNs);
  expect_settled_on(kStandby);
  expect_complete_state();
}

}  // namespace
}  // namespace furlong::simulation
