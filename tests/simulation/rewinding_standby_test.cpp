// A standby that replays its session beside a healthy stream, with ages from the arrival.

#include "simulation/scripted_cluster_fixture.hpp"

namespace furlong::simulation {
namespace {

class SlowRewind : public ScriptedClusterFixture {
 protected:
  struct StoredMessage {
    std::int64_t feed_time_ns = 0;
    std::vector<Update> updates;
  };

  SlowRewind() {
    config_.feed_clock = FeedClock::kArrival;
    hosts_[kStandby]->crash_writer(kSecondNs);
  }
  void send_and_store(const std::vector<Update>& updates, std::uint32_t host_mask = 1U << kPrimary) {
    messages_.push_back({kWallOriginNs + now_ns_, updates});
    send_message(updates, host_mask);
    run_for(kMillisecondNs);
  }
  // At twice the rate of the feed, and then with it. Returns the number of milliseconds in which a reader was not live,
  // or had a bid of over 60 ms ago.
  int rewind_standby() {
    while (!hosts_[kStandby]->can_publish()) send_and_store({make_bid(++bid_price_)});
    reader_.gap_count = 0;
    int failure_count = 0;
    for (std::size_t index = 0; now_ns_ < 2500 * kMillisecondNs;) {
      for (const std::size_t end = std::min(index + 2, messages_.size()); index < end; ++index) {
        const auto& [feed_time_ns, updates] = messages_[index];
        publish_to_hosts(FeedMessage{kWallOriginNs, index + 1, feed_time_ns, 0, updates}, 1U << kStandby);
      }
      const std::uint64_t standby_sequence = hosts_[kStandby]->get_position().get_feed_position().next_sequence;
      if (get_fresh_bid() < bid_price_ - 60 || standby_sequence + 60 < next_sequence_) ++failure_count;
      send_and_store({make_bid(++bid_price_)});
    }
    return failure_count;
  }

  std::vector<StoredMessage> messages_;
  std::int64_t bid_price_ = 100;
};

TEST_F(SlowRewind, SuppliesAMissingFieldOnlyFromThePositionOfTheStream) {
  send_and_store(make_opening(100));
  send_and_store({make_bid(100)}, 0);
  send_and_store(make_opening(100));
  EXPECT_LT(rewind_standby(), 100);
  EXPECT_EQ(subscriber_->get_fresh_volume({0}), 0U);
}

TEST_F(SlowRewind, WithAnEarlierGapCostsNoGapIfTheStreamHasEveryField) {
  send_and_store(make_opening(100));
  send_and_store({{.kind = UpdateKind::kFeedGap}});
  send_and_store(make_opening(100));
  send_and_store({make_bid(100)}, 0);
  send_and_store(make_opening(100));
  EXPECT_LT(rewind_standby(), 10);
  EXPECT_EQ(reader_.gap_count, 0U);
  EXPECT_TRUE(get_publisher(kStandby).is_ready());
}

}  // namespace
}  // namespace furlong::simulation
