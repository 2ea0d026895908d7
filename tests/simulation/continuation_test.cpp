#include "simulation/failover_fixture.hpp"

namespace furlong::simulation {
namespace {

void shorten_takeover_timeout(ClusterConfig& config) { config.takeover_timeout_ns = 3 * kMillisecondNs; }
using ContinuedEpoch = FailoverFixture<shorten_takeover_timeout>;

TEST_F(ContinuedEpoch, CrashCostsNoGapOnHostsAheadOfTheStandbyOrBehindIt) {
  const std::uint64_t snapshot_count = get_total(Counter::kSnapshotsBuilt);
  lose_live_data(0x00F0, kMillisecondNs);
  lose_live_data(0x0FF0 | 1U << kStandby, kMillisecondNs);
  world_.hosts[kPrimary]->crash_writer(kNeverNs);
  world_.hosts[kPrimary]->crash_server(kNeverNs);
  EXPECT_LT(wait_until_live(get_successor(first_epoch_)), 15 * kMillisecondNs);
  EXPECT_EQ(count_gaps(), 0U);
  EXPECT_EQ(get_total(Counter::kSnapshotsBuilt), snapshot_count);
}

TEST_F(ContinuedEpoch, HostsAreLiveWithoutProbingTheNewPublishersClock) {
  world_.network.impair({kNeverNs, 0xFFF0, Impairment::kAll, Impairment::kAll, 100});
  world_.hosts[kPrimary]->crash_writer(kNeverNs);
  EXPECT_LT(wait_until_live(get_successor(first_epoch_)), 6 * kMillisecondNs);
}

TEST_F(ContinuedEpoch, HandoversMakeNobodyStale) {
  for (std::uint32_t index = 0; index < 20; ++index) {
    request_handover(index % 2);
    for (int step = 0; step < 60; ++step) {
      world_.step();
      ASSERT_TRUE(are_plain_readers_live(first_epoch_));
    }
    expect_settled_on(1 - index % 2);
  }
  for (const auto& reader : world_.readers) EXPECT_EQ(reader->get_gap_count(), 0U);
}

TEST_F(ContinuedEpoch, StandbyWhoseFeedTrailsTheStreamAcceptsAHandover) {
  delay_feed(kStandby, 4 * kMillisecondNs);
  world_.run_for(100 * kMillisecondNs);
  request_handover(kPrimary);
  world_.run_for(30 * kMillisecondNs);
  expect_settled_on(kStandby);
  EXPECT_EQ(count_gaps(), 0U);
}

TEST_F(ContinuedEpoch, StandbyWhoseFeedIsTooLateToBeFreshRefusesAHandover) {
  delay_feed(kStandby, 10 * kMillisecondNs);
  world_.run_for(100 * kMillisecondNs);
  request_handover(kPrimary);
  for (int step = 0; step < 400; ++step) {
    world_.step();
    ASSERT_TRUE(are_plain_readers_live(first_epoch_));
  }
  expect_settled_on(kPrimary);
}

TEST_F(ContinuedEpoch, HostThatMissedSeveralEpochsRepairsAcrossThem) {
  isolate_host(kFirstPlainHost, 50 * kMillisecondNs);
  for (std::uint32_t index = 0; index < 3; ++index) {
    request_handover(index % 2);
    world_.run_for(15 * kMillisecondNs);
  }
  world_.run_for(60 * kMillisecondNs);
  expect_settled_on(kStandby);
  EXPECT_EQ(count_gaps(), 0U);
}

TEST_F(ContinuedEpoch, RepeatedStallsLengthenTheTimeout) {
  for (int count = 0; count < 20; ++count) {
    Host& active = *world_.hosts[world_.truth.epoch_hosts.rbegin()->second];
    active.writer_thread.paused_until_ns = world_.now_ns + 8 * kMillisecondNs;
    world_.run_for(100 * kMillisecondNs);
  }
  EXPECT_EQ(get_total(Counter::kTakeovers), 2U);
  EXPECT_EQ(count_gaps(), 0U);
}

TEST_F(ContinuedEpoch, CrashAfterStallsHaveEndedHasTheShortTimeout) {
  for (const std::uint32_t host_index : {kPrimary, kStandby, kPrimary}) {
    world_.hosts[host_index]->writer_thread.paused_until_ns = world_.now_ns + 40 * kMillisecondNs;
    world_.run_for(300 * kMillisecondNs);
  }
  expect_settled_on(kStandby);
  const Epoch epoch = world_.hosts[kStandby]->get_active_epoch();
  world_.hosts[kStandby]->crash_writer(kNeverNs);
  EXPECT_LT(wait_until_live(get_successor(epoch)), 6 * kMillisecondNs);
  EXPECT_EQ(count_gaps(), 0U);
}

TEST_F(ContinuedEpoch, RollingRestartCostsNoReaderAGap) {
  for (std::uint32_t index = 0; index < kHostCount; ++index) {
    if (index <= kStandby) request_handover(index);
    world_.run_for(5 * kMillisecondNs);
    world_.hosts[index]->stop_writer(world_.now_ns + 20 * kMillisecondNs);
    world_.run_for(150 * kMillisecondNs);
  }
  expect_settled_on(kPrimary);
  for (const auto& reader : world_.readers) EXPECT_EQ(reader->get_gap_count(), 0U);
}

using HandlersWithOtherIds = FailoverFixture<shorten_takeover_timeout, FaultKind::kDifferentIds>;

TEST_F(HandlersWithOtherIds, FallBackToAGapAndASnapshot) {
  world_.hosts[kPrimary]->crash_writer(kNeverNs);
  EXPECT_LT(wait_until_live(get_successor(first_epoch_)), 100 * kMillisecondNs);
  world_.run_for(50 * kMillisecondNs);
  EXPECT_EQ(count_gaps(), get_plain_readers().size());
}

TEST_F(HandlersWithOtherIds, AreNotTrustedBeforeAnUpdateWasCompared) {
  world_.truth.allows_feed_gaps = true;
  world_.feed_silence_end_ns = world_.now_ns + 200 * kMillisecondNs;
  world_.hosts[kStandby]->crash_writer(world_.now_ns + 10 * kMillisecondNs);
  world_.run_for(150 * kMillisecondNs);
  world_.hosts[kPrimary]->crash_writer(kNeverNs);
  EXPECT_LT(wait_until_live(get_successor(first_epoch_)), 550 * kMillisecondNs);
  EXPECT_GE(count_gaps(), get_plain_readers().size());
}

using HandlersWithOtherSourceTimes = FailoverFixture<shorten_takeover_timeout, FaultKind::kDifferentTimes>;

TEST_F(HandlersWithOtherSourceTimes, CostOnlyTheHostsThatWereAheadASnapshot) {
  lose_live_data(~(1U << kFirstPlainHost), kMillisecondNs);
  world_.hosts[kPrimary]->crash_writer(kNeverNs);
  world_.hosts[kPrimary]->crash_server(kNeverNs);
  EXPECT_LT(wait_until_live(get_successor(first_epoch_)), 50 * kMillisecondNs);
  EXPECT_EQ(count_gaps(), World::kReadersPerHost);
}

}  // namespace
}  // namespace furlong::simulation
