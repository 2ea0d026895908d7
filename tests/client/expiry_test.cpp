// What follows when a price expires while the program works on it.

#include "client/subscriber_fixture.hpp"

namespace furlong::test_support {
namespace {

constexpr std::int64_t kHeartbeatIntervalNs = kMillisecondNs / 100;

class Expiry : public SubscriberFixture {
 protected:
  Expiry() : SubscriberFixture(4096) {}

  // A sleeping, filtered subscriber scans to the newest heartbeat, and so never reads an old record.
  void subscribe_sleeping(bool conflate) {
    subscribe({.symbols = {"IBM", "BAC"},
               .wait_strategy = WaitStrategy::kSleep,
               .sleep_interval_ns = 1,
               .conflate = conflate});
    log.subscriber = &*subscriber;
  }
  void run_stream_for(std::int64_t duration_ns) {
    for (const std::int64_t end_ns = test_time_ns + duration_ns; test_time_ns < end_ns;) {
      test_time_ns += kHeartbeatIntervalNs;
      host.publish_quotes(2, 16);
    }
  }
  // The first callback whose event starts with `prefix` takes duration_ns.
  void delay_callback_once(const std::string& prefix, std::int64_t duration_ns) {
    log.after_event = [=, this, is_first = true](const std::string& line) mutable {
      if (line.starts_with(prefix) && std::exchange(is_first, false)) run_stream_for(duration_ns);
    };
  }
  std::vector<std::string> wait_and_poll() {
    for (int count = 0; count < 8; ++count) {
      host.publish_heartbeat();
      subscriber->wait(kSecondNs);
      subscriber->poll(log);
    }
    return std::exchange(log.lines, {});
  }
};

TEST_F(Expiry, LongSleepEndsWhenTheSubscriberBecomesBlind) {
  Subscriber sleeper({.stream = "test", .wait_strategy = WaitStrategy::kSleep, .sleep_interval_ns = 60 * kSecondNs},
                     std::make_unique<FixedSegmentProvider>(host.get_bytes()));
  host.restart_writer_without_table();
  log.subscriber = &sleeper;
  const std::int64_t start_ns = get_time_ns();
  for (sleeper.poll(log); log.lines.empty(); sleeper.poll(log)) sleeper.wait(30 * kSecondNs);
  EXPECT_THAT(log.lines, ElementsAre("blind"));
  EXPECT_LT(get_time_ns() - start_ns, 20 * kSecondNs);
}

TEST_F(Expiry, ChangeThatExpiresInItsCallbackIsRepeatedAfterStaleAndLive) {
  subscribe_sleeping(true);
  host.publish_quotes(0, 1);
  delay_callback_once("change", kMaxAgeNs * 3 / 2);
  EXPECT_THAT(wait_and_poll(), ElementsAre("change IBM 4..4 count=1", "stale", "live", "change IBM 0..4 count=0"));
}

TEST_F(Expiry, ChangeThatExpiresInACallbackThatThrowsIsRepeated) {
  subscribe_sleeping(true);
  host.publish_quotes(0, 1);
  log.after_event = [&](const std::string&) {
    run_stream_for(kMaxAgeNs * 3 / 2);
    throw std::runtime_error("test");
  };
  EXPECT_THROW(wait_and_poll(), std::runtime_error);
  log.after_event = {};
  EXPECT_THAT(wait_and_poll(), ElementsAre("change IBM 4..4 count=1", "stale", "live", "change IBM 0..4 count=0"));
}

TEST_F(Expiry, ChangeDeliveredWhileStaleIsRepeatedOnceWhenLive) {
  subscribe({.conflate = true});
  host.publish_quotes(0, 1);
  host.publish_quotes(1, 1);
  EXPECT_THAT(drain_after(2 * kMaxAgeNs),
              ElementsAre("stale", "change IBM 4..4 count=1 not_fresh", "change BAC 5..5 count=1 not_fresh"));
  host.publish_quotes(1, 1);
  EXPECT_THAT(drain(), ElementsAre("live", "change BAC 6..6 count=1", "change IBM 0..4 count=0"));
  host.publish_heartbeat();
  EXPECT_THAT(drain(), IsEmpty());
}

TEST_F(Expiry, UnsubscribedInstrumentIsNotRepeated) {
  subscribe_sleeping(true);
  host.publish_quotes(0, 1);
  EXPECT_THAT(drain_after(2 * kMaxAgeNs), ElementsAre("stale", "change IBM 4..4 count=1 not_fresh"));
  subscriber->unsubscribe("IBM");
  EXPECT_THAT(wait_and_poll(), ElementsAre("live"));
}

TEST_F(Expiry, FreshChangeIsNotRepeatedForAProgramThatPollsRarely) {
  subscribe_sleeping(true);
  host.publish_quotes(0, 1);
  EXPECT_EQ(subscriber->poll(log), 1U);
  run_stream_for(2 * kMaxAgeNs);
  EXPECT_THAT(wait_and_poll(), ElementsAre("change IBM 4..4 count=1", "stale", "live"));
}

TEST_F(Expiry, UpdateThatExpiresInItsCallbackIsFollowedByStale) {
  subscribe_sleeping(false);
  host.publish_quotes(0, 1);
  delay_callback_once("update", kMaxAgeNs * 3 / 2);
  EXPECT_THAT(wait_and_poll(), ElementsAre("update 4 IBM", "stale", "live"));
}

TEST_F(Expiry, NewerRecordOfTheSamePollDoesNotHideAnExpiredUpdate) {
  for (const std::uint32_t newer_id : {1, 2}) {
    subscribe_sleeping(false);
    host.publish_quotes(0, 1);
    run_stream_for(kMaxAgeNs / 2);
    host.publish_quotes(newer_id, 1);
    run_stream_for(kHeartbeatIntervalNs);
    delay_callback_once("update", kMaxAgeNs * 6 / 10);
    const std::vector<std::string> events = wait_and_poll();
    ASSERT_THAT(events, testing::SizeIs(newer_id == 1 ? 4 : 3));
    EXPECT_EQ(events[1], "stale");
    EXPECT_EQ(events.back(), "live");
  }
}

TEST_F(Expiry, SlowCallbacksThatKeepPaceStayLive) {
  subscribe();
  subscriber->wait(0);
  for (int count = 0; count < 80; ++count, test_time_ns += kHeartbeatIntervalNs) host.publish_quotes(0, 1);
  log.after_event = [&](const std::string& line) {
    ASSERT_THAT(line, testing::MatchesRegex("update [0-9]+ IBM"));
    host.publish_quotes(0, 1);
    test_time_ns += kHeartbeatIntervalNs;
  };
  while (log.lines.size() < 2000) subscriber->poll(log);
}

TEST_F(Expiry, LongWaitAfterAFreshUpdateIsNotAnExpiry) {
  subscribe_sleeping(false);
  host.publish_quotes(0, 1);
  EXPECT_EQ(subscriber->poll_pending(log), 1U);
  subscriber->wait(0);
  test_time_ns += 2 * kMaxAgeNs;
  EXPECT_THAT(wait_and_poll(), ElementsAre("update 4 IBM"));
}

}  // namespace
}  // namespace furlong::test_support
