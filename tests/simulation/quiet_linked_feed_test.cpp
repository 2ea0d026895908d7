// Linked handlers in a market without updates, where only heartbeats and tables can show a publisher's position and
// ids.

#include "simulation/scripted_cluster_fixture.hpp"

namespace furlong::simulation {
namespace {

using QuietLinkedHandlers = ScriptedClusterFixture;

TEST_F(QuietLinkedHandlers, FailoverKeepsTheSnapshotOfOnlyTheActiveOne) {
  open_session();
  ++next_sequence_;
  send_updates_for(300 * kMillisecondNs, make_bid(101));
  ASSERT_EQ(load_snapshot(kPrimary, make_opening(101)), PublishResult::kAccepted);
  send_heartbeats_for(500 * kMillisecondNs);
  ASSERT_EQ(get_fresh_bid(), 101);
  EXPECT_TRUE(get_publisher(kStandby).is_ready());
  reader_.gap_count = 0;
  crash_host(kPrimary);
  send_heartbeats_for(500 * kMillisecondNs);
  EXPECT_EQ(get_fresh_bid(), 101);
  EXPECT_EQ(reader_.gap_count, 0U);
}

TEST_F(QuietLinkedHandlers, FailoverKeepsTheSnapshotAtAStatedLoss) {
  open_session();
  for (const std::uint32_t index : {kPrimary, kStandby}) hosts_[index]->report_feed_loss();
  ASSERT_EQ(load_snapshot(kPrimary, make_opening(101)), PublishResult::kAccepted);
  send_heartbeats_for(500 * kMillisecondNs);
  ASSERT_EQ(get_fresh_bid(), 101);
  reader_.gap_count = 0;
  crash_host(kPrimary);
  send_heartbeats_for(500 * kMillisecondNs);
  EXPECT_EQ(get_fresh_bid(), 101);
  EXPECT_EQ(reader_.gap_count, 0U);
}

class QuietSoleHandler : public ScriptedClusterFixture {
 protected:
  QuietSoleHandler() : ScriptedClusterFixture(1) {}
};

TEST_F(QuietSoleHandler, HeartbeatsBeforeARewindDiscardNothing) {
  send_heartbeats_for(100 * kMillisecondNs);
  const std::vector opening = make_opening(100);
  const FeedMessage message{kWallOriginNs, 1, kWallOriginNs + now_ns_, 0, opening};
  send_message(opening);
  send_heartbeats_for(100 * kMillisecondNs);
  reader_.gap_count = 0;
  hosts_[kPrimary]->crash_writer(now_ns_);
  send_heartbeats_for(kSecondNs);
  publish_to_hosts(message);
  send_heartbeats_for(100 * kMillisecondNs);
  EXPECT_EQ(get_fresh_bid(), 100);
  EXPECT_EQ(reader_.gap_count, 0U);
}

}  // namespace
}  // namespace furlong::simulation
