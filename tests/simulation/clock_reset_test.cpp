#include <gtest/gtest.h>

#include "simulation/simulation.hpp"

namespace furlong::simulation {
namespace {

// In both seeds, another publisher takes over before the stream has told it of the command.
TEST(ClockReset, ReachesASuccessorThatMissedIt) {
  for (const std::uint64_t seed : {910'029'854, 910'082'166})
    EXPECT_EQ(run_simulation(seed, draw_fault_kinds(seed)).violation, "") << "seed=" << seed;
}

}  // namespace
}  // namespace furlong::simulation
