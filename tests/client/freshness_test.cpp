#include "client/subscriber_fixture.hpp"

namespace furlong::test_support {
namespace {

using Freshness = SubscriberFixture;

TEST_F(Freshness, QueryChecksClockWithoutPoll) {
  subscribe();
  host.publish_quotes(0, 1);
  drain();
  test_time_ns += kMaxAgeNs * 99 / 100;
  EXPECT_TRUE(subscriber->get_fresh_quote(kFirstHandle));
  test_time_ns += kMaxAgeNs / 100 + 1;
  EXPECT_FALSE(subscriber->get_fresh_quote(kFirstHandle));
  EXPECT_EQ(subscriber->get_status(), Status::kStale);
  EXPECT_EQ(subscriber->get_last_state(kFirstHandle).sequence, 4U);
}

TEST_F(Freshness, HeartbeatsAndOtherInstrumentsKeepDormantInstrumentFresh) {
  host.publish_quotes(0, 1);
  subscribe({.symbols = {"IBM"}});
  for (int round = 0; round < 20; ++round, test_time_ns += kMaxAgeNs / 2) {
    if (round < 10) {
      host.publish_heartbeat();
    } else {
      host.publish_quotes(1, 1);
    }
    EXPECT_THAT(drain(), IsEmpty());
    EXPECT_TRUE(subscriber->get_fresh_quote(kFirstHandle));
  }
}

TEST_F(Freshness, OwnMaxAgeOverridesStream) {
  subscribe({.max_age_ns = kSecondNs});
  EXPECT_THAT(drain_after(kSecondNs / 2), IsEmpty());
  EXPECT_THAT(drain_after(kSecondNs / 2), ElementsAre("stale"));
}

TEST_F(Freshness, StaleComesBeforeLateUpdatesAndLiveAfterThem) {
  subscribe();
  host.publish_quotes(0, 1);
  test_time_ns += 2 * kMaxAgeNs;
  host.publish_quotes(1, 1);
  EXPECT_THAT(drain(), ElementsAre("stale", "update 4 IBM not_fresh", "update 5 BAC", "live"));
}

TEST_F(Freshness, RecordThatIsWrittenJustTooLateIsNotTheFaultOfAnIdleSubscriber) {
  subscribe();
  host.publish_heartbeat();
  host.publish_elsewhere(make_distinct_quote(0, 1));
  for (int poll_count = 0; poll_count < 9; ++poll_count) ASSERT_THAT(drain_after(kMaxAgeNs / 10), IsEmpty());
  test_time_ns += kMaxAgeNs / 5;
  host.publish_heartbeat();
  std::string description;
  log.after_event = [&](const std::string& line) {
    if (line == "stale") description = subscriber->describe_staleness();
  };
  EXPECT_THAT(drain(), ElementsAre("stale", "update 4 IBM not_fresh", "live"));
  EXPECT_THAT(description, HasSubstr("reason=no_data"));
}

class FreshnessWithLongRing : public SubscriberFixture {
 protected:
  FreshnessWithLongRing() : SubscriberFixture(4096) {}
};

TEST_F(FreshnessWithLongRing, SlowStatusCallbackDoesNotFlapWhileCatchingUp) {
  subscribe();
  for (int count = 0; count < 2000; ++count, test_time_ns += kMaxAgeNs / 1000) host.publish_quotes(0, 1);
  std::vector<std::string> statuses;
  log.after_event = [&](const std::string& line) {
    if (line.starts_with("update")) return;
    statuses.push_back(line);
    test_time_ns += kMaxAgeNs / 10;  // More than one poll gains.
  };
  drain();
  EXPECT_THAT(statuses, ElementsAre("stale", "live"));
}

TEST_F(FreshnessWithLongRing, SubscriberThatOnlyKeepsPaceTakesSnapshot) {
  constexpr std::int64_t kUpdateIntervalNs = 10 * kMicrosecondNs;
  subscribe();
  for (int count = 0; count < 1000; ++count, test_time_ns += kUpdateIntervalNs) host.publish_quotes(0, 1);
  log.after_event = [&](const std::string&) {
    test_time_ns += kUpdateIntervalNs;
    host.publish_quotes(0, 1);
  };
  const auto poll_for = [&](std::int64_t duration_ns) {
    for (const std::int64_t end_ns = test_time_ns + duration_ns; test_time_ns < end_ns; ++test_time_ns) {
      subscriber->poll(log);
    }
  };
  poll_for(150 * kMillisecondNs);
  EXPECT_EQ(subscriber->get_status(), Status::kStale);
  poll_for(100 * kMillisecondNs);
  EXPECT_EQ(subscriber->get_status(), Status::kLive);
}

TEST_F(Freshness, SlowCallbackMakesLaterUpdatesAndQueriesStale) {
  subscribe();
  host.publish_quotes(0, 3);
  std::vector<bool> answers;
  log.after_event = [&](const std::string& line) {
    if (!line.starts_with("update")) return;
    test_time_ns += kMaxAgeNs * 6 / 10;
    answers.push_back(subscriber->get_fresh_quote(kFirstHandle).has_value());
  };
  std::vector<std::string> events = drain();
  EXPECT_EQ(std::erase(events, "stale"), 1U);
  EXPECT_THAT(events, ElementsAre("update 4 IBM", "update 5 IBM", "update 6 IBM not_fresh"));
  EXPECT_THAT(answers, ElementsAre(true, false, false));
}

TEST_F(Freshness, CallbackDoesNotBorrowFreshnessFromLaterUpdates) {
  subscribe();
  host.publish_quotes(0, 1);
  test_time_ns += 2 * kMaxAgeNs;
  host.publish_quotes(0, 1);
  std::vector<bool> answers;
  log.after_event = [&](const std::string&) {
    answers.push_back(subscriber->get_fresh_quote(kFirstHandle).has_value());
  };
  EXPECT_THAT(drain(), ElementsAre("stale", "update 4 IBM not_fresh", "update 5 IBM", "live"));
  EXPECT_THAT(answers, ElementsAre(false, false, true, true));
}

TEST_F(Freshness, ReportsBlindByOneSecondAndLeavesItByItself) {
  subscribe();
  const std::int64_t last_origin_ns = host.get_writer().get_state().origin_time_ns;
  std::vector<std::string> events;
  while (test_time_ns < last_origin_ns + 900 * kMillisecondNs) {
    std::ranges::copy(drain_after(5 * kMillisecondNs), std::back_inserter(events));
  }
  EXPECT_THAT(events, ElementsAre("stale"));
  EXPECT_THAT(subscriber->describe_staleness(), HasSubstr("max_age_ns=1000000"));
  test_time_ns = last_origin_ns + kSecondNs;
  EXPECT_THAT(drain(), ElementsAre("blind"));
  host.publish_heartbeat();
  EXPECT_THAT(drain(), ElementsAre("live"));
  EXPECT_EQ(subscriber->describe_staleness(), "");
  EXPECT_THAT(drain_after(2 * kMaxAgeNs), ElementsAre("stale")) << "the blind timeout starts again";
}

TEST_F(Freshness, HostLossIsStaleOnlyAfterMaxAgeAndIsNamedAsTheCause) {
  subscribe();
  host.get_writer().set_flags(kInLossFlag);
  host.publish_quotes(0, 1);
  EXPECT_THAT(drain(), ElementsAre("update 4 IBM"));
  EXPECT_THAT(drain_after(kMaxAgeNs / 2), ElementsAre());
  EXPECT_THAT(drain_after(kMaxAgeNs / 2 + 1), ElementsAre("stale"));
  EXPECT_THAT(subscriber->describe_staleness(), HasSubstr("lost updates"));
  host.publish_heartbeat();
  EXPECT_THAT(drain(), ElementsAre("live"));
}

TEST_F(Freshness, UsesHostClockBoundAndIsStaleWithoutOne) {
  subscribe();
  host.get_writer().set_clock_bound({});
  host.publish_heartbeat();
  EXPECT_THAT(drain(), ElementsAre("stale"));
  EXPECT_THAT(subscriber->describe_staleness(), HasSubstr("clock"));
  host.get_writer().set_clock_bound({-kMaxAgeNs / 2, test_time_ns + kSecondNs, test_time_ns});
  host.publish_heartbeat();
  EXPECT_THAT(drain(), ElementsAre("live"));
  EXPECT_THAT(drain_after(kMaxAgeNs / 2 + 1), ElementsAre("stale"));
}

class Waiting : public SubscriberFixture, public testing::WithParamInterface<WaitStrategy> {
 protected:
  static constexpr std::int64_t kTickNs = 10 * kMicrosecondNs;

  // The clock runs whenever the subscriber reads it.
  static std::int64_t get_ticking_time_ns() noexcept { return test_time_ns += kTickNs; }

  Waiting() {
    subscriber.emplace(SubscriberOptions{.stream = "test",
                                         .max_age_ns = 5 * kMillisecondNs,
                                         .wait_strategy = GetParam(),
                                         .sleep_interval_ns = 1,
                                         .clock = &get_ticking_time_ns},
                       host.make_provider());
    drain();
  }

  std::int64_t measure_wait_ns(std::int64_t timeout_ns) {
    const std::int64_t start_ns = test_time_ns;
    subscriber->wait(timeout_ns);
    return test_time_ns - start_ns;
  }
};

TEST_P(Waiting, ReturnsAtTimeoutWithoutWork) {
  const std::int64_t duration_ns = measure_wait_ns(kMillisecondNs);
  EXPECT_GE(duration_ns, kMillisecondNs);
  EXPECT_LT(duration_ns, kMillisecondNs + 10 * kTickNs);
  EXPECT_LT(measure_wait_ns(-1), 10 * kTickNs);
}

TEST_P(Waiting, DeliversASubscribedBacklogOfAnyLength) {
  geometry.ring_slots = 1024;
  host.replace_segment(geometry);
  host.install_current_state();
  subscriber.emplace(SubscriberOptions{.stream = "test",
                                       .symbols = {"BAC"},
                                       .max_age_ns = kSecondNs,
                                       .wait_strategy = GetParam(),
                                       .sleep_interval_ns = 1,
                                       .clock = &get_ticking_time_ns},
                     host.make_provider());
  drain();
  for (std::uint64_t skipped_count = 0; skipped_count < 200; ++skipped_count) {
    host.publish_quotes(0, skipped_count);
    host.publish_quotes(1, 1);
    const std::uint64_t sequence = host.get_epoch().get_last_sequence();
    host.publish_quotes(2, skipped_count % 19);
    subscriber->wait(kSecondNs);
    ASSERT_THAT(drain(), ElementsAre("update " + std::to_string(sequence) + " BAC"));
    ASSERT_EQ(subscriber->get_sequence(), host.get_epoch().get_last_sequence());
  }
}

TEST_P(Waiting, ReturnsForNewUpdate) {
  host.publish_quotes(0, 1);
  EXPECT_LT(measure_wait_ns(INT64_MAX), 10 * kTickNs);
  EXPECT_THAT(drain(), ElementsAre("update 4 IBM"));
}

TEST_P(Waiting, ReturnsWhenStatusChanges) {
  EXPECT_LT(measure_wait_ns(kSecondNs), 5 * kMillisecondNs);
  EXPECT_THAT(drain(), ElementsAre("stale"));
}

INSTANTIATE_TEST_SUITE_P(, Waiting, testing::Values(WaitStrategy::kSpin, WaitStrategy::kSleep),
                         [](const auto& test) { return test.param == WaitStrategy::kSpin ? "spin" : "sleep"; });

}  // namespace
}  // namespace furlong::test_support
