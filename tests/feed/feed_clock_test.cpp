// The age of a feed whose clock is probed or declared. It is never below the true age, whatever the feed did before.

#include <gtest/gtest.h>

#include <memory>

#include "support/checking_feed_sink.hpp"
#include "support/expected_failure.hpp"

namespace furlong {
namespace {

constexpr std::int64_t kSession = CheckingFeedSink::kWallOffsetNs;
constexpr std::int64_t kHourNs = 3600 * kSecondNs;
constexpr std::int64_t kErrorNs = 200 * kMicrosecondNs;  // The declared error, and the delay of a probe.

class FeedClockFixture : public testing::Test {
 protected:
  void TearDown() override { EXPECT_EQ(sink_->get_violation(), ""); }

  // A new process, which has nothing of the last one.
  void start_publisher(FeedClock clock) {
    const std::int64_t now_ns = sink_ ? sink_->now_ns : 10 * kSecondNs;
    sink_ = std::make_unique<CheckingFeedSink>(8);
    sink_->now_ns = now_ns;
    sink_->config.feed_clock = clock;
    sink_->config.max_clock_error_ns = kErrorNs;
  }
  [[nodiscard]] std::int64_t read_source_clock_ns(std::int64_t time_ns) const {
    return kSession + time_ns + source_lead_ns_ + time_ns / 1'000'000 * source_drift_ppm_;
  }
  void answer_probe(std::int64_t probe_delay_ns, std::int64_t reply_delay_ns = 0, std::int64_t session = kSession) {
    const std::int64_t reading_ns = sink_->now_ns - reply_delay_ns;
    sink_->admission.add_clock_sample({session, reading_ns - probe_delay_ns, read_source_clock_ns(reading_ns)});
  }
  // Returns the age that readers would see.
  std::int64_t publish_message(std::int64_t delay_ns, std::int64_t session = kSession) {
    sink_->now_ns += 10 * kMillisecondNs;
    const FeedMessage message{session, next_sequence_++, read_source_clock_ns(sink_->now_ns - delay_ns), sink_->now_ns};
    EXPECT_EQ(sink_->admission.admit_message(message, sink_->now_ns), PublishResult::kAccepted);
    return sink_->now_ns - sink_->get_origin_time_ns();
  }
  // Each age must be the true one, plus at most max_error_ns.
  void run_feed(std::int64_t duration_ns, std::int64_t delay_ns, std::int64_t max_error_ns = 2 * kErrorNs) {
    sink_->now_ns += delay_ns;
    for (const std::int64_t end_ns = sink_->now_ns + duration_ns; sink_->now_ns < end_ns;) {
      answer_probe(kErrorNs, reply_delay_ns_);
      const std::int64_t age_ns = publish_message(delay_ns) + sink_->config.path_delay_ns;
      ASSERT_GE(age_ns, delay_ns);
      ASSERT_LE(age_ns, delay_ns + max_error_ns);
    }
  }
  [[nodiscard]] std::uint64_t get_disagreement_count() const {
    return (*sink_->counters)[Counter::kFeedClockDisagreements].get();
  }

  std::unique_ptr<CheckingFeedSink> sink_;
  std::uint64_t next_sequence_ = 1;
  std::int64_t source_lead_ns_ = 0;
  std::int64_t source_drift_ppm_ = 0;
  std::int64_t reply_delay_ns_ = 0;
};

class BoundedFeedClock : public FeedClockFixture, public testing::WithParamInterface<FeedClock> {
 protected:
  void SetUp() override { start_publisher(GetParam()); }
};

TEST_P(BoundedFeedClock, LastingDelayStaysInTheAge) {
  run_feed(kSecondNs, 0);
  run_feed(600 * kSecondNs, 20 * kMillisecondNs);
  run_feed(kSecondNs, 0);
}

TEST_P(BoundedFeedClock, DelayFromTheStartOfTheSessionCounts) {
  source_lead_ns_ = kErrorNs;
  run_feed(kSecondNs, 2 * kMillisecondNs);
}

TEST_P(BoundedFeedClock, DelayThatGrowsMoreSlowlyThanDriftCounts) {
  for (std::int64_t delay_ns = 0; delay_ns < 5 * kMillisecondNs; delay_ns += 10 * kMicrosecondNs)
    run_feed(kSecondNs, delay_ns);
}

TEST_P(BoundedFeedClock, ResetAndRestartHideNoDelay) {
  run_feed(kSecondNs, 0);
  reply_delay_ns_ = 30 * kMillisecondNs;
  run_feed(kSecondNs, 30 * kMillisecondNs);
  sink_->admission.reset(1, sink_->now_ns);
  run_feed(kSecondNs, 30 * kMillisecondNs);
  start_publisher(GetParam());
  run_feed(kSecondNs, 30 * kMillisecondNs);
}

TEST_P(BoundedFeedClock, PathDelayIsNoAge) {
  sink_->config.path_delay_ns = 7 * kMillisecondNs;
  run_feed(kSecondNs, 7 * kMillisecondNs);
  run_feed(kSecondNs, 9 * kMillisecondNs);
  EXPECT_EQ(get_disagreement_count(), 0U);
}

TEST_P(BoundedFeedClock, MessageThatIsFasterThanThePathDelayIsNotFresh) {
  sink_->config.path_delay_ns = 7 * kMillisecondNs;
  answer_probe(kErrorNs);
  EXPECT_GT(publish_message(kMillisecondNs), kHourNs);
  EXPECT_EQ(get_disagreement_count(), 1U);
}

TEST_P(BoundedFeedClock, BacklogAtTheHostCountsAlthoughItsFeedTimeIsRecent) {
  answer_probe(kErrorNs);
  const std::int64_t now_ns = sink_->now_ns;
  ASSERT_EQ(sink_->admission.admit_message({kSession, 1, read_source_clock_ns(now_ns), now_ns - kSecondNs}, now_ns),
            PublishResult::kAccepted);
  EXPECT_EQ(sink_->get_origin_time_ns(), now_ns - kSecondNs);
}

INSTANTIATE_TEST_SUITE_P(Clocks, BoundedFeedClock, testing::Values(FeedClock::kProbed, FeedClock::kDeclared),
                         [](const auto& test) { return test.param == FeedClock::kProbed ? "probed" : "declared"; });

class ProbedFeedClock : public FeedClockFixture {
 protected:
  void SetUp() override { start_publisher(FeedClock::kProbed); }
};

TEST_F(ProbedFeedClock, NothingIsFreshBeforeAReplyOfTheSameSession) {
  answer_probe(kErrorNs, 0, kSession + 1);
  EXPECT_GT(publish_message(0), kHourNs);
  run_feed(kSecondNs, 0);
}

TEST_F(ProbedFeedClock, ReplyOfTheNextSessionCountsForItsFirstMessage) {
  run_feed(kSecondNs, 0);
  source_lead_ns_ = 5 * kSecondNs;
  answer_probe(kErrorNs, 0, kSession + 1);
  next_sequence_ = 1;
  EXPECT_LE(publish_message(0, kSession + 1), 2 * kErrorNs);
}

TEST_F(ProbedFeedClock, NeitherWallClockMatters) {
  source_lead_ns_ = kHourNs;
  for (const std::int64_t wall_error_ns : {std::int64_t{0}, kHourNs, -kHourNs}) {
    sink_->wall_error_ns = wall_error_ns;
    run_feed(kSecondNs, 0);
    run_feed(kSecondNs, 5 * kMillisecondNs);
  }
}

TEST_F(ProbedFeedClock, DriftNeitherAddsNorHidesDelay) {
  for (const std::int64_t drift_ppm : {-199, 199}) {
    start_publisher(FeedClock::kProbed);
    source_drift_ppm_ = drift_ppm;
    run_feed(600 * kSecondNs, kMillisecondNs);
  }
}

TEST_F(ProbedFeedClock, SlowOrMissingRepliesOnlyRaiseTheAge) {
  source_drift_ppm_ = 199;
  run_feed(kSecondNs, 0);
  answer_probe(50 * kMillisecondNs);
  EXPECT_LE(publish_message(0), 2 * kErrorNs);
  sink_->now_ns += 100 * kSecondNs;
  EXPECT_GE(publish_message(5 * kMillisecondNs), 5 * kMillisecondNs);
}

// Its clock must not step, but a reply shows that it has.
TEST_F(ProbedFeedClock, ReplyAfterAStepForwardReplacesTheBound) {
  run_feed(kSecondNs, 0);
  source_lead_ns_ = 10 * kMillisecondNs;
  run_feed(kSecondNs, 30 * kMillisecondNs);
}

TEST_F(ProbedFeedClock, ClockThatStandsStillOrStepsBackHidesNoDelay) {
  run_feed(kSecondNs, 0);
  const std::int64_t stop_ns = sink_->now_ns;
  const std::int64_t feed_time_ns = read_source_clock_ns(stop_ns);
  for (int count = 0; count < 200; ++count) {
    sink_->now_ns += 10 * kMillisecondNs;
    source_lead_ns_ = -std::min(sink_->now_ns - stop_ns, kSecondNs);
    answer_probe(kErrorNs);
    static_cast<void>(
        sink_->admission.admit_message({kSession, next_sequence_++, feed_time_ns, sink_->now_ns}, sink_->now_ns));
    ASSERT_LE(sink_->get_origin_time_ns(), stop_ns);
  }
  run_feed(kSecondNs, 0);
}

TEST_F(ProbedFeedClock, StepForwardHidesNoDelayBeforeTheNextReply) {
  run_feed(kSecondNs, 0);
  source_lead_ns_ = 30 * kMillisecondNs;
  sink_->now_ns += source_lead_ns_;
  const std::int64_t age_ns = publish_message(source_lead_ns_);
  test_support::expect_failure("clock-bound-applied-to-the-past", [&] { EXPECT_GE(age_ns, source_lead_ns_); });
}

TEST_F(ProbedFeedClock, RepeatedReplyAndOtherSessionsKeepTheBound) {
  run_feed(60 * kSecondNs, 0);
  answer_probe(kErrorNs, 50 * kSecondNs);
  for (std::int64_t offset = 1; offset < 10; ++offset) answer_probe(kErrorNs, 0, kSession + offset);
  EXPECT_LE(publish_message(0), 2 * kErrorNs);
  next_sequence_ = 1;
  answer_probe(kErrorNs, 0, kSession + 20);
  answer_probe(kErrorNs, 0, kSession + 21);
  EXPECT_LE(publish_message(0, kSession + 20), 2 * kErrorNs);
}

using DeclaredFeedClock = FeedClockFixture;

TEST_F(DeclaredFeedClock, CommonStepBackHidesNoDelayOfEarlierMessages) {
  start_publisher(FeedClock::kDeclared);
  constexpr std::int64_t kDelayNs = 1020 * kMillisecondNs;
  run_feed(kSecondNs, kDelayNs, 3 * kErrorNs);
  sink_->wall_error_ns = -kSecondNs;
  for (int count = 0; count < 100; ++count) ASSERT_GE(publish_message(kDelayNs), kDelayNs);
  source_lead_ns_ = -kSecondNs;
  sink_->now_ns += 10 * kMillisecondNs;
  run_feed(kSecondNs, 0);
}

// A timely feed and a correction of the publisher's clock alone give the same input.
TEST_F(DeclaredFeedClock, CommonStepBackOfAnHourHidesNoDelayOfAnHour) {
  start_publisher(FeedClock::kDeclared);
  sink_->now_ns += 2 * kHourNs;
  ASSERT_GE(publish_message(kHourNs), kHourNs);
  sink_->wall_error_ns = -kHourNs;
  const std::int64_t age_ns = publish_message(kHourNs);
  test_support::expect_failure("clock-bound-applied-to-the-past", [&] { EXPECT_GE(age_ns, kHourNs); });
}

TEST_F(DeclaredFeedClock, FeedTimeThatWasAheadIsNotFreshOnceTheWallClockReachesIt) {
  start_publisher(FeedClock::kDeclared);
  const std::int64_t feed_time_ns = read_source_clock_ns(sink_->now_ns) + 50 * kMillisecondNs;
  for (int count = 0; count < 10; ++count, sink_->now_ns += 10 * kMillisecondNs) {
    static_cast<void>(
        sink_->admission.admit_message({kSession, next_sequence_++, feed_time_ns, sink_->now_ns}, sink_->now_ns));
    ASSERT_GT(sink_->now_ns - sink_->get_origin_time_ns(), kHourNs);
  }
  run_feed(kSecondNs, 0);
}

TEST_F(DeclaredFeedClock, StepOfTheWallClockMakesNothingFreshAndNeedsNoOperator) {
  start_publisher(FeedClock::kDeclared);
  for (const std::int64_t wall_error_ns : {kHourNs, -kHourNs}) {
    run_feed(kSecondNs, 0);
    sink_->wall_error_ns = wall_error_ns;
    EXPECT_GE(publish_message(0), 10 * kMillisecondNs);
    EXPECT_GE(publish_message(5 * kMillisecondNs), 20 * kMillisecondNs);
    sink_->wall_error_ns = 0;
  }
  run_feed(kSecondNs, 0);
  EXPECT_EQ(get_disagreement_count(), 2U);
}

}  // namespace
}  // namespace furlong
