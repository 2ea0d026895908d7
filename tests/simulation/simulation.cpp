#include "simulation/simulation.hpp"

#include <fmt/format.h>

#include <stdexcept>

#include "simulation/clean_failovers.hpp"
#include "simulation/faults.hpp"
#include "simulation/feed_faults.hpp"

namespace furlong::simulation {
namespace {

constexpr std::int64_t kFaultsEndNs = 1600 * kMillisecondNs;
constexpr std::int64_t kConstantFaultHalfNs = 1500 * kMillisecondNs;
constexpr std::int64_t kFeedFaultDrawsPerSecond = 12;
constexpr std::int64_t kCrashIntervalNs = 320 * kMillisecondNs;
constexpr std::int64_t kMaxFailoverNs = 500 * kMillisecondNs;
constexpr std::int64_t kStableNs = 300 * kMillisecondNs;
constexpr std::int64_t kRefreshCycleNs = 150 * kMillisecondNs;  // An upper bound.

ClusterConfig draw_config(Random& random, bool needs_standby, FaultKinds kinds) {
  ClusterConfig config{.stream = "simulation", .max_instruments = random.choose({8U, 24U, 60U})};
  config.max_age_ns = random.choose({3, 5, 20}) * kMillisecondNs;
  if (kinds.contains(FaultKind::kRareHeartbeats)) config.max_age_ns = 250 * kMillisecondNs;
  config.transport = random.draw_percent(65) ? TransportKind::kMulticast : TransportKind::kUnicast;
  if (kinds.contains(FaultKind::kMirror)) {
    config.transport = TransportKind::kMulticast;
    config.mirror_group = config.repair_group + 1;
    if (!kinds.contains(FaultKind::kDifferentIds) && !kinds.contains(FaultKind::kDifferentTimes)) {
      config.mirror_source = MirrorSource::kStandby;
    }
  }
  if (kinds.contains(FaultKind::kUserKinds)) config.user_kind_count = kUserKindCount;
  config.mtu = random.choose({576U, 1500U});
  config.reorder_window_updates = random.choose({128U, 1024U, 8192U});
  // A small buffer would cause gaps in a clean failover, and would overflow at each message of a rare feed.
  const bool is_clean = kinds.contains(FaultKind::kCleanFailovers);
  const bool has_large_buffers = is_clean || kinds.contains(FaultKind::kRareHeartbeats);
  if (has_large_buffers) config.reorder_window_updates = 8192;
  config.retained_feed_updates = needs_standby ? 1U << 14U : random.choose({16U, 1U << 14U});
  config.host_repair_bytes_per_second = random.choose({2'000'000U, 600'000'000U});
  config.takeover_timeout_ns = random.choose({3, 50}) * kMillisecondNs;
  // A shorter one than the default for this max_age would be below the difference between two lines' delays.
  if (kinds.contains(FaultKind::kRareHeartbeats)) config.takeover_timeout_ns = 50 * kMillisecondNs;
  config.clock_drift_ppm = random.choose({200, 900});
  const std::int64_t publisher_count = is_clean        ? random.draw(2, 3)
                                       : needs_standby ? 2
                                                       : random.choose({1, 2, 2, 2, 3});
  const std::int64_t server_count = publisher_count + random.draw(0, 2);
  const std::int64_t relay_count = config.transport == TransportKind::kUnicast ? random.draw(0, 2) : 0;
  const std::int64_t host_count = server_count + random.draw(1, 3);
  for (std::int64_t index = 0; index < host_count; ++index) {
    config.hosts.push_back({.address = 0x0A00'0001 + static_cast<std::uint32_t>(index),
                            .is_publisher = index < publisher_count,
                            .is_recovery = index < server_count,
                            .is_relay = index >= publisher_count && index < publisher_count + relay_count,
                            .ring_slots = has_large_buffers ? 8192U : random.choose({16U, 64U, 512U, 4096U})});
  }
  return config;
}

void plant_bug(World& world, PlantedBug bug) {
  for (const auto& host : world.hosts) {
    host->stamps_dequeue_time =
        bug == PlantedBug::kDequeueTimeAsArrival || bug == PlantedBug::kMissedDeadlineThenDequeueTime;
    host->requests_handovers = bug == PlantedBug::kEndlessHandovers;
    if (bug == PlantedBug::kDeadServers) host->crash_server(100 * kSecondNs);
  }
  for (FeedLine& line : world.feed_lines) line.drops_received_messages = bug == PlantedBug::kHandlerDropsMessages;
  if (bug == PlantedBug::kMissedDeadlineThenDequeueTime) world.truth.report_liveness_violation("a missed deadline");
  if (bug == PlantedBug::kExcessiveDrift) world.hosts.back()->clock_drift_ppm = -300'000;
  if (bug == PlantedBug::kAlteredTrade) world.feed_lines.back().alters_trades = true;
}

void log_topology(World& world) {
  const ClusterConfig& config = world.config;
  std::string kind_names;
  for (std::size_t index = 0; index < kFaultKindNames.size(); ++index) {
    if (world.kinds.contains(static_cast<FaultKind>(index))) kind_names += fmt::format(" {}", kFaultKindNames[index]);
  }
  world.write_log("fault kinds:" + kind_names);
  for (const FeedLine& line : world.feed_lines)
    world.write_log(fmt::format("feed base_delay_ns={}", line.base_delay_ns));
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
      if (outcome.max_failover_ns > kMaxFailoverNs && world.truth.liveness_violation.empty()) {
        world.truth.report_liveness_violation("P5: no takeover" + world.describe_readers());
      }
      if (epoch > crashed_epoch_) crashed_epoch_.reset();
    } else if (epoch && world.now_ns - crash_ns_ > kCrashIntervalNs) {
      // A rare feed may not have had an update yet that the restarted standby could compare.
      if (world.kinds.contains(FaultKind::kRareHeartbeats) && world.count_ready_standbys() == 0) return;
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

bool draw_event(Random& random, std::int64_t events_per_second) {
  return random.draw(0, kSecondNs / World::kMeanStepNs) < events_per_second;
}

void run_random_faults(World& world, Outcome& outcome) {
  const std::int64_t faults_per_second = world.random.choose({3, 10, 40});
  CrashSchedule crashes;
  while (world.now_ns < kFaultsEndNs) {
    if (draw_event(world.random, faults_per_second)) world.write_log(start_random_fault(world, kFaultsEndNs));
    if (!world.truth.allows_feed_gaps) {
      crashes.advance(world, outcome);
    } else if (draw_event(world.random, kFeedFaultDrawsPerSecond)) {
      const std::string description = start_random_feed_fault(world, kFaultsEndNs);
      if (!description.empty()) world.write_log(description);
    }
    world.step();
  }
}

// The publishers have the first half of the faults' duration to agree on their roles.
void run_constant_faults(World& world) {
  world.run_for(world.random.draw(0, 400 * kMillisecondNs));
  const std::int64_t end_ns = world.now_ns + 2 * kConstantFaultHalfNs;
  for (std::int64_t count = world.random.draw(1, 3); count > 0; --count) {
    world.write_log(fmt::format("until_ms={} {}", end_ns / kMillisecondNs, start_constant_fault(world, end_ns)));
  }
  world.run_for(kConstantFaultHalfNs);
  const std::size_t earlier_epoch_count = world.truth.epoch_hosts.size();
  world.run_for(end_ns - world.now_ns);
  if (const std::size_t count = world.truth.epoch_hosts.size() - earlier_epoch_count; count > 1) {
    world.truth.report_liveness_violation(
        fmt::format("P5: epochs keep changing under constant faults: epoch_count={}", count));
  }
}

// A run whose id is not above all earlier ones, and whose opening a publisher missed, looks like an earlier run's
// sender that still runs. The product then prefers being blind, for a limited time.
std::int64_t get_recovery_timeout_ns(const World& world) {
  const auto runs = std::span(world.feed.get_runs());
  const auto highest_run = std::ranges::max_element(runs, {}, &FeedRun::session_id);
  const auto has_followed = [&](const FeedLine& line) {
    return line.has_followed_since(static_cast<std::uint32_t>(highest_run - runs.begin()));
  };
  const bool is_ambiguous = highest_run + 1 != runs.end() && !std::ranges::all_of(world.feed_lines, has_followed);
  return kSecondNs + (is_ambiguous ? FeedFloor::kTimeoutNs : 0);
}

// Returns false at the deadline.
bool wait_until_stable(World& world, Outcome& outcome) {
  const std::int64_t start_ns = world.now_ns;
  std::optional<Epoch> settled_epoch;
  while (world.now_ns - start_ns - outcome.recovery_ns < kStableNs &&
         outcome.recovery_ns <= get_recovery_timeout_ns(world)) {
    world.step();
    const std::optional<Epoch> epoch = world.find_settled_epoch();
    if (!epoch || epoch != settled_epoch) outcome.recovery_ns = world.now_ns - start_ns;
    settled_epoch = epoch;
  }
  return outcome.recovery_ns <= get_recovery_timeout_ns(world);
}

void check_recovery(World& world, Outcome& outcome) {
  Truth& truth = world.truth;
  if (!wait_until_stable(world, outcome)) {
    truth.report_liveness_violation("P4: not live 1 s after the faults" + world.describe_readers());
    return;
  }
  // After a feed gap, even a new instrument needs a refresh, so the last definitions get one more cycle.
  world.feed.stop_defining();
  const std::optional<Epoch> epoch = world.find_settled_epoch();
  for (const std::int64_t end_ns = world.now_ns + kRefreshCycleNs; world.now_ns < end_ns;) {
    world.step();
    if (world.find_settled_epoch() == epoch || !truth.liveness_violation.empty()) continue;
    truth.report_liveness_violation("P4: not live without a fault" + world.describe_readers());
  }
  for (const auto& reader : world.readers) {
    for (const FeedLine& line : world.feed_lines) {
      const std::optional<std::uint64_t> index = line.get_first_contiguous_index();
      if (index) reader->check_completeness(*index, "P7: a field stays invalid although a running publisher has it");
    }
    if (!world.kinds.contains(FaultKind::kNoRefresh)) reader->check_completeness(0, "P7: a refreshed field is invalid");
  }
  // The fallback to a full snapshot would otherwise hide a wrong difference. It is needed only where two tables at one
  // feed position can differ.
  using enum FaultKind;
  if (world.kinds.contains_any({kRestartSameId, kDifferentIds, kDifferentTimes})) return;
  for (const auto& host : world.hosts) {
    if (host->get_counters()[Counter::kSnapshotsRefused].get() != 0)
      truth.report_liveness_violation("a snapshot was refused");
  }
}

}  // namespace

FaultKinds draw_fault_kinds(std::uint64_t seed, FaultKinds excluded) {
  Random random(~seed);
  const std::int64_t percent = random.choose({10, 25, 50});
  FaultKinds kinds;
  for (std::size_t index = 0; index < kFaultKindNames.size(); ++index) {
    const auto kind = static_cast<FaultKind>(index);
    const bool replaces_random_faults = kind == FaultKind::kConstantFaults || kind == FaultKind::kCleanFailovers;
    // A publisher that has just started cannot order two sessions if ids can fall and earlier sessions can reappear.
    // Nor can it tell another handler's ids from those of a restart.
    using enum FaultKind;
    const bool is_undecidable = (kind == kOldSession && kinds.contains(kLowerSessionId)) ||
                                (kind == kDifferentIds && kinds.contains(kRestartSameId));
    if (random.draw_percent(replaces_random_faults ? 10 : percent) && !excluded.contains(kind) && !is_undecidable) {
      kinds.insert(kind);
    }
  }
  return kinds;
}

Outcome run_simulation(std::uint64_t seed, FaultKinds kinds, PlantedBug bug) {
  const bool has_constant_faults = kinds.contains(FaultKind::kConstantFaults);
  const bool has_clean_failovers = kinds.contains(FaultKind::kCleanFailovers);
  const bool is_failover_run = (seed % 4 == 0 || has_clean_failovers) && !has_constant_faults;
  Random random(seed);
  ClusterConfig config = draw_config(random, is_failover_run, kinds);
  if (bug == PlantedBug::kShortRetention) config.retained_feed_updates = 16;
  // A restarted standby with other ids cannot get its state from the stream.
  World world(random, std::move(config), !is_failover_run || kinds.contains(FaultKind::kDifferentIds), kinds);
  world.truth.has_standby_mirror = world.config.has_standby_mirror();
  world.truth.defers_liveness_violations = true;
  if (kinds.contains(FaultKind::kUnequalLines)) {
    for (FeedLine& line : world.feed_lines) line.base_delay_ns = world.random.choose({0, 0, 1, 4, 20}) * kMillisecondNs;
  }
  log_topology(world);
  plant_bug(world, bug);
  Outcome outcome;
  try {
    if (has_constant_faults) {
      run_constant_faults(world);
    } else if (has_clean_failovers) {
      outcome.max_failover_ns = run_clean_failovers(world, kFaultsEndNs);
    } else {
      run_random_faults(world, outcome);
    }
    check_recovery(world, outcome);
    outcome.violation = world.truth.liveness_violation;
  } catch (const std::exception& error) {
    outcome.violation = error.what();
    outcome.is_safety_violation = true;
  }
  if (!outcome.violation.empty()) world.write_log(outcome.violation);
  outcome.log = std::move(world.log);
  outcome.digest = world.truth.digest;
  outcome.epoch_count = world.truth.epoch_hosts.size();
  outcome.fresh_answer_count = world.truth.fresh_answer_count;
  return outcome;
}

}  // namespace furlong::simulation
