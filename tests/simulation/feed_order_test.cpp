// The rules of docs/feeds.md in a cluster. The readers' checks throw on any wrong, old or repeated value.

#include "simulation/failover_fixture.hpp"
#include "simulation/feed_faults.hpp"

namespace furlong::simulation {
namespace {

using enum FaultKind;
using FeedOrder = FailoverFixture<>;

TEST_F(FeedOrder, WipedHostDoesNotTakeItsReadersBackToALateFeed) {
  world_.truth.allows_feed_gaps = true;
  delay_feed(kStandby, 400 * kMillisecondNs);
  world_.run_for(500 * kMillisecondNs);
  isolate_host(kStandby, 600 * kMillisecondNs);
  world_.run_for(600 * kMillisecondNs);
  const Epoch late_epoch = world_.hosts[kStandby]->get_active_epoch();
  ASSERT_GT(late_epoch, first_epoch_);

  constexpr std::uint32_t kSide = 1U << kStandby | 1U << kFirstPlainHost;
  world_.network.impair({kNeverNs, kSide, ~kSide, Impairment::kAll, 100});
  world_.network.impair({kNeverNs, ~kSide, kSide, Impairment::kAll, 100});
  world_.hosts[kFirstPlainHost]->crash_writer(world_.now_ns + 5 * kMillisecondNs);
  world_.hosts[kFirstPlainHost]->wipe_segment();
  world_.run_for(300 * kMillisecondNs);
  EXPECT_EQ(world_.hosts[kFirstPlainHost]->get_position().epoch, late_epoch);
  EXPECT_EQ(get_plain_readers().front()->get_epoch(), first_epoch_);
  world_.run_for(200 * kMillisecondNs);
  EXPECT_EQ(get_plain_readers().front()->get_epoch(), late_epoch);
}

TEST_F(FeedOrder, ResetThatAWipedHostLearnsAgainDoesNotTakeItsReadersBack) {
  world_.truth.allows_feed_gaps = true;
  world_.feed_operator.suspend_until(kNeverNs);
  const std::int64_t first_start_ns = world_.feed.get_run().get_session_start_ns();
  world_.feed_operator.reset_feed(world_, kPrimary);
  world_.run_for(300 * kMillisecondNs);
  isolate_host(kPrimary, 1500 * kMillisecondNs);
  world_.hosts[kStandby]->crash_writer(kNeverNs);
  world_.hosts[kPrimary]->crash_writer(world_.now_ns + 10 * kMillisecondNs);
  world_.hosts[kPrimary]->wipe_segment();
  world_.hosts[kPrimary]->crash_server(world_.now_ns);
  world_.feed.start_session();
  world_.run_for(1490 * kMillisecondNs);
  ReaderChecker& reader = *world_.readers.front();
  ASSERT_TRUE(reader.is_live()) << world_.log;
  ASSERT_EQ(world_.hosts[kPrimary]->get_position().feed_generation, 0);

  world_.feed.start_session(first_start_ns + kSecondNs);
  world_.run_for(kSecondNs);
  EXPECT_NE(world_.hosts[kPrimary]->get_position().feed_generation, 0);
  reader.step(world_.now_ns);  // Selects its clock.
  EXPECT_FALSE(reader.is_live());
  world_.feed_operator.reset_feed(world_, kPrimary);
  world_.run_for(kSecondNs);
  EXPECT_TRUE(reader.is_live());
}

TEST_F(FeedOrder, HeldFeedIsStaleUntilItIsTimelyAgain) {
  for (const std::uint32_t host_index : {kPrimary, kStandby}) delay_feed(host_index, 20 * kMillisecondNs);
  expect_nothing_fresh_for(500 * kMillisecondNs);
  for (const std::uint32_t host_index : {kPrimary, kStandby}) delay_feed(host_index, 0);
  EXPECT_LT(wait_until_live(first_epoch_), 25 * kMillisecondNs);
  EXPECT_EQ(get_total(Counter::kTakeovers), 1U);
}

TEST_F(FeedOrder, SeriesOfLossesWithoutAnUpdateIsOneGap) {
  world_.truth.allows_feed_gaps = true;
  world_.hosts[kStandby]->crash_writer(kNeverNs);
  world_.quiet_market_end_ns = kNeverNs;
  world_.run_for(10 * kMillisecondNs);
  for (int count = 0; count < 100; ++count) {
    world_.hosts[kPrimary]->report_feed_loss();
    world_.run_for(kMillisecondNs);
  }
  EXPECT_EQ(get_plain_readers().front()->get_gap_count(), 1U);
}

TEST_F(FeedOrder, ConflictStaysNamedAfterThePublishersHaveCrashed) {
  world_.feed_operator.suspend_until(kNeverNs);
  world_.feed.start_session(world_.feed.get_run().get_session_start_ns());
  world_.run_for(200 * kMillisecondNs);
  for (const std::uint32_t host_index : {kPrimary, kStandby}) world_.hosts[host_index]->crash_writer(world_.now_ns);
  world_.run_for(kSecondNs);
  for (const auto& reader : world_.readers) {
    reader->step(world_.now_ns);  // Selects its clock.
    EXPECT_NE(reader->describe_staleness().find("reason=feed_conflict"), std::string::npos)
        << reader->describe_staleness();
  }
}

TEST_F(FeedOrder, OneWayLinkFailureCausesNoRepeatedElections) {
  world_.network.impair({kNeverNs, 1U << kPrimary, ~(1U << kPrimary), Impairment::kAll, 100});
  world_.run_for(5 * kSecondNs);
  EXPECT_TRUE(are_plain_readers_live(get_successor(first_epoch_)));
  EXPECT_EQ(get_total(Counter::kTakeovers), 2U);
}

TEST_F(FeedOrder, CorrectedSourceClockNeedsNoOperator) {
  world_.feed.clock_error_ns = 50 * kMillisecondNs;
  expect_nothing_fresh_for(200 * kMillisecondNs);
  world_.hosts[kStandby]->crash_writer(world_.now_ns + 100 * kMillisecondNs);
  world_.feed.clock_error_ns = 0;
  world_.run_for(55 * kMillisecondNs);
  EXPECT_TRUE(are_plain_readers_live(first_epoch_));
  world_.run_for(300 * kMillisecondNs);
  world_.hosts[kPrimary]->crash_writer(kNeverNs);
  EXPECT_LT(wait_until_live(get_successor(first_epoch_)), 80 * kMillisecondNs);
  EXPECT_EQ(world_.feed_operator.get_reset_count(), 0U);
}

TEST_F(FeedOrder, FeedGapOfTheLastSessionCausesNoTakeover) {
  world_.truth.allows_feed_gaps = true;
  for (const std::uint32_t host_index : {kPrimary, kStandby}) lose_feed_messages(host_index);
  world_.run_for(300 * kMillisecondNs);
  delay_feed(kPrimary, kMillisecondNs);
  world_.feed.start_session();
  world_.run_for(300 * kMillisecondNs);
  EXPECT_EQ(get_count(kStandby, Counter::kTakeovers), 0U) << world_.log;
  expect_settled_on(kPrimary);
}

template <typename Fixture>
class AnyFeedPath : public Fixture {};
using FeedPaths = testing::Types<FeedOrder, FailoverFixture<keep_config, kUdpFeed, kTwoLines>>;
TYPED_TEST_SUITE(AnyFeedPath, FeedPaths);

TYPED_TEST(AnyFeedPath, ReusedSessionStartIsStaleUntilOneReset) {
  World& world = this->world_;
  world.feed_operator.suspend_until(world.now_ns + 2 * kSecondNs);
  world.feed.start_session(world.feed.get_run().get_session_start_ns());
  this->expect_nothing_fresh_for(1996 * kMillisecondNs);
  world.run_for(50 * kMillisecondNs);
  const std::optional<Epoch> epoch = world.find_settled_epoch();
  EXPECT_GT(epoch, this->first_epoch_) << world.log;
  world.run_for(kSecondNs);
  EXPECT_EQ(world.find_settled_epoch(), epoch);
  EXPECT_EQ(world.feed_operator.get_reset_count(), 1U);
}

TYPED_TEST(AnyFeedPath, StrayHeartbeatsAndImpossibleSessionsDisturbNobody) {
  World& world = this->world_;
  for (const FaultKind kind : {kStrayHeartbeats, kImpossibleSession, kOutlierSequence}) {
    start_feed_fault(world, kind, 0, world.now_ns + 100 * kMillisecondNs);
    for (int step = 0; step < 500; ++step) {
      world.step();
      ASSERT_EQ(world.find_settled_epoch(), this->first_epoch_);
    }
  }
}

using UdpFeed = FailoverFixture<keep_config, kUdpFeed>;

// Nothing would show that the standby has another use of the session start.
TEST_F(UdpFeed, StreamWhoseMessagesHaveNoMarkIsNotContinuedFromASnapshot) {
  world_.truth.allows_feed_gaps = true;
  world_.feed_operator.suspend_until(kNeverNs);
  world_.feed.start_session();
  world_.quiet_market_end_ns = world_.now_ns + 300 * kMillisecondNs;
  world_.feed_operator.reset_feed(world_, kPrimary);
  world_.run_for(299 * kMillisecondNs);

  const std::uint32_t active_index = world_.truth.epoch_hosts.rbegin()->second;
  // Only the live data leaves the publisher, and no status.
  world_.network.impair({kNeverNs, 1U << active_index, Impairment::kAll, ~kLivePortMask, 100});
  // The standby misses more of it than the rings hold.
  lose_live_data(1U << (1 - active_index), 8 * kMillisecondNs, 100);
  ASSERT_TRUE(world_.hosts[kFirstPlainHost]->get_stream_state().lacks_feed_mark());
  world_.hosts[active_index]->crash_writer(kNeverNs);
  world_.hosts[active_index]->crash_server(kNeverNs);
  world_.run_for(40 * kMillisecondNs);
  ASSERT_TRUE(world_.hosts[1 - active_index]->get_stream_state().lacks_feed_mark());
  world_.run_for(500 * kMillisecondNs);
  EXPECT_TRUE(are_plain_readers_live(world_.hosts[1 - active_index]->get_active_epoch()));
  EXPECT_FALSE(world_.hosts[1 - active_index]->get_stream_state().epoch_start.is_continuation()) << world_.log;
}

// A late stream passes through every position, so one that ends at a standby's first message may be of another run.
TEST_F(UdpFeed, StandbyStillKnowsAfterTheCrashThatTheStreamWasLate) {
  world_.feed_operator.suspend_until(kNeverNs);
  delay_feed(kPrimary, 300 * kMillisecondNs);
  delay_feed(kStandby, 2 * kSecondNs);
  world_.run_for(400 * kMillisecondNs);
  world_.hosts[kPrimary]->crash_writer(kNeverNs);
  world_.run_for(100 * kMillisecondNs);
  const StreamState stream = world_.hosts[kStandby]->get_stream_state();
  EXPECT_FALSE(stream.is_mark_comparable(stream.get_feed_position().next_sequence, true));
}

TEST_F(UdpFeed, PublishersThatRestartInTurnInAQuietMarketKeepTheState) {
  world_.quiet_market_end_ns = world_.now_ns + 1500 * kMillisecondNs;
  for (const std::uint32_t host_index : {kPrimary, kStandby}) {
    world_.run_for(500 * kMillisecondNs);
    world_.hosts[host_index]->crash_writer(world_.now_ns + 100 * kMillisecondNs);
  }
  world_.run_for(600 * kMillisecondNs);
  expect_settled_on(kPrimary);
  expect_complete_state();
  EXPECT_EQ(count_gaps(), 0U);
}

TEST_F(FeedOrder, LinkedStandbyThatHasShownNoInstrumentIdIsNotReady) {
  world_.quiet_market_end_ns = world_.now_ns + 500 * kMillisecondNs;
  world_.hosts[kStandby]->crash_writer(world_.now_ns + 100 * kMillisecondNs);
  world_.run_for(490 * kMillisecondNs);
  EXPECT_EQ(world_.hosts[kStandby]->get_publisher()->get_readiness(), StandbyReadiness::kFeedUnverified);
  world_.run_for(30 * kMillisecondNs);
  EXPECT_TRUE(world_.hosts[kStandby]->get_publisher()->is_ready());
}

using UntimedHeartbeats = FailoverFixture<keep_config, kUntimedHeartbeats>;

TEST_F(UntimedHeartbeats, DoNotHideADelayInABusyMarket) {
  for (const std::uint32_t host_index : {kPrimary, kStandby}) delay_feed(host_index, 20 * kMillisecondNs);
  expect_nothing_fresh_for(kSecondNs);
  EXPECT_EQ(get_count(kStandby, Counter::kTakeovers), 0U) << world_.log;
}

TEST_F(FeedOrder, MessageThatIsOlderThanTheHeartbeatBeforeItIsAConflict) {
  world_.truth.allows_feed_gaps = world_.truth.defers_liveness_violations = true;  // The model has no such message.
  world_.quiet_market_end_ns = kNeverNs;
  world_.run_for(200 * kMillisecondNs);
  Host& host = *world_.hosts[kPrimary];
  const FeedRun& run = world_.feed.get_run();
  const std::int64_t feed_time_ns = world_.feed.get_clock_ns() - 100 * kMillisecondNs;
  host.publish(FeedMessage{run.get_session_start_ns(), run.get_next_sequence(), feed_time_ns, host.read_time_ns(), {}});
  world_.run_for(2 * kMillisecondNs);
  EXPECT_EQ(get_count(kPrimary, Counter::kFeedConflict), 1U);
}

TEST_F(FeedOrder, StandbyFindsAReusedSessionStartInAMarkThatFollowsItsMessages) {
  world_.truth.allows_feed_gaps = true;
  world_.feed_operator.suspend_until(kNeverNs);
  world_.feed_lines[kPrimary].loss_percent = 100;
  world_.feed_lines[kPrimary].loss_end_ns = kNeverNs;
  Host& standby = *world_.hosts[kStandby];
  standby.crash_writer(world_.now_ns + 20 * kMillisecondNs);
  standby.wipe_segment();
  isolate_host(kStandby, 60 * kMillisecondNs);
  world_.run_for(20 * kMillisecondNs);
  world_.feed.start_session(world_.feed.get_run().get_session_start_ns());
  world_.run_for(20 * kMillisecondNs);
  world_.quiet_market_end_ns = kNeverNs;
  ASSERT_EQ(get_count(kStandby, Counter::kFeedConflict), 0U);
  world_.run_for(100 * kMillisecondNs);
  EXPECT_EQ(get_count(kStandby, Counter::kFeedConflict), 1U);
}

TEST_F(FeedOrder, FirstMessageOfASessionIsPublishedWithAFeedMark) {
  world_.truth.allows_feed_gaps = true;
  world_.feed.start_session();
  Host& host = *world_.hosts[kPrimary];
  const std::int64_t start_ns = world_.feed.get_run().get_session_start_ns();
  host.publish(FeedMessage{start_ns, 1, start_ns, host.read_time_ns(), {}});
  EXPECT_EQ(host.get_stream_state().feed_mark.next_sequence, 2U);
}

using RewindingHandlers = FailoverFixture<keep_config, kRewinds>;

TEST_F(RewindingHandlers, RebuildTheStateWithoutRepeatingATrade) {
  world_.truth.allows_feed_gaps = true;
  for (const std::uint32_t host_index : {kPrimary, kStandby}) {
    world_.feed_lines[host_index].rewind_percent = 100;
    world_.hosts[host_index]->crash_writer(world_.now_ns + 10 * kMillisecondNs);
  }
  world_.run_for(500 * kMillisecondNs);
  EXPECT_GT(world_.find_settled_epoch(), first_epoch_);
  expect_complete_state();
}

class RewindingStandby : public ClusterFixture {
 protected:
  RewindingStandby() : ClusterFixture(make_config(), {kRewinds, kNoRefresh}) {}
};

TEST_F(RewindingStandby, ReplacesAStreamWithAFeedGapOnce) {
  world_.truth.allows_feed_gaps = true;
  world_.feed.get_run().stop_defining();
  for (FeedLine& line : world_.feed_lines) {
    line.loss_end_ns = world_.now_ns + 5 * kMillisecondNs;
    line.loss_percent = line.rewind_percent = 100;
  }
  world_.run_for(300 * kMillisecondNs);
  ASSERT_GT(world_.hosts[kPrimary]->get_position().coverage.complete_from, 1U);
  const std::uint64_t gap_count = world_.readers.back()->get_gap_count();
  world_.hosts[kStandby]->crash_writer(world_.now_ns + 10 * kMillisecondNs);
  world_.run_for(500 * kMillisecondNs);
  EXPECT_EQ(world_.find_settled_epoch(), world_.hosts[kStandby]->get_active_epoch());
  EXPECT_EQ(world_.hosts.back()->get_position().coverage, FeedCoverage{});
  EXPECT_EQ(world_.readers.back()->get_gap_count(), gap_count + 1);
  EXPECT_EQ(world_.count_ready_standbys(), 1U);
}

using HandlersWithSnapshots = FailoverFixture<keep_config, kVariableMessages, kHandlerSnapshots>;

TEST_F(HandlersWithSnapshots, LateJoinerBecomesReadyAndContinuesTheStream) {
  world_.hosts[kStandby]->crash_writer(world_.now_ns + 100 * kMillisecondNs);
  world_.hosts[kStandby]->wipe_segment();
  world_.run_for(400 * kMillisecondNs);
  EXPECT_TRUE(world_.hosts[kStandby]->get_publisher()->is_ready());
  world_.hosts[kPrimary]->crash_writer(kNeverNs);
  EXPECT_LT(wait_until_live(get_successor(first_epoch_)), 80 * kMillisecondNs);
  EXPECT_EQ(count_gaps(), 0U);
}

using VariableMessages = FailoverFixture<keep_config, kVariableMessages>;

TEST_F(VariableMessages, SessionWhoseFirstMessageHasNoUpdateStillEndsTheEarlierOnes) {
  world_.truth.allows_feed_gaps = true;
  world_.feed_operator.suspend_until(kNeverNs);
  const std::int64_t earlier_start_ns = world_.feed.get_run().get_session_start_ns() - kSecondNs;
  world_.quiet_market_end_ns = world_.now_ns + 100 * kMillisecondNs;
  world_.feed.start_session();
  world_.feed.get_run().generate_empty_messages(1);
  world_.run_for(100 * kMillisecondNs);
  world_.feed.start_session(earlier_start_ns);
  for (const std::uint32_t host_index : {kPrimary, kStandby}) world_.hosts[host_index]->crash_writer(world_.now_ns);
  expect_nothing_fresh_for(kSecondNs);
}

// Its feed may be an earlier use of the session start, with updates where the stream's messages had none.
TEST_F(VariableMessages, StandbyThatIsBehindTheStreamsEmptyMessagesDoesNotTakeOver) {
  world_.feed_operator.suspend_until(kNeverNs);
  world_.quiet_market_end_ns = kNeverNs;
  world_.run_for(20 * kMillisecondNs);
  world_.feed_lines[kStandby].loss_percent = 100;
  world_.feed_lines[kStandby].loss_end_ns = kNeverNs;
  FeedRun& run = world_.feed.get_run();
  const std::uint64_t next_sequence = run.get_next_sequence();
  run.generate_empty_messages(100);
  world_.run_for(50 * kMillisecondNs);
  Host& standby = *world_.hosts[kStandby];
  ASSERT_GE(standby.get_stream_state().get_feed_position().next_sequence, next_sequence + 100);
  world_.hosts[kPrimary]->crash_writer(kNeverNs);
  for (int step = 0; step < 500; ++step) {
    standby.publish(FeedHeartbeat{run.get_session_start_ns(), next_sequence, kNoFeedTime, standby.read_time_ns()});
    world_.run_for(kMillisecondNs);
    ASSERT_EQ(standby.get_active_epoch(), Epoch{});
  }
}

using HandlersWithOwnIds = FailoverFixture<keep_config, kDifferentIds>;

TEST_F(HandlersWithOwnIds, DoNotContinueWhatTheOtherAddedToTheirEmptyTable) {
  world_.truth.allows_feed_gaps = true;
  world_.feed_operator.suspend_until(kNeverNs);
  world_.quiet_market_end_ns = world_.now_ns + 400 * kMillisecondNs;
  world_.feed.start_session();
  world_.feed_operator.reset_feed(world_, kPrimary);
  world_.run_for(200 * kMillisecondNs);
  request_handover(kPrimary);
  world_.run_for(200 * kMillisecondNs);
  ASSERT_NE(world_.hosts[kStandby]->get_active_epoch(), Epoch{}) << world_.log;
  world_.feed_lines[kPrimary].loss_percent = 100;
  world_.feed_lines[kPrimary].loss_end_ns = world_.now_ns + 20 * kMillisecondNs;
  world_.quiet_market_end_ns = 0;
  world_.run_for(15 * kMillisecondNs);
  world_.quiet_market_end_ns = world_.now_ns + 300 * kMillisecondNs;
  world_.run_for(100 * kMillisecondNs);
  EXPECT_FALSE(world_.hosts[kPrimary]->get_publisher()->is_ready());
  world_.hosts[kStandby]->crash_writer(kNeverNs);
  world_.run_for(600 * kMillisecondNs);
  EXPECT_GT(count_gaps(), 1U);
}

using HandlersWithOtherIdsAndBadUpdates = FailoverFixture<keep_config, kDifferentIds, kManyBadUpdates>;

TEST_F(HandlersWithOtherIdsAndBadUpdates, NeverCountAsMatching) {
  for (int restart_count = 0; restart_count < 30; ++restart_count) {
    world_.hosts[kStandby]->crash_writer(world_.now_ns);
    for (int step = 0; step < 100; ++step) {
      world_.step();
      ASSERT_FALSE(world_.hosts[kStandby]->get_publisher()->is_ready());
    }
  }
}

void shorten_timeout_and_retention(ClusterConfig& config) {
  config.takeover_timeout_ns = 3 * kMillisecondNs;
  config.retained_feed_updates = 1024;
}
using BusyFeed = FailoverFixture<shorten_timeout_and_retention>;

TEST_F(BusyFeed, CrashAfterPausesIsTakenOverWithinTheRetainedFeed) {
  const auto get_active_host = [&]() -> Host& { return *world_.hosts[world_.truth.epoch_hosts.rbegin()->second]; };
  for (int count = 0; count < 6; ++count) {
    get_active_host().writer_thread.paused_until_ns = world_.now_ns + 80 * kMillisecondNs;
    world_.run_for(200 * kMillisecondNs);
  }
  world_.burst_size = 10;  // The retained feed then covers 25 ms.
  world_.burst_end_ns = kNeverNs;
  world_.run_for(50 * kMillisecondNs);
  const Epoch epoch = get_active_host().get_active_epoch();
  get_active_host().crash_writer(kNeverNs);
  EXPECT_LT(wait_until_live(get_successor(epoch)), 25 * kMillisecondNs);
  EXPECT_EQ(count_gaps(), 0U);
}

}  // namespace
}  // namespace furlong::simulation
