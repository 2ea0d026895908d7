#include "simulation/scripted_cluster_fixture.hpp"

namespace furlong::simulation {
namespace {

// A quiet market whose feed is held for 300 ms, and then delivers a heartbeat without a time.
class LateUntimedHeartbeat : public ScriptedClusterFixture {
 protected:
  LateUntimedHeartbeat() : ScriptedClusterFixture(2, 100 * kMillisecondNs) {}
  void SetUp() override {
    open_session();
    run_for(kSecondNs);
    publish_call(FeedHeartbeat{kWallOriginNs, next_sequence_, kNoFeedTime});
    run_for(kMillisecondNs);
    ASSERT_EQ(get_fresh_bid(), 100);
  }

  void publish_call(auto call, std::uint32_t first_host_index = kPrimary) {
    for (std::uint32_t index = first_host_index; index <= kStandby; ++index) {
      call.arrival_time_ns = hosts_[index]->read_time_ns();
      hosts_[index]->publish(call);
    }
  }
  void send_late_message(const std::vector<Update>& updates, std::uint32_t first_host_index = kPrimary) {
    const std::int64_t feed_time_ns = kWallOriginNs + now_ns_ - 300 * kMillisecondNs;
    publish_call(FeedMessage{kWallOriginNs, next_sequence_++, feed_time_ns, 0, updates}, first_host_index);
  }
  void expect_only_timely_bid_is_fresh() {
    for (int count = 0; count < 1200; ++count) {
      run_for(kStepNs);
      ASSERT_NE(get_fresh_bid(), 101) << "count=" << count;
    }
    ASSERT_EQ(hosts_.back()->get_position().get_feed_position().next_sequence, next_sequence_);
    send_updates_for(5 * kMillisecondNs, make_bid(102));
    EXPECT_EQ(get_fresh_bid(), 102);
  }
};

TEST_F(LateUntimedHeartbeat, StandbyThatCannotReceiveDoesNotWinAtALateMessage) {
  drop_datagrams(kAllHosts & ~(1U << kStandby), 1U << kStandby, 1000 * kSecondNs);
  for (std::int64_t count = 0; count < 6; ++count) {
    send_updates_for(300 * kMillisecondNs + count * kStepNs, make_bid(102));
    run_for(400 * kMillisecondNs);
    publish_call(FeedHeartbeat{kWallOriginNs, next_sequence_, kNoFeedTime});
    hosts_[kStandby]->wall_offset_ms += 20;
    send_late_message({make_bid(101)});
    ASSERT_GT(hosts_[kStandby]->get_active_epoch(), hosts_[kPrimary]->get_active_epoch());
    // The standby's status then precedes the next poll.
    hosts_[kPrimary]->writer_thread.paused_until_ns = now_ns_ + 2 * kMillisecondNs;
    run_for(3 * kMillisecondNs);
    ASSERT_TRUE(get_publisher(kPrimary).is_active()) << "count=" << count;
    send_updates_for(40 * kMillisecondNs, make_bid(102));
    ASSERT_TRUE(get_publisher(kPrimary).is_active()) << "count=" << count;
  }
}

TEST_F(LateUntimedHeartbeat, StandbyThatReturnsBetweenHeartbeatsDoesNotKeepTheStream) {
  drop_datagrams(kAllHosts & ~(1U << kStandby), 1U << kStandby, 600 * kMillisecondNs);
  drop_datagrams(1U << kStandby, kAllHosts & ~(1U << kStandby), 600 * kMillisecondNs);
  send_updates_for(300 * kMillisecondNs, make_bid(102));
  ASSERT_TRUE(get_publisher(kStandby).is_active());
  run_for(500 * kMillisecondNs);
  EXPECT_TRUE(get_publisher(kPrimary).is_active());
}

TEST_F(LateUntimedHeartbeat, DoesNotMakeTheNextMessageFresh) {
  send_late_message({make_bid(101)});
  expect_only_timely_bid_is_fresh();
  EXPECT_EQ(reader_.gap_count, 0U);
  EXPECT_TRUE(get_publisher(kPrimary).is_active());
}

TEST_F(LateUntimedHeartbeat, KeepsAQuietMarketStaleForFiftyMillisecondsAfterOneMessage) {
  send_late_message({make_bid(101)});
  run_for(5 * kMillisecondNs);
  for (int heartbeat_time_ms = 5; heartbeat_time_ms < 1000; heartbeat_time_ms += 10) {
    publish_call(FeedHeartbeat{kWallOriginNs, next_sequence_, kNoFeedTime});
    run_for(10 * kMillisecondNs);
    EXPECT_EQ(get_fresh_bid(), heartbeat_time_ms > 50 ? 101 : 0) << "heartbeat_time_ms=" << heartbeat_time_ms;
  }
}

TEST_F(LateUntimedHeartbeat, KeepsAQuietMarketStaleForLessThanASecond) {
  for (int count = 0; count < 2; ++count) send_late_message({make_bid(101)});
  for (int count = 1; count <= 9; ++count) {
    run_for(95 * kMillisecondNs);
    publish_call(FeedHeartbeat{kWallOriginNs, next_sequence_, kNoFeedTime});
    run_for(5 * kMillisecondNs);
    EXPECT_EQ(get_fresh_bid(), count == 9 ? 101 : 0) << "count=" << count;
  }
}

TEST_F(LateUntimedHeartbeat, CostsAHostThatMissesManyOfItsEpochsNoGap) {
  drop_datagrams(kAllHosts, 1U << (kStandby + 1), 3600 * kMillisecondNs);
  for (int count = 0; count < 8; ++count) {
    const Epoch epoch = hosts_[kPrimary]->get_active_epoch();
    send_late_message({make_bid(101)});
    ASSERT_GT(hosts_[kPrimary]->get_active_epoch(), epoch);
    send_message({make_bid(102)});
    run_for(400 * kMillisecondNs);
    publish_call(FeedHeartbeat{kWallOriginNs, next_sequence_, kNoFeedTime});
  }
  crash_host(kPrimary);
  send_updates_for(kSecondNs, make_bid(103));
  EXPECT_EQ(get_fresh_bid(), 103);
  EXPECT_EQ(reader_.gap_count, 0U);
}

TEST_F(LateUntimedHeartbeat, DoesNotMakeAMessageAfterAHeldGapFresh) {
  ++next_sequence_;
  send_late_message(make_opening(101));
  expect_only_timely_bid_is_fresh();
}

TEST_F(LateUntimedHeartbeat, DoesNotMakeAStandbysRetainedMessageFresh) {
  restate_values(kStandby, {make_bid(99)});
  send_late_message({make_bid(101)}, kStandby);
  crash_host(kPrimary);
  expect_only_timely_bid_is_fresh();
}

}  // namespace
}  // namespace furlong::simulation
