#include "simulation/failover_fixture.hpp"

namespace furlong::simulation {
namespace {

void remove_standby(ClusterConfig& config) { config.hosts[1].is_publisher = false; }
using SolePublisher = FailoverFixture<remove_standby>;

TEST_F(SolePublisher, StoppedReceiverDoesNotDelayItsRestart) {
  world_.truth.allows_feed_gaps = true;
  world_.hosts[2]->crash_writer(kNeverNs);
  world_.hosts[kPrimary]->crash_writer(world_.now_ns + 100 * kMillisecondNs);
  world_.run_for(250 * kMillisecondNs);  // The restarted publisher listens for 120 ms.
  ASSERT_GT(world_.hosts[kPrimary]->get_active_epoch(), first_epoch_);
  world_.run_for(750 * kMillisecondNs);
  EXPECT_TRUE(world_.hosts[kPrimary]->get_publisher()->is_sole());
}

}  // namespace
}  // namespace furlong::simulation
