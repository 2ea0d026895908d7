// A host is added to a unicast cluster, whose hosts forward the stream.

#include <gtest/gtest.h>

#include "simulation/host.hpp"
#include "support/expected_failure.hpp"

namespace furlong::simulation {
namespace {

constexpr std::uint32_t kHostCount = 16;

// Host 0 publishes, and the last one is new. The hosts from reloaded_count up to it have the file without it.
// Returns the updates that the new host's live path has missed in the second half of a second.
std::uint64_t count_missed_updates(std::uint32_t reloaded_count) {
  ClusterConfig config{.stream = "simulation", .max_instruments = 16, .max_age_ns = 3 * kMillisecondNs};
  config.feed_clock = FeedClock::kDeclared;
  config.transport = TransportKind::kUnicast;
  config.reorder_window_updates = config.retained_feed_updates = 1U << 14U;
  for (std::uint32_t index = 0; index < kHostCount; ++index) {
    config.hosts.push_back({.address = 0x0A00'0001 + index,
                            .is_publisher = index == 0,
                            .is_recovery = index == 0,
                            .ring_slots = 1U << 14U});
  }
  ClusterConfig old_config = config;
  old_config.hosts.pop_back();
  Random random(1);
  Network network(config, random);
  std::vector<std::unique_ptr<Host>> hosts;
  for (std::uint32_t index = 0; index < kHostCount; ++index) {
    const bool is_reloaded = index < reloaded_count || index == kHostCount - 1;
    hosts.emplace_back(std::make_unique<Host>(is_reloaded ? config : old_config, index, network, random, 1))->step(0);
  }

  const std::array updates{make_definition(0, 1, Symbol::parse("IBM").value_or(Symbol{}))};
  std::int64_t now_ns = 0;
  std::uint64_t next_sequence = 1;
  const auto run_until = [&](std::int64_t end_ns) {
    while (now_ns < end_ns) {
      now_ns += 100 * kMicrosecondNs;
      for (const auto& host : hosts) host->set_time(now_ns);
      if (Host& host = *hosts.front(); host.can_publish())
        host.publish(FeedMessage{kWallOriginNs, next_sequence++, kWallOriginNs + now_ns, host.read_time_ns(), updates});
      for (const auto& host : hosts) {
        network.advance(now_ns, [&](const Packet& packet) { hosts[packet.host_index]->deliver(packet); });
        host->step(now_ns);
      }
    }
    return hosts.back()->get_counters()[Counter::kUpdatesMissed].get();
  };
  const std::uint64_t initial_count = run_until(kSecondNs / 2);
  const std::uint64_t missed_count = run_until(kSecondNs) - initial_count;
  EXPECT_GT(hosts.back()->get_position().next_sequence, next_sequence / 2);
  return missed_count;
}

TEST(PartialReload, NewHostGetsTheLiveStreamBeforeEveryForwarderHasReloaded) {
  ASSERT_EQ(count_missed_updates(kHostCount), 0U);
  const std::uint64_t missed_count = count_missed_updates(kHostCount / 4);
  test_support::expect_failure("new-host-before-reload", [&] { EXPECT_EQ(missed_count, 0U); });
}

}  // namespace
}  // namespace furlong::simulation
