// Restatements that change nothing, and a standby's table that the stream has not confirmed.

#include "simulation/scripted_cluster_fixture.hpp"

namespace furlong::simulation {
namespace {

using Restatements = ScriptedClusterFixture;
using SharedFeed = ScriptedClusterFixture;

TEST_F(Restatements, OfUnchangedValuesLeaveTheStandbyReady) {
  open_session();
  for (int count = 0; count < 200; ++count, run_for(kMillisecondNs)) {
    for (int index = 0; index < 100; ++index) restate_values(index % 2, make_opening(100));
    send_heartbeat();
  }
  EXPECT_TRUE(get_publisher(kStandby).is_ready());
  crash_host(kPrimary);
  send_updates_for(200 * kMillisecondNs, make_bid(101));
  EXPECT_EQ(get_fresh_bid(), 101);
  EXPECT_EQ(reader_.gap_count, 0U);
}

TEST_F(Restatements, OfALargeSnapshotMakeARestartedStandbyReadyInAQuietMarket) {
  open_session();
  const auto send_heartbeats = [&](int duration_ms) {
    for (int count = 0; count < duration_ms; ++count, run_for(kMillisecondNs)) send_heartbeat();
  };
  hosts_[kStandby]->crash_writer(now_ns_);
  run_for(kMillisecondNs);
  // Changed values are retained, and these are over an eighth of the reorder window.
  for (int bid_price = 3000; bid_price >= 100; --bid_price) restate_values(kStandby, make_opening(bid_price));
  send_heartbeats(500);
  EXPECT_EQ(get_publisher(kStandby).get_readiness(), StandbyReadiness::kReady);
  crash_host(kPrimary);
  send_heartbeats(200);
  EXPECT_EQ(get_fresh_bid(), 100);
  EXPECT_EQ(reader_.gap_count, 0U);
}

TEST_F(Restatements, OfAnInvalidationAreWrittenOnce) {
  open_session();
  const std::uint64_t next_sequence = hosts_[kPrimary]->get_position().next_sequence;
  for (int count = 0; count < 5; ++count) restate_values(kPrimary, {make_invalidation(0, 1, kQuoteValid)});
  EXPECT_EQ(hosts_[kPrimary]->get_position().next_sequence, next_sequence + 1);
}

TEST_F(Restatements, RepeatAQuoteOnceThatPrecededItsDefinition) {
  open_session();
  hosts_[kPrimary]->report_feed_loss();
  send_message({make_bid(101)});
  const std::uint64_t next_sequence = hosts_[kPrimary]->get_position().next_sequence;
  for (int count = 0; count < 5; ++count) restate_values(kPrimary, make_opening(101));
  EXPECT_EQ(hosts_[kPrimary]->get_position().next_sequence, next_sequence + make_opening(101).size());
}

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
      while (get_publisher(kStandby).advance_table()) {
      }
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
