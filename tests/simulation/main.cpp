#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <atomic>
#include <mutex>
#include <thread>
#include <vector>

#include "simulation/simulation.hpp"

namespace {

using furlong::simulation::Outcome;

struct Totals {
  std::mutex mutex;
  std::uint64_t violation_count = 0;
  std::uint64_t slowest_seed = 0;
  Outcome sum;

  void add(std::uint64_t seed, const Outcome& outcome, bool prints_log) {
    const std::lock_guard lock(mutex);
    if (prints_log) fmt::print("{}", outcome.log);
    if (!outcome.violation.empty()) {
      ++violation_count;
      fmt::print("seed={} {}\n", seed, outcome.violation.substr(0, outcome.violation.find('\n')));
    }
    sum.epoch_count += outcome.epoch_count;
    sum.fresh_answer_count += outcome.fresh_answer_count;
    sum.max_failover_ns = std::max(sum.max_failover_ns, outcome.max_failover_ns);
    if (outcome.recovery_ns > sum.recovery_ns) slowest_seed = seed;
    sum.recovery_ns = std::max(sum.recovery_ns, outcome.recovery_ns);
  }
};

}  // namespace

int main(int argc, char** argv) try {
  std::uint64_t first_seed = 1;
  std::uint64_t seed_count = 1;
  unsigned thread_count = std::max(1U, std::thread::hardware_concurrency());
  CLI::App app("Runs the protocol and the client under simulated faults. A single seed also prints its log.");
  app.add_option("--seed", first_seed, "The first seed");
  app.add_option("--count", seed_count, "The number of consecutive seeds");
  app.add_option("--threads", thread_count, "The number of threads")->check(CLI::Range(1, 1024));
  CLI11_PARSE(app, argc, argv);

  Totals totals;
  std::atomic<std::uint64_t> next_offset = 0;
  std::vector<std::jthread> threads(thread_count);
  for (std::jthread& thread : threads) {
    thread = std::jthread([&] {
      for (std::uint64_t offset = next_offset++; offset < seed_count; offset = next_offset++) {
        totals.add(first_seed + offset, furlong::simulation::run_simulation(first_seed + offset), seed_count == 1);
      }
    });
  }
  threads.clear();
  fmt::print(
      "seed_count={} violation_count={} epoch_count={} fresh_answer_count={} max_failover_ns={} max_recovery_ns={} "
      "slowest_seed={}\n",
      seed_count, totals.violation_count, totals.sum.epoch_count, totals.sum.fresh_answer_count,
      totals.sum.max_failover_ns, totals.sum.recovery_ns, totals.slowest_seed);
  return totals.violation_count == 0 ? 0 : 1;
} catch (const std::exception& error) {
  std::fputs(error.what(), stderr);
  return 2;
}
