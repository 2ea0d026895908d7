// A loss that one handler states between the next session's restatement and its first message.

#include "simulation/scripted_cluster_fixture.hpp"

namespace furlong::simulation {
namespace {

// The parameter is the host whose handler states the loss.
class NextSessionLoss : public ScriptedClusterFixture, public testing::WithParamInterface<std::uint32_t> {
 protected:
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
  void publish_call(auto call) {
    for (const std::uint32_t index : {kPrimary, kStandby}) {
      call.arrival_time_ns = hosts_[index]->read_time_ns();
      if (hosts_[index]->can_publish()) hosts_[index]->publish(call);
    }
  }
  void start_next_session() {
    publish_call(FeedMessage{session_start_ns_, 1, kWallOriginNs + now_ns_, 0, {}});
    for (int count = 0; count < 600; ++count, run_for(kMillisecondNs))
      publish_call(FeedHeartbeat{session_start_ns_, 2, kWallOriginNs + now_ns_});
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

}  // namespace
}  // namespace furlong::simulation
