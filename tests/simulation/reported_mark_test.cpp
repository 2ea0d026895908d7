// The only publisher keeps the feed's best delay across a restart, also without its own segment's mark.

#include "simulation/scripted_cluster_fixture.hpp"
#include "support/expected_failure.hpp"

namespace furlong::simulation {
namespace {

// The parameter is the time from the publisher's start until its feed returns.
class ReportedMark : public ScriptedClusterFixture, public testing::WithParamInterface<std::int64_t> {
 protected:
  ReportedMark() : ScriptedClusterFixture(1) {}

  void SetUp() override {
    ASSERT_GT(count_fresh_samples(0), 0);
    hosts_[kPrimary]->crash_writer(now_ns_ + 200 * kMillisecondNs);
  }

  void wait_for_feed() {
    while (!hosts_[kPrimary]->can_publish()) run_for(kStepNs);
    run_for(GetParam());
  }
  // Sends a new bid once a millisecond for 1 s, and counts how often it is fresh.
  int count_fresh_samples(std::int64_t delay_ns) {
    const std::vector updates = make_opening(++bid_price_);
    int fresh_count = 0;
    for (int count = 0; count < 1000; ++count) {
      hosts_[kPrimary]->publish(FeedMessage{kWallOriginNs, next_sequence_++, kWallOriginNs + now_ns_ - delay_ns,
                                            hosts_[kPrimary]->read_time_ns(), updates});
      run_for(kMillisecondNs);
      fresh_count += get_fresh_bid() == bid_price_ ? 1 : 0;
    }
    return fresh_count;
  }
  void expect_stale_only_while_delayed() {
    EXPECT_EQ(count_fresh_samples(70 * kMillisecondNs), 0);
    EXPECT_GT(count_fresh_samples(0), 900);
  }

  std::int64_t bid_price_ = 100;
};
INSTANTIATE_TEST_SUITE_P(Outage, ReportedMark, testing::Values(0, kSecondNs));

TEST_P(ReportedMark, OfAPlainHostOutlastsThePublishersSegment) {
  hosts_[kPrimary]->wipe_segment();
  wait_for_feed();
  expect_stale_only_while_delayed();
}

TEST_P(ReportedMark, OfAPlainHostCountsAlthoughItsFirstRepliesAreLost) {
  hosts_[kPrimary]->wipe_segment();
  drop_datagrams(kAllHosts, 1U << kPrimary, 300 * kMillisecondNs);
  wait_for_feed();
  test_support::expect_failure("restart-forgets-best-delay",
                               [&] { EXPECT_EQ(count_fresh_samples(70 * kMillisecondNs), 0); });
}

TEST_P(ReportedMark, OutlastsAResetBeforeTheFirstMessage) {
  wait_for_feed();
  hosts_[kPrimary]->reset_feed();
  run_for(200 * kMillisecondNs);
  expect_stale_only_while_delayed();
}

TEST_P(ReportedMark, OutlastsARestartAfterAReset) {
  wait_for_feed();
  hosts_[kPrimary]->reset_feed();
  run_for(200 * kMillisecondNs);
  hosts_[kPrimary]->crash_writer(now_ns_ + 200 * kMillisecondNs);
  wait_for_feed();
  test_support::expect_failure("restart-forgets-best-delay",
                               [&] { EXPECT_EQ(count_fresh_samples(70 * kMillisecondNs), 0); });
}

}  // namespace
}  // namespace furlong::simulation
