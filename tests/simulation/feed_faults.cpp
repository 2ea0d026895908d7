#include "simulation/feed_faults.hpp"

#include <fmt/format.h>

namespace furlong::simulation {
namespace {

using enum FaultKind;

// In a failover, these leave one publisher with the whole feed.
constexpr FaultKinds kLosslessKinds{kQuietMarket,     kTwoLines,         kImpossibleSession, kStrayHeartbeats,
                                    kOutlierSequence, kVariableMessages, kSourceClockSteps,  kProbeFaults};

FeedItem take_item(World& world) { return world.feed.take_item(world.feed.get_run_index()); }

void silence_feed(World& world, std::int64_t start_ns, std::int64_t end_ns) {
  world.feed_silence_start_ns = start_ns;
  world.feed_silence_end_ns = end_ns;
}

std::string restart_feed(World& world, std::int64_t session_start_ns, std::int64_t end_ns) {
  if (world.random.draw_percent(50))
    silence_feed(world, world.now_ns, std::min(end_ns, world.now_ns + 100 * kMillisecondNs));
  world.feed.start_session(session_start_ns);
  return fmt::format("run={} silent_until_ms={}", world.feed.get_run_index(),
                     world.feed_silence_end_ns / kMillisecondNs);
}

std::int64_t find_earliest_session_start_ns(const FeedModel& feed) {
  std::int64_t start_ns = feed.get_clock_ns();
  for (std::uint32_t index = 0; index < feed.get_run_count(); ++index) {
    start_ns = std::min(start_ns, feed.get_run(index).get_session_start_ns());
  }
  return start_ns;
}

std::string supersede_sender(World& world, std::int64_t end_ns) {
  const std::uint32_t old_run_index = world.feed.get_run_index();
  if (world.random.draw_percent(40)) {
    world.feed.get_run().generate_event();
    const FeedItem item = take_item(world);
    world.send_feed_item(item);
    world.schedule(end_ns - World::kMeanStepNs, [&world, duplicate = item] { world.send_feed_item(duplicate); });
    world.feed.start_session();
    return fmt::format("run={}, and a late duplicate of the old one", world.feed.get_run_index());
  }
  world.feed.start_session();
  world.stray_senders.push_back({old_run_index, end_ns});
  const bool is_interrupted = world.random.draw_percent(50);
  if (is_interrupted) silence_feed(world, world.now_ns + 50 * kMillisecondNs, end_ns);
  return fmt::format("run={} while the old sender runs: is_interrupted={}", world.feed.get_run_index(), is_interrupted);
}

std::string start_stray_sender(World& world, bool has_updates, std::int64_t end_ns) {
  FeedModel& feed = world.feed;
  const bool is_declared = world.config.feed_clock == FeedClock::kDeclared;  // For every sender.
  const std::int64_t lead_ns = is_declared ? 0 : world.random.choose<std::int64_t>({0, 0, 300 * kMillisecondNs});
  // The odd nanosecond keeps it apart from a session that the feed starts in this step.
  const std::int64_t clock_lead_ns = lead_ns + 7 + feed.get_run_count();
  const std::uint32_t run_index = feed.add_run(feed.get_clock_ns() + clock_lead_ns, clock_lead_ns);
  if (world.random.draw_percent(30)) {
    feed.get_run(run_index).skip_sequences(world.random.draw(1, 5000));
    feed.get_run(run_index).discard_messages();
  }
  world.stray_senders.push_back({run_index, end_ns, has_updates});
  return fmt::format("run={} lead_ns={}", run_index, lead_ns);
}

std::string send_impossible_session(World& world) {
  const std::vector<FeedItem>& items = world.feed.get_run().get_sent_items();
  if (items.empty()) return "nothing";
  FeedItem item = items[world.random.draw_index(items.size())];
  item.session_start_ns =
      world.random.choose<std::int64_t>({0, 7, std::int64_t{1} << 62U, kWallOriginNs + 86'400 * kSecondNs});
  item.feed_time_ns = std::max(item.session_start_ns, world.feed.get_clock_ns());
  item.is_true = false;
  world.send_feed_item(item);
  return fmt::format("session_start_ns={}", item.session_start_ns);
}

std::string send_outliers(World& world) {
  FeedItem item = take_item(world);
  item.first_sequence = item.end_sequence += world.random.choose<std::uint64_t>({100'000, 1'000'000'000'000});
  item.is_true = false;
  const std::int64_t count = world.random.choose({1, 2, 20});
  for (std::int64_t index = 0; index < count; ++index) world.send_feed_item(item);
  return fmt::format("heartbeat_count={}", count);
}

std::string jump_sequence(World& world) {
  FeedRun& run = world.feed.get_run();
  const std::uint64_t first_sequence = run.get_next_sequence();
  if (world.random.draw_percent(50)) {
    for (std::int64_t count = world.random.draw(1, 200); count > 0; --count) run.generate_event();
  } else {
    run.skip_sequences(world.random.choose<std::uint64_t>({1, 1000, 1'000'000'000}));
  }
  run.discard_messages();
  return fmt::format("from feed_sequence={} to {}", first_sequence, run.get_next_sequence());
}

std::string send_empty_messages(World& world) {
  const auto count = world.random.choose<std::uint64_t>({100, 3000, 32'766, 32'767, 32'768, 70'000});
  world.feed.get_run().generate_empty_messages(count);
  world.send_feed_item(take_item(world));
  return fmt::format("empty_message_count={}", count);
}

// The clock is corrected so early that feed times have resumed by end_ns.
std::string step_source_clock(World& world, std::int64_t end_ns) {
  const std::int64_t max_step_ns = std::min((end_ns - world.now_ns) / 2, 400 * kMillisecondNs);
  if (world.now_ns <= world.last_clock_step_end_ns) return "nothing";
  world.last_clock_step_end_ns = end_ns;
  const bool is_declared = world.config.feed_clock == FeedClock::kDeclared;
  const std::int64_t step_ns = world.random.draw(-max_step_ns, is_declared ? 0 : max_step_ns);
  world.feed.clock_error_ns += step_ns;
  const std::int64_t correction_ns = world.random.draw(world.now_ns, end_ns - std::abs(step_ns));
  world.schedule(correction_ns, [&world, step_ns] { world.feed.clock_error_ns -= step_ns; });
  return fmt::format("step_ns={} corrected_at_ms={}", step_ns, correction_ns / kMillisecondNs);
}

// Each handler learns of it at its own time.
std::string announce_loss(World& world, std::int64_t end_ns) {
  for (const FeedLine& line : world.feed_lines) {
    world.schedule(world.random.draw(world.now_ns, std::min(end_ns, world.now_ns + 300 * kMillisecondNs)), [&line] {
      if (line.get_handler() != nullptr) line.get_handler()->announce_loss();
    });
  }
  return "every handler states a loss";
}

std::string impair_probes(World& world, std::uint32_t host_index, std::int64_t end_ns) {
  const auto draw_delay_ns = [&] { return world.random.choose<std::int64_t>({0, (end_ns - world.now_ns) / 2}); };
  const ProbePath path{end_ns, world.random.choose({0, 50, 100}), draw_delay_ns(), draw_delay_ns()};
  world.feed_lines[host_index].probe_path = path;
  return fmt::format("host={} loss={} max_probe_delay_ns={} max_reply_delay_ns={}", host_index, path.loss_percent,
                     path.max_probe_delay_ns, path.max_reply_delay_ns);
}

std::string delay_line(World& world, std::uint32_t host_index, std::int64_t end_ns) {
  FeedLine& line = world.feed_lines[host_index];
  line.delay_ns = world.random.draw(0, (end_ns - world.now_ns) / 2);
  line.delay_end_ns = end_ns - line.delay_ns;
  // The partition ends while the late feed flows, so the host is then active and behind the others.
  const bool is_partitioned = world.random.draw_percent(60);
  if (is_partitioned) {
    const std::uint32_t mask = 1U << host_index;
    const std::int64_t partition_end_ns = world.random.draw(world.now_ns + line.delay_ns, end_ns);
    world.network.impair({partition_end_ns, mask, ~mask, Impairment::kAll, 100});
    world.network.impair({partition_end_ns, ~mask, mask, Impairment::kAll, 100});
  }
  return fmt::format("host={} delay_ns={} is_partitioned={}", host_index, line.delay_ns, is_partitioned);
}

// Line A or B, for one publisher or for all.
std::string impair_link(World& world, std::uint32_t host_index, std::int64_t end_ns) {
  const std::uint32_t link_index = world.random.draw_index(2);
  const bool is_for_all = world.random.draw_percent(50);
  const std::int64_t loss_percent = world.random.choose({0, 5, 50, 100});
  const std::int64_t max_delay_ns = std::min((end_ns - world.now_ns) / 2, 300 * kMillisecondNs);
  const std::int64_t delay_ns = loss_percent == 0 ? world.random.draw(0, max_delay_ns) : 0;
  for (FeedLine& line : is_for_all ? std::span(world.feed_lines) : std::span(world.feed_lines).subspan(host_index, 1)) {
    FeedLine::Link& link = line.links[link_index];
    link.loss_percent = loss_percent;
    link.delay_ns = delay_ns;
    link.fault_end_ns = end_ns - delay_ns;
  }
  return fmt::format("host={} is_for_all={} link={} loss={} delay_ns={}", host_index, is_for_all, link_index,
                     loss_percent, delay_ns);
}

std::string alter_datagram(World& world, std::uint32_t host_index) {
  FeedRun& run = world.feed.get_run();
  const std::uint32_t symbol_index = world.random.draw_index(3);
  if (!run.generate_lasting_quote(symbol_index)) return "nothing";
  FeedItem item = take_item(world);
  item.has_differing_copies = true;
  std::int64_t arrival_ns = 0;
  for (std::uint32_t index = 0; index < world.feed_lines.size(); ++index) {
    item.has_altered_quote = index == host_index;
    world.truth.contradicted_processes.emplace(index, world.hosts[index]->get_process_count());
    arrival_ns = std::max(arrival_ns, world.feed_lines[index].send_item(item, world.now_ns));
  }
  const std::int64_t deadline_ns = arrival_ns + world.config.max_age_ns + World::kRoundTripNs;
  world.truth.alterations.push_back({symbol_index, run.get_entry(item.end_index - 1).update.source_time_ns});
  world.schedule(std::min(deadline_ns, world.now_ns + 300 * kMillisecondNs) + 20 * kMillisecondNs,
                 [&run] { run.resume_symbol(); });
  return fmt::format("host={} symbol={} feed_sequence={}", host_index, get_symbol(symbol_index), item.first_sequence);
}

std::string crash_during_pause(World& world, std::int64_t end_ns) {
  for (std::uint32_t index = 0; index < world.feed_lines.size(); ++index) {
    Host& host = *world.hosts[index];
    if (host.get_active_epoch() == Epoch{}) {
      host.writer_thread.paused_until_ns = std::min(end_ns, world.now_ns + 300 * kMillisecondNs);
    } else {
      host.crash_writer(std::min(end_ns, world.now_ns + 10 * kMillisecondNs));
    }
  }
  return "restart the active publisher, and pause the standbys for at most 300 ms";
}

std::string start_fault(World& world, FaultKind kind, std::uint32_t host_index, std::int64_t end_ns) {
  if (world.hosts.front()->is_replay && world.feed.get_run().get_size() == 0) return "nothing";  // It has not started.
  switch (kind) {
    case kQuietMarket:
      world.quiet_market_end_ns = end_ns;
      return "only heartbeats";
    case kUnequalLines:
      world.feed_lines[host_index].loss_percent = 100;
      world.feed_lines[host_index].loss_end_ns = world.now_ns + 2 * World::kMeanStepNs;
      return fmt::format("host={} loses a message", host_index);
    case kReportedLosses:
      if (world.random.draw_percent(40)) return announce_loss(world, end_ns);
      world.hosts[host_index]->loses_next_message = true;
      world.schedule(end_ns, [&world, host_index] { world.hosts[host_index]->loses_next_message = false; });
      return fmt::format("host={}", host_index);
    case kLateFeed:
      return delay_line(world, host_index, end_ns);
    case kTwoLines:
      return impair_link(world, host_index, end_ns);
    case kDifferentDatagram:
      return alter_datagram(world, host_index);
    case kProbeFaults:
      return impair_probes(world, host_index, end_ns);
    case kGapUpdates:
      world.feed.get_run().generate_gap_update();
      world.send_feed_item(take_item(world));
      return "the source lost updates";
    case kReusedSession:
      // During a step back, later feed times would be beyond the declared error.
      if (world.config.feed_clock == FeedClock::kDeclared && world.now_ns <= world.last_clock_step_end_ns)
        return "nothing";
      return restart_feed(world, world.feed.get_run().get_session_start_ns(), end_ns);
    case kEarlierSession:
      return restart_feed(world, find_earliest_session_start_ns(world.feed) - kSecondNs, end_ns);
    case kWrongSession:
    case kStrayHeartbeats:
      return start_stray_sender(world, kind == kWrongSession, end_ns);
    case kImpossibleSession:
      return send_impossible_session(world);
    case kOldSession:
      return supersede_sender(world, end_ns);
    case kSequenceJumps:
      return jump_sequence(world);
    case kOutlierSequence:
      return send_outliers(world);
    case kSourceClockSteps:
      return step_source_clock(world, end_ns);
    case kVariableMessages:
      return send_empty_messages(world);
    default:
      return crash_during_pause(world, end_ns);
  }
}

}  // namespace

void start_feed_fault(World& world, FaultKind kind, std::uint32_t host_index, std::int64_t end_ns) {
  if (!kLosslessKinds.contains(kind)) world.truth.allows_feed_gaps = true;
  const std::uint64_t sequence = world.feed.get_run().get_next_sequence();
  const std::string description = start_fault(world, kind, host_index, end_ns);
  world.write_log(fmt::format("until_ms={} feed_sequence={} {}: {}", end_ns / kMillisecondNs, sequence,
                              kFaultKindNames[static_cast<std::size_t>(kind)], description));
}

std::int64_t start_random_feed_fault(World& world, std::int64_t latest_end_ns) {
  const FaultKind kind =
      world.random.choose({kQuietMarket,      kUnequalLines,      kReportedLosses, kLateFeed,       kTwoLines,
                           kTwoLines,         kDifferentDatagram, kReusedSession,  kEarlierSession, kWrongSession,
                           kStrayHeartbeats,  kImpossibleSession, kOldSession,     kSequenceJumps,  kOutlierSequence,
                           kSourceClockSteps, kVariableMessages,  kPausedStandby,  kProbeFaults,    kGapUpdates});
  if (!world.kinds.contains(kind) || latest_end_ns <= world.now_ns) return 0;
  const std::int64_t duration_ns = world.random.draw(0, world.random.choose({30, 400, 2000}) * kMillisecondNs);
  const std::int64_t end_ns = std::min(latest_end_ns, world.now_ns + duration_ns);
  start_feed_fault(world, kind, world.random.draw_index(world.feed_lines.size()), end_ns);
  const bool is_rare = world.kinds.contains(kRareHeartbeats);
  return end_ns + std::ranges::max_element(world.feed_lines, {}, &FeedLine::base_delay_ns)->base_delay_ns +
         (is_rare ? 90 * kMillisecondNs : 0) + 4 * kMillisecondNs;
}

void start_constant_feed_faults(World& world, std::int64_t end_ns) {
  for (const FaultKind kind : {kQuietMarket, kTwoLines, kWrongSession, kStrayHeartbeats, kOldSession, kReusedSession}) {
    if (world.kinds.contains(kind) && world.random.draw_percent(30))
      start_feed_fault(world, kind, world.random.draw_index(world.feed_lines.size()), end_ns);
  }
}

}  // namespace furlong::simulation
