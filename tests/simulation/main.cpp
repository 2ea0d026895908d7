#include <fmt/format.h>
#include <fmt/ranges.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <atomic>
#include <map>
#include <mutex>
#include <set>
#include <thread>
#include <vector>

#include "simulation/simulation.hpp"

namespace furlong::simulation {
namespace {

struct Totals {
  static constexpr std::size_t kListedSeedCount = 10;

  std::mutex mutex;
  std::map<std::string, std::set<std::uint64_t>, std::greater<>> seeds_by_rule;  // Safety sorts before liveness.
  std::uint64_t violation_count = 0;
  std::uint64_t slowest_seed = 0;
  Outcome sum;

  void add_outcome(std::uint64_t seed, const Outcome& outcome) {
    const std::lock_guard lock(mutex);
    if (!outcome.violation.empty()) {
      ++violation_count;
      // The rule is the text before the first line break or parameter.
      std::string rule = outcome.violation.substr(0, outcome.violation.find('\n'));
      if (const std::size_t offset = rule.find('='); offset != std::string::npos) rule.resize(rule.rfind(' ', offset));
      seeds_by_rule[(outcome.is_safety_violation ? "safety " : "liveness ") + rule].insert(seed);
    }
    sum.epoch_count += outcome.epoch_count;
    sum.fresh_answer_count += outcome.fresh_answer_count;
    sum.max_failover_ns = std::max(sum.max_failover_ns, outcome.max_failover_ns);
    if (outcome.recovery_ns > sum.recovery_ns) slowest_seed = seed;
    sum.recovery_ns = std::max(sum.recovery_ns, outcome.recovery_ns);
  }

  void print_report(std::uint64_t seed_count) const {
    for (const auto& [rule, seeds] : seeds_by_rule) {
      const auto end = std::next(seeds.begin(), static_cast<std::ptrdiff_t>(std::min(seeds.size(), kListedSeedCount)));
      fmt::print("{} count={} first_seeds={}\n", rule, seeds.size(), fmt::join(seeds.begin(), end, ","));
    }
    fmt::print(
        "seed_count={} violation_count={} epoch_count={} fresh_answer_count={} "
        "max_failover_ns={} max_recovery_ns={} "
        "slowest_seed={}\n",
        seed_count, violation_count, sum.epoch_count, sum.fresh_answer_count, sum.max_failover_ns, sum.recovery_ns,
        slowest_seed);
  }
};

FaultKinds parse_kinds(const std::vector<std::string>& names) {
  FaultKinds kinds;
  for (std::size_t index = 0; index < kFaultKindNames.size(); ++index) {
    if (std::ranges::count(names, kFaultKindNames[index]) != 0) kinds.insert(static_cast<FaultKind>(index));
  }
  return kinds;
}

int run_command(int argc, char** argv) {
  std::uint64_t first_seed = 1;
  std::uint64_t seed_count = 1;
  unsigned thread_count = std::max(1U, std::thread::hardware_concurrency());
  std::vector<std::string> only_names;
  std::vector<std::string> excluded_names;
  std::vector<std::string> added_names;
  std::vector<std::string> valid_names(kFaultKindNames.begin(), kFaultKindNames.end());
  valid_names.emplace_back("none");
  CLI::App app("Runs the protocol and the client under simulated faults. A single seed also prints its log.");
  app.add_option("--seed", first_seed, "The first seed");
  app.add_option("--count", seed_count, "The number of consecutive seeds");
  app.add_option("--threads", thread_count, "The number of threads")->check(CLI::Range(1, 1024));
  app.add_option("--only", only_names, "The additional fault kinds of every seed, instead of a random subset")
      ->delimiter(',')
      ->check(CLI::IsMember(valid_names));
  app.add_option("--without", excluded_names, "Fault kinds to leave out of the random subsets")
      ->delimiter(',')
      ->check(CLI::IsMember(valid_names))
      ->excludes("--only");
  app.add_option("--with", added_names, "Fault kinds to add to the random subsets")
      ->delimiter(',')
      ->check(CLI::IsMember(valid_names))
      ->excludes("--only");
  bool is_traced = false;
  app.add_flag("--trace", is_traced, "Also log each change of a host's state");
  CLI11_PARSE(app, argc, argv);

  Totals totals;
  std::atomic<std::uint64_t> next_offset = 0;
  std::vector<std::jthread> threads(thread_count);
  for (std::jthread& thread : threads) {
    thread = std::jthread([&] {
      for (std::uint64_t offset = next_offset++; offset < seed_count; offset = next_offset++) {
        const std::uint64_t seed = first_seed + offset;
        FaultKinds kinds =
            only_names.empty() ? draw_fault_kinds(seed, parse_kinds(excluded_names)) : parse_kinds(only_names);
        kinds.insert(parse_kinds(added_names));
        const Outcome outcome = run_simulation(seed, kinds, PlantedBug::kNone, is_traced);
        if (seed_count == 1) fmt::print("{}", outcome.log);
        totals.add_outcome(seed, outcome);
      }
    });
  }
  threads.clear();
  totals.print_report(seed_count);
  return totals.violation_count == 0 ? 0 : 1;
}

}  // namespace
}  // namespace furlong::simulation

int main(int argc, char** argv) try {
  return furlong::simulation::run_command(argc, argv);
} catch (const std::exception& error) {
  std::fputs(error.what(), stderr);
  return 2;
}
