#include "simulation/failover_fixture.hpp"

namespace furlong::simulation {
namespace {

using PublisherExit = FailoverFixture<keep_config, FaultKind::kExitSignals>;

TEST_F(PublisherExit, IsFollowedByAContinuationWithoutTheTimeout) {
  const std::uint64_t gap_count = count_gaps();
  world_.hosts[kPrimary]->crash_writer(kNeverNs);
  EXPECT_LT(wait_until_live({first_epoch_.counter + 1}), world_.config.takeover_timeout_ns / 5) << world_.log;
  EXPECT_EQ(count_gaps(), gap_count);
}

TEST_F(PublisherExit, WithItsServerNeedsTheTimeout) {
  const std::uint64_t gap_count = count_gaps();
  world_.hosts[kPrimary]->crash_server(kNeverNs);
  world_.hosts[kPrimary]->crash_writer(kNeverNs);
  EXPECT_GE(wait_until_live({first_epoch_.counter + 1}), world_.config.takeover_timeout_ns);
  EXPECT_TRUE(are_plain_readers_live({first_epoch_.counter + 1}));
  EXPECT_EQ(count_gaps(), gap_count);
}

TEST_F(PublisherExit, OfAStandbyCausesNoTakeover) {
  world_.hosts[kStandby]->crash_writer(world_.now_ns + 100 * kMillisecondNs);
  world_.run_for(kSecondNs);
  EXPECT_EQ(world_.find_settled_epoch(), first_epoch_);
}

TEST_F(PublisherExit, IsNotAnnouncedForTheNextProcessOfItsHost) {
  world_.hosts[kPrimary]->crash_writer(world_.now_ns + 20 * kMillisecondNs);
  world_.run_for(500 * kMillisecondNs);
  request_handover(kStandby);
  world_.run_for(kSecondNs);
  expect_settled_on(kPrimary);
  EXPECT_EQ(get_total(Counter::kTakeovers), 3U);
}

}  // namespace
}  // namespace furlong::simulation
