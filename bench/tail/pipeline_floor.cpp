// Records when each core does not run an empty spin loop, and computes the tail latency that those stalls alone give a
// pipeline over several cores with no transfer time: the lowest p99.9 that any program can reach on this machine.
//
// Usage: pipeline_floor [CORE_COUNT]. It uses the highest CPUs that it may run on, as a scenario does.

#include <sched.h>

#include <algorithm>
#include <cstdio>
#include <cstdlib>
#include <span>
#include <thread>
#include <vector>

#include "common/cpu.hpp"
#include "common/histogram.hpp"
#include "furlong/clock.hpp"

namespace furlong::bench {
namespace {

constexpr std::int64_t kDurationNs = 2 * kSecondNs;
constexpr std::int64_t kMinStallNs = 2 * kMicrosecondNs;
constexpr std::int64_t kUpdateIntervalNs = 100;  // 10M updates/s.
constexpr std::size_t kMaxStageCount = 4;

struct Stall {
  std::int64_t begin_ns;
  std::int64_t end_ns;
};
using Stalls = std::vector<Stall>;

// Times are relative to start_ns.
Stalls record_stalls(int cpu, std::int64_t start_ns) {
  pin_thread(cpu);
  Stalls stalls(1U << 16U);  // Takes the page faults now.
  stalls.clear();
  for (std::int64_t previous_ns = get_time_ns() - start_ns; previous_ns < kDurationNs;) {
    const std::int64_t now_ns = get_time_ns() - start_ns;
    if (now_ns - previous_ns >= kMinStallNs && now_ns > 0) stalls.push_back({previous_ns, now_ns});
    previous_ns = now_ns;
  }
  return stalls;
}

// A core that processes updates in order.
class Stage {
 public:
  explicit Stage(std::span<const Stall> stalls) : stalls_(stalls) {}

  // Returns when the update leaves. arrival_ns never decreases.
  std::int64_t process_update(std::int64_t arrival_ns, std::int64_t cost_ns) {
    time_ns_ = std::max(time_ns_, arrival_ns);
    for (; !stalls_.empty() && stalls_.front().begin_ns <= time_ns_; stalls_ = stalls_.subspan(1)) {
      time_ns_ = std::max(time_ns_, stalls_.front().end_ns);
    }
    return time_ns_ += cost_ns;
  }

 private:
  std::span<const Stall> stalls_;
  std::int64_t time_ns_ = 0;
};

std::int64_t compute_p999_ns(std::vector<Stage> stages, std::int64_t cost_ns) {
  Histogram latencies;
  for (std::int64_t origin_ns = 0; origin_ns < kDurationNs; origin_ns += kUpdateIntervalNs) {
    std::int64_t time_ns = origin_ns;
    for (Stage& stage : stages) time_ns = stage.process_update(time_ns, cost_ns);
    latencies.record(time_ns - origin_ns);
  }
  return latencies.get_quantile(0.999);
}

// Each core is the first stage of one pipeline.
void print_pipelines(const std::vector<Stalls>& cores, std::size_t stage_count, std::int64_t cost_ns) {
  std::vector<std::int64_t> results_ns(cores.size());
  std::vector<std::jthread> threads;
  for (std::size_t first = 0; first < cores.size(); ++first) {
    std::vector<Stage> stages;
    while (stages.size() < stage_count) stages.emplace_back(cores[(first + stages.size()) % cores.size()]);
    threads.emplace_back([&, first, stages] { results_ns[first] = compute_p999_ns(stages, cost_ns); });
  }
  threads.clear();
  std::ranges::sort(results_ns);
  std::printf("stage_count=%zu cost_ns=%ld median_p999_ns=%ld worst_p999_ns=%ld\n", stage_count, cost_ns,
              results_ns[results_ns.size() / 2], results_ns.back());
}

std::vector<int> list_cpus_descending() {
  cpu_set_t allowed;
  sched_getaffinity(0, sizeof allowed, &allowed);
  std::vector<int> cpus;
  for (int cpu = CPU_SETSIZE - 1; cpu >= 0; --cpu) {
    if (CPU_ISSET(cpu, &allowed)) cpus.push_back(cpu);
  }
  return cpus;
}

int run_benchmark(std::size_t core_count) {
  const std::vector<int> cpus = list_cpus_descending();
  if (core_count < kMaxStageCount || core_count > cpus.size()) {
    std::fprintf(stderr, "core_count=%zu must be from %zu to cpu_count=%zu\n", core_count, kMaxStageCount, cpus.size());
    return 2;
  }
  std::vector<Stalls> cores(core_count);
  const std::int64_t start_ns = get_time_ns() + 200 * kMillisecondNs;
  std::vector<std::jthread> threads(core_count);
  for (std::size_t index = 0; index < core_count; ++index) {
    threads[index] = std::jthread([&, index] { cores[index] = record_stalls(cpus[index], start_ns); });
  }
  threads.clear();
  for (const std::size_t stage_count : {std::size_t{1}, std::size_t{2}, kMaxStageCount}) {
    for (const std::int64_t cost_ns : {0, 25}) print_pipelines(cores, stage_count, cost_ns);
  }
  return 0;
}

}  // namespace
}  // namespace furlong::bench

int main(int argc, char** argv) {
  return furlong::bench::run_benchmark(argc > 1 ? std::strtoul(argv[1], nullptr, 10) : 21);
}
