#include <gtest/gtest.h>

#include "simulation/world.hpp"

namespace furlong::simulation {
namespace {

TEST(ClockSource, HealthyHostStaysLiveWhileItsPreferredServerIsSlow) {
  ClusterConfig config{.stream = "simulation", .max_instruments = 24, .max_age_ns = 3 * kMillisecondNs};
  config.reorder_window_updates = 4096;
  config.retained_feed_updates = 16;
  for (std::uint32_t index = 0; index < 3; ++index) {
    config.hosts.push_back(
        {.address = 0x0A00'0001 + index, .is_publisher = index == 0, .is_recovery = index <= 1, .ring_slots = 2048});
  }
  World world(Random(1), config, false);
  world.network.impair(
      {.end_ns = world.now_ns + 9 * kSecondNs, .destination_mask = 0b010, .delay_ns = 4 * kMillisecondNs});
  world.run_for(300 * kMillisecondNs);
  world.hosts[2]->crash_writer(world.now_ns + kMillisecondNs);
  world.run_for(200 * kMillisecondNs);
  for (int step = 0; step < 100; ++step) {
    world.run_for(20 * kMillisecondNs);
    ASSERT_EQ(world.readers[std::size_t{2} * World::kReadersPerHost]->get_status(), Status::kLive) << step;
  }
}

}  // namespace
}  // namespace furlong::simulation
