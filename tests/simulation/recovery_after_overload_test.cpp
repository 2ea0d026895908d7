// Whatever pauses, losses and bursts came before, every host recovers once they end. The stream is then quiet, so that
// no later update can end a recovery that waits for nothing.

#include <gtest/gtest.h>

#include "simulation/timed_cluster.hpp"

namespace furlong::simulation {
namespace {

constexpr std::uint32_t kHostCount = 7;

TimedCluster::Options generate_options(Random& random) {
  const std::uint32_t instrument_count = 1U << random.draw(7, 12);
  const std::uint64_t ring_slots = 1U << random.draw(14, 16);
  const bool has_low_budget = random.draw(0, 3) == 0;
  return {.host_count = kHostCount,
          .instrument_count = instrument_count,
          .ring_slots = ring_slots,
          .updates_per_second = 200'000,
          .step_ns = 100 * kMicrosecondNs,
          .max_age_ns = 20 * kMillisecondNs,
          .transport = random.draw(0, 3) == 0 ? TransportKind::kUnicast : TransportKind::kMulticast,
          .adjust_config = [=](ClusterConfig& config) {
            config.reorder_window_updates = ring_slots / 8;
            if (has_low_budget) config.host_repair_bytes_per_second = 20'000'000;
          }};
}

void start_fault(TimedCluster& cluster, Random& random, std::int64_t max_pause_ms, bool may_limit_link) {
  const auto host_index = static_cast<std::uint32_t>(random.draw(0, kHostCount - 1));
  Host& host = cluster.get_host(host_index);
  TimedCluster::Link& link = cluster.links[host_index];
  const std::int64_t kind = random.draw(0, 7);
  if (kind < 4 && (host_index != 0 || kind >= 2)) {
    const std::array threads{&host.writer_thread, &host.writer_thread, &host.server_thread, &host.sender_thread};
    threads[kind]->paused_until_ns = cluster.get_time_ns() + random.draw(1, max_pause_ms) * kMillisecondNs;
  } else if (host_index != 0 && kind < 6) {
    link.loss_probability = std::array{0.0, 0.0, 0.05, 0.3, 0.7, 1.0}[random.draw(0, 5)];
  } else if (host_index != 0 && kind == 6 && may_limit_link) {
    link.bytes_per_second = random.draw(0, 1) != 0 ? 0 : static_cast<double>(random.draw(30, 200)) * 1e6;
    link.max_queue_delay_ns = random.draw(200, 20'000) * kMicrosecondNs;
  }
}

void check_recovery(std::uint64_t seed) {
  Random random(seed);
  TimedCluster cluster(generate_options(random));
  const std::int64_t step_count = random.draw(20, 150);
  const std::int64_t max_pause_ms = std::int64_t{1} << random.draw(1, 5);
  for (std::int64_t step = 0; step < step_count; ++step) {
    if (random.draw(0, 9) == 0)
      cluster.updates_per_second = random.draw(0, 2) == 0 ? 0 : random.draw(100'000, 4'000'000);
    for (int count = 0; count < 3; ++count) start_fault(cluster, random, max_pause_ms, seed % 3 == 0);
    cluster.run_for(random.draw(1, 4) * kMillisecondNs);
  }
  cluster.set_loss_probability(0);
  cluster.updates_per_second = seed % 2 == 0 ? 1000 : 0;
  EXPECT_LT(cluster.run_for(kSecondNs).last_stale_ns, 900 * kMillisecondNs) << "seed=" << seed;
}

TEST(RecoveryAfterOverload, EndsWithinASecond) {
  const char* const seed_count_text = std::getenv("FURLONG_PROPERTY_SEEDS");
  const std::uint64_t seed_count = seed_count_text != nullptr ? std::stoull(seed_count_text) : 10;
  for (std::uint64_t seed = 0; seed < seed_count; ++seed) check_recovery(10'000 + seed);
}

}  // namespace
}  // namespace furlong::simulation
