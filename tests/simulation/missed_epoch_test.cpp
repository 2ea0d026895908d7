#include <map>

#include "simulation/scripted_cluster_fixture.hpp"
#include "support/expected_failure.hpp"

namespace furlong::simulation {
namespace {

class MissedOwnContinuations : public ScriptedClusterFixture {
 protected:
  MissedOwnContinuations() : ScriptedClusterFixture(2, 100 * kMillisecondNs) {}

  void publish_call(auto call) {
    for (const std::uint32_t index : {kPrimary, kStandby}) {
      call.arrival_time_ns = hosts_[index]->read_time_ns();
      hosts_[index]->publish(call);
    }
  }

  // Misses message_count late messages, each of which starts an epoch.
  void miss_late_messages(Price message_count) {
    open_session();
    drop_datagrams(kAllHosts, 1U << (kStandby + 1), (message_count + 2) * kSecondNs / 2);
    for (Price bid = 101; bid <= 100 + message_count; ++bid) {
      run_for(kSecondNs / 2);
      publish_call(FeedHeartbeat{kWallOriginNs, next_sequence_, kNoFeedTime});
      const std::vector updates{make_bid(bid)};
      publish_call(
          FeedMessage{kWallOriginNs, next_sequence_++, kWallOriginNs + now_ns_ - 300 * kMillisecondNs, 0, updates});
      expected_epochs_[bid] = hosts_[kPrimary]->get_active_epoch();
      send_message({make_bid(100)});
    }
    reader_.observe_update = [&](const Update& update, const Delivery& delivery) {
      if (expected_epochs_.contains(update.quote.bid_price)) actual_epochs_[update.quote.bid_price] = delivery.epoch;
    };
    send_updates_for(2 * kSecondNs, make_bid(100));
    ASSERT_EQ(std::ssize(actual_epochs_), message_count);
  }

  std::map<Price, Epoch> expected_epochs_;
  std::map<Price, Epoch> actual_epochs_;
};

TEST_F(MissedOwnContinuations, AreDeliveredUnderTheEpochsThatPublishedThem) {
  ASSERT_NO_FATAL_FAILURE(miss_late_messages(4));
  EXPECT_EQ(actual_epochs_, expected_epochs_);
}

TEST_F(MissedOwnContinuations, BeyondTheListAreDeliveredUnderTheEpochsThatPublishedThem) {
  ASSERT_NO_FATAL_FAILURE(miss_late_messages(7));
  test_support::expect_failure("missed-own-continuations", [&] { EXPECT_EQ(actual_epochs_, expected_epochs_); });
}

}  // namespace
}  // namespace furlong::simulation
