// A late message is never fresh, whatever the clocks of its source and of its publisher have done.

#include "feed/linked_admission_fixture.hpp"
#include "support/expected_failure.hpp"

namespace furlong {
namespace {

constexpr std::int64_t kHourNs = 3600 * kSecondNs;

class FeedClock : public LinkedAdmissionFixture {
 protected:
  FeedClock() {
    sink_.clocks.get_wall_time_ns = [this] { return get_true_time_ns() + wall_error_ns_; };
  }

  // The publisher's oscillator is slow by drift_ppm_.
  [[nodiscard]] std::int64_t get_true_time_ns() const {
    return CheckingFeedSink::kWallOffsetNs + now_ns_ + now_ns_ / kMillisecondNs * drift_ppm_;
  }
  // Returns the message's age at its arrival.
  std::int64_t admit_timed_message(std::int64_t feed_time_ns) {
    const Updates updates{make_bid(100)};
    EXPECT_EQ(admission_.admit_message({session_start_ns_, ++sequence_, feed_time_ns, now_ns_, updates}, now_ns_),
              kAccepted);
    return now_ns_ - sink_.get_origin_time_ns();
  }
  // Admits a message every 20 ms, and returns the fraction of them that are fresh.
  double measure_fresh_fraction(std::int64_t duration_ns) {
    const std::int64_t message_count = duration_ns / (20 * kMillisecondNs);
    double fresh_count = 0;
    for (std::int64_t index = 0; index < message_count; ++index) {
      now_ns_ += 20 * kMillisecondNs;
      // The reply shares the feed's delay. During a standstill, it has the last feed time.
      if (answers_probes_) {
        const std::int64_t source_time_ns =
            std::max(feed_time_ns_, get_true_time_ns() + source_error_ns_ - feed_delay_ns_);
        admission_.add_clock_sample({session_start_ns_, now_ns_ - feed_delay_ns_, source_time_ns});
      }
      feed_time_ns_ = std::max(feed_time_ns_, get_true_time_ns() + source_error_ns_ - feed_delay_ns_);
      if (admit_timed_message(feed_time_ns_) <= sink_.config.max_age_ns) ++fresh_count;
    }
    return fresh_count / static_cast<double>(message_count);
  }
  void expect_stale_only_while_delayed(std::int64_t delay_ns, std::int64_t duration_ns) {
    feed_delay_ns_ = delay_ns;
    EXPECT_EQ(measure_fresh_fraction(duration_ns), 0);
    feed_delay_ns_ = 0;
    EXPECT_EQ(measure_fresh_fraction(kSecondNs), 1);
  }

  std::int64_t wall_error_ns_ = 0;
  std::int64_t source_error_ns_ = 0;
  std::int64_t drift_ppm_ = 0;
  std::int64_t feed_time_ns_ = 0;
  std::uint64_t sequence_ = 0;
  bool answers_probes_ = false;
};

TEST_F(FeedClock, SessionThatArrivedBeforeAResetHasStartedBeforeIt) {
  const std::int64_t arrival_ns = now_ns_;
  const std::int64_t feed_time_ns = get_true_time_ns();
  now_ns_ += kSecondNs;
  const Updates updates{make_bid(100)};
  ASSERT_EQ(admission_.admit_message({session_start_ns_, 1, feed_time_ns, arrival_ns, updates}, now_ns_), kAccepted);
  EXPECT_TRUE(admission_.has_started_before(to_epoch_time_ms(feed_time_ns) + 500, now_ns_));
  EXPECT_FALSE(admission_.has_started_before(to_epoch_time_ms(feed_time_ns) - 500, now_ns_));
}

TEST_F(FeedClock, LastingDelayStaysStale) {
  ASSERT_EQ(measure_fresh_fraction(kSecondNs), 1);
  expect_stale_only_while_delayed(170 * kMillisecondNs, kHourNs);
}

TEST_F(FeedClock, LastingDelayOfASourceThatIsAheadStaysStale) {
  source_error_ns_ = 500 * kMillisecondNs;
  ASSERT_EQ(measure_fresh_fraction(kSecondNs), 1);
  expect_stale_only_while_delayed(500 * kMillisecondNs, kHourNs);
}

TEST_F(FeedClock, QuietPeriodHidesNoDelay) {
  drift_ppm_ = 90;
  ASSERT_EQ(measure_fresh_fraction(kSecondNs), 1);
  now_ns_ += 10 * kHourNs;
  expect_stale_only_while_delayed(170 * kMillisecondNs, kSecondNs);
}

TEST_F(FeedClock, StepOfTheWallClockNeitherAddsNorHidesDelay) {
  drift_ppm_ = -90;
  ASSERT_EQ(measure_fresh_fraction(kSecondNs), 1);
  for (const std::int64_t error_ns : {kHourNs, -kHourNs, 0L, 150 * kMillisecondNs, 0L}) {
    wall_error_ns_ = error_ns;
    EXPECT_EQ(measure_fresh_fraction(kHourNs / 2), 1) << "error_ns=" << error_ns;
    expect_stale_only_while_delayed(170 * kMillisecondNs, kHourNs / 2);
  }
}

TEST_F(FeedClock, CorrectionOfAWallClockThatWasAheadEndsTheStaleness) {
  wall_error_ns_ = kSecondNs;
  EXPECT_EQ(measure_fresh_fraction(kSecondNs), 0);
  wall_error_ns_ = 0;
  EXPECT_EQ(measure_fresh_fraction(kSecondNs), 1);
}

TEST_F(FeedClock, SlewOfAWallClockThatWasBehindAddsNoDelay) {
  for (const std::int64_t slew_ppm : {500, 83'333}) {
    for (wall_error_ns_ = -kSecondNs / 2; wall_error_ns_ < 0; wall_error_ns_ += 20 * slew_ppm) {
      ASSERT_EQ(measure_fresh_fraction(20 * kMillisecondNs), 1) << "slew_ppm=" << slew_ppm;
    }
  }
}

TEST_F(FeedClock, BacklogOfEqualFeedTimesIsNoStepOfTheSourceClock) {
  source_error_ns_ = 90 * kMillisecondNs;
  ASSERT_EQ(measure_fresh_fraction(kSecondNs), 1);
  now_ns_ += 90 * kMillisecondNs;
  for (int count = 0; count < 8; ++count) EXPECT_GT(admit_timed_message(feed_time_ns_), 80 * kMillisecondNs);
  expect_stale_only_while_delayed(90 * kMillisecondNs, kSecondNs);
}

TEST_F(FeedClock, ResetOfTheFeedHidesNoDelay) {
  source_error_ns_ = 500 * kMillisecondNs;
  ASSERT_EQ(measure_fresh_fraction(kSecondNs), 1);
  admission_.set_reset_time(1);
  admission_.reset(now_ns_);
  admission_.set_reset_time(2);
  admission_.reset(now_ns_);
  expect_stale_only_while_delayed(500 * kMillisecondNs, 10 * kSecondNs);
}

TEST_F(FeedClock, SlowerLinesCopyOfAHeartbeatDoesNotMakeTheFeedLate) {
  ASSERT_EQ(measure_fresh_fraction(kSecondNs), 1);
  now_ns_ += kSecondNs;
  EXPECT_EQ(admit_heartbeat(sequence_ + 1), kAccepted);
  feed_delay_ns_ = 300 * kMillisecondNs;
  EXPECT_EQ(admit_heartbeat(sequence_ + 1), kAccepted);
  EXPECT_EQ(admission_.get_excess_delay_ns(), 0);
}

TEST_F(FeedClock, ResetUndoesAFutureFeedTimeThatNothingConfirmed) {
  ASSERT_EQ(measure_fresh_fraction(kSecondNs), 1);
  admit_timed_message(get_true_time_ns() + kHourNs);
  for (int count = 0; count < 3; ++count) EXPECT_EQ(admit_heartbeat(sequence_ + 1), kAccepted);
  admission_.reset(now_ns_);
  EXPECT_GT(measure_fresh_fraction(kSecondNs), 0.8);
}

TEST_F(FeedClock, SuccessorIgnoresAStepOfTheWallClockAsItsPredecessorDid) {
  ASSERT_EQ(measure_fresh_fraction(kSecondNs), 1);
  wall_error_ns_ = 300 * kMillisecondNs;
  ASSERT_EQ(measure_fresh_fraction(kSecondNs), 1);
  FeedDelay successor(sink_.config, sink_.clocks);
  successor.add_mark(admission_.make_mark());
  EXPECT_EQ(successor.measure_excess_ns(feed_time_ns_, now_ns_), 0);
  now_ns_ += kHourNs;
  EXPECT_GT(successor.measure_excess_ns(get_true_time_ns() - 170 * kMillisecondNs, now_ns_), 60 * kMillisecondNs);
}

TEST_F(FeedClock, MarksReferenceStaysExactWhileHeartbeatsHaveNoTime) {
  ASSERT_EQ(measure_fresh_fraction(kSecondNs), 1);
  wall_error_ns_ = 300 * kMillisecondNs;
  for (int count = 0; count < 3600; ++count) {
    now_ns_ += kSecondNs;
    ASSERT_EQ(admission_.admit_heartbeat({session_start_ns_, sequence_ + 1, kNoFeedTime, now_ns_}, now_ns_), kAccepted);
  }
  FeedDelay successor(sink_.config, sink_.clocks);
  successor.add_mark(admission_.make_mark());
  EXPECT_GT(successor.measure_excess_ns(get_true_time_ns() - 170 * kMillisecondNs, now_ns_), 60 * kMillisecondNs);
  EXPECT_EQ(successor.measure_excess_ns(get_true_time_ns(), now_ns_), 0);
}

TEST_F(FeedClock, SourceThatIsFarAheadIsReported) {
  ASSERT_EQ(measure_fresh_fraction(kSecondNs), 1);
  EXPECT_EQ((*sink_.counters)[Counter::kFeedClockDisagreements].get(), 0U);
  source_error_ns_ = kHourNs;
  ASSERT_EQ(measure_fresh_fraction(kSecondNs), 1);
  EXPECT_EQ((*sink_.counters)[Counter::kFeedClockDisagreements].get(), 1U);
}

TEST_F(FeedClock, ClockResetOutranksOneOfAnEarlierEpochThatItsHostMissed) {
  sink_.stream.feed_session_id = session_start_ns_;
  sink_.stream.epoch.counter = to_epoch_time_ms(get_true_time_ns());
  ASSERT_EQ(measure_fresh_fraction(kSecondNs), 1);
  admission_.forget_best_delay();
  CheckingFeedSink successor(1);
  successor.stream.epoch.counter = to_epoch_time_ms(get_true_time_ns());
  ASSERT_EQ(successor.admission.admit_heartbeat({session_start_ns_, 1, kNoFeedTime, kSecondNs}, kSecondNs), kAccepted);
  successor.admission.forget_best_delay();
  EXPECT_GT(successor.admission.make_mark().step_count, admission_.make_mark().step_count);
}

class ProbedFeedClock : public FeedClock {
 protected:
  ProbedFeedClock() { answers_probes_ = true; }
};

TEST_F(ProbedFeedClock, WrongWallClockNeitherAddsNorHidesDelay) {
  wall_error_ns_ = kHourNs;
  EXPECT_GT(measure_fresh_fraction(kSecondNs), 0.9);
  expect_stale_only_while_delayed(170 * kMillisecondNs, kHourNs);
  wall_error_ns_ = 0;
  EXPECT_EQ(measure_fresh_fraction(kSecondNs), 1);
}

TEST_F(ProbedFeedClock, DriftOfTheSourceNeitherAddsNorHidesDelay) {
  for (int count = 0; count < 3600; ++count, source_error_ns_ -= 150 * kMicrosecondNs)
    ASSERT_EQ(measure_fresh_fraction(kSecondNs), 1) << "count=" << count;
  expect_stale_only_while_delayed(170 * kMillisecondNs, kHourNs);
}

TEST_F(ProbedFeedClock, DelayThatGrowsAsSlowlyAsDriftIsLate) {
  for (int count = 0; count < 1000; ++count, feed_delay_ns_ += 150 * kMicrosecondNs) measure_fresh_fraction(kSecondNs);
  expect_stale_only_while_delayed(feed_delay_ns_, kSecondNs);
}

TEST_F(ProbedFeedClock, StepBackOfTheSourceClockNeedsNoOperator) {
  for (const std::int64_t error_ns : {80 * kMillisecondNs, -10 * kMillisecondNs, -500 * kMillisecondNs}) {
    source_error_ns_ = error_ns;
    measure_fresh_fraction(kSecondNs);
    EXPECT_EQ(measure_fresh_fraction(kSecondNs), 1) << "error_ns=" << error_ns;
    expect_stale_only_while_delayed(20 * kMillisecondNs, kSecondNs);
  }
}

TEST_F(ProbedFeedClock, OneResetEndsAConflictAndAStepBackOfTheSourceClock) {
  source_error_ns_ = 150 * kMillisecondNs;
  ASSERT_EQ(measure_fresh_fraction(kSecondNs), 1);
  now_ns_ += kSecondNs;
  source_error_ns_ = 0;
  ASSERT_EQ(admit_message(1, make_opening(100)), kFeedConflict);
  admission_.reset(now_ns_);
  sequence_ = 1;
  EXPECT_GT(measure_fresh_fraction(kSecondNs), 0.8);
  expect_stale_only_while_delayed(20 * kMillisecondNs, kSecondNs);
}

TEST_F(FeedClock, ClockResetOutlastsATakeoverBeforeTheNextMessage) {
  source_error_ns_ = 80 * kMillisecondNs;
  ASSERT_EQ(measure_fresh_fraction(kSecondNs), 1);
  source_error_ns_ = 0;
  measure_fresh_fraction(kSecondNs);
  FeedDelay successor(sink_.config, sink_.clocks);
  successor.add_mark(admission_.make_mark());
  admission_.forget_best_delay();
  successor.add_mark(admission_.make_mark());
  // On a copy, because a measurement can change the best delay.
  EXPECT_EQ(FeedDelay(successor).measure_excess_ns(get_true_time_ns(), now_ns_), 0);
  EXPECT_GT(successor.measure_excess_ns(get_true_time_ns() - 50 * kMillisecondNs, now_ns_), 40 * kMillisecondNs);
  EXPECT_EQ(successor.measure_excess_ns(get_true_time_ns(), now_ns_), 0);
}

TEST_F(FeedClock, NextMessageAfterAClockResetReplacesTheStandbysBestDelay) {
  source_error_ns_ = 80 * kMillisecondNs;
  ASSERT_EQ(measure_fresh_fraction(kSecondNs), 1);
  source_error_ns_ = 0;
  now_ns_ += kSecondNs;  // No message has shown the step.
  admission_.forget_best_delay();
  FeedDelay standby(sink_.config, sink_.clocks);
  standby.add_mark(admission_.make_mark());
  ASSERT_EQ(measure_fresh_fraction(20 * kMillisecondNs), 1);
  standby.add_mark(admission_.make_mark());
  EXPECT_GT(standby.measure_excess_ns(get_true_time_ns() - 50 * kMillisecondNs, now_ns_), 40 * kMillisecondNs);
  EXPECT_EQ(standby.measure_excess_ns(get_true_time_ns(), now_ns_), 0);
}

TEST_F(FeedClock, ClockResetInAQuietMarketOutlastsARestart) {
  source_error_ns_ = 80 * kMillisecondNs;
  ASSERT_EQ(measure_fresh_fraction(kSecondNs), 1);
  source_error_ns_ = 0;
  now_ns_ += kSecondNs;  // No message has shown the step.
  admission_.forget_best_delay();
  FeedDelay restarted(sink_.config, sink_.clocks);
  restarted.add_mark(admission_.make_mark());
  test_support::expect_failure("lost-clock-reset",
                               [&] { EXPECT_EQ(restarted.measure_excess_ns(get_true_time_ns(), now_ns_), 0); });
}

TEST_F(FeedClock, DelayWithinTheToleranceOfASourceWithoutProbesStaysStale) {
  ASSERT_EQ(measure_fresh_fraction(kSecondNs), 1);
  feed_delay_ns_ = 50 * kMillisecondNs;
  test_support::expect_failure("unprobed-feed-delay", [&] { EXPECT_EQ(measure_fresh_fraction(kHourNs / 6), 0); });
}

TEST_F(FeedClock, LeadOfASourceWithoutProbesHidesNoInitialDelay) {
  source_error_ns_ = 90 * kMillisecondNs;
  feed_delay_ns_ = 170 * kMillisecondNs;
  test_support::expect_failure("unprobed-feed-delay", [&] { EXPECT_EQ(measure_fresh_fraction(kSecondNs), 0); });
}

TEST_F(FeedClock, BacklogFromBeforeTheSessionStartIsLate) {
  CheckingFeedSink sink(8, true);
  const std::int64_t start_ns = sink.clocks.get_wall_time_ns();
  const Updates updates{make_bid(100)};
  const auto measure_age_ns = [&](std::int64_t delay_ns) {
    const std::int64_t feed_time_ns = sink.clocks.get_wall_time_ns() - delay_ns;
    EXPECT_EQ(sink.admission.admit_batch({start_ns, ++sequence_, feed_time_ns, sink.now_ns, updates}, sink.now_ns),
              kAccepted);
    return sink.now_ns - sink.get_origin_time_ns();
  };
  for (int count = 0; count < 20; ++count, sink.now_ns += 10 * kMillisecondNs)
    EXPECT_GT(measure_age_ns(90 * kMillisecondNs), 80 * kMillisecondNs) << "count=" << count;
  EXPECT_EQ(measure_age_ns(0), 0);
}

TEST_F(FeedClock, ReplyToAProbeFromBeforeTheSessionMeasuresNoRoundTrip) {
  now_ns_ += kHourNs;
  ASSERT_EQ(measure_fresh_fraction(100 * kMillisecondNs), 1);
  admission_.add_clock_sample({session_start_ns_, now_ns_ - kHourNs, get_true_time_ns()});
  EXPECT_EQ(measure_fresh_fraction(kSecondNs), 1);
}

TEST_F(FeedClock, ForgettingTheBestDelayEndsTheStalenessOfACorrection) {
  source_error_ns_ = 500 * kMillisecondNs;
  ASSERT_EQ(measure_fresh_fraction(kSecondNs), 1);
  source_error_ns_ = 0;
  measure_fresh_fraction(kSecondNs);
  admission_.forget_best_delay();
  EXPECT_EQ(measure_fresh_fraction(kSecondNs), 1);
  expect_stale_only_while_delayed(10 * kMillisecondNs, kSecondNs);
}

TEST_F(FeedClock, StepBackOfTheSourceClockNeedsNoOperator) {
  source_error_ns_ = 80 * kMillisecondNs;
  ASSERT_EQ(measure_fresh_fraction(kSecondNs), 1);
  source_error_ns_ = -10 * kMillisecondNs;
  test_support::expect_failure("source-clock-correction",
                               [&] { EXPECT_GT(measure_fresh_fraction(2 * kSecondNs), 0.5); });
}

TEST_F(FeedClock, DriftOfASourceWithoutProbesNeedsNoOperator) {
  for (int count = 0; count < 1000; ++count, source_error_ns_ -= 150 * kMicrosecondNs)
    measure_fresh_fraction(kSecondNs);
  test_support::expect_failure("unsynchronized-feed-clock", [&] { EXPECT_EQ(measure_fresh_fraction(kSecondNs), 1); });
}

TEST_F(FeedClock, SlewBackOfTheSourceClockNeedsNoOperator) {
  for (source_error_ns_ = 80 * kMillisecondNs; source_error_ns_ > 0; source_error_ns_ -= kMillisecondNs) {
    measure_fresh_fraction(20 * kMillisecondNs);
  }
  test_support::expect_failure("source-clock-correction",
                               [&] { EXPECT_GT(measure_fresh_fraction(2 * kSecondNs), 0.5); });
}

}  // namespace
}  // namespace furlong
