#include <gtest/gtest.h>

#include "simulation/simulation.hpp"
#include "support/expected_failure.hpp"

namespace furlong::simulation {
namespace {

TEST(SourceTimeFloorSeeds, PublishEveryValidUpdate) {
  constexpr std::uint64_t kSeed = 90'223;
  const Outcome outcome = run_simulation(kSeed, draw_fault_kinds(kSeed));
  ASSERT_TRUE(outcome.violation.empty() || outcome.violation.starts_with("P1: an invalidation replaced"))
      << outcome.violation;
  test_support::expect_failure("private-session-order", [&] { EXPECT_EQ(outcome.violation, ""); });
}

}  // namespace
}  // namespace furlong::simulation
