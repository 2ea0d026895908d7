#include "simulation/scripted_cluster_fixture.hpp"

namespace furlong::simulation {
namespace {

template <std::int64_t kTakeoverTimeoutNs>
class TakeoverBacklog : public ScriptedClusterFixture {
 protected:
  TakeoverBacklog() : ScriptedClusterFixture(2, 3 * kMillisecondNs, kTakeoverTimeoutNs) {}

  // The reader's callbacks take 70% of its time.
  void crash_beside_busy_reader() {
    open_session();
    reader_.callback_duration_ns = 700 * kMicrosecondNs;
    send_updates_for(500 * kMillisecondNs, make_bid(101));
    ASSERT_EQ(reader_.gap_count, 0U);
    crash_host(kPrimary);
    send_updates_for(2 * kSecondNs, make_bid(102));
    ASSERT_EQ(get_fresh_bid(), 102);
  }
};

using ShortTakeoverBacklog = TakeoverBacklog<20 * kMillisecondNs>;

TEST_F(ShortTakeoverBacklog, CostsABusyReaderNoGap) {
  crash_beside_busy_reader();
  EXPECT_EQ(reader_.gap_count, 0U);
}

using LongTakeoverBacklog = TakeoverBacklog<400 * kMillisecondNs>;

TEST_F(LongTakeoverBacklog, CostsABusyReaderNoGap) {
  crash_beside_busy_reader();
  EXPECT_EQ(reader_.gap_count, 0U);
}

TEST_F(LongTakeoverBacklog, BecomesASnapshotIfItsReplayWouldTakeOverASecond) {
  open_session();
  reader_.callback_duration_ns = 900 * kMicrosecondNs;
  send_updates_for(500 * kMillisecondNs, make_bid(101));
  crash_host(kPrimary);
  send_updates_for(700 * kMillisecondNs, make_bid(102));
  EXPECT_EQ(get_fresh_bid(), 102);
  EXPECT_EQ(reader_.gap_count, 1U);
}

}  // namespace
}  // namespace furlong::simulation
