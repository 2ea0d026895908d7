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
};

TEST_F(MissedOwnContinuations, AreDeliveredUnderTheEpochsThatPublishedThem) {
  open_session();
  drop_datagrams(kAllHosts, 1U << (kStandby + 1), 2500 * kMillisecondNs);
  std::map<Price, Epoch> expected_epochs;
  for (Price bid = 101; bid <= 103; ++bid) {
    run_for(kSecondNs / 2);
    publish_call(FeedHeartbeat{kWallOriginNs, next_sequence_, kNoFeedTime});
    const std::vector updates{make_bid(bid)};
    publish_call(
        FeedMessage{kWallOriginNs, next_sequence_++, kWallOriginNs + now_ns_ - 300 * kMillisecondNs, 0, updates});
    expected_epochs[bid] = hosts_[kPrimary]->get_active_epoch();
    send_message({make_bid(100)});
  }
  std::map<Price, Epoch> actual_epochs;
  reader_.observe_update = [&](const Update& update, const Delivery& delivery) {
    if (expected_epochs.contains(update.quote.bid_price)) actual_epochs[update.quote.bid_price] = delivery.epoch;
  };
  send_updates_for(2 * kSecondNs, make_bid(100));
  ASSERT_EQ(actual_epochs.size(), 3U);
  test_support::expect_failure("missed-own-continuations", [&] { EXPECT_EQ(actual_epochs, expected_epochs); });
}

}  // namespace
}  // namespace furlong::simulation
