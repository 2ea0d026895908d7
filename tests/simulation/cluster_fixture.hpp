#pragma once

#include <gtest/gtest.h>

#include "simulation/world.hpp"

namespace furlong::simulation {

// Two publishers, two more recovery hosts and twelve plain hosts, settled on the first publisher's epoch. Every step
// also runs the readers' checks, which here forbid feed gaps.
class ClusterFixture : public testing::Test {
 protected:
  static constexpr std::uint32_t kPrimary = 0;
  static constexpr std::uint32_t kStandby = 1;
  static constexpr std::uint32_t kFirstPlainHost = 4;
  static constexpr std::uint32_t kHostCount = 16;
  static constexpr std::uint32_t kLivePortMask = 1;

  static ClusterConfig make_config() {
    ClusterConfig config{.stream = "simulation", .max_instruments = 60, .max_age_ns = 3 * kMillisecondNs};
    config.reorder_window_updates = 4096;
    config.retained_feed_updates = 1U << 14U;
    config.host_repair_bytes_per_second = 10'000'000;
    for (std::uint32_t index = 0; index < kHostCount; ++index) {
      config.hosts.push_back({.address = 0x0A00'0001 + index,
                              .is_publisher = index <= kStandby,
                              .is_recovery = index < kFirstPlainHost,
                              .ring_slots = 2048});
    }
    return config;
  }

  explicit ClusterFixture(ClusterConfig config = make_config(), FaultKinds kinds = {})
      : world_(Random(1), std::move(config), false, kinds) {}

  void SetUp() override {
    world_.run_for(300 * kMillisecondNs);
    first_epoch_ = world_.hosts[kPrimary]->get_active_epoch();
    ASSERT_EQ(world_.find_settled_epoch(), first_epoch_);
  }

  [[nodiscard]] std::uint64_t get_count(std::uint32_t host_index, Counter counter) const {
    return world_.hosts[host_index]->get_counters()[counter].get();
  }
  [[nodiscard]] std::uint64_t get_total(Counter counter) const {
    std::uint64_t total = 0;
    for (std::uint32_t index = 0; index < kHostCount; ++index) total += get_count(index, counter);
    return total;
  }
  [[nodiscard]] Status get_status(std::uint32_t host_index) const {
    return world_.readers[std::size_t{host_index} * World::kReadersPerHost]->get_status();
  }

  // Drops the live stream to some hosts during a burst, and returns when both have ended.
  void lose_live_data(std::uint32_t host_mask, std::int64_t duration_ns, std::int64_t updates_per_step = 40) {
    world_.burst_size = updates_per_step;
    world_.burst_end_ns = world_.now_ns + duration_ns;
    world_.network.impair({world_.burst_end_ns, Impairment::kAll, host_mask, kLivePortMask, 100});
    world_.run_for(duration_ns);
  }

  // Returns the time that it took.
  std::int64_t wait_until_settled(const Epoch& minimum_epoch) {
    const std::int64_t start_ns = world_.now_ns;
    while (world_.find_settled_epoch() < minimum_epoch && world_.now_ns - start_ns < kSecondNs) world_.step();
    return world_.now_ns - start_ns;
  }
  [[nodiscard]] static Epoch get_successor(const Epoch& epoch) { return {epoch.counter + 1, 0}; }

  World world_;
  Epoch first_epoch_;
};

}  // namespace furlong::simulation
