// The seeds of journal/bug-open-simulation-seeds.md. Each is a test of its own, with a strict mark.
//
// A change of the protocol can move a seed to another path. If it then passes, remove the mark from its row. Unless the
// cause is fixed, add another seed with that cause, if no other test shows it.

#include "simulation/simulation.hpp"
#include "support/expected_failure.hpp"

namespace furlong::simulation {
namespace {

using enum FaultKind;

struct Mark {
  std::string_view bug_name;   // Of journal/bug-NAME.md. Empty if the seed must pass.
  std::string_view violation;  // The start of its text. Any other violation fails the test.
};

struct SeedCase {
  std::uint64_t seed;
  Mark mark{};
  FaultKinds added_kinds{};  // As `--with`.
};

constexpr std::string_view kInvalidField = "P7: a field stays invalid although a running publisher has it";
constexpr std::string_view kSecondReset = "P4: one reset was not enough";

constexpr Mark kTwoResetCommands{"two-reset-commands", "P4: the feed and the clock each needed a reset"};
constexpr Mark kLateLossReport{"late-loss-report", kInvalidField};
constexpr Mark kReaderInTheFuture{"reader-attached-in-the-future", kSecondReset};
constexpr Mark kLostClockReset{"lost-clock-reset", kSecondReset};
constexpr Mark kHostAheadOfRestatement{"host-ahead-of-restatement", "P8: a gap although a standby was ready"};

constexpr auto kSeedCases = std::to_array<SeedCase>({
    {2761, kTwoResetCommands},
    {3275, kTwoResetCommands},

    {910'053'278, kLateLossReport},
    {910'033'274, kLateLossReport},
    {910'093'853, kLateLossReport},
    {950'022'111, kLateLossReport},
    {7'900'701, kLateLossReport, {kReportedLosses}},

    {910'094'138, kReaderInTheFuture},
    {930'003'918},
    {930'033'882, kReaderInTheFuture},
    {930'035'913, kReaderInTheFuture},

    {910'067'639},
    {923'009'326},
    {923'020'150},
    {925'019'451, kLostClockReset},
    {930'032'757},

    {950'079'445, kHostAheadOfRestatement},
    {941'005'016, kHostAheadOfRestatement},

    {930'029'545, {"open-simulation-seeds", kSecondReset}},
    {930'029'951},
    {970'006'319, {"open-simulation-seeds", kSecondReset}},
    {970'009'645, {"open-simulation-seeds", kSecondReset}},
    {971'004'985, {"old-reset-under-wrong-clock", kSecondReset}},
    {971'020'635},
    {980'052'508, {"open-simulation-seeds", kInvalidField}},
    {980'056'260, {"open-simulation-seeds", kInvalidField}},
    {990'038'175, {"open-simulation-seeds", kInvalidField}},
    {990'069'112, {"open-simulation-seeds", kInvalidField}},
    {990'066'716, {"open-simulation-seeds", "P5: epochs keep changing under constant faults"}},
    {980'006'568, {"open-simulation-seeds", "P5: epochs keep changing under constant faults"}},

    {980'055'635},

    {950'083'312},

    {950'092'143},

    {7'700'763, {}, {kRewinds}},
    {90'911, {}, {kReportedLosses}},
    {910'086'712},
    {950'043'083},
    {923'025'847},
});

class OpenSeeds : public testing::TestWithParam<SeedCase> {};

TEST_P(OpenSeeds, KeepEveryPromise) {
  const SeedCase& seed_case = GetParam();
  FaultKinds kinds = draw_fault_kinds(seed_case.seed);
  kinds.insert(seed_case.added_kinds);
  const std::string violation = run_simulation(seed_case.seed, kinds).violation;
  const auto check = [&] { EXPECT_EQ(violation, ""); };
  if (seed_case.mark.bug_name.empty() || (!violation.empty() && !violation.starts_with(seed_case.mark.violation)))
    return check();
  test_support::expect_failure(seed_case.mark.bug_name, check);
}

INSTANTIATE_TEST_SUITE_P(Simulation, OpenSeeds, testing::ValuesIn(kSeedCases),
                         [](const auto& test) { return std::to_string(test.param.seed); });

}  // namespace
}  // namespace furlong::simulation
