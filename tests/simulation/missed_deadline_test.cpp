// Faults after which readers are told that they have no price, but for longer than P4 or P5 allows.

#include "simulation/scripted_cluster_fixture.hpp"
#include "support/expected_failure.hpp"

namespace furlong::simulation {
namespace {

using test_support::expect_failure;

class DeadlineFixture : public ScriptedClusterFixture {
 protected:
  using ScriptedClusterFixture::ScriptedClusterFixture;

  void restart_host(std::uint32_t host_index) {
    hosts_[host_index]->crash_writer(now_ns_ + kMillisecondNs);
    hosts_[host_index]->crash_server(now_ns_ + kMillisecondNs);
  }
};

class PublishersOwnReader : public DeadlineFixture {
 protected:
  void SetUp() override { open_session(); }

  // The fresh bid of a new reader on that host, or 0.
  [[nodiscard]] std::int64_t read_local_bid(std::uint32_t host_index) const {
    local_time_ns_ = hosts_[host_index]->read_time_ns();
    Subscriber subscriber(
        {.stream = "simulation", .symbols = {"IBM"}, .clock = []() noexcept { return local_time_ns_; }},
        hosts_[host_index]->make_provider());
    Reader reader;
    for (int count = 0; count < 8; ++count) subscriber.poll(reader);
    return subscriber.get_fresh_quote(InstrumentHandle{0}).value_or(Quote{}).bid_price;
  }

 private:
  static inline std::int64_t local_time_ns_ = 0;
};

TEST_F(PublishersOwnReader, IsLiveWithinTheFailoverDeadlineIfItsWriterIsFrozen) {
  ASSERT_EQ(read_local_bid(kPrimary), 100);
  hosts_[kPrimary]->writer_thread.paused_until_ns = kNeverNs;
  send_updates_for(500 * kMillisecondNs, make_bid(101));
  ASSERT_EQ(get_fresh_bid(), 101);
  const std::int64_t bid_price = read_local_bid(kPrimary);
  expect_failure("readers-of-publisher-hosts", [&] { EXPECT_EQ(bid_price, 101); });
}

TEST_F(PublishersOwnReader, IsLiveIfOnlyThePublishersLinkFails) {
  ASSERT_EQ(read_local_bid(kStandby), 100);
  drop_datagrams(1U << kPrimary, 1U << kStandby, kNeverNs);
  drop_datagrams(1U << kStandby, 1U << kPrimary, kNeverNs);
  send_updates_for(2 * kSecondNs, make_bid(101));
  ASSERT_EQ(get_fresh_bid(), 101);
  const std::int64_t min_bid_price = std::min(read_local_bid(kPrimary), read_local_bid(kStandby));
  expect_failure("readers-of-publisher-hosts", [&] { EXPECT_EQ(min_bid_price, 101); });
}

class LongTakeoverTimeout : public DeadlineFixture {
 protected:
  LongTakeoverTimeout() : DeadlineFixture(2, 20 * kMillisecondNs, 2 * kSecondNs) {}
};

TEST_F(LongTakeoverTimeout, OneRestartedPublisherMakesReadersLiveWithinASecond) {
  send_openings_for(4 * kSecondNs, 100);
  ASSERT_EQ(get_fresh_bid(), 100);
  crash_host(kPrimary);
  crash_host(kStandby);
  send_openings_for(100 * kMillisecondNs, 101);
  restart_host(kPrimary);
  send_openings_for(kSecondNs, 101);
  const std::int64_t bid_price = get_fresh_bid();
  send_openings_for(3 * kSecondNs, 102);
  ASSERT_EQ(get_fresh_bid(), 102);
  expect_failure("recovery-deadline-misses", [&] { EXPECT_EQ(bid_price, 101); });
}

class ResetAfterLostSegments : public DeadlineFixture {
 protected:
  void SetUp() override {
    open_session();
    hosts_[kPrimary]->reset_feed();
    send_openings_for(500 * kMillisecondNs, 101);
    ASSERT_EQ(get_fresh_bid(), 101);
  }

  // The source restarts its numbering, and the operator resets the feed before the publishers reach the plain host.
  void reset_wiped_publishers(std::int64_t wall_offset_ms) {
    constexpr std::uint32_t kPlainHostMask = 1U << 2U;
    config_.feed_clock = FeedClock::kArrival;  // So the wall clocks number the reset, and decide no age.
    drop_datagrams(kPlainHostMask, kAllHosts, 500 * kMillisecondNs);
    drop_datagrams(kAllHosts, kPlainHostMask, 500 * kMillisecondNs);
    for (const std::uint32_t host_index : {kPrimary, kStandby}) {
      restart_host(host_index);
      hosts_[host_index]->wipe_segment();
      hosts_[host_index]->wall_offset_ms = wall_offset_ms;
    }
    run_for(200 * kMillisecondNs);
    hosts_[kPrimary]->reset_feed();
    run_for(400 * kMillisecondNs);
    next_sequence_ = 1;
    for (int count = 0; count < 100; ++count, run_for(10 * kMillisecondNs)) send_message(make_opening(200));
  }
};

TEST_F(ResetAfterLostSegments, OneSufficesWithACorrectWallClock) {
  reset_wiped_publishers(0);
  EXPECT_EQ(get_fresh_bid(), 200);
}

TEST_F(ResetAfterLostSegments, OneSufficesWithAWallClockThatIsBehind) {
  reset_wiped_publishers(-900);
  const std::int64_t bid_price = get_fresh_bid();
  hosts_[kPrimary]->reset_feed();
  send_openings_for(500 * kMillisecondNs, 201);
  ASSERT_EQ(get_fresh_bid(), 201);
  expect_failure("repeated-reset", [&] { EXPECT_EQ(bid_price, 200); });
}

}  // namespace
}  // namespace furlong::simulation
