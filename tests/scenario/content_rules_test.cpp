#include "scenario/synthetic_run.hpp"

namespace furlong::scenario {
namespace {

using ContentRules = SyntheticRun;

TEST_F(ContentRules, AcceptsGapsFailoverAndFilteredSubscriptions) {
  for (SyntheticReader* const reader : {&add_live_reader(), &add_live_reader(70, {3, 1})}) {
    reader->recover_at(300);
    reader->deliver_until(500);
    reader->fail_over(480);  // The standby may be behind this reader.
  }
  EXPECT_EQ(finish_and_check_run(), Rules{});
  EXPECT_EQ(report["gap_count"], 4);
  EXPECT_EQ(report["epoch_count"], 2);
  EXPECT_EQ(report["feed_updates_lost"], 0);
}

TEST_F(ContentRules, RejectsChangedContent) {
  add_live_reader().totals.digest += 1;
  EXPECT_EQ(finish_and_check_run(), Rules{"content"});
}

TEST_F(ContentRules, RejectsSkippedUpdate) {
  SyntheticReader& reader = add_live_reader(53, {1});
  ++reader.feed_count;  // Update 53 concerns instrument 1.
  ++reader.sequence;
  EXPECT_EQ(finish_and_check_run(), Rules{"silent_skip"});
}

TEST_F(ContentRules, AcceptsSkipOfUnsubscribedUpdate) {
  SyntheticReader& reader = add_live_reader(54, {1});
  ++reader.feed_count;
  ++reader.sequence;
  EXPECT_EQ(finish_and_check_run(), Rules{});
}

TEST_F(ContentRules, RejectsSnapshotThatSkipsWithoutGap) {
  add_live_reader().take_snapshot(kFirstEpoch, 60, 60);
  EXPECT_EQ(finish_and_check_run(), Rules{"silent_skip"});
}

TEST_F(ContentRules, RejectsEpochChangeWithoutGap) {
  add_live_reader().take_snapshot(kSecondEpoch, 0, 50);
  EXPECT_EQ(finish_and_check_run(), Rules{"silent_skip"});
}

TEST_F(ContentRules, AcceptsContinuedEpochOnlyIfItSkipsNothing) {
  add_live_reader().continue_epoch(kSecondEpoch);
  EXPECT_EQ(finish_and_check_run(), Rules{});
  EXPECT_EQ(report["epoch_count"], 2);
  EXPECT_EQ(report["undelivered_update_count"], 0);
  SyntheticReader& reader = add_live_reader();
  reader.continue_epoch(kSecondEpoch);
  ++reader.feed_count;
  ++reader.sequence;
  reader.finish();
  EXPECT_EQ(check_run(), Rules{"silent_skip"});
}

TEST_F(ContentRules, AcceptsOwnGapAcrossEpochOnlyIfTheNumberingContinues) {
  const auto skip_into_epoch = [&](const Epoch& epoch, std::uint64_t feed_count) {
    SyntheticReader& reader = add_live_reader();
    reader.report_gap(GapCause::kLate, 51, 200);
    reader.take_snapshot(epoch, 200, feed_count);
    reader.finish();
  };
  skip_into_epoch(kSecondEpoch, 200);
  EXPECT_EQ(check_run(), Rules{});
  skip_into_epoch({12, 1}, 280);
  EXPECT_EQ(check_run(), Rules{"gap_range"});
}

TEST_F(ContentRules, TellsFeedGapInsideOwnGapFromNewNumbering) {
  run.allows_feed_gaps = true;
  SyntheticReader& late_reader = add_live_reader();
  late_reader.report_gap(GapCause::kLate, 51, 200);
  late_reader.take_snapshot(kSecondEpoch, 200, 280);
  EXPECT_EQ(finish_and_check_run(), Rules{});
  SyntheticReader& timely_reader = add_live_reader();
  timely_reader.fail_over(80);
  timely_reader.finish();
  EXPECT_EQ(check_run(), Rules{"gap_range"});
}

TEST_F(ContentRules, RejectsMissingFieldThatRunningPublisherHas) {
  run.allows_feed_gaps = true;
  add_live_reader(990).report_feed_gap(2);
  run.complete_feed_intervals = {{get_scheduled_time_ns(992)}};
  EXPECT_EQ(finish_and_check_run(), Rules{});
  run.complete_feed_intervals = {{get_scheduled_time_ns(989)}};
  EXPECT_EQ(check_run(), Rules{"lost_state"});
}

TEST_F(ContentRules, LateOverflowDoesNotExcuseEarlierLossOfState) {
  run.allows_feed_gaps = true;
  add_live_reader(990).report_feed_gap(2);
  run.complete_feed_intervals = {{kStartNs, get_scheduled_time_ns(989) + kSecondNs}};
  EXPECT_EQ(finish_and_check_run(), Rules{"lost_state"});
  --run.complete_feed_intervals[0].end_ns;
  EXPECT_EQ(check_run(), Rules{});
}

TEST_F(ContentRules, ListsWrongAnswerBeforeManyMissedDeadlines) {
  for (int index = 0; index < 210; ++index) add_live_reader();
  add_live_reader().records.append(OrderErrorRecord{kFirstEpoch, 49, 50});
  EXPECT_EQ(check_run(), (Rules{"final_position", "order"}));
  EXPECT_EQ(report["violations"][0]["rule"], "order");
}

TEST_F(ContentRules, RejectsEachInexactGapRange) {
  const std::vector<std::tuple<std::uint64_t, std::uint64_t, std::string_view>> cases{
      {52, 60, "silent_skip"}, {50, 60, "order"}, {51, 59, "gap_range"}, {51, 61, "gap_range"}};
  for (const auto& [first_sequence, last_sequence, rule] : cases) {
    run.readers.clear();
    SyntheticReader& reader = add_live_reader();
    reader.report_gap(GapCause::kLapped, first_sequence, last_sequence);
    reader.take_snapshot(kFirstEpoch, 60, 60);
    reader.finish();
    EXPECT_EQ(check_run(), Rules{rule}) << first_sequence << " " << last_sequence;
  }
}

TEST_F(ContentRules, RejectsGapWithoutSnapshot) {
  add_live_reader().report_gap(GapCause::kLapped, 51, 60);
  EXPECT_EQ(finish_and_check_run(), Rules{"gap_range"});
}

TEST_F(ContentRules, RejectsDeliveryOutOfOrder) {
  add_live_reader().records.append(OrderErrorRecord{kFirstEpoch, 49, 50});
  EXPECT_EQ(finish_and_check_run(), Rules{"order"});
}

TEST_F(ContentRules, RejectsReturnToLowerEpoch) {
  SyntheticReader& reader = add_live_reader();
  reader.fail_over(50);
  reader.report_gap(GapCause::kEpochChange, 1, kUnknownSequence);
  reader.take_snapshot(kFirstEpoch, 60, 60);
  EXPECT_EQ(finish_and_check_run(), Rules{"order"});
}

TEST_F(ContentRules, RejectsSnapshotStampedOneOff) {
  SyntheticReader& reader = add_live_reader();
  reader.report_gap(GapCause::kLapped, 51, 61);
  reader.take_snapshot(kFirstEpoch, 60, 60, 1);
  EXPECT_EQ(finish_and_check_run(), Rules{"state"});
}

TEST_F(ContentRules, RejectsUnlistedChangedInstrument) {
  SyntheticReader& reader = add_live_reader();
  reader.changed_bitmap = 0b0100;  // Update 50 concerns instrument 2, and update 52 instrument 0.
  reader.recover_at(51);
  reader.deliver_until(52);
  reader.finish();
  ASSERT_EQ(check_run(), Rules{});
  SyntheticReader& other = add_live_reader(52);
  other.changed_bitmap = 0b1110;
  other.recover_at(53);
  other.finish();
  EXPECT_EQ(check_run(), Rules{"changed_instruments"});
}

TEST_F(ContentRules, RejectsTwoContentsForOneNumber) {
  add_live_reader();
  add_reader().take_snapshot(kFirstEpoch, 10, 20);
  EXPECT_EQ(finish_and_check_run(), Rules{"number_reuse"});
}

TEST_F(ContentRules, RejectsPositionThatWasNotPublished) {
  add_live_reader(kUpdateCount).take_snapshot(kFirstEpoch, kUpdateCount, kUpdateCount, std::uint64_t{1} << 30U);
  EXPECT_TRUE(finish_and_check_run().contains("unpublished_position"));
}

TEST_F(ContentRules, RejectsWrongFinalState) {
  ++add_live_reader(kUpdateCount).states[2].volume;
  EXPECT_EQ(finish_and_check_run(), Rules{"state"});
}

TEST_F(ContentRules, RejectsReaderThatEndsBehind) {
  add_live_reader(kUpdateCount - 1).append_state(StateReason::kFinal);
  EXPECT_EQ(check_run(), Rules{"final_position"});
}

TEST_F(ContentRules, ChecksKilledReaderUpToItsLastPoll) {
  SyntheticReader& reader = add_live_reader();
  EXPECT_EQ(check_run(), Rules{"final_position"});
  run.readers[0].is_killed = true;
  EXPECT_EQ(check_run(), Rules{});
  reader.records.get_header().open_checkpoints[0] = {{reader.time_ns + 1}, kFirstEpoch, 51, reader.totals};
  EXPECT_EQ(check_run(), Rules{"silent_skip"});
}

TEST_F(ContentRules, IgnoresRecordThatKillTruncated) {
  add_live_reader().deliver_until(60);
  run.readers[0].is_killed = true;
  std::filesystem::resize_file(run.readers[0].record_path, std::filesystem::file_size(run.readers[0].record_path) - 9);
  EXPECT_EQ(check_run(), Rules{});
  EXPECT_EQ(report["readers"][0]["update_count"], 50);
}

TEST_F(ContentRules, RefusesFileOfAnotherKind) {
  add_live_reader();
  run.readers[0].record_path = run.feed_path;
  EXPECT_THROW(check_run(), std::runtime_error);
}

TEST_F(ContentRules, AcceptsInvalidFieldsAfterFeedGapOnlyIfFeedCanHaveGaps) {
  add_live_reader().report_feed_gap(7);
  EXPECT_EQ(finish_and_check_run(), (Rules{"number_reuse", "validity"}));
  run.allows_feed_gaps = true;
  EXPECT_EQ(check_run(), Rules{});
  EXPECT_EQ(report["feed_updates_lost"], 7);
}

TEST_F(ContentRules, AcceptsDefinitionsLostToFeedGap) {
  run.allows_feed_gaps = true;
  add_live_reader(2).report_feed_gap(5);
  add_live_reader(2, {3, 0}).report_feed_gap(5);
  EXPECT_EQ(finish_and_check_run(), Rules{});
}

TEST_F(ContentRules, RejectsValidAndWrongFieldAfterFeedGap) {
  run.allows_feed_gaps = true;
  SyntheticReader& reader = add_live_reader();
  reader.invalidates_at_feed_gap = false;
  reader.report_feed_gap(7);
  EXPECT_EQ(finish_and_check_run(), Rules{"state"});
}

TEST_F(ContentRules, RejectsFieldThatStaysInvalidAfterItsRefresh) {
  run.allows_feed_gaps = true;
  SyntheticReader& reader = add_live_reader();
  reader.report_feed_gap(7);
  reader.deliver_until(kUpdateCount);
  reader.states[1].valid_fields &= ~kVolumeValid;
  EXPECT_EQ(finish_and_check_run(), Rules{"validity"});
}

TEST_F(ContentRules, CountsUpdatesLostAtTakeover) {
  run.allows_feed_gaps = true;
  SyntheticReader& reader = add_live_reader();
  reader.feed_gap = {1};
  reader.fail_over(80);
  EXPECT_EQ(finish_and_check_run(), Rules{});
  EXPECT_EQ(report["feed_updates_lost"], 30);
}

TEST_F(ContentRules, RejectsWrongFreshValue) {
  SyntheticReader& reader = add_live_reader();
  FreshAnswerRecord answer{reader.time_ns, kNeverFreshNs, 50, hash_value(reader.states[1].quote), 1};
  reader.records.append(answer);
  reader.finish();
  ASSERT_EQ(check_run(), Rules{});
  answer.sequence = 54;  // Update 53 is a quote of instrument 1.
  reader.records.append(answer);
  EXPECT_EQ(check_run(), Rules{"fresh_value"});
}

}  // namespace
}  // namespace furlong::scenario
