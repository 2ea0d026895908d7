#include "simulation/world.hpp"

#include <fmt/format.h>

#include <stdexcept>

namespace furlong::simulation {

World::World(const Random& generator, ClusterConfig cluster, bool allows_feed_gaps, FaultKinds fault_kinds)
    : random(generator),
      config(std::move(cluster)),
      kinds(fault_kinds),
      feed(random, config.max_instruments, kinds),
      truth{feed, config.max_age_ns, allows_feed_gaps},
      network(config, random) {
  const auto first_sequence = random.choose<std::uint64_t>({1, (std::uint64_t{1} << 32U) - 300});
  for (std::uint32_t index = 0; index < config.hosts.size(); ++index) {
    Host& host = *hosts.emplace_back(std::make_unique<Host>(config, index, network, random, first_sequence));
    host.clock_drift_ppm = random.choose({-1, 1}) * (config.clock_drift_ppm / 2 - 1);
    for (std::uint32_t count = 0; count < kReadersPerHost; ++count) {
      readers.push_back(std::make_unique<ReaderChecker>(truth, host, random));
    }
    host.step(0);
    if (config.hosts[index].is_publisher) {
      feed_lines.emplace_back(feed, host, index, random, kinds.contains(FaultKind::kUdpFeed));
    }
  }
  truth.arrivals_ns.resize(feed_lines.size());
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
  generate_feed();
  run_old_sender();
  for (std::uint32_t index = 0; index < hosts.size(); ++index) {
    network.advance(now_ns, [&](const Packet& packet) { hosts[packet.host_index]->deliver(packet); });
    if (index < feed_lines.size()) feed_lines[index].deliver_items(now_ns);
    hosts[index]->step(now_ns);
    for (const StreamState& state : hosts[index]->take_started_epochs()) record_epoch(index, state);
  }
  for (std::size_t index = 0; index < readers.size(); ++index) {
    try {
      readers[index]->step(now_ns);
    } catch (const std::exception&) {
      write_log(fmt::format("host={} reader={} epoch={} has a violation", index / kReadersPerHost, index,
                            readers[index]->get_epoch().counter));
      throw;
    }
  }
}

void World::record_epoch(std::uint32_t host_index, const StreamState& state) {
  if (!truth.epoch_hosts.emplace(state.epoch, host_index).second) throw std::runtime_error("P1: an epoch was reused");
  const Continuation& continuation = state.epoch_start.continuations[0];
  write_log(
      fmt::format("host={} starts epoch={} session_id={:x} feed_sequence={} complete_from={} continues={}:{}",
                  host_index, state.epoch.counter, state.feed_session_id, state.get_feed_position().next_sequence,
                  state.get_complete_from(), continuation.previous_epoch.counter,
                  state.epoch_start.is_continuation() ? continuation.first_sequence + state.feed_sequence_offset : 0));
  if (state.epoch_start.is_continuation()) truth.first_sequences[state.epoch] = continuation.first_sequence;
}

void World::generate_feed() {
  if ((now_ns >= feed_silence_start_ns && now_ns < feed_silence_end_ns) || now_ns < next_feed_message_ns_) return;
  FeedItem item{feed.get_position(), feed.get_run_index(), feed.get_size()};
  const std::int64_t event_count = now_ns < burst_end_ns ? burst_size : random.draw(-1, 2);
  for (std::int64_t count = 0; count < event_count; ++count) feed.generate_event();
  if (++feed_step_count_ % 8 == 0) feed.generate_refresh();
  if (kinds.contains(FaultKind::kRareHeartbeats)) {
    next_feed_message_ns_ = now_ns + 40 * kMillisecondNs;
    const std::uint32_t refresh_count = feed_step_count_ % 2 == 0 ? feed.get_symbol_count() : 0;
    for (std::uint32_t count = 0; count < refresh_count; ++count) feed.generate_refresh();
  }
  item.end_index = feed.get_size();
  send_feed_item(item);
}

void World::run_old_sender() {
  if (now_ns < old_sender.start_ns || now_ns >= old_sender.end_ns) return;
  FeedItem item = old_sender.remainder;
  item.end_index = std::min(item.end_index, item.begin_index + 1);
  old_sender.remainder.position.next_sequence += item.end_index - item.begin_index;
  old_sender.remainder.begin_index = item.end_index;
  send_feed_item(item);
}

void World::send_feed_item(const FeedItem& item) {
  for (std::size_t index = 0; index < feed_lines.size(); ++index) {
    const std::int64_t arrival_ns = feed_lines[index].send_item(item, now_ns);
    if (item.is_superseded) {
      std::int64_t& latest_ns = truth.superseded_arrivals_ns[item.run_index];
      latest_ns = std::max(latest_ns, arrival_ns);
    } else {
      truth.arrivals_ns[index].resize(item.end_index, arrival_ns);
    }
  }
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

std::string World::describe_readers() const {
  std::string text;
  for (std::size_t index = 0; index < readers.size(); index += kReadersPerHost) {
    readers[index]->step(now_ns);
    text += fmt::format("\n  host={} epoch={} {}", index / kReadersPerHost, readers[index]->get_epoch().counter,
                        readers[index]->describe_staleness());
  }
  for (std::size_t index = 0; index < feed_lines.size(); ++index) {
    PublisherCore* const publisher = hosts[index]->get_publisher();
    if (publisher == nullptr) continue;
    const FeedPosition position = publisher->get_admission().get_position();
    text += fmt::format("\n  publisher={} is_active={} session_id={:x} feed_sequence={} has_opening={}", index,
                        publisher->is_active(), position.session_id, position.next_sequence,
                        publisher->get_admission().has_opening());
  }
  return text + fmt::format("\n  feed session_id={:x} feed_sequence={}", feed.get_position().session_id,
                            feed.get_position().next_sequence);
}

}  // namespace furlong::simulation
