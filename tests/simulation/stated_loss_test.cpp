// A loss that a handler states has no position, so no other table may repair it.

#include "simulation/failover_fixture.hpp"

namespace furlong::simulation {
namespace {

class StatedLoss : public FailoverFixture<keep_config, FaultKind::kReportedLosses> {
 protected:
  // Returns the feed sequence at which the handler stated it.
  std::uint64_t state_loss(std::uint32_t host_index) {
    world_.truth.allows_feed_gaps = true;
    world_.hosts[host_index]->report_feed_loss();
    return world_.hosts[host_index]->get_publisher()->get_admission().get_position().next_sequence;
  }

  void restate_instruments(std::uint32_t host_index) {
    const FeedRun& run = world_.feed.get_run();
    std::vector<Update> updates;
    for (std::uint32_t index = 0; index < world_.feed.get_symbol_count(); ++index)
      run.restate_symbol(index, run.get_size(), updates);
    world_.hosts[host_index]->publish(FeedRestatement{run.get_session_start_ns(), run.get_next_sequence(), updates});
  }

  void expect_lasting_gap(std::uint64_t loss_sequence) {
    for (const std::int64_t end_ns = world_.now_ns + 600 * kMillisecondNs; world_.now_ns < end_ns; world_.step())
      ASSERT_GE(world_.hosts.back()->get_position().complete_from, loss_sequence) << world_.log;
    EXPECT_TRUE(are_plain_readers_live(first_epoch_)) << world_.log;
  }
};

TEST_F(StatedLoss, OfTheActivePublisherIsWrittenAtOnceAndCausesNoTakeover) {
  const std::uint64_t loss_sequence = state_loss(kPrimary);
  EXPECT_EQ(world_.hosts[kPrimary]->get_position().complete_from, loss_sequence);
  world_.run_for(kMillisecondNs);
  expect_lasting_gap(loss_sequence);
  EXPECT_EQ(world_.find_settled_epoch(), first_epoch_);
  EXPECT_EQ(world_.count_ready_standbys(), 1U);
}

TEST_F(StatedLoss, OfAStandbyThatThenExitsReachesTheReaders) {
  const std::uint64_t loss_sequence = state_loss(kStandby);
  world_.hosts[kStandby]->stop_writer(kNeverNs);
  world_.run_for(3 * kMillisecondNs);
  expect_lasting_gap(loss_sequence);
}

TEST_F(StatedLoss, OfBothHandlersAtDifferentSequencesReachesTheReaders) {
  state_loss(kPrimary);
  world_.run_for(10 * kMillisecondNs);
  const std::uint64_t loss_sequence = state_loss(kStandby);
  world_.run_for(3 * kMillisecondNs);
  expect_lasting_gap(loss_sequence);
  EXPECT_EQ(world_.count_ready_standbys(), 1U);
}

TEST_F(StatedLoss, ThatOnlyPlainHostsKnowReachesAReturningStandby) {
  isolate_host(kStandby, 300 * kMillisecondNs);
  world_.run_for(200 * kMillisecondNs);
  const std::uint64_t loss_sequence = state_loss(kPrimary);
  world_.run_for(10 * kMillisecondNs);
  for (const std::uint32_t host_index : {kPrimary, 2U, 3U}) {
    world_.hosts[host_index]->crash_writer(kNeverNs);
    world_.hosts[host_index]->crash_server(kNeverNs);
  }
  expect_lasting_gap(loss_sequence);
}

TEST_F(StatedLoss, IsRepairedByARestatementOfOnlyTheStandby) {
  world_.feed.get_run().stop_defining();
  // In a quiet market both tables have the gap at one sequence. Otherwise the stream's is later.
  for (const std::int64_t quiet_ns : {10 * kMillisecondNs, std::int64_t{0}}) {
    const std::uint32_t standby_index = world_.hosts[kPrimary]->get_publisher()->is_active() ? kStandby : kPrimary;
    world_.quiet_market_end_ns = world_.now_ns + quiet_ns;
    state_loss(standby_index);
    restate_instruments(standby_index);
    world_.run_for(500 * kMillisecondNs);
    ASSERT_TRUE(world_.find_settled_epoch()) << world_.log;
    expect_complete_state();
  }
}

}  // namespace
}  // namespace furlong::simulation
