// A publisher without a message of its own keeps a feed mark that is older than its state.

#include "simulation/scripted_cluster_fixture.hpp"

namespace furlong::simulation {
namespace {

using TrailingMark = ScriptedClusterFixture;

TEST_F(TrailingMark, OfAnOldSegmentIsNoEarlierUseOfTheSessionStart) {
  open_session();
  hosts_[kPrimary]->crash_writer(now_ns_ + kSecondNs);
  send_heartbeats_for(300 * kMillisecondNs);
  send_message({make_bid(101)});
  send_heartbeats_for(300 * kMillisecondNs);
  ASSERT_EQ(get_fresh_bid(), 101);
  crash_host(kStandby);
  while (!hosts_[kPrimary]->can_publish()) run_for(kMillisecondNs);
  ASSERT_EQ(load_snapshot(kPrimary, make_opening(101)), PublishResult::kAccepted);
  send_heartbeats_for(kSecondNs);
  ASSERT_TRUE(get_publisher(kPrimary).is_active());
  EXPECT_EQ(get_fresh_bid(), 101);
}

}  // namespace
}  // namespace furlong::simulation
