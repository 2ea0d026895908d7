#include "simulation/simulation.hpp"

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

class EachFaultKind : public testing::TestWithParam<std::size_t> {};

TEST_P(EachFaultKind, KeepsEveryPromise) {
  const auto kind = static_cast<FaultKind>(GetParam());
  for (std::uint64_t seed = 1; seed <= 24; ++seed) {
    // Half of the seeds have no refresh cycle to hide a lost field, and take the feed's other path.
    const FaultKinds kinds =
        seed <= 12 ? FaultKinds{kind} : FaultKinds{kind, FaultKind::kUdpFeed, FaultKind::kNoRefresh};
    const Outcome outcome = run_simulation(seed, kinds);
    ASSERT_EQ(outcome.violation, "") << "seed=" << seed << "\n" << outcome.log;
    ASSERT_GT(outcome.fresh_answer_count, 1000U) << "seed=" << seed;
  }
}

INSTANTIATE_TEST_SUITE_P(Simulation, EachFaultKind, testing::Range<std::size_t>(0, kFaultKindNames.size()),
                         [](const auto& test) { return std::string(kFaultKindNames[test.param]); });

class MixedFaultKinds : public testing::TestWithParam<std::uint64_t> {};

TEST_P(MixedFaultKinds, KeepEveryPromise) {
  for (std::uint64_t seed = GetParam(); seed < GetParam() + 25; ++seed) {
    const Outcome outcome = run_simulation(seed, draw_fault_kinds(seed));
    ASSERT_EQ(outcome.violation, "") << "seed=" << seed << "\n" << outcome.log;
  }
}

INSTANTIATE_TEST_SUITE_P(Simulation, MixedFaultKinds, testing::Range<std::uint64_t>(1, 201, 25));

// No seed draws these kinds, so that each listed seed keeps its path.
class MixedFaultKindsWithAddedKinds : public testing::TestWithParam<std::uint64_t> {
 protected:
  static void expect_no_violation(FaultKinds added_kinds) {
    for (std::uint64_t seed = GetParam(); seed < GetParam() + 25; ++seed) {
      FaultKinds kinds = draw_fault_kinds(seed);
      kinds.insert(added_kinds);
      const Outcome outcome = run_simulation(seed, kinds);
      ASSERT_EQ(outcome.violation, "") << "seed=" << seed << "\n" << outcome.log;
    }
  }
};

TEST_P(MixedFaultKindsWithAddedKinds, SharedPortsKeepEveryPromise) { expect_no_violation({FaultKind::kSharedPorts}); }
TEST_P(MixedFaultKindsWithAddedKinds, FeedRepairKeepsEveryPromise) { expect_no_violation({FaultKind::kFeedRepair}); }

INSTANTIATE_TEST_SUITE_P(Simulation, MixedFaultKindsWithAddedKinds, testing::Values(201, 226));

TEST(Simulation, SeedReproducesRun) {
  const Outcome outcome = run_simulation(7);
  EXPECT_EQ(run_simulation(7).digest, outcome.digest);
  EXPECT_EQ(run_simulation(7).log, outcome.log);
  EXPECT_NE(run_simulation(9).digest, outcome.digest);
}

// Whether one of a few seeds breaks `rule`. A planted bug can break other rules too.
bool is_caught(PlantedBug bug, std::uint64_t first_seed, std::string_view rule, FaultKinds kinds = {}) {
  for (std::uint64_t seed = first_seed; seed < first_seed + 400; seed += 4) {
    if (run_simulation(seed, kinds, bug).violation.starts_with(rule)) return true;
  }
  return false;
}

TEST(Simulation, CatchesDequeueTimeAsArrivalTime) {
  EXPECT_TRUE(is_caught(PlantedBug::kDequeueTimeAsArrival, 1, "P6: fresh at", {FaultKind::kAgesFromArrival}));
}

TEST(Simulation, CatchesDriftBeyondTheLimit) { EXPECT_TRUE(is_caught(PlantedBug::kExcessiveDrift, 1, "P6: fresh at")); }

TEST(Simulation, CatchesWrongStateOfStandby) {
  EXPECT_TRUE(is_caught(PlantedBug::kAlteredTrade, 4, "P4: a valid field differs"));
}

TEST(Simulation, CatchesGapAtCleanFailover) {
  EXPECT_TRUE(is_caught(PlantedBug::kShortRetention, 1, "P8", {FaultKind::kCleanFailovers}));
}

TEST(Simulation, CatchesInvalidFieldThatAPublisherReceived) {
  EXPECT_TRUE(is_caught(PlantedBug::kHandlerDropsMessages, 1, "P7: a field stays invalid", {FaultKind::kNoRefresh}));
}

TEST(Simulation, CatchesEpochsThatKeepChanging) {
  EXPECT_TRUE(is_caught(PlantedBug::kEndlessHandovers, 1, "P5: epochs keep changing", {FaultKind::kConstantFaults}));
}

TEST(Simulation, MissedDeadlineDoesNotHideWrongAnswer) {
  EXPECT_TRUE(is_caught(PlantedBug::kMissedDeadlineThenDequeueTime, 1, "P6: fresh at", {FaultKind::kAgesFromArrival}));
}

TEST(Simulation, CatchesArrivalTimeAsFeedTime) {
  EXPECT_TRUE(is_caught(PlantedBug::kArrivalAsFeedTime, 1, "P6: fresh although late", {FaultKind::kLateFeed}));
}

TEST(Simulation, CatchesHeartbeatsThatTheSourceDidNotSend) {
  EXPECT_TRUE(is_caught(PlantedBug::kInventedHeartbeats, 1, "P6: fresh at", {FaultKind::kAgesFromArrival}));
}

TEST(Simulation, CatchesReplayedTrades) {
  EXPECT_TRUE(is_caught(PlantedBug::kResetAtRewind, 1, "P2: a trade was delivered twice", {FaultKind::kRewinds}));
}

TEST(Simulation, CatchesFreshValueThatGoesBack) {
  EXPECT_TRUE(is_caught(PlantedBug::kResetAtRewind, 1, "P6: a fresh value went back",
                        {FaultKind::kRewinds, FaultKind::kWrongSession, FaultKind::kRareHeartbeats}));
}

TEST(Simulation, CatchesUnreportedLoss) {
  EXPECT_TRUE(is_caught(PlantedBug::kUnreportedLoss, 1, "P4: a valid field differs", {FaultKind::kReportedLosses}));
}

TEST(Simulation, CatchesSnapshotOfOldValues) {
  EXPECT_TRUE(is_caught(PlantedBug::kOldSnapshot, 1, "P4: a valid field differs", {FaultKind::kHandlerSnapshots}));
}

TEST(Simulation, CatchesClockErrorBeyondTheDeclaredOne) {
  EXPECT_TRUE(is_caught(PlantedBug::kUndeclaredClockError, 1, "P6: fresh although late", {FaultKind::kUnequalLines}));
}

TEST(Simulation, CatchesConflictThatNobodyResets) {
  EXPECT_TRUE(is_caught(PlantedBug::kAbsentOperator, 1, "P4: not live", {FaultKind::kReusedSession}));
}

TEST(Simulation, CatchesHostsThatNeverRecover) { EXPECT_TRUE(is_caught(PlantedBug::kDeadServers, 1, "P4: not live")); }

}  // namespace
}  // namespace furlong::simulation
