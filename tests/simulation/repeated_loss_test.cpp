// Stated losses among restatements and rewinds.

#include "simulation/scripted_cluster_fixture.hpp"

namespace furlong::simulation {
namespace {

class RepeatedLoss : public ScriptedClusterFixture {
 protected:
  static Update make_other_definition() { return make_definition(1, 1, Symbol::parse("BAC").value_or(Symbol{})); }
  static Update make_other_quote() { return make_quote(1, 1, {10, 11, 1, 1}); }
  void send_heartbeats_for(std::int64_t duration_ns) {
    for (const std::int64_t end_ns = now_ns_ + duration_ns; now_ns_ < end_ns; run_for(kMillisecondNs)) send_heartbeat();
  }
};

TEST_F(RepeatedLoss, AtOneSequenceInvalidatesTheRestatementBetweenThem) {
  open_session();
  for (const std::uint32_t host_index : {kPrimary, kStandby}) hosts_[host_index]->report_feed_loss();
  for (const std::uint32_t host_index : {kPrimary, kStandby}) restate_values(host_index, make_opening(100));
  send_heartbeats_for(10 * kMillisecondNs);
  ASSERT_EQ(get_fresh_bid(), 100);
  hosts_[kStandby]->report_feed_loss();
  send_heartbeats_for(10 * kMillisecondNs);
  EXPECT_EQ(get_fresh_bid(), 0);
  for (const std::uint32_t host_index : {kPrimary, kStandby}) restate_values(host_index, make_opening(101));
  send_updates_for(300 * kMillisecondNs, make_other_quote());
  EXPECT_EQ(get_fresh_bid(), 101);
}

TEST_F(RepeatedLoss, LossAfterAnOpeningRestatementIsAFeedGap) {
  for (const std::uint32_t host_index : {kPrimary, kStandby}) restate_values(host_index, make_opening(100));
  send_heartbeats_for(500 * kMillisecondNs);
  ASSERT_EQ(get_fresh_bid(), 100);
  hosts_[kPrimary]->report_feed_loss();
  send_updates_for(300 * kMillisecondNs, make_other_quote());
  EXPECT_EQ(subscriber_->get_status(), Status::kLive);
  EXPECT_EQ(get_fresh_bid(), 0);
}

class LossAfterTheStandbysRestatement : public RepeatedLoss {
 protected:
  void expect_invalid_until_restated() {
    restate_values(kStandby, make_opening(101));
    send_heartbeats_for(20 * kMillisecondNs);
    hosts_[kPrimary]->report_feed_loss();
    send_heartbeats_for(500 * kMillisecondNs);
    EXPECT_EQ(get_fresh_bid(), 0);
    crash_host(kPrimary);
    send_heartbeats_for(300 * kMillisecondNs);
    ASSERT_EQ(subscriber_->get_status(), Status::kLive);
    EXPECT_EQ(get_fresh_bid(), 0);
    restate_values(kStandby, make_opening(102));
    send_heartbeats_for(10 * kMillisecondNs);
    EXPECT_EQ(get_fresh_bid(), 102);
  }
};

TEST_F(LossAfterTheStandbysRestatement, IsNotUndoneByTheRetainedFeed) {
  open_session();
  ++next_sequence_;
  send_updates_for(300 * kMillisecondNs, make_other_quote());
  expect_invalid_until_restated();
}

TEST_F(LossAfterTheStandbysRestatement, IsNotUndoneByAStandbyThatStartedThere) {
  open_session();
  ++next_sequence_;
  send_updates_for(300 * kMillisecondNs, make_other_quote());
  hosts_[kStandby]->crash_writer(now_ns_);
  run_for(kMillisecondNs);
  expect_invalid_until_restated();
}

TEST_F(LossAfterTheStandbysRestatement, IsNotUndoneIfItRepeatsALoss) {
  open_session();
  hosts_[kPrimary]->report_feed_loss();
  send_heartbeats_for(300 * kMillisecondNs);
  expect_invalid_until_restated();
}

TEST_F(LossAfterTheStandbysRestatement, IsNotUndoneIfTheReportOfItsRepeatIsLost) {
  open_session();
  hosts_[kPrimary]->report_feed_loss();
  send_heartbeats_for(300 * kMillisecondNs);
  restate_values(kStandby, make_opening(101));
  drop_datagrams(1U << kPrimary, 1U << kStandby, kMillisecondNs);
  hosts_[kPrimary]->report_feed_loss();
  send_heartbeats_for(500 * kMillisecondNs);
  ASSERT_EQ(subscriber_->get_status(), Status::kLive);
  EXPECT_EQ(get_fresh_bid(), 0);
}

TEST_F(LossAfterTheStandbysRestatement, IsNotUndoneIfOnlyAPlainHostHasItsRepeat) {
  open_session();
  hosts_[kPrimary]->report_feed_loss();
  send_heartbeats_for(300 * kMillisecondNs);
  restate_values(kStandby, make_opening(101));
  drop_datagrams(1U << kPrimary, 1U << kStandby, kNeverNs);
  hosts_[kPrimary]->report_feed_loss();
  send_heartbeats_for(2 * kMillisecondNs);
  crash_host(kPrimary);
  for (int count = 0; count < 500; ++count) {
    send_heartbeats_for(kMillisecondNs);
    ASSERT_EQ(get_fresh_bid(), 0);
  }
  restate_values(kStandby, make_opening(102));
  send_heartbeats_for(10 * kMillisecondNs);
  EXPECT_EQ(get_fresh_bid(), 102);
}

TEST_F(LossAfterTheStandbysRestatement, IsNotUndoneIfItEndsASeriesWhoseReportsAreLost) {
  open_session();
  for (int count = 0; count < 3; ++count, send_heartbeats_for(kMillisecondNs)) hosts_[kPrimary]->report_feed_loss();
  restate_values(kStandby, make_opening(101));
  drop_datagrams(1U << kPrimary, 1U << kStandby, kMillisecondNs);
  hosts_[kPrimary]->report_feed_loss();
  send_heartbeats_for(kSecondNs);
  ASSERT_EQ(subscriber_->get_status(), Status::kLive);
  EXPECT_EQ(get_fresh_bid(), 0);
}

TEST_F(RepeatedLoss, SeriesIsTwoGapsAndKeepsTheMessageAfterIt) {
  open_session();
  for (const std::uint32_t host_index : {kPrimary, kStandby}) {
    for (int count = 0; count < 300; ++count, send_heartbeats_for(kMillisecondNs))
      hosts_[host_index]->report_feed_loss();
    send_message(make_opening(101));
    send_heartbeats_for(200 * kMillisecondNs);
    EXPECT_EQ(get_fresh_bid(), 101);
    EXPECT_EQ(std::exchange(reader_.gap_count, 0), 2U);
  }
}

TEST_F(RepeatedLoss, FirstLossOfTheStandbyInvalidatesARestatementAfterAnEarlierOne) {
  open_session();
  hosts_[kPrimary]->report_feed_loss();
  restate_values(kPrimary, make_opening(101));
  send_heartbeats_for(60 * kMillisecondNs);
  ASSERT_EQ(get_fresh_bid(), 101);
  hosts_[kStandby]->report_feed_loss();
  send_heartbeats_for(10 * kMillisecondNs);
  EXPECT_EQ(get_fresh_bid(), 0);
  restate_values(kStandby, make_opening(102));
  send_heartbeats_for(500 * kMillisecondNs);
  EXPECT_EQ(get_fresh_bid(), 102);
}

TEST_F(RepeatedLoss, OfTheStandbyOutlastsTheActivePublishersCrash) {
  open_session();
  hosts_[kStandby]->report_feed_loss();
  send_heartbeats_for(10 * kMillisecondNs);
  restate_values(kPrimary, make_opening(101));
  send_heartbeats_for(200 * kMillisecondNs);
  ASSERT_EQ(get_fresh_bid(), 101);
  crash_host(kPrimary);
  hosts_[kStandby]->report_feed_loss();
  send_heartbeats_for(500 * kMillisecondNs);
  ASSERT_EQ(subscriber_->get_status(), Status::kLive);
  EXPECT_EQ(get_fresh_bid(), 0);
}

TEST_F(RepeatedLoss, OfTheStandbyInvalidatesTheActiveHandlersOpeningRestatement) {
  restate_values(kPrimary, make_opening(100));
  send_heartbeats_for(500 * kMillisecondNs);
  ASSERT_EQ(get_fresh_bid(), 100);
  hosts_[kStandby]->report_feed_loss();
  send_heartbeats_for(10 * kMillisecondNs);
  EXPECT_EQ(get_fresh_bid(), 0);
}

TEST_F(RepeatedLoss, OfTheOtherHandlerDiscardsARestatementThatWaitsForAMessage) {
  open_session();
  const std::vector updates{make_other_quote()};
  const std::int64_t feed_time_ns = kWallOriginNs + now_ns_;
  send_message(updates, 1U << kStandby);
  restate_values(kPrimary, make_opening(100));
  hosts_[kStandby]->report_feed_loss();
  run_for(3 * kMillisecondNs);
  Host& primary = *hosts_[kPrimary];
  primary.publish(FeedMessage{kWallOriginNs, next_sequence_ - 1, feed_time_ns, primary.read_time_ns(), updates});
  send_heartbeats_for(100 * kMillisecondNs);
  ASSERT_EQ(subscriber_->get_status(), Status::kLive);
  EXPECT_EQ(get_fresh_bid(), 0);
  restate_values(kPrimary, make_opening(101));
  send_heartbeats_for(10 * kMillisecondNs);
  EXPECT_EQ(get_fresh_bid(), 101);
}

TEST_F(RepeatedLoss, OfARestartedHandlerIsNotTakenForAnOldOne) {
  open_session();
  hosts_[kStandby]->report_feed_loss();
  send_heartbeats_for(10 * kMillisecondNs);
  restate_values(kPrimary, make_opening(101));
  send_heartbeats_for(300 * kMillisecondNs);
  hosts_[kStandby]->crash_writer(now_ns_ + kMillisecondNs);
  send_heartbeats_for(10 * kMillisecondNs);
  ASSERT_EQ(get_fresh_bid(), 101);
  hosts_[kStandby]->report_feed_loss();
  send_heartbeats_for(10 * kMillisecondNs);
  EXPECT_EQ(get_fresh_bid(), 0);
}

TEST_F(RepeatedLoss, ThatASlowerStandbySharesBeforeTheFirstMessageKeepsTheRestatement) {
  send_heartbeats_for(500 * kMillisecondNs);
  hosts_[kPrimary]->report_feed_loss();
  restate_values(kPrimary, make_opening(101));
  send_heartbeats_for(10 * kMillisecondNs);
  hosts_[kStandby]->report_feed_loss();
  send_heartbeats_for(100 * kMillisecondNs);
  EXPECT_EQ(get_fresh_bid(), 101);
}

TEST_F(RepeatedLoss, ThatASlowerStandbySharesIsOneGap) {
  open_session();
  for (const std::int64_t bid_price : {101, 102}) {
    for (const std::uint32_t host_index : {kPrimary, kStandby}) {
      hosts_[host_index]->report_feed_loss();
      restate_values(host_index, make_opening(bid_price));
      send_heartbeats_for(20 * kMillisecondNs);
      EXPECT_EQ(get_fresh_bid(), bid_price);
    }
  }
  EXPECT_EQ(reader_.gap_count, 2U);
}

TEST_F(RepeatedLoss, OfTheStandbyInvalidatesTheActiveHandlersRestatement) {
  open_session();
  send_heartbeats_for(10 * kMillisecondNs);
  hosts_[kStandby]->report_feed_loss();
  send_heartbeats_for(10 * kMillisecondNs);
  restate_values(kPrimary, make_opening(100));
  send_heartbeats_for(10 * kMillisecondNs);
  ASSERT_EQ(get_fresh_bid(), 100);
  hosts_[kStandby]->report_feed_loss();
  send_heartbeats_for(10 * kMillisecondNs);
  EXPECT_EQ(get_fresh_bid(), 0);
  restate_values(kPrimary, make_opening(101));
  send_heartbeats_for(300 * kMillisecondNs);
  EXPECT_EQ(get_fresh_bid(), 101);
}

TEST_F(RepeatedLoss, OfBothHandlersKeepsTheirLaterRestatements) {
  open_session();
  for (const std::int64_t bid_price : {101, 102}) {
    for (const std::uint32_t host_index : {kPrimary, kStandby}) {
      hosts_[host_index]->report_feed_loss();
      restate_values(host_index, make_opening(bid_price));
    }
    send_heartbeats_for(500 * kMillisecondNs);
  }
  ASSERT_EQ(subscriber_->get_status(), Status::kLive);
  EXPECT_EQ(get_fresh_bid(), 102);
}

TEST_F(RepeatedLoss, ForwardedGapInsideABatchHasItsOwnSequence) {
  open_session();
  const std::array updates{make_bid(101), make_gap_update(1, 2), make_bid(102), make_bid(103)};
  Host& host = *hosts_[kPrimary];
  host.publish(FeedBatch{kWallOriginNs, next_sequence_, kWallOriginNs + now_ns_, host.read_time_ns(), updates});
  EXPECT_EQ(host.get_position().loss_sequence, next_sequence_ + 2);
  EXPECT_EQ(host.get_position().get_feed_position().next_sequence, next_sequence_ + updates.size());
}

TEST_F(RepeatedLoss, NewListingDoesNotHideTheStandbysRestatement) {
  open_session();
  hosts_[kStandby]->report_feed_loss();
  restate_values(kStandby, make_opening(100));
  send_heartbeats_for(10 * kMillisecondNs);
  send_message({make_other_definition()});
  send_updates_for(500 * kMillisecondNs, make_other_quote());
  EXPECT_EQ(get_fresh_bid(), 100);
}

TEST_F(RepeatedLoss, StandbyCopiesTheActiveHandlersRestatement) {
  open_session();
  hosts_[kPrimary]->report_feed_loss();
  restate_values(kPrimary, make_opening(100));
  send_heartbeats_for(10 * kMillisecondNs);
  send_updates_for(300 * kMillisecondNs, make_other_quote());
  crash_host(kPrimary);
  for (std::uint64_t count = 0; count <= config_.retained_feed_updates; ++count) {
    send_message({make_other_quote()});
    get_publisher(kStandby).advance_table();
  }
  send_updates_for(300 * kMillisecondNs, make_other_quote());
  EXPECT_EQ(get_fresh_bid(), 100);
}

}  // namespace
}  // namespace furlong::simulation
