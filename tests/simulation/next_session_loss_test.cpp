// A loss that one handler states between the next session's restatement and its first message.

#include "simulation/scripted_cluster_fixture.hpp"
#include "support/expected_failure.hpp"

namespace furlong::simulation {
namespace {

// The parameter is the host whose handler states the loss.
class NextSessionLoss : public ScriptedClusterFixture, public testing::WithParamInterface<std::uint32_t> {
 protected:
  explicit NextSessionLoss(std::uint32_t publisher_count = 2) : ScriptedClusterFixture(publisher_count) {}

  void SetUp() override {
    open_session();
    session_start_ns_ = kWallOriginNs + now_ns_;
  }

  void restate_opening(std::uint32_t host_index, std::int64_t bid) {
    const std::vector updates = make_opening(bid);
    hosts_[host_index]->publish(FeedRestatement{session_start_ns_, 1, updates});
  }
  void state_loss() {
    hosts_[GetParam()]->report_feed_loss();
    run_for(5 * kMillisecondNs);
  }
  void publish_call(auto call, std::uint32_t host_mask = kAllHosts) {
    for (std::uint32_t index = 0; index < hosts_.size(); ++index) {
      call.arrival_time_ns = hosts_[index]->read_time_ns();
      if ((host_mask >> index & 1U) != 0 && hosts_[index]->can_publish()) hosts_[index]->publish(call);
    }
  }
  void send_heartbeats_for(std::int64_t duration_ns, std::uint64_t next_sequence, std::uint32_t host_mask = kAllHosts) {
    for (const std::int64_t end_ns = now_ns_ + duration_ns; now_ns_ < end_ns; run_for(kMillisecondNs))
      publish_call(FeedHeartbeat{session_start_ns_, next_sequence, kWallOriginNs + now_ns_}, host_mask);
  }
  void start_next_session(const std::vector<Update>& updates = {}) {
    publish_call(FeedMessage{session_start_ns_, 1, kWallOriginNs + now_ns_, 0, updates});
    send_heartbeats_for(600 * kMillisecondNs, 2);
    ASSERT_EQ(subscriber_->get_status(), Status::kLive);
  }

  std::int64_t session_start_ns_ = 0;
};
INSTANTIATE_TEST_SUITE_P(Publishers, NextSessionLoss, testing::Values(0U, 1U));

TEST_P(NextSessionLoss, OutlastsItsHandler) {
  for (const std::uint32_t index : {kPrimary, kStandby}) restate_opening(index, 200);
  state_loss();
  crash_host(GetParam());
  start_next_session();
  EXPECT_EQ(get_fresh_bid(), 0);
  EXPECT_FALSE(subscriber_->get_fresh_volume(InstrumentHandle{0}));
}

TEST_P(NextSessionLoss, KeepsItsHandlersLaterRestatement) {
  for (const std::uint32_t index : {kPrimary, kStandby}) restate_opening(index, 200);
  state_loss();
  restate_opening(GetParam(), 201);
  start_next_session();
  EXPECT_EQ(get_fresh_bid(), 201);
}

TEST_P(NextSessionLoss, ExcludesOneWhoseHandlerHadNotHeardOfThatSession) {
  restate_opening(GetParam() == kPrimary ? kStandby : kPrimary, 200);
  run_for(200 * kMillisecondNs);
  state_loss();
  restate_opening(GetParam(), 201);
  start_next_session();
  EXPECT_EQ(get_fresh_bid(), 201);
  EXPECT_TRUE(subscriber_->get_fresh_volume(InstrumentHandle{0}));
}

TEST_P(NextSessionLoss, ExcludesOneFromBeforeTheRestatement) {
  state_loss();
  for (const std::uint32_t index : {kPrimary, kStandby}) restate_opening(index, 200);
  crash_host(GetParam());
  start_next_session();
  EXPECT_EQ(get_fresh_bid(), 200);
}

class OpenNextSessionLoss : public NextSessionLoss {
 protected:
  using NextSessionLoss::NextSessionLoss;

  void expect_bid_once_fixed(std::int64_t bid) {
    test_support::expect_failure("next-session-loss-in-one-process", [&] { EXPECT_EQ(get_fresh_bid(), bid); });
  }
};

TEST_F(OpenNextSessionLoss, OfAHandlerThatEnteredItFirstOutlastsThatHandler) {
  restate_opening(kStandby, 200);
  for (int count = 0; count < 2000; ++count) {
    send_heartbeat(1U << kPrimary);
    send_heartbeats_for(kMillisecondNs, 1, 1U << kStandby);
  }
  ASSERT_EQ(get_publisher(kStandby).get_admission().get_position().session_id, session_start_ns_);
  restate_opening(kPrimary, 200);
  hosts_[kStandby]->report_feed_loss();
  run_for(5 * kMillisecondNs);
  crash_host(kStandby);
  start_next_session();
  expect_bid_once_fixed(0);
}

TEST_F(OpenNextSessionLoss, VoidsNoRestatementOfASecondLater) {
  send_heartbeats_for(100 * kMillisecondNs, 1);
  hosts_[kPrimary]->report_feed_loss();
  send_heartbeats_for(kSecondNs, 1);
  restate_opening(kStandby, 200);
  send_heartbeats_for(2 * kSecondNs, 1);
  expect_bid_once_fixed(200);
}

TEST_F(OpenNextSessionLoss, OfAHandlerThatNeverRestatesKeepsTheOthersLaterRestatement) {
  const auto send_both_heartbeats_for = [&](int duration_ms) {
    for (int count = 0; count < duration_ms; ++count) {
      send_heartbeat(1U << kStandby);
      send_heartbeats_for(kMillisecondNs, 1, 1U << kPrimary);
    }
  };
  restate_opening(kPrimary, 200);
  send_both_heartbeats_for(200);
  hosts_[kStandby]->report_feed_loss();
  send_both_heartbeats_for(70);
  restate_opening(kPrimary, 201);
  send_both_heartbeats_for(200);
  start_next_session({make_bid(202)});
  expect_bid_once_fixed(202);
}

TEST_F(OpenNextSessionLoss, OfAHandlerThatNeverRestatesAndCrashesKeepsTheOthersRestatement) {
  restate_opening(kPrimary, 200);
  run_for(200 * kMillisecondNs);
  hosts_[kStandby]->report_feed_loss();
  run_for(70 * kMillisecondNs);
  crash_host(kStandby);
  start_next_session();
  expect_bid_once_fixed(200);
}

class OpenNextSessionLossOfThree : public OpenNextSessionLoss {
 protected:
  static constexpr std::uint32_t kThird = 2;

  OpenNextSessionLossOfThree() : OpenNextSessionLoss(3) {}
};

TEST_F(OpenNextSessionLossOfThree, ReachesAPublisherThatWasCutOff) {
  for (const std::uint32_t index : {kPrimary, kStandby, kThird}) restate_opening(index, 200);
  drop_datagrams(kAllHosts, 1U << kThird, 300 * kMillisecondNs);
  drop_datagrams(1U << kThird, kAllHosts, 300 * kMillisecondNs);
  hosts_[kPrimary]->report_feed_loss();
  run_for(5 * kMillisecondNs);
  crash_host(kPrimary);
  start_next_session();
  send_heartbeats_for(2 * kSecondNs, 2);
  expect_bid_once_fixed(0);
}

}  // namespace
}  // namespace furlong::simulation
