#include "simulation/scripted_cluster_fixture.hpp"

namespace furlong::simulation {
namespace {

class CorrectedServer : public ScriptedClusterFixture {
 protected:
  static constexpr std::uint32_t kPlainHost = 2;

  CorrectedServer() : ScriptedClusterFixture(2, 20 * kMillisecondNs, 500 * kMillisecondNs) {}

  // Sends only heartbeats. Returns false if `condition` is still false after timeout_ns.
  bool run_quiet_market_until(const auto& condition, std::int64_t timeout_ns) {
    for (const std::int64_t end_ns = now_ns_ + timeout_ns; !condition() && now_ns_ < end_ns; run_for(kMillisecondNs))
      send_heartbeat();
    return condition();
  }
};

TEST_F(CorrectedServer, ServesNoCachedSnapshotWithTheCopyThatItDiscarded) {
  send_message(make_opening(100));
  send_updates_for(5 * kSecondNs, make_bid(100));
  ASSERT_TRUE(get_publisher(kPrimary).is_active());
  ASSERT_TRUE(get_publisher(kStandby).is_ready());

  // The plain host gets the primary's differing copy from a snapshot, which only the primary's server can build.
  const std::int64_t partition_end_ns = now_ns_ + 300 * kMillisecondNs;
  drop_datagrams(kAllHosts, 1U << kStandby, partition_end_ns - now_ns_);
  hosts_[kPlainHost]->crash_writer(now_ns_ + 10 * kMillisecondNs);
  hosts_[kPlainHost]->wipe_segment();
  send_message({make_bid(666)}, 1U << kPrimary);
  --next_sequence_;
  send_message({make_bid(101)}, 1U << kStandby);
  ASSERT_TRUE(run_quiet_market_until([&] { return get_fresh_bid() == 666; }, 250 * kMillisecondNs));

  // It misses the takeover, and the snapshot that corrects the primary's host.
  const std::int64_t outage_end_ns = now_ns_ + 2 * kSecondNs;
  drop_datagrams(kAllHosts, 1U << kPlainHost, outage_end_ns - now_ns_);
  Host& primary = *hosts_[kPrimary];
  primary.writer_thread.paused_until_ns = primary.sender_thread.paused_until_ns = now_ns_ + kSecondNs;
  primary.server_thread.paused_until_ns = now_ns_ + kSecondNs;
  ASSERT_TRUE(run_quiet_market_until([&] { return now_ns_ >= outage_end_ns - kMillisecondNs; }, 2 * kSecondNs));
  ASSERT_TRUE(get_publisher(kStandby).is_active());
  ASSERT_EQ(primary.get_position().epoch, hosts_[kStandby]->get_active_epoch());

  hosts_[kStandby]->crash_server(kNeverNs);
  EXPECT_TRUE(run_quiet_market_until([&] { return get_fresh_bid() != 0; }, kSecondNs));
  EXPECT_EQ(get_fresh_bid(), 101);
  EXPECT_EQ(hosts_[kPlainHost]->get_position().epoch, hosts_[kStandby]->get_active_epoch());
}

}  // namespace
}  // namespace furlong::simulation
