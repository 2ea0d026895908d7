#include "simulation/failover_fixture.hpp"

namespace furlong::simulation {
namespace {

class ReadinessOfStandby : public FailoverFixture<> {
 protected:
  void drop_multicast(std::uint32_t host_index, std::int64_t duration_ns) {
    const std::uint32_t port_mask = kLivePortMask | 1U << static_cast<unsigned>(Port::kRepair);
    world_.network.impair({world_.now_ns + duration_ns, 1U << host_index, Impairment::kAll, port_mask, 100});
  }
  [[nodiscard]] std::string_view get_readiness_name() const {
    return get_name(world_.hosts[kStandby]->get_publisher()->get_readiness());
  }
  // For a fault that ends in 2 s.
  void expect_handover_only_after_fault(std::string_view readiness_name) {
    world_.run_for(1500 * kMillisecondNs);
    EXPECT_EQ(get_readiness_name(), readiness_name);
    request_handover(kPrimary);
    world_.run_for(100 * kMillisecondNs);
    expect_settled_on(kPrimary);
    world_.run_for(kSecondNs);
    EXPECT_EQ(get_readiness_name(), "ready");
    request_handover(kPrimary);
    world_.run_for(100 * kMillisecondNs);
    expect_settled_on(kStandby);
    EXPECT_EQ(count_gaps(), 0U);
  }
};

TEST_F(ReadinessOfStandby, StandbyWhoseMulticastFailsIsNotReady) {
  drop_multicast(kStandby, 2 * kSecondNs);
  expect_handover_only_after_fault("no_multicast");
}

TEST_F(ReadinessOfStandby, StandbyWithoutItsRecoveryServerIsNotReady) {
  world_.hosts[kStandby]->crash_server(world_.now_ns + 2 * kSecondNs);
  expect_handover_only_after_fault("no_recovery_server");
}

TEST_F(ReadinessOfStandby, LinkedHandlersRequestLastsUntilAStandbyIsReady) {
  world_.hosts[kStandby]->crash_server(world_.now_ns + 2500 * kMillisecondNs);
  world_.run_for(kSecondNs);
  Host& host = *world_.hosts[kPrimary];
  host.get_publisher()->request_handover(host.read_time_ns(), true);
  world_.run_for(1400 * kMillisecondNs);
  expect_settled_on(kPrimary);
  world_.run_for(200 * kMillisecondNs);
  expect_settled_on(kStandby);
}

TEST_F(ReadinessOfStandby, StandbyWhoseFeedTrailsTheStreamIsReadyInANewSession) {
  delay_feed(kStandby, kMillisecondNs);
  world_.burst_size = 2;
  world_.burst_end_ns = kNeverNs;
  world_.run_for(kSecondNs);
  world_.feed.start_session();
  world_.run_for(300 * kMillisecondNs);
  EXPECT_EQ(get_readiness_name(), "ready");
  request_handover(kPrimary);
  world_.run_for(100 * kMillisecondNs);
  expect_settled_on(kStandby);
}

}  // namespace
}  // namespace furlong::simulation
