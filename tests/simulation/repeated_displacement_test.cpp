#include <gtest/gtest.h>

#include "simulation/simulation.hpp"

namespace furlong::simulation {
namespace {

// Both seeds have a quiet market with messages without updates, and no unicast between two publishers.
TEST(RepeatedDisplacement, EndsUnderConstantFaults) {
  std::string violations;
  for (const std::uint64_t seed : {110294464, 110387934}) {
    const Outcome outcome = run_simulation(seed, draw_fault_kinds(seed));
    ASSERT_TRUE(outcome.violation.empty() || outcome.violation.starts_with("P5: epochs keep changing")) << outcome.log;
    violations += outcome.violation;
  }
  EXPECT_EQ(violations, "");
}

}  // namespace
}  // namespace furlong::simulation
