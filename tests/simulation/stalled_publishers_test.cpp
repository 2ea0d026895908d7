// Publishers on virtual machines whose hypervisor stalls them, with the design load and buffers scaled by 1/128.

#include <cmath>

#include "simulation/failover_fixture.hpp"

namespace furlong::simulation {
namespace {

template <std::int64_t MaxAgeMs, std::uint64_t RingSlots>
void use_cloud_settings(ClusterConfig& config) {
  config.transport = TransportKind::kUnicast;
  config.max_age_ns = MaxAgeMs * kMillisecondNs;
  config.takeover_timeout_ns = 25 * kMillisecondNs;
  for (HostConfig& host : config.hosts) host.ring_slots = RingSlots / 128;
}

template <std::int64_t MaxAgeMs, std::uint64_t RingSlots = 1U << 20U>
class StalledPublishersFixture : public FailoverFixture<use_cloud_settings<MaxAgeMs, RingSlots>, FaultKind::kUdpFeed> {
 protected:
  struct Measurement {
    std::uint64_t takeover_count = 0;
    double live_fraction = 0;  // Of the readers on plain hosts.
    bool has_blind_reader = false;
  };

  StalledPublishersFixture() { this->world_.network.impair({.end_ns = this->kNeverNs, .delay_ns = 750'000}); }

  // The shortest durations are the most frequent.
  std::int64_t draw_stall_ns() {
    return std::llround(10e6 * std::pow(30.0, static_cast<double>(random_.draw(0, 1000)) / 1000));
  }
  void stall_host(std::uint32_t host_index, std::int64_t duration_ns) {
    Host& host = *this->world_.hosts[host_index];
    for (Thread* const thread : {&host.writer_thread, &host.sender_thread, &host.server_thread})
      thread->paused_until_ns = this->world_.now_ns + duration_ns;
  }
  // The host runs for 80% of the time.
  void stall_at_random(std::uint32_t host_index) {
    const World& world = this->world_;
    if (world.now_ns >= world.hosts[host_index]->writer_thread.paused_until_ns && random_.draw(0, 1360) == 0)
      stall_host(host_index, draw_stall_ns());
  }
  void stall_periodically(std::uint32_t host_index, std::int64_t phase_ns = 0) {
    const std::int64_t remaining_ns = 10 * kMillisecondNs - (this->world_.now_ns + phase_ns) % (20 * kMillisecondNs);
    if (remaining_ns > 0) stall_host(host_index, remaining_ns);
  }
  // The delay builds up in each burst, to a maximum that is drawn for each line, and then ends.
  void delay_feed_in_bursts(std::uint32_t host_index) {
    const std::int64_t phase_ns = this->world_.now_ns % kSecondNs;
    if (phase_ns >= kBurstNs) max_delays_ns_[host_index] = random_.draw(0, 300 * kMillisecondNs);
    this->delay_feed(host_index, phase_ns < kBurstNs ? max_delays_ns_[host_index] * phase_ns / kBurstNs : 0);
  }

  // Calls inject_faults() before each step. The rate is 2M updates/s before the scaling, and 10M/s in a burst.
  template <typename InjectFaults>
  Measurement run_load(std::int64_t duration_ns, InjectFaults inject_faults) {
    World& world = this->world_;
    Measurement measurement;
    const std::uint64_t takeover_count = this->get_total(Counter::kTakeovers);
    double sample_count = 0;
    for (const std::int64_t end_ns = world.now_ns + duration_ns; world.now_ns < end_ns; world.step()) {
      world.burst_end_ns = end_ns;
      world.burst_size = world.now_ns % kSecondNs < kBurstNs ? 15 : 3;
      inject_faults();
      for (const auto& reader : this->get_plain_readers()) {
        ++sample_count;
        measurement.live_fraction += reader->get_status() == Status::kLive ? 1 : 0;
        measurement.has_blind_reader = measurement.has_blind_reader || reader->get_status() == Status::kBlind;
      }
    }
    measurement.takeover_count = this->get_total(Counter::kTakeovers) - takeover_count;
    measurement.live_fraction /= sample_count;
    return measurement;
  }

  // The first seconds show each publisher how late it is.
  template <typename InjectFaults>
  void expect_takeovers_without_a_gap(std::uint64_t max_takeover_count, InjectFaults inject_faults) {
    EXPECT_FALSE(run_load(4 * kSecondNs, inject_faults).has_blind_reader);
    const Measurement measurement = run_load(8 * kSecondNs, inject_faults);
    EXPECT_LE(measurement.takeover_count, max_takeover_count) << this->world_.log;
    EXPECT_FALSE(measurement.has_blind_reader);
    EXPECT_EQ(this->count_gaps(), 0U) << this->world_.log;
  }

  static constexpr std::int64_t kBurstNs = 100 * kMillisecondNs;

  Random random_{2};
  std::array<std::int64_t, 2> max_delays_ns_{};
};

using StalledPublishers = StalledPublishersFixture<100>;

// With the default ring, a stall of 200 ms leaves a backlog that a standby must publish at once.
using StalledPublishersWithLargeRings = StalledPublishersFixture<100, 1U << 22U>;

TEST_F(StalledPublishersWithLargeRings, EqualStallsRarelyCauseATakeover) {
  expect_takeovers_without_a_gap(1, [&] {
    for (const std::uint32_t host_index : {kPrimary, kStandby}) stall_at_random(host_index);
  });
}

TEST_F(StalledPublishersWithLargeRings, RestartedStandbyToleratesTheStallsOfTheActivePublisher) {
  // Each publisher stalls for 60 ms once a second.
  const auto stall_in_turns = [&] {
    const std::int64_t phase_ns = world_.now_ns % kSecondNs;
    if (phase_ns / kMillisecondNs % 500 == 150)
      stall_host(phase_ns < 500 * kMillisecondNs ? kPrimary : kStandby, 60 * kMillisecondNs);
  };
  run_load(5 * kSecondNs, stall_in_turns);
  Host& standby = *world_.hosts[1 - world_.truth.epoch_hosts.rbegin()->second];
  const std::size_t epoch_count = world_.truth.epoch_hosts.size();
  standby.crash_writer(world_.now_ns + 20 * kMillisecondNs);
  standby.wipe_segment();
  run_load(3 * kSecondNs, stall_in_turns);
  EXPECT_TRUE(standby.get_publisher()->is_ready());
  EXPECT_EQ(world_.truth.epoch_hosts.size(), epoch_count) << world_.log;
}

class CrashInABurst : public StalledPublishersWithLargeRings {
 protected:
  // Returns the time from the crash to the takeover of a standby that tolerates 200 ms outside a burst.
  std::int64_t measure_takeover_ns(bool does_standby_lack_updates) {
    run_load(4 * kSecondNs - world_.now_ns % kSecondNs, [&] {
      if (world_.now_ns % kSecondNs / kMillisecondNs == 500) stall_host(kStandby, 100 * kMillisecondNs);
    });
    EXPECT_TRUE(world_.hosts[kPrimary]->get_publisher()->is_active());
    if (does_standby_lack_updates) {
      for (const Port port : {Port::kLive, Port::kRelay})
        world_.network.impair({kNeverNs, Impairment::kAll, 1U << kStandby, 1U << static_cast<unsigned>(port), 100});
    }
    run_load(3 * kMillisecondNs, [] {});
    world_.hosts[kPrimary]->crash_writer(kNeverNs);
    world_.hosts[kPrimary]->crash_server(kNeverNs);
    const std::int64_t crash_ns = world_.now_ns;
    std::int64_t standby_ns = crash_ns;
    run_load(450 * kMillisecondNs, [&] {
      if (!world_.hosts[kStandby]->get_publisher()->is_active()) standby_ns = world_.now_ns;
    });
    EXPECT_TRUE(are_plain_readers_live(world_.hosts[kStandby]->get_active_epoch()));
    EXPECT_EQ(count_gaps(), 0U);
    return standby_ns - crash_ns;
  }
};

TEST_F(CrashInABurst, EndsTheToleranceBeforeTheBacklogIsAsOldAsMaxAge) {
  EXPECT_LT(measure_takeover_ns(false), 80 * kMillisecondNs);
}

TEST_F(CrashInABurst, EndsItAlsoIfTheStandbyLacksTheLastUpdates) {
  EXPECT_LT(measure_takeover_ns(true), 80 * kMillisecondNs);
}

TEST_F(StalledPublishers, EqualPeriodicStallsCauseNoTakeover) {
  expect_takeovers_without_a_gap(0, [&] {
    stall_periodically(kPrimary);
    stall_periodically(kStandby, 10 * kMillisecondNs);
  });
}

TEST_F(StalledPublishers, EqualFeedDelaysCauseNoTakeover) {
  expect_takeovers_without_a_gap(0, [&] {
    for (const std::uint32_t host_index : {kPrimary, kStandby}) delay_feed_in_bursts(host_index);
  });
}

TEST_F(StalledPublishers, StallsAndFeedDelaysInBurstsCostNoUpdate) {
  expect_takeovers_without_a_gap(5, [&] {
    for (const std::uint32_t host_index : {kPrimary, kStandby}) {
      stall_at_random(host_index);
      delay_feed_in_bursts(host_index);
    }
  });
}

// Its own sending competes with its receiving.
TEST_F(StalledPublishers, FeedDelayThatFollowsTheActiveRoleCausesNoTakeover) {
  const Measurement measurement = run_load(4 * kSecondNs, [&] {
    const std::int64_t phase_ns = world_.now_ns % kSecondNs;
    for (const std::uint32_t host_index : {kPrimary, kStandby}) {
      const bool is_late = world_.hosts[host_index]->get_publisher()->is_active() && phase_ns < 2 * kBurstNs;
      delay_feed(host_index, is_late ? std::min(phase_ns, 60 * kMillisecondNs) : 0);
    }
  });
  EXPECT_EQ(measurement.takeover_count, 0U);
}

// The stalled publisher returns with unsent updates, and replaces its successor before slow hosts have entered that.
TEST_F(StalledPublishers, TakeoversInQuickSuccessionCostNoUpdate) {
  world_.network.impair({.end_ns = kNeverNs,
                         .destination_mask = 0xF000,
                         .delay_ns = 8 * kMillisecondNs,
                         .jitter_ns = 4 * kMillisecondNs});
  world_.network.impair({.end_ns = kNeverNs, .loss_percent = 1});
  std::int64_t next_stall_ns = 0;
  const Measurement measurement = run_load(3 * kSecondNs, [&] {
    if (world_.now_ns < next_stall_ns) return;
    const std::uint32_t host_index = world_.truth.epoch_hosts.rbegin()->second;
    const std::int64_t duration_ns = random_.draw(5, 60) * kMillisecondNs;
    if (world_.hosts[host_index]->get_publisher()->is_active()) request_handover(host_index);
    world_.schedule(world_.now_ns + random_.draw(0, 2 * kMillisecondNs),
                    [=, this] { stall_host(host_index, duration_ns); });
    stall_host(kFirstPlainHost + random_.draw_index(kHostCount - kFirstPlainHost),
               random_.draw(5, 60) * kMillisecondNs);
    next_stall_ns = world_.now_ns + duration_ns + random_.draw(3, 20) * kMillisecondNs;
  });
  EXPECT_GT(measurement.takeover_count, 20U);
  EXPECT_FALSE(measurement.has_blind_reader);
  EXPECT_EQ(count_gaps(), 0U) << world_.log;
}

TEST_F(StalledPublishers, CrashIsDetectedInTimeAndCostsNoUpdate) {
  run_load(5500 * kMillisecondNs, [&] {
    for (const std::uint32_t host_index : {kPrimary, kStandby}) stall_at_random(host_index);
  });
  run_load(400 * kMillisecondNs, [] {});
  const auto [epoch, host_index] = *world_.truth.epoch_hosts.rbegin();
  world_.hosts[host_index]->crash_writer(kNeverNs);
  world_.hosts[host_index]->crash_server(kNeverNs);
  run_load(450 * kMillisecondNs, [] {});
  EXPECT_TRUE(are_plain_readers_live(get_successor(epoch)));
  EXPECT_EQ(count_gaps(), 0U);
}

TEST_F(StalledPublishers, HalfStalledPublisherIsReplacedAlthoughReadersAreLive) {
  EXPECT_EQ(run_load(3 * kSecondNs, [&] { stall_periodically(kPrimary); }).takeover_count, 1U);
  EXPECT_EQ(count_gaps(), 0U);
}

using StalledPublishersWithShortMaxAge = StalledPublishersFixture<8>;

TEST_F(StalledPublishersWithShortMaxAge, HalfStalledPublisherIsReplacedByAHealthyStandby) {
  const auto stall_primary = [&] { stall_periodically(kPrimary); };
  EXPECT_EQ(run_load(kSecondNs, stall_primary).takeover_count, 1U);
  const Measurement measurement = run_load(3 * kSecondNs, stall_primary);
  EXPECT_EQ(measurement.takeover_count, 0U);
  EXPECT_GT(measurement.live_fraction, 0.99);
  EXPECT_EQ(count_gaps(), 0U);
}

}  // namespace
}  // namespace furlong::simulation
