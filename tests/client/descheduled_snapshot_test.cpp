// A subscriber that loses its CPU in the middle of a snapshot.

#include "client/local_snapshot.hpp"
#include "client/subscriber_fixture.hpp"
#include "client/subscription.hpp"

namespace furlong::test_support {
namespace {

class DescheduledSnapshot : public SubscriberFixture {
 protected:
  DescheduledSnapshot() : SubscriberFixture(1U << 17U) {}

  // Leaves the checkpoint that a subscriber read before it was descheduled for `update_count` updates.
  void publish_after_checkpoint(std::uint64_t update_count) {
    auto& header = *reinterpret_cast<SegmentHeader*>(host.get_bytes().data());
    const SegmentHeader old_header = header;
    host.publish_quotes(0, update_count);
    header.checkpoint_number = old_header.checkpoint_number;
    header.checkpoints = old_header.checkpoints;
  }

  // Zero if the attempt failed.
  std::uint64_t take_snapshot(LocalSnapshot& snapshot) {
    const std::optional<StreamState> state = snapshot.take(host.get_writer(), {}, false);
    return state ? state->next_sequence - 1 : 0;
  }
};

TEST_F(DescheduledSnapshot, AbandonsOneLongReplayButNeverTwo) {
  InstrumentTable table(true, 1);
  const Subscription subscription(table, {.symbols = {"IBM"}});
  table.reserve_ids(geometry.max_instruments);
  LocalSnapshot snapshot(table);
  snapshot.reserve(geometry.max_instruments);
  publish_after_checkpoint(1000);
  EXPECT_EQ(take_snapshot(snapshot), 1003);
  publish_after_checkpoint(70'000);
  EXPECT_EQ(take_snapshot(snapshot), 0);
  EXPECT_EQ(take_snapshot(snapshot), 71'003);
  EXPECT_EQ(table.get_instruments()[0].state.sequence, 71'003);
}

TEST_F(DescheduledSnapshot, DoesNotDelayTheNextSnapshot) {
  static std::int64_t tick_ns = 0;
  tick_ns = 300 * kMillisecondNs;
  subscriber.emplace(SubscriberOptions{.stream = "test", .clock = []() noexcept { return test_time_ns += tick_ns; }},
                     host.make_provider());
  struct {
    void on_status(Status /*status*/) {}
  } handler;
  subscriber->poll(handler);
  ASSERT_EQ(subscriber->get_sequence(), 3);
  // Back to the end of the snapshot, which one more reading of the clock followed.
  test_time_ns -= std::exchange(tick_ns, 0);
  host.publish_elsewhere(make_distinct_quote(0, 1));
  host.install_current_state();
  drain_after(kMillisecondNs);
  EXPECT_EQ(subscriber->get_sequence(), 4);
}

}  // namespace
}  // namespace furlong::test_support
