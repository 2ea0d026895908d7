// One call of poll_pending delivers everything that was pending, and ends although the stream continues.

#include "client/subscriber_fixture.hpp"

namespace furlong::test_support {
namespace {

class PendingWork : public SubscriberFixture {
 protected:
  PendingWork() : SubscriberFixture(1U << 19U) {}
};

TEST_F(PendingWork, LongBacklogOfALateStreamIsDeliveredByOneCall) {
  constexpr std::uint64_t kBacklog = 300'000;
  subscribe({.replay_until_lapped = true});
  host.publish_quotes(0, kBacklog);
  struct Handler {
    TestHost* host;
    void on_update(const Update&, const Delivery&) const {
      test_time_ns += kMicrosecondNs;
      host->publish_quotes(0, 1);
    }
  };
  const std::size_t update_count = subscriber->poll_pending(Handler{&host});
  EXPECT_GE(update_count, kBacklog);
  EXPECT_LT(update_count, kBacklog + 10'000);
}

TEST_F(PendingWork, EveryQueuedChangeIsDeliveredByOneCall) {
  subscribe({.conflate = true});
  for (const std::uint32_t instrument_id : {0, 1, 2}) host.publish_quotes(instrument_id, 1);
  log.after_event = [&](const std::string&) {
    test_time_ns += kMaxAgeNs / 10;
    host.publish_quotes(0, 1);
  };
  subscriber->poll_pending(log);
  EXPECT_THAT(log.lines, testing::Contains("change XOM 6..6 count=1"));
}

// The processor time of the replay is quadratic if each poll reads the ring up to the writer's cursor.
TEST_F(PendingWork, AdditionDoesNotSlowTheReplayOfABacklog) {
  subscribe({.symbols = {"IBM"}});
  const auto measure_replay_ns = [&] {
    struct {
      void on_status(Status /*status*/) {}
    } handler;
    host.publish_quotes(0, 200'000);
    const std::int64_t start_ns = detail::read_clock_ns(CLOCK_THREAD_CPUTIME_ID);
    EXPECT_EQ(subscriber->poll_pending(handler), 200'000U);
    return detail::read_clock_ns(CLOCK_THREAD_CPUTIME_ID) - start_ns;
  };
  const std::int64_t baseline_ns = measure_replay_ns();
  const InstrumentHandle instrument = subscriber->subscribe("BAC");
  EXPECT_LT(measure_replay_ns(), 10 * baseline_ns + 100 * kMillisecondNs);
  EXPECT_TRUE(subscriber->get_fresh_volume(instrument));
}

TEST_F(PendingWork, ChangeOfSymbolBeforeMostOfARingSkipsOnlyItsDefinition) {
  subscribe({.replay_until_lapped = true});
  const std::uint64_t backlog = geometry.ring_slots / 4 * 3;
  host.publish_quotes(0, geometry.ring_slots / 2);
  drain();
  host.publish(define_symbol(1, "NEW"));
  host.publish_quotes(0, backlog);
  EXPECT_EQ(std::ranges::count_if(drain(), [](const std::string& line) { return line.starts_with("update"); }),
            backlog);
}

TEST_F(PendingWork, MovesOfSymbolsTakeLinearTime) {
  constexpr std::uint32_t kMoveCount = 20'000;
  geometry.max_instruments = 2 * kMoveCount;
  host.replace_segment(geometry);
  host.begin_epoch();
  subscribe({.replay_until_lapped = true});
  const auto measure_definitions_ns = [&](std::uint32_t first_id) {
    SegmentWriter& writer = host.get_writer();
    for (std::uint32_t index = 0; index < kMoveCount; ++index) {
      writer.append_update(define_symbol(first_id + index, "S" + std::to_string(index)), test_time_ns);
      writer.append_update(make_trade(first_id + index, 0, {1, 1}), test_time_ns);
    }
    writer.commit();
    struct {
      void on_status(Status /*status*/) {}
    } handler;
    const std::int64_t start_ns = detail::read_clock_ns(CLOCK_THREAD_CPUTIME_ID);
    EXPECT_GE(subscriber->poll_pending(handler), kMoveCount);
    return detail::read_clock_ns(CLOCK_THREAD_CPUTIME_ID) - start_ns;
  };
  const std::int64_t baseline_ns = measure_definitions_ns(0);
  EXPECT_LT(measure_definitions_ns(kMoveCount), 30 * baseline_ns + 200 * kMillisecondNs);
}

}  // namespace
}  // namespace furlong::test_support
