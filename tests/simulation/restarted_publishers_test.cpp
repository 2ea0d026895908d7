#include "simulation/failover_fixture.hpp"

namespace furlong::simulation {
namespace {

void set_long_takeover_timeout(ClusterConfig& config) { config.takeover_timeout_ns = 500 * kMillisecondNs; }

class RestartedPublishers : public FailoverFixture<set_long_takeover_timeout>,
                            public testing::WithParamInterface<bool> {
 protected:
  void SetUp() override {
    world_.run_for(2 * kSecondNs);
    FailoverFixture::SetUp();
  }
};

TEST_P(RestartedPublishers, ReadersAreLiveWithinASecondAtALongTakeoverTimeout) {
  world_.truth.allows_feed_gaps = true;
  const std::int64_t restart_ns = world_.now_ns + 300 * kMillisecondNs;
  for (const std::uint32_t host_index : {kPrimary, kStandby}) {
    world_.hosts[host_index]->crash_writer(restart_ns);
    if (!GetParam()) continue;
    world_.hosts[host_index]->crash_server(restart_ns);
    world_.hosts[host_index]->wipe_segment();
  }
  world_.run_for(restart_ns - world_.now_ns);
  EXPECT_LT(wait_until_live(get_successor(first_epoch_)), kSecondNs) << world_.log;
}

TEST_P(RestartedPublishers, OneOfThemMakesReadersLiveWithinASecond) {
  world_.truth.allows_feed_gaps = true;
  world_.hosts[kStandby]->crash_writer(kNeverNs);
  world_.hosts[kPrimary]->crash_writer(world_.now_ns + 300 * kMillisecondNs);
  if (GetParam()) world_.hosts[kPrimary]->wipe_segment();
  world_.run_for(300 * kMillisecondNs);
  EXPECT_LT(wait_until_live(get_successor(first_epoch_)), kSecondNs) << world_.log;
}

TEST_P(RestartedPublishers, OneThatReturnsAtOnceLetsTheStandbyTakeOver) {
  world_.hosts[kPrimary]->crash_writer(world_.now_ns + 5 * kMillisecondNs);
  if (GetParam()) world_.hosts[kPrimary]->wipe_segment();
  world_.run_for(1500 * kMillisecondNs);
  expect_settled_on(kStandby);
  EXPECT_EQ(get_total(Counter::kStepDowns), 0U) << world_.log;
  expect_complete_state();
}

INSTANTIATE_TEST_SUITE_P(AreSegmentsWiped, RestartedPublishers, testing::Bool());

using QuietMarketRestart = FailoverFixture<keep_config, FaultKind::kUdpFeed>;

TEST_F(QuietMarketRestart, PausedStandbySuppliesTheStateThatTheActivePublisherLost) {
  world_.truth.allows_feed_gaps = true;
  world_.quiet_market_end_ns = kNeverNs;
  world_.run_for(100 * kMillisecondNs);
  world_.hosts[kStandby]->writer_thread.paused_until_ns = world_.now_ns + kSecondNs;
  for (std::uint32_t host_index = 0; host_index < kFirstPlainHost; ++host_index)
    world_.hosts[host_index]->crash_server(world_.now_ns + (host_index == kPrimary ? 0 : kSecondNs));
  world_.hosts[kPrimary]->crash_writer(world_.now_ns);
  world_.hosts[kPrimary]->wipe_segment();
  world_.run_for(900 * kMillisecondNs);
  ASSERT_GT(world_.hosts[kPrimary]->get_active_epoch(), first_epoch_);
  const StreamState& state = world_.hosts[kPrimary]->get_stream_state();
  ASSERT_EQ(state.coverage.complete_from, state.get_feed_position().next_sequence);
  world_.run_for(kSecondNs);
  expect_settled_on(kStandby);
  expect_complete_state();
}

}  // namespace
}  // namespace furlong::simulation
