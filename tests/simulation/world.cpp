#include "simulation/world.hpp"

#include <fmt/format.h>

#include <stdexcept>

namespace furlong::simulation {

World::World(const Random& generator, ClusterConfig cluster, bool allows_feed_gaps)
    : random(generator),
      config(std::move(cluster)),
      feed(random, config.max_instruments),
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
    if (config.hosts[index].is_publisher) feed_lines.emplace_back();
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
  now_ns += random.draw(kMeanStepNs / 2, 3 * kMeanStepNs / 2);
  generate_feed();
  for (std::uint32_t index = 0; index < hosts.size(); ++index) {
    network.advance(now_ns, [&](Packet packet) { hosts[packet.host_index]->deliver(std::move(packet)); });
    if (index < feed_lines.size()) deliver_feed(index);
    hosts[index]->step(now_ns);
    for (const Epoch& epoch : hosts[index]->take_started_epochs()) {
      if (!truth.epoch_hosts.emplace(epoch, index).second) throw std::runtime_error("P1: an epoch was reused");
      write_log(fmt::format("host={} starts epoch={}", index, epoch.counter));
    }
  }
  for (const auto& reader : readers) reader->step(now_ns);
}

void World::generate_feed() {
  if (now_ns < feed_silence_end_ns) return;
  FeedLine::Item item{0, feed.get_position(), feed.get_size(), 0};
  const std::int64_t event_count = now_ns < burst_end_ns ? burst_size : random.draw(-1, 2);
  for (std::int64_t count = 0; count < event_count; ++count) feed.generate_event();
  if (++feed_step_count_ % 8 == 0) feed.generate_refresh();
  item.end_index = feed.get_size();
  for (std::size_t index = 0; index < feed_lines.size(); ++index) {
    FeedLine& line = feed_lines[index];
    item.delivery_ns = std::max(now_ns + (now_ns < line.delay_end_ns ? line.delay_ns : 0),
                                line.items.empty() ? 0 : line.items.back().delivery_ns);
    truth.arrivals_ns[index].resize(item.end_index, item.delivery_ns);
    line.items.push_back(item);
  }
}

void World::deliver_feed(std::uint32_t host_index) {
  FeedLine& line = feed_lines[host_index];
  Host& host = *hosts[host_index];
  for (; !line.items.empty() && line.items.front().delivery_ns <= now_ns; line.items.pop_front()) {
    if (now_ns < line.loss_end_ns && random.draw_percent(line.loss_percent)) continue;
    const FeedLine::Item& item = line.items.front();
    const auto span = std::span(feed.get_updates()).subspan(item.begin_index, item.end_index - item.begin_index);
    std::vector<Update> updates(span.begin(), span.end());
    if (line.alters_trades && host.get_active_epoch() == Epoch{} && !updates.empty() &&
        updates[0].kind == UpdateKind::kTrade) {
      ++updates[0].trade.size;
    }
    host.deliver_feed(
        {item.position.session_id, item.position.next_sequence, host.get_local_time_ns(item.delivery_ns), updates});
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

std::string World::describe_readers() const {
  std::string text;
  for (std::size_t index = 0; index < readers.size(); index += kReadersPerHost) {
    readers[index]->step(now_ns);
    text += fmt::format("\n  host={} epoch={} {}", index / kReadersPerHost, readers[index]->get_epoch().counter,
                        readers[index]->describe_staleness());
  }
  return text;
}

}  // namespace furlong::simulation
