// A change of the protocol or of the draws can move a seed to another path. If it then passes, remove it.

#include "simulation/simulation.hpp"
#include "support/expected_failure.hpp"

namespace furlong::simulation {
namespace {

class OpenSeeds : public testing::TestWithParam<std::uint64_t> {};

TEST_P(OpenSeeds, KeepEveryPromise) {
  const Outcome outcome = run_simulation(GetParam(), draw_fault_kinds(GetParam()));
  ASSERT_FALSE(outcome.is_safety_violation) << outcome.log;
  test_support::expect_failure("liveness-seeds", [&] { EXPECT_EQ(outcome.violation, ""); });
}

INSTANTIATE_TEST_SUITE_P(Simulation, OpenSeeds, testing::Values(4047522, 4049502));

}  // namespace
}  // namespace furlong::simulation
