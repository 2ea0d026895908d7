#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "simulation/feed_faults.hpp"

namespace furlong::simulation {
namespace {

// Two publishers, a recovery host and two plain hosts. Ages are checked against the active publisher's arrival times.
class Mirroring : public testing::Test {
 protected:
  static constexpr std::uint32_t kPrimary = 0;
  static constexpr std::uint32_t kStandby = 1;
  static constexpr std::uint32_t kLastHost = 4;
  static constexpr std::int64_t kForeverNs = 100 * kSecondNs;

  static ClusterConfig make_config(MirrorSource source, std::int64_t max_age_ns, std::int64_t takeover_timeout_ns) {
    ClusterConfig config{.stream = "simulation", .max_instruments = 60, .max_age_ns = max_age_ns};
    config.mirror_group = config.repair_group + 1;
    config.mirror_source = source;
    config.takeover_timeout_ns = takeover_timeout_ns;
    config.reorder_window_updates = 4096;
    config.retained_feed_updates = 1U << 14U;
    for (std::uint32_t index = 0; index <= kLastHost; ++index) {
      config.hosts.push_back({.address = 0x0A00'0001 + index,
                              .is_publisher = index <= kStandby,
                              .is_recovery = index <= 2,
                              .ring_slots = 8192});
    }
    return config;
  }

  explicit Mirroring(MirrorSource source = MirrorSource::kStandby, FaultKinds kinds = {},
                     std::int64_t max_age_ns = 3 * kMillisecondNs,
                     std::int64_t takeover_timeout_ns = 50 * kMillisecondNs)
      : world_(Random(1), make_config(source, max_age_ns, takeover_timeout_ns), false, kinds) {}

  void SetUp() override {
    world_.run_for(300 * kMillisecondNs);
    first_epoch_ = world_.hosts[kPrimary]->get_active_epoch();
    ASSERT_EQ(world_.find_settled_epoch(), first_epoch_);
    world_.burst_size = 8;
    world_.burst_end_ns = kForeverNs;
  }

  [[nodiscard]] std::uint64_t get_count(std::uint32_t host_index, Counter counter) const {
    return world_.hosts[host_index]->get_counters()[counter].get();
  }

  void impair_path(std::uint32_t path_index, std::int64_t loss_percent) {
    world_.network.impair(
        {.end_ns = kForeverNs, .port_mask = 1, .loss_percent = loss_percent, .live_path_mask = 1U << path_index});
  }

  void lose_feed(std::uint32_t host_index, std::int64_t duration_ns) {
    world_.feed_lines[host_index].loss_percent = 100;
    world_.feed_lines[host_index].loss_end_ns = world_.now_ns + duration_ns;
  }

  // Whether the readers of the hosts without a publisher are live at every step, and get no gap.
  [[nodiscard]] bool are_readers_undisturbed_for(std::int64_t duration_ns) {
    for (const std::int64_t end_ns = world_.now_ns + duration_ns; world_.now_ns < end_ns;) {
      world_.step();
      for (const auto& reader : std::span(world_.readers).subspan(std::size_t{2} * World::kReadersPerHost)) {
        if (reader->get_status() != Status::kLive || reader->get_gap_count() != 0) return false;
      }
    }
    return true;
  }

  // Over all steps and readers, for the feed's first altered quote.
  [[nodiscard]] std::size_t count_fresh_altered_quotes_for(std::int64_t duration_ns) {
    const std::uint32_t symbol_index = world_.truth.alterations.at(0).symbol_index;
    std::size_t quote_count = 0;
    for (const std::int64_t end_ns = world_.now_ns + duration_ns; world_.now_ns < end_ns; world_.step()) {
      quote_count += std::ranges::count_if(world_.readers, [&](const auto& reader) {
        return reader->find_fresh_quote(symbol_index).value_or(Quote{}).bid_size >= kSizeAlteration;
      });
    }
    return quote_count;
  }

  World world_;
  Epoch first_epoch_;
};

TEST_F(Mirroring, DropsSecondCopiesWithoutDecodingThem) {
  const std::uint64_t decoded_count = get_count(kLastHost, Counter::kDuplicateUpdates);
  EXPECT_TRUE(are_readers_undisturbed_for(200 * kMillisecondNs));
  EXPECT_GT(get_count(kLastHost, Counter::kDuplicateDatagrams), 700);
  EXPECT_EQ(get_count(kLastHost, Counter::kDuplicateUpdates), decoded_count);
  EXPECT_EQ(world_.find_settled_epoch(), first_epoch_);
}

TEST_F(Mirroring, HidesRepeatedCrashes) {
  for (const std::uint32_t host_index : {kPrimary, kStandby, kPrimary}) {
    world_.hosts[host_index]->crash_writer(world_.now_ns + 100 * kMillisecondNs);
    EXPECT_TRUE(are_readers_undisturbed_for(400 * kMillisecondNs));
    EXPECT_EQ(world_.find_settled_epoch(), world_.hosts[1 - host_index]->get_active_epoch());
  }
}

TEST_F(Mirroring, HidesAPauseBelowAndAboveTheTakeoverTimeout) {
  Host& primary = *world_.hosts[kPrimary];
  for (const std::int64_t duration_ns : {20 * kMillisecondNs, 150 * kMillisecondNs}) {
    EXPECT_EQ(world_.find_settled_epoch(), first_epoch_);
    primary.writer_thread.paused_until_ns = primary.sender_thread.paused_until_ns = world_.now_ns + duration_ns;
    EXPECT_TRUE(are_readers_undisturbed_for(400 * kMillisecondNs));
  }
  EXPECT_GT(world_.find_settled_epoch(), first_epoch_);
}

TEST_F(Mirroring, RestartedStandbyDoesNotSendTheUpdatesThatItRepairs) {
  world_.hosts[kStandby]->crash_writer(world_.now_ns + 30 * kMillisecondNs);
  const std::uint64_t standby_bytes = get_count(kStandby, Counter::kLiveBytesSent);
  world_.run_for(29 * kMillisecondNs);
  const std::uint64_t primary_bytes = get_count(kPrimary, Counter::kLiveBytesSent);
  world_.run_for(20 * kMillisecondNs);
  EXPECT_THAT(get_count(kStandby, Counter::kLiveBytesSent) - standby_bytes,
              testing::AllOf(testing::Gt(0U),
                             testing::Lt((get_count(kPrimary, Counter::kLiveBytesSent) - primary_bytes) * 5 / 4)));
}

TEST_F(Mirroring, HidesTheLossOfTheLivePath) {
  impair_path(0, 100);
  EXPECT_TRUE(are_readers_undisturbed_for(kSecondNs));
  EXPECT_LE(world_.truth.epoch_hosts.size(), 2);
}

TEST_F(Mirroring, HidesTheLossOfTheMirrorPath) {
  impair_path(1, 100);
  EXPECT_TRUE(are_readers_undisturbed_for(kSecondNs));
  EXPECT_EQ(world_.find_settled_epoch(), first_epoch_);
}

TEST_F(Mirroring, HidesAFeedGapOfEitherPublisher) {
  for (const std::uint32_t host_index : {kStandby, kPrimary}) {
    lose_feed(host_index, 10 * kMillisecondNs);
    EXPECT_TRUE(are_readers_undisturbed_for(300 * kMillisecondNs));
  }
}

// The readers' checks throw if one number has two contents.
TEST_F(Mirroring, GivesAFeedGapNoNumberThatTheStandbyMayHaveUsed) {
  world_.truth.allows_feed_gaps = true;
  // The standby serves only the last host, and the primary only the others.
  constexpr std::uint32_t kStandbySide = 1U << kStandby | 1U << kLastHost;
  const std::int64_t end_ns = world_.now_ns + 40 * kMillisecondNs;
  world_.network.impair(
      {.end_ns = end_ns, .source_mask = kStandbySide, .destination_mask = ~kStandbySide, .loss_percent = 100});
  world_.network.impair(
      {.end_ns = end_ns, .source_mask = ~kStandbySide, .destination_mask = kStandbySide, .loss_percent = 100});
  lose_feed(kPrimary, 2 * kMillisecondNs);
  world_.run_for(35 * kMillisecondNs);
  EXPECT_GT(world_.hosts[kPrimary]->get_active_epoch(), first_epoch_);
  EXPECT_EQ(world_.readers.back()->get_epoch(), first_epoch_);
  EXPECT_EQ(world_.readers.back()->get_status(), Status::kLive);
  world_.run_for(500 * kMillisecondNs);
  EXPECT_GT(world_.find_settled_epoch(), first_epoch_);
}

TEST_F(Mirroring, CostsOneEpochForManyGapsUpstreamOfBothPublishers) {
  world_.truth.allows_feed_gaps = true;
  for (int count = 0; count < 10; ++count) {
    for (const std::uint32_t host_index : {kPrimary, kStandby}) lose_feed(host_index, kMillisecondNs);
    world_.run_for(50 * kMillisecondNs);
  }
  EXPECT_EQ(get_count(kStandby, Counter::kIsMirroring), 0);
  world_.run_for(2100 * kMillisecondNs);
  EXPECT_EQ(world_.truth.epoch_hosts.size(), 2);
  const std::uint64_t mirrored_count = get_count(kStandby, Counter::kUpdatesMirrored);
  impair_path(0, 100);
  world_.run_for(10 * kMillisecondNs);
  EXPECT_GT(get_count(kStandby, Counter::kUpdatesMirrored), mirrored_count);
}

TEST_F(Mirroring, DatagramThatDiffersAtTheStandbyEndsTheEpochWithinMaxAge) {
  world_.truth.allows_feed_gaps = world_.truth.has_standby_mirror = true;
  world_.feed_lines[kPrimary].base_delay_ns = 2 * kMillisecondNs;
  world_.run_for(20 * kMillisecondNs);
  start_feed_fault(world_, FaultKind::kDifferentDatagram, kStandby, world_.now_ns);
  world_.run_for(world_.config.max_age_ns);
  EXPECT_EQ(get_count(kStandby, Counter::kTakeovers), 1U);
  world_.run_for(200 * kMillisecondNs);
  EXPECT_GT(world_.find_settled_epoch(), first_epoch_);
  // The primary's table is the more complete one, so it takes over again. Only its host never had the other copy.
  for (std::size_t index = 0; index < world_.readers.size(); ++index) {
    EXPECT_EQ(world_.readers[index]->get_gap_count() == 0, index / World::kReadersPerHost == kPrimary);
  }
}

TEST_F(Mirroring, DifferingCopyThatTheStandbyHasSentIsNotFreshInItsEpoch) {
  world_.truth.has_standby_mirror = true;
  world_.feed_lines[kPrimary].base_delay_ns = 2 * kMillisecondNs;
  world_.run_for(20 * kMillisecondNs);
  start_feed_fault(world_, FaultKind::kDifferentDatagram, kStandby, world_.now_ns);
  ASSERT_GT(count_fresh_altered_quotes_for(2 * kMillisecondNs + world_.config.max_age_ns), 0U);
  EXPECT_EQ(count_fresh_altered_quotes_for(200 * kMillisecondNs), 0U);
  EXPECT_GT(world_.find_settled_epoch(), first_epoch_);
}

TEST_F(Mirroring, HostWithAnotherCopyOfAnUncomparedUpdateTakesASnapshotAtTheTakeover) {
  world_.truth.has_standby_mirror = true;
  const std::int64_t end_ns = world_.now_ns + kMillisecondNs;
  // Any later datagram of the primary would reveal the difference before the takeover.
  world_.network.impair({kForeverNs, 1U << kPrimary, ~(1U << kLastHost), Impairment::kAll, 100});
  world_.network.impair({end_ns, 1U << kStandby, 1U << kLastHost, Impairment::kAll, 100});
  start_feed_fault(world_, FaultKind::kDifferentDatagram, kPrimary, world_.now_ns);
  world_.run_for(kMillisecondNs);
  world_.hosts[kPrimary]->crash_writer(kForeverNs);
  world_.hosts[kPrimary]->crash_server(kForeverNs);
  world_.run_for(100 * kMillisecondNs);
  for (std::uint32_t host_index = 2; host_index <= kLastHost; ++host_index) {
    const ReaderChecker& reader = *world_.readers[std::size_t{host_index} * World::kReadersPerHost];
    EXPECT_EQ(reader.get_epoch(), world_.hosts[kStandby]->get_active_epoch());
    EXPECT_EQ(reader.get_gap_count(), host_index == kLastHost ? 1U : 0U);
  }
}

TEST_F(Mirroring, HostsFindTheDifferingCopyOfAStandbyThatCrashesBeforeItCompares) {
  world_.truth.has_standby_mirror = true;
  const std::int64_t end_ns = world_.now_ns + kMillisecondNs;
  world_.network.impair({end_ns, 1U << kPrimary, 1U << kStandby | 1U << kLastHost, Impairment::kAll, 100});
  world_.network.impair({end_ns, 1U << kStandby, ~(1U << kLastHost), Impairment::kAll, 100});
  start_feed_fault(world_, FaultKind::kDifferentDatagram, kStandby, world_.now_ns);
  world_.run_for(kMillisecondNs * 3 / 4);
  world_.hosts[kStandby]->crash_writer(kForeverNs);
  world_.hosts[kStandby]->crash_server(kForeverNs);
  world_.run_for(world_.config.max_age_ns);
  for (std::uint32_t host_index = 2; host_index <= kLastHost; ++host_index) {
    const ReaderChecker& reader = *world_.readers[std::size_t{host_index} * World::kReadersPerHost];
    EXPECT_EQ(reader.get_epoch(), first_epoch_);
    EXPECT_EQ(reader.get_gap_count(), host_index == kLastHost ? 1U : 0U);
  }
}

TEST_F(Mirroring, SnapshotIsNotFreshBeforeADigestHasMatched) {
  world_.network.impair(
      {.end_ns = kForeverNs, .destination_mask = 1U << kLastHost, .port_mask = 1, .loss_percent = 100});
  world_.hosts[kLastHost]->crash_writer(world_.now_ns + 300 * kMillisecondNs);
  world_.run_for(290 * kMillisecondNs);
  for (const std::int64_t end_ns = world_.now_ns + 200 * kMillisecondNs; world_.now_ns < end_ns; world_.step()) {
    if (world_.readers.back()->get_gap_count() != 0) {
      ASSERT_NE(world_.readers.back()->get_status(), Status::kLive);
    }
  }
  EXPECT_GT(world_.readers.back()->get_gap_count(), 0U);
}

TEST_F(Mirroring, TakeoverCostsNoRepairIfHostsHaveTheStandbysCopies) {
  world_.hosts[kPrimary]->crash_writer(kForeverNs);
  const std::uint64_t request_count = get_count(kLastHost, Counter::kRepairRequestsSent);
  EXPECT_TRUE(are_readers_undisturbed_for(100 * kMillisecondNs));
  EXPECT_GT(world_.readers.back()->get_epoch(), first_epoch_);
  EXPECT_EQ(get_count(kLastHost, Counter::kRepairRequestsSent), request_count);
}

class MirroringWithALongMaxAge : public Mirroring {
 protected:
  MirroringWithALongMaxAge() : Mirroring(MirrorSource::kStandby, {}, 20 * kMillisecondNs) {}
};

// The path's delay is below max_age, and its sum with the lag above.
TEST_F(MirroringWithALongMaxAge, AddsTheExcessDelayOfTheStandbysFeedToItsAges) {
  world_.truth.has_standby_mirror = true;
  world_.feed_lines[kStandby].base_delay_ns = world_.config.max_feed_delay_ns + 4 * kMillisecondNs;
  world_.run_for(50 * kMillisecondNs);
  world_.hosts[kPrimary]->crash_writer(kForeverNs);
  world_.network.impair({.end_ns = kForeverNs, .destination_mask = 1U << kLastHost, .delay_ns = 18 * kMillisecondNs});
  world_.run_for(40 * kMillisecondNs);
  EXPECT_EQ(world_.readers[std::size_t{kLastHost - 1} * World::kReadersPerHost]->get_status(), Status::kLive);
  EXPECT_EQ(world_.readers.back()->get_status(), Status::kStale);
}

// The first copies have old origin times, as those of a publisher that has not drained one of its feed lines.
TEST_F(Mirroring, TakesTheLaterOriginTimeOfASecondCopy) {
  world_.truth.has_standby_mirror = true;
  world_.feed_lines[kPrimary].base_delay_ns = 5 * kMillisecondNs;
  world_.run_for(20 * kMillisecondNs);
  world_.network.impair({.end_ns = kForeverNs, .delay_ns = 4 * kMillisecondNs, .live_path_mask = 2});
  world_.run_for(10 * kMillisecondNs);
  EXPECT_TRUE(are_readers_undisturbed_for(30 * kMillisecondNs));
}

TEST_F(Mirroring, ForwardsTheStreamWhileTheStandbysFeedIsVeryLate) {
  world_.feed_lines[kStandby].base_delay_ns = 20 * kMillisecondNs;
  world_.run_for(50 * kMillisecondNs);
  world_.network.impair(
      {.end_ns = kForeverNs, .destination_mask = ~3U, .port_mask = 1, .loss_percent = 100, .live_path_mask = 1});
  EXPECT_TRUE(are_readers_undisturbed_for(200 * kMillisecondNs));
  EXPECT_EQ(get_count(kStandby, Counter::kIsMirroring), 0);
}

// The feed leaves the altered symbol alone for max_age, which here includes the takeover.
class MirroringWithALastingDifference : public Mirroring {
 protected:
  MirroringWithALastingDifference() : Mirroring(MirrorSource::kStandby, {FaultKind::kUdpFeed}, 280 * kMillisecondNs) {}
};

TEST_F(MirroringWithALastingDifference, CopyThatTheStandbyHasOnlyComparedIsNotFreshAfterACrash) {
  world_.truth.has_standby_mirror = true;
  world_.feed_lines[kStandby].base_delay_ns = 2 * kMillisecondNs;
  world_.run_for(20 * kMillisecondNs);
  start_feed_fault(world_, FaultKind::kDifferentDatagram, kStandby, world_.now_ns);
  world_.run_for(10 * kMillisecondNs);
  ASSERT_EQ(world_.hosts[kStandby]->get_publisher()->get_readiness(), StandbyReadiness::kFeedDiffers);
  world_.hosts[kPrimary]->crash_writer(kForeverNs);
  EXPECT_EQ(count_fresh_altered_quotes_for(400 * kMillisecondNs), 0U);
  EXPECT_EQ(world_.readers.back()->get_epoch(), world_.hosts[kStandby]->get_active_epoch());
  EXPECT_EQ(world_.readers.back()->get_status(), Status::kLive);
}

TEST_F(MirroringWithALastingDifference, StandbyIsReadyOnceItsFeedHasMatchedAgain) {
  world_.truth.has_standby_mirror = true;
  world_.feed_lines[kStandby].base_delay_ns = 2 * kMillisecondNs;
  world_.run_for(20 * kMillisecondNs);
  start_feed_fault(world_, FaultKind::kDifferentDatagram, kStandby, world_.now_ns);
  world_.run_for(10 * kMillisecondNs);
  const PublisherCore& standby = *world_.hosts[kStandby]->get_publisher();
  ASSERT_EQ(standby.get_readiness(), StandbyReadiness::kFeedDiffers);
  world_.run_for(150 * kMillisecondNs);
  EXPECT_TRUE(standby.is_ready());
  world_.hosts[kPrimary]->crash_writer(kForeverNs);
  EXPECT_EQ(count_fresh_altered_quotes_for(100 * kMillisecondNs), 0U);
  EXPECT_TRUE(standby.is_active());
  EXPECT_EQ(world_.readers.back()->get_gap_count(), 0U);
}

class MirroringWithAShortTimeout : public Mirroring {
 protected:
  MirroringWithAShortTimeout() : Mirroring(MirrorSource::kStandby, {}, 3 * kMillisecondNs, 3 * kMillisecondNs) {}
};

// The delay stands for a queue in the standby's live socket, which announcements overtake.
TEST_F(MirroringWithAShortTimeout, BacklogOfTheActivePublishersDataIsNoSilence) {
  world_.truth.has_standby_mirror = true;
  for (int count = 0; count < 8; ++count) {
    world_.network.impair(
        {.end_ns = kForeverNs, .destination_mask = 1U << kStandby, .port_mask = 1, .delay_ns = kMillisecondNs});
    world_.run_for(20 * kMillisecondNs);
  }
  EXPECT_EQ(world_.find_settled_epoch(), first_epoch_);
}

TEST_F(MirroringWithAShortTimeout, HidesAStallWithoutATakeover) {
  Host& primary = *world_.hosts[kPrimary];
  primary.writer_thread.paused_until_ns = primary.sender_thread.paused_until_ns = world_.now_ns + 20 * kMillisecondNs;
  EXPECT_TRUE(are_readers_undisturbed_for(100 * kMillisecondNs));
  EXPECT_EQ(world_.find_settled_epoch(), first_epoch_);
}

class MirroringOfADifferentFeed : public Mirroring {
 protected:
  MirroringOfADifferentFeed() : Mirroring(MirrorSource::kStandby, {FaultKind::kDifferentTimes}) {}
};

TEST_F(MirroringOfADifferentFeed, NeverStarts) {
  impair_path(0, 50);
  world_.run_for(100 * kMillisecondNs);
  EXPECT_EQ(get_count(kStandby, Counter::kUpdatesMirrored), 0);
}

class MirroringByTheActivePublisher : public Mirroring {
 protected:
  MirroringByTheActivePublisher() : Mirroring(MirrorSource::kActive, {FaultKind::kDifferentIds}) {}
};

TEST_F(MirroringByTheActivePublisher, HidesTheLossOfTheLivePath) {
  impair_path(0, 100);
  EXPECT_TRUE(are_readers_undisturbed_for(300 * kMillisecondNs));
  EXPECT_EQ(world_.find_settled_epoch(), first_epoch_);
  EXPECT_EQ(get_count(kStandby, Counter::kLiveBytesSent), 0);
}

}  // namespace
}  // namespace furlong::simulation
