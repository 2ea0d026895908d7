#include "protocol/publisher/feed_delay.hpp"

#include <gtest/gtest.h>

namespace furlong {
namespace {

// A standby reads a status status_delay_ns after it was made, and then a message that is feed_delay_ns late.
std::int64_t measure_excess_ns(StatusReason reason, std::int64_t status_delay_ns, std::int64_t feed_delay_ns,
                               std::int64_t wall_error_ns, std::optional<std::int64_t> reference_error_ns = {}) {
  constexpr std::int64_t kNowNs = 1000 * kSecondNs;
  constexpr std::int64_t kSourceTimeNs = 1'800'000'000 * kSecondNs;
  const ClusterConfig config;
  const PublisherClocks clocks{[] { return kNowNs; }, [=] { return kSourceTimeNs + wall_error_ns; }};
  StatusMessage status;
  status.reason = reason;
  status.probe_time_ns = kNowNs - status_delay_ns;
  status.feed_mark = {.clock_offset_ns = kSourceTimeNs - status_delay_ns};
  if (reference_error_ns) status.feed_mark.reference_offset_ns = kSourceTimeNs - status_delay_ns + *reference_error_ns;
  FeedDelay delay(config, clocks);
  delay.add_mark(FeedMark{}.merge(get_local_mark(config, status, kNowNs)));
  return delay.measure_excess_ns(kSourceTimeNs - feed_delay_ns, kNowNs);
}

TEST(FeedDelay, StatusThatWaitedDoesNotHideWhatTheWallClockShows) {
  for (const StatusReason reason : {StatusReason::kProbeReply, StatusMessage{}.reason}) {
    EXPECT_GT(measure_excess_ns(reason, kSecondNs, 300 * kMillisecondNs, 0), 190 * kMillisecondNs);
    EXPECT_GT(measure_excess_ns(reason, kSecondNs, 300 * kMillisecondNs, 0, 0), 190 * kMillisecondNs);
  }
}

// The stream's best delay may have decayed for hours, so it does not replace the wall clock.
TEST(FeedDelay, PromptProbeReplyAndWallClockBothApply) {
  EXPECT_GT(measure_excess_ns(StatusReason::kProbeReply, kMillisecondNs, 0, 170 * kMillisecondNs), 60 * kMillisecondNs);
  EXPECT_EQ(measure_excess_ns(StatusReason::kProbeReply, kMillisecondNs, 0, -3600 * kSecondNs), 0);
  EXPECT_GT(measure_excess_ns(StatusReason::kProbeReply, kMillisecondNs, 50 * kMillisecondNs, 0), 40 * kMillisecondNs);
}

TEST(FeedDelay, PromptProbeReplyMakesTheWallClockIrrelevant) {
  EXPECT_EQ(measure_excess_ns(StatusReason::kProbeReply, kMillisecondNs, 0, 3600 * kSecondNs, 0), 0);
  EXPECT_GT(measure_excess_ns(StatusReason::kProbeReply, kMillisecondNs, 50 * kMillisecondNs, 3600 * kSecondNs, 0),
            40 * kMillisecondNs);
}

TEST(FeedDelay, CarriedReferenceShowsWhatADecayedBestDelayHides) {
  EXPECT_GT(measure_excess_ns(StatusReason::kProbeReply, kMillisecondNs, 0, 170 * kMillisecondNs, 170 * kMillisecondNs),
            60 * kMillisecondNs);
}

}  // namespace
}  // namespace furlong
