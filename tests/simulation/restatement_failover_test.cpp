#include "simulation/scripted_cluster_fixture.hpp"
#include "support/expected_failure.hpp"

namespace furlong::simulation {
namespace {

using test_support::expect_failure;

class RestatementFailover : public ScriptedClusterFixture {
 protected:
  explicit RestatementFailover(std::uint32_t publisher_count = 2) : ScriptedClusterFixture(publisher_count) {}

  // Every handler misses one message, so no field of the opening is valid.
  void open_session_with_feed_gap() {
    open_session();
    ++next_sequence_;
    send_updates_for(500 * kMillisecondNs, make_bid(101));
    ASSERT_TRUE(get_publisher(kPrimary).is_active());
    ASSERT_TRUE(get_publisher(kStandby).is_ready());
    ASSERT_EQ(std::exchange(reader_.gap_count, 0), 1U);
  }
};

TEST_F(RestatementFailover, StandbyWithoutValidFieldsDoesNotReplaceRestatedOnes) {
  next_sequence_ = 1000;
  send_message({make_bid(100)}, 1U << kStandby);
  restate_values(kPrimary, make_opening(100));
  send_updates_for(kSecondNs, make_bid(101));
  ASSERT_EQ(subscriber_->get_status(), Status::kLive);
  expect_failure("unmerged-restatements", [&] { EXPECT_EQ(get_fresh_bid(), 101); });
}

TEST_F(RestatementFailover, TakeoverKeepsTheStandbysRestatement) {
  open_session_with_feed_gap();
  restate_values(kStandby, make_opening(101));
  send_updates_for(300 * kMillisecondNs, make_bid(102));
  crash_host(kPrimary);
  send_updates_for(kSecondNs, make_bid(103));
  ASSERT_EQ(subscriber_->get_status(), Status::kLive);
  expect_failure("unmerged-restatements", [&] { EXPECT_EQ(get_fresh_bid(), 103); });
}

TEST_F(RestatementFailover, VolumeThatOnlyTheStandbyRestatesReachesReaders) {
  open_session_with_feed_gap();
  for (const std::uint32_t host_index : {kPrimary, kStandby}) restate_values(host_index, make_opening(101));
  restate_values(kStandby, {make_trade_summary(0, 1, {.last_trade = {101, 30}, .volume = 30})});
  send_updates_for(kSecondNs, make_bid(102));
  ASSERT_EQ(get_fresh_bid(), 102);
  expect_failure("unmerged-restatements", [&] { EXPECT_EQ(subscriber_->get_fresh_volume(InstrumentHandle{0}), 30U); });
}

TEST_F(RestatementFailover, HostAheadOfTheStandbyAcrossARestatementHasNoGap) {
  open_session_with_feed_gap();
  drop_datagrams(1U << kPrimary, 1U << kStandby, kNeverNs);
  restate_values(kPrimary, make_opening(101));
  send_updates_for(2 * kMillisecondNs, make_bid(102));
  crash_host(kPrimary);
  send_updates_for(500 * kMillisecondNs, make_bid(103));
  ASSERT_EQ(subscriber_->get_status(), Status::kLive);
  expect_failure("host-ahead-of-restatement", [&] { EXPECT_EQ(reader_.gap_count, 0U); });
}

class RestatementFailoverOfThree : public RestatementFailover {
 protected:
  static constexpr std::uint32_t kThirdPublisher = 2;
  static constexpr std::uint32_t kPlainHost = 3;

  RestatementFailoverOfThree() : RestatementFailover(3) {}
};

TEST_F(RestatementFailoverOfThree, SecondFailureCostsNoUpdate) {
  open_session_with_feed_gap();
  drop_datagrams(kAllHosts, 1U << kPlainHost, 300 * kMillisecondNs);
  drop_datagrams(1U << kPrimary, 1U << kStandby, kNeverNs);
  hosts_[kThirdPublisher]->server_thread.paused_until_ns = now_ns_ + 100 * kMillisecondNs;
  restate_values(kPrimary, make_opening(101));
  send_updates_for(2 * kMillisecondNs, make_bid(102));
  crash_host(kPrimary);
  send_updates_for(295 * kMillisecondNs, make_bid(103));
  ASSERT_TRUE(get_publisher(kStandby).is_active());
  ASSERT_TRUE(get_publisher(kThirdPublisher).is_ready());
  crash_host(kStandby);
  send_updates_for(kSecondNs, make_bid(104));
  ASSERT_EQ(subscriber_->get_status(), Status::kLive);
  expect_failure("second-publisher-failure", [&] { EXPECT_EQ(reader_.gap_count, 0U); });
}

}  // namespace
}  // namespace furlong::simulation
