// Losses that one handler states with publish_feed_gap.

#include "simulation/scripted_cluster_fixture.hpp"
#include "support/expected_failure.hpp"

namespace furlong::simulation {
namespace {

const Update kOtherQuote = make_quote(1, 1, {50, 51, 1, 1});

// The parameter is the host whose handler states the loss.
class StatedLosses : public ScriptedClusterFixture, public testing::WithParamInterface<std::uint32_t> {
 protected:
  [[nodiscard]] static std::uint32_t get_other_index() { return 1 - GetParam(); }
  // Passes the messages of open_session() again. The feed must have had only heartbeats since.
  void replay_session(std::uint32_t host_mask) {
    for (std::uint64_t sequence = 1; sequence < next_sequence_; ++sequence) {
      const std::vector updates = sequence == 1 ? make_opening(100) : std::vector{make_bid(100)};
      const auto time_ns = static_cast<std::int64_t>(std::max<std::uint64_t>(sequence, 2) - 2) * kMillisecondNs;
      publish_to_hosts(FeedMessage{kWallOriginNs, sequence, kWallOriginNs + time_ns, 0, updates}, host_mask);
    }
  }
  // The feed goes on without restating the reader's instrument.
  void expect_lasting_gap() {
    send_updates_for(2 * kMillisecondNs, kOtherQuote);
    for (int count = 0; count < 1000; ++count, send_updates_for(kMillisecondNs, kOtherQuote))
      ASSERT_EQ(get_fresh_bid(), 0) << "count=" << count;
    EXPECT_EQ(subscriber_->get_status(), Status::kLive);
    EXPECT_NE(reader_.gap_count, 0U);
  }
};
INSTANTIATE_TEST_SUITE_P(EitherHandler, StatedLosses, testing::Values(0U, 1U));

TEST_P(StatedLosses, OfOneHandlerIsAFeedGapUntilTheFeedRestates) {
  open_session();
  hosts_[GetParam()]->report_feed_loss();
  expect_lasting_gap();
  send_openings_for(300 * kMillisecondNs, 102);
  EXPECT_EQ(get_fresh_bid(), 102);
  for (const std::uint32_t index : {kPrimary, kStandby}) EXPECT_TRUE(get_publisher(index).is_ready());
}

TEST_P(StatedLosses, BeforeAJumpIsAFeedGap) {
  open_session();
  hosts_[GetParam()]->report_feed_loss();
  send_message({kOtherQuote}, 1U << get_other_index());
  expect_lasting_gap();
}

TEST_P(StatedLosses, OutlastsTheProcessThatStatedIt) {
  open_session();
  hosts_[GetParam()]->report_feed_loss();
  run_for(kMillisecondNs);
  hosts_[GetParam()]->crash_writer(50 * kMillisecondNs);
  expect_lasting_gap();
}

TEST_P(StatedLosses, OutlastsARestartAndRewindOfEveryHandler) {
  open_session();
  hosts_[GetParam()]->report_feed_loss();
  send_heartbeats_for(100 * kMillisecondNs);
  for (const std::uint32_t index : {kPrimary, kStandby}) hosts_[index]->crash_writer(50 * kMillisecondNs);
  run_for(100 * kMillisecondNs);
  replay_session(kAllHosts);
  expect_lasting_gap();
}

TEST_P(StatedLosses, OutlastsTheSegmentsOfEveryPublisher) {
  open_session();
  hosts_[GetParam()]->report_feed_loss();
  send_heartbeats_for(100 * kMillisecondNs);
  for (const std::uint32_t index : {kPrimary, kStandby}) {
    hosts_[index]->crash_writer(now_ns_);
    hosts_[index]->wipe_segment();
  }
  run_for(kStepNs);  // Neither has installed a host's table yet.
  replay_session(kAllHosts);
  expect_lasting_gap();
}

TEST_P(StatedLosses, OfARestartedHandlerReachesOneThatWasDown) {
  open_session();
  hosts_[get_other_index()]->crash_writer(now_ns_ + 500 * kMillisecondNs);
  send_heartbeats_for(200 * kMillisecondNs);
  hosts_[GetParam()]->report_feed_loss();
  send_heartbeats_for(100 * kMillisecondNs);
  hosts_[GetParam()]->crash_writer(50 * kMillisecondNs);
  run_for(100 * kMillisecondNs);
  replay_session(1U << GetParam());
  while (!hosts_[get_other_index()]->can_publish()) send_heartbeats_for(kMillisecondNs, 1U << GetParam());
  replay_session(1U << get_other_index());
  expect_lasting_gap();
}

TEST_P(StatedLosses, CostsNoFurtherGapWhenAStandbyRestartsAfterALaterSnapshot) {
  open_session();
  hosts_[GetParam()]->report_feed_loss();
  send_updates_for(100 * kMillisecondNs, kOtherQuote);
  const std::uint32_t active_index = get_publisher(kPrimary).is_active() ? kPrimary : kStandby;
  ASSERT_EQ(load_snapshot(active_index, make_opening(101)), PublishResult::kAccepted);
  send_updates_for(100 * kMillisecondNs, kOtherQuote);
  ASSERT_EQ(get_fresh_bid(), 101);
  reader_.gap_count = 0;
  hosts_[1 - active_index]->crash_writer(50 * kMillisecondNs);
  send_updates_for(500 * kMillisecondNs, kOtherQuote);
  EXPECT_EQ(get_fresh_bid(), 101);
  EXPECT_EQ(reader_.gap_count, 0U);
}

TEST_P(StatedLosses, ReachesAPublisherThatWasCutOff) {
  open_session();
  drop_datagrams(1U << GetParam(), 1U << get_other_index(), 10 * kMillisecondNs);
  hosts_[GetParam()]->report_feed_loss();
  send_updates_for(20 * kMillisecondNs, kOtherQuote);
  expect_lasting_gap();
}

TEST_P(StatedLosses, OfBothHandlersSomeMessagesApartIsAFeedGap) {
  for (const std::int64_t skew_ns : {10 * kMillisecondNs, 300 * kMillisecondNs}) {
    send_openings_for(500 * kMillisecondNs, 100);
    ASSERT_EQ(get_fresh_bid(), 100);
    hosts_[GetParam()]->report_feed_loss();
    send_updates_for(skew_ns, kOtherQuote);
    hosts_[get_other_index()]->report_feed_loss();
    send_updates_for(kMillisecondNs, kOtherQuote);
    for (int count = 0; count < 1000; ++count, send_updates_for(kMillisecondNs, kOtherQuote))
      ASSERT_EQ(get_fresh_bid(), 0) << "skew_ns=" << skew_ns << " count=" << count;
    EXPECT_EQ(subscriber_->get_status(), Status::kLive);
  }
}

TEST_P(StatedLosses, OfAHandlerThatCrashesAtOnceIsAFeedGap) {
  open_session();
  hosts_[GetParam()]->report_feed_loss();
  crash_host(GetParam());
  send_updates_for(config_.max_age_ns, kOtherQuote);  // The active publisher has not sent its gap.
  expect_lasting_gap();
}

class UnannouncedLoss : public StatedLosses {};

TEST_F(UnannouncedLoss, ReachesAStandbyThroughTheStatusOfAHost) {
  open_session();
  drop_datagrams(kAllHosts, 1U << kStandby, 200 * kMillisecondNs);
  drop_datagrams(1U << kStandby, kAllHosts, 200 * kMillisecondNs);
  hosts_[kPrimary]->report_feed_loss();
  send_updates_for(100 * kMillisecondNs, kOtherQuote);
  crash_host(kPrimary);
  expect_lasting_gap();
}

TEST_F(UnannouncedLoss, OfACrashedPublisherStaysAFeedGap) {
  open_session();
  drop_datagrams(1U << kPrimary, 1U << kStandby, kNeverNs);
  hosts_[kPrimary]->report_feed_loss();
  send_updates_for(5 * kMillisecondNs, kOtherQuote);
  ASSERT_NE(reader_.gap_count, 0U);
  crash_host(kPrimary);
  send_updates_for(kSecondNs, kOtherQuote);
  ASSERT_EQ(subscriber_->get_status(), Status::kLive);
  EXPECT_EQ(get_fresh_bid(), 0);
}

TEST_F(UnannouncedLoss, AfterAnAnnouncedOneStaysAFeedGap) {
  open_session();
  hosts_[kPrimary]->report_feed_loss();
  send_openings_for(300 * kMillisecondNs, 102);
  ASSERT_TRUE(get_publisher(kPrimary).is_active());
  drop_datagrams(kAllHosts, 1U << kStandby, 200 * kMillisecondNs);
  drop_datagrams(1U << kStandby, kAllHosts, 200 * kMillisecondNs);
  hosts_[kPrimary]->report_feed_loss();
  send_updates_for(100 * kMillisecondNs, kOtherQuote);
  crash_host(kPrimary);
  send_updates_for(kSecondNs, kOtherQuote);
  ASSERT_EQ(subscriber_->get_status(), Status::kLive);
  EXPECT_EQ(get_fresh_bid(), 0);
}

class LossWithSnapshot : public StatedLosses {};

TEST_F(LossWithSnapshot, AtTheSameSequenceLeavesTheStandbyReady) {
  open_session();
  hosts_[kPrimary]->report_feed_loss();
  ASSERT_EQ(load_snapshot(kPrimary, make_opening(101)), PublishResult::kAccepted);
  send_updates_for(500 * kMillisecondNs, kOtherQuote);
  ASSERT_EQ(get_fresh_bid(), 101);
  EXPECT_TRUE(get_publisher(kStandby).is_ready());
}

TEST_P(StatedLosses, IsAFeedGapIfTheOtherHandlerCrashesBeforeItSuppliesIt) {
  open_session();
  hosts_[GetParam()]->report_feed_loss();
  crash_host(get_other_index());
  send_updates_for(kSecondNs, make_bid(102));
  ASSERT_EQ(subscriber_->get_status(), Status::kLive);
  EXPECT_EQ(get_fresh_bid(), 0);
  EXPECT_NE(reader_.gap_count, 0U);
}

TEST_P(StatedLosses, OfBothHandlersInAQuietMarketIsAFeedGap) {
  open_session();
  for (const std::uint32_t index : {GetParam(), get_other_index()}) {
    hosts_[index]->report_feed_loss();
    send_heartbeats_for(500 * kMillisecondNs);
  }
  ASSERT_EQ(subscriber_->get_status(), Status::kLive);
  EXPECT_EQ(get_fresh_bid(), 0);
}

TEST_P(StatedLosses, OfTheOnlyRunningHandlerAtTheFirstSequenceLeavesTheVolumeUnknown) {
  send_heartbeats_for(500 * kMillisecondNs);
  crash_host(get_other_index());
  hosts_[GetParam()]->report_feed_loss();
  send_openings_for(kSecondNs, 101);
  EXPECT_EQ(get_fresh_bid(), 101);
  EXPECT_EQ(subscriber_->get_fresh_volume({0}), std::nullopt);
  send_message({make_trade_summary(0, 1, {.last_trade = {101, 30}, .volume = 30})});
  run_for(kMillisecondNs);
  EXPECT_EQ(subscriber_->get_fresh_volume({0}), 30U);
}

TEST_P(StatedLosses, WithSnapshotsAtTheSameSequenceLeaveBothPublishersReady) {
  open_session();
  for (const std::uint32_t index : {GetParam(), get_other_index()}) {
    hosts_[index]->report_feed_loss();
    ASSERT_EQ(load_snapshot(index, make_opening(101)), PublishResult::kAccepted);
  }
  send_updates_for(500 * kMillisecondNs, kOtherQuote);
  EXPECT_EQ(get_fresh_bid(), 101);
  for (const std::uint32_t index : {kPrimary, kStandby}) EXPECT_TRUE(get_publisher(index).is_ready());
}

TEST_P(StatedLosses, AtTheEndOfAQuietFeedAreRepairedByALaterSnapshot) {
  open_session();
  next_sequence_ += 3;
  send_heartbeats_for(kSecondNs);
  ASSERT_NE(subscriber_->get_status(), Status::kLive);
  hosts_[GetParam()]->report_feed_loss();
  ASSERT_EQ(load_snapshot(GetParam(), make_opening(101)), PublishResult::kAccepted);
  send_heartbeats_for(500 * kMillisecondNs);
  EXPECT_EQ(get_fresh_bid(), 101);
}

TEST_P(StatedLosses, AfterASnapshotAtTheSameSequenceAreAnotherFeedGap) {
  open_session();
  hosts_[kPrimary]->report_feed_loss();
  for (const std::int64_t bid_price : {101, 102, 103}) {
    send_heartbeats_for(200 * kMillisecondNs);
    for (const std::uint32_t index : {kPrimary, kStandby})
      static_cast<void>(load_snapshot(index, make_opening(bid_price)));
    send_heartbeats_for(500 * kMillisecondNs);
    ASSERT_EQ(get_fresh_bid(), bid_price);
    hosts_[GetParam()]->report_feed_loss();
    send_heartbeats_for(500 * kMillisecondNs);
    ASSERT_EQ(subscriber_->get_status(), Status::kLive);
    ASSERT_EQ(get_fresh_bid(), 0);
  }
}

TEST_P(StatedLosses, VoidTheOtherHandlersSnapshotBeforeItIsPublished) {
  open_session();
  hosts_[GetParam()]->report_feed_loss();
  send_heartbeats_for(2 * kMillisecondNs);
  ASSERT_EQ(load_snapshot(get_other_index(), make_opening(101)), PublishResult::kAccepted);
  send_heartbeats_for(2 * kMillisecondNs);
  hosts_[GetParam()]->report_feed_loss();
  expect_lasting_gap();
}

TEST_P(StatedLosses, OfARestartedHandlerBeforeItsFirstMessageAreAFeedGap) {
  open_session();
  hosts_[GetParam()]->crash_writer(now_ns_);
  send_heartbeats_for(500 * kMillisecondNs);
  ASSERT_EQ(get_fresh_bid(), 100);
  hosts_[GetParam()]->report_feed_loss();
  send_heartbeats_for(2 * kMillisecondNs);
  expect_lasting_gap();
}

TEST_P(StatedLosses, OfBothHandlersInAQuietMarketLeaveTheStandbyReady) {
  open_session();
  for (const std::uint32_t index : {GetParam(), get_other_index()}) {
    hosts_[index]->report_feed_loss();
    send_heartbeats_for(20 * kMillisecondNs);
  }
  ASSERT_EQ(load_snapshot(kPrimary, make_opening(101)), PublishResult::kAccepted);
  send_heartbeats_for(500 * kMillisecondNs);
  EXPECT_TRUE(get_publisher(kStandby).is_ready());
  reader_.gap_count = 0;
  crash_host(kPrimary);
  send_heartbeats_for(500 * kMillisecondNs);
  EXPECT_EQ(get_fresh_bid(), 101);
  EXPECT_EQ(reader_.gap_count, 0U);
}

TEST_F(UnannouncedLoss, OfAStandbyThatIsAheadIsNotHiddenByItsLaterOnes) {
  open_session();
  const std::vector opening = make_opening(101);
  const std::uint64_t first_sequence = next_sequence_;
  const std::int64_t feed_time_ns = kWallOriginNs + now_ns_;
  for (int count = 0; count < 3; ++count) {
    send_message(opening, 1U << kStandby);
    hosts_[kStandby]->report_feed_loss();
  }
  for (std::uint64_t sequence = first_sequence; sequence < next_sequence_; ++sequence) {
    run_for(2 * kMillisecondNs);
    publish_to_hosts(FeedMessage{kWallOriginNs, sequence, feed_time_ns, 0, opening}, 1U << kPrimary);
    run_for(kMillisecondNs);
    EXPECT_EQ(get_fresh_bid(), 0) << "sequence=" << sequence;
  }
}

TEST_F(UnannouncedLoss, OfAStartingStandbyVoidsAnEarlierSnapshotAtItsSequence) {
  open_session();
  hosts_[kStandby]->crash_writer(now_ns_ + 500 * kMillisecondNs);
  hosts_[kPrimary]->report_feed_loss();
  ASSERT_EQ(load_snapshot(kPrimary, make_opening(101)), PublishResult::kAccepted);
  send_heartbeats_for(499 * kMillisecondNs);
  while (!hosts_[kStandby]->can_publish()) run_for(kStepNs);
  ASSERT_EQ(get_fresh_bid(), 101);
  hosts_[kStandby]->report_feed_loss();
  send_updates_for(500 * kMillisecondNs, kOtherQuote);
  ASSERT_EQ(subscriber_->get_status(), Status::kLive);
  test_support::expect_failure("uninformed-second-loss", [&] { EXPECT_EQ(get_fresh_bid(), 0); });
}

TEST_P(StatedLosses, LeaveAStandbyThatRestartsFromASnapshotReady) {
  open_session();
  hosts_[GetParam()]->report_feed_loss();
  send_updates_for(100 * kMillisecondNs, kOtherQuote);
  const std::uint32_t active_index = get_publisher(kPrimary).is_active() ? kPrimary : kStandby;
  ASSERT_EQ(load_snapshot(active_index, make_opening(101)), PublishResult::kAccepted);
  send_updates_for(100 * kMillisecondNs, make_bid(101));
  hosts_[1 - active_index]->crash_writer(now_ns_);
  run_for(kStepNs);
  ASSERT_EQ(load_snapshot(1 - active_index, make_opening(101)), PublishResult::kAccepted);
  send_updates_for(500 * kMillisecondNs, make_bid(101));
  EXPECT_TRUE(get_publisher(1 - active_index).is_ready());
  reader_.gap_count = 0;
  crash_host(active_index);
  send_updates_for(500 * kMillisecondNs, make_bid(102));
  EXPECT_EQ(get_fresh_bid(), 102);
  EXPECT_EQ(reader_.gap_count, 0U);
}

TEST_F(UnannouncedLoss, OfAStandbyThatReachesOnlyPlainHostsIsAFeedGap) {
  open_session();
  drop_datagrams(1U << kStandby, 1U << kPrimary, kNeverNs);
  hosts_[kStandby]->report_feed_loss();
  send_updates_for(200 * kMillisecondNs, kOtherQuote);
  expect_lasting_gap();
}

class StatedLossOfOne : public ScriptedClusterFixture, public testing::WithParamInterface<bool> {
 protected:
  StatedLossOfOne() : ScriptedClusterFixture(1) {}
};
INSTANTIATE_TEST_SUITE_P(EitherCase, StatedLossOfOne, testing::Bool());

// The parameter is whether the publisher's host loses its segment.
TEST_P(StatedLossOfOne, OutlastsARestartAndARewind) {
  send_heartbeats_for(100 * kMillisecondNs);
  const std::vector opening = make_opening(100);
  const FeedMessage message{kWallOriginNs, 1, kWallOriginNs + now_ns_, 0, opening};
  send_message(opening);
  send_heartbeats_for(100 * kMillisecondNs);
  ASSERT_EQ(get_fresh_bid(), 100);
  hosts_[kPrimary]->report_feed_loss();
  if (GetParam()) send_heartbeats_for(5 * kMillisecondNs);
  hosts_[kPrimary]->crash_writer(now_ns_ + 50 * kMillisecondNs);
  if (GetParam()) hosts_[kPrimary]->wipe_segment();
  while (!hosts_[kPrimary]->can_publish()) run_for(kStepNs);
  publish_to_hosts(message);
  EXPECT_EQ(hosts_[kPrimary]->get_position().coverage, (FeedCoverage{1, 2, {2, 1}}));  // For its own host's readers.
  send_heartbeats_for(500 * kMillisecondNs);
  ASSERT_EQ(subscriber_->get_status(), Status::kLive);
  EXPECT_EQ(get_fresh_bid(), 0);
}

TEST_F(StatedLossOfOne, ReachesAPublisherThatStartedWithoutAnyContact) {
  send_heartbeats_for(100 * kMillisecondNs);
  const std::vector opening = make_opening(100);
  const FeedMessage message{kWallOriginNs, 1, kWallOriginNs + now_ns_, 0, opening};
  send_message(opening);
  hosts_[kPrimary]->report_feed_loss();
  send_heartbeats_for(100 * kMillisecondNs);
  hosts_[kPrimary]->crash_writer(now_ns_);
  hosts_[kPrimary]->wipe_segment();
  drop_datagrams(1U << 1U, 1U << kPrimary, 300 * kMillisecondNs);
  while (!hosts_[kPrimary]->can_publish()) run_for(kStepNs);
  publish_to_hosts(message);
  for (int count = 0; count < 1000; ++count, send_heartbeats_for(kMillisecondNs))
    ASSERT_EQ(get_fresh_bid(), 0) << "count=" << count;
  EXPECT_EQ(subscriber_->get_status(), Status::kLive);
}

// As at a remote site, the host reaches a recovery server but no publisher.
TEST_F(StatedLossOfOne, ThatOnlyAHostKnowsAdmitsATableWithALaterGap) {
  send_heartbeats_for(100 * kMillisecondNs);
  send_message(make_opening(100));
  hosts_[kPrimary]->report_feed_loss();
  send_updates_for(100 * kMillisecondNs, kOtherQuote);
  hosts_[kPrimary]->crash_writer(now_ns_);
  hosts_[kPrimary]->wipe_segment();
  network_.impair({kNeverNs, 1U << 1U, 1U << kPrimary, 1U << static_cast<unsigned>(Port::kWriter), 100});
  while (!hosts_[kPrimary]->can_publish()) run_for(kStepNs);
  ASSERT_EQ(load_snapshot(kPrimary, make_opening(101)), PublishResult::kAccepted);
  send_updates_for(500 * kMillisecondNs, kOtherQuote);
  ASSERT_EQ(hosts_[kPrimary]->get_position().coverage.stated_loss, StatedLoss{});
  EXPECT_EQ(get_fresh_bid(), 101);
  EXPECT_EQ(hosts_.back()->get_position().coverage.stated_loss, (StatedLoss{2, 1}));
}

// The parameter is whether the handler starts from a snapshot, and not by a rewind.
TEST_P(StatedLossOfOne, ThatOnlyAReaderKnowsAdmitsNoEarlierPrice) {
  send_heartbeats_for(100 * kMillisecondNs);
  const std::vector opening = make_opening(100);
  const FeedMessage message{kWallOriginNs, 1, kWallOriginNs + now_ns_, 0, opening};
  send_message(opening);
  hosts_[kPrimary]->report_feed_loss();
  send_heartbeats_for(300 * kMillisecondNs);
  for (const auto& host : hosts_) {
    host->crash_writer(now_ns_ + 200 * kMillisecondNs);
    host->crash_server(now_ns_ + 200 * kMillisecondNs);
    host->wipe_segment();
  }
  while (!hosts_[kPrimary]->can_publish()) run_for(kStepNs);
  if (GetParam()) {
    ++next_sequence_;
    ASSERT_EQ(load_snapshot(kPrimary, make_opening(101)), PublishResult::kAccepted);
  } else {
    publish_to_hosts(message);
  }
  send_updates_for(kSecondNs, kOtherQuote);
  ASSERT_EQ(get_fresh_bid(), GetParam() ? 101 : 0);
  if (GetParam()) return;
  test_support::expect_failure("stated-loss-forgotten-by-hosts",
                               [&] { EXPECT_EQ(subscriber_->get_status(), Status::kLive); });
}

class StatedLossOfThree : public ScriptedClusterFixture {
 protected:
  static constexpr std::uint32_t kThird = 2;

  StatedLossOfThree() : ScriptedClusterFixture(3) {}
};

TEST_F(StatedLossOfThree, LossOfOneStandbyReachesTheOther) {
  open_session();
  hosts_[kThird]->report_feed_loss();
  send_updates_for(5 * kMillisecondNs, kOtherQuote);
  for (const std::uint32_t index : {kPrimary, kThird}) crash_host(index);
  send_updates_for(kSecondNs, kOtherQuote);
  ASSERT_EQ(subscriber_->get_status(), Status::kLive);
  EXPECT_EQ(get_fresh_bid(), 0);
}

}  // namespace
}  // namespace furlong::simulation
