// A standby's table that the stream has not confirmed.

#include "simulation/scripted_cluster_fixture.hpp"

namespace furlong::simulation {
namespace {

using SharedFeed = ScriptedClusterFixture;

TEST_F(SharedFeed, DifferingUpdateThatASnapshotSkippedIsNotPublished) {
  for (const std::uint32_t host_index : {kPrimary, kStandby}) {
    hosts_[host_index]->is_feed_shared = true;
    hosts_[host_index]->crash_writer(0);
  }
  run_for(kMillisecondNs);
  open_session();
  const auto send_trades = [&](int duration_ms, int trades_per_ms) {
    for (int count = 0; count < duration_ms; ++count, run_for(kMillisecondNs)) {
      for (int index = 0; index < trades_per_ms; ++index) send_message({make_trade(0, 1, {100, 1})});
    }
  };
  drop_datagrams(1U << kPrimary, 1U << kStandby, 40 * kMillisecondNs);
  send_message({make_bid(101)}, 1U << kPrimary);
  --next_sequence_;
  send_message({make_bid(999)}, 1U << kStandby);
  send_trades(40, 500);  // More than a ring, so the standby's host takes a snapshot.
  send_trades(300, 1);
  ASSERT_TRUE(get_publisher(kPrimary).is_active());
  ASSERT_EQ(get_fresh_bid(), 101);
  crash_host(kPrimary);
  send_trades(10, 2000);  // More than the retained feed, so the standby starts from its own table.
  send_trades(300, 1);
  EXPECT_EQ(get_fresh_bid(), 101);
}

}  // namespace
}  // namespace furlong::simulation
