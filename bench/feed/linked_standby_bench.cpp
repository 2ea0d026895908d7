// Two linked feed handlers run the documented loop on loopback for 3 s, and then the active one freezes. A handler's
// lag is the time from an update's schedule to its publish call, and a reader's the time to its host's segment.

#include <fmt/format.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <exception>
#include <filesystem>
#include <string>
#include <thread>
#include <vector>

#include "furlong/publisher.hpp"
#include "furlong/subscriber.hpp"
#include "node/node.hpp"
#include "scenario/records/histogram.hpp"
#include "scenario/records/process.hpp"

namespace furlong {
namespace {

constexpr std::uint32_t kInstrumentCount = 40'000;
constexpr std::uint64_t kFeedTimeGroupSize = 256;
constexpr std::int64_t kWarmUpNs = 500 * kMillisecondNs;
constexpr std::int64_t kFreezeTimeNs = 3 * kSecondNs;
constexpr std::int64_t kEndTimeNs = kFreezeTimeNs + kSecondNs;

struct Options {
  double rate = 0;
  std::size_t updates_per_call = 0;
  bool publishes_when_due = false;
  bool sends_heartbeat_after_each_call = false;
};

// Elapsed times count from start_ns.
struct Schedule {
  double interval_ns = 0;
  std::int64_t start_ns = get_time_ns() + kSecondNs;
  std::int64_t wall_start_ns = start_ns + scenario::measure_wall_clock_offset_ns();
  std::int64_t session_start_ns = wall_start_ns - kSecondNs;

  [[nodiscard]] std::int64_t get_elapsed_ns() const { return get_time_ns() - start_ns; }
  [[nodiscard]] std::int64_t get_due_ns(std::uint64_t sequence) const {
    return static_cast<std::int64_t>(static_cast<double>(sequence) * interval_ns);
  }
};

// One sample for each millisecond between the warm-up and the freeze.
class LagSamples {
 public:
  [[nodiscard]] bool is_due(std::int64_t elapsed_ns) const {
    return elapsed_ns >= next_sample_ns_ && elapsed_ns < kFreezeTimeNs;
  }
  void add_sample(std::int64_t lag_ns, bool is_condition_met) {
    next_sample_ns_ += kMillisecondNs;
    lags_.record(lag_ns);
    met_count_ += is_condition_met ? 1 : 0;
  }
  [[nodiscard]] std::string format_figures(std::string_view condition_name) const {
    return fmt::format("lag_p50_us={} lag_p99_us={} {}_percent={}", lags_.get_percentile_ns(0.5) / kMicrosecondNs,
                       lags_.get_percentile_ns(0.99) / kMicrosecondNs, condition_name,
                       100 * met_count_ / std::max<std::uint64_t>(lags_.get_count(), 1));
  }

 private:
  std::int64_t next_sample_ns_ = kWarmUpNs;
  scenario::Histogram lags_;
  std::uint64_t met_count_ = 0;
};

struct HostResult {
  bool was_active = false;
  std::string handler_figures;
  std::string reader_figures;
};

Update generate_update(std::uint64_t index) {
  if (index < kInstrumentCount) {
    return make_definition(index, 0, Symbol::parse(std::to_string(index)).value_or(Symbol{}));
  }
  const auto price = static_cast<Price>(100 * kPriceScale + index % 1000);
  return make_quote(index * 7919 % kInstrumentCount, 0, {price, price + 1, 100, 100});
}

void run_handler(Publisher& publisher, const Options& options, const Schedule& schedule, HostResult& result) {
  std::vector<Update> updates(options.updates_per_call);
  std::uint64_t next_sequence = 1;
  const auto publish_heartbeat = [&](std::int64_t time_ns) {
    static_cast<void>(publisher.publish_heartbeat(
        {schedule.session_start_ns, next_sequence, schedule.wall_start_ns + time_ns, schedule.start_ns + time_ns}));
  };
  // The handlers divide the feed differently, and a sequence has one feed time: that of its group of
  // kFeedTimeGroupSize.
  const auto publish_updates = [&](std::uint64_t sequence, std::span<const Update> remaining) {
    while (!remaining.empty()) {
      const std::uint64_t group_offset = (sequence - 1) % kFeedTimeGroupSize;
      const std::span batch =
          remaining.first(std::min<std::size_t>(remaining.size(), kFeedTimeGroupSize - group_offset));
      static_cast<void>(publisher.publish_batch({schedule.session_start_ns, sequence,
                                                 schedule.wall_start_ns + schedule.get_due_ns(sequence - group_offset),
                                                 schedule.start_ns + schedule.get_due_ns(sequence), batch}));
      sequence += batch.size();
      remaining = remaining.subspan(batch.size());
    }
  };
  LagSamples samples;
  double rate = 0;
  std::string takeover = "never";
  for (std::int64_t elapsed_ns = 0; elapsed_ns < kEndTimeNs;) {
    // A reading takes a third of an update's time at 10M/s. A handler has one for each datagram, not for each message.
    if (schedule.get_due_ns(next_sequence + updates.size() - 1) > elapsed_ns ||
        (next_sequence - 1) % 32 < updates.size())
      elapsed_ns = schedule.get_elapsed_ns();
    if (elapsed_ns >= kFreezeTimeNs && result.was_active) break;
    if (elapsed_ns >= kFreezeTimeNs && publisher.is_active() && takeover == "never") {
      takeover = std::to_string((elapsed_ns - kFreezeTimeNs) / kMicrosecondNs);
    }
    const std::int64_t due_ns =
        schedule.get_due_ns(next_sequence + (options.publishes_when_due ? 0 : updates.size() - 1));
    if (samples.is_due(elapsed_ns)) {
      samples.add_sample(elapsed_ns - due_ns, publisher.is_ready());
      result.was_active = publisher.is_active();
      rate = static_cast<double>(next_sequence - 1) * kSecondNs / static_cast<double>(elapsed_ns);
    }
    if (elapsed_ns < 0) publish_heartbeat(elapsed_ns);
    if (elapsed_ns >= due_ns) {
      const std::uint64_t first_sequence = next_sequence;
      std::size_t count = 0;
      while (count < updates.size() && schedule.get_due_ns(next_sequence) <= elapsed_ns) {
        updates[count++] = generate_update(next_sequence++ - 1);
      }
      publish_updates(first_sequence, std::span(updates).first(count));
      if (options.sends_heartbeat_after_each_call) {
        publish_heartbeat(due_ns);
        publisher.publish_heartbeat(schedule.start_ns + due_ns);
      }
      if (options.publishes_when_due) continue;
    }
    publisher.poll();
  }
  result.handler_figures = fmt::format("rate={:.0f} {}{}", rate, samples.format_figures("ready"),
                                       result.was_active ? "" : " takeover_us=" + takeover);
}

// It subscribes to one symbol, so that its position is that of its host's segment.
void run_reader(const ClusterConfig& config, const HostConfig& host, const Schedule& schedule, HostResult& result) {
  struct Handler {
    void on_gap(const Gap& /*gap*/) { ++gap_count; }
    void on_snapshot(const Snapshot& snapshot) {
      feed_offset = snapshot.feed_position.next_sequence - 1 - snapshot.sequence;
    }
    std::uint64_t gap_count = 0;
    std::uint64_t feed_offset = 0;
  } handler;
  Subscriber subscriber({.stream = config.stream, .symbols = {"0"}, .directory = host.directory});
  LagSamples samples;
  for (std::int64_t elapsed_ns = 0; elapsed_ns < kEndTimeNs; elapsed_ns = schedule.get_elapsed_ns()) {
    subscriber.poll(handler);
    if (!samples.is_due(elapsed_ns)) continue;
    samples.add_sample(elapsed_ns - schedule.get_due_ns(subscriber.get_sequence() + handler.feed_offset),
                       subscriber.get_status() == Status::kLive);
  }
  result.reader_figures = fmt::format("{} gap_count={}", samples.format_figures("live"), handler.gap_count);
}

void run_benchmark(const Options& options, const std::filesystem::path& directory) {
  ClusterConfig config{.stream = "linked_standby_bench", .live_group = 0xEFFF'4671, .repair_group = 0xEFFF'4672};
  config.feed_clock = FeedClock::kDeclared;
  config.max_clock_error_ns = 200 * kMicrosecondNs;  // The schedule's clock drifts from the wall clock.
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
        if (!node->poll()) std::this_thread::sleep_for(std::chrono::microseconds(100));
      }
    });
  }
  const Schedule schedule{1e9 / options.rate};
  std::array<HostResult, 2> results;
  std::vector<std::jthread> threads;
  for (std::size_t index = 0; index < results.size(); ++index) {
    threads.emplace_back([&, index] { run_handler(publishers[index], options, schedule, results[index]); });
    threads.emplace_back([&, index] { run_reader(config, config.hosts[index], schedule, results[index]); });
  }
  threads.clear();
  for (const HostResult& result : results) {
    const char* const role = result.was_active ? "active" : "standby";
    fmt::print("{} handler: {}\n{} reader: {}\n", role, result.handler_figures, role, result.reader_figures);
  }
}

int run_command(int argument_count, char** arguments) {
  Options options;
  CLI::App app("Measures how a linked standby keeps up with its feed and with the stream, and how it takes over");
  app.add_option("rate", options.rate, "Updates/s")->required()->check(CLI::Range(1e5, 1e8));
  app.add_option("updates_per_call", options.updates_per_call)->required()->check(CLI::Range(1, 100'000));
  app.add_flag("--when-due", options.publishes_when_due,
               "Publishes what is due, up to updates_per_call, and polls only when nothing is");
  app.add_flag("--heartbeats", options.sends_heartbeat_after_each_call,
               "Calls both forms of publish_heartbeat after each call");
  CLI11_PARSE(app, argument_count, arguments);
  const std::filesystem::path directory = "/dev/shm/furlong-linked-standby-" + std::to_string(getpid());
  run_benchmark(options, directory);
  std::filesystem::remove_all(directory);
  return 0;
}

}  // namespace
}  // namespace furlong

int main(int argc, char** argv) { return furlong::scenario::run_program(furlong::run_command, argc, argv); }
