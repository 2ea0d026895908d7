// An outage that only a reset of the feed ends must name that command.

#include <gmock/gmock.h>

#include "simulation/scripted_cluster_fixture.hpp"

namespace furlong::simulation {
namespace {

class NeededReset : public ScriptedClusterFixture {
 protected:
  void SetUp() override { open_session(); }

  // Restarts the numbering under the same session start.
  void send_second_run() {
    next_sequence_ = 1;
    send_message(make_opening(200));
    for (int count = 0; count < 100; ++count, run_for(10 * kMillisecondNs)) send_message({make_bid(200)});
  }
  void expect_reset_is_named_and_works() {
    EXPECT_EQ(get_fresh_bid(), 0);
    EXPECT_THAT(subscriber_->describe_staleness(), testing::HasSubstr("run `furlong reset-feed`"));
    hosts_[kPrimary]->reset_feed();
    run_for(150 * kMillisecondNs);
    for (int count = 0; count < 50; ++count, run_for(10 * kMillisecondNs)) send_message(make_opening(201));
    EXPECT_EQ(get_fresh_bid(), 201);
    for (const auto& host : hosts_) EXPECT_EQ(host->get_stream_state().flags & kFeedConflictFlag, 0U);
  }
};

TEST_F(NeededReset, BothHandlersRestartUnderAReusedSessionStart) {
  for (const std::uint32_t host_index : {kPrimary, kStandby})
    hosts_[host_index]->crash_writer(now_ns_ + kMillisecondNs);
  run_for(200 * kMillisecondNs);
  send_second_run();
  ASSERT_FALSE(get_publisher(kPrimary).is_active() || get_publisher(kStandby).is_active());
  expect_reset_is_named_and_works();
}

TEST_F(NeededReset, HostRefusesAnEpochWithAnEarlierPosition) {
  for (const std::uint32_t host_index : {kPrimary, kStandby}) {
    hosts_[host_index]->crash_writer(now_ns_ + kMillisecondNs);
    hosts_[host_index]->crash_server(now_ns_ + kMillisecondNs);
    hosts_[host_index]->wipe_segment();
  }
  run_for(200 * kMillisecondNs);
  send_second_run();
  ASSERT_TRUE(get_publisher(kPrimary).is_active());
  expect_reset_is_named_and_works();
}

TEST_F(NeededReset, OneSufficesForAStandbyWithAWrongSessionAndNoTable) {
  for (const std::uint32_t host_index : {kPrimary, kStandby}) {
    hosts_[host_index]->crash_writer(now_ns_ + kMillisecondNs);
    hosts_[host_index]->crash_server(now_ns_ + kMillisecondNs);
    hosts_[host_index]->wipe_segment();
  }
  run_for(10 * kMillisecondNs);
  const std::vector updates = make_opening(666);
  publish_to_hosts(FeedMessage{kWallOriginNs + now_ns_, 1, kWallOriginNs + now_ns_, 0, updates}, 1U << kStandby);
  run_for(100 * kMillisecondNs);
  ASSERT_EQ(hosts_[kStandby]->get_position().epoch, Epoch{});
  hosts_[kPrimary]->reset_feed();
  send_openings_for(500 * kMillisecondNs, 201);
  EXPECT_EQ(get_fresh_bid(), 201);
  EXPECT_TRUE(get_publisher(kStandby).is_ready());
}

}  // namespace
}  // namespace furlong::simulation
