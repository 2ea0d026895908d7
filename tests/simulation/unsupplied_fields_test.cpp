// After a feed gap, one handler has a field that readers lack.

#include <deque>

#include "simulation/scripted_cluster_fixture.hpp"
#include "support/expected_failure.hpp"

namespace furlong::simulation {
namespace {

class UnsuppliedFields : public ScriptedClusterFixture {
 protected:
  void SetUp() override { open_session(); }

  void lose_message() {
    ++next_sequence_;
    send_updates_for(300 * kMillisecondNs, make_bid(101));
    ASSERT_EQ(get_fresh_bid(), 0);
  }
  [[nodiscard]] static std::vector<Update> make_opening_with_volume() {
    std::vector updates = make_opening(101);
    updates.push_back(make_trade_summary(0, 1, {{101, 7}, 7}));
    return updates;
  }
};

TEST_F(UnsuppliedFields, FirstSnapshotSuppliesItsVolume) {
  lose_message();
  ASSERT_EQ(load_snapshot(kStandby, make_opening_with_volume()), PublishResult::kAccepted);
  send_updates_for(kSecondNs, make_bid(102));
  EXPECT_EQ(subscriber_->get_fresh_volume({0}), 7U);
}

TEST_F(UnsuppliedFields, LaterSnapshotSuppliesAVolumeThatTheFirstLacks) {
  lose_message();
  ASSERT_EQ(load_snapshot(kPrimary, make_opening(101)), PublishResult::kAccepted);
  send_updates_for(10 * kMillisecondNs, make_bid(101));
  static_cast<void>(load_snapshot(kStandby, make_opening_with_volume()));
  send_updates_for(2 * kSecondNs, make_bid(102));
  ASSERT_EQ(get_fresh_bid(), 102);
  test_support::expect_failure("unsupplied-fields", [&] { EXPECT_EQ(subscriber_->get_fresh_volume({0}), 7U); });
}

// The standby has every message, but late. The election timeout is 20 ms.
class LateCompleteStandby : public ScriptedClusterFixture {
 protected:
  void lose_message_of_active_handler(std::int64_t delay_ns) {
    constexpr std::uint64_t kLostSequence = 1000;
    std::deque<FeedMessage> late_messages;
    for (; next_sequence_ < 3 * kLostSequence; run_for(kMillisecondNs)) {
      ASSERT_TRUE(next_sequence_ != kLostSequence || get_fresh_bid() == 100);
      late_messages.push_back({kWallOriginNs, next_sequence_, kWallOriginNs + now_ns_});
      send_message(make_updates(next_sequence_), next_sequence_ == kLostSequence ? 0 : 1U << kPrimary);
      if (FeedMessage message = late_messages.front(); message.feed_time_ns + delay_ns <= kWallOriginNs + now_ns_) {
        const std::vector updates = make_updates(message.sequence);
        message.updates = updates;
        publish_to_hosts(message, 1U << kStandby);
        late_messages.pop_front();
      }
    }
    ASSERT_EQ(subscriber_->get_status(), Status::kLive);
  }

 private:
  static std::vector<Update> make_updates(std::uint64_t sequence) {
    return sequence == 1 ? make_opening(100) : std::vector{make_bid(100)};
  }
};

TEST_F(LateCompleteStandby, SuppliesItsTable) {
  lose_message_of_active_handler(15 * kMillisecondNs);
  EXPECT_EQ(get_fresh_bid(), 100);
}

TEST_F(LateCompleteStandby, BeyondTheElectionTimeoutSuppliesItsTable) {
  lose_message_of_active_handler(50 * kMillisecondNs);
  test_support::expect_failure("unsupplied-fields", [&] { EXPECT_EQ(get_fresh_bid(), 100); });
}

}  // namespace
}  // namespace furlong::simulation
