#include "client/subscriber_fixture.hpp"

namespace furlong::test_support {
namespace {

using ReusedSessionStart = SubscriberFixture;

TEST_F(ReusedSessionStart, NewSegmentAtTheSamePositionWithAnEarlierFeedTimeIsNotFollowed) {
  const auto write_mark = [&](std::int64_t feed_time_ns) {
    host.get_writer().set_feed_mark({feed_time_ns, host.get_writer().get_state().get_feed_position().next_sequence});
    host.publish_heartbeat();
  };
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

}  // namespace
}  // namespace furlong::test_support
