#include <gtest/gtest.h>

#include "simulation/simulation.hpp"

namespace furlong::simulation {
namespace {

TEST(SourceTimeFloorSeeds, PublishEveryValidUpdate) {
  for (const std::uint64_t seed : std::initializer_list<std::uint64_t>{90'223, 90'916, 910'053'499, 1'799'531'198'293})
    EXPECT_EQ(run_simulation(seed, draw_fault_kinds(seed)).violation, "") << "seed=" << seed;
}

}  // namespace
}  // namespace furlong::simulation
