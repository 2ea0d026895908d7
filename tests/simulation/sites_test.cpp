#include <gtest/gtest.h>

#include "simulation/world.hpp"
#include "support/expected_failure.hpp"

namespace furlong::simulation {
namespace {

constexpr std::uint32_t kHomeGateway = 2;    // And the next.
constexpr std::uint32_t kRemoteGateway = 8;  // And the next.
constexpr std::uint32_t kRemoteHost = 10;    // The first plain one.
constexpr std::uint32_t kHostCount = 15;
constexpr std::uint32_t kHomeMask = (1U << kRemoteGateway) - 1;
constexpr std::int64_t kLinkDelayNs = 35 * kMillisecondNs;

struct SiteOptions {
  TransportKind home_transport = TransportKind::kMulticast;
  TransportKind remote_transport = TransportKind::kUnicast;
  LinkConfig link{.min_delay_ns = kLinkDelayNs};
  std::uint64_t seed = 1;
};

ClusterConfig make_config(const SiteOptions& options) {
  ClusterConfig config{.stream = "simulation", .max_instruments = 60, .max_age_ns = 100 * kMillisecondNs};
  config.reorder_window_updates = 4096;
  config.retained_feed_updates = 1U << 14U;
  config.sites = {{"home", options.home_transport}, {"remote", options.remote_transport, {}, options.link}};
  for (std::uint32_t index = 0; index < kHostCount; ++index) {
    const bool is_gateway = index / 2 == kHomeGateway / 2 || index / 2 == kRemoteGateway / 2;
    config.hosts.push_back({.address = 0x0A00'0001 + index,
                            .is_publisher = index < 2,
                            .is_recovery = index < 2 || is_gateway,
                            .ring_slots = 16'384,
                            .is_gateway = is_gateway,
                            .site = index < kRemoteGateway ? "home" : "remote"});
  }
  return config;
}

// Each step runs the readers' checks, also that of their prices' true ages.
class TwoSites {
 public:
  explicit TwoSites(const SiteOptions& options) : TwoSites(make_config(options), options.seed) {}
  TwoSites(ClusterConfig config, std::uint64_t seed, bool allows_feed_gaps = false)
      : world(Random(seed), std::move(config), allows_feed_gaps) {
    impair_link({.end_ns = kMaxTimeNs, .delay_ns = kLinkDelayNs});
    world.network.on_delivery = [this](const Packet& packet) {
      const std::uint32_t source_index = packet.source.address - world.config.hosts[0].address;
      if ((source_index < kRemoteGateway) == (packet.host_index < kRemoteGateway)) return;
      EXPECT_TRUE(world.config.hosts[source_index].is_gateway && world.config.hosts[packet.host_index].is_gateway);
      if (get_message_type(*packet.bytes) == MessageType::kFragment)
        ++link_fragment_counts[{source_index, packet.host_index}];
    };
    world.run_for(kSecondNs);
  }

  void impair_link(Impairment impairment, std::uint32_t remote_mask = ~kHomeMask) {
    impairment.source_mask = kHomeMask;
    impairment.destination_mask = remote_mask;
    world.network.impair(impairment);
    std::swap(impairment.source_mask, impairment.destination_mask);
    world.network.impair(impairment);
  }
  [[nodiscard]] std::uint64_t get_count(std::uint32_t index, Counter counter) const {
    return world.hosts[index]->get_counters()[counter].get();
  }
  [[nodiscard]] std::uint64_t count_remote_snapshots() const {
    std::uint64_t count = 0;
    for (std::uint32_t index = kRemoteHost; index < kHostCount; ++index)
      count += get_count(index, Counter::kSnapshotsInstalled);
    return count;
  }
  // The pairs of gateways between which live data crosses the link in the next 200 ms.
  std::size_t count_link_copies() {
    link_fragment_counts.clear();
    world.run_for(200 * kMillisecondNs);
    return link_fragment_counts.size();
  }
  std::int64_t wait_until_settled() {
    const std::int64_t start_ns = world.now_ns;
    while (!world.find_settled_epoch() && world.now_ns - start_ns < 3 * kSecondNs) world.step();
    return world.now_ns - start_ns;
  }
  void crash_host(std::uint32_t index, std::int64_t duration_ns) {
    world.hosts[index]->crash_writer(world.now_ns + duration_ns);
    world.hosts[index]->crash_server(world.now_ns + duration_ns);
  }
  [[nodiscard]] bool are_remote_hosts_live() const {
    return std::ranges::all_of(std::span(world.readers).subspan(std::size_t{kRemoteHost} * World::kReadersPerHost),
                               [](const auto& reader) { return reader->get_status() == Status::kLive; });
  }

  World world;
  std::map<std::pair<std::uint32_t, std::uint32_t>, std::uint64_t> link_fragment_counts;
};

class SitesTest : public testing::TestWithParam<TransportKind> {
 protected:
  void SetUp() override { ASSERT_TRUE(sites_.world.find_settled_epoch()); }

  TwoSites sites_{
      {.home_transport = GetParam() == TransportKind::kUnicast ? TransportKind::kMulticast : TransportKind::kUnicast,
       .remote_transport = GetParam()}};
  World& world_ = sites_.world;
  std::uint64_t snapshot_count_ = sites_.count_remote_snapshots();
};

TEST_P(SitesTest, OneCopyCrossesAndAgesAreTight) {
  EXPECT_EQ(sites_.count_link_copies(), 1U);
  EXPECT_LT(sites_.get_count(kRemoteHost, Counter::kApparentAgeNs), kLinkDelayNs + 10 * kMillisecondNs);
  EXPECT_EQ(sites_.get_count(kRemoteGateway, Counter::kClockBoundResets), 0U);
  for (std::uint32_t index = 0; index < kHostCount; ++index)
    EXPECT_EQ(sites_.get_count(index, Counter::kDatagramsUnconfigured), 0U) << index;
}

TEST_P(SitesTest, EachEndFailsOverAndBackWithoutAGap) {
  for (const std::uint32_t index : {kHomeGateway, kRemoteGateway, kHomeGateway + 1, kRemoteGateway + 1}) {
    sites_.crash_host(index, 700 * kMillisecondNs);
    world_.run_for(300 * kMillisecondNs);
    EXPECT_EQ(sites_.count_link_copies(), 1U) << index;
    EXPECT_TRUE(sites_.are_remote_hosts_live()) << index;
    world_.run_for(700 * kMillisecondNs);
    EXPECT_TRUE(world_.find_settled_epoch()) << index;
  }
  EXPECT_EQ(sites_.count_link_copies(), 1U);
  EXPECT_EQ(sites_.count_remote_snapshots(), snapshot_count_);
}

TEST_P(SitesTest, PublisherFailoverCostsNoGap) {
  const std::optional<Epoch> epoch = world_.find_settled_epoch();
  sites_.crash_host(0, 300 * kMillisecondNs);
  world_.run_for(kSecondNs);
  EXPECT_GT(world_.find_settled_epoch(), epoch);
  EXPECT_EQ(sites_.count_remote_snapshots(), snapshot_count_);
}

TEST_P(SitesTest, CutLinkLeavesTheHomeSiteLiveAndRecoversWithinASecond) {
  const Epoch epoch = world_.hosts[0]->get_active_epoch();
  sites_.impair_link({.end_ns = world_.now_ns + 1500 * kMillisecondNs, .loss_percent = 100});
  world_.burst_size = 20;  // More than the rings hold.
  world_.burst_end_ns = world_.now_ns + 500 * kMillisecondNs;
  world_.run_for(1500 * kMillisecondNs);
  for (std::size_t index = 0; index < world_.readers.size(); ++index)
    EXPECT_EQ(world_.readers[index]->get_status() == Status::kLive, index / World::kReadersPerHost < kRemoteGateway)
        << index;
  EXPECT_LT(sites_.wait_until_settled(), kSecondNs);
  EXPECT_EQ(world_.find_settled_epoch(), epoch);
  EXPECT_GT(sites_.count_remote_snapshots(), snapshot_count_);
  world_.run_for(200 * kMillisecondNs);
  EXPECT_EQ(sites_.count_link_copies(), 1U);
}

TEST_P(SitesTest, GatewayWithoutItsOwnLinkTakesTheStreamFromTheOther) {
  sites_.impair_link({.end_ns = kMaxTimeNs, .loss_percent = 100}, 1U << kRemoteGateway);
  world_.run_for(kSecondNs);
  EXPECT_TRUE(world_.find_settled_epoch());
  EXPECT_EQ(sites_.count_remote_snapshots(), snapshot_count_);
}

INSTANTIATE_TEST_SUITE_P(RemoteTransports, SitesTest,
                         testing::Values(TransportKind::kMulticast, TransportKind::kUnicast));

TEST(Sites, SecondCopyHidesTheLossOfAHomeGateway) {
  TwoSites sites({.link = {.copy_count = 2, .min_delay_ns = kLinkDelayNs}});
  EXPECT_EQ(sites.count_link_copies(), 2U);
  sites.crash_host(kHomeGateway, kSecondNs);
  for (int step = 0; step < 2000; ++step) {
    sites.world.step();
    ASSERT_TRUE(sites.are_remote_hosts_live());
  }
}

// From 1.5 s after the impairment's start. The other gateway at that end and its link have no fault.
std::size_t count_stale_steps(const Impairment& impairment) {
  TwoSites sites({});
  EXPECT_EQ(sites.get_count(kRemoteGateway, Counter::kLinkSourceAddress),
            sites.world.config.hosts[kHomeGateway].address);
  sites.world.network.impair(impairment);
  sites.world.run_for(1500 * kMillisecondNs);
  std::size_t stale_step_count = 0;
  for (int step = 0; step < 1000; ++step) {
    sites.world.step();
    stale_step_count += sites.are_remote_hosts_live() ? 0 : 1;
  }
  return stale_step_count;
}

TEST(DegradedLinkSource, IsReplacedIfItsLinkLosesDatagrams) {
  EXPECT_EQ(count_stale_steps({kMaxTimeNs, 1U << kHomeGateway, ~kHomeMask, Impairment::kAll, 40}), 0U);
}

TEST(DegradedLinkSource, IsReplacedIfItIsLaterThanMaxAgeAllows) {
  EXPECT_EQ(count_stale_steps({.end_ns = kMaxTimeNs,
                               .source_mask = kHomeMask,
                               .destination_mask = 1U << kHomeGateway,
                               .delay_ns = 80 * kMillisecondNs}),
            0U);
}

TEST(DegradedLinkSource, LossyRemoteGatewayIsReplaced) {
  const std::size_t count = count_stale_steps({kMaxTimeNs, kHomeMask, 1U << kRemoteGateway, Impairment::kAll, 40});
  test_support::expect_failure("degraded-link-source", [&] { EXPECT_EQ(count, 0U); });
}

TEST(DegradedLinkSource, RemoteGatewayThatCannotSendIsReplaced) {
  ClusterConfig config = make_config({});
  config.hosts[kHomeGateway + 2].is_gateway = config.hosts[kHomeGateway + 2].is_recovery = true;
  TwoSites sites(config, 1);
  const std::uint64_t snapshot_count = sites.count_remote_snapshots();
  sites.world.network.impair({kMaxTimeNs, 1U << kRemoteGateway, kHomeMask, Impairment::kAll, 100});
  sites.world.run_for(700 * kMillisecondNs);
  EXPECT_TRUE(sites.are_remote_hosts_live());
  EXPECT_EQ(sites.count_remote_snapshots(), snapshot_count);
}

TEST(DegradedLinkSource, IsReplacedIfItRefusesAHoleThatAnotherHas) {
  TwoSites sites({});
  const std::uint64_t snapshot_count = sites.count_remote_snapshots();
  sites.world.hosts[kHomeGateway]->crash_writer(sites.world.now_ns + 40 * kMillisecondNs);
  sites.world.hosts[kHomeGateway]->wipe_segment();
  sites.world.run_for(kSecondNs);
  EXPECT_TRUE(sites.world.find_settled_epoch());
  EXPECT_EQ(sites.count_remote_snapshots(), snapshot_count);
}

TEST(DegradedLinkSource, IsReplacedIfItsPathDropsTheChunksOfASnapshot) {
  TwoSites sites({});
  sites.world.network.impair({.end_ns = kMaxTimeNs,
                              .source_mask = 1U << kHomeGateway,
                              .destination_mask = ~kHomeMask,
                              .loss_percent = 100,
                              .min_size = 500});
  for (std::uint32_t index = kRemoteGateway; index < kHostCount; ++index) {
    sites.crash_host(index, 100 * kMillisecondNs);
    sites.world.hosts[index]->wipe_segment();
  }
  sites.world.run_for(1500 * kMillisecondNs);
  EXPECT_TRUE(sites.are_remote_hosts_live());
}

TEST(SplitHomeSite, RemoteSiteFollowsOnePartUntilItsPublisherStops) {
  constexpr std::uint32_t kStandbyPart = 1U << 1U | 1U << (kHomeGateway + 1);
  TwoSites sites({});
  World& world = sites.world;
  world.network.impair({kMaxTimeNs, kStandbyPart, kHomeMask & ~kStandbyPart, Impairment::kAll, 100});
  world.network.impair({kMaxTimeNs, kHomeMask & ~kStandbyPart, kStandbyPart, Impairment::kAll, 100});
  world.run_for(1500 * kMillisecondNs);
  const std::array epochs{world.hosts[0]->get_active_epoch(), world.hosts[1]->get_active_epoch()};
  ASSERT_GT(epochs[1], epochs[0]);
  world.run_for(kSecondNs);
  EXPECT_EQ(epochs, (std::array{world.hosts[0]->get_active_epoch(), world.hosts[1]->get_active_epoch()}));
  sites.crash_host(1, 100 * kSecondNs);
  world.run_for(kSecondNs);
  EXPECT_TRUE(sites.are_remote_hosts_live());
}

// The first host that keeps its segment.
using RestartedHomeSite = testing::TestWithParam<std::uint32_t>;

TEST_P(RestartedHomeSite, LearnsTheGenerationOfTheRemoteSite) {
  TwoSites sites(make_config({}), 1, true);
  World& world = sites.world;
  world.hosts[0]->reset_feed();
  world.run_for(kSecondNs);
  const std::uint64_t generation = world.hosts[kRemoteHost]->get_position().feed_generation;
  ASSERT_NE(generation, 0U);
  for (std::uint32_t index = 0; index < GetParam(); ++index) {
    sites.crash_host(index, 300 * kMillisecondNs);
    world.hosts[index]->wipe_segment();
  }
  world.run_for(2 * kSecondNs);
  EXPECT_GE(world.hosts[0]->get_position().feed_generation, generation);
  EXPECT_TRUE(sites.are_remote_hosts_live());
}

INSTANTIATE_TEST_SUITE_P(Each, RestartedHomeSite, testing::Values(kRemoteGateway, kRemoteHost));

TEST(Sites, RestartedRemoteGatewayResumesWithoutASnapshot) {
  TwoSites sites({});
  const std::uint64_t snapshot_count = sites.get_count(kRemoteGateway, Counter::kSnapshotsInstalled);
  for (const std::int64_t downtime_ms : {115, 130, 145, 160}) {
    sites.world.hosts[kRemoteGateway]->crash_writer(sites.world.now_ns + downtime_ms * kMillisecondNs);
    sites.world.run_for(kSecondNs);
  }
  test_support::expect_failure("gateway-restart-snapshot", [&] {
    EXPECT_EQ(sites.get_count(kRemoteGateway, Counter::kSnapshotsInstalled), snapshot_count);
  });
}

TEST(Sites, AgesIncludeTheRoundTripUnlessAPossibleDelayIsDeclared) {
  for (const std::int64_t delay_ns : {std::int64_t{0}, 2 * kLinkDelayNs}) {
    TwoSites sites({.link = {.min_delay_ns = delay_ns}});
    EXPECT_TRUE(sites.world.find_settled_epoch());
    EXPECT_GT(sites.get_count(kRemoteHost, Counter::kApparentAgeNs), 2 * kLinkDelayNs);
  }
}

TEST(Sites, PartitionCrossesTheLinkOnlyWhileARemoteHostTakesIt) {
  ClusterConfig config = make_config({});
  config.partition_rule = PartitionRule(2);
  for (std::uint32_t index = kRemoteHost; index < kHostCount; ++index) config.hosts[index].is_on_demand = true;
  TwoSites sites(config, 1);
  EXPECT_EQ(sites.count_link_copies(), 1U);
  for (std::uint32_t index = kRemoteHost; index < kHostCount; ++index) sites.crash_host(index, 4 * kSecondNs);
  sites.world.run_for(3800 * kMillisecondNs);
  EXPECT_EQ(sites.count_link_copies(), 0U);
  EXPECT_LT(sites.wait_until_settled(), kSecondNs);
}

TEST(Sites, HostDoesNotStartFromTheOldTableOfAPartitionThatItsSiteHasNotTaken) {
  ClusterConfig config = make_config({});
  config.partition_rule = PartitionRule(2);
  for (std::uint32_t index = kRemoteHost; index < kHostCount; ++index) config.hosts[index].is_on_demand = true;
  TwoSites sites(config, 1);
  for (std::uint32_t index = kRemoteHost; index < kHostCount; ++index) {
    sites.crash_host(index, index == kRemoteHost ? 5 * kSecondNs : 100 * kSecondNs);
    sites.world.hosts[index]->wipe_segment();
  }
  sites.world.run_for(4900 * kMillisecondNs);
  const std::uint64_t snapshot_count = sites.count_remote_snapshots();
  const std::uint64_t sequence = sites.world.hosts[0]->get_position().next_sequence;
  for (int step = 0; step < 4000 && sites.count_remote_snapshots() == snapshot_count; ++step) sites.world.step();
  ASSERT_GT(sites.count_remote_snapshots(), snapshot_count);
  EXPECT_GT(sites.world.hosts[kRemoteHost]->get_position().next_sequence, sequence);
}

class RandomSiteFaults : public testing::TestWithParam<std::uint64_t> {};

TEST_P(RandomSiteFaults, GiveNoWrongAnswerAndEndWithOneCopy) {
  const std::uint64_t seed = GetParam();
  const auto get_transport = [&](unsigned bit) {
    return (seed >> bit & 1U) != 0 ? TransportKind::kUnicast : TransportKind::kMulticast;
  };
  TwoSites sites({get_transport(0), get_transport(1), {.min_delay_ns = kLinkDelayNs}, seed});
  World& world = sites.world;
  for (int count = 0; count < 10; ++count) {
    const std::int64_t duration_ns = world.random.draw(kMillisecondNs, 500 * kMillisecondNs);
    const std::uint32_t index =
        world.random.choose<std::uint32_t>({kHomeGateway, kHomeGateway + 1, kRemoteGateway, kRemoteGateway + 1});
    Host& host = *world.hosts[index];
    switch (world.random.draw(0, 5)) {
      case 0:
        sites.crash_host(index, duration_ns);
        if (world.random.draw_percent(50)) host.wipe_segment();
        break;
      case 1:
        host.writer_thread.paused_until_ns = world.now_ns + duration_ns;
        break;
      case 2:
        host.sender_thread.paused_until_ns = world.now_ns + duration_ns;
        break;
      case 3:
        sites.impair_link({.end_ns = world.now_ns + duration_ns,
                           .loss_percent = world.random.choose({5, 30, 100}),
                           .duplicate_percent = 5,
                           .jitter_ns = 20 * kMillisecondNs});
        break;
      case 4:
        world.network.impair({world.now_ns + duration_ns, Impairment::kAll, 1U << index, Impairment::kAll, 100});
        break;
      default:
        for (const std::uint32_t publisher : {0, 1}) {
          if (PublisherCore* const core = world.hosts[publisher]->get_publisher())
            core->request_handover(world.hosts[publisher]->read_time_ns());
        }
    }
    world.run_for(world.random.draw(0, 300 * kMillisecondNs));
  }
  world.run_for(500 * kMillisecondNs);
  EXPECT_LT(sites.wait_until_settled(), kSecondNs) << world.describe_readers();
  world.run_for(1200 * kMillisecondNs);
  EXPECT_EQ(sites.count_link_copies(), 1U);
  EXPECT_TRUE(world.find_settled_epoch());
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomSiteFaults, testing::Range<std::uint64_t>(0, 4));

}  // namespace
}  // namespace furlong::simulation
