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

TEST(Simulation, SeedsThatFoundRareFaultsKeepEveryPromise) {
  for (const std::uint64_t seed : {900'000'377, 709, 4285, 4676, 7422, 7455, 20'012'796, 21'009'461, 24'003'805,
                                   30'164'061, 32'253'373, 40'076'178, 60'464'128, 60'472'524}) {
    EXPECT_EQ(run_simulation(seed, draw_fault_kinds(seed)).violation, "") << "seed=" << seed;
  }
}

TEST(Simulation, SeedsThatRepeatedElectionsOrLostUpdatesKeepEveryPromise) {
  for (const std::uint64_t seed : {24'004'412, 24'005'498, 24'016'446, 24'025'654, 24'030'486, 24'038'166, 24'038'303,
                                   26'000'724, 27'065'171, 27'072'947, 28'002'322, 28'058'156}) {
    EXPECT_EQ(run_simulation(seed, draw_fault_kinds(seed)).violation, "") << "seed=" << seed;
  }
}

struct RegressionSeed {
  const char* name;
  std::uint64_t seed;
};
class ElectionSeeds : public testing::TestWithParam<RegressionSeed> {};

TEST_P(ElectionSeeds, KeepEveryPromise) {
  EXPECT_EQ(run_simulation(GetParam().seed, draw_fault_kinds(GetParam().seed)).violation, "");
}

INSTANTIATE_TEST_SUITE_P(Simulation, ElectionSeeds,
                         testing::ValuesIn<RegressionSeed>({{"LateTableBeyondTheRetainedFeed", 30'082'983},
                                                            {"TwoPublishersWithoutQuorum", 30'119'354},
                                                            {"CompleteTableWithoutQuorum", 40'147'459},
                                                            {"OnlyTheStandbyIsStale", 40'192'945},
                                                            {"DeadEpochDuringTheBackoff", 40'383'086},
                                                            {"LatePublisherAndStandbyInASnapshot", 32'101'868},
                                                            {"DeadRelayAsTheClockSource", 45'009'807},
                                                            {"HandoverDuringARepair", 45'022'145},
                                                            {"ReportedLossOfALateStandby", 47'000'768},
                                                            {"ExcessDelayJustBelowMaxAge", 48'017'434},
                                                            {"ResetThatOnlyAStandbyKnows", 40'123'482}}),
                         [](const auto& test) { return std::string(test.param.name); });

INSTANTIATE_TEST_SUITE_P(ReusedSessionStart, ElectionSeeds,
                         testing::ValuesIn<RegressionSeed>({{"StandbyBelowEmptyMessages", 60'131'497},
                                                            {"HeartbeatOfAnEmptyRun", 60'521'946},
                                                            {"WipedHostFollowsAnEarlierRun", 72'608'439},
                                                            {"SlowerLineIsNoLateStream", 100'443'528},
                                                            {"MirrorWaitsForTheFirstMark", 100'692'436}}),
                         [](const auto& test) { return std::string(test.param.name); });

INSTANTIATE_TEST_SUITE_P(CheckerFaults, ElectionSeeds,
                         testing::ValuesIn<RegressionSeed>({{"ReaderPausedThroughALostReset", 910'033'901},
                                                            {"LaterRunAfterAFeedGap", 910'076'647},
                                                            {"TwoReclaimsInOnePass", 910'079'799},
                                                            {"EpochJustBeforeTheFirstCrash", 910'068'724},
                                                            {"SlowReaderAndALostReset", 65'718},
                                                            {"ReaderWithAResetFromTheFuture", 80'797},
                                                            {"LossBeforeTheFirstSession", 910'069'281},
                                                            {"ReplayAfterAResetThatPrecededTheProcess", 910'000'175},
                                                            {"ReaderWithAStateFromTheFuture", 2653}}),
                         [](const auto& test) { return std::string(test.param.name); });

TEST(Simulation, LateStreamThatEndsAtAStandbysFirstMessageIsNotContinued) {
  using enum FaultKind;
  EXPECT_EQ(run_simulation(70'002'969, {kUdpFeed, kNoRefresh, kRareHeartbeats, kLateFeed, kTwoLines, kEarlierSession,
                                        kReusedSession})
                .violation,
            "");
  EXPECT_EQ(
      run_simulation(89'843'545, {kUdpFeed, kRareHeartbeats, kQuietMarket, kLateFeed, kSymbolMoves, kReusedSession,
                                  kEarlierSession, kImpossibleSession, kStrayHeartbeats, kOutlierSequence,
                                  kSourceClockSteps, kMirror, kConflation, kChangingSubscriptions})
          .violation,
      "");
}

TEST(Simulation, SeedOfALossAtTheFirstSequenceKeepsEveryPromise) {
  FaultKinds kinds = draw_fault_kinds(91'317);
  kinds.insert(FaultKind::kReportedLosses);
  EXPECT_EQ(run_simulation(91'317, kinds).violation, "");
}

TEST(Simulation, SeedsOfAnOldResetUnderAWrongWallClockKeepEveryPromise) {
  using enum FaultKind;
  for (const std::uint64_t seed : {961'001'413, 961'002'337, 961'002'774, 961'009'823, 963'007'813}) {
    FaultKinds kinds = draw_fault_kinds(seed, {kUnsequencedFeed});
    kinds.insert(FaultKinds{kWallClockSteps, kReusedSession, kWrongSession, kLateFeed, kOldSession});
    EXPECT_EQ(run_simulation(seed, kinds).violation, "") << "seed=" << seed;
  }
}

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
  EXPECT_TRUE(is_caught(PlantedBug::kDequeueTimeAsArrival, 1, "P6: fresh at"));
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
  EXPECT_TRUE(is_caught(PlantedBug::kMissedDeadlineThenDequeueTime, 1, "P6: fresh at"));
}

TEST(Simulation, CatchesArrivalTimeAsFeedTime) {
  EXPECT_TRUE(is_caught(PlantedBug::kArrivalAsFeedTime, 1, "P6: fresh although late", {FaultKind::kLateFeed}));
}

TEST(Simulation, CatchesHeartbeatsThatTheSourceDidNotSend) {
  EXPECT_TRUE(is_caught(PlantedBug::kInventedHeartbeats, 1, "P6: fresh at"));
}

TEST(Simulation, CatchesReplayedTrades) {
  EXPECT_TRUE(is_caught(PlantedBug::kResetAtRewind, 1, "P2: a trade was delivered twice", {FaultKind::kRewinds}));
}

TEST(Simulation, CatchesFreshValueThatGoesBack) {
  EXPECT_TRUE(is_caught(PlantedBug::kResetAtRewind, 1, "P6: a fresh value went back",
                        {FaultKind::kRewinds, FaultKind::kWrongSession, FaultKind::kRareHeartbeats}));
}

TEST(Simulation, CatchesUnreportedLoss) {
  EXPECT_TRUE(is_caught(PlantedBug::kUnreportedLoss, 1, "P1: an update differs", {FaultKind::kReportedLosses}));
}

TEST(Simulation, CatchesRestatementOfAnOldValue) {
  EXPECT_TRUE(is_caught(PlantedBug::kOldRestatement, 1, "P1: a restated update", {FaultKind::kLateJoins}));
}

TEST(Simulation, CatchesConflictThatNobodyResets) {
  EXPECT_TRUE(is_caught(PlantedBug::kAbsentOperator, 1, "P4: not live", {FaultKind::kReusedSession}));
}

TEST(Simulation, CatchesHostsThatNeverRecover) { EXPECT_TRUE(is_caught(PlantedBug::kDeadServers, 1, "P4: not live")); }

}  // namespace
}  // namespace furlong::simulation
