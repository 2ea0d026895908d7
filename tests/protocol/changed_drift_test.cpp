#include <gtest/gtest.h>

#include "protocol/publisher/feed_delay.hpp"

namespace furlong {
namespace {

TEST(ChangedClockDrift, SuccessorKeepsTheBestDelayOfTheSegment) {
  constexpr std::int64_t kNowNs = 86'400 * kSecondNs;
  constexpr std::int64_t kSourceTimeNs = 1'800'000'000 * kSecondNs;
  const PublisherClocks clocks{[] { return kNowNs; }, [] { return kSourceTimeNs; }};
  ClusterConfig config;
  FeedDelay predecessor(config, clocks);
  ASSERT_EQ(predecessor.measure_excess_ns(kSourceTimeNs, kNowNs), 0);
  const FeedMark mark = predecessor.complete_mark({});
  for (const int drift_ppm : {100, 300}) {
    config.clock_drift_ppm = drift_ppm;
    FeedDelay successor(config, clocks);
    successor.add_mark(mark);
    EXPECT_EQ(successor.measure_excess_ns(kSourceTimeNs - 50 * kMillisecondNs, kNowNs), 45 * kMillisecondNs);
    EXPECT_EQ(successor.measure_excess_ns(kSourceTimeNs, kNowNs), 0);
  }
}

}  // namespace
}  // namespace furlong
