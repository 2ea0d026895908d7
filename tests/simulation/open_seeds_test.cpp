// A change of the protocol or of the draws can move a seed to another path. If an open one passes, sweep for new ones.

#include "simulation/simulation.hpp"
#include "support/expected_failure.hpp"

namespace furlong::simulation {
namespace {

class OpenSeeds : public testing::TestWithParam<std::uint64_t> {
 protected:
  static void expect_no_violation() {
    EXPECT_EQ(run_simulation(GetParam(), draw_fault_kinds(GetParam())).violation, "");
  }
};
class TracedSeeds : public OpenSeeds {};

TEST_P(OpenSeeds, KeepEveryPromise) { test_support::expect_failure("open-sweep-seeds", expect_no_violation); }
INSTANTIATE_TEST_SUITE_P(Liveness, OpenSeeds, testing::Values(65566380, 83008258, 101006747, 104050299),
                         testing::PrintToStringParamName());

TEST_P(TracedSeeds, KeepEveryPromise) { expect_no_violation(); }
INSTANTIATE_TEST_SUITE_P(Sweep, TracedSeeds,
                         testing::Values(57425959, 59693024, 61663223, 61674741, 63667795, 65568549, 67490849, 83001253,
                                         83008035, 85006154, 106015386),
                         testing::PrintToStringParamName());

}  // namespace
}  // namespace furlong::simulation
