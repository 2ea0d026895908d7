#include <map>

#include "simulation/scripted_cluster_fixture.hpp"

namespace furlong::simulation {
namespace {

class MissedOwnContinuations : public ScriptedClusterFixture {
 protected:
  MissedOwnContinuations() : ScriptedClusterFixture(2, 100 * kMillisecondNs) {}
  void SetUp() override { open_session(); }

  void publish_call(auto call) {
    for (const std::uint32_t index : {kPrimary, kStandby}) {
      if (!hosts_[index]->can_publish()) continue;
      call.arrival_time_ns = hosts_[index]->read_time_ns();
      hosts_[index]->publish(call);
    }
  }

  static constexpr std::uint32_t kReaderMask = 1U << (kStandby + 1);

  // The reader's host misses message_count late messages, each of which starts an epoch, and one more second.
  void miss_late_messages(Price message_count) {
    reader_.observe_update = [this](const Update& update, const Delivery& delivery) {
      if (update.quote.bid_price > 100) actual_epochs_[update.quote.bid_price] = delivery.epoch;
    };
    drop_datagrams(kAllHosts, kReaderMask, (message_count + 2) * kSecondNs / 2);
    for (Price bid = 101; bid <= 100 + message_count; ++bid) {
      run_for(kSecondNs / 2);
      publish_call(FeedHeartbeat{kWallOriginNs, next_sequence_, kNoFeedTime});
      const std::vector updates{make_bid(bid)};
      publish_call(
          FeedMessage{kWallOriginNs, next_sequence_++, kWallOriginNs + now_ns_ - 300 * kMillisecondNs, 0, updates});
      expected_epochs_[bid] = hosts_[kPrimary]->get_active_epoch();
      send_message({make_bid(bid + 1000)});
      expected_epochs_[bid + 1000] = expected_epochs_[bid];
    }
  }

  void check_delivered_epochs() {
    send_updates_for(2 * kSecondNs, make_bid(100));
    EXPECT_EQ(actual_epochs_, expected_epochs_);
    EXPECT_EQ(reader_.gap_count, 0U);
    EXPECT_EQ(get_fresh_bid(), 100);
  }

  std::map<Price, Epoch> expected_epochs_;
  std::map<Price, Epoch> actual_epochs_;
};

TEST_F(MissedOwnContinuations, AreDeliveredUnderTheEpochsThatPublishedThem) {
  miss_late_messages(4);
  check_delivered_epochs();
}

TEST_F(MissedOwnContinuations, BeyondTheListAreDeliveredUnderTheEpochsThatPublishedThem) {
  miss_late_messages(7);
  check_delivered_epochs();
}

TEST_F(MissedOwnContinuations, KeepTheirEpochsAcrossATakeoverAndARestartOfTheOnlyServer) {
  miss_late_messages(9);
  send_updates_for(100 * kMillisecondNs, make_bid(100));
  crash_host(kPrimary);
  hosts_[kStandby]->crash_server(now_ns_ + 100 * kMillisecondNs);
  check_delivered_epochs();
}

// The standby's host misses them too, and is then the only one that can repair them.
TEST_F(MissedOwnContinuations, KeepTheirEpochsAtAServerThatMissedThem) {
  hosts_[kStandby]->crash_writer(now_ns_ + 5 * kSecondNs);
  miss_late_messages(9);
  drop_datagrams(kAllHosts, kReaderMask, 2 * kSecondNs);
  send_updates_for(1500 * kMillisecondNs, make_bid(100));
  hosts_[kPrimary]->crash_server(kNeverNs);
  check_delivered_epochs();
}

// Heartbeats overwrite the rings, so the servers repair from their copies.
TEST_F(MissedOwnContinuations, KeepTheirEpochsAfterTheyHaveLeftTheRings) {
  miss_late_messages(7);
  constexpr std::int64_t kQuietDurationNs = 100 * kSecondNs;
  drop_datagrams(kAllHosts, kReaderMask, kQuietDurationNs);
  const std::uint64_t ring_position = hosts_[kPrimary]->get_stream_state().ring_position;
  for (const std::int64_t end_ns = now_ns_ + kQuietDurationNs; now_ns_ < end_ns; run_for(kMillisecondNs))
    send_heartbeat();
  ASSERT_GT(hosts_[kPrimary]->get_stream_state().ring_position, ring_position + config_.hosts[kPrimary].ring_slots);
  check_delivered_epochs();
}

}  // namespace
}  // namespace furlong::simulation
