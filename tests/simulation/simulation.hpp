#pragma once

#include <cstdint>
#include <string>

namespace furlong::simulation {

// Faults that break an assumption of the product, to show that the checks notice.
enum class PlantedBug : std::uint8_t { kNone, kDequeueTimeAsArrival, kExcessiveDrift, kAlteredTrade, kDeadServers };

struct Outcome {
  std::string violation;  // Empty if every promise held.
  std::string log;        // The topology, the faults and the changes of role.
  std::uint64_t digest = 0;
  std::uint64_t epoch_count = 0;
  std::uint64_t fresh_answer_count = 0;
  std::int64_t max_failover_ns = 0;
  std::int64_t recovery_ns = 0;  // From the end of the last fault until every reader stays live.
};

// Runs the real state machines and the real Subscriber on a simulated network and clock. The seed determines
// everything.
//
// Most seeds apply random faults of every kind. Every fourth one crashes the active publisher repeatedly among mild
// faults, and then also requires P5 and P7: a takeover within 500 ms, with no field invalid.
[[nodiscard]] Outcome run_simulation(std::uint64_t seed, PlantedBug bug = PlantedBug::kNone);

}  // namespace furlong::simulation
