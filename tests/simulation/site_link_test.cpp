#include <gtest/gtest.h>

#include "simulation/timed_cluster.hpp"

namespace furlong::simulation {
namespace {

// Half of the design's updates and rings, at twice the bytes for each update.
class SiteLink : public testing::Test {
 protected:
  static constexpr std::uint32_t kRemoteGateway = 3;  // And the next.
  static constexpr std::uint32_t kRemoteHost = 5;
  static constexpr std::int64_t kRate = 1'000'000;

  static TimedCluster::Options make_options() {
    return {.host_count = 6,
            .instrument_count = 40'000,
            .ring_slots = 1U << 21U,
            .updates_per_second = kRate,
            .step_ns = 100 * kMicrosecondNs,
            .max_age_ns = 100 * kMillisecondNs,
            .adjust_config =
                [](ClusterConfig& config) {
                  config.reorder_window_updates = 1U << 18U;
                  config.sites = {{"remote", TransportKind::kUnicast, {}, {.min_delay_ns = 35 * kMillisecondNs}}};
                  for (std::uint32_t index = 1; index < kRemoteHost; ++index)
                    config.hosts[index].is_gateway = config.hosts[index].is_recovery = true;
                  for (HostConfig& host : std::span(config.hosts).subspan(kRemoteGateway)) host.site = "remote";
                },
            .site_delay_ns = 35 * kMillisecondNs};
  }

  void SetUp() override {
    cluster_.site_links[0].bytes_per_second = 250e6;
    cluster_.site_links[0].max_queue_delay_ns = 20 * kMillisecondNs;
  }

  // Each second has a burst of 100 ms, the first after burst_offset_ns. Returns when the remote host was last stale.
  std::int64_t run_with_bursts(std::int64_t duration_ns, std::int64_t burst_offset_ns) {
    constexpr std::int64_t kStepNs = 10 * kMillisecondNs;
    std::int64_t last_stale_ns = 0;
    for (std::int64_t time_ns = 0; time_ns < duration_ns; time_ns += kStepNs) {
      const bool is_burst =
          time_ns >= burst_offset_ns && (time_ns - burst_offset_ns) % kSecondNs < 100 * kMillisecondNs;
      cluster_.updates_per_second = is_burst ? 5 * kRate : kRate;
      cluster_.run_for(kStepNs);
      const Host& host = cluster_.get_host(kRemoteHost);
      const StreamState& state = host.get_stream_state();
      if (host.read_time_ns() - (state.origin_time_ns + state.clock_bound.offset_ns) > 100 * kMillisecondNs)
        last_stale_ns = time_ns + kStepNs;
    }
    return last_stale_ns;
  }
  void set_link_loss(double probability) {
    for (TimedCluster::Link& link : cluster_.site_links) link.loss_probability = probability;
  }
  void expect_recovery() {
    EXPECT_LT(run_with_bursts(700 * kMillisecondNs, 200 * kMillisecondNs), 500 * kMillisecondNs);
  }
  void expect_failover(std::uint32_t index) {
    const std::uint64_t snapshot_count = cluster_.get_count(kRemoteHost, Counter::kSnapshotsInstalled);
    cluster_.stall_host(index, 10 * kSecondNs);
    EXPECT_LT(run_with_bursts(700 * kMillisecondNs, 0), 500 * kMillisecondNs);
    EXPECT_EQ(cluster_.get_count(kRemoteHost, Counter::kSnapshotsInstalled), snapshot_count);
  }
  [[nodiscard]] std::uint32_t find_active_gateway() const {
    return kRemoteGateway +
           static_cast<std::uint32_t>(cluster_.get_count(kRemoteGateway + 1, Counter::kIsGatewayActive));
  }

  TimedCluster cluster_{make_options()};
};

TEST_F(SiteLink, HomeGatewayFailsOverInABurst) { expect_failover(1); }

TEST_F(SiteLink, RemoteGatewayFailsOverInABurst) { expect_failover(find_active_gateway()); }

TEST_F(SiteLink, RecoversFromACutThatTheRingsCover) {
  set_link_loss(1);
  run_with_bursts(kSecondNs, 900 * kMillisecondNs);
  set_link_loss(0);
  expect_recovery();
}

TEST_F(SiteLink, RecoversFromANarrowLink) {
  cluster_.site_links[0].bytes_per_second = 10e6;
  run_with_bursts(kSecondNs, 900 * kMillisecondNs);
  cluster_.site_links[0].bytes_per_second = 250e6;
  expect_recovery();
}

}  // namespace
}  // namespace furlong::simulation
