// Losses that one handler states, and kFeedGap updates, which every handler has.

#include "simulation/scripted_cluster_fixture.hpp"
#include "support/expected_failure.hpp"

namespace furlong::simulation {
namespace {

constexpr Update kGapUpdate{.kind = UpdateKind::kFeedGap};
const Update kOtherQuote = make_quote(1, 1, {50, 51, 1, 1});

// The parameter is the host whose handler states the loss.
class StatedLoss : public ScriptedClusterFixture, public testing::WithParamInterface<std::uint32_t> {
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
INSTANTIATE_TEST_SUITE_P(EitherHandler, StatedLoss, testing::Values(0U, 1U));

TEST_P(StatedLoss, OfOneHandlerIsAFeedGapUntilTheFeedRestates) {
  open_session();
  hosts_[GetParam()]->report_feed_loss();
  expect_lasting_gap();
  send_openings_for(300 * kMillisecondNs, 102);
  EXPECT_EQ(get_fresh_bid(), 102);
  for (const std::uint32_t index : {kPrimary, kStandby}) EXPECT_TRUE(get_publisher(index).is_ready());
}

TEST_P(StatedLoss, BeforeAJumpIsAFeedGap) {
  open_session();
  hosts_[GetParam()]->report_feed_loss();
  send_message({kOtherQuote}, 1U << get_other_index());
  expect_lasting_gap();
}

TEST_P(StatedLoss, OutlastsTheProcessThatStatedIt) {
  open_session();
  hosts_[GetParam()]->report_feed_loss();
  run_for(kMillisecondNs);
  hosts_[GetParam()]->crash_writer(50 * kMillisecondNs);
  expect_lasting_gap();
}

TEST_P(StatedLoss, OutlastsARestartAndRewindOfEveryHandler) {
  open_session();
  hosts_[GetParam()]->report_feed_loss();
  send_heartbeats_for(100 * kMillisecondNs);
  for (const std::uint32_t index : {kPrimary, kStandby}) hosts_[index]->crash_writer(50 * kMillisecondNs);
  run_for(100 * kMillisecondNs);
  replay_session(kAllHosts);
  expect_lasting_gap();
}

TEST_P(StatedLoss, OutlastsTheSegmentsOfEveryPublisher) {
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

TEST_P(StatedLoss, OfARestartedHandlerReachesOneThatWasDown) {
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

TEST_P(StatedLoss, CostsNoFurtherGapWhenAStandbyRestartsAfterALaterSnapshot) {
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

TEST_P(StatedLoss, ReachesAPublisherThatWasCutOff) {
  open_session();
  drop_datagrams(1U << GetParam(), 1U << get_other_index(), 10 * kMillisecondNs);
  hosts_[GetParam()]->report_feed_loss();
  send_updates_for(20 * kMillisecondNs, kOtherQuote);
  expect_lasting_gap();
}

TEST_P(StatedLoss, OfBothHandlersSomeMessagesApartIsAFeedGap) {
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

TEST_P(StatedLoss, OfAHandlerThatCrashesAtOnceIsAFeedGap) {
  open_session();
  hosts_[GetParam()]->report_feed_loss();
  crash_host(GetParam());
  send_updates_for(config_.max_age_ns, kOtherQuote);  // The active publisher has not sent its gap.
  expect_lasting_gap();
}

class UnannouncedLoss : public StatedLoss {};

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
  test_support::expect_failure("unannounced-stated-loss", [&] { EXPECT_EQ(get_fresh_bid(), 0); });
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
  test_support::expect_failure("unannounced-stated-loss", [&] { EXPECT_EQ(get_fresh_bid(), 0); });
}

class LossWithSnapshot : public StatedLoss {};

TEST_F(LossWithSnapshot, AtTheSameSequenceLeavesTheStandbyReady) {
  open_session();
  hosts_[kPrimary]->report_feed_loss();
  ASSERT_EQ(load_snapshot(kPrimary, make_opening(101)), PublishResult::kAccepted);
  send_updates_for(500 * kMillisecondNs, kOtherQuote);
  ASSERT_EQ(get_fresh_bid(), 101);
  test_support::expect_failure("snapshot-at-stated-loss", [&] { EXPECT_TRUE(get_publisher(kStandby).is_ready()); });
}

TEST_P(StatedLoss, IsAFeedGapIfTheOtherHandlerCrashesBeforeItSuppliesIt) {
  open_session();
  hosts_[GetParam()]->report_feed_loss();
  crash_host(get_other_index());
  send_updates_for(kSecondNs, make_bid(102));
  ASSERT_EQ(subscriber_->get_status(), Status::kLive);
  EXPECT_EQ(get_fresh_bid(), 0);
  EXPECT_NE(reader_.gap_count, 0U);
}

TEST_P(StatedLoss, OfBothHandlersInAQuietMarketIsAFeedGap) {
  open_session();
  for (const std::uint32_t index : {GetParam(), get_other_index()}) {
    hosts_[index]->report_feed_loss();
    send_heartbeats_for(500 * kMillisecondNs);
  }
  ASSERT_EQ(subscriber_->get_status(), Status::kLive);
  EXPECT_EQ(get_fresh_bid(), 0);
}

TEST_P(StatedLoss, OfTheOnlyRunningHandlerAtTheFirstSequenceLeavesTheVolumeUnknown) {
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

// The parameter is the host that crashes.
class GapUpdate : public StatedLoss {};
INSTANTIATE_TEST_SUITE_P(EitherHandler, GapUpdate, testing::Values(0U, 1U));

TEST_P(GapUpdate, VoidsTheUpdatesBeforeItAndOutlastsEitherHandler) {
  open_session();
  std::vector updates = make_opening(101);
  updates.push_back(kGapUpdate);
  send_message(updates);
  crash_host(GetParam());
  send_heartbeats_for(kSecondNs);
  ASSERT_EQ(subscriber_->get_status(), Status::kLive);
  EXPECT_EQ(get_fresh_bid(), 0);
  send_openings_for(5 * kMillisecondNs, 102);
  EXPECT_EQ(get_fresh_bid(), 102);
}

TEST_P(GapUpdate, InTheFirstMessageOfASessionOutlastsEitherHandler) {
  open_session();
  const std::int64_t start_ns = kWallOriginNs + now_ns_;
  std::vector updates = make_opening(200);
  updates.insert(updates.begin(), kGapUpdate);
  publish_to_hosts(FeedMessage{start_ns, 1, start_ns, 0, updates});
  run_for(kMillisecondNs);
  crash_host(GetParam());
  for (int count = 0; count < 600; ++count, run_for(kMillisecondNs))
    publish_to_hosts(FeedHeartbeat{start_ns, 2, kWallOriginNs + now_ns_});
  EXPECT_EQ(get_fresh_bid(), 200);
  EXPECT_EQ(subscriber_->get_fresh_volume({0}), std::nullopt);
}

class ThreeHandlers : public ScriptedClusterFixture {
 protected:
  static constexpr std::uint32_t kThird = 2;

  ThreeHandlers() : ScriptedClusterFixture(3) {}
};

TEST_F(ThreeHandlers, GapUpdateReachesReadersThroughAPublisherThatWasCutOff) {
  open_session();
  drop_datagrams(kAllHosts, 1U << kThird, 300 * kMillisecondNs);
  drop_datagrams(1U << kThird, kAllHosts, 300 * kMillisecondNs);
  send_message({kGapUpdate});
  for (const std::uint32_t index : {kPrimary, kStandby}) crash_host(index);
  send_heartbeats_for(2 * kSecondNs);
  ASSERT_EQ(subscriber_->get_status(), Status::kLive);
  EXPECT_EQ(get_fresh_bid(), 0);
}

TEST_F(ThreeHandlers, LossOfOneStandbyReachesTheOther) {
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
