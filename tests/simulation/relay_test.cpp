#include <gtest/gtest.h>

#include <map>
#include <set>

#include "simulation/world.hpp"

namespace furlong::simulation {
namespace {

constexpr std::uint32_t kRelayCount = 3;
constexpr std::uint32_t kHostCount = 1 + kRelayCount + 12;

ClusterConfig make_config() {
  ClusterConfig config{.stream = "simulation", .max_instruments = 24, .max_age_ns = 5 * kMillisecondNs};
  config.transport = TransportKind::kUnicast;
  config.reorder_window_updates = 4096;
  config.retained_feed_updates = 16;
  for (std::uint32_t index = 0; index < kHostCount; ++index) {
    config.hosts.push_back({.address = 0x0A00'0001 + index,
                            .is_publisher = index == 0,
                            .is_recovery = index <= kRelayCount,
                            .is_relay = index != 0 && index <= kRelayCount,
                            .ring_slots = 2048});
  }
  return config;
}

// To how many hosts each relay forwards in the next 100 ms.
std::vector<std::int64_t> measure_loads(World& world) {
  std::map<std::uint32_t, std::set<std::uint32_t>> destinations;
  world.network.on_delivery = [&](const Packet& packet) {
    if (packet.port == Port::kLive) destinations[packet.source.address].insert(packet.host_index);
  };
  world.run_for(100 * kMillisecondNs);
  world.network.on_delivery = nullptr;
  std::vector<std::int64_t> loads;
  for (std::uint32_t index = 1; index <= kRelayCount; ++index) {
    loads.push_back(std::ssize(destinations[world.config.hosts[index].address]));
  }
  return loads;
}

TEST(Relays, ShareTheHostsEvenlyAgainAfterAFailure) {
  World world(Random(1), make_config(), false);
  world.run_for(300 * kMillisecondNs);
  EXPECT_EQ(measure_loads(world), (std::vector<std::int64_t>{4, 4, 4}));

  world.hosts[1]->crash_writer(world.now_ns + 400 * kMillisecondNs);
  world.run_for(100 * kMillisecondNs);
  const std::vector<std::int64_t> loads = measure_loads(world);
  EXPECT_EQ(loads[1] + loads[2], 12);
  EXPECT_EQ(world.readers.back()->get_status(), Status::kLive);

  // Every host loses the stream, and tries the relays in turn.
  world.hosts[0]->sender_thread.paused_until_ns = world.now_ns + 330 * kMillisecondNs;
  world.run_for(600 * kMillisecondNs);
  EXPECT_EQ(measure_loads(world), (std::vector<std::int64_t>{4, 4, 4}));
  EXPECT_TRUE(world.find_settled_epoch());
}

class ImpairedRelay : public testing::TestWithParam<Impairment> {};

TEST_P(ImpairedRelay, IsLeftUntilItRecovers) {
  World world(Random(1), make_config(), false);
  world.run_for(300 * kMillisecondNs);
  Impairment impairment = GetParam();
  impairment.end_ns = world.now_ns + 2 * kSecondNs;
  impairment.source_mask = 1U << 1U;
  world.network.impair(impairment);
  world.run_for(200 * kMillisecondNs);
  for (std::uint32_t index = 1 + kRelayCount; index < kHostCount; ++index) {
    EXPECT_EQ(world.readers[std::size_t{index} * World::kReadersPerHost]->get_status(), Status::kLive);
    EXPECT_EQ(world.hosts[index]->get_counters()[Counter::kRelayFailovers].get() != 0, index % kRelayCount == 0);
  }
  world.run_for(2300 * kMillisecondNs);
  EXPECT_EQ(measure_loads(world), (std::vector<std::int64_t>{4, 4, 4}));
}

INSTANTIATE_TEST_SUITE_P(Relays, ImpairedRelay,
                         testing::Values(Impairment{.delay_ns = 10 * kMillisecondNs}, Impairment{.loss_percent = 50}));

TEST(Relays, TrialsAddLittleTrafficWhileAllAreSlow) {
  World world(Random(1), make_config(), false);
  world.run_for(300 * kMillisecondNs);
  constexpr std::uint32_t kRelayMask = 0b1110;
  world.network.impair(
      {.end_ns = world.now_ns + 9 * kSecondNs, .source_mask = kRelayMask, .delay_ns = 10 * kMillisecondNs});
  world.run_for(kSecondNs);
  std::array<double, 2> packet_counts{};
  world.network.on_delivery = [&](const Packet& packet) {
    if (packet.port != Port::kLive || packet.host_index <= kRelayCount) return;
    const bool is_own = packet.source.address == world.config.hosts[1 + packet.host_index % kRelayCount].address;
    ++packet_counts.at(is_own ? 0 : 1);
  };
  world.run_for(2 * kSecondNs);
  EXPECT_GT(packet_counts[1], 0);
  EXPECT_LT(packet_counts[1], 0.1 * packet_counts[0]);
}

}  // namespace
}  // namespace furlong::simulation
