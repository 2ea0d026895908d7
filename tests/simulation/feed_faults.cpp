#include "simulation/feed_faults.hpp"

#include <fmt/format.h>

namespace furlong::simulation {
namespace {

FeedItem make_heartbeat(const FeedModel& feed, const FeedPosition& position) {
  return {position, feed.get_run_index(), feed.get_size(), feed.get_size()};
}

std::string restart_feed(World& world, std::uint64_t session_id, std::int64_t end_ns) {
  if (world.random.draw_percent(50)) {
    world.feed_silence_start_ns = world.now_ns;
    world.feed_silence_end_ns = std::min(end_ns, world.now_ns + 100 * kMillisecondNs);
  }
  // A run that has sent no update is its own restart.
  if (world.feed.get_position() != FeedPosition{session_id, 1}) world.feed.start_session(session_id);
  return fmt::format("restart the feed: session_id={} index={} silent_until_ms={}", session_id, world.feed.get_size(),
                     world.feed_silence_end_ns / kMillisecondNs);
}

std::string supersede_sender(World& world, std::int64_t end_ns) {
  FeedModel& feed = world.feed;
  // A run whose opening arrives after that of another one is the later of the two.
  if (feed.get_size() == feed.get_runs().back().begin_index) return "nothing";
  FeedItem remainder = make_heartbeat(feed, feed.get_position());
  const bool is_duplicate = world.random.draw_percent(40);
  for (int count = 0; count < (is_duplicate ? 1 : 1200); ++count) {
    feed.generate_event();
    feed.generate_refresh();
  }
  remainder.end_index = feed.get_size();
  if (is_duplicate) world.send_feed_item(remainder);
  remainder.is_superseded = true;
  feed.start_session();
  if (is_duplicate) {
    world.old_sender = {remainder, end_ns - 2 * World::kMeanStepNs, end_ns};
    return fmt::format("new feed session, then a late duplicate of the old one: index={}", feed.get_size());
  }
  world.old_sender = {remainder, world.now_ns, end_ns};
  const bool is_new_sender_interrupted = world.random.draw_percent(50);
  if (is_new_sender_interrupted) {
    world.feed_silence_start_ns = world.now_ns + 50 * kMillisecondNs;
    world.feed_silence_end_ns = end_ns;
  }
  return fmt::format("new feed session while the old sender runs: index={} is_new_sender_interrupted={}",
                     feed.get_size(), is_new_sender_interrupted);
}

std::string jump_sequence(World& world) {
  if (world.random.draw_percent(50)) {
    for (std::int64_t count = world.random.draw(1, 200); count > 0; --count) world.feed.generate_event();
    return fmt::format("the feed loses updates before both lines: index={}", world.feed.get_size());
  }
  const auto sequence_count = world.random.choose<std::uint64_t>({1, 1000, 1'000'000'000});
  world.feed.skip_sequences(sequence_count);
  return fmt::format("the feed skips sequence_count={} index={}", sequence_count, world.feed.get_size());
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
  return fmt::format("host={} feed delay_ns={} is_partitioned={}", host_index, line.delay_ns, is_partitioned);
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

std::string start_fault(World& world, FaultKind kind, std::int64_t end_ns) {
  FeedModel& feed = world.feed;
  const std::uint32_t host_index = world.random.draw_index(world.feed_lines.size());
  switch (kind) {
    case FaultKind::kUnequalLines:
      world.feed_lines[host_index].loss_percent = 100;
      world.feed_lines[host_index].loss_end_ns = world.now_ns + 2 * World::kMeanStepNs;
      return fmt::format("host={} loses a feed message: index={}", host_index, feed.get_size());
    case FaultKind::kLateFeed:
      return delay_line(world, host_index, end_ns);
    case FaultKind::kRestartSameId:
      return restart_feed(world, feed.get_position().session_id, end_ns);
    case FaultKind::kLowerSessionId:
      return restart_feed(world, std::ranges::min_element(feed.get_runs(), {}, &FeedRun::session_id)->session_id - 1,
                          end_ns);
    case FaultKind::kOldSession:
      return supersede_sender(world, end_ns);
    case FaultKind::kSequenceJumps:
      return jump_sequence(world);
    case FaultKind::kOutlierSequence:
      // The errors differ, because two equal heartbeats would state a real jump.
      world.send_feed_item(
          make_heartbeat(feed, feed.generate_outlier(world.random.draw(1, 100'000) * 1'000'000'000'000)));
      return fmt::format("a feed heartbeat with an outlier sequence: index={}", feed.get_size());
    default:
      return crash_during_pause(world, end_ns);
  }
}

}  // namespace

std::string start_random_feed_fault(World& world, std::int64_t latest_end_ns) {
  using enum FaultKind;
  const FaultKind kind = world.random.choose({kUnequalLines, kLateFeed, kRestartSameId, kLowerSessionId, kOldSession,
                                              kSequenceJumps, kOutlierSequence, kPausedStandby});
  if (!world.kinds.contains(kind)) return {};
  const std::int64_t duration_ns = world.random.draw(0, world.random.choose({30, 400, 2000}) * kMillisecondNs);
  const std::int64_t end_ns = std::min(latest_end_ns, world.now_ns + duration_ns);
  return fmt::format("until_ms={} {}", end_ns / kMillisecondNs, start_fault(world, kind, end_ns));
}

}  // namespace furlong::simulation
