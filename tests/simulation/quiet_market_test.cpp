#include "simulation/scripted_cluster_fixture.hpp"

namespace furlong::simulation {
namespace {

class QuietMarket : public ScriptedClusterFixture {
 protected:
  explicit QuietMarket(std::int64_t max_age_ns = 20 * kMillisecondNs) : ScriptedClusterFixture(2, max_age_ns) {}
  void SetUp() override { open_session(); }

  // One a second. The other publisher gets each 3 ms after first_host_index.
  void send_heartbeats(int heartbeat_count, std::uint32_t first_host_index) {
    for (int index = 0; index < heartbeat_count; ++index) {
      run_for(997 * kMillisecondNs);
      send_heartbeat(1U << first_host_index);
      run_for(3 * kMillisecondNs);
      send_heartbeat(~(1U << first_host_index), 3 * kMillisecondNs);
    }
  }
};

TEST_F(QuietMarket, StandbyTakesOverAtTheFirstHeartbeatAfterACrash) {
  send_heartbeats(2, kPrimary);
  send_heartbeats(2, kStandby);
  run_for(900 * kMillisecondNs);
  ASSERT_EQ(hosts_[kStandby]->get_counters()[Counter::kTakeovers].get(), 0U);
  crash_host(kPrimary);
  run_for(100 * kMillisecondNs);
  send_heartbeat();
  run_for(50 * kMillisecondNs);
  EXPECT_EQ(hosts_.back()->get_position().epoch, hosts_[kStandby]->get_active_epoch());
  EXPECT_EQ(reader_.gap_count, 0U);
}

TEST_F(QuietMarket, ReadyStandbyServesAHandoverBetweenHeartbeats) {
  send_heartbeats(1, kPrimary);
  run_for(400 * kMillisecondNs);
  ASSERT_TRUE(get_publisher(kStandby).is_ready());
  get_publisher(kPrimary).request_handover(hosts_[kPrimary]->read_time_ns());
  run_for(50 * kMillisecondNs);
  EXPECT_FALSE(get_publisher(kPrimary).is_active());
  send_heartbeats(1, kStandby);
  EXPECT_EQ(get_fresh_bid(), 100);
  EXPECT_EQ(reader_.gap_count, 0U);
}

class QuietMarketWithLongMaxAge : public QuietMarket {
 protected:
  QuietMarketWithLongMaxAge() : QuietMarket(1200 * kMillisecondNs) {}
};

TEST_F(QuietMarketWithLongMaxAge, SlowerStandbyDoesNotTakeOver) {
  send_heartbeats(4, kPrimary);
  EXPECT_EQ(hosts_[kStandby]->get_counters()[Counter::kTakeovers].get(), 0U);
  EXPECT_EQ(get_fresh_bid(), 100);
}

class QuietUnsequencedFeeds : public ScriptedClusterFixture {
 protected:
  QuietUnsequencedFeeds() : ScriptedClusterFixture(2, 3 * kSecondNs) {}

  void publish_updates(std::uint32_t host_index, std::uint64_t sequence, const std::vector<Update>& updates) {
    Host& host = *hosts_[host_index];
    host.publish(
        FeedBatch{make_private_session(host_index), sequence, kWallOriginNs + now_ns_, host.read_time_ns(), updates});
  }
};

TEST_F(QuietUnsequencedFeeds, HeartbeatsWithDifferentPhasesCauseNoTakeover) {
  const std::vector<Update> opening = make_opening(100);
  const std::uint64_t next_sequence = opening.size() + 1;
  for (const std::uint32_t host_index : {kPrimary, kStandby}) publish_updates(host_index, 1, opening);
  for (; now_ns_ < 500 * kMillisecondNs; run_for(kMillisecondNs)) {
    for (const std::uint32_t host_index : {kPrimary, kStandby}) publish_updates(host_index, next_sequence, {});
  }
  ASSERT_TRUE(get_publisher(kPrimary).is_active());
  for (int index = 0; index < 4; ++index) {
    run_for(150 * kMillisecondNs);
    publish_updates(kPrimary, next_sequence, {});
    run_for(850 * kMillisecondNs);
    publish_updates(kStandby, next_sequence, {});
  }
  EXPECT_EQ(hosts_[kStandby]->get_counters()[Counter::kTakeovers].get(), 0U);
}

}  // namespace
}  // namespace furlong::simulation
