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

  static ClusterConfig make_config(std::int64_t max_age_ns, bool has_mirror_thread) {
    ClusterConfig config{.stream = "simulation", .max_instruments = 60, .max_age_ns = max_age_ns};
    config.mirror_group = config.repair_group + 1;
    config.reorder_window_updates = 4096;
    config.retained_feed_updates = 1U << 14U;
    for (std::uint32_t index = 0; index <= kLastHost; ++index) {
      config.hosts.push_back({.address = 0x0A00'0001 + index,
                              .is_publisher = index <= kStandby,
                              .is_recovery = index <= 2,
                              .ring_slots = 8192,
                              .has_mirror_thread = has_mirror_thread});
    }
    return config;
  }

  explicit Mirroring(FaultKinds kinds = {FaultKind::kUdpFeed}, std::int64_t max_age_ns = 3 * kMillisecondNs,
                     bool has_mirror_thread = false)
      : world_(Random(1), make_config(max_age_ns, has_mirror_thread), false, kinds) {}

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

// The paths' datagrams end at different updates, so only those of a later path consist of second copies.
TEST_F(Mirroring, DropsSecondCopiesWithoutDecodingThem) {
  EXPECT_TRUE(are_readers_undisturbed_for(200 * kMillisecondNs));
  world_.network.impair({.end_ns = kForeverNs, .port_mask = 1, .delay_ns = kMillisecondNs, .live_path_mask = 2});
  world_.run_for(2 * kMillisecondNs);
  const std::uint64_t decoded_count = get_count(kLastHost, Counter::kDuplicateUpdates);
  const std::uint64_t dropped_count = get_count(kLastHost, Counter::kDuplicateDatagrams);
  EXPECT_TRUE(are_readers_undisturbed_for(400 * kMillisecondNs));
  EXPECT_GT(get_count(kLastHost, Counter::kDuplicateDatagrams) - dropped_count, 700);
  EXPECT_EQ(get_count(kLastHost, Counter::kDuplicateUpdates), decoded_count);
  EXPECT_EQ(world_.find_settled_epoch(), first_epoch_);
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

TEST_F(Mirroring, StandbySendsNoLiveData) {
  world_.feed_lines[kPrimary].base_delay_ns = kMillisecondNs;
  world_.run_for(100 * kMillisecondNs);
  EXPECT_EQ(get_count(kStandby, Counter::kLiveBytesSent), 0U);
}

TEST_F(Mirroring, CrashWithImmediateRestartEndsTheEpochWithoutAGap) {
  for (int crash_count = 0; crash_count < 4; ++crash_count) {
    const Epoch epoch = world_.readers.back()->get_epoch();
    world_.hosts[world_.truth.epoch_hosts.at(epoch)]->crash_writer(world_.now_ns + kMillisecondNs);
    world_.run_for(200 * kMillisecondNs);
    EXPECT_GT(world_.find_settled_epoch(), epoch);
    EXPECT_EQ(world_.readers.back()->get_gap_count(), 0U);
  }
}

TEST_F(Mirroring, DifferingFeedOfAFasterStandbyNeverReachesReaders) {
  world_.feed_lines[kPrimary].base_delay_ns = kMillisecondNs;
  world_.run_for(20 * kMillisecondNs);
  start_feed_fault(world_, FaultKind::kDifferentDatagram, kStandby, world_.now_ns);
  world_.truth.allows_feed_gaps = false;
  EXPECT_EQ(count_fresh_altered_quotes_for(200 * kMillisecondNs), 0U);
  EXPECT_EQ(world_.find_settled_epoch(), first_epoch_);
  for (const auto& reader : world_.readers) EXPECT_EQ(reader->get_gap_count(), 0U);
}

TEST_F(Mirroring, HostWithAnotherCopyOfAnUncomparedUpdateTakesASnapshotAtTheTakeover) {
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

// The feed leaves the altered symbol alone for max_age, which here includes the takeover.
class MirroringWithALastingDifference : public Mirroring {
 protected:
  MirroringWithALastingDifference() : Mirroring({FaultKind::kUdpFeed}, 280 * kMillisecondNs) {}
};

TEST_F(MirroringWithALastingDifference, CopyThatTheStandbyHasOnlyComparedIsNotFreshAfterACrash) {
  world_.feed_lines[kStandby].base_delay_ns = kMillisecondNs;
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
  world_.feed_lines[kStandby].base_delay_ns = kMillisecondNs;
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

class MirroringWithTwoThreads : public Mirroring {
 protected:
  MirroringWithTwoThreads() : Mirroring({FaultKind::kUdpFeed}, 3 * kMillisecondNs, true) {}
};

// The longer pause lets the publisher lap the paused thread.
TEST_F(MirroringWithTwoThreads, HidesAPauseOfEitherThread) {
  Host& host = *world_.hosts[kPrimary];
  for (const std::int64_t pause_ns : {10 * kMillisecondNs, kSecondNs}) {
    for (std::int64_t* const paused_until_ns : {&host.sender_thread.paused_until_ns, &host.mirror_paused_until_ns}) {
      const std::uint64_t first_position = host.get_stream_state().ring_position;
      *paused_until_ns = world_.now_ns + pause_ns;
      EXPECT_TRUE(are_readers_undisturbed_for(pause_ns));
      EXPECT_EQ(host.get_stream_state().ring_position - first_position > 8192, pause_ns == kSecondNs);
      EXPECT_TRUE(are_readers_undisturbed_for(30 * kMillisecondNs));
    }
  }
  EXPECT_EQ(get_count(kPrimary, Counter::kSenderJumps), 0U);
  EXPECT_EQ(world_.find_settled_epoch(), first_epoch_);
}

// Each pause is twice max_age. One in which the feed defines an id out of order is not hidden: only the owner does.
TEST_F(MirroringWithTwoThreads, HidesMostPausesOfEachRingsOwner) {
  for (const std::uint32_t host_index : {kLastHost, kPrimary}) {
    int hidden_count = 0;
    for (int count = 0; count < 20; ++count) {
      world_.hosts[host_index]->writer_thread.paused_until_ns = world_.now_ns + 6 * kMillisecondNs;
      hidden_count += are_readers_undisturbed_for(8 * kMillisecondNs) ? 1 : 0;
      world_.run_for(100 * kMillisecondNs);
    }
    EXPECT_GT(hidden_count, 10) << host_index;
  }
  EXPECT_EQ(world_.find_settled_epoch(), first_epoch_);
}

// Each thread resumes with the backlog of its own pause, at the step at which the other one is paused.
TEST_F(MirroringWithTwoThreads, BackToBackPausesOfBothRacersCostNoUpdate) {
  constexpr std::int64_t kPauseNs = 20 * kMillisecondNs;
  for (const std::uint32_t host_index : {kLastHost, kPrimary}) {
    Host& host = *world_.hosts[host_index];
    const std::uint64_t first_mirror_count = get_count(host_index, Counter::kMirrorThreadUpdates);
    std::array<int, 2> hidden_counts{};  // By racer.
    for (std::size_t count = 0; count < 20; ++count) {
      (count % 2 == 0 ? host.writer_thread.paused_until_ns : host.mirror_paused_until_ns) = world_.now_ns + kPauseNs;
      world_.run_for(kPauseNs / 2);
      hidden_counts[count % 2] += are_readers_undisturbed_for(kPauseNs / 2) ? 1 : 0;
      world_.run_for(std::max(host.writer_thread.paused_until_ns, host.mirror_paused_until_ns) - world_.now_ns);
    }
    EXPECT_THAT(hidden_counts, testing::Each(testing::Gt(5))) << host_index;
    EXPECT_GT(get_count(host_index, Counter::kMirrorThreadUpdates), first_mirror_count);
    world_.run_for(100 * kMillisecondNs);
    EXPECT_TRUE(are_readers_undisturbed_for(10 * kMillisecondNs)) << host_index;  // Also: no gap since the start.
  }
  EXPECT_EQ(get_count(kPrimary, Counter::kFeedGaps), 0U);
  EXPECT_EQ(world_.find_settled_epoch(), first_epoch_);
}

class MirroringOfLinkedHandlers : public Mirroring {
 protected:
  MirroringOfLinkedHandlers() : Mirroring({FaultKind::kDifferentIds}) {}
};

TEST_F(MirroringOfLinkedHandlers, HidesTheLossOfTheLivePath) {
  impair_path(0, 100);
  EXPECT_TRUE(are_readers_undisturbed_for(300 * kMillisecondNs));
  EXPECT_EQ(world_.find_settled_epoch(), first_epoch_);
  EXPECT_EQ(get_count(kStandby, Counter::kLiveBytesSent), 0);
}

}  // namespace
}  // namespace furlong::simulation
