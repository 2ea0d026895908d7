#include <utility>

#include "simulation/scripted_cluster_fixture.hpp"
#include "support/expected_failure.hpp"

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

using VeryLongTakeoverBacklog = TakeoverBacklog<450 * kMillisecondNs>;

// The reader is 70% busy, and needs 1.05 s.
TEST_F(VeryLongTakeoverBacklog, IsReplayedForOverASecondWithoutAnOldFreshPrice) {
  open_session();
  reader_.callback_duration_ns = 700 * kMicrosecondNs;
  std::int64_t delivered_price = 100;
  reader_.observe_update = [&](const Update& update, const Delivery& /*delivery*/) {
    EXPECT_EQ(update.quote.bid_price, std::exchange(delivered_price, update.quote.bid_price) + 1);
  };
  for (std::int64_t price = 101; price <= 2500; ++price) {
    if (price == 500) crash_host(kPrimary);
    send_updates_for(kMillisecondNs, make_bid(price));
    if (const std::int64_t bid = get_fresh_bid(); bid != 0) {
      ASSERT_GE(bid, price - config_.max_age_ns / kMillisecondNs);
    }
  }
  EXPECT_NE(get_fresh_bid(), 0);
  EXPECT_EQ(reader_.gap_count, 0U);
}

TEST_F(LongTakeoverBacklog, LeavesABusyReaderLiveWithinHalfASecond) {
  open_session();
  reader_.callback_duration_ns = 700 * kMicrosecondNs;
  send_updates_for(500 * kMillisecondNs, make_bid(101));
  const std::int64_t crash_ns = now_ns_;
  crash_host(kPrimary);
  while (get_fresh_bid() != 102 && now_ns_ - crash_ns < 2 * kSecondNs) send_updates_for(kMillisecondNs, make_bid(102));
  ASSERT_EQ(get_fresh_bid(), 102);
  test_support::expect_failure("late-gap-after-takeover", [&] { EXPECT_LE(now_ns_ - crash_ns, 500 * kMillisecondNs); });
}

TEST_F(LongTakeoverBacklog, BecomesASnapshotIfItsReplayWouldTakeOverThreeTimesItsAge) {
  open_session();
  reader_.callback_duration_ns = 900 * kMicrosecondNs;
  send_updates_for(500 * kMillisecondNs, make_bid(101));
  crash_host(kPrimary);
  send_updates_for(700 * kMillisecondNs, make_bid(102));
  EXPECT_EQ(get_fresh_bid(), 102);
  EXPECT_EQ(reader_.gap_count, 1U);
}

TEST_F(LongTakeoverBacklog, CostsAVeryBusyReaderNoGap) {
  open_session();
  reader_.callback_duration_ns = 900 * kMicrosecondNs;
  send_updates_for(500 * kMillisecondNs, make_bid(101));
  crash_host(kPrimary);
  send_updates_for(5 * kSecondNs, make_bid(102));
  ASSERT_EQ(get_fresh_bid(), 102);
  test_support::expect_failure("late-gap-after-takeover", [&] { EXPECT_EQ(reader_.gap_count, 0U); });
}

TEST_F(LongTakeoverBacklog, BecomesASnapshotIfTheReaderOnlyKeepsPace) {
  open_session();
  reader_.callback_duration_ns = kMillisecondNs;
  send_updates_for(500 * kMillisecondNs, make_bid(101));
  crash_host(kPrimary);
  send_updates_for(700 * kMillisecondNs, make_bid(102));
  EXPECT_EQ(get_fresh_bid(), 102);
  EXPECT_EQ(reader_.gap_count, 1U);
}

using LongOutageBacklog = LongTakeoverBacklog;

TEST_F(LongOutageBacklog, OfTheHostsLinkBecomesASnapshotIfItsReplayWouldTakeOverASecond) {
  open_session();
  reader_.callback_duration_ns = 900 * kMicrosecondNs;
  send_updates_for(500 * kMillisecondNs, make_bid(101));
  drop_datagrams(kAllHosts, 1U << 2U, 400 * kMillisecondNs);
  send_updates_for(800 * kMillisecondNs, make_bid(102));
  EXPECT_EQ(get_fresh_bid(), 102);
  EXPECT_EQ(reader_.gap_count, 1U);
}

TEST_F(LongOutageBacklog, OfARestartedReceiverCostsABusyReaderNoGap) {
  open_session();
  reader_.callback_duration_ns = 900 * kMicrosecondNs;
  send_updates_for(500 * kMillisecondNs, make_bid(101));
  hosts_.back()->crash_writer(now_ns_ + 400 * kMillisecondNs);
  send_updates_for(5 * kSecondNs, make_bid(102));
  ASSERT_EQ(get_fresh_bid(), 102);
  test_support::expect_failure("late-gap-after-takeover", [&] { EXPECT_EQ(reader_.gap_count, 0U); });
}

}  // namespace
}  // namespace furlong::simulation
