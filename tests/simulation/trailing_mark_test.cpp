// A publisher without a message of its own keeps a feed mark that is older than its state.

#include "simulation/scripted_cluster_fixture.hpp"

namespace furlong::simulation {
namespace {

class TrailingMark : public ScriptedClusterFixture {
 protected:
  void send_heartbeats_for(std::int64_t duration_ns) {
    for (const std::int64_t end_ns = now_ns_ + duration_ns; now_ns_ < end_ns; run_for(kMillisecondNs)) send_heartbeat();
  }
};

TEST_F(TrailingMark, OfAnOldSegmentIsNoEarlierUseOfTheSessionStart) {
  open_session();
  hosts_[kPrimary]->crash_writer(now_ns_ + kSecondNs);
  send_heartbeats_for(300 * kMillisecondNs);
  send_message({make_bid(101)});
  send_heartbeats_for(300 * kMillisecondNs);
  ASSERT_EQ(get_fresh_bid(), 101);
  crash_host(kStandby);
  while (!hosts_[kPrimary]->can_publish()) run_for(kMillisecondNs);
  restate_values(kPrimary, make_opening(101));
  send_heartbeats_for(kSecondNs);
  ASSERT_TRUE(get_publisher(kPrimary).is_active());
  EXPECT_EQ(get_fresh_bid(), 101);
}

}  // namespace
}  // namespace furlong::simulation
