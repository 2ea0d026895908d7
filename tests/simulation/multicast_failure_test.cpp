#include "simulation/scripted_cluster_fixture.hpp"

namespace furlong::simulation {
namespace {

class MulticastFailure : public ScriptedClusterFixture {
 protected:
  MulticastFailure() : ScriptedClusterFixture(2, 5 * kMillisecondNs, 50 * kMillisecondNs) {}
};

TEST_F(MulticastFailure, StandbyReplacesAPublisherThatReachesHostsOnlyByRepairs) {
  open_session();
  const std::uint32_t port_mask = 1U << static_cast<unsigned>(Port::kLive) | 1U << static_cast<unsigned>(Port::kRepair);
  network_.impair({kNeverNs, 1U << kPrimary, kAllHosts, port_mask, 100});
  send_updates_for(400 * kMillisecondNs, make_bid(101));
  EXPECT_TRUE(get_publisher(kStandby).is_active());
  for (std::int64_t price = 102; price < 2000; ++price) {
    send_updates_for(kMillisecondNs, make_bid(price));
    ASSERT_EQ(get_fresh_bid(), price);
  }
  EXPECT_EQ(reader_.gap_count, 0U);
}

TEST_F(MulticastFailure, StandbyIsReadyIfOnlyTheActivePublishersHostReceivesNone) {
  open_session();
  network_.impair({kNeverNs, kAllHosts, 1U << kPrimary, 1U << static_cast<unsigned>(Port::kRepair), 100});
  send_updates_for(2 * kSecondNs, make_bid(101));
  EXPECT_TRUE(get_publisher(kStandby).is_ready());
  get_publisher(kPrimary).request_handover(hosts_[kPrimary]->read_time_ns());
  send_updates_for(20 * kMillisecondNs, make_bid(102));
  EXPECT_TRUE(get_publisher(kStandby).is_active());
}

}  // namespace
}  // namespace furlong::simulation
