#include <gtest/gtest.h>

#include "simulation/world.hpp"

namespace furlong::simulation {
namespace {

TEST(RelayInQuietMarket, IsLeftIfItLosesMostHeartbeats) {
  constexpr std::uint32_t kPlainHost = 3;
  constexpr std::uint32_t kOwnRelay = 2;
  ClusterConfig config{.stream = "simulation", .max_instruments = 24, .max_age_ns = 3 * kMillisecondNs};
  config.transport = TransportKind::kUnicast;
  config.reorder_window_updates = 4096;
  config.retained_feed_updates = 16;
  for (std::uint32_t index = 0; index <= kPlainHost; ++index) {
    config.hosts.push_back({.address = 0x0A00'0001 + index,
                            .is_publisher = index == 0,
                            .is_recovery = index == 0,
                            .is_relay = index != 0 && index != kPlainHost,
                            .ring_slots = 2048});
  }
  World world(Random(1), config, false);
  world.run_for(300 * kMillisecondNs);
  world.quiet_market_end_ns = 10 * kSecondNs;
  world.run_for(100 * kMillisecondNs);
  world.network.impair({.end_ns = 10 * kSecondNs,
                        .source_mask = 1U << kOwnRelay,
                        .destination_mask = 1U << kPlainHost,
                        .loss_percent = 80});
  world.run_for(200 * kMillisecondNs);
  int stale_count = 0;
  for (int step = 0; step < 8000; ++step) {
    world.step();
    stale_count +=
        world.readers[std::size_t{kPlainHost} * World::kReadersPerHost]->get_status() != Status::kLive ? 1 : 0;
  }
  EXPECT_LT(stale_count, 80);
}

}  // namespace
}  // namespace furlong::simulation
