#include <gtest/gtest.h>

#include "simulation/timed_cluster.hpp"
#include "support/expected_failure.hpp"

namespace furlong::simulation {
namespace {

// Pauses a random thread for 1 to 10 ms in each interval. Returns the mean live fraction of each interval's worst host.
double run_with_stalls(TimedCluster& cluster, std::int64_t interval_ns, int interval_count, Random& random) {
  double live_sum = 0;
  for (int index = 0; index < interval_count; ++index) {
    Host& host = cluster.get_host(static_cast<std::uint32_t>(random.draw(0, std::ssize(cluster.links) - 1)));
    const std::array threads{&host.writer_thread, &host.sender_thread, &host.server_thread};
    threads[random.draw(0, 2)]->paused_until_ns = cluster.get_time_ns() + random.draw(1, 10) * kMillisecondNs;
    live_sum += cluster.run_for(interval_ns).live_fraction;
  }
  return live_sum / interval_count;
}

TEST(RecoveryUnderStalls, KeepsHostsLiveAtTwentyPercentLoss) {
  for (int seed = 1; seed <= 3; ++seed) {
    TimedCluster cluster({.instrument_count = 40'000, .ring_slots = 1U << 20U, .step_ns = 10 * kMicrosecondNs});
    Random random(seed);
    cluster.set_loss_probability(0.2);
    EXPECT_GT(run_with_stalls(cluster, 100 * kMillisecondNs, 10, random), 0.8) << "seed=" << seed;
  }
}

// A thread is paused every 0.5 ms, so that each repair waits for several of them.
TEST(RecoveryUnderStalls, KeepsHostsAsLiveAtTwentyPercentLossAsWithoutOnAnOverloadedMachine) {
  const auto measure_live_fraction = [](double loss_probability) {
    TimedCluster cluster({.ring_slots = 1U << 18U, .step_ns = 100 * kMicrosecondNs, .max_age_ns = 10 * kMillisecondNs});
    Random random(1);
    cluster.set_loss_probability(loss_probability);
    return run_with_stalls(cluster, 500 * kMicrosecondNs, 1000, random);
  };
  const double lossless_fraction = measure_live_fraction(0);
  const double lossy_fraction = measure_live_fraction(0.2);
  test_support::expect_failure("heavy-loss-collapse", [&] { EXPECT_GT(lossy_fraction, 0.9 * lossless_fraction); });
}

TEST(RecoveryUnderStalls, KeepsRedundantCopiesAfterAPassingDelayOfOneHost) {
  TimedCluster cluster({});
  cluster.set_loss_probability(0.2);
  cluster.run_for(150 * kMillisecondNs);
  ASSERT_EQ(cluster.get_count(0, Counter::kRedundantCopies), 2U);
  cluster.links.back().extra_delay_ns = kMillisecondNs;
  cluster.run_for(40 * kMillisecondNs);
  cluster.links.back().extra_delay_ns = 0;
  cluster.run_for(200 * kMillisecondNs);
  EXPECT_NE(cluster.get_count(0, Counter::kRedundantCopies), 0U);
}

TEST(RecoveryUnderStalls, KeepsRedundantCopiesAfterAnOutageOfOneHost) {
  TimedCluster cluster({.step_ns = 10 * kMicrosecondNs});
  cluster.set_loss_probability(0.2);
  cluster.run_for(150 * kMillisecondNs);
  for (int outage = 0; outage < 5; ++outage) {
    cluster.links.back().loss_probability = 1;
    cluster.run_for(20 * kMillisecondNs);
    cluster.links.back().loss_probability = 0.2;
    cluster.run_for(23 * kMillisecondNs);
    ASSERT_EQ(cluster.get_count(0, Counter::kRedundantCopies), 2U) << "outage=" << outage;
  }
}

// A send then has too many updates to be repeated, and the loss rises although the copies are on.
TEST(RecoveryUnderStalls, KeepsRedundantCopiesAfterABurstThatLeftNoRoomForThem) {
  TimedCluster cluster({.ring_slots = 1U << 18U, .step_ns = 100 * kMicrosecondNs});
  cluster.set_loss_probability(0.2);
  cluster.run_for(100 * kMillisecondNs);
  ASSERT_NE(cluster.get_count(0, Counter::kRedundantCopies), 0U);
  cluster.updates_per_second = 10'000'000;
  cluster.run_for(100 * kMillisecondNs);
  cluster.updates_per_second = 2'000'000;
  cluster.run_for(100 * kMillisecondNs);
  EXPECT_NE(cluster.get_count(0, Counter::kRedundantCopies), 0U);
}

TEST(RecoveryUnderStalls, TakesNoBacklogOfTheSenderForAQueue) {
  TimedCluster cluster({.step_ns = 20 * kMicrosecondNs});
  cluster.set_loss_probability(0.2);
  cluster.run_for(60 * kMillisecondNs);
  ASSERT_EQ(cluster.get_count(0, Counter::kRedundantCopies), 2U);
  for (int index = 0; index < 100; ++index) {
    cluster.get_host(0).sender_thread.paused_until_ns = cluster.get_time_ns() + 2 * kMillisecondNs;
    cluster.run_for(2 * kMillisecondNs + 20 * kMicrosecondNs);
  }
  EXPECT_NE(cluster.get_count(0, Counter::kRedundantCopies), 0U);
}

// The sender's backlog arrives with many holes, as data behind a full queue does.
TEST(RecoveryUnderStalls, TakesNoBacklogOfTheSenderForAnOverrunLink) {
  TimedCluster cluster({.ring_slots = 1U << 19U, .updates_per_second = 10'000'000, .step_ns = 100 * kMicrosecondNs});
  cluster.set_loss_probability(0.2);
  for (int index = 0; index < 8; ++index) {
    cluster.get_host(0).sender_thread.paused_until_ns = cluster.get_time_ns() + 12 * kMillisecondNs;
    cluster.run_for(25 * kMillisecondNs);
  }
  EXPECT_EQ(cluster.get_total(Counter::kRecoveryOverruns), 0U);
}

TEST(RecoveryUnderStalls, ReturnsToARootThatWasPreempted) {
  // A rotation's parity would hide the loss.
  const auto send_directly = [](ClusterConfig& config) {
    for (HostConfig& host : config.hosts) host.is_forwarding_allowed = false;
  };
  TimedCluster cluster({.ring_slots = 1U << 18U,
                        .step_ns = 20 * kMicrosecondNs,
                        .transport = TransportKind::kUnicast,
                        .adjust_config = send_directly});
  cluster.set_loss_probability(0.1);
  cluster.get_host(0).server_thread.paused_until_ns = cluster.get_time_ns() + 15 * kMillisecondNs;
  cluster.run_for(40 * kMillisecondNs);
  ASSERT_NE(cluster.get_total(Counter::kServerFailovers), 0U);
  EXPECT_GT(cluster.run_for(100 * kMillisecondNs).live_fraction, 0.9);
}

TEST(RecoveryUnderStalls, RepairsTheBacklogOfAPreemptedSenderAtMostTwice) {
  TimedCluster cluster({.host_count = 20, .ring_slots = 1U << 18U, .step_ns = 50 * kMicrosecondNs});
  const std::uint64_t initial_size = cluster.get_recovery_size();
  constexpr std::uint64_t kStallCount = 5;
  for (std::uint64_t stall = 0; stall < kStallCount; ++stall) {
    cluster.get_host(0).sender_thread.paused_until_ns = cluster.get_time_ns() + 30 * kMillisecondNs;
    cluster.run_for(67 * kMillisecondNs);
  }
  EXPECT_LT(cluster.get_recovery_size() - initial_size, 2 * kStallCount * 60'000 * TimedCluster::kUpdateSize);
}

TEST(RecoveryUnderStalls, RequestsNoBacklogOfAPreemptedSender) {
  TimedCluster cluster({.host_count = 12,
                        .ring_slots = 1U << 18U,
                        .step_ns = 100 * kMicrosecondNs,
                        .adjust_config = [](ClusterConfig& config) {
                          for (HostConfig& host : config.hosts) host.is_recovery = host.is_publisher;
                        }});
  const std::uint64_t initial_size = cluster.get_recovery_size();
  constexpr std::uint64_t kStallCount = 4;
  for (std::uint64_t stall = 0; stall < kStallCount; ++stall) {
    cluster.get_host(0).sender_thread.paused_until_ns = cluster.get_time_ns() + 45 * kMillisecondNs;
    cluster.run_for(67 * kMillisecondNs);
  }
  EXPECT_EQ(cluster.get_recovery_size(), initial_size);
}

TEST(RecoveryUnderStalls, RepairsASharedOutageAtMostThreeTimes) {
  TimedCluster cluster({.host_count = 60, .ring_slots = 1U << 17U, .step_ns = 50 * kMicrosecondNs});
  Random random(1);
  const std::uint64_t initial_size = cluster.get_recovery_size();
  constexpr std::uint64_t kOutageCount = 4;
  for (std::uint64_t outage = 0; outage < kOutageCount; ++outage) {
    cluster.updates_per_second = 10'000'000;
    cluster.set_loss_probability(1);
    cluster.run_for(2 * kMillisecondNs);
    cluster.set_loss_probability(0);
    cluster.updates_per_second = 500'000;
    for (std::uint32_t index = 0; index < TimedCluster::kFirstPlainHost; ++index)
      cluster.get_host(index).server_thread.paused_until_ns =
          cluster.get_time_ns() + random.draw(0, 30) * kMillisecondNs;
    run_with_stalls(cluster, 100 * kMicrosecondNs, 600, random);
  }
  EXPECT_LT(cluster.get_recovery_size() - initial_size, 3 * kOutageCount * 20'000 * TimedCluster::kUpdateSize);
}

}  // namespace
}  // namespace furlong::simulation
