// Jumps in the sequence, and kFeedGap updates, which every handler has.

#include "simulation/scripted_cluster_fixture.hpp"

namespace furlong::simulation {
namespace {

constexpr Update kGapUpdate{.kind = UpdateKind::kFeedGap};
const Update kOtherQuote = make_quote(1, 1, {50, 51, 1, 1});

class FeedLossFixture : public ScriptedClusterFixture, public testing::WithParamInterface<std::uint32_t> {
 protected:
  [[nodiscard]] static std::uint32_t get_other_index() { return 1 - GetParam(); }
  // Passes the messages of open_session() again, and then `last_update`. The feed must have had nothing else since.
  void replay_session(const Update& last_update) {
    for (std::uint64_t sequence = 1; sequence < next_sequence_; ++sequence) {
      const Update update = sequence + 1 == next_sequence_ ? last_update : make_bid(100);
      const std::vector updates = sequence == 1 ? make_opening(100) : std::vector{update};
      const auto time_ns = static_cast<std::int64_t>(std::max<std::uint64_t>(sequence, 2) - 2) * kMillisecondNs;
      publish_to_hosts(FeedMessage{kWallOriginNs, sequence, kWallOriginNs + time_ns, 0, updates});
    }
  }
  // The feed continues without restating the reader's instrument.
  void expect_lasting_gap() {
    send_updates_for(2 * kMillisecondNs, kOtherQuote);
    for (int count = 0; count < 1000; ++count, send_updates_for(kMillisecondNs, kOtherQuote))
      ASSERT_EQ(get_fresh_bid(), 0) << "count=" << count;
    EXPECT_EQ(subscriber_->get_status(), Status::kLive);
    EXPECT_NE(reader_.gap_count, 0U);
  }
};

using StandbyWithAGap = ScriptedClusterFixture;

// A standby copies the stream's table at most once in 100 ms.
TEST_F(StandbyWithAGap, NeedsNoSnapshotIfItCanCopyTheStream) {
  open_session();
  for (int count = 0; count < 2; ++count) {
    send_message({kOtherQuote}, 1U << kPrimary);
    send_updates_for(5 * kMillisecondNs, kOtherQuote);
  }
  ASSERT_TRUE(get_publisher(kStandby).is_ready());
  crash_host(kPrimary);
  send_message({kOtherQuote});
  const std::vector snapshot = make_opening(100);
  EXPECT_EQ(hosts_[kStandby]->publish(FeedSnapshot{kWallOriginNs, next_sequence_ + 1, snapshot}),
            PublishResult::kSnapshotNotNeeded);
  send_updates_for(500 * kMillisecondNs, kOtherQuote);
  EXPECT_EQ(get_fresh_bid(), 100);
  EXPECT_EQ(reader_.gap_count, 0U);
}

class RewindAfterASnapshot : public FeedLossFixture {
 protected:
  // Both handlers miss message 2, and the active one loads `snapshot`. The standby then restarts and rewinds.
  void rewind_standby(const std::vector<Update>& first_message, const std::vector<Update>& snapshot) {
    std::vector<FeedMessage> messages;
    const std::vector updates{make_bid(101)};
    const auto send_and_store = [&](const std::vector<Update>& message, std::uint32_t host_mask) {
      messages.push_back({kWallOriginNs, next_sequence_, kWallOriginNs + now_ns_, 0, message});
      send_message(message, host_mask);
      send_heartbeats_for(300 * kMillisecondNs);
    };
    send_and_store(first_message, kAllHosts);
    send_and_store(updates, 0);
    send_and_store(updates, kAllHosts);
    ASSERT_EQ(load_snapshot(kPrimary, snapshot), PublishResult::kAccepted);
    send_and_store(updates, kAllHosts);
    ASSERT_EQ(get_fresh_bid(), 101);
    reader_.gap_count = 0;
    hosts_[kStandby]->crash_writer(now_ns_);
    while (!hosts_[kStandby]->can_publish()) send_heartbeats_for(kMillisecondNs);
    for (const FeedMessage& message : messages) publish_to_hosts(message, 1U << kStandby);
    send_updates_for(500 * kMillisecondNs, make_bid(101));
  }
  static std::vector<Update> make_opening_with_volume(std::int64_t bid_price) {
    std::vector updates = make_opening(bid_price);
    updates.push_back(make_trade_summary(0, 1, {.last_trade = {101, 30}, .volume = 30}));
    return updates;
  }
};

TEST_F(RewindAfterASnapshot, CostsNoGapIfTheStreamHasEveryField) {
  rewind_standby(make_opening_with_volume(100), make_opening_with_volume(101));
  EXPECT_TRUE(get_publisher(kStandby).is_ready());
  crash_host(kPrimary);
  send_updates_for(500 * kMillisecondNs, make_bid(101));
  EXPECT_EQ(subscriber_->get_fresh_volume({0}), 30U);
  EXPECT_EQ(reader_.gap_count, 0U);
}

TEST_F(RewindAfterASnapshot, SuppliesAVolumeThatTheSnapshotLacks) {
  rewind_standby(make_opening_with_volume(100), make_opening(101));
  EXPECT_EQ(subscriber_->get_fresh_volume({0}), 30U);
}

TEST_F(RewindAfterASnapshot, GivesALaterListingAVolumeIfTheFeedStatesNone) {
  rewind_standby(make_opening(100), make_opening_with_volume(101));
  const InstrumentHandle listing = subscriber_->subscribe("XOM");
  send_message({make_definition(1, 1, Symbol::parse("XOM").value_or(Symbol{}))});
  send_updates_for(100 * kMillisecondNs, make_bid(101));
  EXPECT_EQ(subscriber_->get_fresh_volume(listing), 0U);
}

// The parameter is the host that crashes.
class GapUpdate : public FeedLossFixture {};
INSTANTIATE_TEST_SUITE_P(EitherHandler, GapUpdate, testing::Values(0U, 1U));

TEST_P(GapUpdate, VoidsTheUpdatesBeforeItAndOutlastsEitherHandler) {
  open_session();
  std::vector updates = make_opening(101);
  updates.push_back(kGapUpdate);
  send_message(updates);
  crash_host(GetParam());
  send_heartbeats_for(kSecondNs);
  ASSERT_EQ(subscriber_->get_status(), Status::kLive);
  EXPECT_EQ(get_fresh_bid(), 0);
  send_openings_for(5 * kMillisecondNs, 102);
  EXPECT_EQ(get_fresh_bid(), 102);
}

TEST_P(GapUpdate, OutlastsARestartAndRewindOfEveryHandler) {
  open_session();
  send_message({kGapUpdate});
  send_heartbeats_for(100 * kMillisecondNs);
  for (const std::uint32_t index : {kPrimary, kStandby}) hosts_[index]->crash_writer(now_ns_);
  hosts_[GetParam()]->wipe_segment();
  run_for(kStepNs);
  replay_session(kGapUpdate);
  expect_lasting_gap();
}

TEST_P(GapUpdate, OutlastsAPublisherThatReachesNoOther) {
  open_session();
  drop_datagrams(1U << GetParam(), 1U << get_other_index(), kNeverNs);
  send_message({kGapUpdate});
  send_updates_for(5 * kMillisecondNs, kOtherQuote);
  crash_host(GetParam());
  expect_lasting_gap();
}

TEST_P(GapUpdate, AfterAnEarlierOneReachesAStandbyThatWasCutOff) {
  open_session();
  send_message({kGapUpdate});
  send_openings_for(300 * kMillisecondNs, 102);
  drop_datagrams(kAllHosts, 1U << get_other_index(), 200 * kMillisecondNs);
  drop_datagrams(1U << get_other_index(), kAllHosts, 200 * kMillisecondNs);
  send_message({kGapUpdate});
  send_updates_for(100 * kMillisecondNs, kOtherQuote);
  crash_host(GetParam());
  expect_lasting_gap();
}

TEST_P(GapUpdate, InTheFirstMessageOfASessionOutlastsEitherHandler) {
  open_session();
  const std::int64_t start_ns = kWallOriginNs + now_ns_;
  std::vector updates = make_opening(200);
  updates.insert(updates.begin(), kGapUpdate);
  publish_to_hosts(FeedMessage{start_ns, 1, start_ns, 0, updates});
  run_for(kMillisecondNs);
  crash_host(GetParam());
  for (int count = 0; count < 600; ++count, run_for(kMillisecondNs))
    publish_to_hosts(FeedHeartbeat{start_ns, 2, kWallOriginNs + now_ns_});
  EXPECT_EQ(get_fresh_bid(), 200);
  EXPECT_EQ(subscriber_->get_fresh_volume({0}), std::nullopt);
}

class ThreeHandlers : public ScriptedClusterFixture {
 protected:
  static constexpr std::uint32_t kThird = 2;

  ThreeHandlers() : ScriptedClusterFixture(3) {}
};

TEST_F(ThreeHandlers, GapUpdateReachesReadersThroughAPublisherThatWasCutOff) {
  open_session();
  drop_datagrams(kAllHosts, 1U << kThird, 300 * kMillisecondNs);
  drop_datagrams(1U << kThird, kAllHosts, 300 * kMillisecondNs);
  send_message({kGapUpdate});
  for (const std::uint32_t index : {kPrimary, kStandby}) crash_host(index);
  send_heartbeats_for(2 * kSecondNs);
  ASSERT_EQ(subscriber_->get_status(), Status::kLive);
  EXPECT_EQ(get_fresh_bid(), 0);
}

}  // namespace
}  // namespace furlong::simulation
