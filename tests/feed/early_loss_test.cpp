// Losses that precede a session's first message, or that an update states.

#include "feed/linked_admission_fixture.hpp"

namespace furlong {
namespace {

using EarlyLoss = LinkedAdmissionFixture;

TEST_F(EarlyLoss, RefusedFirstMessageOfAnySessionIsAFeedGap) {
  for (int session_count = 0; session_count < 2; ++session_count, ++session_start_ns_) {
    EXPECT_EQ(admit_message(0, {make_trade(0, 0, {100, 500})}), kInvalidSequence);
    EXPECT_EQ(admit_message(1, make_opening(100)), kAccepted);
    EXPECT_FALSE(is_field_valid(kVolumeValid));
    EXPECT_EQ(admit_message(2, {}), kAccepted);
    EXPECT_EQ(get_valid_bid(), 100);
  }
}

TEST_F(EarlyLoss, RefusedMessageOfAnotherSessionIsNoFeedGap) {
  EXPECT_EQ(admit_message(0, make_opening(100)), kInvalidSequence);
  ++session_start_ns_;
  EXPECT_EQ(admit_message(1, make_opening(100)), kAccepted);
  EXPECT_TRUE(is_field_valid(kVolumeValid));
}

TEST_F(EarlyLoss, ReportBeforeTheFirstMessageAppliesToThatSessionAlone) {
  admission_.report_loss(now_ns_);
  EXPECT_EQ(admission_.admit_heartbeat({make_private_session(7), 1, kNoFeedTime, now_ns_}, now_ns_), kAccepted);
  EXPECT_EQ(admit_message(1, make_opening(100)), kAccepted);
  EXPECT_FALSE(is_field_valid(kVolumeValid));
  ++session_start_ns_;
  EXPECT_EQ(admit_message(1, make_opening(100)), kAccepted);
  EXPECT_TRUE(is_field_valid(kVolumeValid));
}

using StatedInvalidation = LinkedAdmissionFixture;

TEST_F(StatedInvalidation, FeedGapInsideAMessageOrSnapshotVoidsTheUpdatesBeforeIt) {
  Updates updates = make_opening(100);
  updates.push_back(Update{1, UpdateKind::kFeedGap});
  EXPECT_EQ(admit_message(1, updates), kInvalidKind);
  EXPECT_EQ(get_valid_bid(), std::nullopt);
  EXPECT_EQ(admit_snapshot(2, updates), kInvalidKind);
  EXPECT_EQ(get_valid_bid(), std::nullopt);
}

TEST_F(StatedInvalidation, ReservedFlagDoesNotCancelIt) {
  EXPECT_EQ(admit_message(1, make_opening(100)), kAccepted);
  Update invalidation = make_invalidation(0, 0, kQuoteValid);
  invalidation.flags |= 32U;
  EXPECT_EQ(admit_message(2, {invalidation}), kInvalidKind);
  EXPECT_EQ(get_valid_bid(), std::nullopt);
}

TEST_F(StatedInvalidation, FeedGapInsideABatchAppliesAtItsOwnSequence) {
  Updates updates = make_opening(100);
  updates.insert(updates.begin(), Update{1, UpdateKind::kFeedGap});
  EXPECT_EQ(admission_.admit_batch({session_start_ns_, 1, get_feed_time_ns(), now_ns_, updates}, now_ns_),
            kInvalidKind);
  EXPECT_EQ(get_valid_bid(), 100);
}

}  // namespace
}  // namespace furlong
