// Says which thread was stalled, and why, for each update above a local reader's p99.9. Empty spin loops run beside the
// publisher and the readers, so the stalls of the machine and of the product are compared in the same seconds.

#include <fmt/format.h>
#include <sys/resource.h>

#include <map>
#include <thread>

#include "common/processes.hpp"
#include "common/workload.hpp"
#include "furlong/publisher.hpp"
#include "furlong/subscriber.hpp"
#include "protocol/cluster_config.hpp"
#include "tail/stalls.hpp"

namespace furlong::bench {
namespace {

constexpr std::size_t kEmptyLoopCount = 4;
constexpr std::int64_t kWarmUpNs = 200 * kMillisecondNs;
constexpr std::int64_t kLongStallNs = 15 * kMicrosecondNs;  // Longer than any poll or publish call that is not stalled.

// The stalls of the calling thread, each with its cause. Times are relative to the start of the measurement.
class StallLog {
 public:
  StallLog() {
    stalls.reserve(kCapacity);
    causes.reserve(kCapacity);
  }

  void observe_time(std::int64_t now_ns) {
    const std::int64_t previous_ns = std::exchange(previous_ns_, now_ns);
    if (now_ns - previous_ns < kLongStallNs) return;
    const char* const cause = find_cause();
    if (previous_ns < 0) return;
    stalls.push_back({previous_ns, now_ns});
    causes.push_back(cause);
  }

  // The stall that covers most of the interval, as its overlap and its cause.
  [[nodiscard]] std::pair<std::int64_t, const char*> find_overlap(std::int64_t begin_ns, std::int64_t end_ns) const {
    std::pair<std::int64_t, const char*> longest{0, ""};
    for (auto stall = std::ranges::upper_bound(stalls, begin_ns, {}, &Stall::end_ns);
         stall != stalls.end() && stall->begin_ns < end_ns; ++stall) {
      const std::int64_t overlap_ns = std::min(stall->end_ns, end_ns) - std::max(stall->begin_ns, begin_ns);
      if (overlap_ns > longest.first) longest = {overlap_ns, causes[stall - stalls.begin()]};
    }
    return longest;
  }

  Stalls stalls;
  std::vector<const char*> causes;

 private:
  static constexpr std::size_t kCapacity = 1U << 14U;

  const char* find_cause() {
    const rusage previous = usage_;
    getrusage(RUSAGE_THREAD, &usage_);
    if (usage_.ru_nivcsw != previous.ru_nivcsw) return "preempted";
    if (usage_.ru_nvcsw != previous.ru_nvcsw) return "blocked";
    return usage_.ru_minflt != previous.ru_minflt ? "page_fault" : "interrupt_or_hypervisor";
  }

  std::int64_t previous_ns_ = -kSecondNs * 1000;
  rusage usage_{};
};

struct ReaderLog {
  StallLog stall_log;
  scenario::Histogram latencies;
  Stalls late_updates;  // From the scheduled time to the end of the poll, for a sample of the late updates.
};

void run_reader(Subscriber& subscriber, std::int64_t start_ns, ReaderLog& log) {
  struct Handler {
    void on_update(const Update& update, const Delivery& /*delivery*/) { times_ns.push_back(update.source_time_ns); }
    std::vector<std::int64_t> times_ns;
  } handler;
  log.late_updates.resize(1U << 20U);  // Takes the page faults now.
  log.late_updates.clear();
  std::uint64_t late_count = 0;
  for (std::int64_t now_ns = 0; now_ns < kDurationNs; handler.times_ns.clear()) {
    subscriber.poll(handler);
    now_ns = get_time_ns() - start_ns;
    log.stall_log.observe_time(now_ns);
    for (const std::int64_t time_ns : handler.times_ns) {
      if (time_ns <= 0) continue;
      log.latencies.record(now_ns - time_ns);
      if (now_ns - time_ns >= kLongStallNs && ++late_count % 16 == 0) log.late_updates.push_back({time_ns, now_ns});
    }
  }
}

void run_publisher(Publisher& publisher, const Workload& workload, std::int64_t start_ns, StallLog& log) {
  std::array<Update, 64> batch{};
  std::uint64_t index = 0;
  std::uint64_t schedule = 0;
  const auto get_due_ns = [&] {
    return static_cast<std::int64_t>(schedule >> Workload::kTimeFractionBits) - kWarmUpNs;
  };
  for (std::int64_t now_ns = 0; now_ns < kDurationNs;) {
    now_ns = get_time_ns() - start_ns;
    log.observe_time(now_ns);
    std::size_t size = 0;
    for (; size < batch.size() && get_due_ns() <= now_ns; ++size, ++index) {
      workload.write_update(index, get_due_ns(), batch[size]);
      schedule += workload.get_gap(index);
    }
    if (publisher.publish(std::span(batch).first(size), start_ns + now_ns) != PublishResult::kAccepted) {
      throw std::runtime_error(fmt::format("publish failed: index={}", index));
    }
  }
}

// Adds each of the reader's updates above its p99.9 to the count of its cause.
void attribute_tail(const ReaderLog& reader, const StallLog& publisher, std::map<std::string, double>& counts) {
  const std::int64_t p999_ns = reader.latencies.get_percentile_ns(0.999);
  for (const auto& [begin_ns, end_ns] : reader.late_updates) {
    if (end_ns - begin_ns <= p999_ns) continue;
    const auto [own_ns, own_cause] = reader.stall_log.find_overlap(begin_ns, end_ns);
    const auto [publisher_ns, publisher_cause] = publisher.find_overlap(begin_ns, end_ns);
    if (own_ns == 0 && publisher_ns == 0) {
      ++counts["no_stall"];
    } else {
      ++counts[own_ns > publisher_ns ? fmt::format("reader_{}", own_cause)
                                     : fmt::format("publisher_{}", publisher_cause)];
    }
  }
}

void print_causes(std::string_view name, std::span<const ReaderLog> readers, const StallLog& publisher) {
  std::map<std::string, double> counts;
  for (const ReaderLog& reader : readers) attribute_tail(reader, publisher, counts);
  double total_count = 0;
  for (const auto& [cause, count] : counts) total_count += count;
  fmt::print("{}:", name);
  for (const auto& [cause, count] : counts) fmt::print(" {}={:.1f}%", cause, 100 * count / total_count);
  fmt::print("\n");
}

double get_stall_rate(const Stalls& stalls) {
  const auto is_long = [](const Stall& stall) { return stall.end_ns - stall.begin_ns >= kLongStallNs; };
  return static_cast<double>(std::ranges::count_if(stalls, is_long)) * kSecondNs / kDurationNs;
}

void print_report(std::vector<ReaderLog>& readers, const StallLog& publisher, std::span<const Stalls> empty_loops) {
  std::ranges::sort(readers, {}, [](const ReaderLog& reader) { return reader.latencies.get_percentile_ns(0.999); });
  for (const auto& [name, reader] : {std::pair{"median", &readers[readers.size() / 2]}, {"worst", &readers.back()}}) {
    fmt::print("{} reader: p999_ns={} p999_of_stalls_alone_ns={} stall_rate={}\n", name,
               reader->latencies.get_percentile_ns(0.999),
               compute_p999_ns({Stage(publisher.stalls), Stage(reader->stall_log.stalls)}, 0),
               get_stall_rate(reader->stall_log.stalls));
  }
  fmt::print("publisher: stall_rate={}\n", get_stall_rate(publisher.stalls));
  for (std::size_t index = 0; index < empty_loops.size(); index += 2) {
    fmt::print("two empty loops: p999_of_stalls_alone_ns={} stall_rate={}\n",
               compute_p999_ns({Stage(empty_loops[index]), Stage(empty_loops[index + 1])}, 0),
               get_stall_rate(empty_loops[index]));
  }
  print_causes("above p99.9, all readers", readers, publisher);
  print_causes("above p99.9, worst reader", std::span(readers).last(1), publisher);
}

void run_benchmark(const Options& options) {
  const std::vector<int> cpus = list_cpus_descending();
  std::vector<ReaderLog> readers(options.reader_count);
  if (cpus.size() < 1 + readers.size() + kEmptyLoopCount) {
    throw std::runtime_error(fmt::format("cpu_count={} is too low for reader_count={}", cpus.size(), readers.size()));
  }
  const Workload workload(options);
  const SharedMemoryDirectory directory("/dev/shm");
  const HostConfig host{.name = "host",
                        .address = 0x7F40'0000U + getpid(),
                        .is_publisher = true,
                        .is_recovery = true,
                        .directory = directory.get_host_path(0),
                        .ring_slots = 1U << 21U};
  Publisher publisher(ClusterConfig{.stream = "bench", .hosts = {host}}, host.name);
  for (std::uint32_t id = 0; id < options.instrument_count; ++id) {
    const Update update = make_definition(id, 0, Symbol::parse(std::to_string(id)).value_or(Symbol{}));
    static_cast<void>(publisher.publish({&update, 1}, get_time_ns()));
  }

  const std::int64_t start_ns = get_time_ns() + kSecondNs;
  std::array<Stalls, kEmptyLoopCount> empty_loops;
  StallLog publisher_log;
  std::vector<std::jthread> threads;
  threads.reserve(cpus.size());
  for (ReaderLog& log : readers) {
    threads.emplace_back([&, cpu = cpus[1 + threads.size()]] {
      pin_thread(cpu);
      Subscriber subscriber({.stream = "bench", .directory = host.directory});
      run_reader(subscriber, start_ns, log);
    });
  }
  for (Stalls& stalls : empty_loops) {
    threads.emplace_back([&, cpu = cpus[1 + threads.size()]] { stalls = record_stalls(cpu, start_ns); });
  }
  pin_thread(cpus[0]);
  run_publisher(publisher, workload, start_ns, publisher_log);
  threads.clear();
  print_report(readers, publisher_log, empty_loops);
}

}  // namespace
}  // namespace furlong::bench

int main(int argument_count, char** arguments) try {
  furlong::bench::Options options;
  CLI::App app("Attributes the latency above p99.9 on the publisher's host to the stalls of each thread");
  app.add_option("--rate", options.rate, "Updates/s")->check(CLI::Range(1e3, 1e8));
  app.add_option("--readers", options.reader_count)->check(CLI::Range(1, 1000));
  CLI11_PARSE(app, argument_count, arguments);
  furlong::bench::run_benchmark(options);
  return 0;
} catch (const std::exception& error) {
  std::fprintf(stderr, "%s\n", error.what());
  return 1;
}
