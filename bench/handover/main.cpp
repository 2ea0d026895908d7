// Compares a crash of the active publisher with the two kinds of planned handover, as readers see them:
//
//   furlong up bench/handover/cluster.toml &
//   handover_benchmark bench/handover/cluster.toml [ROUND_COUNT]
//
// An outage is the time from the last poll that was live in the old epoch to the first that is live in the new one.

#include <fmt/format.h>

#include <algorithm>
#include <chrono>
#include <csignal>
#include <map>
#include <thread>

#include "config/config.hpp"
#include "furlong/subscriber.hpp"
#include "metrics/statistics_file.hpp"
#include "node/control_pipe.hpp"

namespace furlong {
namespace {

struct Reader {
  const HostConfig* host;
  Subscriber subscriber;
  std::int64_t last_live_ns = 0;
  bool has_feed_gap = false;

  void on_gap(const Gap& gap) { has_feed_gap = has_feed_gap || gap.cause == GapCause::kFeedGap; }
  bool poll_is_live() {
    subscriber.poll(*this);
    return subscriber.get_status() == Status::kLive;
  }
};

struct ActivePublisher {
  const HostConfig* host = nullptr;
  int process_id = 0;
};

using Outages = std::map<std::string, std::vector<double>>;

void require_before(std::int64_t deadline_ns, std::string_view condition) {
  if (get_time_ns() > deadline_ns) throw std::runtime_error(fmt::format("timeout while waiting until {}", condition));
}

ActivePublisher wait_for_standby(const ClusterConfig& cluster) {
  for (const std::int64_t deadline_ns = get_time_ns() + 10 * kSecondNs;;) {
    // Also keeps the restarts far enough apart that the supervisor does not back off.
    std::this_thread::sleep_for(std::chrono::milliseconds(1100));
    ActivePublisher active;
    bool has_standby = false;
    for (const HostConfig& host : cluster.hosts) {
      for (const ProcessStatistics& process : read_statistics(host.directory, cluster.stream)) {
        if ((*process.counters)[Counter::kIsActive].get() != 0) active = {&host, process.process_id};
        has_standby = has_standby || (*process.counters)[Counter::kIsStandbyReady].get() != 0;
      }
    }
    if (active.host != nullptr && has_standby) return active;
    require_before(deadline_ns, "a standby is ready");
  }
}

void measure_event(const ClusterConfig& cluster, std::string_view event, std::vector<Reader>& readers,
                   Outages& outages_ms) {
  const ActivePublisher active = wait_for_standby(cluster);
  const std::int64_t deadline_ns = get_time_ns() + 10 * kSecondNs;
  std::vector<Reader*> waiting;
  while (std::ranges::count_if(readers, [](Reader& reader) { return !reader.poll_is_live(); }) != 0) {
    require_before(deadline_ns, "every reader is live");
  }
  for (Reader& reader : readers) waiting.emplace_back(&reader)->last_live_ns = get_time_ns();
  const Epoch old_epoch = readers.front().subscriber.get_epoch();
  if (event == "handover") {
    ControlPipe::send_request(cluster, *active.host, kHandoverRequest);
  } else {
    kill(active.process_id, event == "SIGTERM" ? SIGTERM : SIGKILL);
  }
  while (!waiting.empty()) {
    require_before(deadline_ns, "every reader is live in a new epoch");
    std::erase_if(waiting, [&](Reader* reader) {
      if (!reader->poll_is_live()) return false;
      const std::int64_t previous_ns = std::exchange(reader->last_live_ns, get_time_ns());
      if (reader->subscriber.get_epoch() == old_epoch) return false;
      if (reader->has_feed_gap) throw std::runtime_error("a reader had a feed gap");
      const char* location = reader->host->is_publisher ? "new publisher's host" : "other host";
      outages_ms[fmt::format("{:<9}{}", event, reader->host == active.host ? "old publisher's host" : location)]
          .push_back(static_cast<double>(reader->last_live_ns - previous_ns) / kMillisecondNs);
      return true;
    });
  }
}

void run_benchmark(const ClusterConfig& cluster, int round_count) {
  std::vector<Reader> readers;
  readers.reserve(cluster.hosts.size());
  for (const HostConfig& host : cluster.hosts) {
    readers.push_back({&host, Subscriber({.stream = cluster.stream, .symbols = {"A"}, .directory = host.directory})});
  }
  Outages outages_ms;
  for (int round = 0; round < round_count; ++round) {
    for (const char* event : {"SIGKILL", "SIGTERM", "handover"}) measure_event(cluster, event, readers, outages_ms);
  }
  fmt::print("{:<32}{:>10}{:>10}{:>10}\n", "outage in ms", "min", "median", "max");
  for (auto& [name, values] : outages_ms) {
    std::ranges::sort(values);
    fmt::print("{:<32}{:>10.2f}{:>10.2f}{:>10.2f}\n", name, values.front(), values[values.size() / 2], values.back());
  }
}

}  // namespace
}  // namespace furlong

int main(int argc, char** argv) {
  try {
    if (argc < 2) throw std::runtime_error("usage: handover_benchmark CONFIG [ROUND_COUNT]");
    furlong::run_benchmark(furlong::load_config(argv[1]).cluster, argc > 2 ? std::stoi(argv[2]) : 9);
  } catch (const std::exception& error) {
    std::fprintf(stderr, "%s\n", error.what());
    return EXIT_FAILURE;
  }
}
