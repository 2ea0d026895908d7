#include "simulation/scripted_cluster_fixture.hpp"
#include "support/expected_failure.hpp"

namespace furlong::simulation {
namespace {

using LateLossReport = ScriptedClusterFixture;

TEST_F(LateLossReport, KeepsTheFieldsThatTheFeedStatedAfterTheLoss) {
  open_session();
  send_message(make_opening(101), 1U << kPrimary);
  hosts_[kStandby]->report_feed_loss();
  crash_host(kStandby);
  send_updates_for(kSecondNs, make_bid(102));
  ASSERT_EQ(subscriber_->get_status(), Status::kLive);
  ASSERT_EQ(reader_.gap_count, 1U);
  test_support::expect_failure("late-loss-report", [&] { EXPECT_EQ(get_fresh_bid(), 102); });
}

}  // namespace
}  // namespace furlong::simulation
