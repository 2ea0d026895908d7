// A reader whose generation a wall clock in the future has numbered outlives every segment.

#include "simulation/scripted_cluster_fixture.hpp"

namespace furlong::simulation {
namespace {

class FutureState : public ScriptedClusterFixture {
 protected:
  static constexpr std::int64_t kHourMs = 3'600'000;

  void SetUp() override {
    open_session();
    hosts_[kPrimary]->wall_offset_ms = kHourMs;
    reset_feed(101);
    hosts_[kPrimary]->wall_offset_ms = 0;
    ASSERT_EQ(get_fresh_bid(), 101);
  }
  void reset_feed(std::int64_t bid_price) {
    hosts_[kPrimary]->reset_feed();
    for (int count = 0; count < 1000; ++count, run_for(kMillisecondNs)) send_message(make_opening(bid_price));
  }
  void wipe_hosts() {
    for (const auto& host : hosts_) {
      host->crash_writer(now_ns_ + 200 * kMillisecondNs);
      host->crash_server(now_ns_ + 200 * kMillisecondNs);
      host->wipe_segment();
    }
    send_updates_for(kSecondNs, make_bid(101));
  }
};

TEST_F(FutureState, IsVoidedByOneReset) {
  wipe_hosts();
  reset_feed(102);
  EXPECT_EQ(get_fresh_bid(), 102);
}

TEST_F(FutureState, IsVoidedByOneResetIfTheReadersClockWasAheadAtItsAttachment) {
  hosts_.back()->wall_offset_ms = kHourMs;
  wipe_hosts();
  hosts_.back()->wall_offset_ms = 0;
  reset_feed(102);
  EXPECT_EQ(get_fresh_bid(), 102);
}

class FutureStateOfOnePublisher : public ScriptedClusterFixture {
 protected:
  FutureStateOfOnePublisher() : ScriptedClusterFixture(1) {}

  void send_openings(std::int64_t bid_price) {
    for (int count = 0; count < 2000; ++count, run_for(kMillisecondNs)) send_message(make_opening(bid_price));
  }
};

TEST_F(FutureStateOfOnePublisher, IsVoidedByAResetDuringASilentFeedBeforeTheSegmentsAreLost) {
  send_openings(100);
  hosts_[kPrimary]->wall_offset_ms = 3'600'000;
  hosts_[kPrimary]->reset_feed();
  send_openings(101);
  hosts_[kPrimary]->wall_offset_ms = 0;
  send_openings(101);
  ASSERT_EQ(get_fresh_bid(), 101);
  run_for(300 * kMillisecondNs);
  hosts_[kPrimary]->reset_feed();
  run_for(300 * kMillisecondNs);
  for (const auto& host : hosts_) {
    host->crash_writer(now_ns_ + 200 * kMillisecondNs);
    host->wipe_segment();
  }
  run_for(600 * kMillisecondNs);
  send_openings(102);
  EXPECT_EQ(get_fresh_bid(), 102);
  hosts_[kPrimary]->reset_feed();
  send_openings(103);
  EXPECT_EQ(get_fresh_bid(), 103);
}

}  // namespace
}  // namespace furlong::simulation
