// Feeds whose messages also fit another history, in which the opposite decision is right.

#include "feed/linked_admission_fixture.hpp"
#include "support/expected_failure.hpp"

namespace furlong {
namespace {

using AmbiguousFeed = LinkedAdmissionFixture;

TEST_F(AmbiguousFeed, TrueFeedContinuesAfterAMisnumberedMessage) {
  ASSERT_EQ(admit_message(1, make_opening(100)), kAccepted);
  static_cast<void>(admit_message(1'000'002, {make_bid(101)}));
  for (std::uint64_t sequence = 2; sequence < 30; ++sequence) {
    now_ns_ += 100 * kMillisecondNs;
    static_cast<void>(admit_message(sequence, make_opening(102)));
  }
  EXPECT_EQ(get_valid_bid(), 102);
}

TEST_F(AmbiguousFeed, TrueFeedContinuesAfterASlightlyMisnumberedMessage) {
  ASSERT_EQ(admit_message(1, make_opening(100)), kAccepted);
  static_cast<void>(admit_message(1002, {make_bid(101)}));
  now_ns_ += 100 * kMillisecondNs;
  test_support::expect_failure("misnumbered-datagram",
                               [&] { EXPECT_EQ(admit_message(2, make_opening(102)), kAccepted); });
}

TEST_F(AmbiguousFeed, TrueFeedContinuesAfterTwoMisnumberedMessages) {
  ASSERT_EQ(admit_message(1, make_opening(100)), kAccepted);
  for (const std::uint64_t sequence : {1'000'002, 1'000'003})
    static_cast<void>(admit_message(sequence, {make_bid(101)}));
  now_ns_ += 100 * kMillisecondNs;
  test_support::expect_failure("misnumbered-datagram",
                               [&] { EXPECT_EQ(admit_message(2, make_opening(102)), kAccepted); });
}

TEST_F(AmbiguousFeed, MisnumberedMessageIsAFeedGapAndIsNotPublished) {
  ASSERT_EQ(admit_message(1, make_opening(100)), kAccepted);
  for (int copy_count = 0; copy_count < 2; ++copy_count) static_cast<void>(admit_message(1'000'002, {make_bid(101)}));
  EXPECT_EQ(get_valid_bid(), 100);
  now_ns_ += kMillisecondNs;
  EXPECT_EQ(admit_heartbeat(2), kAccepted);
  EXPECT_EQ(get_valid_bid(), std::nullopt);
}

TEST_F(AmbiguousFeed, TrueJumpKeepsNothingFreshAndLosesNoMessage) {
  ASSERT_EQ(admit_message(1, make_opening(100)), kAccepted);
  const std::int64_t origin_time_ns = sink_.get_origin_time_ns();
  now_ns_ += kSecondNs;
  ASSERT_EQ(admit_message(1'000'002, make_opening(101)), kAccepted);
  feed_delay_ns_ = kMillisecondNs;
  EXPECT_EQ(admit_heartbeat(2), kOutOfSequence);  // A slower line's copy.
  EXPECT_EQ(sink_.get_origin_time_ns(), origin_time_ns);
  now_ns_ += kSecondNs;
  EXPECT_EQ(admit_heartbeat(1'000'003), kAccepted);
  EXPECT_EQ(get_valid_bid(), 101);
}

TEST_F(AmbiguousFeed, LossAfterAHeldJumpInvalidatesItsUpdates) {
  ASSERT_EQ(admit_message(1, make_opening(100)), kAccepted);
  ASSERT_EQ(admit_message(1'000'002, make_opening(101)), kAccepted);
  admission_.report_loss(now_ns_);
  ASSERT_EQ(admit_message(1'000'003, {}), kAccepted);
  EXPECT_EQ(get_valid_bid(), std::nullopt);
  ASSERT_EQ(admit_message(2'000'000, make_opening(102)), kAccepted);
  ASSERT_EQ(admit_message(0, {make_bid(103)}), kInvalidSequence);
  ASSERT_EQ(admit_message(2'000'001, {}), kAccepted);
  EXPECT_EQ(get_valid_bid(), std::nullopt);
}

TEST_F(AmbiguousFeed, LossDoesNotConfirmAMisnumberedMessage) {
  ASSERT_EQ(admit_message(1, make_opening(100)), kAccepted);
  static_cast<void>(admit_message(1'000'002, {make_bid(101)}));
  admission_.report_loss(now_ns_);
  EXPECT_EQ(get_valid_bid(), std::nullopt);
  now_ns_ += kMillisecondNs;
  EXPECT_EQ(admit_message(2, make_opening(102)), kAccepted);
  EXPECT_EQ(get_valid_bid(), 102);
}

TEST_F(AmbiguousFeed, TimestampJitterAtASnapshotStartIsNoConflict) {
  sink_.stream.feed_session_id = session_start_ns_;
  sink_.stream.feed_mark = {get_feed_time_ns(), 10};
  ASSERT_EQ(admit_snapshot(10, make_opening(100)), kAccepted);
  feed_delay_ns_ = 8 * kMillisecondNs;
  EXPECT_EQ(admit_message(10, {make_bid(101)}), kAccepted);
  EXPECT_EQ(admission_.make_mark().feed_time_ns, sink_.stream.feed_mark.feed_time_ns);
  now_ns_ += kSecondNs;
  EXPECT_EQ(admit_message(11, {make_bid(102)}), kAccepted);
  EXPECT_FALSE(admission_.has_conflict());
}

TEST_F(AmbiguousFeed, EarlierRunAtASnapshotStartIsAConflict) {
  sink_.stream.feed_session_id = session_start_ns_;
  sink_.stream.feed_mark = {get_feed_time_ns(), 10};
  ASSERT_EQ(admit_snapshot(10, make_opening(100)), kAccepted);
  feed_delay_ns_ = 110 * kMillisecondNs;
  EXPECT_EQ(admit_message(10, {make_bid(101)}), kFeedConflict);
}

TEST(AmbiguousLiveFeed, PartOfAMisnumberedDatagramDoesNotConfirmAnother) {
  for (const bool is_misnumbered : {true, false}) {
    CheckingFeedSink sink(8, true);
    const std::vector updates(35, make_quote(0, 1, {100, 101, 1, 1}));
    const auto admit_part = [&](std::uint64_t first_sequence) {
      const std::int64_t start_ns = CheckingFeedSink::kWallOffsetNs;
      return sink.admission.admit_batch({start_ns, first_sequence, start_ns + sink.now_ns, sink.now_ns, updates},
                                        sink.now_ns);
    };
    ASSERT_EQ(admit_part(1), PublishResult::kAccepted);
    sink.now_ns += kMillisecondNs;
    for (const std::uint64_t first_sequence : {1'000'000, 1'000'035, 1'000'070})
      ASSERT_EQ(admit_part(first_sequence), PublishResult::kAccepted);
    sink.now_ns += kMillisecondNs;
    EXPECT_EQ(admit_part(is_misnumbered ? 141 : 1'000'105), PublishResult::kAccepted);
    EXPECT_EQ(sink.admission.get_position().next_sequence, is_misnumbered ? 176U : 1'000'140U);
    EXPECT_EQ(sink.get_table().get_position().next_sequence, is_misnumbered ? 1 + 2 * 35 + 2U : 1 + 5 * 35 + 1U);
    EXPECT_EQ(sink.get_violation(), "");
  }
}

class QuietLinkedFeed : public LinkedAdmissionFixture {
 protected:
  void SetUp() override { ASSERT_EQ(admit_message(1, make_opening(100)), kAccepted); }
  // Returns the result of the last one.
  PublishResult admit_heartbeats_for_a_second(std::uint64_t next_sequence) {
    for (int count = 0; count < 10; ++count, now_ns_ += 100 * kMillisecondNs)
      static_cast<void>(admit_heartbeat(next_sequence));
    return admit_heartbeat(next_sequence);
  }
};

TEST_F(QuietLinkedFeed, HeartbeatsStartTheStateAfterAReset) {
  admission_.reset(1, now_ns_);
  EXPECT_EQ(admit_heartbeats_for_a_second(2), kAccepted);
}

TEST_F(QuietLinkedFeed, HeartbeatsFarBeyondTheLastKnownPositionStartNoState) {
  admission_.reset(1, now_ns_);
  admission_.report_loss(now_ns_);
  EXPECT_EQ(admit_heartbeats_for_a_second(1'000'000), kOutOfSequence);
  EXPECT_EQ(admit_message(2, make_opening(101)), kAccepted);
  EXPECT_EQ(get_valid_bid(), 101);
}

TEST_F(QuietLinkedFeed, HeartbeatsSkipAHoleOnlyAfterAReportedLoss) {
  EXPECT_EQ(admit_heartbeats_for_a_second(5), kOutOfSequence);
  EXPECT_EQ(get_valid_bid(), 100);
  admission_.report_loss(now_ns_);
  EXPECT_EQ(admit_heartbeats_for_a_second(5), kAccepted);
  EXPECT_NEAR(sink_.get_origin_time_ns(), now_ns_, kMicrosecondNs);
}

TEST_F(AmbiguousFeed, ResetRefusesOnlyWhatArrivedBeforeIt) {
  now_ns_ += 10 * kSecondNs;
  admission_.reset(1, now_ns_);
  now_ns_ += 2 * kMillisecondNs;
  const Updates updates = make_opening(100);
  const auto admit_with_age = [&](std::int64_t age_ns) {
    return admission_.admit_message({session_start_ns_, 1, get_feed_time_ns() - age_ns, now_ns_ - age_ns, updates},
                                    now_ns_);
  };
  EXPECT_EQ(admit_with_age(3 * kMillisecondNs), kOutOfSequence);
  EXPECT_EQ(admit_with_age(kMillisecondNs), kAccepted);
  EXPECT_NEAR(sink_.get_origin_time_ns(), now_ns_ - kMillisecondNs, kMicrosecondNs);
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
