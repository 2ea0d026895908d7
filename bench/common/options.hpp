#pragma once

#include <CLI/CLI.hpp>

#include <cstdint>
#include <string>
#include <vector>

namespace furlong::bench {

// The settings that mean the same for every system under test.
struct Options {
  double rate = 10e6;
  double seconds = 2;
  std::uint32_t instrument_count = 40'000;
  std::uint32_t group_size = 1;
  std::uint32_t max_batch_size = 64;
  std::uint32_t sample_interval = 0;
  std::uint64_t seed = 1;
  int reader_count = 20;
  std::uint32_t subscribed_count = 0;
  std::int64_t poll_interval_us = 0;
  int stalled_reader_count = 0;
  std::int64_t stall_ms = 300;
  double noise_floor_seconds = 0.3;
  bool reports_percentiles = false;
  int first_cpu = 2;
  std::vector<std::string> network_namespaces;

  void add_to(CLI::App& app) {
    app.option_defaults()->always_capture_default()->multi_option_policy(CLI::MultiOptionPolicy::TakeLast);
    app.add_option("--rate", rate, "Updates/s, with exponential gaps. 0: unpaced")->check(CLI::Range(0.0, 1e9));
    app.add_option("--seconds", seconds, "Measured duration")->check(CLI::Range(0.01, 600.0));
    app.add_option("--instruments", instrument_count, "Zipf-distributed")->check(CLI::Range(1, 10'000'000));
    app.add_option("--group", group_size, "Updates scheduled at one instant")->check(CLI::Range(1, 1'000'000));
    app.add_option("--batch", max_batch_size, "Most updates in one publish call")->check(CLI::Range(1, 1024));
    app.add_option("--sample", sample_interval, "Time every Nth update. 0: all up to 10M/s, else every 64th");
    app.add_option("--seed", seed);
    app.add_option("--readers", reader_count, "Reader processes, over all hosts")->check(CLI::Range(0, 1000));
    app.add_option("--subscribed", subscribed_count, "Instruments of each reader. 0: all");
    app.add_option("--poll-interval-us", poll_interval_us, "A reader's delay after it has caught up");
    app.add_option("--stalled-readers", stalled_reader_count, "Readers that sleep repeatedly");
    app.add_option("--stall-ms", stall_ms, "Duration of each sleep");
    app.add_option("--noise-floor-seconds", noise_floor_seconds, "Empty spin loop after the run");
    app.add_flag("--percentiles", reports_percentiles, "Adds the percentile curves to the report");
    app.add_option("--first-cpu", first_cpu, "Threads are pinned from this CPU upwards. -1: not pinned");
    app.add_option("--namespaces", network_namespaces, "Paths of the hosts' network namespaces; see scripts/with-hosts")
        ->delimiter(',')
        ->multi_option_policy(CLI::MultiOptionPolicy::TakeAll);
  }

  // Host 0 publishes. Without namespaces the readers are on it; with them, on the others.
  [[nodiscard]] int get_host_count() const { return std::max(1, static_cast<int>(network_namespaces.size())); }
  [[nodiscard]] int get_reader_host(int reader) const {
    const int remote_host_count = get_host_count() - 1;
    return remote_host_count == 0 ? 0 : 1 + reader % remote_host_count;
  }
  [[nodiscard]] static std::string get_host_address(int host) { return "10.70.0." + std::to_string(host + 1); }

  // The publisher, each host's network thread, then the readers.
  [[nodiscard]] int get_publisher_cpu() const { return first_cpu; }
  [[nodiscard]] int get_network_cpu(int host) const { return first_cpu < 0 ? -1 : first_cpu + 1 + host; }
  [[nodiscard]] int get_reader_cpu(int reader) const { return get_network_cpu(get_host_count() + reader); }

  [[nodiscard]] std::uint32_t get_sample_interval() const {
    if (sample_interval != 0) return sample_interval;
    return rate > 0 && rate <= 10e6 ? 1 : 64;
  }
};

}  // namespace furlong::bench
