#include "simulation/cluster_fixture.hpp"

namespace furlong::simulation {
namespace {

using Failover = ClusterFixture;

TEST_F(Failover, CrashWhoseLastDatagramsReachedOnlySomeHosts) {
  lose_live_data(0x5556, 2 * kMillisecondNs);
  world_.hosts[kPrimary]->crash_server(world_.now_ns + 60 * kMillisecondNs);
  world_.hosts[kPrimary]->crash_writer(world_.now_ns + 10 * kMillisecondNs);
  EXPECT_LT(wait_until_settled(get_successor(first_epoch_)), 80 * kMillisecondNs);
  EXPECT_TRUE(world_.hosts[kStandby]->get_publisher()->is_active());
}

TEST_F(Failover, LateDatagramsOfTheOldEpochAreDropped) {
  // They arrive after the new epoch's low sequences.
  world_.network.impair(
      {.end_ns = world_.now_ns + 20 * kMillisecondNs, .source_mask = 1U << kPrimary, .delay_ns = 150 * kMillisecondNs});
  world_.run_for(20 * kMillisecondNs);
  world_.feed.start_session();
  world_.hosts[kPrimary]->crash_writer(world_.now_ns);
  world_.hosts[kPrimary]->crash_server(world_.now_ns + 100 * kMillisecondNs);
  EXPECT_LT(wait_until_settled(get_successor(first_epoch_)), 100 * kMillisecondNs);
  const std::optional<Epoch> epoch = world_.find_settled_epoch();
  for (int step = 0; step < 800; ++step) {
    world_.step();
    ASSERT_EQ(world_.find_settled_epoch(), epoch);
  }
  EXPECT_GT(get_count(kFirstPlainHost, Counter::kDatagramsOldEpoch), 20U);
}

TEST_F(Failover, ResumedPrimaryBecomesTheStandbyAndCanTakeOverAgain) {
  Host& primary = *world_.hosts[kPrimary];
  primary.writer_thread.paused_until_ns = primary.sender_thread.paused_until_ns = world_.now_ns + 200 * kMillisecondNs;
  world_.run_for(250 * kMillisecondNs);
  const Epoch second_epoch = world_.hosts[kStandby]->get_active_epoch();
  EXPECT_EQ(world_.find_settled_epoch(), second_epoch);
  EXPECT_EQ(get_count(kPrimary, Counter::kStepDowns), 1U);

  world_.hosts[kStandby]->crash_writer(world_.now_ns);
  EXPECT_LT(wait_until_settled(get_successor(second_epoch)), 80 * kMillisecondNs);
  EXPECT_TRUE(primary.get_publisher()->is_active());
}

TEST_F(Failover, PrimaryThatLagsItsFeedIsReplaced) {
  world_.feed_lines[kPrimary].delay_ns = 120 * kMillisecondNs;
  world_.feed_lines[kPrimary].delay_end_ns = 100 * kSecondNs;
  EXPECT_LT(wait_until_settled(get_successor(first_epoch_)), 80 * kMillisecondNs);
  world_.run_for(kSecondNs);
  EXPECT_EQ(get_total(Counter::kTakeovers), 2U);
}

TEST_F(Failover, SurvivorMovesAboveAnEpochWhosePublisherDied) {
  // The standby takes over on its side of a partition, with one plain host, and crashes there.
  constexpr std::uint32_t kSide = 1U << kStandby | 1U << kFirstPlainHost;
  const std::int64_t end_ns = world_.now_ns + 150 * kMillisecondNs;
  world_.network.impair({end_ns, kSide, ~kSide, Impairment::kAll, 100});
  world_.network.impair({end_ns, ~kSide, kSide, Impairment::kAll, 100});
  world_.run_for(140 * kMillisecondNs);
  const Epoch dead_epoch = world_.hosts[kStandby]->get_active_epoch();
  ASSERT_GT(dead_epoch, first_epoch_);
  world_.hosts[kStandby]->crash_writer(world_.now_ns + 300 * kMillisecondNs);
  world_.hosts[kStandby]->crash_server(world_.now_ns + 300 * kMillisecondNs);
  world_.run_for(250 * kMillisecondNs);
  EXPECT_GT(world_.hosts[kPrimary]->get_active_epoch(), dead_epoch);
  EXPECT_EQ(get_status(kFirstPlainHost), Status::kLive);
}

TEST_F(Failover, StandbyThatOnlyLostTheStreamDoesNotTakeOver) {
  world_.network.impair({world_.now_ns + 2 * kSecondNs, 1U << kPrimary, 1U << kStandby, Impairment::kAll, 100});
  world_.run_for(2100 * kMillisecondNs);
  EXPECT_EQ(world_.find_settled_epoch(), first_epoch_);
}

TEST_F(Failover, SilentFeedIsStaleThenBlindWithoutATakeover) {
  world_.feed_silence_end_ns = world_.now_ns + 1200 * kMillisecondNs;
  world_.run_for(4 * kMillisecondNs);
  EXPECT_EQ(get_status(kFirstPlainHost), Status::kStale);
  world_.run_for(kSecondNs);
  EXPECT_EQ(get_status(kPrimary), Status::kBlind);
  world_.run_for(200 * kMillisecondNs);
  EXPECT_EQ(world_.find_settled_epoch(), first_epoch_);
}

class FailoverWithAProbedClock : public ClusterFixture {
 protected:
  FailoverWithAProbedClock() : ClusterFixture(make_config(), {FaultKind::kUdpFeed}) {}
};

TEST_F(FailoverWithAProbedClock, WallClockStepCausesNoTakeoverAndNoLowerEpoch) {
  for (const std::int64_t step_ms : {3'600'000, -7'200'000}) {
    for (const auto& host : world_.hosts) host->wall_offset_ms += step_ms;
    for (int step = 0; step < 800; ++step) {
      world_.step();
      ASSERT_EQ(world_.find_settled_epoch(), first_epoch_);
    }
  }
  world_.hosts[kPrimary]->crash_writer(world_.now_ns);
  world_.hosts[kPrimary]->wipe_segment();
  EXPECT_LT(wait_until_settled(get_successor(first_epoch_)), 80 * kMillisecondNs);
}

TEST_F(Failover, HandoverNeedsNoTimeout) {
  Host& primary = *world_.hosts[kPrimary];
  primary.get_publisher()->request_handover(primary.get_local_time_ns(world_.now_ns));
  EXPECT_LT(wait_until_settled(get_successor(first_epoch_)), 15 * kMillisecondNs);
  EXPECT_FALSE(primary.get_publisher()->is_active());
}

TEST(DeltaSnapshot, TableThatIsNotWhatItsLineageClaimsIsRefused) {
  // Two feeds with one session id: the host has the first one's trade, and the snapshot is of the second.
  const ClusterConfig config{.stream = "simulation", .max_instruments = 8};
  const auto make_table = [&](std::uint64_t trade_size) {
    StateTable table(config.max_instruments);
    table.reset(1);
    table.apply(std::array{make_definition(0, 0, {{'A'}}), make_trade(0, 0, {1, trade_size})});
    return table;
  };
  const SegmentGeometry geometry{.max_instruments = config.max_instruments, .ring_slots = 16, .max_age_ns = 1};
  SegmentMemory memory(get_segment_size(geometry) / sizeof(Page) + 1);
  initialize_segment(std::as_writable_bytes(std::span(memory)), geometry);
  SegmentWriter writer(std::as_writable_bytes(std::span(memory)));
  writer.install(make_table(100).get_position(), make_table(100).get_entries(), {}, 0);

  BatchEncoder encoder(config);
  SnapshotAssembler assembler(writer);
  assembler.set_base({writer.get_state().epoch, writer.get_state().next_sequence});
  for (const std::uint64_t trade_size : {100, 200}) {
    const StateTable table = make_table(trade_size);
    const DatagramBatch chunk = encoder.encode_chunks(table.get_position(), {0, table.get_entries()}, {0, 1},
                                                      assembler.get_base().next_sequence);
    ASSERT_EQ(chunk.bytes.size(), kFixedSize<ChunkHeader>);
    assembler.reset();
    EXPECT_EQ(assembler.add_chunk({.bytes = chunk.bytes}, 0), trade_size == 100);
    EXPECT_EQ(assembler.is_complete(), trade_size == 100);
    EXPECT_EQ(assembler.is_refuted(), trade_size != 100);
  }
  EXPECT_EQ(assembler.get_base().next_sequence, 0U);
}

TEST_F(Failover, HostsGetOnlyTheEntriesThatChanged) {
  const std::uint64_t sent_size = get_total(Counter::kSnapshotBytes);
  Host& primary = *world_.hosts[kPrimary];
  primary.get_publisher()->request_handover(primary.get_local_time_ns(world_.now_ns));
  wait_until_settled(get_successor(first_epoch_));
  EXPECT_GT(world_.find_settled_epoch(), first_epoch_);
  EXPECT_LT(get_total(Counter::kSnapshotBytes) - sent_size,
            world_.config.max_instruments * sizeof(InstrumentState) / 2);
}

}  // namespace
}  // namespace furlong::simulation
