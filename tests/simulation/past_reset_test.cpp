// A reset discards only the states that started before it.

#include "simulation/failover_fixture.hpp"

namespace furlong::simulation {
namespace {

class PastReset : public FailoverFixture<> {
 protected:
  static constexpr std::uint32_t kLastHost = kHostCount - 1;

  void SetUp() override {
    FailoverFixture::SetUp();
    world_.truth.allows_feed_gaps = true;
    world_.feed_operator.suspend_until(kNeverNs);
    reset_feed();
    world_.feed.start_session();
    world_.run_for(300 * kMillisecondNs);
    ASSERT_TRUE(world_.find_settled_epoch());
  }
  void reset_feed() {
    world_.feed_operator.reset_feed(world_, kPrimary);
    world_.run_for(300 * kMillisecondNs);
  }
  void restart_host(std::uint32_t host_index, std::int64_t downtime_ns) {
    world_.hosts[host_index]->crash_writer(world_.now_ns + downtime_ns);
    world_.hosts[host_index]->crash_server(world_.now_ns + downtime_ns);
  }
  void wipe_hosts(std::uint32_t end_index) {
    for (std::uint32_t host_index = 0; host_index < end_index; ++host_index) {
      restart_host(host_index, 50 * kMillisecondNs);
      world_.hosts[host_index]->wipe_segment();
    }
    world_.run_for(400 * kMillisecondNs);
  }
};

TEST_F(PastReset, HostThatReturnsWithItDiscardsNoLaterState) {
  restart_host(kLastHost, 1500 * kMillisecondNs);
  wipe_hosts(kLastHost);
  world_.feed.start_session();
  world_.run_for(kSecondNs);
  const std::uint64_t gap_count = get_plain_readers().front()->get_gap_count();
  ASSERT_TRUE(get_plain_readers().front()->is_live());
  world_.run_for(kSecondNs);
  EXPECT_TRUE(world_.find_settled_epoch());
  EXPECT_EQ(get_plain_readers().front()->get_gap_count(), gap_count);
  expect_complete_state();
}

TEST_F(PastReset, ReaderThatOutlivedEverySegmentNeedsOnlyOneMoreReset) {
  const std::int64_t earlier_start_ns = world_.feed.get_run().get_session_start_ns() - kSecondNs;
  world_.feed.start_session(earlier_start_ns);
  wipe_hosts(kHostCount);
  world_.run_for(kSecondNs);
  ASSERT_FALSE(get_plain_readers().front()->is_live());
  reset_feed();
  world_.run_for(kSecondNs);
  EXPECT_TRUE(world_.find_settled_epoch());
}

}  // namespace
}  // namespace furlong::simulation
