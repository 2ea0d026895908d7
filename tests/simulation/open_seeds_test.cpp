// A change of the protocol or of the draws can move a seed to another path. If they all pass, sweep for new ones.

#include "simulation/simulation.hpp"
#include "support/expected_failure.hpp"

namespace furlong::simulation {
namespace {

void expect_open_seeds(std::initializer_list<std::uint64_t> seeds) {
  test_support::expect_failure("open-sweep-seeds", [&] {
    for (const std::uint64_t seed : seeds)
      EXPECT_EQ(run_simulation(seed, draw_fault_kinds(seed)).violation, "") << "seed=" << seed;
  });
}

TEST(OpenSeeds, KeepEverySafetyPromise) { expect_open_seeds({67490849}); }

TEST(OpenSeeds, KeepEveryLivenessPromise) {
  expect_open_seeds({57425959, 59693024, 61663223, 61674741, 63667795, 65566380, 65568549});
}

}  // namespace
}  // namespace furlong::simulation
