#include "client/subscriber_fixture.hpp"
#include "support/checking_reader.hpp"
#include "support/expected_failure.hpp"

namespace furlong::test_support {
namespace {

using Recovery = SubscriberFixture;

TEST_F(Recovery, LappedSubscriberGetsExactRangeAndChangedInstruments) {
  subscribe();
  host.publish_quotes(2, 1);
  drain();
  host.publish_quotes(1, 100);
  EXPECT_THAT(drain(), ElementsAre("stale", "gap lapped 5..104", "snapshot 1:104 BAC", "live"));
  host.publish_quotes(0, 1);
  EXPECT_THAT(drain(), ElementsAre("update 105 IBM"));
}

// A program that cancels its orders in on_gap resumes at kLive.
TEST_F(Recovery, GapDirectlyAfterFreshUpdatesIsBetweenStaleAndLive) {
  for (std::uint64_t update_count = 1; update_count < 40; ++update_count) {
    subscribe();
    host.publish_quotes(0, update_count);
    host.publish_elsewhere(make_distinct_quote(1, 1));
    host.install_current_state();
    const std::vector<std::string> events = drain();
    ASSERT_GE(events.size(), 4U);
    EXPECT_THAT(std::span(events).last(4),
                ElementsAre("stale", HasSubstr("gap host_recovery"), HasSubstr("snapshot"), "live"))
        << "update_count=" << update_count;
  }
}

TEST_F(Recovery, LapOfOnlyMessagesWithoutUpdatesIsNoGap) {
  subscribe();
  const auto publish_empty_messages = [&] {
    for (int count = 0; count < 100; ++count) {
      host.get_writer().append_update(make_invalidation(0, 0, 0), test_time_ns);
      host.get_writer().commit();
    }
  };
  publish_empty_messages();
  EXPECT_THAT(drain(), ElementsAre("stale", "snapshot 1:103", "live"));
  host.get_writer().append_update(define_symbol(0, "IBM"), test_time_ns);
  publish_empty_messages();
  EXPECT_THAT(drain_after(kMaxAgeNs / 4), ElementsAre("stale", "gap lapped 104..204", "snapshot 1:204 IBM", "live"));
}

TEST_F(Recovery, LapOfOnlyMessagesWithoutUpdatesIsNoGapForAFilteredSubscriber) {
  subscribe({.symbols = {"IBM"}});
  for (int count = 0; count < 100; ++count) {
    host.get_writer().append_update(make_invalidation(0, 0, 0), test_time_ns);
    host.get_writer().commit();
  }
  const std::vector<std::string> events = drain();
  ASSERT_THAT(events, testing::Contains("live"));
  test_support::expect_failure("empty-messages", [&] {
    EXPECT_THAT(events, testing::Not(testing::Contains(testing::StartsWith("gap lapped"))));
  });
}

TEST_F(Recovery, SubscriberStoppedPastEveryTimeoutRecoversInOnePoll) {
  subscribe();
  test_time_ns += 3600 * kSecondNs;
  host.publish_quotes(1, 100);
  subscriber->poll(log);
  EXPECT_THAT(log.lines, ElementsAre("stale", "gap lapped 4..103", "snapshot 1:103 BAC", "live"));
}

TEST_F(Recovery, SubscriberOneRingBehindLosesNothing) {
  subscribe();
  host.publish_quotes(1, geometry.ring_slots);
  const std::vector<std::string> events = drain();
  EXPECT_EQ(events.size(), geometry.ring_slots);
  EXPECT_EQ(events.front(), "update 4 BAC");
}

// Short lap tags repeat at these distances.
TEST_F(Recovery, FilteredSubscriberDetectsAnyWholeNumberOfLaps) {
  for (const std::uint64_t lap_count : {1, 2, 3, 255, 256, 257, 512}) {
    CheckingReader reader(host, {"IBM"});
    host.publish_heartbeat();
    reader.catch_up(host.get_epoch());
    host.publish_quotes(0, 1);
    host.publish_quotes(1, (lap_count + 1) * geometry.ring_slots - 2);
    reader.catch_up(host.get_epoch());
    EXPECT_EQ(reader.get_violation(), "") << "lap_count=" << lap_count;
    EXPECT_EQ(reader.get_gap_count(GapCause::kLapped), 1U) << "lap_count=" << lap_count;
  }
}

TEST_F(Recovery, FeedGapInsideGapChangesEveryInstrument) {
  subscribe();
  host.publish(make_gap_update(4, 9));
  host.publish_quotes(1, 100);
  EXPECT_THAT(drain(),
              ElementsAre("stale", "gap lapped 4..104", "snapshot 1:104 IBM BAC XOM", "gap feed_gap 4..4", "live"));
  EXPECT_EQ(subscriber->get_fresh_volume(kFirstHandle), std::nullopt);
}

TEST_F(Recovery, RestartAfterACrashKeepsTheTableAndCausesNoGap) {
  subscribe();
  host.append(make_distinct_trade(0, 4));
  host.restart_writer();
  ASSERT_TRUE(host.get_writer().has_table());
  EXPECT_EQ(host.get_writer().get_entry(0).sequence, 4U);
  EXPECT_THAT(drain(), ElementsAre("update 4 IBM"));
}

TEST_F(Recovery, WriterRestartWithoutATableIsStaleUntilItsFirstInstall) {
  host.publish_quotes(0, 1);
  subscribe();
  host.restart_writer_without_table();
  EXPECT_THAT(drain(), ElementsAre("stale"));
  EXPECT_EQ(subscriber->get_fresh_quote(kFirstHandle), std::nullopt);
  EXPECT_THAT(subscriber->describe_staleness(), HasSubstr("snapshot"));
  test_time_ns += kMaxAgeNs;
  host.publish_elsewhere(make_distinct_quote(2, 0));
  host.install_current_state();
  EXPECT_THAT(drain(), ElementsAre("gap host_recovery 5..5", "snapshot 1:5 XOM", "live"));
}

TEST_F(Recovery, SnapshotThatSkipsNoSequenceHasNoGap) {
  subscribe();
  host.restart_writer_without_table();
  host.install_current_state();
  EXPECT_THAT(drain(), ElementsAre("stale", "snapshot 1:3", "live"));
}

TEST_F(Recovery, FindsReplacedSegmentOfAnotherGeometry) {
  subscribe();
  host.replace_segment({.max_instruments = 100, .ring_slots = 16, .max_age_ns = 2 * kMaxAgeNs});
  test_time_ns += 20 * kMillisecondNs;
  host.publish_elsewhere(define_symbol(99, "IPO"));
  host.install_current_state();
  EXPECT_THAT(drain(), ElementsAre("stale", "gap host_recovery 4..4", "snapshot 1:4 IPO", "live"));
  EXPECT_EQ(subscriber->get_max_age_ns(), 2 * kMaxAgeNs);
}

TEST_F(Recovery, WaitsForWipedHostThatIsBehindIt) {
  host.publish_quotes(0, 2);
  subscribe();
  host.replace_segment(geometry);
  host.get_model_writer().install(host.get_epoch(), 4);
  EXPECT_THAT(drain_after(20 * kMillisecondNs), ElementsAre("stale"));
  EXPECT_EQ(subscriber->get_sequence(), 5U);
  test_time_ns += kMillisecondNs;
  host.publish_quotes(1, 1);
  EXPECT_THAT(drain(), ElementsAre("gap host_recovery 6..6", testing::StartsWith("snapshot 1:6"), "live"));
}

TEST_F(Recovery, AcceptsLowerEpochOfWipedHostOnlyAfterHalfASecondAndIfFresh) {
  const EpochModel& lower_epoch = host.get_epoch();
  host.begin_epoch();
  subscribe({.symbols = {"IBM"}});
  host.replace_segment(geometry);
  host.get_model_writer().install(lower_epoch, 3);
  EXPECT_THAT(drain_after(20 * kMillisecondNs), ElementsAre("stale"));
  const auto drain_fresh_segment = [&] {
    host.get_writer().append_heartbeat(test_time_ns + kMaxAgeNs / 2);
    host.get_writer().commit();
    return drain_after(kMaxAgeNs / 2);
  };
  EXPECT_THAT(drain_after(450 * kMillisecondNs), IsEmpty());
  EXPECT_THAT(drain_fresh_segment(), IsEmpty());
  EXPECT_THAT(drain_after(100 * kMillisecondNs), IsEmpty());
  EXPECT_THAT(drain_fresh_segment(), ElementsAre("gap epoch_change 1..", "snapshot 1:3 IBM", "live"));
}

TEST_F(Recovery, ListsAnInstrumentThatTheHostCorrectsAtTheSameSequence) {
  subscribe({.symbols = {"IBM"}});
  const StreamPosition position = host.get_writer().get_state();
  std::vector<InstrumentState> table = host.get_epoch().get_table(position.next_sequence - 1);
  for (InstrumentState& entry : table) ++entry.quote.bid_size;
  host.get_writer().install(position, table, {0, -kNoTimeNs, 0}, 0);
  EXPECT_THAT(drain_after(kMaxAgeNs / 2), testing::Contains("snapshot 1:3 IBM"));
}

TEST_F(Recovery, WaitsForWipedHostWhoseHigherEpochIsAtAnEarlierFeedPosition) {
  subscribe({.symbols = {"IBM"}});
  host.replace_segment(geometry);
  const auto install_higher_epoch = [&](std::uint64_t sequence) {
    const std::vector<InstrumentState> table = host.get_epoch().get_table(sequence);
    const StreamPosition position{.epoch = {2, 0},
                                  .next_sequence = sequence + 1,
                                  .origin_time_ns = test_time_ns + 20 * kMillisecondNs,
                                  .feed_session_id = 1,
                                  .instrument_count = table.size()};
    host.get_writer().install(position, table, {0, -kNoTimeNs, 0}, 0);
    return drain_after(20 * kMillisecondNs);
  };
  EXPECT_THAT(install_higher_epoch(2), ElementsAre("stale"));
  EXPECT_THAT(install_higher_epoch(3), ElementsAre("gap epoch_change 4..", "snapshot 2:3", "live"));
}

TEST_F(Recovery, PollContinuesAfterAnyCallbackThrows) {
  subscribe();
  log.after_event = [](const std::string&) { throw std::runtime_error("from a callback"); };
  const auto drain_despite_exceptions = [&] {
    for (int poll_count = 0; poll_count < 20; ++poll_count) {
      try {
        subscriber->poll(log);
      } catch (const std::runtime_error&) {
        continue;
      }
    }
    return std::exchange(log.lines, {});
  };
  host.publish(make_trade(0, 0, {1, 10}));
  host.publish(make_trade(0, 0, {1, 10}));
  EXPECT_THAT(drain_despite_exceptions(), ElementsAre("update 4 IBM", "update 5 IBM"));
  EXPECT_EQ(subscriber->get_fresh_volume(kFirstHandle), 20U);
  host.publish_quotes(1, 100);
  EXPECT_THAT(drain_despite_exceptions(), ElementsAre("stale", "gap lapped 6..105", "snapshot 1:105 BAC", "live"));
  host.publish(make_gap_update(106, 200));
  host.publish_quotes(1, 1);
  EXPECT_THAT(drain_despite_exceptions(), ElementsAre("gap feed_gap 106..106", "update 107 BAC not_fresh"));
}

TEST_F(Recovery, UpdateIsAppliedOnceWhicheverQueryItsCallbackMakesFirst) {
  subscribe();
  std::uint64_t trade_count = 0;
  const std::vector<std::function<void()>> queries{
      [] {},
      [&] { EXPECT_EQ(subscriber->get_fresh_volume(kFirstHandle), 10 * trade_count); },
      [&] { EXPECT_EQ(subscriber->get_last_state(kFirstHandle).volume, 10 * trade_count); },
      [&] { EXPECT_EQ(subscriber->get_sequence(), 3 + trade_count); },
      [&] { EXPECT_GT(subscriber->get_fresh_until_ns(), test_time_ns); },
      [&] { EXPECT_EQ(subscriber->get_status(), Status::kLive); },
      [&] { EXPECT_THAT(subscriber->describe_staleness(), IsEmpty()); }};
  for (const std::function<void()>& query : queries) {
    log.after_event = [&](const std::string&) {
      ++trade_count;
      query();
    };
    subscriber->wait(0);
    test_time_ns += 2 * kMaxAgeNs;  // Only the new trades make the subscriber fresh.
    for (int index = 0; index < 12; ++index) host.publish(make_trade(0, 0, {1, 10}));
    EXPECT_THAT(drain(), testing::SizeIs(12));
    EXPECT_EQ(subscriber->get_fresh_volume(kFirstHandle), 10 * trade_count);
  }
}

// The ring is large enough that lateness, not lapping, decides.
class Lateness : public SubscriberFixture {
 protected:
  Lateness() : SubscriberFixture(1U << 15U) {}

  void publish_over(std::uint64_t update_count, std::int64_t duration_ns) {
    for (std::uint64_t index = 0; index < update_count; ++index) {
      test_time_ns += duration_ns / static_cast<std::int64_t>(update_count);
      host.publish_quotes(0, 1);
    }
  }
};

TEST_F(Lateness, SubscriberBeyondItsExplicitMaxLagTakesSnapshot) {
  subscribe({.max_lag_ns = 50 * kMillisecondNs});
  publish_over(20'000, 100 * kMillisecondNs);
  EXPECT_THAT(drain(), ElementsAre("stale", "gap late 4..20003", "snapshot 1:20003 IBM", "live"));
}

TEST_F(Lateness, DescheduledSubscriberReplaysByDefault) {
  subscribe();
  publish_over(20'000, 400 * kMillisecondNs);
  EXPECT_THAT(drain(), testing::SizeIs(20'002));
  publish_over(20'000, 600 * kMillisecondNs);
  EXPECT_THAT(drain(), ElementsAre("stale", "gap late 20004..40003", "snapshot 1:40003 IBM", "live"));
}

TEST_F(Lateness, DescheduledSubscriberThatOnlyKeepsPaceTakesSnapshotAfterMaxLag) {
  subscribe();
  publish_over(20'000, 400 * kMillisecondNs);
  const std::int64_t start_ns = test_time_ns;
  std::int64_t gap_time_ns = 0;
  log.after_event = [&](const std::string& line) {
    if (line.starts_with("gap late")) gap_time_ns = test_time_ns;
    publish_over(1, 20 * kMicrosecondNs);
  };
  for (int poll_count = 0; poll_count < 1000 && gap_time_ns == 0; ++poll_count) subscriber->poll(log);
  EXPECT_GT(gap_time_ns - start_ns, 45 * kMillisecondNs);
  EXPECT_LT(gap_time_ns - start_ns, 55 * kMillisecondNs);
}

TEST_F(Lateness, BacklogThatIsWrittenAtOnceIsReplayed) {
  subscribe();
  const std::int64_t stall_start_ns = test_time_ns;
  ASSERT_THAT(drain_after(100 * kMillisecondNs), ElementsAre("stale"));
  test_time_ns = stall_start_ns;  // The origin times of a takeover's backlog.
  publish_over(20'000, 100 * kMillisecondNs);
  EXPECT_THAT(drain(), testing::SizeIs(20'001));
}

TEST_F(Lateness, SubscriberWithinMaxLagReplays) {
  subscribe({.max_lag_ns = 200 * kMillisecondNs});
  publish_over(20'000, 100 * kMillisecondNs);
  EXPECT_THAT(drain(), testing::SizeIs(20'002));
}

TEST_F(Lateness, PollsOfBacklogAreLongOnlyWhileCallbacksAreFast) {
  subscribe();
  publish_over(20'000, 0);
  log.subscriber = &*subscriber;
  const auto get_max_poll_size = [&] {
    std::size_t max_size = 0;
    for (int poll_count = 0; poll_count < 30; ++poll_count) max_size = std::max(max_size, subscriber->poll(log));
    return max_size;
  };
  EXPECT_EQ(get_max_poll_size(), 256U);
  log.after_event = [](const std::string&) { test_time_ns += kMicrosecondNs; };
  subscriber->poll(log);
  EXPECT_EQ(get_max_poll_size(), 64U);
}

TEST_F(Lateness, BarelyFreshSubscriberWithBacklogIsLiveAfterFourTimesMaxAge) {
  subscribe();
  ASSERT_THAT(drain_after(2 * kMaxAgeNs), ElementsAre("stale"));
  const std::int64_t stale_time_ns = test_time_ns;
  // Each poll reads the updates of the round before the last, which are then 0.8 max_age old.
  const auto publish_round = [&] {
    host.publish_quotes(0, detail::PollBatch::kMaxUpdateCount);
    test_time_ns += kMaxAgeNs * 2 / 5;
  };
  publish_round();
  while (!std::ranges::count(log.lines, "live") && test_time_ns < stale_time_ns + 2 * kSecondNs) {
    log.lines.clear();
    publish_round();
    subscriber->poll(log);
  }
  EXPECT_GT(test_time_ns - stale_time_ns, 4 * kMaxAgeNs);
  EXPECT_LE(test_time_ns - stale_time_ns, 6 * kMaxAgeNs);
}

TEST_F(Lateness, ShortBacklogIsReplayedHoweverOld) {
  subscribe();
  publish_over(3, 30 * kSecondNs);
  EXPECT_THAT(drain(),
              ElementsAre("stale", "update 4 IBM not_fresh", "update 5 IBM not_fresh", "update 6 IBM", "live"));
}

TEST_F(Lateness, RecorderReplaysUntilLapped) {
  subscribe({.replay_until_lapped = true});
  publish_over(20'000, 10 * kSecondNs);
  EXPECT_THAT(drain(), testing::SizeIs(20'002));
  publish_over(40'000, kSecondNs);
  EXPECT_THAT(drain(), ElementsAre("stale", "gap lapped 20004..60003", "snapshot 1:60003 IBM", "live"));
}

TEST_F(Lateness, SnapshotThatTakesLongerThanMaxLagIsFollowedByReplay) {
  subscribe({.max_lag_ns = 50 * kMillisecondNs});
  publish_over(20'000, 100 * kMillisecondNs);
  log.after_event = [&](const std::string& line) {
    if (line.starts_with("snapshot")) publish_over(20'000, 300 * kMillisecondNs);
  };
  for (int poll_count = 0; poll_count < 1000 && subscriber->get_sequence() < 40'003; ++poll_count) {
    subscriber->poll(log);
  }
  EXPECT_THAT(log.lines, testing::Contains(testing::StartsWith("snapshot")).Times(1));
  EXPECT_THAT(log.lines, testing::IsSupersetOf({"update 20004 IBM not_fresh", "live", "update 40003 IBM"}));
}

TEST_F(Lateness, PermanentlySlowSubscriberGetsRepeatedSnapshots) {
  subscribe();
  publish_over(1, 0);
  std::uint64_t snapshot_count = 0;
  std::int64_t max_lag_ns = 0;
  // The feed sends five updates during each callback.
  log.after_event = [&](const std::string& line) {
    snapshot_count += line.starts_with("snapshot");
    const std::int64_t origin_time_ns = host.get_epoch().get_event(subscriber->get_sequence()).origin_time_ns;
    max_lag_ns = std::max(max_lag_ns, test_time_ns - origin_time_ns);
    publish_over(5, 200 * kMicrosecondNs);
  };
  for (const std::int64_t end_ns = test_time_ns + 3 * kSecondNs; test_time_ns < end_ns; test_time_ns += 1000) {
    subscriber->poll(log);
  }
  EXPECT_GE(snapshot_count, 10U);
  EXPECT_LT(max_lag_ns, 200 * kMillisecondNs);
  EXPECT_THAT(log.lines, testing::Not(testing::Contains("blind")));
}

}  // namespace
}  // namespace furlong::test_support
