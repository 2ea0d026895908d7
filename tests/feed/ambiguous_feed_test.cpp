// Feeds whose messages also fit another history, in which the opposite decision is right.

#include "feed/linked_admission_fixture.hpp"
#include "support/expected_failure.hpp"

namespace furlong {
namespace {

using test_support::expect_failure;
using AmbiguousFeed = LinkedAdmissionFixture;

TEST_F(AmbiguousFeed, TrueFeedContinuesAfterAMisnumberedMessage) {
  ASSERT_EQ(admit_message(1, make_opening(100)), kAccepted);
  static_cast<void>(admit_message(1'000'002, {make_bid(101)}));
  for (std::uint64_t sequence = 2; sequence < 30; ++sequence) {
    now_ns_ += 100 * kMillisecondNs;
    static_cast<void>(admit_message(sequence, make_opening(102)));
  }
  expect_failure("misnumbered-datagram", [&] { EXPECT_EQ(get_valid_bid(), 102); });
}

TEST_F(AmbiguousFeed, TimestampJitterAtASnapshotStartIsNoConflict) {
  sink_.stream.feed_session_id = session_start_ns_;
  sink_.stream.feed_mark = {get_feed_time_ns(), 10};
  ASSERT_EQ(admit_restatement(10, make_opening(100)), kAccepted);
  feed_delay_ns_ = 8 * kMillisecondNs;
  expect_failure("snapshot-start-jitter", [&] { EXPECT_EQ(admit_message(10, {make_bid(101)}), kAccepted); });
}

TEST_F(AmbiguousFeed, LinkedHeartbeatsStartTheStateAfterAReset) {
  ASSERT_EQ(admit_message(1, make_opening(100)), kAccepted);
  admission_.reset(now_ns_);
  for (int count = 0; count < 10; ++count, now_ns_ += 100 * kMillisecondNs) static_cast<void>(admit_heartbeat(2));
  expect_failure("loss-in-quiet-market", [&] { EXPECT_EQ(admit_heartbeat(2), kAccepted); });
}

TEST_F(AmbiguousFeed, LateMessageAfterAnUntimedHeartbeatIsNotFresh) {
  ASSERT_EQ(admit_message(1, make_opening(100)), kAccepted);
  now_ns_ += kSecondNs;
  ASSERT_EQ(admission_.admit_heartbeat({session_start_ns_, 2, kNoFeedTime, now_ns_}, now_ns_), kAccepted);
  feed_delay_ns_ = 300 * kMillisecondNs;
  ASSERT_EQ(admit_message(5, make_opening(101)), kAccepted);
  EXPECT_GT(now_ns_ - sink_.get_origin_time_ns(), sink_.config.max_age_ns);
}

}  // namespace
}  // namespace furlong
