#pragma once

#include <cstdint>
#include <string>

#include "simulation/fault_kind.hpp"
#include "simulation/planted_bug.hpp"

namespace furlong::simulation {

struct Outcome {
  // Empty if every promise held. A wrong answer ends the run, and replaces an earlier liveness violation.
  std::string violation;
  bool is_safety_violation = false;
  std::string log;  // The topology, the faults and the changes of role.
  std::uint64_t digest = 0;
  std::uint64_t epoch_count = 0;
  std::uint64_t fresh_answer_count = 0;
  std::int64_t max_failover_ns = 0;
  std::int64_t recovery_ns = 0;  // From the end of the last fault until every reader stays live.
};

// A random subset of the kinds that are not in `excluded`. Subsets find more than the full set does, in which one kind
// often prevents the state that another one needs.
[[nodiscard]] FaultKinds draw_fault_kinds(std::uint64_t seed, FaultKinds excluded = {});

// Adds the kinds that `kinds` need, and removes those that the feed's path cannot have. A kind that needs a linked
// handler replaces kUdpFeed.
[[nodiscard]] FaultKinds resolve_fault_kinds(FaultKinds kinds);

// Runs the real state machines and the real Subscriber on a simulated network and clock. The arguments determine
// everything.
//
// Most seeds apply random faults to every process and link. Every fourth one crashes the active publisher repeatedly
// among mild faults, and then also requires P5 and P7: a takeover within 500 ms, with no field invalid.
[[nodiscard]] Outcome run_simulation(std::uint64_t seed, FaultKinds kinds = {}, PlantedBug bug = PlantedBug::kNone,
                                     bool is_traced = false);

}  // namespace furlong::simulation
