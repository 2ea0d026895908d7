// Stalls that are shorter than takeover_timeout, beside a healthy standby.

#include <fmt/format.h>

#include "simulation/failover_fixture.hpp"

namespace furlong::simulation {
namespace {

struct Stalls {
  std::int64_t duration_ms;
  std::int64_t period_ms;
};

template <std::int64_t MaxAgeMs>
void use_default_timeout(ClusterConfig& config) {
  config.max_age_ns = MaxAgeMs * kMillisecondNs;
  config.takeover_timeout_ns = 20 * kMillisecondNs;
}

template <std::int64_t MaxAgeMs>
class SlowPublisherFixture : public FailoverFixture<use_default_timeout<MaxAgeMs>, FaultKind::kUdpFeed> {
 protected:
  // Returns the time for which a plain host's reader was not live.
  std::int64_t run_stalls(std::int64_t duration_ns, const Stalls& stalls, bool stalls_standby = false) {
    World& world = this->world_;
    const std::int64_t period_ns = stalls.period_ms * kMillisecondNs;
    const std::int64_t start_ns = world.now_ns;
    std::int64_t stale_ns = 0;
    while (world.now_ns - start_ns < duration_ns) {
      const std::int64_t step_start_ns = world.now_ns;
      for (std::uint32_t host_index = 0; host_index <= (stalls_standby ? this->kStandby : 0); ++host_index) {
        const std::int64_t phase_ns = (world.now_ns - start_ns + host_index * period_ns / 2) % period_ns;
        Host& host = *world.hosts[host_index];
        host.writer_thread.paused_until_ns = host.sender_thread.paused_until_ns =
            world.now_ns + stalls.duration_ms * kMillisecondNs - phase_ns;
      }
      world.step();
      if (world.readers.back()->get_status() != Status::kLive) stale_ns += world.now_ns - step_start_ns;
    }
    return stale_ns;
  }
};

class SlowPublisher : public SlowPublisherFixture<2>, public testing::WithParamInterface<Stalls> {};

// Each of these stalls makes readers stale for more than 1% of its period.
TEST_P(SlowPublisher, IsReplacedAfterLittleStaleTime) {
  EXPECT_LT(run_stalls(3 * kSecondNs, GetParam()), 70 * kMillisecondNs);
  expect_settled_on(kStandby);
  EXPECT_EQ(get_total(Counter::kTakeovers), 2U);
  EXPECT_EQ(static_cast<TakeoverReason>(get_count(kStandby, Counter::kTakeoverReason)), TakeoverReason::kDeficit);
  EXPECT_EQ(count_gaps(), 0U);
}

TEST_P(SlowPublisher, IsNotReplacedByAnEqualOne) {
  run_stalls(3 * kSecondNs, GetParam(), true);
  EXPECT_EQ(get_total(Counter::kTakeovers), 1U) << world_.log;
}

INSTANTIATE_TEST_SUITE_P(Periods, SlowPublisher,
                         testing::Values(Stalls{4, 20}, Stalls{10, 20}, Stalls{10, 200}, Stalls{18, 600}),
                         [](const auto& test) {
                           return fmt::format("{}_ms_in_{}", test.param.duration_ms, test.param.period_ms);
                         });

using RarelySlowPublisher = SlowPublisherFixture<2>;

TEST_F(RarelySlowPublisher, KeepsItsRole) {
  run_stalls(4 * kSecondNs, {6, 1000});
  EXPECT_EQ(get_total(Counter::kTakeovers), 1U);
}

using SlowPublisherWithLongMaxAge = SlowPublisherFixture<200>;

// A standby measures the same silences if the hosts that forward the stream are slow, which no takeover changes.
TEST_F(SlowPublisherWithLongMaxAge, KeepsItsRoleIfItsStallsAreFarShorter) {
  EXPECT_EQ(run_stalls(3 * kSecondNs, {5, 10}), 0);
  EXPECT_EQ(get_total(Counter::kTakeovers), 1U);
}

}  // namespace
}  // namespace furlong::simulation
