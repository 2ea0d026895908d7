// A session that has a restatement and heartbeats, but no message yet.

#include "simulation/scripted_cluster_fixture.hpp"

namespace furlong::simulation {
namespace {

class NextSession : public ScriptedClusterFixture {
 protected:
  void SetUp() override {
    open_session();
    session_start_ns_ = kWallOriginNs + now_ns_;
  }

  void restate_opening(std::uint32_t host_index) {
    const std::vector updates = make_opening(200);
    hosts_[host_index]->publish(FeedRestatement{session_start_ns_, 1, updates});
  }
  void publish_call(auto call) {
    for (const std::uint32_t index : {kPrimary, kStandby}) {
      call.arrival_time_ns = hosts_[index]->read_time_ns();
      if (hosts_[index]->can_publish()) hosts_[index]->publish(call);
    }
  }
  void send_heartbeats_for(std::int64_t duration_ns, std::uint64_t next_sequence = 1) {
    for (const std::int64_t end_ns = now_ns_ + duration_ns; now_ns_ < end_ns; run_for(kMillisecondNs))
      publish_call(FeedHeartbeat{session_start_ns_, next_sequence, kWallOriginNs + now_ns_});
  }
  void expect_first_message_without_a_gap() {
    reader_.gap_count = 0;
    const std::vector updates{make_bid(201)};
    publish_call(FeedMessage{session_start_ns_, 1, kWallOriginNs + now_ns_, 0, updates});
    send_heartbeats_for(200 * kMillisecondNs, 2);
    EXPECT_EQ(get_fresh_bid(), 201);
    EXPECT_EQ(reader_.gap_count, 0U);
  }

  std::int64_t session_start_ns_ = 0;
};

class NextSessionOfOneHandler : public NextSession, public testing::WithParamInterface<std::uint32_t> {};

TEST_P(NextSessionOfOneHandler, IsFreshBeforeItsFirstMessageAndOutlastsThatHandler) {
  restate_opening(GetParam());
  send_heartbeats_for(kSecondNs);
  EXPECT_EQ(get_fresh_bid(), 200);
  expect_first_message_without_a_gap();
  crash_host(GetParam());
  send_heartbeats_for(400 * kMillisecondNs, 2);
  EXPECT_EQ(get_fresh_bid(), 201);
}
INSTANTIATE_TEST_SUITE_P(Publishers, NextSessionOfOneHandler, testing::Values(0U, 1U));

TEST_F(NextSession, OfBothHandlersOutlastsACrashBeforeItsFirstMessage) {
  for (const std::uint32_t index : {kPrimary, kStandby}) restate_opening(index);
  send_heartbeats_for(kSecondNs);
  EXPECT_EQ(get_fresh_bid(), 200);
  crash_host(get_publisher(kPrimary).is_active() ? kPrimary : kStandby);
  send_heartbeats_for(400 * kMillisecondNs);
  EXPECT_EQ(get_fresh_bid(), 200);
  expect_first_message_without_a_gap();
}

TEST_F(NextSession, OfRestartedHandlersIsFreshBeforeItsFirstMessage) {
  for (const std::uint32_t index : {kPrimary, kStandby}) hosts_[index]->crash_writer(now_ns_ + kMillisecondNs);
  run_for(100 * kMillisecondNs);
  for (const std::uint32_t index : {kPrimary, kStandby}) restate_opening(index);
  send_heartbeats_for(kSecondNs);
  EXPECT_EQ(get_fresh_bid(), 200);
  expect_first_message_without_a_gap();
}

TEST_F(NextSession, GetsALossThatIsStatedAmongItsHeartbeats) {
  restate_opening(kPrimary);
  send_heartbeats_for(200 * kMillisecondNs);
  hosts_[kPrimary]->report_feed_loss();
  send_heartbeats_for(kSecondNs);
  EXPECT_EQ(get_fresh_bid(), 0);
  restate_opening(kPrimary);
  send_heartbeats_for(kSecondNs);
  EXPECT_EQ(get_fresh_bid(), 200);
  EXPECT_FALSE(subscriber_->get_fresh_volume(InstrumentHandle{0}));
}

TEST_F(NextSession, OfRestartedHandlersWaitsForTheRestOfThePreviousOne) {
  for (const std::uint32_t index : {kPrimary, kStandby}) hosts_[index]->crash_writer(now_ns_ + kMillisecondNs);
  run_for(100 * kMillisecondNs);
  for (const std::uint32_t index : {kPrimary, kStandby}) restate_opening(index);
  run_for(kSecondNs);
  for (const std::uint32_t index : {kPrimary, kStandby})
    EXPECT_EQ(get_publisher(index).get_admission().get_position().session_id, 0U);
  send_message(make_opening(101));
  send_updates_for(kSecondNs, make_bid(102));
  EXPECT_EQ(get_fresh_bid(), 102);
}

TEST_F(NextSession, OfARestartedHandlerGetsALossThatFollowsItsRestatement) {
  crash_host(kStandby);
  hosts_[kPrimary]->crash_writer(now_ns_ + kMillisecondNs);
  run_for(100 * kMillisecondNs);
  restate_opening(kPrimary);
  hosts_[kPrimary]->report_feed_loss();
  send_heartbeats_for(kSecondNs);
  EXPECT_EQ(get_fresh_bid(), 0);
  restate_opening(kPrimary);
  send_heartbeats_for(kSecondNs);
  EXPECT_EQ(get_fresh_bid(), 200);
}

TEST_F(NextSession, GetsALossThatIsStatedBeforeItsFirstHeartbeat) {
  restate_opening(kPrimary);
  hosts_[kPrimary]->report_feed_loss();
  publish_call(FeedMessage{session_start_ns_, 1, kWallOriginNs + now_ns_, 0, {}});
  send_heartbeats_for(200 * kMillisecondNs, 2);
  ASSERT_EQ(subscriber_->get_status(), Status::kLive);
  EXPECT_EQ(get_fresh_bid(), 0);
  EXPECT_FALSE(subscriber_->get_fresh_volume(InstrumentHandle{0}));
}

TEST_F(NextSession, IsNotReplacedByALateMessageOfThePreviousOne) {
  restate_opening(kPrimary);
  send_heartbeats_for(kSecondNs);
  send_updates_for(10 * kMillisecondNs, make_bid(101));
  send_heartbeats_for(10 * kMillisecondNs);
  EXPECT_EQ(get_fresh_bid(), 200);
}

TEST_F(NextSession, DoesNotEndAPreviousOneThatStillHasMessages) {
  hosts_[kStandby]->crash_writer(now_ns_ + kMillisecondNs);
  send_updates_for(2 * kMillisecondNs, make_bid(101));
  for (const std::uint32_t index : {kPrimary, kStandby}) restate_opening(index);
  for (int count = 0; count < 1000; ++count) {
    send_message({make_bid(101)});
    send_heartbeats_for(kMillisecondNs);
    ASSERT_EQ(get_fresh_bid(), 101) << "count=" << count;
  }
  EXPECT_EQ(reader_.gap_count, 0U);
}

}  // namespace
}  // namespace furlong::simulation
