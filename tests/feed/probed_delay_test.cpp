// With replies to clock probes, neither time nor a lead of the source's clock hides a delay of the feed.

#include <gtest/gtest.h>

#include <optional>
#include <random>

#include "protocol/publisher/feed_delay.hpp"
#include "support/expected_failure.hpp"

namespace furlong {
namespace {

constexpr std::int64_t kMinuteNs = 60 * kSecondNs;
constexpr std::int64_t kProbeIntervalNs = 100 * kMillisecondNs;

// The parameter is the drift of both wall clocks against the publisher's oscillator, in ppm.
class ProbedDelay : public testing::TestWithParam<std::int64_t> {
 protected:
  ProbedDelay() { config_.max_age_ns = kMillisecondNs; }

  [[nodiscard]] std::int64_t get_source_time_ns(std::int64_t time_ns) const {
    return kWallOffsetNs + get_fast_time_ns(time_ns, GetParam()) + source_lead_ns_;
  }
  void add_probe_reply(FeedDelay& delay) {
    const std::int64_t read_ns = now_ns_ - kProbeIntervalNs;
    const std::int64_t wait_ns = std::uniform_int_distribution<std::int64_t>(0, probe_jitter_ns_)(random_);
    const std::int64_t reply_ns =
        read_ns + reply_delay_ns_ + std::uniform_int_distribution<std::int64_t>(0, reply_jitter_ns_)(reply_random_);
    if (answers_probes_)
      delay.add_clock_sample({1, read_ns - wait_ns - probe_delay_ns_, get_source_time_ns(read_ns), reply_ns});
  }
  // Runs one message and one probe every kProbeIntervalNs. Returns the lowest and the highest excess delay.
  std::pair<std::int64_t, std::int64_t> measure_excess_range_ns(std::int64_t duration_ns) {
    std::pair<std::int64_t, std::int64_t> range_ns{INT64_MAX, 0};
    for (const std::int64_t end_ns = now_ns_ + duration_ns; now_ns_ < end_ns;) {
      now_ns_ += kProbeIntervalNs;
      delay_->add_mark(mark_);
      const std::int64_t excess_ns = delay_->measure_excess_ns(get_source_time_ns(now_ns_ - feed_delay_ns_), now_ns_);
      range_ns = {std::min(range_ns.first, excess_ns), std::max(range_ns.second, excess_ns)};
      add_probe_reply(*delay_);
      mark_ = delay_->complete_mark({});
    }
    return range_ns;
  }
  std::int64_t measure_min_excess_ns(std::int64_t duration_ns) { return measure_excess_range_ns(duration_ns).first; }
  std::int64_t measure_max_excess_ns(std::int64_t duration_ns) { return measure_excess_range_ns(duration_ns).second; }

  static constexpr std::int64_t kWallOffsetNs = 1'700'000'000 * kSecondNs;

  ClusterConfig config_;
  std::int64_t now_ns_ = kSecondNs;
  PublisherClocks clocks_{[this] { return now_ns_; }, [this] { return get_source_time_ns(now_ns_) - source_lead_ns_; }};
  std::optional<FeedDelay> delay_{std::in_place, config_, clocks_};
  FeedMark mark_;
  std::mt19937_64 random_{1};        // NOLINT(cert-msc32-c,cert-msc51-cpp)
  std::mt19937_64 reply_random_{2};  // NOLINT(cert-msc32-c,cert-msc51-cpp)
  std::int64_t source_lead_ns_ = 0;
  std::int64_t feed_delay_ns_ = 0;
  std::int64_t probe_delay_ns_ = 0;
  std::int64_t probe_jitter_ns_ = kMillisecondNs;
  std::int64_t reply_delay_ns_ = 0;  // With reply_jitter_ns_, at most kProbeIntervalNs.
  std::int64_t reply_jitter_ns_ = 0;
  bool answers_probes_ = true;
};
INSTANTIATE_TEST_SUITE_P(Drift, ProbedDelay, testing::Values(-190, 0, 190));

TEST_P(ProbedDelay, LastingDelayWithinTheToleranceStaysLate) {
  ASSERT_EQ(measure_max_excess_ns(10 * kSecondNs), 0);
  feed_delay_ns_ = 20 * kMillisecondNs;
  EXPECT_GT(measure_min_excess_ns(60 * kMinuteNs), 13 * kMillisecondNs);
  feed_delay_ns_ = 0;
  EXPECT_EQ(measure_max_excess_ns(kMinuteNs), 0);
}

TEST_P(ProbedDelay, DelayThatGrowsMoreSlowlyThanTheDriftLimitIsLate) {
  for (; feed_delay_ns_ < 20 * kMillisecondNs; feed_delay_ns_ += 5 * kMicrosecondNs) measure_max_excess_ns(kSecondNs);
  EXPECT_GT(measure_min_excess_ns(kSecondNs), 13 * kMillisecondNs);
}

TEST_P(ProbedDelay, DelayOfBothDirectionsStaysLateAlsoAfterTheProbesDelayEnds) {
  ASSERT_EQ(measure_max_excess_ns(10 * kSecondNs), 0);
  feed_delay_ns_ = probe_delay_ns_ = 20 * kMillisecondNs;
  EXPECT_GT(measure_min_excess_ns(10 * kMinuteNs), 9 * kMillisecondNs);
  probe_delay_ns_ = 0;
  EXPECT_GT(measure_min_excess_ns(10 * kMinuteNs), 9 * kMillisecondNs);
  feed_delay_ns_ = 0;
  EXPECT_EQ(measure_max_excess_ns(kMinuteNs), 0);
}

TEST_P(ProbedDelay, OutageHidesNoDelay) {
  ASSERT_EQ(measure_max_excess_ns(10 * kSecondNs), 0);
  now_ns_ += 5 * kMinuteNs;
  feed_delay_ns_ = 20 * kMillisecondNs;
  probe_delay_ns_ = 4 * kMinuteNs;  // The first reply is to a probe that waited in the sender's socket.
  measure_max_excess_ns(kProbeIntervalNs);
  probe_delay_ns_ = 0;
  measure_max_excess_ns(5 * kProbeIntervalNs);
  EXPECT_GT(measure_min_excess_ns(kMinuteNs), 13 * kMillisecondNs);
}

TEST_P(ProbedDelay, SuccessorKeepsALastingDelay) {
  ASSERT_EQ(measure_max_excess_ns(10 * kSecondNs), 0);
  feed_delay_ns_ = 20 * kMillisecondNs;
  measure_max_excess_ns(10 * kMinuteNs);
  delay_.emplace(config_, clocks_);
  EXPECT_GT(measure_min_excess_ns(10 * kMinuteNs), 11 * kMillisecondNs);
  feed_delay_ns_ = 0;
  EXPECT_EQ(measure_max_excess_ns(kMinuteNs), 0);
}

TEST_P(ProbedDelay, StepBackOfTheSourceClockHidesNoDelay) {
  source_lead_ns_ = 80 * kMillisecondNs;
  ASSERT_EQ(measure_max_excess_ns(10 * kSecondNs), 0);
  source_lead_ns_ = 0;
  feed_delay_ns_ = 20 * kMillisecondNs;
  EXPECT_GT(measure_min_excess_ns(kMinuteNs), 13 * kMillisecondNs);
  feed_delay_ns_ = 0;
  EXPECT_EQ(measure_max_excess_ns(kMinuteNs), 0);
}

TEST_P(ProbedDelay, StepForwardOfTheSourceClockHidesNoDelay) {
  ASSERT_EQ(measure_max_excess_ns(10 * kSecondNs), 0);
  feed_delay_ns_ = 70 * kMillisecondNs;
  measure_max_excess_ns(kSecondNs);
  source_lead_ns_ = 80 * kMillisecondNs;
  measure_max_excess_ns(kProbeIntervalNs);
  EXPECT_GT(measure_min_excess_ns(kMinuteNs), 60 * kMillisecondNs);
  feed_delay_ns_ = 0;
  EXPECT_EQ(measure_max_excess_ns(kMinuteNs), 0);
  source_lead_ns_ += kSecondNs;
  EXPECT_EQ(measure_max_excess_ns(kMinuteNs), 0);
}

TEST_P(ProbedDelay, StepForwardByLessThanALastingDelayHidesNoneOfIt) {
  ASSERT_EQ(measure_max_excess_ns(10 * kSecondNs), 0);
  feed_delay_ns_ = 70 * kMillisecondNs;
  measure_max_excess_ns(kSecondNs);
  source_lead_ns_ = 60 * kMillisecondNs;
  measure_max_excess_ns(kProbeIntervalNs);
  EXPECT_GT(measure_min_excess_ns(kMinuteNs), 60 * kMillisecondNs);
  feed_delay_ns_ = 0;
  EXPECT_EQ(measure_max_excess_ns(kMinuteNs), 0);
}

TEST_P(ProbedDelay, StepForwardByLessThanTheDelayOfFeedAndRepliesHidesNoneOfIt) {
  ASSERT_EQ(measure_max_excess_ns(10 * kSecondNs), 0);
  feed_delay_ns_ = reply_delay_ns_ = 70 * kMillisecondNs;
  measure_max_excess_ns(kSecondNs);
  source_lead_ns_ = 60 * kMillisecondNs;
  measure_max_excess_ns(4 * kProbeIntervalNs);
  EXPECT_GT(measure_min_excess_ns(kMinuteNs), 60 * kMillisecondNs);
  feed_delay_ns_ = reply_delay_ns_ = 0;
  EXPECT_EQ(measure_max_excess_ns(kMinuteNs), 0);
}

TEST_P(ProbedDelay, StepForwardByLessThanTheDelayOfRepliesWithJitterHidesNoneOfIt) {
  ASSERT_EQ(measure_max_excess_ns(10 * kSecondNs), 0);
  feed_delay_ns_ = reply_delay_ns_ = 70 * kMillisecondNs;
  reply_jitter_ns_ = 20 * kMillisecondNs;
  measure_max_excess_ns(10 * kSecondNs);
  source_lead_ns_ = 60 * kMillisecondNs;
  measure_max_excess_ns(10 * kSecondNs);
  test_support::expect_failure("source-step-during-delay",
                               [&] { EXPECT_GT(measure_min_excess_ns(kSecondNs), 60 * kMillisecondNs); });
}

TEST_P(ProbedDelay, StepBackDuringARestartKeepsALineFreshThatIsSlowerThanTheReplies) {
  feed_delay_ns_ = 40 * kMillisecondNs;
  ASSERT_EQ(measure_max_excess_ns(10 * kSecondNs), 0);
  delay_.emplace(config_, clocks_);
  source_lead_ns_ = -60 * kMillisecondNs;
  measure_max_excess_ns(kSecondNs);
  test_support::expect_failure("source-step-during-delay", [&] { EXPECT_EQ(measure_max_excess_ns(kSecondNs), 0); });
}

TEST_P(ProbedDelay, StepBackByLessThanTheProbesLatencyKeepsATimelyFeedFresh) {
  probe_delay_ns_ = 40 * kMillisecondNs;
  ASSERT_EQ(measure_max_excess_ns(10 * kSecondNs), 0);
  source_lead_ns_ = -30 * kMillisecondNs;
  measure_max_excess_ns(kSecondNs);
  test_support::expect_failure("source-step-during-delay", [&] { EXPECT_EQ(measure_max_excess_ns(kSecondNs), 0); });
  measure_max_excess_ns(60 * kMinuteNs);
  EXPECT_EQ(measure_max_excess_ns(kSecondNs), 0);
}

TEST_P(ProbedDelay, ChangingLatencyOfEitherDirectionIsNoStep) {
  ASSERT_EQ(measure_max_excess_ns(10 * kSecondNs), 0);
  for (const std::int64_t jitter_ms : {2, 3, 5, 10, 50}) {
    probe_jitter_ns_ = reply_jitter_ns_ = jitter_ms * kMillisecondNs;
    EXPECT_EQ(measure_max_excess_ns(30 * kMinuteNs), 0) << "jitter_ms=" << jitter_ms;
  }
  probe_jitter_ns_ = reply_jitter_ns_ = 0;
  reply_delay_ns_ = 40 * kMillisecondNs;
  EXPECT_EQ(measure_max_excess_ns(kMinuteNs), 0);
  probe_delay_ns_ = 40 * kMillisecondNs;
  EXPECT_EQ(measure_max_excess_ns(2 * kSecondNs), 0);
  reply_delay_ns_ = 0;
  EXPECT_EQ(measure_max_excess_ns(kMinuteNs), 0);
}

TEST_P(ProbedDelay, GraduallyFasterRepliesToSlowProbesAreNoStep) {
  probe_jitter_ns_ = 0;
  ASSERT_EQ(measure_max_excess_ns(10 * kSecondNs), 0);
  feed_delay_ns_ = reply_delay_ns_ = 28 * kMillisecondNs;
  measure_max_excess_ns(kSecondNs);
  probe_delay_ns_ = 28 * kMillisecondNs;
  measure_max_excess_ns(kSecondNs);
  while (feed_delay_ns_ != 0) {
    feed_delay_ns_ = reply_delay_ns_ -= 800 * kMicrosecondNs;
    measure_max_excess_ns(kProbeIntervalNs);
  }
  EXPECT_EQ(measure_max_excess_ns(kMinuteNs), 0);
}

TEST_P(ProbedDelay, GraduallySlowerProbesAreNoStep) {
  ASSERT_EQ(measure_max_excess_ns(10 * kSecondNs), 0);
  for (; probe_delay_ns_ < 50 * kMillisecondNs; probe_delay_ns_ += 200 * kMicrosecondNs)
    ASSERT_EQ(measure_max_excess_ns(kProbeIntervalNs), 0) << "probe_delay_ns=" << probe_delay_ns_;
}

TEST_P(ProbedDelay, StepForwardJustAfterTheProbesBecameSlowerKeepsATimelyFeedFresh) {
  ASSERT_EQ(measure_max_excess_ns(10 * kSecondNs), 0);
  probe_delay_ns_ = 40 * kMillisecondNs;
  measure_max_excess_ns(kSecondNs);
  source_lead_ns_ = 80 * kMillisecondNs;
  EXPECT_EQ(measure_max_excess_ns(kMinuteNs), 0);
  feed_delay_ns_ = 20 * kMillisecondNs;
  EXPECT_GT(measure_min_excess_ns(kMinuteNs), 11 * kMillisecondNs);
}

TEST_P(ProbedDelay, StepBackDuringARestartHidesNoDelay) {
  ASSERT_EQ(measure_max_excess_ns(10 * kSecondNs), 0);
  feed_delay_ns_ = 70 * kMillisecondNs;
  measure_max_excess_ns(kSecondNs);
  delay_.emplace(config_, clocks_);
  source_lead_ns_ = -20 * kMillisecondNs;
  EXPECT_GT(measure_min_excess_ns(kMinuteNs), 60 * kMillisecondNs);
  feed_delay_ns_ = 0;
  EXPECT_EQ(measure_max_excess_ns(kMinuteNs), 0);
}

TEST_P(ProbedDelay, StepBackDuringARestartHidesNoDelayOfFeedAndReplies) {
  ASSERT_EQ(measure_max_excess_ns(10 * kSecondNs), 0);
  feed_delay_ns_ = reply_delay_ns_ = 70 * kMillisecondNs;
  measure_max_excess_ns(kSecondNs);
  delay_.emplace(config_, clocks_);
  source_lead_ns_ = -20 * kMillisecondNs;
  measure_max_excess_ns(kSecondNs);
  test_support::expect_failure("source-step-during-delay",
                               [&] { EXPECT_GT(measure_min_excess_ns(kSecondNs), 60 * kMillisecondNs); });
}

TEST_P(ProbedDelay, LeadOfTheSourceClockHidesNoInitialDelay) {
  source_lead_ns_ = feed_delay_ns_ = 500 * kMillisecondNs;
  measure_max_excess_ns(kProbeIntervalNs);
  EXPECT_GT(measure_min_excess_ns(10 * kMinuteNs), 390 * kMillisecondNs);
  feed_delay_ns_ = 0;
  EXPECT_EQ(measure_max_excess_ns(kMinuteNs), 0);
}

TEST_P(ProbedDelay, ClockResetAcceptsALastingDelay) {
  ASSERT_EQ(measure_max_excess_ns(10 * kSecondNs), 0);
  feed_delay_ns_ = 20 * kMillisecondNs;
  ASSERT_GT(measure_min_excess_ns(kMinuteNs), 0);
  delay_->forget_best_delay();
  EXPECT_EQ(measure_max_excess_ns(2 * kMinuteNs), 0);
}

TEST_P(ProbedDelay, SlowOrMissingRepliesDoNotMakeATimelyFeedLate) {
  feed_delay_ns_ = probe_delay_ns_ = 15 * kMillisecondNs;
  ASSERT_EQ(measure_max_excess_ns(10 * kSecondNs), 0);
  for (const std::int64_t delay_ms : {17, 15, 20, 65, 15, 500, 15}) {
    for (const std::int64_t jitter_ms : {1, 10, 50}) {
      probe_delay_ns_ = delay_ms * kMillisecondNs;
      probe_jitter_ns_ = jitter_ms * kMillisecondNs;
      EXPECT_EQ(measure_max_excess_ns(10 * kMinuteNs), 0) << "delay_ms=" << delay_ms << " jitter_ms=" << jitter_ms;
    }
  }
  answers_probes_ = false;
  EXPECT_EQ(measure_max_excess_ns(kMinuteNs), 0);
}

TEST_P(ProbedDelay, SlowerRepliesAfterMissingOnesDoNotMakeATimelyFeedLate) {
  ASSERT_EQ(measure_max_excess_ns(10 * kSecondNs), 0);
  answers_probes_ = false;
  ASSERT_EQ(measure_max_excess_ns(30 * kMinuteNs), 0);
  answers_probes_ = true;
  probe_delay_ns_ = 15 * kMillisecondNs;
  EXPECT_EQ(measure_max_excess_ns(kMinuteNs), 0);
  feed_delay_ns_ = 20 * kMillisecondNs;
  EXPECT_GT(measure_min_excess_ns(10 * kMinuteNs), 13 * kMillisecondNs);
}

TEST_P(ProbedDelay, SlowFirstReplyDoesNotKeepATimelyFeedLate) {
  probe_delay_ns_ = kSecondNs;
  measure_max_excess_ns(kProbeIntervalNs);
  probe_delay_ns_ = 0;
  measure_max_excess_ns(kProbeIntervalNs);
  EXPECT_EQ(measure_max_excess_ns(kMinuteNs), 0);
}

}  // namespace
}  // namespace furlong
