#include "simulation/simulation.hpp"

#include <fmt/format.h>

#include <stdexcept>

#include "simulation/clean_failovers.hpp"
#include "simulation/faults.hpp"
#include "simulation/feed_faults.hpp"
#include "support/message_edits.hpp"

namespace furlong::simulation {
namespace {

using enum FaultKind;

// What only the shipped feed handler, only a linked one, and only a sequenced feed can have.
constexpr FaultKinds kUdpKinds{kUdpFeed, kTwoLines, kDifferentDatagram, kProbeFaults};
constexpr FaultKinds kLinkedKinds{kVariableMessages, kRewinds,           kHandlerSnapshots,
                                  kPartialSnapshots, kUntimedHeartbeats, kReportedLosses,
                                  kDifferentIds,     kDifferentTimes,    kUnsequencedFeed};
constexpr FaultKinds kSequencedKinds{kReusedSession,   kEarlierSession,   kWrongSession,    kImpossibleSession,
                                     kStrayHeartbeats, kOldSession,       kOutlierSequence, kVariableMessages,
                                     kRewinds,         kHandlerSnapshots, kPartialSnapshots};

constexpr std::int64_t kFaultsEndNs = 1600 * kMillisecondNs;
constexpr std::int64_t kConstantFaultHalfNs = 1500 * kMillisecondNs;
constexpr std::int64_t kFeedFaultDrawsPerSecond = 24;
constexpr std::int64_t kCrashIntervalNs = 320 * kMillisecondNs;
constexpr std::int64_t kMaxFailoverNs = 500 * kMillisecondNs;
constexpr std::int64_t kSettlingNs = 120 * kMillisecondNs;  // For the items that the lines still hold.
constexpr std::int64_t kStableNs = 300 * kMillisecondNs;
constexpr std::int64_t kRefreshCycleNs = 150 * kMillisecondNs;  // An upper bound.

// Ages from arrival cannot order two private sessions.
bool has_one_publisher(FaultKinds kinds) {
  return kinds.contains_any({kUnsequencedFeed, kReplay}) && kinds.contains(kAgesFromArrival);
}

ClusterConfig draw_config(Random& random, bool needs_standby, FaultKinds kinds) {
  ClusterConfig config{.stream = "simulation", .max_instruments = random.choose({8U, 24U, 60U})};
  config.max_age_ns = random.choose({3, 5, 20}) * kMillisecondNs;
  if (kinds.contains(kRareHeartbeats)) config.max_age_ns = 250 * kMillisecondNs;
  config.transport = random.draw_percent(65) ? TransportKind::kMulticast : TransportKind::kUnicast;
  if (kinds.contains(kMirror)) {
    config.transport = TransportKind::kMulticast;
    config.mirror_group = config.repair_group + 1;
  }
  if (kinds.contains(kUserKinds)) config.user_kind_count = kUserKindCount;
  if (kinds.contains(kBooks)) config.book_depth = kBookDepth;
  config.mtu = random.choose({576U, 1500U});
  config.reorder_window_updates = random.choose({128U, 1024U, 8192U});
  // A small buffer would cause gaps in a clean failover, and would overflow at each message of a rare feed.
  const bool is_clean = kinds.contains(kCleanFailovers);
  const bool has_large_buffers = is_clean || kinds.contains(kRareHeartbeats);
  if (has_large_buffers) config.reorder_window_updates = 8192;
  // The retained feed must cover the permanent difference between two publishers' lines.
  config.retained_feed_updates =
      needs_standby || kinds.contains(kUnequalLines) ? 1U << 14U : random.choose({16U, 1U << 14U});
  config.host_repair_bytes_per_second = random.choose({2'000'000U, 600'000'000U});
  config.takeover_timeout_ns = random.choose({3, 50}) * kMillisecondNs;
  // A shorter one than the default for this max_age would be below the difference between two lines' delays.
  if (kinds.contains(kRareHeartbeats)) config.takeover_timeout_ns = 50 * kMillisecondNs;
  config.clock_drift_ppm = random.choose({200, 900});
  const std::int64_t publisher_count = has_one_publisher(kinds) ? 1
                                       : is_clean               ? random.draw(2, 3)
                                       : needs_standby          ? 2
                                                                : random.choose({1, 2, 2, 2, 3});
  const std::int64_t server_count = publisher_count + random.draw(0, 2);
  // Most unicast clusters get enough hosts for a rotation.
  const std::int64_t extra_count = config.transport == TransportKind::kUnicast ? 3 * random.draw(0, 2) : 0;
  const std::int64_t host_count = server_count + random.draw(1, 3) + extra_count;
  const bool has_mirror_threads = kinds.contains(kMirror) && config.mtu == 576;  // Half of the mirrored seeds.
  for (std::int64_t index = 0; index < host_count; ++index) {
    config.hosts.push_back({.address = 0x0A00'0001 + static_cast<std::uint32_t>(index),
                            .is_publisher = index < publisher_count,
                            .is_recovery = index < server_count,
                            .ring_slots = has_large_buffers ? 8192U : random.choose({16U, 64U, 512U, 4096U})});
    config.hosts.back().has_mirror_thread = has_mirror_threads;
    // Otherwise the messages of an ordinary step could lap the sender.
    if (index < publisher_count && kinds.contains(kVariableMessages))
      config.hosts.back().ring_slots = std::max<std::uint64_t>(config.hosts.back().ring_slots, 64);
  }
  return config;
}

void plant_bug(World& world, PlantedBug bug) {
  for (const auto& host : world.hosts) {
    host->requests_handovers = bug == PlantedBug::kEndlessHandovers;
    if (bug == PlantedBug::kDeadServers) host->crash_server(100 * kSecondNs);
  }
  for (FeedLine& line : world.feed_lines) {
    line.planted_bug = bug == PlantedBug::kMissedDeadlineThenDequeueTime ? PlantedBug::kDequeueTimeAsArrival : bug;
  }
  if (bug == PlantedBug::kMissedDeadlineThenDequeueTime) world.truth.report_liveness_violation("a missed deadline");
  if (bug == PlantedBug::kExcessiveDrift) world.hosts.back()->clock_drift_ppm = -300'000;
  if (bug == PlantedBug::kUndeclaredClockError) world.feed.clock_error_ns += 20 * kMillisecondNs;
  if (bug == PlantedBug::kAbsentOperator) world.feed_operator.suspend_until(100 * kSecondNs);
}

// The fastest line has exactly the declared path delay, if there is one.
void draw_feed_paths(World& world) {
  for (FeedLine& line : world.feed_lines) {
    if (world.kinds.contains(kUnequalLines))
      line.base_delay_ns = world.random.choose({0, 0, 1, 4, 20}) * kMillisecondNs;
    if (line.links.size() > 1) line.links.back().skew_ns = world.random.draw(0, kMillisecondNs);
  }
  if (world.config.feed_clock == FeedClock::kArrival) return;
  world.config.path_delay_ns = std::ranges::min_element(world.feed_lines, {}, &FeedLine::base_delay_ns)->base_delay_ns;
}

// The source and the wall clocks share a declared error. A probed source drifts.
void draw_clocks(World& world) {
  Random& random = world.random;
  ClusterConfig& config = world.config;
  std::int64_t max_error_ns = random.choose({0, 30}) * kMillisecondNs;
  if (config.feed_clock == FeedClock::kDeclared) {
    max_error_ns = random.choose<std::int64_t>({0, config.max_age_ns / 40});
    config.max_clock_error_ns = 2 * max_error_ns + kMicrosecondNs;  // A stray sender is some nanoseconds ahead.
  } else {
    world.feed.clock_drift_ppm = random.choose({-1, 1}) * (config.clock_drift_ppm / 2 - 1);
  }
  world.feed.clock_error_ns = random.choose({-1, 0, 1}) * max_error_ns;
  for (std::size_t index = 0; index < world.feed_lines.size(); ++index)
    world.hosts[index]->wall_offset_ms = random.draw(-max_error_ns, max_error_ns) / kMillisecondNs;
}

void log_topology(World& world) {
  const ClusterConfig& config = world.config;
  std::string kind_names;
  for (std::size_t index = 0; index < kFaultKindNames.size(); ++index) {
    if (world.kinds.contains(static_cast<FaultKind>(index))) kind_names += fmt::format(" {}", kFaultKindNames[index]);
  }
  world.write_log("fault kinds:" + kind_names);
  for (std::size_t index = 0; index < world.feed_lines.size(); ++index) {
    const FeedLine& line = world.feed_lines[index];
    world.write_log(fmt::format("feed base_delay_ns={} skew_ns={} wall_offset_ms={}", line.base_delay_ns,
                                line.links.back().skew_ns, world.hosts[index]->wall_offset_ms));
  }
  world.write_log(fmt::format("path_delay_ns={} max_clock_error_ns={} source_clock_error_ns={}", config.path_delay_ns,
                              config.max_clock_error_ns, world.feed.clock_error_ns));
  for (const HostConfig& host : config.hosts) {
    world.write_log(
        fmt::format("publisher={} recovery={} ring_slots={}", host.is_publisher, host.is_recovery, host.ring_slots));
  }
  world.write_log(fmt::format("multicast={} max_age_ns={} takeover_timeout_ns={} window={} retained={} host_budget={}",
                              config.transport == TransportKind::kMulticast, config.max_age_ns,
                              config.takeover_timeout_ns, config.get_reorder_window_size(),
                              config.retained_feed_updates, config.host_repair_bytes_per_second));
}

bool draw_event(Random& random, std::int64_t events_per_second) {
  return random.draw(0, kSecondNs / World::kMeanStepNs) < events_per_second;
}

void run_random_faults(World& world) {
  const std::int64_t faults_per_second = world.random.choose({3, 10, 40});
  for (; world.now_ns < kFaultsEndNs; world.step()) {
    if (draw_event(world.random, faults_per_second)) world.write_log(start_random_fault(world, kFaultsEndNs, true));
    if (draw_event(world.random, kFeedFaultDrawsPerSecond)) start_random_feed_fault(world, kFaultsEndNs);
  }
}

// Only an update starts a session, so a reset lasts until the feed sends one.
std::int64_t find_reset_end_ns(const World& world) {
  if (world.feed_operator.get_reset_count() == 0) return 0;
  const std::vector<FeedItem>& items = world.feed.get_run().get_sent_items();
  const auto item = std::ranges::find_if(items, [&](const FeedItem& sent) {
    return !sent.is_heartbeat() && sent.send_ns > world.feed_operator.get_last_reset_ns();
  });
  return item != items.end() ? item->send_ns : world.now_ns;
}

// Crashes the active publisher whenever the last crash is well in the past, among mild faults and one feed fault at a
// time. Returns the longest takeover, which counts from the end of a feed fault that the crash falls into.
std::int64_t run_crashes(World& world) {
  const std::int64_t faults_per_second = world.random.choose({3, 10, 40});
  std::optional<Epoch> crashed_epoch;
  std::int64_t crash_ns = 0;
  std::int64_t feed_fault_end_ns = 0;
  std::int64_t max_failover_ns = 0;
  for (; world.now_ns < kFaultsEndNs; world.step()) {
    if (draw_event(world.random, faults_per_second)) world.write_log(start_random_fault(world, kFaultsEndNs, false));
    if (world.now_ns > feed_fault_end_ns + kSettlingNs && !crashed_epoch &&
        draw_event(world.random, kFeedFaultDrawsPerSecond)) {
      feed_fault_end_ns = start_random_feed_fault(world, std::min(kFaultsEndNs, world.now_ns + kCrashIntervalNs));
    }
    const std::optional<Epoch> epoch = world.find_settled_epoch();
    if (crashed_epoch) {
      const std::int64_t start_ns = std::max({crash_ns, feed_fault_end_ns, find_reset_end_ns(world)});
      max_failover_ns = std::max(max_failover_ns, world.now_ns - start_ns);
      if (max_failover_ns > kMaxFailoverNs && world.truth.liveness_violation.empty()) {
        world.truth.report_liveness_violation("P5: no takeover" + world.describe_readers());
      }
      if (epoch > crashed_epoch) crashed_epoch.reset();
    } else if (epoch && world.now_ns - crash_ns > kCrashIntervalNs) {
      // A rare or quiet feed may not have had an update yet that a restarted linked standby could compare, or one that
      // FeedHandler::continues_other_run does not withhold.
      if (world.kinds.contains_any({kRareHeartbeats, kQuietMarket}) &&
          (!world.kinds.contains(kUdpFeed) || world.feed.has_reused_session()) && world.count_ready_standbys() == 0)
        continue;
      const std::uint32_t host_index = world.truth.epoch_hosts.at(*epoch);
      world.hosts[host_index]->crash_writer(world.now_ns + world.random.draw(0, 20 * kMillisecondNs));
      world.write_log(fmt::format("host={} crash the active publisher", host_index));
      crashed_epoch = epoch;
      crash_ns = world.now_ns;
    }
  }
  return max_failover_ns;
}

// The publishers have the first half of the faults' duration to agree on their roles.
void run_constant_faults(World& world) {
  const std::int64_t start_ns = world.random.draw(0, 400 * kMillisecondNs);
  for (; world.now_ns < start_ns; world.step()) {
    if (draw_event(world.random, kFeedFaultDrawsPerSecond)) start_random_feed_fault(world, start_ns);
  }
  const std::int64_t end_ns = world.now_ns + 2 * kConstantFaultHalfNs;
  for (std::int64_t count = world.random.draw(1, 3); count > 0; --count) {
    world.write_log(fmt::format("until_ms={} {}", end_ns / kMillisecondNs, start_constant_fault(world, end_ns)));
  }
  start_constant_feed_faults(world, end_ns);
  world.run_for(kConstantFaultHalfNs / 3);
  world.feed_operator.suspend_until(end_ns + kSettlingNs);
  // Each snapshot may start epochs, so only a run without them has a fixed limit.
  if (world.kinds.contains(kHandlerSnapshots) && world.random.draw_percent(50))
    world.truth.snapshots_suspended_until_ns = end_ns;
  const std::size_t earlier_snapshot_count = world.truth.loaded_snapshot_count;
  world.run_for(end_ns - kConstantFaultHalfNs - world.now_ns);
  const std::size_t earlier_epoch_count = world.truth.epoch_hosts.size();
  const FeedCoverage earlier_coverage = world.hosts.back()->get_position().coverage;
  // A fault may act one step before its end, and the last step can overshoot by one and a half.
  world.run_for(end_ns - 3 * World::kMeanStepNs - world.now_ns);
  // A late standby supplies a more complete table in one epoch, which a timely publisher then continues.
  const std::size_t max_count = (world.hosts.back()->get_position().coverage < earlier_coverage ? 2 : 1) +
                                2 * (world.truth.loaded_snapshot_count - earlier_snapshot_count);
  if (const std::size_t count = world.truth.epoch_hosts.size() - earlier_epoch_count; count > max_count) {
    world.truth.report_liveness_violation(
        fmt::format("P5: epochs keep changing under constant faults: epoch_count={}", count));
  }
}

// Of the items that the lines hold.
std::int64_t find_last_arrival_ns(const World& world) {
  std::int64_t arrival_ns = 0;
  for (const FeedLine& line : world.feed_lines) {
    for (const FeedLine::Link& link : line.links) {
      if (!link.items.empty()) arrival_ns = std::max(arrival_ns, link.items.back().arrival_ns);
    }
  }
  return arrival_ns;
}

// Waits until every reader has stayed live in one epoch for kStableNs, and then for a refresh cycle. The second counts
// from the end of the faults, from the one reset that they may need, or from the first snapshot that a handler loads
// while every reader is live, which is a new gap. Returns false after it.
bool wait_until_stable(World& world, Outcome& outcome) {
  FeedOperator& feed_operator = world.feed_operator;
  feed_operator.suspend_until(std::max(world.now_ns + kSettlingNs, find_last_arrival_ns(world) + World::kRoundTripNs));
  const std::uint64_t feed_reset_count = feed_operator.get_reset_count();
  std::int64_t start_ns = world.now_ns;
  std::int64_t unstable_ns = start_ns;
  std::optional<Epoch> settled_epoch;
  bool has_late_snapshot = false;
  while ((world.now_ns - unstable_ns < kStableNs + kRefreshCycleNs || feed_operator.is_reset_pending()) &&
         outcome.recovery_ns <= kSecondNs) {
    // After a feed gap, even a new instrument needs a refresh, so the last definitions get one more cycle.
    if (world.now_ns - unstable_ns >= kStableNs) world.feed.get_run().stop_defining();
    const std::size_t snapshot_count = world.truth.loaded_snapshot_count;
    world.step();
    if (settled_epoch && world.truth.loaded_snapshot_count != snapshot_count && !std::exchange(has_late_snapshot, true))
      start_ns = world.now_ns;
    if (feed_operator.get_reset_count() > feed_reset_count + 1) {
      world.truth.report_liveness_violation("P4: one reset was not enough" + world.describe_readers());
      return false;
    }
    start_ns = std::max(start_ns, feed_operator.get_last_reset_ns());
    unstable_ns = std::max(unstable_ns, start_ns);
    const std::optional<Epoch> epoch = world.find_settled_epoch();
    if (!epoch || epoch != settled_epoch) unstable_ns = world.now_ns;
    outcome.recovery_ns = unstable_ns - start_ns;
    settled_epoch = epoch;
  }
  return outcome.recovery_ns <= kSecondNs;
}

// P7 needs a sequenced feed. A state with other ids or quotes reaches readers only through its own line, which must not
// be late.
bool can_supply_state(const World& world, const FeedLine& line) {
  const bool is_timely = world.config.feed_clock == FeedClock::kArrival ||
                         line.base_delay_ns - world.config.path_delay_ns <= world.config.max_age_ns / 3;
  return !world.kinds.contains(kUnsequencedFeed) &&
         (is_timely || !world.kinds.contains_any({kDifferentIds, kDifferentDatagram}));
}

// The index after the last message of the feed's run that a handler passed without its content. A standby then differs
// from the stream, and discards a table that it had copied from that.
std::uint64_t find_emptied_end(const World& world) {
  std::uint64_t end_index = 0;
  for (const auto& [host_index, run_index, sequence] : world.truth.emptied_messages) {
    if (run_index == world.feed.get_run_index())
      end_index = std::max(end_index, world.feed.get_run().find_index({0, sequence + 1}).value_or(0));
  }
  return end_index;
}

// P7. Tables are never merged, so a reader has all that one of them has: that of a publisher with the whole feed, or
// else of one with a snapshot, or else of the one with the earliest gap.
void check_completeness(World& world, ReaderChecker& reader) {
  const FeedRun& run = world.feed.get_run();
  const auto get_index = [&](const Cursor& end) { return end.run_index == world.feed.get_run_index() ? end.index : 0; };
  const FeedCoverage& coverage = world.hosts.back()->get_position().coverage;
  const bool has_snapshot = coverage.lacks_snapshot == 0 && coverage.complete_from != 0;
  for (std::uint32_t host_index = 0; host_index < world.feed_lines.size(); ++host_index) {
    const FeedHandler* const handler = world.feed_lines[host_index].get_handler();
    const auto first_index = handler != nullptr ? handler->get_first_contiguous_index() : std::nullopt;
    if (!first_index || !can_supply_state(world, world.feed_lines[host_index])) continue;
    // A standby that has found an altered quote cannot tell whether its own state is the wrong one.
    const std::uint64_t index =
        std::max({*first_index, *first_index != 0 ? find_emptied_end(world) : 0, run.get_gap_end_index(),
                  get_index(world.truth.contradicted_end), get_index(world.truth.differing_ends[host_index])});
    if (index == 0 || !has_snapshot)
      reader.check_completeness(index, "P7: a field stays invalid although a running publisher has it");
    const std::optional<std::uint64_t> sequence = handler->find_snapshot_sequence();
    if (!sequence || index != *first_index || coverage <= FeedCoverage{0, *sequence, coverage.stated_loss}) continue;
    // A standby without a gap copies a stream that has each of its fields again.
    if (handler->has_had_gapless_table()) {
      reader.check_completeness(run.find_index({0, *sequence}).value_or(0),
                                "P7: a field of a standby's snapshot is invalid",
                                get_snapshot_symbols(world.feed, *sequence));
    } else {
      world.truth.report_liveness_violation("P7: a snapshot did not replace a less complete table" +
                                            world.describe_readers());
    }
  }
  if (has_snapshot) {
    reader.check_completeness(run.find_index({0, coverage.complete_from}).value_or(0),
                              "P7: a field of the stream's snapshot is invalid",
                              get_snapshot_symbols(world.feed, coverage.complete_from));
  }
  if (!world.kinds.contains(kNoRefresh)) reader.check_completeness(0, "P7: a refreshed field is invalid");
}

// No table from before a loss that a running handler has stated may remain.
void check_stated_losses(const World& world) {
  const StreamPosition& stream = world.hosts.back()->get_position();
  const auto follows_gap = [&](const FeedLine& line) {
    const auto position = line.get_handler() != nullptr ? line.get_handler()->get_stated_position() : std::nullopt;
    return position && position->session_id == stream.feed_session_id &&
           position->next_sequence > stream.coverage.complete_from;
  };
  if (std::ranges::any_of(world.feed_lines, follows_gap))
    throw std::runtime_error("P7: a loss that a handler has stated is no feed gap");
}

void check_recovery(World& world, Outcome& outcome) {
  Truth& truth = world.truth;
  // Otherwise a quiet moment makes readers stale.
  if (world.config.feed_clock != FeedClock::kArrival) world.feed.are_heartbeats_untimed = false;
  if (!wait_until_stable(world, outcome)) {
    truth.report_liveness_violation("P4: not live 1 s after the faults" + world.describe_readers());
    return;
  }
  check_stated_losses(world);
  for (const auto& reader : world.readers) check_completeness(world, *reader);
  // The fallback to a full snapshot would otherwise hide a wrong difference.
  for (const auto& host : world.hosts) {
    if (host->get_counters()[Counter::kSnapshotsRefused].get() != 0)
      truth.report_liveness_violation("a snapshot was refused");
  }
}

}  // namespace

FaultKinds resolve_fault_kinds(FaultKinds kinds) {
  if (kinds.contains(kReplay)) {
    for (const FaultKinds others : {kUdpKinds, kLinkedKinds, kSequencedKinds}) kinds.erase(others);
    kinds.insert(kAgesFromArrival);
  }
  if (kinds.contains(kPartialSnapshots)) kinds.insert(kHandlerSnapshots);
  if (kinds.contains(kWallClockSteps)) kinds.erase({kConstantFaults, kCleanFailovers});
  if (kinds.contains(kUnsequencedFeed)) kinds.erase(kSequencedKinds);
  if (kinds.contains_any(kLinkedKinds)) kinds.erase(kUdpKinds);
  if (kinds.contains_any(kUdpKinds)) kinds.insert(kUdpFeed);
  if (kinds.contains(kDifferentDatagram)) kinds.insert(kMirror);
  if (kinds.contains(kAgesFromArrival)) kinds.erase({kDeclaredClock});
  // A probed clock never steps.
  if (kinds.contains(kSourceClockSteps) && !kinds.contains(kAgesFromArrival)) kinds.insert(kDeclaredClock);
  if (has_one_publisher(kinds)) kinds.erase({kCleanFailovers});
  return kinds;
}

FaultKinds draw_fault_kinds(std::uint64_t seed, FaultKinds excluded) {
  Random random(~seed);
  const std::int64_t percent = random.choose({10, 25, 50});
  FaultKinds kinds;
  for (std::size_t index = 0; index < static_cast<std::size_t>(kLongEvents); ++index) {
    const auto kind = static_cast<FaultKind>(index);
    const bool is_rare = FaultKinds{kConstantFaults,  kCleanFailovers,   kUnsequencedFeed, kDeclaredClock,
                                    kAgesFromArrival, kSourceClockSteps, kWallClockSteps}
                             .contains(kind);
    if (random.draw_percent(kind == kReplay ? 3 : is_rare ? 10 : percent)) kinds.insert(kind);
  }
  const bool is_udp = random.draw_percent(45) && !excluded.contains(kUdpFeed);
  kinds.erase(is_udp ? kLinkedKinds : kUdpKinds);
  if (is_udp) kinds.insert(kUdpFeed);
  if (random.draw_percent(percent)) kinds.insert(kLongEvents);  // Last, so that each seed keeps its other kinds.
  kinds.erase(excluded);
  return kinds;
}

Outcome run_simulation(std::uint64_t seed, FaultKinds kinds, PlantedBug bug, bool is_traced) {
  kinds = resolve_fault_kinds(kinds);
  const bool has_constant_faults = kinds.contains(kConstantFaults);
  const bool has_clean_failovers = kinds.contains(kCleanFailovers);
  const bool is_failover_run =
      (seed % 4 == 0 || has_clean_failovers) && !has_constant_faults && !kinds.contains_any({kWallClockSteps, kReplay});
  Random random(seed);
  ClusterConfig config = draw_config(random, is_failover_run, kinds);
  if (seed % 3 == 0) config.keys = make_test_keys(config.stream);
  if (bug == PlantedBug::kShortRetention) config.retained_feed_updates = 16;
  // A restarted standby with other ids or its own session cannot get its state from the stream.
  World world(random, std::move(config), !is_failover_run || kinds.contains_any({kDifferentIds, kUnsequencedFeed}),
              kinds);
  world.truth.defers_liveness_violations = true;
  world.is_traced = is_traced;
  draw_feed_paths(world);
  draw_clocks(world);
  // An unsequenced takeover needs two feed times, which a rare feed's messages alone may not give within P5's deadline.
  if (is_failover_run && kinds.contains(kUnsequencedFeed) && kinds.contains(kRareHeartbeats))
    world.feed.are_heartbeats_untimed = false;
  log_topology(world);
  plant_bug(world, bug);
  Outcome outcome;
  try {
    if (has_constant_faults) {
      run_constant_faults(world);
    } else if (has_clean_failovers) {
      outcome.max_failover_ns = run_clean_failovers(world, kFaultsEndNs);
    } else if (is_failover_run) {
      outcome.max_failover_ns = run_crashes(world);
    } else {
      run_random_faults(world);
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
