// Two linked feed handlers run the documented loop on loopback for 3 s, and then the active one freezes:
//   linked_standby_bench RATE UPDATES_PER_CALL
// Lag is the time from an update's schedule to its publish call.

#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <exception>
#include <filesystem>
#include <string>
#include <thread>
#include <vector>

#include "furlong/publisher.hpp"
#include "node/node.hpp"

namespace furlong {
namespace {

constexpr std::uint32_t kInstrumentCount = 40'000;
constexpr std::int64_t kWarmUpNs = 500 * kMillisecondNs;
constexpr std::int64_t kDurationNs = 3 * kSecondNs;

struct Schedule {
  std::int64_t start_ns = 0;
  double interval_ns = 0;
  std::size_t updates_per_call = 0;
};

Update generate_update(std::uint64_t index) {
  if (index < kInstrumentCount) {
    return make_definition(index, 0, Symbol::parse(std::to_string(index)).value_or(Symbol{}));
  }
  const auto price = static_cast<Price>(100 * kPriceScale + index % 1000);
  return make_quote(index * 7919 % kInstrumentCount, 0, {price, price + 1, 100, 100});
}

void run_handler(Publisher& publisher, const Schedule& schedule) {
  std::vector<Update> updates(schedule.updates_per_call);
  std::vector<std::int64_t> lags_ns;
  std::size_t ready_count = 0;
  std::int64_t next_sample_ns = kWarmUpNs;
  bool was_active = false;
  std::int64_t elapsed_ns = 0;
  for (std::uint64_t index = 0; elapsed_ns < kDurationNs + kSecondNs;) {
    elapsed_ns = get_time_ns() - schedule.start_ns;
    if (elapsed_ns >= kDurationNs && publisher.is_active()) break;
    const auto due_ns = static_cast<std::int64_t>(static_cast<double>(index + updates.size()) * schedule.interval_ns);
    if (elapsed_ns >= next_sample_ns && elapsed_ns < kDurationNs) {
      next_sample_ns += kMillisecondNs;
      lags_ns.push_back(std::max<std::int64_t>(elapsed_ns - due_ns, 0));
      ready_count += publisher.is_ready() ? 1 : 0;
      was_active = publisher.is_active();
    }
    if (elapsed_ns < 0) {
      static_cast<void>(publisher.publish(FeedBatch{1, 1, schedule.start_ns + elapsed_ns, {}}));
    } else if (elapsed_ns >= due_ns) {
      const std::uint64_t first_sequence = index + 1;
      for (Update& update : updates) update = generate_update(index++);
      static_cast<void>(publisher.publish(FeedBatch{1, first_sequence, schedule.start_ns + due_ns, updates}));
    }
    publisher.poll();
  }
  std::ranges::sort(lags_ns);
  const std::string takeover =
      publisher.is_active() ? std::to_string((elapsed_ns - kDurationNs) / kMicrosecondNs) : "never";
  fmt::print("{}: lag_p50_us={} lag_p99_us={} ready_percent={}{}\n", was_active ? "active" : "standby",
             lags_ns.at(lags_ns.size() / 2) / kMicrosecondNs, lags_ns.at(lags_ns.size() * 99 / 100) / kMicrosecondNs,
             100 * ready_count / lags_ns.size(), was_active ? "" : " takeover_us=" + takeover);
}

void run_benchmark(double rate, std::size_t updates_per_call, const std::filesystem::path& directory) {
  ClusterConfig config{.stream = "linked_standby_bench", .live_group = 0xEFFF'4671, .repair_group = 0xEFFF'4672};
  for (const std::uint32_t number : {1, 2}) {
    const std::string name = std::to_string(number);
    config.hosts.push_back({.name = name,
                            .address = 0x7F00'4700 + number,
                            .is_publisher = true,
                            .is_recovery = true,
                            .directory = directory / name});
  }
  std::vector<Publisher> publishers;
  std::vector<std::jthread> servers;
  for (const HostConfig& host : config.hosts) {
    publishers.emplace_back(config, host.name);
    servers.emplace_back([node = make_recovery_node(config, host)](const std::stop_token& stop_token) {
      while (!stop_token.stop_requested()) {
        if (!node->poll()) node->wait();
      }
    });
  }
  const Schedule schedule{get_time_ns() + kSecondNs, 1e9 / rate, updates_per_call};
  const std::jthread other_handler([&] { run_handler(publishers[0], schedule); });
  run_handler(publishers[1], schedule);
}

}  // namespace
}  // namespace furlong

int main(int argc, char** argv) try {
  if (argc != 3) {
    fmt::print(stderr, "usage: linked_standby_bench RATE UPDATES_PER_CALL\n");
    return 2;
  }
  const std::filesystem::path directory = "/dev/shm/furlong-linked-standby-" + std::to_string(getpid());
  furlong::run_benchmark(std::stod(argv[1]), std::stoul(argv[2]), directory);
  std::filesystem::remove_all(directory);
} catch (const std::exception& error) {
  std::fprintf(stderr, "%s\n", error.what());
  return 1;
}
