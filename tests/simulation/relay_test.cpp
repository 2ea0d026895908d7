#include <gtest/gtest.h>

#include <set>

#include "simulation/cluster_fixture.hpp"

namespace furlong::simulation {
namespace {

class RotationFixture : public ClusterFixture {
 protected:
  static constexpr std::uint32_t kFaultyHost = 7;
  static constexpr std::size_t kMemberCount = kHostCount - 2;

  static ClusterConfig make_unicast_config() {
    ClusterConfig config = make_config();
    config.transport = TransportKind::kUnicast;
    return config;
  }

  RotationFixture() : ClusterFixture(make_unicast_config()) {}

  void start_burst(std::int64_t duration_ns) {
    world_.burst_size = 300;  // Several datagrams in each step.
    world_.burst_end_ns = world_.now_ns + duration_ns;
  }

  // The hosts that forward data during the next 100 ms.
  std::set<std::uint32_t> find_forwarding_hosts() {
    std::array<std::uint64_t, kHostCount> sizes{};
    for (std::uint32_t index = 0; index < kHostCount; ++index)
      sizes[index] = get_count(index, Counter::kRelayBytesSent);
    world_.run_for(100 * kMillisecondNs);
    std::set<std::uint32_t> indexes;
    for (std::uint32_t index = 0; index < kHostCount; ++index) {
      if (get_count(index, Counter::kRelayBytesSent) != sizes[index]) indexes.insert(index);
    }
    return indexes;
  }

  [[nodiscard]] std::uint64_t count_updates_missed_by_others() const {
    return get_total(Counter::kUpdatesMissed) - get_count(kFaultyHost, Counter::kUpdatesMissed);
  }

  // Returns in how many steps a host other than kFaultyHost was not live.
  int count_stale_steps(int step_count) {
    int stale_count = 0;
    for (int step = 0; step < step_count; ++step) {
      world_.step();
      bool is_live = true;
      for (std::uint32_t index = kFirstPlainHost; index < kHostCount; ++index)
        is_live = is_live && (index == kFaultyHost || get_status(index) == Status::kLive);
      stale_count += is_live ? 0 : 1;
    }
    return stale_count;
  }
};

TEST_F(RotationFixture, NoHostSendsMoreThanTwiceTheStream) {
  std::array<std::uint64_t, kHostCount> sizes{};
  const auto get_sent_size = [&](std::uint32_t index) {
    return get_count(index, Counter::kLiveBytesSent) + get_count(index, Counter::kRelayBytesSent);
  };
  for (std::uint32_t index = 0; index < kHostCount; ++index) sizes[index] = get_sent_size(index);
  const std::uint64_t encoded_size = get_count(kPrimary, Counter::kLiveBytesEncoded);
  start_burst(100 * kMillisecondNs);
  EXPECT_EQ(find_forwarding_hosts().size(), kMemberCount);
  const auto stream_size = static_cast<double>(get_count(kPrimary, Counter::kLiveBytesEncoded) - encoded_size);
  for (std::uint32_t index = 0; index < kHostCount; ++index) {
    // A forwarder has one destination more than there are other members: the standby.
    const double max_ratio = index == kPrimary ? 2.2 : index == kStandby ? 0 : 2.2 * kMemberCount / (kMemberCount - 1);
    EXPECT_LE(static_cast<double>(get_sent_size(index) - sizes[index]), max_ratio * stream_size) << index;
  }
  EXPECT_EQ(get_total(Counter::kUpdatesMissed), 0);
}

struct ForwarderFault {
  std::string name;
  std::function<void(World&, std::uint32_t, std::int64_t)> apply;  // With a host's index and the end.
};

auto impair_output(Impairment impairment) {
  return [impairment](World& world, std::uint32_t host_index, std::int64_t end_ns) mutable {
    impairment.end_ns = end_ns;
    impairment.source_mask = 1U << host_index;
    impairment.destination_mask = ~0b11U;  // The publishers see no fault on their own paths.
    impairment.port_mask = 1U << static_cast<unsigned>(Port::kLive);
    world.network.impair(impairment);
  };
}

class FaultyForwarder : public RotationFixture, public testing::WithParamInterface<ForwarderFault> {};

TEST_P(FaultyForwarder, CostsOthersNoUpdateAndLeavesUntilItRecovers) {
  start_burst(50 * kMillisecondNs);
  world_.run_for(10 * kMillisecondNs);
  GetParam().apply(world_, kFaultyHost, world_.now_ns + 400 * kMillisecondNs);
  EXPECT_EQ(count_stale_steps(800), 0);
  const std::set<std::uint32_t> indexes = find_forwarding_hosts();
  EXPECT_FALSE(indexes.contains(kFaultyHost));
  EXPECT_EQ(indexes.size(), kMemberCount - 1);
  EXPECT_EQ(get_count(kPrimary, Counter::kFailedRelayAddress), world_.config.hosts[kFaultyHost].address);
  world_.run_for(1100 * kMillisecondNs);
  EXPECT_EQ(find_forwarding_hosts().size(), kMemberCount);
  EXPECT_EQ(count_updates_missed_by_others(), 0);
  EXPECT_EQ(world_.find_settled_epoch(), first_epoch_);
}

INSTANTIATE_TEST_SUITE_P(Rotation, FaultyForwarder,
                         testing::Values(ForwarderFault{"Dead",
                                                        [](World& world, std::uint32_t index, std::int64_t end_ns) {
                                                          world.hosts[index]->crash_writer(end_ns);
                                                        }},
                                         ForwarderFault{"Paused",
                                                        [](World& world, std::uint32_t index, std::int64_t end_ns) {
                                                          world.hosts[index]->sender_thread.paused_until_ns = end_ns;
                                                        }},
                                         ForwarderFault{"Slow", impair_output({.delay_ns = 10 * kMillisecondNs})},
                                         ForwarderFault{"Lossy", impair_output({.loss_percent = 50})}),
                         [](const auto& parameter) { return parameter.param.name; });

TEST_F(RotationFixture, LossyForwarderInAQuietMarketMakesNobodyStale) {
  world_.quiet_market_end_ns = 10 * kSecondNs;
  impair_output({.loss_percent = 80})(world_, kFaultyHost, 10 * kSecondNs);
  EXPECT_EQ(count_stale_steps(4000), 0);
}

TEST_F(RotationFixture, QuietMarketSendsEachHostTwoDatagramsForEachEighthOfMaxAge) {
  world_.config.max_age_ns = 40 * kMillisecondNs;
  world_.quiet_market_end_ns = 10 * kSecondNs;
  world_.run_for(50 * kMillisecondNs);
  int packet_count = 0;
  world_.network.on_delivery = [&](const Packet& packet) {
    packet_count += packet.port == Port::kLive && packet.host_index == kFirstPlainHost ? 1 : 0;
  };
  world_.run_for(kSecondNs);
  EXPECT_GT(packet_count, 2 * 150);
  EXPECT_LT(packet_count, 2 * 220);
}

TEST_F(RotationFixture, HostsThatCannotReachEachOtherGetDirectSends) {
  constexpr std::uint32_t kOtherHosts = ~0b11U;
  world_.network.impair({world_.now_ns + kSecondNs, kOtherHosts, kOtherHosts, kLivePortMask, 100});
  world_.run_for(400 * kMillisecondNs);
  EXPECT_EQ(get_count(kPrimary, Counter::kForwardingHosts), 0);
  EXPECT_EQ(count_stale_steps(2000), 0);
  world_.run_for(kSecondNs);
  EXPECT_EQ(find_forwarding_hosts().size(), kMemberCount);
}

TEST_F(RotationFixture, SlownessOfAllHostsKeepsTheLoadSpread) {
  world_.network.impair(
      {.end_ns = 9 * kSecondNs, .source_mask = ~0b11U, .port_mask = kLivePortMask, .delay_ns = 10 * kMillisecondNs});
  for (int step = 0; step < 4000; ++step) {
    world_.step();
    ASSERT_GE(get_count(kPrimary, Counter::kForwardingHosts), kMemberCount / 2);
  }
}

TEST_F(RotationFixture, AllHostsForwardAgainAfterAPauseOfTheSender) {
  world_.config.takeover_timeout_ns = kSecondNs;
  world_.hosts[kPrimary]->sender_thread.paused_until_ns = world_.now_ns + 330 * kMillisecondNs;
  world_.run_for(600 * kMillisecondNs);
  EXPECT_EQ(find_forwarding_hosts().size(), kMemberCount);
  EXPECT_EQ(world_.find_settled_epoch(), first_epoch_);
}

TEST_F(RotationFixture, OneFragmentOfAHigherEpochDoesNotCutAHostOff) {
  FragmentHeader header{.layout = {2, 2, 2, 2, 1}, .forwarder_address = world_.config.hosts.back().address};
  header.header.epoch = {first_epoch_.counter + 5, 1};
  const auto counters = std::make_unique<Counters>();
  const auto bytes = std::make_shared<std::vector<std::byte>>(sizeof(header) + 1);
  write_fragment({world_.config, kStandby, *world_.hosts[kStandby]->sender_thread.transport, *counters, 1}, header,
                 std::array<std::byte, 1>{}, *bytes);
  world_.hosts[kFaultyHost]->deliver(
      {.port = Port::kLive,
       .source = world_.config.get_endpoint(world_.config.hosts.back().address, Port::kRelay),
       .bytes = bytes,
       .datagram_size = bytes->size()});
  EXPECT_LT(wait_until_settled(header.header.epoch), 500 * kMillisecondNs);
}

TEST_F(RotationFixture, StandbyTakesOverWithADeadForwarder) {
  world_.hosts[kFaultyHost]->crash_writer(world_.now_ns + 200 * kMillisecondNs);
  start_burst(10 * kMillisecondNs);
  world_.run_for(5 * kMillisecondNs);
  world_.hosts[kPrimary]->crash_writer(world_.now_ns + 200 * kMillisecondNs);
  EXPECT_LT(wait_until_settled(get_successor(first_epoch_)), 500 * kMillisecondNs);
  EXPECT_GT(get_count(kStandby, Counter::kForwardingHosts), 0);
}

// The new publisher's recovery server answers a probe in less time than the first batch takes for its two hops.
TEST_F(RotationFixture, TakeoverAfterALongSilenceCausesNoRepairOfItsBacklog) {
  world_.config.takeover_timeout_ns = 100 * kMillisecondNs;
  world_.network.impair(
      {.end_ns = 9 * kSecondNs, .source_mask = ~0b11U, .port_mask = kLivePortMask, .delay_ns = 600 * kMicrosecondNs});
  world_.run_for(100 * kMillisecondNs);
  world_.hosts[kPrimary]->crash_writer(world_.now_ns + 200 * kMillisecondNs);
  world_.run_for(80 * kMillisecondNs);
  // The primary does miss what is published until its restart.
  const auto count_missed = [&] {
    return get_total(Counter::kUpdatesMissed) - get_count(kPrimary, Counter::kUpdatesMissed);
  };
  const std::uint64_t missed_count = count_missed();
  EXPECT_LT(wait_until_settled(get_successor(first_epoch_)), 500 * kMillisecondNs);
  EXPECT_EQ(count_missed(), missed_count);
}

}  // namespace
}  // namespace furlong::simulation
