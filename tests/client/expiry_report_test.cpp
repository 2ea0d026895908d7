// Prices that expire before kLive is reported, between two polls, or in a poll that a callback interrupted.

#include "client/subscriber_fixture.hpp"

namespace furlong::test_support {
namespace {

using ExpiryReport = SubscriberFixture;

TEST_F(ExpiryReport, StaleIsRepeatedIfAnUpdateExpiresBeforeLive) {
  subscribe();
  ASSERT_THAT(drain_after(2 * kMaxAgeNs), ElementsAre("stale"));
  host.publish_quotes(0, 1);
  log.after_event = [](const std::string&) { test_time_ns += 2 * kMaxAgeNs; };
  EXPECT_THAT(drain(), ElementsAre("update 4 IBM", "stale"));
  log.after_event = {};
  host.publish_heartbeat();
  EXPECT_THAT(drain(), ElementsAre("live"));
}

TEST_F(ExpiryReport, BlindIsRepeatedIfASnapshotExpiresBeforeLive) {
  subscribe();
  ASSERT_THAT(drain_after(kSecondNs), ElementsAre("stale"));
  ASSERT_THAT(drain_after(kSecondNs), ElementsAre("blind"));
  host.publish_quotes(0, 100);
  log.after_event = [](const std::string& line) { test_time_ns += line.starts_with("snapshot") ? 2 * kMaxAgeNs : 0; };
  EXPECT_THAT(drain(), ElementsAre("gap lapped 4..103", "snapshot 1:103 IBM", "blind"));
  host.publish_heartbeat();
  EXPECT_THAT(drain(), ElementsAre("live"));
}

TEST_F(ExpiryReport, StateThatExpiresAfterAPollWithoutEventsIsFollowedByStale) {
  host.publish_quotes(0, 1);
  subscribe();
  ASSERT_TRUE(subscriber->get_fresh_quote(kFirstHandle));
  test_time_ns += 2 * kMaxAgeNs;
  host.publish_heartbeat();
  EXPECT_THAT(drain(), ElementsAre("stale", "live"));
}

TEST_F(ExpiryReport, StalePrecedesTheLateUpdatesOfAResumedPoll) {
  subscribe();
  host.publish_quotes(0, 2);
  log.after_event = [](const std::string&) { throw std::runtime_error("test"); };
  EXPECT_THROW(drain(), std::runtime_error);
  log.after_event = {};
  EXPECT_THAT(drain_after(2 * kMaxAgeNs), ElementsAre("update 4 IBM", "stale", "update 5 IBM not_fresh"));
}

TEST_F(ExpiryReport, ResumedPollReadsBeforeItsNextChange) {
  subscribe({.conflate = true});
  host.publish_quotes(0, 1);
  host.publish_quotes(1, 1);
  log.after_event = [](const std::string&) { throw std::runtime_error("test"); };
  EXPECT_THROW(drain(), std::runtime_error);
  log.after_event = {};
  host.publish_quotes(1, 1);
  EXPECT_THAT(drain(), ElementsAre("change IBM 4..4 count=1", "change BAC 5..6 count=2"));
}

TEST_F(ExpiryReport, StalePrecedesALateUpdateThatFollowsFreshOnes) {
  subscribe();
  for (int fresh_count = 1; fresh_count < 40; ++fresh_count) {
    for (int index = 0; index < fresh_count + 2; ++index) {
      host.get_writer().append_update(make_distinct_quote(0, index),
                                      test_time_ns - (index == fresh_count ? 2 * kMaxAgeNs : 0));
    }
    host.get_writer().commit();
    const std::vector<std::string> events = drain();
    ASSERT_THAT(events, testing::SizeIs(fresh_count + 4));
    EXPECT_EQ(events[fresh_count], "stale");
    EXPECT_THAT(events[fresh_count + 1], HasSubstr("not_fresh"));
  }
}

}  // namespace
}  // namespace furlong::test_support
