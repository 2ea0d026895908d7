// Records when each core does not run an empty spin loop, and computes the tail latency that those stalls alone give a
// pipeline over several cores with no transfer time: the lowest p99.9 that any program can reach on this machine.
//
// Usage: pipeline_floor [CORE_COUNT]. It uses the highest CPUs that it may run on, as a scenario does.

#include <algorithm>
#include <cstdio>
#include <cstdlib>
#include <span>
#include <thread>
#include <vector>

#include "tail/stalls.hpp"

namespace furlong::bench {
namespace {

constexpr std::size_t kMaxStageCount = 4;

void print_pipelines(const std::vector<Stalls>& cores, std::size_t stage_count, std::int64_t cost_ns) {
  const std::vector<std::int64_t> results_ns = compute_pipeline_p999s_ns(cores, stage_count, cost_ns);
  std::printf("stage_count=%zu cost_ns=%ld median_p999_ns=%ld worst_p999_ns=%ld\n", stage_count, cost_ns,
              results_ns[results_ns.size() / 2], results_ns.back());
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
