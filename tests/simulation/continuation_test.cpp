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
  delay_feed(kStandby, kMillisecondNs);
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

TEST_F(ContinuedEpoch, SecondFeedGapOfTheActivePublisherWaitsForADescheduledStandby) {
  world_.hosts[kStandby]->writer_thread.paused_until_ns = world_.now_ns + 8 * kMillisecondNs;
  for (int count = 0; count < 2; ++count) {
    lose_feed_messages(kPrimary);
    world_.burst_end_ns += 2 * kMillisecondNs;
    world_.run_for(3 * kMillisecondNs);
  }
  world_.run_for(kMillisecondNs);
  ASSERT_EQ(get_count(kPrimary, Counter::kFeedGaps), 2U);
  world_.run_for(100 * kMillisecondNs);
  expect_settled_on(kStandby);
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

// The reorder window is a small part of the rings, and the plain hosts have the smallest ones.
void shrink_reorder_window(ClusterConfig& config) {
  config.reorder_window_updates = 256;
  for (HostConfig& host : config.hosts) host.ring_slots = host.is_recovery ? 16'384 : 4096;
}

class SmallReorderWindow : public FailoverFixture<shrink_reorder_window> {
 protected:
  void start_burst(std::int64_t duration_ns) {
    world_.burst_size = 5;
    world_.burst_end_ns = world_.now_ns + duration_ns;
  }
  [[nodiscard]] std::uint64_t get_sequence(std::uint32_t host_index) const {
    return get_count(host_index, Counter::kSequence);
  }
};

TEST_F(SmallReorderWindow, HostRepairsAnOutageThatExceedsIt) {
  start_burst(100 * kMillisecondNs);
  isolate_host(kFirstPlainHost, 50 * kMillisecondNs);
  world_.run_for(50 * kMillisecondNs);
  ASSERT_GT(get_sequence(kPrimary) - get_sequence(kFirstPlainHost), 2 * world_.config.reorder_window_updates);
  world_.run_for(100 * kMillisecondNs);
  expect_settled_on(kPrimary);
  EXPECT_EQ(count_gaps(), 0U);
}

TEST_F(SmallReorderWindow, HostRepairsATakeoversBacklogThatExceedsIt) {
  start_burst(100 * kMillisecondNs);
  world_.hosts[kPrimary]->crash_writer(kNeverNs);
  isolate_host(kFirstPlainHost, 60 * kMillisecondNs);
  world_.run_for(60 * kMillisecondNs);
  ASSERT_GT(get_sequence(kStandby) - get_sequence(kFirstPlainHost), 2 * world_.config.reorder_window_updates);
  world_.run_for(100 * kMillisecondNs);
  EXPECT_TRUE(are_plain_readers_live(get_successor(first_epoch_)));
  EXPECT_EQ(count_gaps(), 0U);
}

TEST_F(SmallReorderWindow, StandbyThatWasCutOffForLongerThanTheRingsCostsOtherHostsNoGap) {
  const std::uint64_t first_sequence = get_sequence(kFirstPlainHost);
  start_burst(600 * kMillisecondNs);
  isolate_host(kStandby, 600 * kMillisecondNs);
  world_.run_for(599 * kMillisecondNs);
  ASSERT_GT(world_.hosts[kStandby]->get_active_epoch(), first_epoch_);
  ASSERT_GT(get_sequence(kFirstPlainHost) - first_sequence, world_.config.hosts[kFirstPlainHost].ring_slots);
  world_.run_for(200 * kMillisecondNs);
  expect_settled_on(kPrimary);
  EXPECT_EQ(count_gaps(), 0U);
}

TEST_F(SmallReorderWindow, ActivePublisherThatWasCutOffForLongerThanTheRingsStepsDown) {
  start_burst(600 * kMillisecondNs);
  isolate_host(kPrimary, 600 * kMillisecondNs);
  world_.run_for(800 * kMillisecondNs);
  expect_settled_on(kStandby);
  EXPECT_EQ(count_gaps(), 0U);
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
