#include "simulation/simulation.hpp"

#include <fmt/format.h>

#include <stdexcept>

#include "simulation/faults.hpp"

namespace furlong::simulation {
namespace {

constexpr std::int64_t kMeanStepNs = 250 * kMicrosecondNs;
constexpr std::int64_t kFaultsEndNs = 1600 * kMillisecondNs;
constexpr std::int64_t kCrashIntervalNs = 320 * kMillisecondNs;
constexpr std::int64_t kMaxFailoverNs = 500 * kMillisecondNs;
constexpr std::int64_t kStableNs = 300 * kMillisecondNs;
constexpr std::int64_t kRefreshCycleNs = 150 * kMillisecondNs;  // An upper bound.

bool is_failover_seed(std::uint64_t seed) { return seed % 4 == 0; }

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

class Run {
 public:
  Run(std::uint64_t seed, PlantedBug bug, Outcome& outcome)
      : world_(seed), bug_(bug), outcome_(outcome), is_failover_run_(is_failover_seed(seed)) {
    for (const HostConfig& host : world_.config.hosts) {
      log(fmt::format("publisher={} recovery={} relay={} ring_slots={}", host.is_publisher, host.is_recovery,
                      host.is_relay, host.ring_slots));
    }
    log(fmt::format("multicast={} max_age_ns={} window={} host_budget={}",
                    world_.config.transport == TransportKind::kMulticast, world_.config.max_age_ns,
                    world_.config.get_reorder_window_size(), world_.config.host_repair_bytes_per_second));
    for (const auto& host : world_.hosts) host->stamps_dequeue_time = bug == PlantedBug::kDequeueTimeAsArrival;
    if (bug == PlantedBug::kExcessiveDrift) world_.hosts.back()->clock_drift_ppm = -300'000;
  }

  void execute() {
    const std::int64_t faults_per_second = world_.random.choose({3, 10, 40});
    while (world_.now_ns < kFaultsEndNs) {
      if (world_.random.draw(0, kSecondNs / kMeanStepNs) < faults_per_second)
        log(start_random_fault(world_, kFaultsEndNs));
      if (is_failover_run_) crash_active_publisher();
      step();
    }
    wait_until_stable();
    // After a feed gap, even a new instrument needs a refresh, so the last definitions get one more cycle.
    world_.feed.stop_defining();
    for (const std::int64_t end_ns = world_.now_ns + kRefreshCycleNs; world_.now_ns < end_ns;) step();
    for (const auto& reader : world_.readers) reader->check_all_states(true);
  }

  void finish() {
    outcome_.digest = world_.truth.digest;
    outcome_.epoch_count = world_.truth.epoch_hosts.size();
    outcome_.fresh_answer_count = world_.truth.fresh_answer_count;
  }

  void log(const std::string& text) {
    outcome_.log += fmt::format("{:8.2f} ms {}\n", static_cast<double>(world_.now_ns) / 1e6, text);
  }

 private:
  void step() {
    world_.now_ns += world_.random.draw(kMeanStepNs / 2, 3 * kMeanStepNs / 2);
    generate_feed();
    for (std::uint32_t index = 0; index < world_.hosts.size(); ++index) {
      world_.network.advance(world_.now_ns,
                             [&](Packet packet) { world_.hosts[packet.host_index]->deliver(std::move(packet)); });
      Host& host = *world_.hosts[index];
      if (bug_ == PlantedBug::kDeadServers) host.crash_server(world_.now_ns + kSecondNs);
      if (index < world_.feed_lines.size()) deliver_feed(index);
      host.step(world_.now_ns);
      for (const Epoch& epoch : host.take_started_epochs()) {
        if (!world_.truth.epoch_hosts.emplace(epoch, index).second) throw std::runtime_error("P1: an epoch was reused");
        log(fmt::format("host={} starts epoch={}", index, epoch.counter));
      }
    }
    for (const auto& reader : world_.readers) reader->step(world_.now_ns);
  }

  void generate_feed() {
    if (world_.now_ns < world_.feed_silence_end_ns) return;
    FeedLine::Item item{0, world_.feed.get_position(), world_.feed.get_size(), 0};
    const std::int64_t event_count =
        world_.now_ns < world_.burst_end_ns ? world_.burst_size : world_.random.draw(-1, 2);
    for (std::int64_t count = 0; count < event_count; ++count) world_.feed.generate_event();
    if (++step_count_ % 8 == 0) world_.feed.generate_refresh();
    item.end_index = world_.feed.get_size();
    for (std::size_t index = 0; index < world_.feed_lines.size(); ++index) {
      FeedLine& line = world_.feed_lines[index];
      item.delivery_ns = std::max(world_.now_ns + (world_.now_ns < line.delay_end_ns ? line.delay_ns : 0),
                                  line.items.empty() ? 0 : line.items.back().delivery_ns);
      world_.truth.arrivals_ns[index].resize(item.end_index, item.delivery_ns);
      line.items.push_back(item);
    }
  }

  void deliver_feed(std::uint32_t host_index) {
    FeedLine& line = world_.feed_lines[host_index];
    Host& host = *world_.hosts[host_index];
    for (; !line.items.empty() && line.items.front().delivery_ns <= world_.now_ns; line.items.pop_front()) {
      if (world_.now_ns < line.loss_end_ns && world_.random.draw_percent(line.loss_percent)) continue;
      const FeedLine::Item& item = line.items.front();
      const auto span =
          std::span(world_.feed.get_updates()).subspan(item.begin_index, item.end_index - item.begin_index);
      std::vector<Update> updates(span.begin(), span.end());
      if (bug_ == PlantedBug::kAlteredTrade && host_index == 1 && !updates.empty() &&
          updates[0].kind == UpdateKind::kTrade && host.get_active_epoch() == Epoch{}) {
        ++updates[0].trade.size;
      }
      host.deliver_feed(
          {item.position.session_id, item.position.next_sequence, host.get_local_time_ns(item.delivery_ns), updates});
    }
  }

  // The epoch of the only active publisher, if every reader is live in it.
  [[nodiscard]] std::optional<Epoch> find_settled_epoch() const {
    const Epoch epoch = world_.readers.front()->get_epoch();
    const bool is_settled =
        std::ranges::all_of(world_.readers,
                            [&](const auto& reader) {
                              return reader->get_status() == Status::kLive && reader->get_epoch() == epoch;
                            }) &&
        std::ranges::all_of(world_.hosts, [&](const auto& host) {
          return host->get_active_epoch() == epoch || host->get_active_epoch() == Epoch{};
        });
    return is_settled ? std::optional(epoch) : std::nullopt;
  }

  void crash_active_publisher() {
    const std::optional<Epoch> epoch = find_settled_epoch();
    if (crashed_epoch_) {
      outcome_.max_failover_ns = std::max(outcome_.max_failover_ns, world_.now_ns - crash_ns_);
      if (outcome_.max_failover_ns > kMaxFailoverNs) throw std::runtime_error("P5: no takeover" + describe_readers());
      if (epoch > crashed_epoch_) crashed_epoch_.reset();
    } else if (epoch && world_.now_ns - crash_ns_ > kCrashIntervalNs) {
      const std::uint32_t host_index = world_.truth.epoch_hosts.at(*epoch);
      world_.hosts[host_index]->crash_writer(world_.now_ns + world_.random.draw(0, 20 * kMillisecondNs));
      log(fmt::format("host={} crash the active publisher", host_index));
      crashed_epoch_ = epoch;
      crash_ns_ = world_.now_ns;
    }
  }

  void wait_until_stable() {
    std::optional<Epoch> settled_epoch;
    while (world_.now_ns - kFaultsEndNs - outcome_.recovery_ns < kStableNs) {
      step();
      const std::optional<Epoch> epoch = find_settled_epoch();
      if (!epoch || epoch != settled_epoch) outcome_.recovery_ns = world_.now_ns - kFaultsEndNs;
      settled_epoch = epoch;
      if (outcome_.recovery_ns > kSecondNs)
        throw std::runtime_error("P4: not live 1 s after the faults" + describe_readers());
    }
  }

  [[nodiscard]] std::string describe_readers() const {
    std::string text;
    for (std::size_t index = 0; index < world_.readers.size(); index += World::kReadersPerHost) {
      world_.readers[index]->step(world_.now_ns);
      text += fmt::format("\n  host={} epoch={} {}", index / World::kReadersPerHost,
                          world_.readers[index]->get_epoch().counter, world_.readers[index]->describe_staleness());
    }
    return text;
  }

  World world_;
  PlantedBug bug_;
  Outcome& outcome_;
  bool is_failover_run_;
  std::uint64_t step_count_ = 0;
  std::optional<Epoch> crashed_epoch_;
  std::int64_t crash_ns_ = 0;
};

}  // namespace

World::World(std::uint64_t seed)
    : random(seed),
      config(draw_config(random, is_failover_seed(seed))),
      feed(random, config.max_instruments),
      truth{feed, config.max_age_ns, !is_failover_seed(seed)},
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

Outcome run_simulation(std::uint64_t seed, PlantedBug bug) {
  Outcome outcome;
  Run run(seed, bug, outcome);
  try {
    run.execute();
  } catch (const std::exception& error) {
    outcome.violation = error.what();
    run.log(outcome.violation);
  }
  run.finish();
  return outcome;
}

}  // namespace furlong::simulation
