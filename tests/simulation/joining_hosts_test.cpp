#include <gtest/gtest.h>

#include "simulation/cluster_fixture.hpp"

namespace furlong::simulation {
namespace {

// No file lists the plain hosts, and they forward the stream.
class JoiningHosts : public ClusterFixture {
 protected:
  static ClusterConfig make_joining_config() {
    ClusterConfig config = make_config();
    config.transport = TransportKind::kUnicast;
    config.subnets = {{0x0A01'0000, 0xFFFF'0000}};
    for (std::uint32_t index = kFirstPlainHost; index < kHostCount; ++index) config.hosts[index].address += 0x1'0000;
    for (HostConfig& host : config.hosts) host.ring_slots = 16'384;
    return config;
  }

  JoiningHosts() : ClusterFixture(make_joining_config()) {}

  void remove_host(std::uint32_t index, std::int64_t duration_ns) {
    Host& host = *world_.hosts[index];
    host.crash_writer(world_.now_ns + duration_ns);
    host.crash_server(world_.now_ns + duration_ns);
    host.wipe_segment();
  }
};

TEST_F(JoiningHosts, NewHostsTakeTheIndexesOfDepartedOnesAndNoOtherHostHasAGap) {
  for (const std::uint32_t index : {4, 5, 6}) remove_host(index, 4 * kSecondNs);
  world_.run_for(500 * kMillisecondNs);
  for (const std::uint32_t index : {7, 8, 9}) remove_host(index, 60 * kSecondNs);
  const std::uint64_t snapshot_count = get_total(Counter::kSnapshotsInstalled);
  world_.run_for(3400 * kMillisecondNs);
  EXPECT_EQ(get_count(kPrimary, Counter::kJoinedHosts), 6U);
  world_.run_for(400 * kMillisecondNs);
  for (const std::uint32_t index : {4, 5, 6, 15}) EXPECT_EQ(get_status(index), Status::kLive) << index;
  EXPECT_EQ(get_count(kPrimary, Counter::kForwardingHosts), 11U);
  EXPECT_EQ(get_total(Counter::kSnapshotsInstalled), snapshot_count + 3);
  EXPECT_EQ(get_total(Counter::kDatagramsUnconfigured), 0U);
  EXPECT_EQ(world_.hosts[kPrimary]->get_active_epoch(), first_epoch_);
}

TEST_F(JoiningHosts, StalledHostStaysADestination) {
  Host& host = *world_.hosts[7];
  for (Thread* const thread : {&host.writer_thread, &host.sender_thread, &host.server_thread})
    thread->paused_until_ns = world_.now_ns + 2 * kSecondNs;
  const std::uint64_t snapshot_count = get_total(Counter::kSnapshotsInstalled);
  for (int count = 0; count < 22; ++count) {
    world_.run_for(100 * kMillisecondNs);
    ASSERT_EQ(get_count(8, Counter::kJoinedHosts), 12U);
  }
  EXPECT_EQ(world_.find_settled_epoch(), first_epoch_);
  EXPECT_EQ(get_total(Counter::kSnapshotsInstalled), snapshot_count);
}

TEST_F(JoiningHosts, MembersOutlastAnOutageOfAllServersAndAFailover) {
  for (std::uint32_t index = 0; index < kFirstPlainHost; ++index)
    world_.hosts[index]->crash_server(world_.now_ns + 3500 * kMillisecondNs);
  const std::uint64_t missed_count = get_total(Counter::kUpdatesMissed);
  world_.run_for(4200 * kMillisecondNs);
  EXPECT_EQ(get_total(Counter::kUpdatesMissed), missed_count);
  world_.hosts[kPrimary]->crash_writer(world_.now_ns + 100 * kMillisecondNs);
  EXPECT_LT(wait_until_settled(get_successor(first_epoch_)), 500 * kMillisecondNs);
}

}  // namespace
}  // namespace furlong::simulation
