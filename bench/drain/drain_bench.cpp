// The rate at which a publisher, its standby and a receiver each drain a backlog in their sockets:
//   scripts/with-hosts 3 build/release/bin/drain_bench
// Each round stops one daemon, sends the backlog with a FeedSender, resumes the daemon and watches its segment's
// cursor. A subscriber on each host then compares every update with the one that was sent. It prints one line of JSON.

#include <nlohmann/json.hpp>

#include <iostream>
#include <memory>

#include "common/cpu.hpp"
#include "drain/cluster.hpp"
#include "feed/generator/generator.hpp"
#include "furlong/feed_sender.hpp"
#include "furlong/subscriber.hpp"
#include "segment/segment_file.hpp"

namespace furlong::bench {
namespace {

struct Settings {
  ClusterOptions cluster;
  GeneratorConfig generator{.rate = 10e6};
  std::size_t backlog_size = 100'000;
  std::size_t call_size = 168;  // That of a feed at 10M/s.
  int round_count = 21;
  int reader_count = 0;
  std::string intervals_path;
};

SubscriberOptions make_subscriber_options(const DeployedCluster& cluster, int host) {
  return {.stream = DeployedCluster::kStream, .directory = cluster.get_directory(host), .replay_until_lapped = true};
}

// Compares a host's updates, apart from those of the refresh cycle, with the sent ones.
class HostChecker {
 public:
  HostChecker(const DeployedCluster& cluster, int host) : subscriber_(make_subscriber_options(cluster, host)) {}

  void expect_updates(std::span<const Update> updates) { expected_ = updates; }
  // True once every expected update has arrived.
  bool poll_updates() {
    subscriber_.poll(*this);
    return expected_.empty();
  }
  // Before the first expect_updates.
  bool poll_opening(std::uint64_t feed_sequence) {
    subscriber_.poll(*this);
    is_open_ = subscriber_.get_status() == Status::kLive && subscriber_.get_sequence() + 1 >= feed_sequence;
    return is_open_;
  }

  void on_update(const Update& update, const Delivery& delivery) {
    if (!is_open_ || (update.flags & kRefreshFlag) != 0) return;
    Update received = update;
    received.reserved = 0;
    if (expected_.empty() || !is_identical(received, expected_.front()))
      throw std::runtime_error(fmt::format("an update differs from the feed: sequence={}", delivery.sequence));
    expected_ = expected_.subspan(1);
  }
  void on_gap(const Gap& gap) const {
    if (is_open_) throw std::runtime_error(fmt::format("a subscriber had a gap: cause={}", get_name(gap.cause)));
  }

 private:
  Subscriber subscriber_;
  std::span<const Update> expected_;
  bool is_open_ = false;
};

struct DrainInterval {
  std::int64_t begin_ns = 0;
  std::int64_t end_ns = 0;
  std::uint64_t update_count = 0;
};

// Times the cursor's way from 5% of a backlog to 95%, which leaves out the daemon's waking. Empty if this thread
// was descheduled, and so missed the start or the end.
std::optional<DrainInterval> time_drain(const SegmentView& view, std::uint64_t begin_position,
                                        std::uint64_t update_count) {
  constexpr std::int64_t kSampleIntervalNs = 10 * kMicrosecondNs;  // Each load costs the writer a cache miss.
  bool is_exact = true;
  std::int64_t sample_ns = get_time_ns();
  const auto wait_for_position = [&](std::uint64_t position) {
    std::uint64_t cursor = 0;
    std::int64_t previous_ns = 0;
    wait_until("the backlog", [&] {
      while (get_time_ns() < sample_ns + kSampleIntervalNs) _mm_pause();
      cursor = view.load_cursor();
      previous_ns = std::exchange(sample_ns, get_time_ns());
      return cursor >= position;
    });
    is_exact = is_exact && sample_ns - previous_ns < 5 * kSampleIntervalNs;
    return std::pair(sample_ns, cursor);
  };
  const auto [begin_ns, first_cursor] = wait_for_position(begin_position + update_count / 20);
  const auto [end_ns, last_cursor] = wait_for_position(begin_position + update_count / 20 * 19);
  if (!is_exact || first_cursor > begin_position + update_count / 2) return std::nullopt;
  return DrainInterval{begin_ns, end_ns, last_cursor - first_cursor};
}

class DrainRun {
 public:
  explicit DrainRun(const Settings& settings) : settings_(settings), cluster_(settings.cluster) {
    const std::vector<int>& cpus = settings.cluster.cpus;
    std::size_t cpu_index = DeployedCluster::kCpuCount;
    const int own_cpu = cpus.at(cpu_index++);
    for (int host = 0; host < DeployedCluster::kFeedHost; ++host) {
      for (int reader = 0; reader < settings.reader_count; ++reader) start_reader(host, cpus.at(cpu_index++));
      checkers_.push_back(std::make_unique<HostChecker>(cluster_, host));
    }
    enter_network_namespace(settings.cluster.network_namespaces.at(DeployedCluster::kFeedHost));
    pin_to_cpu(own_cpu);
    // Larger sends would make a backlog cheaper to receive.
    sender_ = std::make_unique<FeedSender>(
        FeedSenderOptions{.config_path = cluster_.get_config_path(), .queues_updates = false});
    send_heartbeats(kSecondNs);
    send_updates(4 * std::size_t{settings.generator.instrument_count});
    for (const auto& checker : checkers_) {
      const std::uint64_t sequence = sender_->get_position().next_sequence;
      wait_until("the opening",
                 [&] { return sender_->send_heartbeat(get_time_ns()), checker->poll_opening(sequence); });
    }
  }

  std::optional<DrainInterval> run_round(int host) {
    send_heartbeats(5 * kMillisecondNs);
    const SegmentFile file =
        SegmentFile::open_for_reader(cluster_.get_directory(host), DeployedCluster::kStream).value();
    cluster_.pause_writer(host);
    const std::uint64_t begin_position = file.get_view().load_cursor();
    const std::uint64_t begin_sequence = sender_->get_position().next_sequence;
    send_updates(settings_.backlog_size);
    const std::uint64_t update_count = sender_->get_position().next_sequence - begin_sequence;
    cluster_.resume_writer(host);
    const std::optional<DrainInterval> interval = time_drain(file.get_view(), begin_position, update_count);
    for (const auto& checker : checkers_) {
      checker->expect_updates(updates_.updates);
      wait_until("the updates", [&] { return sender_->send_heartbeat(get_time_ns()), checker->poll_updates(); });
    }
    return interval;
  }

  [[nodiscard]] const DeployedCluster& get_cluster() const { return cluster_; }

 private:
  void start_reader(int host, int cpu) {
    readers_.start([&] {
      Subscriber subscriber(make_subscriber_options(cluster_, host));
      pin_to_cpu(cpu);
      struct Handler {
        void on_update(const Update& /*update*/, const Delivery& /*delivery*/) noexcept {}
      } handler;
      while (true) {
        if (subscriber.poll(handler) == 0) subscriber.wait();
      }
    });
  }

  void send_heartbeats(std::int64_t duration_ns) {
    for (const std::int64_t end_ns = get_time_ns() + duration_ns; get_time_ns() < end_ns;)
      sender_->send_heartbeat(get_time_ns());
  }

  // At the generator's rate, or as fast as the sender can.
  void send_updates(std::size_t count) {
    if (!read_block(generator_, updates_, count)) throw std::runtime_error("the generator has ended");
    const std::int64_t start_ns = get_time_ns();
    for (std::size_t index = 0; index < updates_.updates.size(); index += settings_.call_size) {
      while (get_time_ns() - start_ns < updates_.times_ns[index] - updates_.times_ns.front()) _mm_pause();
      const auto rest = std::span(updates_.updates).subspan(index);
      const PublishResult result = sender_->send(rest.first(std::min(rest.size(), settings_.call_size)), get_time_ns());
      if (result != PublishResult::kAccepted) throw std::runtime_error(std::string(describe_result(result)));
    }
    send_heartbeats(200 * kMicrosecondNs);
  }

  const Settings& settings_;
  DeployedCluster cluster_;
  ChildProcesses readers_;
  Generator generator_{settings_.generator};
  TraceBlock updates_;
  std::vector<std::unique_ptr<HostChecker>> checkers_;
  std::unique_ptr<FeedSender> sender_;
};

nlohmann::ordered_json measure_rates(const Settings& settings) {
  DrainRun run(settings);
  std::ofstream intervals_file(settings.intervals_path);
  const std::array roles{std::pair("publisher", DeployedCluster::kActiveHost),
                         std::pair("receiver", DeployedCluster::kReceiverHost),
                         std::pair("standby", DeployedCluster::kStandbyHost)};
  std::array<std::vector<std::int64_t>, roles.size()> rates;
  for (int round = 0; round < settings.round_count; ++round) {
    for (std::size_t index = 0; index < roles.size(); ++index) {
      const auto [role, host] = roles.at(index);
      std::optional<DrainInterval> interval;
      wait_until("a round with exact times",
                 [&, paused_host = host] { return (interval = run.run_round(paused_host)).has_value(); });
      const auto [begin_ns, end_ns, update_count] = interval.value_or(DrainInterval{});
      rates.at(index).push_back(static_cast<std::int64_t>(update_count) * kSecondNs / (end_ns - begin_ns));
      intervals_file << fmt::format("{} {} {} {} {}\n", role, run.get_cluster().get_writer_cpu(host), begin_ns, end_ns,
                                    update_count);
    }
  }
  nlohmann::ordered_json report;
  for (std::size_t index = 0; index < roles.size(); ++index) {
    std::vector<std::int64_t>& values = rates.at(index);
    std::ranges::sort(values);
    report[fmt::format("{}_rate", roles.at(index).first)] = values[values.size() / 2];
    report[fmt::format("{}_worst_rate", roles.at(index).first)] = values.front();
    report[fmt::format("{}_best_rate", roles.at(index).first)] = values.back();
  }
  return report;
}

}  // namespace
}  // namespace furlong::bench

int main(int argc, char** argv) try {
  using namespace furlong::bench;
  Settings settings;
  settings.cluster.program = std::filesystem::canonical("/proc/self/exe").replace_filename("furlong");
  settings.cluster.cpus = list_cpus_descending();
  CLI::App app("The updates a second at which each daemon drains a backlog: the median, worst and best round");
  app.option_defaults()->always_capture_default();
  app.add_option("--namespaces", settings.cluster.network_namespaces, "See scripts/with-hosts")
      ->delimiter(',')
      ->required()
      ->expected(DeployedCluster::kFeedHost + 1);
  app.add_option("--program", settings.cluster.program, "The path of furlong");
  app.add_flag("--key,!--no-key", settings.cluster.has_key, "Whether datagrams are authenticated");
  app.add_option("--backlog", settings.backlog_size, "Updates of a round")->check(CLI::Range(10'000, 300'000));
  app.add_option("--call-size", settings.call_size, "Updates of a FeedSender call")->check(CLI::Range(1, 65'536));
  app.add_option("--rounds", settings.round_count)->take_last()->check(CLI::Range(1, 10'000));
  app.add_option("--readers", settings.reader_count, "Spinning subscribers on each host")->check(CLI::Range(0, 20));
  app.add_option("--seed", settings.generator.seed);
  app.add_option("--intervals", settings.intervals_path, "Writes each round's role, CPU, times and update count here");
  CLI11_PARSE(app, argc, argv);
  const std::size_t cpu_count = DeployedCluster::kCpuCount + 1 + 3 * static_cast<std::size_t>(settings.reader_count);
  if (settings.cluster.cpus.size() < cpu_count)
    throw std::runtime_error(fmt::format("too few CPUs: required_count={}", cpu_count));
  std::cout << measure_rates(settings) << '\n';
  return 0;
} catch (const std::exception& error) {
  std::fprintf(stderr, "drain_bench: %s\n", error.what());
  return 1;
}
