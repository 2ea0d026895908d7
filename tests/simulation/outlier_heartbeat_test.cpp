#include "simulation/scripted_cluster_fixture.hpp"

namespace furlong::simulation {
namespace {

using OutlierHeartbeats = ScriptedClusterFixture;

TEST_F(OutlierHeartbeats, AreNoJumpWhileTheirSessionStatesThatItIsEmpty) {
  for (const std::uint32_t host_index : {kPrimary, kStandby}) {
    hosts_[host_index]->is_feed_shared = true;
    hosts_[host_index]->crash_writer(0);
  }
  // Another session's empty state, which no heartbeat at sequence 1 replaces.
  for (int count = 0; count < 500; ++count, run_for(kMillisecondNs)) {
    for (const std::uint32_t host_index : {kPrimary, kStandby}) {
      Host& host = *hosts_[host_index];
      if (host.can_publish())
        host.publish(FeedHeartbeat{kWallOriginNs - kSecondNs, 1, kWallOriginNs + now_ns_, host.read_time_ns()});
    }
  }
  for (int count = 0; count < 700; ++count, run_for(kMillisecondNs)) {
    next_sequence_ = count % 600 == 0 ? 100'001 : 1;
    send_heartbeat();
  }
  send_message(make_opening(100));
  send_updates_for(500 * kMillisecondNs, make_bid(101));
  EXPECT_EQ(get_fresh_bid(), 101);
}

}  // namespace
}  // namespace furlong::simulation
