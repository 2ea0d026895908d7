#include "simulation/scripted_cluster_fixture.hpp"
#include "support/expected_failure.hpp"

namespace furlong::simulation {
namespace {

class LossBeforeAFeedGap : public ScriptedClusterFixture {
 protected:
  static constexpr std::uint32_t kFirstTwoHosts = 1U << kPrimary | 1U << kStandby;
  static constexpr std::uint32_t kLatePublisher = 2;

  LossBeforeAFeedGap() : ScriptedClusterFixture(3) {}

  void send_heartbeats_for(std::int64_t duration_ns, std::uint32_t host_mask) {
    for (const std::int64_t end_ns = now_ns_ + duration_ns; now_ns_ < end_ns; run_for(kMillisecondNs))
      send_heartbeat(host_mask);
  }
};

TEST_F(LossBeforeAFeedGap, InvalidatesTheFieldsThatATakeoverRestatedAfterThatGap) {
  open_session();
  hosts_[kPrimary]->report_feed_loss();
  const std::vector quote{make_quote(1, 1, {50, 51, 1, 1})};
  send_updates_for(10 * kMillisecondNs, quote.front());
  send_message(make_opening(101));
  send_updates_for(200 * kMillisecondNs, quote.front());

  // The primary misses a message and restates another symbol. The standby gets that message 40 ms late.
  const std::uint64_t first_sequence = next_sequence_++;
  const std::int64_t feed_time_ns = kWallOriginNs + now_ns_;
  send_message(quote, 1U << kPrimary);
  restate_values(kPrimary, {make_definition(2, 1, Symbol::parse("XOM").value_or(Symbol{}))});
  send_heartbeats_for(40 * kMillisecondNs, 1U << kPrimary);
  for (const std::uint64_t sequence : {first_sequence, first_sequence + 1}) {
    hosts_[kStandby]->publish(
        FeedMessage{kWallOriginNs, sequence, feed_time_ns, hosts_[kStandby]->read_time_ns(), quote});
  }
  send_heartbeats_for(kSecondNs, kFirstTwoHosts);
  ASSERT_TRUE(get_publisher(kStandby).is_active());
  ASSERT_EQ(get_fresh_bid(), 101);

  hosts_[kLatePublisher]->report_feed_loss();  // At first_sequence.
  send_heartbeats_for(kSecondNs, kFirstTwoHosts);
  ASSERT_EQ(subscriber_->get_status(), Status::kLive);
  test_support::expect_failure("loss-before-gap", [&] { EXPECT_EQ(get_fresh_bid(), 0); });
}

}  // namespace
}  // namespace furlong::simulation
