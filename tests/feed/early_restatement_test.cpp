// Restatements from a snapshot channel that is ahead of the messages.

#include "feed/linked_admission_fixture.hpp"

namespace furlong {
namespace {

class EarlyRestatement : public LinkedAdmissionFixture {
 protected:
  void SetUp() override { ASSERT_EQ(admit_message(1, make_opening(100)), kAccepted); }
};

TEST_F(EarlyRestatement, WaitsForTheMessagesBeforeIt) {
  EXPECT_EQ(admit_restatement(4, {make_bid(104)}), kAccepted);
  EXPECT_EQ(admit_restatement(3, {make_bid(103)}), kAccepted);
  EXPECT_EQ(get_valid_bid(), 100);
  EXPECT_EQ(admit_message(2, {make_trade(0, 0, {100, 500})}), kAccepted);
  EXPECT_EQ(get_valid_bid(), 103);
  EXPECT_EQ(admit_message(3, {}), kAccepted);
  EXPECT_EQ(get_valid_bid(), 104);
  EXPECT_TRUE(is_field_valid(kVolumeValid));
  EXPECT_EQ(sink_.get_table().get_entries()[0].volume, 500U);
}

TEST_F(EarlyRestatement, AppliesInsideABatch) {
  EXPECT_EQ(admit_restatement(3, {make_trade_summary(0, 0, {{100, 1}, 700})}), kAccepted);
  const Updates trades(3, make_trade(0, 0, {100, 1}));
  EXPECT_EQ(admission_.admit_batch({session_start_ns_, 2, get_feed_time_ns(), now_ns_, trades}, now_ns_), kAccepted);
  EXPECT_TRUE(is_field_valid(kDefinitionValid));
  EXPECT_EQ(sink_.get_table().get_entries()[0].volume, 702U);
}

TEST_F(EarlyRestatement, RepairsTheGapOfAMessageOrHeartbeatAtItsSequence) {
  EXPECT_EQ(admit_restatement(10, make_opening(110)), kAccepted);
  EXPECT_EQ(admit_message(10, {}), kAccepted);
  EXPECT_EQ(get_valid_bid(), 110);
  EXPECT_FALSE(is_field_valid(kVolumeValid));
  EXPECT_EQ(admit_restatement(15, make_opening(115)), kAccepted);
  EXPECT_EQ(admit_restatement(20, make_opening(120)), kAccepted);
  EXPECT_EQ(admit_heartbeat(20), kOutOfSequence);
  now_ns_ += 500 * kMillisecondNs;
  EXPECT_EQ(admit_heartbeat(20), kAccepted);
  EXPECT_EQ(get_valid_bid(), 120);
}

TEST_F(EarlyRestatement, IsObsoleteAfterAJumpBeyondIt) {
  EXPECT_EQ(admit_restatement(10, make_opening(110)), kAccepted);
  EXPECT_EQ(admit_message(11, {}), kAccepted);
  EXPECT_EQ(get_valid_bid(), std::nullopt);
}

TEST_F(EarlyRestatement, DoesNotRepairALaterLoss) {
  EXPECT_EQ(admit_restatement(3, make_opening(103)), kAccepted);
  admission_.report_loss(now_ns_);
  EXPECT_EQ(admit_message(2, {}), kAccepted);
  EXPECT_EQ(get_valid_bid(), std::nullopt);
}

TEST_F(EarlyRestatement, ChannelThatStaysAheadCausesNoGap) {
  for (std::uint64_t sequence = 2; sequence < 20'000; ++sequence) {
    ASSERT_EQ(admit_restatement(sequence + 3, make_opening(100)), kAccepted);
    ASSERT_EQ(admit_message(sequence, {}), kAccepted);
  }
  EXPECT_TRUE(is_field_valid(kVolumeValid));
}

TEST_F(EarlyRestatement, ThatDoesNotFitFollowsAFeedGapAtOnce) {
  EXPECT_EQ(admit_restatement(10, make_opening(110)), kAccepted);
  EXPECT_EQ(admit_restatement(10, Updates(100'000, make_status(0, 0, TradingStatus::kHalted))), kAccepted);
  EXPECT_EQ(get_valid_bid(), 110);
  EXPECT_TRUE(is_field_valid(kStatusValid));
  EXPECT_FALSE(is_field_valid(kVolumeValid));
}

TEST_F(EarlyRestatement, OfTheNextSessionWaitsForItsFirstMessage) {
  ++session_start_ns_;
  EXPECT_EQ(admit_restatement(1, make_opening(200)), kAccepted);
  EXPECT_EQ(get_valid_bid(), 100);
  EXPECT_EQ(admit_message(1, {}), kAccepted);
  EXPECT_EQ(get_valid_bid(), 200);
}

TEST_F(EarlyRestatement, OfTheNextSessionOutlastsALossInThisOne) {
  ++session_start_ns_;
  EXPECT_EQ(admit_restatement(1, make_opening(200)), kAccepted);
  now_ns_ += kMillisecondNs;
  --session_start_ns_;
  EXPECT_EQ(admit_message(2, {}), kAccepted);
  admission_.report_loss(now_ns_);
  ++session_start_ns_;
  EXPECT_EQ(admit_message(1, {}), kAccepted);
  EXPECT_EQ(get_valid_bid(), 200);
}

}  // namespace
}  // namespace furlong
