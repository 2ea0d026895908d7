#include "simulation/simulation.hpp"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace furlong::simulation {
namespace {

class FixedSeeds : public testing::TestWithParam<std::uint64_t> {};

TEST_P(FixedSeeds, KeepEveryPromise) {
  for (std::uint64_t seed = GetParam(); seed < GetParam() + 25; ++seed) {
    const Outcome outcome = run_simulation(seed);
    ASSERT_EQ(outcome.violation, "") << "seed=" << seed << "\n" << outcome.log;
    ASSERT_GT(outcome.fresh_answer_count, 1000U) << "seed=" << seed;
  }
}

INSTANTIATE_TEST_SUITE_P(Simulation, FixedSeeds, testing::Range<std::uint64_t>(1, 401, 25));

TEST(Simulation, SeedReproducesRun) {
  const Outcome outcome = run_simulation(7);
  EXPECT_EQ(run_simulation(7).digest, outcome.digest);
  EXPECT_EQ(run_simulation(7).log, outcome.log);
  EXPECT_NE(run_simulation(9).digest, outcome.digest);
}

// The first violation among a few seeds.
std::string find_violation(PlantedBug bug, std::uint64_t first_seed) {
  for (std::uint64_t seed = first_seed; seed < first_seed + 400; seed += 4) {
    if (const Outcome outcome = run_simulation(seed, bug); !outcome.violation.empty()) return outcome.violation;
  }
  return {};
}

TEST(Simulation, CatchesDequeueTimeAsArrivalTime) {
  EXPECT_THAT(find_violation(PlantedBug::kDequeueTimeAsArrival, 1), testing::StartsWith("P6"));
}

TEST(Simulation, CatchesDriftBeyondTheLimit) {
  EXPECT_THAT(find_violation(PlantedBug::kExcessiveDrift, 1), testing::StartsWith("P6"));
}

TEST(Simulation, CatchesWrongStateOfStandby) {
  EXPECT_THAT(find_violation(PlantedBug::kAlteredTrade, 4), testing::StartsWith("P4: a valid field differs"));
}

TEST(Simulation, CatchesHostsThatNeverRecover) {
  EXPECT_THAT(find_violation(PlantedBug::kDeadServers, 1), testing::StartsWith("P4: not live"));
}

}  // namespace
}  // namespace furlong::simulation
