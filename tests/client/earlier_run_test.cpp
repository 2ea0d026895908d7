#include "client/subscriber_fixture.hpp"

namespace furlong::test_support {
namespace {

struct ReusedSessionStart : SubscriberFixture {
  void write_mark(std::int64_t feed_time_ns) {
    host.get_writer().set_feed_mark({feed_time_ns, host.get_writer().get_state().get_feed_position().next_sequence});
    host.publish_heartbeat();
  }
};

TEST_F(ReusedSessionStart, NewSegmentAtTheSamePositionWithAnEarlierFeedTimeIsNotFollowed) {
  write_mark(10 * kSecondNs);
  subscribe();
  host.replace_segment(geometry);
  host.install_current_state();
  test_time_ns += 200 * kMillisecondNs;
  write_mark(9 * kSecondNs);
  EXPECT_THAT(drain(), testing::Not(testing::Contains("live")));
  test_time_ns += 200 * kMillisecondNs;
  write_mark(10 * kSecondNs);
  EXPECT_THAT(drain(), testing::Contains("live"));
}

TEST_F(ReusedSessionStart, EarlierFeedTimeWithinTheJitterIsFollowed) {
  write_mark(10 * kSecondNs);
  subscribe();
  host.replace_segment(geometry);
  host.install_current_state();
  test_time_ns += 200 * kMillisecondNs;
  write_mark(10 * kSecondNs - kFeedTimeJitterNs);
  drain();
  EXPECT_EQ(subscriber->get_status(), Status::kLive);
}

TEST_F(ReusedSessionStart, PositionThatPrecededAConflictStillLimitsANewSegment) {
  host.get_writer().set_feed_mark({10 * kSecondNs, 4});
  host.publish_heartbeat();
  subscribe();
  drain_after(200 * kMillisecondNs);
  host.publish_quotes(0, 5);
  host.get_writer().set_feed_mark({.next_sequence = FeedMark::kConflictSequence});
  host.publish_heartbeat();
  drain();
  host.replace_segment(geometry);
  host.get_model_writer().install(host.get_epoch(), 5);
  host.get_writer().append_heartbeat(test_time_ns += 200 * kMillisecondNs);
  host.get_writer().commit();
  drain();
  drain_after(20 * kMillisecondNs);  // The next check finds the new segment.
  EXPECT_THAT(subscriber->describe_staleness(), HasSubstr("behind the feed position"));
}

}  // namespace
}  // namespace furlong::test_support
