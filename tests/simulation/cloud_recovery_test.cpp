// Recovery on virtual machines without multicast: narrow links in both directions, a round trip of 2 ms and stalls.

#include <gtest/gtest.h>

#include "simulation/timed_cluster.hpp"

namespace furlong::simulation {
namespace {

// The design load with a quarter of the updates, and rings and windows that last as long as the default ones. An
// update has twice the bytes of a real one, so the links have half of 400 MB/s out and 250 MB/s in.
class CloudRecovery : public testing::Test {
 protected:
  static constexpr std::uint32_t kHostCount = 16;
  static constexpr std::int64_t kMeanRate = 500'000;
  static constexpr std::int64_t kBurstRate = 2'500'000;

  CloudRecovery() {
    for (TimedCluster::Link& link : cluster.links) {
      link.bytes_per_second = 125e6;
      link.max_queue_delay_ns = 20 * kMillisecondNs;
    }
    for (TimedCluster::Uplink& uplink : cluster.uplinks)
      uplink = {.bytes_per_second = 200e6, .max_queue_delay_ns = 20 * kMillisecondNs};
    run_at(kMeanRate, 50);
    initial_snapshot_count_ = cluster.get_total(Counter::kSnapshotsInstalled);
  }

  TimedCluster::Measurement run_at(std::int64_t updates_per_second, std::int64_t duration_ms) {
    cluster.updates_per_second = updates_per_second;
    return cluster.run_for(duration_ms * kMillisecondNs);
  }
  // Every host misses the live data of duration_ms in a burst.
  void lose_burst(std::int64_t duration_ms) {
    cluster.uplinks[0].max_queue_delay_ns = -kSecondNs;
    run_at(kBurstRate, duration_ms);
    cluster.uplinks[0].max_queue_delay_ns = 20 * kMillisecondNs;
  }
  [[nodiscard]] std::uint64_t count_snapshots() const {
    return cluster.get_total(Counter::kSnapshotsInstalled) - initial_snapshot_count_;
  }
  [[nodiscard]] std::uint64_t get_publisher_repair_size() const {
    return cluster.get_count(0, Counter::kRepairUnicastBytes);
  }
  // Over the size of the updates that the hosts missed.
  [[nodiscard]] double get_amplification() const {
    return static_cast<double>(cluster.get_total(Counter::kRepairUnicastBytes)) /
           static_cast<double>(cluster.get_total(Counter::kUpdatesMissed) * TimedCluster::kUpdateSize);
  }

  TimedCluster cluster{{.host_count = kHostCount,
                        .instrument_count = 10'000,
                        .ring_slots = 1U << 18U,
                        .updates_per_second = kMeanRate,
                        .step_ns = 250 * kMicrosecondNs,
                        .one_way_delay_ns = 750 * kMicrosecondNs,
                        .max_age_ns = 100 * kMillisecondNs,
                        .transport = TransportKind::kUnicast,
                        .adjust_config = [](ClusterConfig& config) {
                          config.mtu = 9000;
                          config.retained_feed_updates = 1U << 19U;
                          for (HostConfig& host : config.hosts) host.ring_slots *= host.is_recovery ? 2 : 1;
                        }}};

 private:
  std::uint64_t initial_snapshot_count_ = 0;
};

TEST_F(CloudRecovery, StalledHostsCatchUpByRepairsThatSpareThePublisher) {
  for (std::uint32_t index = 1; index < kHostCount; index += 4) cluster.stall_host(index, 300 * kMillisecondNs);
  run_at(kMeanRate, 200);
  run_at(kBurstRate, 100);
  EXPECT_LT(run_at(kMeanRate, 400).last_stale_ns, 200 * kMillisecondNs);
  EXPECT_EQ(count_snapshots(), 0U);
  EXPECT_LT(get_amplification(), 1.3);
  EXPECT_LT(get_publisher_repair_size(), cluster.get_total(Counter::kRepairUnicastBytes) / 10);
}

TEST_F(CloudRecovery, RepairsABurstThatAllHostsLostWithoutASnapshot) {
  lose_burst(70);
  EXPECT_LT(run_at(kMeanRate, 500).last_stale_ns, 200 * kMillisecondNs);
  EXPECT_EQ(count_snapshots(), 0U);
  EXPECT_LT(get_amplification(), 1.3);
  EXPECT_LT(get_publisher_repair_size(), 4 * 175'000 * TimedCluster::kUpdateSize);
}

TEST_F(CloudRecovery, RepairsASharedLossWhileTheRecoveryHostsAreStalled) {
  for (const std::uint32_t index : {1, 2}) cluster.stall_host(index, 300 * kMillisecondNs);
  lose_burst(20);
  run_at(kMeanRate, 150);
  std::uint64_t min_sequence = kMaxSequence;
  for (std::uint32_t index = TimedCluster::kFirstPlainHost; index < kHostCount; ++index)
    min_sequence = std::min(min_sequence, cluster.get_count(index, Counter::kSequence));
  EXPECT_LT(cluster.get_host(0).get_stream_state().next_sequence - min_sequence, 5000U);
  EXPECT_LT(get_publisher_repair_size(), 4 * 50'000 * TimedCluster::kUpdateSize);
}

TEST_F(CloudRecovery, RepairsASharedLossOnceAfterThePublishersServerWasStalled) {
  cluster.get_host(0).server_thread.paused_until_ns = cluster.get_time_ns() + 250 * kMillisecondNs;
  lose_burst(20);
  EXPECT_LT(run_at(kMeanRate, 500).last_stale_ns, 380 * kMillisecondNs);
  EXPECT_EQ(count_snapshots(), 0U);
  EXPECT_LT(get_amplification(), 1.5);
  EXPECT_LT(get_publisher_repair_size(), 12 * 50'000 * TimedCluster::kUpdateSize);
}

TEST_F(CloudRecovery, RequestsNothingThatStalledForwardersDeliverLater) {
  for (int round = 0; round < 3; ++round) {
    for (std::uint32_t index = 1; index < kHostCount; ++index)
      cluster.get_host(index).sender_thread.paused_until_ns = cluster.get_time_ns() + 45 * kMillisecondNs;
    run_at(kMeanRate, 110);
  }
  EXPECT_EQ(cluster.get_total(Counter::kRepairUnicastBytes), 0U);
}

TEST_F(CloudRecovery, SendsTheBacklogOfAStalledPublisherWithoutLoss) {
  for (TimedCluster::Link& link : cluster.links) link.max_queue_delay_ns = 30 * kMillisecondNs;  // Above the window.
  Host& host = cluster.get_host(0);
  host.sender_thread.paused_until_ns = host.server_thread.paused_until_ns = cluster.get_time_ns() + 70 * kMillisecondNs;
  EXPECT_LT(run_at(kBurstRate, 300).p999_age_ns, 80 * kMillisecondNs);
  // During the silence, each host has asked for the head of the stream. The backlog has 175,000 updates.
  EXPECT_LT(cluster.get_total(Counter::kRepairUnicastBytes), kHostCount * 20'000 * TimedCluster::kUpdateSize);
}

TEST_F(CloudRecovery, SendsABurstAboveTheHostsInputWithoutLoss) {
  run_at(2 * kBurstRate, 180);
  EXPECT_EQ(run_at(kMeanRate, 200).live_fraction, 1);
  EXPECT_EQ(cluster.get_total(Counter::kUpdatesMissed), 0U);
}

TEST_F(CloudRecovery, MajorityOfStalledHostsDoesNotSlowABurst) {
  constexpr std::uint32_t kFirstStalledHost = 7;
  for (std::uint32_t index = kFirstStalledHost; index < kHostCount; ++index) cluster.stall_host(index, kSecondNs);
  run_at(kMeanRate, 600);
  run_at(kBurstRate, 200);
  const std::uint64_t next_sequence = cluster.get_host(0).get_stream_state().next_sequence;
  for (std::uint32_t index = 1; index < kFirstStalledHost; ++index)
    EXPECT_LT(next_sequence - cluster.get_count(index, Counter::kSequence), kBurstRate / 100) << index;
}

// Each host is stalled for 15% of the time, for 10 to 300 ms at once.
TEST_F(CloudRecovery, RandomStallsCostNoSnapshot) {
  Random random(1);
  for (std::int64_t time_ms = 0; time_ms < 1200; time_ms += 10) {
    for (std::uint32_t index = 1; index < kHostCount; ++index) {
      if (random.draw(0, 59) == 0 && cluster.get_host(index).writer_thread.paused_until_ns < cluster.get_time_ns())
        cluster.stall_host(index, 300 * kMillisecondNs >> random.draw(0, 5));
    }
    run_at(time_ms % 1000 < 100 ? kBurstRate : kMeanRate, 10);
  }
  EXPECT_LT(run_at(kMeanRate, 500).last_stale_ns, 450 * kMillisecondNs);
  EXPECT_EQ(count_snapshots(), 0U);
}

TEST_F(CloudRecovery, OverloadCostsEachHostOneSnapshot) {
  run_at(3 * kBurstRate, 250);
  EXPECT_LT(run_at(kMeanRate, 900).last_stale_ns, 600 * kMillisecondNs);
  EXPECT_LE(count_snapshots(), kHostCount - 1);
}

}  // namespace
}  // namespace furlong::simulation
