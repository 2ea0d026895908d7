#include "simulation/failover_fixture.hpp"
#include "support/expected_failure.hpp"

namespace furlong::simulation {
namespace {

using FirstClockProbe = FailoverFixture<keep_config, FaultKind::kUdpFeed>;

// The daemon's monitor logs each value of this gauge that it reads as a late feed.
TEST_F(FirstClockProbe, TimelyFeedIsNotReportedLateBeforeTheReply) {
  ASSERT_EQ(world_.config.feed_clock, FeedClock::kProbed);
  std::uint64_t max_delay_ns = 0;
  for (int session_count = 0; session_count < 5; ++session_count) {
    ASSERT_EQ(get_total(Counter::kFeedExcessDelayNs), 0U);
    world_.feed.start_session();
    for (const std::int64_t end_ns = world_.now_ns + 103 * kMillisecondNs; world_.now_ns < end_ns; world_.step())
      max_delay_ns = std::max(max_delay_ns, get_total(Counter::kFeedExcessDelayNs));
  }
  test_support::expect_failure("late-feed-warning-at-start", [&] { EXPECT_EQ(max_delay_ns, 0U); });
}

}  // namespace
}  // namespace furlong::simulation
