#include "simulation/simulation.hpp"

#include <fmt/format.h>

#include <stdexcept>

#include "simulation/faults.hpp"

namespace furlong::simulation {
namespace {

constexpr std::int64_t kFaultsEndNs = 1600 * kMillisecondNs;
constexpr std::int64_t kCrashIntervalNs = 320 * kMillisecondNs;
constexpr std::int64_t kMaxFailoverNs = 500 * kMillisecondNs;
constexpr std::int64_t kStableNs = 300 * kMillisecondNs;
constexpr std::int64_t kRefreshCycleNs = 150 * kMillisecondNs;  // An upper bound.

ClusterConfig draw_config(Random& random, bool needs_standby) {
  ClusterConfig config{.stream = "simulation", .max_instruments = random.choose({8U, 24U, 60U})};
  config.max_age_ns = random.choose({3, 5, 20}) * kMillisecondNs;
  config.transport = random.draw_percent(65) ? TransportKind::kMulticast : TransportKind::kUnicast;
  config.mtu = random.choose({576U, 1500U});
  config.reorder_window_updates = random.choose({128U, 1024U, 8192U});
  config.retained_feed_updates = needs_standby ? 1U << 14U : random.choose({16U, 1U << 14U});
  config.host_repair_bytes_per_second = random.choose({2'000'000U, 600'000'000U});
  config.clock_drift_ppm = random.choose({200, 900});
  const std::int64_t publisher_count = needs_standby ? 2 : random.choose({1, 2, 2, 2, 3});
  const std::int64_t server_count = publisher_count + random.draw(0, 2);
  const std::int64_t relay_count = config.transport == TransportKind::kUnicast ? random.draw(0, 2) : 0;
  const std::int64_t host_count = server_count + random.draw(1, 3);
  for (std::int64_t index = 0; index < host_count; ++index) {
    config.hosts.push_back({.address = 0x0A00'0001 + static_cast<std::uint32_t>(index),
                            .is_publisher = index < publisher_count,
                            .is_recovery = index < server_count,
                            .is_relay = index >= publisher_count && index < publisher_count + relay_count,
                            .ring_slots = random.choose({16U, 64U, 512U, 4096U})});
  }
  return config;
}

void plant_bug(World& world, PlantedBug bug) {
  for (const auto& host : world.hosts) {
    host->stamps_dequeue_time = bug == PlantedBug::kDequeueTimeAsArrival;
    if (bug == PlantedBug::kDeadServers) host->crash_server(100 * kSecondNs);
  }
  if (bug == PlantedBug::kExcessiveDrift) world.hosts.back()->clock_drift_ppm = -300'000;
  if (bug == PlantedBug::kAlteredTrade) world.feed_lines.back().alters_trades = true;
}

void log_topology(World& world) {
  const ClusterConfig& config = world.config;
  for (const HostConfig& host : config.hosts) {
    world.write_log(fmt::format("publisher={} recovery={} relay={} ring_slots={}", host.is_publisher, host.is_recovery,
                                host.is_relay, host.ring_slots));
  }
  world.write_log(fmt::format("multicast={} max_age_ns={} window={} host_budget={}",
                              config.transport == TransportKind::kMulticast, config.max_age_ns,
                              config.get_reorder_window_size(), config.host_repair_bytes_per_second));
}

// Crashes the active publisher whenever the last crash is well in the past, and times each takeover.
class CrashSchedule {
 public:
  void advance(World& world, Outcome& outcome) {
    const std::optional<Epoch> epoch = world.find_settled_epoch();
    if (crashed_epoch_) {
      outcome.max_failover_ns = std::max(outcome.max_failover_ns, world.now_ns - crash_ns_);
      if (outcome.max_failover_ns > kMaxFailoverNs)
        throw std::runtime_error("P5: no takeover" + world.describe_readers());
      if (epoch > crashed_epoch_) crashed_epoch_.reset();
    } else if (epoch && world.now_ns - crash_ns_ > kCrashIntervalNs) {
      const std::uint32_t host_index = world.truth.epoch_hosts.at(*epoch);
      world.hosts[host_index]->crash_writer(world.now_ns + world.random.draw(0, 20 * kMillisecondNs));
      world.write_log(fmt::format("host={} crash the active publisher", host_index));
      crashed_epoch_ = epoch;
      crash_ns_ = world.now_ns;
    }
  }

 private:
  std::optional<Epoch> crashed_epoch_;
  std::int64_t crash_ns_ = 0;
};

void wait_until_stable(World& world, Outcome& outcome) {
  std::optional<Epoch> settled_epoch;
  while (world.now_ns - kFaultsEndNs - outcome.recovery_ns < kStableNs) {
    world.step();
    const std::optional<Epoch> epoch = world.find_settled_epoch();
    if (!epoch || epoch != settled_epoch) outcome.recovery_ns = world.now_ns - kFaultsEndNs;
    settled_epoch = epoch;
    if (outcome.recovery_ns > kSecondNs)
      throw std::runtime_error("P4: not live 1 s after the faults" + world.describe_readers());
  }
}

void run_faults(World& world, Outcome& outcome) {
  const std::int64_t faults_per_second = world.random.choose({3, 10, 40});
  CrashSchedule crashes;
  while (world.now_ns < kFaultsEndNs) {
    if (world.random.draw(0, kSecondNs / World::kMeanStepNs) < faults_per_second) {
      world.write_log(start_random_fault(world, kFaultsEndNs));
    }
    if (!world.truth.allows_feed_gaps) crashes.advance(world, outcome);
    world.step();
  }
  wait_until_stable(world, outcome);
  // After a feed gap, even a new instrument needs a refresh, so the last definitions get one more cycle.
  world.feed.stop_defining();
  const std::optional<Epoch> epoch = world.find_settled_epoch();
  for (const std::int64_t end_ns = world.now_ns + kRefreshCycleNs; world.now_ns < end_ns;) {
    world.step();
    if (world.find_settled_epoch() != epoch)
      throw std::runtime_error("P4: not live without a fault" + world.describe_readers());
  }
  for (const auto& reader : world.readers) reader->check_all_states(true);
  // The fallback to a full snapshot would otherwise hide a wrong difference.
  for (const auto& host : world.hosts) {
    if (host->get_counters()[Counter::kSnapshotsRefused].get() != 0) throw std::runtime_error("a snapshot was refused");
  }
}

}  // namespace

Outcome run_simulation(std::uint64_t seed, PlantedBug bug) {
  const bool is_failover_run = seed % 4 == 0;
  Random random(seed);
  ClusterConfig config = draw_config(random, is_failover_run);
  World world(random, std::move(config), !is_failover_run);
  log_topology(world);
  plant_bug(world, bug);
  Outcome outcome;
  try {
    run_faults(world, outcome);
  } catch (const std::exception& error) {
    outcome.violation = error.what();
    world.write_log(outcome.violation);
  }
  outcome.log = std::move(world.log);
  outcome.digest = world.truth.digest;
  outcome.epoch_count = world.truth.epoch_hosts.size();
  outcome.fresh_answer_count = world.truth.fresh_answer_count;
  return outcome;
}

}  // namespace furlong::simulation
