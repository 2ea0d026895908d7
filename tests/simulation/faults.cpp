#include "simulation/faults.hpp"

#include <fmt/format.h>

namespace furlong::simulation {
namespace {

std::string impair_network(World& world, std::uint32_t host_index, std::int64_t end_ns) {
  Random& random = world.random;
  const auto draw_side = [&] {
    return random.choose({Impairment::kAll, 1U << host_index, static_cast<std::uint32_t>(random.draw_word())});
  };
  Impairment impairment{end_ns, draw_side(), draw_side()};
  impairment.port_mask = random.choose({Impairment::kAll, Impairment::kAll, 1U, ~1U, 2U, 4U, 8U});
  switch (random.draw(0, 5)) {
    case 0:
      impairment.loss_percent = random.choose({1, 5, 30, 70});
      break;
    case 1:
      impairment.delay_ns = random.draw(0, 10 * kMillisecondNs);
      impairment.jitter_ns = random.choose<std::int64_t>({0, kMillisecondNs, 20 * kMillisecondNs});
      break;
    case 2:
      impairment.duplicate_percent = 20;
      impairment.corrupt_percent = 5;
      impairment.full_buffer_percent = random.choose({0, 30});
      break;
    case 3:  // Two-way: the next case adds the other direction.
      impairment = {end_ns, impairment.source_mask, ~impairment.source_mask, Impairment::kAll, 100};
      world.network.impair(impairment);
      std::swap(impairment.source_mask, impairment.destination_mask);
      [[fallthrough]];
    default:
      impairment.loss_percent = 100;
  }
  world.network.impair(impairment);
  return fmt::format("network from={:x} to={:x} ports={:x} loss={} delay_ns={} jitter_ns={} duplicates={}",
                     impairment.source_mask & 0xFFU, impairment.destination_mask & 0xFFU, impairment.port_mask & 0x1FU,
                     impairment.loss_percent, impairment.delay_ns, impairment.jitter_ns, impairment.duplicate_percent);
}

std::string disturb_writer(World& world, std::uint32_t host_index, std::int64_t end_ns) {
  Host& host = *world.hosts[host_index];
  const std::int64_t choice = world.random.draw(0, 10);
  if (choice <= 2) {
    if (choice != 0) host.writer_thread.paused_until_ns = end_ns;
    if (choice != 1) host.sender_thread.paused_until_ns = end_ns;
    const bool pauses_mirror =
        choice == 2 || (world.config.hosts[host_index].has_mirror_thread && world.random.draw_percent(50));
    if (pauses_mirror) host.mirror_paused_until_ns = end_ns;
    return fmt::format("pause writer={} sender={} mirror={}", choice != 0, choice != 1, pauses_mirror);
  }
  if (choice == 3) {
    host.save_segment();
    return "save the segment";
  }
  if (choice > 8) {
    host.stop_writer(end_ns);
    return "stop the writer";
  }
  host.crash_writer(end_ns);
  if (choice == 4) {
    host.restore_saved_segment();
    return "crash the writer and restore the saved segment";
  }
  if (choice > 6) return "crash the writer";
  host.wipe_segment();
  if (choice == 5) return "crash the writer and wipe the segment";
  host.save_segment();
  host.crash_server(end_ns);
  host.reset_clock();
  for (std::uint32_t index = 0; index < World::kReadersPerHost; ++index) {
    world.readers[host_index * World::kReadersPerHost + index] =
        std::make_unique<ReaderChecker>(world.truth, host, world.random);
  }
  return "reboot";
}

std::string disturb_feed(World& world, std::uint32_t host_index, std::int64_t end_ns) {
  FeedLine& line = world.feed_lines[host_index];
  switch (world.random.draw(0, 4)) {
    case 0:
      line.loss_percent = world.random.choose({1, 20, 100});
      line.loss_end_ns = end_ns;
      return fmt::format("feed loss={}", line.loss_percent);
    case 1:
      line.delay_ns = world.random.draw(0, 80 * kMillisecondNs);
      line.delay_end_ns = end_ns;
      return fmt::format("feed delay_ns={}", line.delay_ns);
    case 2:
      world.feed_silence_start_ns = world.now_ns;
      world.feed_silence_end_ns = end_ns;
      return "silent feed";
    case 3:
      if (world.kinds.contains_any({FaultKind::kUnsequencedFeed, FaultKind::kReplay})) return "nothing";
      world.feed.start_session();
      return "new feed session";
    default:
      if (world.now_ns < world.hosts[host_index]->writer_thread.paused_until_ns) return "nothing";
      if (PublisherCore* const publisher = world.hosts[host_index]->get_publisher()) {
        publisher->request_handover(world.hosts[host_index]->get_local_time_ns(world.now_ns));
      }
      return "handover";
  }
}

std::string step_wall_clock(World& world, Host& host, std::int64_t end_ns) {
  const std::int64_t step_ms = world.random.choose({-3'600'000, 3'600'000});
  host.wall_offset_ms += step_ms;
  world.has_stepped_wall_clock = true;
  world.schedule(end_ns, [&host, step_ms] { host.wall_offset_ms -= step_ms; });
  return fmt::format("the wall clock is wrong: step_ms={}", step_ms);
}

// The faults that give a generation a misleading number, or make a host forget it.
std::string disturb_generations(World& world, std::uint32_t host_index, std::int64_t end_ns) {
  Host& host = *world.hosts[host_index];
  if (world.random.draw_percent(50)) return step_wall_clock(world, host, end_ns);
  if (world.random.draw_percent(40)) {
    world.network.impair({end_ns, ~(1U << host_index), 1U << host_index, Impairment::kAll, 100});
    world.network.impair({end_ns, 1U << host_index, ~(1U << host_index), Impairment::kAll, 100});
    return "partition";
  }
  host.crash_writer(std::min(end_ns, world.now_ns + 5 * kMillisecondNs));
  host.restore_saved_segment();
  return "crash the writer and restore the saved segment";
}

std::string disturb_others(World& world, std::uint32_t host_index, std::int64_t end_ns) {
  Host& host = *world.hosts[host_index];
  ReaderChecker& reader = *world.readers[world.random.draw_index(world.readers.size())];
  switch (world.random.draw(0, 5)) {
    case 0:
      host.crash_server(end_ns);
      return "crash the recovery server";
    case 1:
      host.server_thread.paused_until_ns = end_ns;
      return "pause the recovery server";
    case 2:
      reader.paused_until_ns = end_ns;
      return "pause a reader";
    case 3:
      reader.slow_until_ns = end_ns;
      return "slow a reader";
    case 4:
      return step_wall_clock(world, host, end_ns);
    default:
      world.burst_end_ns = std::min(end_ns, world.now_ns + 20 * kMillisecondNs);
      world.burst_size = world.random.choose({10, 40, 150});
      return fmt::format("burst size={}", world.burst_size);
  }
}

}  // namespace

std::string start_constant_fault(World& world, std::int64_t end_ns) {
  Random& random = world.random;
  const std::uint32_t publisher_index = random.draw_index(world.feed_lines.size());
  const std::uint32_t host_index = random.draw_index(random.choose({world.feed_lines.size(), world.hosts.size()}));
  FeedLine& line = world.feed_lines[publisher_index];
  switch (random.draw(0, 7)) {
    case 0:
      world.hosts[host_index]->crash_server(end_ns);
      return fmt::format("host={} crash the recovery server", host_index);
    case 1:
      world.hosts[host_index]->crash_writer(end_ns);
      return fmt::format("host={} crash the writer", host_index);
    case 2:
      line.delay_ns = random.draw(0, 200 * kMillisecondNs);
      line.delay_end_ns = end_ns - line.delay_ns;
      return fmt::format("host={} feed delay_ns={}", publisher_index, line.delay_ns);
    default:
      break;
  }
  const std::uint32_t other_mask = random.choose({1U << host_index, (1U << world.feed_lines.size()) - 1,
                                                  Impairment::kAll, static_cast<std::uint32_t>(random.draw_word())});
  const std::uint32_t port_mask = random.choose({Impairment::kAll, Impairment::kAll, 1U, ~1U});
  const std::int64_t direction = random.draw(0, 3);
  if (direction != 0) world.network.impair({end_ns, 1U << publisher_index, other_mask, port_mask, 100});
  if (direction != 1) world.network.impair({end_ns, other_mask, 1U << publisher_index, port_mask, 100});
  return fmt::format("host={} link failure: hosts={:x} ports={:x} outgoing={} incoming={}", publisher_index,
                     other_mask & 0xFFU, port_mask & 0x1FU, direction != 0, direction != 1);
}

std::string start_random_fault(World& world, std::int64_t latest_end_ns, bool is_harsh) {
  Random& random = world.random;
  const std::int64_t max_duration_ms = is_harsh ? random.choose({3, 30, 200, 1500}) : 5;
  const std::int64_t end_ns = std::min(latest_end_ns, world.now_ns + random.draw(0, max_duration_ms * kMillisecondNs));
  const std::uint32_t publisher_index = random.draw_index(world.feed_lines.size());
  const std::uint32_t host_index = random.draw_percent(30) ? publisher_index : random.draw_index(world.hosts.size());
  const std::int64_t choice = random.draw(0, 9);
  std::string description;
  if (is_harsh && world.kinds.contains(FaultKind::kWallClockSteps) && random.draw_percent(60)) {
    description = disturb_generations(world, host_index, end_ns);
  } else if (choice < 3) {
    description = impair_network(world, host_index, end_ns);
  } else if (choice < 6 && (is_harsh || !world.config.hosts[host_index].is_publisher)) {
    description = disturb_writer(world, host_index, end_ns);
  } else if (choice == 6 && is_harsh) {
    return fmt::format("host={} until_ms={} {}", publisher_index, end_ns / kMillisecondNs,
                       disturb_feed(world, publisher_index, end_ns));
  } else {
    description = disturb_others(world, host_index, end_ns);
  }
  return fmt::format("host={} until_ms={} {}", host_index, end_ns / kMillisecondNs, description);
}

}  // namespace furlong::simulation
