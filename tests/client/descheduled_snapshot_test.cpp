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
    run_after_checkpoint([&] { host.publish_quotes(0, update_count); });
  }
  void run_after_checkpoint(const std::function<void()>& publish) {
    auto& header = *reinterpret_cast<SegmentHeader*>(host.get_bytes().data());
    const SegmentHeader old_header = header;
    publish();
    header.symbol_change_position = old_header.symbol_change_position;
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

TEST_F(DescheduledSnapshot, FailedAttemptChangesNoState) {
  subscribe();
  const InstrumentState state = subscriber->get_last_state(kFirstHandle);
  publish_after_checkpoint(geometry.ring_slots + 1000);
  EXPECT_THAT(drain(), ElementsAre("stale"));
  EXPECT_EQ(subscriber->get_last_state(kFirstHandle), state);
  host.publish_quotes(0, 1000);
  EXPECT_THAT(drain_after(kMaxAgeNs / 4), ElementsAre(HasSubstr("gap lapped"), HasSubstr("IBM"), "live"));
}

TEST_F(DescheduledSnapshot, SymbolThatChangedDuringItCanBeAddedAgain) {
  subscribe({.symbols = {"IBM", "NEW"}});
  host.publish_quotes(1, geometry.ring_slots + 1000);
  run_after_checkpoint([&] {
    host.publish(define_symbol(0, "NEW"));
    host.publish(make_trade(0, 0, {1, 700}));
    host.publish_quotes(1, 1000);
  });
  ASSERT_THAT(drain(), testing::Contains("live"));
  subscriber->unsubscribe("NEW");
  subscriber->subscribe("NEW");
  drain();
  EXPECT_EQ(subscriber->get_fresh_volume({1}), 700U);
}

TEST_F(DescheduledSnapshot, SucceedsDespiteChangesOfSymbolDuringIt) {
  run_after_checkpoint([&] {
    host.publish(define_symbol(3, "OLD"));
    host.publish(define_symbol(3, "NEW"));
    host.publish(define_symbol(1, "IBM"));
    host.publish(make_trade(1, 0, {1, 700}));
  });
  EXPECT_THAT(subscribe({.symbols = {"IBM", "BAC", "OLD", "NEW"}}), ElementsAre("snapshot 1:7 IBM NEW", "live"));
  EXPECT_EQ(subscriber->get_fresh_volume(kFirstHandle), 700U);
}

TEST_F(DescheduledSnapshot, FeedPositionIsNotTakenFromALappedCheckpoint) {
  run_after_checkpoint([&] {
    host.publish(make_gap_update(4, 1000));
    host.publish_quotes(0, geometry.ring_slots + 1000);
  });
  const StreamState& state = host.get_writer().get_state();
  EXPECT_EQ(host.get_writer().find_feed_position(state.ring_position), std::nullopt);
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
