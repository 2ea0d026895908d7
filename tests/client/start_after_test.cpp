#include "client/subscriber_fixture.hpp"

namespace furlong::test_support {
namespace {

using testing::Contains;
using testing::Not;

class StartAfter : public SubscriberFixture {
 protected:
  StartAfter() : SubscriberFixture(1024) {}

  ReaderPosition get_position(std::uint64_t sequence) { return {host.get_writer().get_state().epoch, sequence}; }
};

TEST_F(StartAfter, DeliversTheLaterUpdatesAsNotFreshAndThenTheSnapshot) {
  host.publish_quotes(0, 2);
  host.publish_heartbeat();
  host.publish_quotes(1, 1);
  log.after_event = [&](const std::string& line) {
    EXPECT_EQ(subscriber->get_fresh_quote(kFirstHandle).has_value(), !line.starts_with("update")) << line;
  };
  EXPECT_THAT(subscribe({.start_after = get_position(4)}),
              ElementsAre("update 5 IBM not_fresh", "update 6 BAC not_fresh", "snapshot 1:6 IBM BAC XOM", "live"));
  log.after_event = nullptr;
  host.publish_quotes(2, 1);
  EXPECT_THAT(drain(), ElementsAre("update 7 XOM"));
}

TEST_F(StartAfter, CountsNoTradeTwiceInTheState) {
  for (int index = 0; index < 3; ++index) host.publish(make_trade(1, 0, {5, 10}));
  host.publish_quotes(0, 1);
  EXPECT_THAT(subscribe({.symbols = {"BAC"}, .start_after = get_position(5)}),
              ElementsAre("update 6 BAC not_fresh", "snapshot 1:7 BAC", "live"));
  EXPECT_EQ(subscriber->get_fresh_volume(kFirstHandle), 30U);
}

TEST_F(StartAfter, NewestPositionHasOnlyTheSnapshot) {
  EXPECT_THAT(subscribe({.start_after = get_position(3)}), ElementsAre("snapshot 1:3 IBM BAC XOM", "live"));
}

TEST_F(StartAfter, WaitsForAHostThatIsBehindThePosition) {
  EXPECT_THAT(subscribe({.symbols = {"IBM"}, .start_after = get_position(5)}), IsEmpty());
  EXPECT_EQ(subscriber->get_resume_position(), get_position(5));
  host.publish_quotes(0, 3);
  EXPECT_THAT(drain(), ElementsAre("update 6 IBM not_fresh", "snapshot 1:6 IBM", "live"));
}

TEST_F(StartAfter, ResumePositionIsThatOfTheLastDeliveredUpdate) {
  std::vector<std::uint64_t> sequences;
  log.after_event = [&](const std::string& line) {
    if (line.starts_with("update")) sequences.push_back(subscriber->get_resume_position().sequence);
  };
  host.publish_quotes(0, 2);
  subscribe({.start_after = get_position(3)});
  Update part = make_distinct_quote(0, 1);
  part.flags = 0;
  host.publish_batch({part, part, make_distinct_quote(0, 2)});
  drain();
  EXPECT_THAT(sequences, ElementsAre(4, 5, 6, 7, 8));
  EXPECT_EQ(subscriber->get_resume_position(), get_position(8));
}

TEST_F(StartAfter, ReportsAFeedGapInItsOrder) {
  host.publish_quotes(0, 1);
  host.publish(make_gap_update(5, 9));
  host.publish_quotes(0, 1);
  const std::vector<std::string> events = subscribe({.symbols = {"IBM"}, .start_after = get_position(3)});
  EXPECT_THAT(std::vector(events.begin(), events.begin() + 4),
              ElementsAre("update 4 IBM not_fresh", "gap feed_gap 5..5", "update 6 IBM not_fresh", "snapshot 1:6 IBM"));
}

TEST_F(StartAfter, LappedPositionIsAGap) {
  host.publish_quotes(0, 2000);
  EXPECT_THAT(subscribe({.symbols = {"IBM"}, .start_after = get_position(10)}),
              ElementsAre("gap lapped 11..2003", "snapshot 1:2003 IBM", "live"));
}

TEST_F(StartAfter, LapDuringTheDeliveryIsAGapFromTheNextUpdate) {
  host.publish_quotes(0, 10);
  log.after_event = [&](const std::string& line) {
    if (line.starts_with("update 5 ")) host.publish_quotes(0, 2000);
  };
  const std::vector<std::string> events = subscribe({.symbols = {"IBM"}, .start_after = get_position(3)});
  EXPECT_THAT(std::vector(events.begin(), events.begin() + 4),
              ElementsAre("update 4 IBM not_fresh", "update 5 IBM not_fresh", "gap lapped 6..13", "snapshot 1:13 IBM"));
  EXPECT_THAT(drain(), Contains("gap lapped 14..2013"));
}

TEST_F(StartAfter, SnapshotOfTheHostIsAGap) {
  host.publish_elsewhere(make_quote(0, 0, {}));
  host.install_current_state();
  EXPECT_THAT(subscribe({.symbols = {"IBM"}, .start_after = get_position(3)}),
              ElementsAre("gap host_recovery 4..4", "snapshot 1:4 IBM", "live"));
}

TEST_F(StartAfter, GivesNoUpdateOfAnIdToItsLaterSymbol) {
  host.publish_quotes(0, 1);
  host.publish(define_symbol(0, "NEW"));
  EXPECT_THAT(subscribe({.symbols = {"NEW"}, .start_after = get_position(3)}),
              ElementsAre("gap symbol_change 4..5", "snapshot 1:5 NEW", "live"));
}

TEST_F(StartAfter, ContinuesAcrossAFailoverOnlyFromAPositionThatTheNewEpochHas) {
  host.publish_quotes(0, 1);
  const Epoch epoch = get_position(0).epoch;
  SegmentWriter& writer = host.get_writer();
  writer.continue_in_epoch({2}, {{epoch, 5}}, {0, -kNoTimeNs, 0}, test_time_ns);
  writer.append_update(make_quote(0, 0, {}), test_time_ns);
  writer.commit();
  subscriber.emplace(SubscriberOptions{.stream = "test", .clock = &get_test_time_ns, .start_after = {epoch, 3}},
                     host.make_provider());
  struct {
    void on_update(const Update&, const Delivery& delivery) {
      positions.push_back({delivery.epoch, delivery.sequence});
    }
    std::vector<ReaderPosition> positions;
  } handler;
  subscriber->poll_pending(handler);
  EXPECT_THAT(handler.positions, ElementsAre(ReaderPosition{epoch, 4}, ReaderPosition{{2}, 5}));
  for (const ReaderPosition& position : {ReaderPosition{epoch, 5}, ReaderPosition{{1, 7}, 3}}) {
    EXPECT_THAT(
        subscribe({.symbols = {"IBM"}, .start_after = position}),
        ElementsAre("gap epoch_change " + std::to_string(position.sequence + 1) + "..", "snapshot 2:5 IBM", "live"));
  }
}

TEST_F(StartAfter, ContinuesFromUpdatesThatTheHostHadBeforeTheNewPublisher) {
  host.publish_quotes(0, 2);
  const Epoch epoch = get_position(0).epoch;
  SegmentWriter& writer = host.get_writer();
  writer.continue_in_epoch({2}, {{epoch, 4}}, {0, -kNoTimeNs, 0}, test_time_ns);
  writer.append_update(make_quote(0, 0, {}), test_time_ns);
  writer.commit();
  EXPECT_THAT(subscribe({.symbols = {"IBM"}, .start_after = {epoch, 5}}),
              ElementsAre("update 6 IBM not_fresh", "snapshot 2:6 IBM", "live"));
  EXPECT_THAT(subscribe({.symbols = {"IBM"}, .start_after = {epoch, 6}}), Contains("gap epoch_change 7.."));
}

TEST_F(StartAfter, ListingUnderAnUnusedLowerIdIsNoGap) {
  host.publish(define_symbol(5, "HIGH"));
  host.publish_quotes(0, 1);
  host.publish(define_symbol(3, "NEW"));
  EXPECT_THAT(subscribe({.symbols = {"IBM", "NEW"}, .start_after = get_position(4)}),
              ElementsAre("update 5 IBM not_fresh", "update 6 NEW not_fresh", "snapshot 1:6 IBM NEW", "live"));
  host.publish_quotes(4, 1);  // It precedes the definition, so it is not of that symbol.
  host.publish(define_symbol(4, "LATE"));
  EXPECT_THAT(subscribe({.symbols = {"LATE"}, .start_after = get_position(6)}), Contains("gap symbol_change 7..8"));
}

TEST_F(StartAfter, WritersCrashAfterARepeatedDefinitionIsNoGap) {
  host.publish(define_symbol(0, "IBM"));
  host.restart_writer();
  EXPECT_THAT(subscribe({.symbols = {"IBM"}, .start_after = get_position(3)}),
              ElementsAre("update 4 IBM not_fresh", "snapshot 1:4 IBM", "live"));
}

TEST_F(StartAfter, WaitsForAHostThatHasNotReachedThePositionsEpoch) {
  const Epoch epoch = get_position(0).epoch;
  EXPECT_THAT(subscribe({.symbols = {"IBM"}, .start_after = {{2}, 4}}), IsEmpty());
  EXPECT_THAT(drain_after(2 * kSecondNs), ElementsAre("blind"));
  SegmentWriter& writer = host.get_writer();
  writer.continue_in_epoch({2}, {{epoch, 4}}, {0, -kNoTimeNs, 0}, test_time_ns);
  for (int count = 0; count < 2; ++count) writer.append_update(make_quote(0, 0, {}), test_time_ns);
  writer.commit();
  EXPECT_THAT(drain_after(kMaxAgeNs / 4), ElementsAre("update 5 IBM not_fresh", "snapshot 2:5 IBM", "live"));
}

TEST_F(StartAfter, HostThatStaysLiveInAnEarlierEpochIsAGap) {
  EXPECT_THAT(subscribe({.symbols = {"IBM"}, .start_after = {{7}, 5}}), IsEmpty());
  test_time_ns += kSecondNs / 2;
  host.publish_heartbeat();
  EXPECT_THAT(drain(), ElementsAre("gap epoch_change 6..", "snapshot 1:3 IBM", "live"));
}

TEST(LongHistory, IsDeliveredByOneCallOfPollPending) {
  TestHost host({.max_instruments = 8, .ring_slots = 32'768, .max_age_ns = kMillisecondNs});
  host.publish(define_symbol(0, "IBM"));
  host.publish_quotes(0, 20'000);
  Subscriber subscriber(
      {.stream = "test", .clock = &get_test_time_ns, .start_after = {host.get_epoch().get_epoch(), 1}},
      host.make_provider());
  EventLog log{.subscriber = &subscriber};
  EXPECT_EQ(subscriber.poll_pending(log), 20'000U);
  EXPECT_EQ(log.lines.back(), "live");
}

TEST_F(StartAfter, LongHistoryTakesSeveralPollsAndSurvivesANewSegmentAndAnException) {
  host.publish_quotes(0, 900);
  subscriber.emplace(SubscriberOptions{.stream = "test", .clock = &get_test_time_ns, .start_after = get_position(3)},
                     host.make_provider());
  log.subscriber = &*subscriber;
  EXPECT_LT(subscriber->poll(log), 900U);
  EXPECT_TRUE(subscriber->has_work());
  host.replace_segment(geometry);
  test_time_ns += kSecondNs / 2;
  log.after_event = [](const std::string&) { throw std::runtime_error("callback"); };
  EXPECT_THROW(subscriber->poll(log), std::runtime_error);
  log.after_event = nullptr;
  const std::vector<std::string> events = drain();
  for (std::size_t index = 0; index < 900; ++index)
    ASSERT_EQ(events.at(index), "update " + std::to_string(index + 4) + " IBM not_fresh");
  EXPECT_EQ(events.at(900), "snapshot 1:903 IBM BAC XOM");
  EXPECT_THAT(events, Not(Contains("live")));
}

TEST_F(StartAfter, IsRefusedWithConflation) {
  EXPECT_THROW(subscribe({.conflate = true, .start_after = get_position(3)}), std::invalid_argument);
}

}  // namespace
}  // namespace furlong::test_support
