#include "simulation/clean_failovers.hpp"

#include <fmt/format.h>

#include "simulation/feed_faults.hpp"

namespace furlong::simulation {
namespace {

constexpr std::int64_t kMaxFailoverNs = 500 * kMillisecondNs;
constexpr std::int64_t kMaxFeedFaultNs = 200 * kMillisecondNs;
constexpr std::uint32_t kLivePortMask = 1;

// Of the readers on hosts whose publisher does not fail. Of three publishers, a second one may.
std::uint64_t count_gaps(const World& world, std::uint32_t failed_host_index) {
  std::uint64_t gap_count = 0;
  for (std::size_t index = 0; index < world.readers.size(); ++index) {
    const std::size_t host_index = index / World::kReadersPerHost;
    const bool may_fail =
        world.feed_lines.size() > 2 ? host_index < world.feed_lines.size() : host_index == failed_host_index;
    const ReaderChecker& reader = *world.readers[index];
    if (!may_fail) gap_count += reader.get_gap_count() - reader.get_differing_copy_gap_count();
  }
  return gap_count;
}

// A standby that was ready learns from the first update that it compares that its handler differs.
bool has_differing_standby(const World& world) {
  return world.kinds.contains_any({FaultKind::kDifferentIds, FaultKind::kDifferentTimes}) &&
         std::ranges::any_of(world.hosts, [](const auto& host) {
           return host->get_publisher() != nullptr &&
                  host->get_publisher()->get_readiness() == StandbyReadiness::kFeedDiffers;
         });
}

bool has_withheld_updates(const World& world) {
  return std::ranges::any_of(world.feed_lines, [](const FeedLine& line) {
    return line.get_handler() != nullptr && line.get_handler()->is_withholding();
  });
}

// True if the feed's sender skipped sequences within `range`, which no publisher can then have.
bool has_sequence_jump(const World& world, const Range& range) {
  const std::vector<FeedItem>& items = world.truth.feed.get_run().get_sent_items();
  return std::ranges::adjacent_find(items, [&](const FeedItem& item, const FeedItem& next) {
           return item.end_sequence != next.first_sequence && range.begin < next.first_sequence &&
                  next.first_sequence <= range.end;
         }) != items.end();
}

void lose_last_datagrams(World& world, std::uint32_t host_index) {
  Random& random = world.random;
  const std::int64_t end_ns = world.now_ns + random.draw(0, 2 * kMillisecondNs);
  const auto host_mask = static_cast<std::uint32_t>(random.draw_word());
  world.burst_end_ns = world.now_ns + random.choose({0, 4}) * kMillisecondNs;
  world.burst_size = 40;
  Impairment impairment{end_ns, 1U << host_index, host_mask, random.choose({kLivePortMask, Impairment::kAll})};
  if (random.draw_percent(70)) {
    impairment.loss_percent = 100;
  } else {
    impairment.delay_ns = random.draw(0, 100 * kMillisecondNs);
  }
  world.network.impair(impairment);
  world.write_log(fmt::format("host={} network to={:x} loss={} delay_ns={}", host_index, host_mask & 0xFFU,
                              impairment.loss_percent, impairment.delay_ns));
  world.run_for(end_ns - world.now_ns);
}

void end_epoch(World& world, std::uint32_t host_index, std::int64_t min_duration_ns) {
  Host& host = *world.hosts[host_index];
  const std::int64_t end_ns = world.now_ns + min_duration_ns + world.random.draw(0, 100 * kMillisecondNs);
  const std::int64_t choice = world.random.draw(0, 3);
  if (choice == 0) host.get_publisher()->request_handover(host.get_local_time_ns(world.now_ns));
  if (choice == 1) host.writer_thread.paused_until_ns = host.sender_thread.paused_until_ns = end_ns;
  if (choice >= 2) host.crash_writer(end_ns);
  if (choice == 3) host.crash_server(end_ns);
  constexpr std::array kNames{"handover", "pause the publisher", "crash the publisher",
                              "crash the publisher and the server"};
  world.write_log(fmt::format("host={} until_ms={} {}", host_index, end_ns / kMillisecondNs, kNames[choice]));
}

std::int64_t run_failover(World& world, const Epoch& epoch) {
  const std::uint32_t host_index = world.truth.epoch_hosts.at(epoch);
  const std::uint64_t gap_count = count_gaps(world, host_index);
  const StreamPosition before = world.hosts[host_index]->get_position();
  world.truth.earlier_gap_end = before.coverage.complete_from;
  lose_last_datagrams(world, host_index);
  // An empty stream has shown no standby that its ids differ.
  bool is_standby_ready = !has_differing_standby(world) &&
                          !(world.kinds.contains(FaultKind::kDifferentIds) && before.instrument_count == 0);
  bool fails_again = world.feed_lines.size() > 2 && world.random.draw_percent(50);
  // If the first publisher returned at once, it could succeed the second one with a snapshot and an empty ring.
  end_epoch(world, host_index, fails_again ? 200 * kMillisecondNs : 0);
  std::int64_t start_ns = world.now_ns;
  // A short pause needs no takeover.
  const auto has_ended = [&] {
    const std::optional<Epoch> settled_epoch = world.find_settled_epoch();
    return settled_epoch &&
           world.hosts[world.truth.epoch_hosts.at(*settled_epoch)]->get_active_epoch() == settled_epoch &&
           (settled_epoch > epoch || world.now_ns - start_ns > 150 * kMillisecondNs);
  };
  while (!has_ended() && world.now_ns - start_ns <= kMaxFailoverNs) {
    is_standby_ready = is_standby_ready && !has_differing_standby(world);
    world.step();
    const auto [last_epoch, last_host_index] = *world.truth.epoch_hosts.rbegin();
    // The first publisher can have started that epoch just before its crash.
    if (last_epoch > epoch && world.hosts[last_host_index]->get_publisher() != nullptr &&
        std::exchange(fails_again, false)) {
      lose_last_datagrams(world, last_host_index);
      end_epoch(world, last_host_index, 0);
      start_ns = world.now_ns;
    }
  }
  if (!has_ended()) world.truth.report_liveness_violation("P5: no takeover" + world.describe_readers());
  // P8 needs a sequenced feed. A reset, a new session, a more complete table or a jump of the feed's sequence
  // costs a gap with or without a failover.
  const StreamPosition& after = world.hosts.back()->get_position();
  const bool is_replaced =
      before.feed_generation != after.feed_generation || after.feed_session_id != before.feed_session_id ||
      after.coverage < before.coverage ||
      has_sequence_jump(world, {before.get_feed_position().next_sequence, after.coverage.complete_from});
  if (count_gaps(world, host_index) != gap_count && is_standby_ready && !is_replaced &&
      !world.kinds.contains(FaultKind::kUnsequencedFeed)) {
    world.write_log("a reader had a gap");
    world.truth.report_liveness_violation("P8: a gap although a standby was ready");
  }
  world.truth.earlier_gap_end = 0;
  return world.now_ns - start_ns;
}

}  // namespace

std::int64_t run_clean_failovers(World& world, std::int64_t end_ns) {
  std::int64_t max_failover_ns = 0;
  while (world.now_ns < end_ns) {
    world.run_for(world.random.draw(1, world.random.choose({1, 100}) * kMillisecondNs));
    if (world.random.draw_percent(50)) {
      const std::int64_t fault_end_ns =
          start_random_feed_fault(world, std::min(end_ns, world.now_ns + kMaxFeedFaultNs));
      world.run_for(fault_end_ns - world.now_ns);
    }
    const std::optional<Epoch> epoch = world.find_settled_epoch();
    if (!epoch || world.feed_operator.is_reset_pending() || has_withheld_updates(world) ||
        world.count_ready_standbys() + 1 != world.feed_lines.size() ||
        world.hosts[world.truth.epoch_hosts.at(*epoch)]->get_active_epoch() != epoch) {
      continue;
    }
    max_failover_ns = std::max(max_failover_ns, run_failover(world, *epoch));
  }
  return max_failover_ns;
}

}  // namespace furlong::simulation
