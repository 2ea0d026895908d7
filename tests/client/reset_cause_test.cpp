#include <memory>

#include "client/stale_period.hpp"
#include "client/subscriber_fixture.hpp"

namespace furlong::test_support {
namespace {

using ResetCause = SubscriberFixture;

TEST_F(ResetCause, PublisherThatHasHadNoFeedSinceTheResetIsNotYetASilentFeed) {
  subscribe();
  host.get_writer().install({.epoch = {1000}, .feed_generation = 1}, {}, {0, -kNoTimeNs, 0}, kFeedSilentFlag, {},
                            detail::UserValueTable(0, 0));
  drain();
  EXPECT_THAT(subscriber->describe_staleness(), HasSubstr("reason=feed_reset"));
  drain_after(200 * kMillisecondNs);
  EXPECT_THAT(subscriber->describe_staleness(), HasSubstr("reason=feed_silent"));
}

TEST(StalePeriod, NamesAResetUnlessItEndedAConflict) {
  using enum StaleReason;
  const auto find_cause = [](StaleReason first_reason, bool is_reset, StaleReason longer_reason) {
    const auto counters = std::make_unique<Counters>();
    StalePeriod period;
    period.add_time(first_reason, kMillisecondNs, *counters);
    period.record_epoch_change(is_reset);
    period.add_time(longer_reason, 100 * kMillisecondNs, *counters);
    return period.get_cause();
  };
  EXPECT_EQ(find_cause(kNoData, false, kPacketLoss), kPublisher);
  EXPECT_EQ(find_cause(kNoData, true, kPacketLoss), kFeedReset);
  EXPECT_EQ(find_cause(kFeedSilent, true, kFeedReset), kFeedReset);
  EXPECT_EQ(find_cause(kFeedConflict, true, kFeedReset), kFeedConflict);
  EXPECT_EQ(find_cause(kNoData, true, kHostLink), kHostLink);
}

}  // namespace
}  // namespace furlong::test_support
