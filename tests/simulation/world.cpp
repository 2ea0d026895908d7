#include "simulation/world.hpp"

#include <fmt/format.h>

#include <stdexcept>

#include "simulation/description.hpp"

namespace furlong::simulation {
namespace {

ClusterConfig set_feed_clock(ClusterConfig config, FaultKinds kinds) {
  using enum FaultKind;
  const bool is_declared = kinds.contains(kDeclaredClock) || !kinds.contains(kUdpFeed);
  config.feed_clock = kinds.contains(kAgesFromArrival) ? FeedClock::kArrival
                      : is_declared                    ? FeedClock::kDeclared
                                                       : FeedClock::kProbed;
  if (kinds.contains(kSharedPorts)) config.batch_interval_ns = std::min(config.max_age_ns / 4, 2 * World::kMeanStepNs);
  if (kinds.contains(kPartition)) {
    config.partition_rule = PartitionRule(3, {"S", "T"});
    config.partition_index = 1;
  }
  return config;
}

}  // namespace

World::World(const Random& generator, ClusterConfig cluster, bool allows_feed_gaps, FaultKinds fault_kinds)
    : random(generator),
      config(set_feed_clock(std::move(cluster), fault_kinds)),
      kinds(fault_kinds),
      feed(random, config.max_instruments, kinds, now_ns),
      truth{feed, AgeChecker(config), allows_feed_gaps},
      network(config, random) {
  using enum FaultKind;
  const auto first_sequence = random.choose<std::uint64_t>({1, (std::uint64_t{1} << 32U) - 300});
  for (std::uint32_t index = 0; index < config.hosts.size(); ++index) {
    Host& host = *hosts.emplace_back(std::make_unique<Host>(config, index, network, random, first_sequence));
    host.clock_drift_ppm = random.choose({-1, 1}) * (config.clock_drift_ppm / 2 - 1);
    host.is_feed_shared = kinds.contains(kUdpFeed);
    host.shares_ports = kinds.contains(kSharedPorts);
    host.signals_exit = kinds.contains(kExitSignals);
    host.is_replay = kinds.contains(kReplay);
    for (std::uint32_t count = 0; count < kReadersPerHost; ++count) {
      readers.push_back(std::make_unique<ReaderChecker>(truth, host, random));
    }
    host.step(0);
    if (config.hosts[index].is_publisher) feed_lines.emplace_back(FeedHandler::Context{truth, host, index, random});
  }
  if (kinds.contains(kFeedRepair) && kinds.contains(kUdpFeed)) {
    for (FeedLine& line : feed_lines) line.add_repair_path();
  }
}

void World::write_log(const std::string& text) {
  log += fmt::format("{:8.2f} ms {}\n", static_cast<double>(now_ns) / 1e6, text);
}

void World::run_for(std::int64_t duration_ns) {
  for (const std::int64_t end_ns = now_ns + duration_ns; now_ns < end_ns;) step();
}

void World::step() {
  if (!truth.liveness_violation.empty() && !std::exchange(has_logged_violation_, true))
    write_log("a liveness violation");
  now_ns += random.draw(kMeanStepNs / 2, 3 * kMeanStepNs / 2);
  while (!actions_.empty() && actions_.begin()->first <= now_ns) actions_.extract(actions_.begin()).mapped()();
  generate_feed();
  run_stray_senders();
  for (const auto& host : hosts) host->set_time(now_ns);
  feed_operator.step(*this);
  if (feed.has_reused_session()) record_feed_positions();
  for (std::uint32_t index = 0; index < hosts.size(); ++index) step_host(index);
  if (is_traced) trace_hosts();
  for (std::size_t index = 0; index < readers.size(); ++index) {
    try {
      readers[index]->step(now_ns);
    } catch (const std::exception&) {
      write_log(fmt::format("host={} reader={} epoch={} has a violation", index / kReadersPerHost, index,
                            describe_epoch(readers[index]->get_epoch())));
      throw;
    }
  }
}

void World::record_feed_positions() {
  truth.feed_positions.clear();
  for (const auto& host : hosts) {
    truth.feed_positions.push_back(host->get_position().get_feed_position());
  }
}

void World::step_host(std::uint32_t host_index) {
  network.advance(now_ns, [&](const Packet& packet) { hosts[packet.host_index]->deliver(packet); });
  Host& host = *hosts[host_index];
  if (host_index >= feed_lines.size()) {
    host.step(now_ns);
    return;
  }
  feed_lines[host_index].deliver_items(now_ns);
  host.step(now_ns);
  for (const std::uint64_t generation : host.take_started_generations()) truth.generations.insert(generation);
  for (const StreamState& state : host.take_started_epochs()) record_epoch(host_index, state);
  if (truth.contradicted_processes.contains({host_index, host.get_process_count()}) &&
      host.get_publisher() != nullptr && host.get_publisher()->get_readiness() == StandbyReadiness::kFeedDiffers) {
    truth.differing_ends[host_index] = {feed.get_run_index(), feed.get_run().get_size()};
  }
}

void World::record_epoch(std::uint32_t host_index, const StreamState& state) {
  const Continuation& continuation = state.epoch_start.continuations[0];
  // One pass can reclaim the stream twice. Every epoch of another host has been recorded.
  if (state.epoch_start.is_continuation() && !truth.epoch_hosts.contains(continuation.previous_epoch)) {
    StreamState previous = state;
    previous.epoch = continuation.previous_epoch;
    previous.next_sequence = continuation.first_sequence;
    std::shift_left(previous.epoch_start.continuations.begin(), previous.epoch_start.continuations.end(), 1);
    previous.epoch_start.continuations.back() = {};
    record_epoch(host_index, previous);
  }
  if (!truth.epoch_hosts.emplace(state.epoch, host_index).second) throw std::runtime_error("P1: an epoch was reused");
  truth.epochs[state.epoch].generation = state.feed_generation;
  truth.epochs[state.epoch].previous_epoch = continuation.previous_epoch;
  truth.epochs[state.epoch].first_sequence = state.epoch_start.is_continuation() ? continuation.first_sequence : 0;
  if (!state.epoch_start.is_continuation() && state.coverage.complete_from != 0 &&
      truth.contradicted_processes.erase({host_index, hosts[host_index]->get_process_count()}) != 0)
    truth.contradicted_end = {feed.get_run_index(), feed.get_run().get_size()};
  write_log(fmt::format("host={} starts epoch={} {} {} sequence={} continues={}:{}", host_index,
                        describe_epoch(state.epoch), describe_position(state.get_feed_position()),
                        describe_table(state), state.next_sequence, describe_epoch(continuation.previous_epoch),
                        continuation.first_sequence));
}

// A replay has only heartbeats until its publisher is ready.
bool World::is_replay_waiting() const {
  const Host& host = *hosts.front();
  return host.is_replay && feed.get_run().get_size() == 0 && !(host.can_publish() && host.get_publisher()->is_ready());
}

void World::generate_feed() {
  if ((now_ns >= feed_silence_start_ns && now_ns < feed_silence_end_ns) || now_ns < next_feed_message_ns_) return;
  FeedRun& run = feed.get_run();
  const bool is_rare = kinds.contains(FaultKind::kRareHeartbeats);
  if (is_rare) next_feed_message_ns_ = now_ns + 40 * kMillisecondNs;
  if (now_ns >= quiet_market_end_ns && !is_replay_waiting()) {
    const std::int64_t event_count = now_ns < burst_end_ns ? burst_size : random.draw(-1, 2);
    for (std::int64_t count = 0; count < event_count; ++count) run.generate_event();
    if (++feed_step_count_ % 8 == 0) run.generate_refresh();
    const std::uint32_t refresh_count = is_rare && feed_step_count_ % 2 == 0 ? feed.get_symbol_count() : 0;
    for (std::uint32_t count = 0; count < refresh_count; ++count) run.generate_refresh();
  }
  if (kinds.contains(FaultKind::kVariableMessages) && random.draw_percent(30)) run.generate_empty_messages(1);
  send_feed_item(feed.take_item(feed.get_run_index()));
}

void World::run_stray_senders() {
  std::erase_if(stray_senders, [&](const StraySender& sender) { return now_ns >= sender.end_ns; });
  for (const StraySender& sender : stray_senders) {
    if (sender.has_updates && random.draw_percent(70)) feed.get_run(sender.run_index).generate_event();
    if (sender.has_updates && random.draw_percent(10)) feed.get_run(sender.run_index).generate_refresh();
    send_feed_item(feed.take_item(sender.run_index));
  }
}

std::int64_t World::send_feed_item(const FeedItem& item) {
  if (is_traced && kinds.contains(FaultKind::kRareHeartbeats) && stray_senders.empty()) {
    write_log(fmt::format("feed run={} sends sequences=[{},{}) indexes=[{},{})", item.run_index, item.first_sequence,
                          item.end_sequence, item.begin_index, item.end_index));
  }
  std::int64_t arrival_ns = 0;
  for (FeedLine& line : feed_lines) arrival_ns = std::max(arrival_ns, line.send_item(item, now_ns));
  return arrival_ns;
}

std::optional<Epoch> World::find_settled_epoch() const {
  const Epoch epoch = readers.front()->get_epoch();
  const auto is_live = [&](const auto& reader) {
    return reader->get_status() == Status::kLive && reader->get_epoch() == epoch;
  };
  const auto is_rival = [&](const auto& host) {
    return host->get_active_epoch() != epoch && host->get_active_epoch() != Epoch{};
  };
  if (!std::ranges::all_of(readers, is_live) || std::ranges::any_of(hosts, is_rival)) return std::nullopt;
  return epoch;
}

std::size_t World::count_ready_standbys() const {
  return std::ranges::count_if(hosts, [&](const auto& host) {
    return host->get_publisher() != nullptr && now_ns >= host->writer_thread.paused_until_ns &&
           host->get_counters()[Counter::kIsStandbyReady].get() != 0;
  });
}

}  // namespace furlong::simulation
