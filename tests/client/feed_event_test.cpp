// No query, change or snapshot shows a part of a feed event as fresh.

#include "client/subscriber_fixture.hpp"

namespace furlong::test_support {
namespace {

using testing::Contains;

constexpr std::uint32_t kIbm = 0;
constexpr std::uint32_t kBac = 1;
constexpr std::uint32_t kXom = 2;

// Also logs event ends, and the bid that a query gives in each on_update.
struct EventEndLog : EventLog {
  // NOLINTNEXTLINE(bugprone-derived-method-shadowing-base-method): a handler's callbacks are found by name.
  void on_update(const Update& update, const Delivery& delivery) {
    const std::optional<Quote> quote = subscriber->get_fresh_quote(delivery.instrument);
    add("update " + std::to_string(update.quote.bid_price) + (delivery.is_fresh() ? "" : " not_fresh") +
        (quote ? " query=" + std::to_string(quote->bid_price) : "") + (delivery.is_event_end ? " last" : ""));
  }
  void on_event_end() { add("end"); }
};

class FeedEvent : public SubscriberFixture {
 protected:
  FeedEvent() : SubscriberFixture(8192) {}

  static Update make_last(std::uint32_t instrument_id, Price bid) {
    return make_quote(instrument_id, 0, {bid, bid, 1, 1});
  }
  static Update make_part(std::uint32_t instrument_id, Price bid) {
    Update update = make_last(instrument_id, bid);
    update.flags = 0;
    return update;
  }
  std::vector<std::string> drain_events() {
    end_log.subscriber = &*subscriber;
    do subscriber->poll(end_log);
    while (subscriber->has_work());
    return std::exchange(end_log.lines, {});
  }
  [[nodiscard]] std::optional<Price> get_fresh_bid(std::string_view symbol) const {
    const std::optional<Quote> quote = subscriber->get_fresh_quote(subscriber->find_instrument(symbol).value());
    return quote ? std::optional(quote->bid_price) : std::nullopt;
  }

  EventEndLog end_log;
};

TEST_F(FeedEvent, IsHeldBackUntilItsEndAndThenQueriedWhole) {
  host.publish(make_last(kIbm, 1));
  subscribe();
  const std::int64_t fresh_until_ns = subscriber->get_fresh_until_ns();
  host.publish_batch({make_part(kIbm, 2), make_part(kIbm, 3)});
  EXPECT_THAT(drain_events(), IsEmpty());
  EXPECT_EQ(get_fresh_bid("IBM"), 1);
  EXPECT_EQ(subscriber->get_fresh_until_ns(), fresh_until_ns);
  host.publish_batch({make_last(kIbm, 4), make_last(kIbm, 5)});
  EXPECT_THAT(drain_events(), ElementsAre("update 2 query=4", "update 3 query=4", "update 4 query=4 last", "end",
                                          "update 5 query=5 last", "end"));
}

TEST_F(FeedEvent, MessageIsOneEventAlthoughEachUpdateHasTheFlag) {
  subscribe();
  Update first = make_last(kIbm, 1);
  first.reserved = kPartialStep;
  host.publish(first);
  EXPECT_THAT(drain_events(), IsEmpty());
  host.publish(make_last(kIbm, 2));
  EXPECT_THAT(drain_events(), ElementsAre("update 1 query=2", "update 2 query=2 last", "end"));
}

TEST_F(FeedEvent, RefreshAndEmptyMessageEndAnEvent) {
  subscribe();
  Update refresh = make_last(kIbm, 1);
  refresh.flags = kRefreshFlag;
  host.publish_batch({refresh, make_part(kIbm, 2)});
  host.get_writer().append_update(make_invalidation(0, 0, 0), test_time_ns);
  EXPECT_THAT(drain_events(), ElementsAre("update 1 query=1 last", "end", "update 2 query=2 last", "end"));
}

TEST_F(FeedEvent, FilteredSubscriberGetsAnEndThatIsOnAnotherInstrument) {
  subscribe({.symbols = {"IBM"}});
  for (const std::uint64_t backlog_count : {0, 500}) {  // With a backlog it scans the id index.
    host.publish_quotes(kXom, backlog_count);
    host.publish_batch({make_part(kIbm, 1), make_last(kBac, 2), make_part(kIbm, 3), make_part(kBac, 4),
                        make_part(kIbm, 5), make_last(kBac, 6), make_last(kBac, 7)});
    host.publish_quotes(kXom, backlog_count);
    EXPECT_THAT(drain_events(),
                ElementsAre("update 1 query=1 last", "end", "update 3 query=5", "update 5 query=5 last", "end"));
  }
}

TEST_F(FeedEvent, EndThatNeverComesLeavesTheSubscriberStale) {
  subscribe();
  host.publish(make_part(kIbm, 1));
  test_time_ns += kMaxAgeNs * 7 / 8;
  host.publish(make_part(kIbm, 2));
  EXPECT_THAT(drain_events(), ElementsAre("stale"));
}

TEST_F(FeedEvent, InstrumentsOfAPausedEventAreNotFreshUntilItEnds) {
  host.publish_batch({make_last(kIbm, 1), make_last(kXom, 2)});
  subscribe({.symbols = {"IBM", "XOM"}});
  host.publish(make_part(kIbm, 3));
  host.publish_heartbeat();
  EXPECT_THAT(drain_events(), ElementsAre("update 3 not_fresh"));
  EXPECT_EQ(get_fresh_bid("IBM"), std::nullopt);
  EXPECT_EQ(get_fresh_bid("XOM"), 2);
  EXPECT_THAT(subscriber->describe_staleness(), HasSubstr("first_sequence=6"));
  host.publish(make_last(kBac, 4));
  EXPECT_THAT(drain_events(), ElementsAre("end"));
  EXPECT_EQ(get_fresh_bid("IBM"), 3);
}

TEST_F(FeedEvent, ClockBoundInsideAnEventKeepsItHeldAndLimitsItsDeadlines) {
  subscribe();
  host.publish(make_part(kIbm, 1));
  host.get_writer().set_clock_bound({-2 * kMaxAgeNs, -kNoTimeNs, 0});
  EXPECT_THAT(drain_events(), IsEmpty());
  host.publish(make_last(kIbm, 2));
  EXPECT_THAT(drain_events(), ElementsAre("stale", "update 1 not_fresh", "update 2 not_fresh last", "end"));
}

TEST_F(FeedEvent, HostsOwnRecordsInsideAnEventKeepItHeld) {
  subscribe();
  host.publish(make_part(kIbm, 1));
  host.get_writer().set_feed_mark({.next_sequence = 5});
  host.get_writer().set_flags(kInLossFlag);
  host.get_writer().commit();
  EXPECT_THAT(drain_events(), IsEmpty());
  host.publish(make_last(kIbm, 2));
  EXPECT_THAT(drain_events(), ElementsAre("update 1 query=2", "update 2 query=2 last", "end"));
}

TEST_F(FeedEvent, FlagsBehindAHeldEventExplainItsStalePeriod) {
  subscribe();
  host.publish(make_part(kIbm, 1));
  host.get_writer().stop();
  EXPECT_THAT(drain_after(2 * kMaxAgeNs), ElementsAre("stale"));
  Subscriber later({.stream = "test", .clock = &get_test_time_ns}, host.make_provider());
  log.drain(later);
  EXPECT_EQ(subscriber->describe_staleness(), later.describe_staleness());
}

TEST_F(FeedEvent, ListingThatWasHeldIsNotFreshWithoutItsStatus) {
  constexpr std::uint32_t kNew = 3;
  subscribe({.max_age_ns = kSecondNs});
  host.publish(make_gap_update(4, 6));
  for (const auto& [instrument_id, symbol] : {std::pair(kIbm, "IBM"), {kBac, "BAC"}, {kXom, "XOM"}})
    host.publish_batch({define_symbol(instrument_id, symbol), make_status(instrument_id, 0, TradingStatus::kTrading)});
  drain();
  drain_after(100 * kMillisecondNs);
  Update definition = define_symbol(kNew, "NEW");
  definition.flags = 0;
  host.publish(definition);
  EXPECT_THAT(drain(), IsEmpty());
  EXPECT_THAT(drain_after(100 * kMillisecondNs), IsEmpty());  // The subscriber checks whether all are valid again.
  host.publish_batch({make_last(kNew, 1), make_last(kNew, 2)});
  EXPECT_THAT(drain(), ElementsAre("update 11 NEW not_fresh", "update 12 NEW not_fresh", "update 13 NEW not_fresh"));
  host.publish(make_status(kNew, 0, TradingStatus::kTrading));
  EXPECT_THAT(drain(), ElementsAre("update 14 NEW"));
}

TEST_F(FeedEvent, EventThatIsTooLargeToHoldBackIsFreshOnlyOnceItsEndIsRead) {
  subscribe();
  constexpr Price kUpdateCount = 3 * detail::PollBatch::kMaxEventSize;
  for (Price bid = 1; bid < kUpdateCount; ++bid) host.publish(make_part(kIbm, bid));
  host.publish(make_last(kIbm, kUpdateCount));
  const std::vector<std::string> events = drain_events();
  ASSERT_THAT(events, testing::SizeIs(kUpdateCount + 1));
  EXPECT_THAT(std::span(events).first(kUpdateCount - 1),
              testing::Each(testing::MatchesRegex("update [0-9]+ (not_fresh|query=3072)")));
  EXPECT_THAT(std::span(events).last(2), ElementsAre("update 3072 query=3072 last", "end"));
}

TEST_F(FeedEvent, EventThatAFeedGapCutsIsNotFreshUntilRestated) {
  subscribe();
  host.publish_batch({make_part(kIbm, 1), make_gap_update(5, 7)});
  EXPECT_THAT(drain_events(), ElementsAre("update 1 not_fresh", "gap feed_gap 5..5"));
  EXPECT_EQ(get_fresh_bid("IBM"), std::nullopt);
  host.publish_batch({define_symbol(kIbm, "IBM"), make_status(kIbm, 0, TradingStatus::kTrading), make_last(kIbm, 2)});
  drain_events();
  EXPECT_EQ(get_fresh_bid("IBM"), 2);
}

TEST_F(FeedEvent, SnapshotInsideAnEventHasItsInstrumentsNotFresh) {
  host.publish_batch({make_last(kXom, 1), make_part(kIbm, 2)});
  host.install_current_state();  // The ring no longer shows the event's start, as after a network snapshot.
  subscribe();
  EXPECT_EQ(get_fresh_bid("IBM"), std::nullopt);
  EXPECT_EQ(get_fresh_bid("XOM"), 1);
  host.publish(make_part(kBac, 3));
  EXPECT_THAT(drain_events(), IsEmpty());
  host.publish(make_last(kBac, 4));
  EXPECT_THAT(drain_events(), ElementsAre("update 3 query=4", "update 4 query=4 last", "end"));
  EXPECT_EQ(get_fresh_bid("IBM"), 2);
}

TEST_F(FeedEvent, SnapshotIncludesAnEndThatIsWrittenButNotCommitted) {
  host.publish(make_part(kIbm, 1));
  host.append(make_last(kIbm, 2));
  EXPECT_THAT(subscribe(), Contains("snapshot 1:5 IBM BAC XOM"));
  EXPECT_EQ(get_fresh_bid("IBM"), 2);
}

TEST_F(FeedEvent, InstrumentThatIsAddedInsideItsEventIsNotFresh) {
  subscribe({.symbols = {"XOM"}});
  host.publish(make_part(kIbm, 1));
  subscriber->subscribe("IBM");
  EXPECT_THAT(drain_events(), ElementsAre("snapshot 1:4 IBM"));
  EXPECT_EQ(get_fresh_bid("IBM"), std::nullopt);
  host.publish(make_last(kBac, 2));
  EXPECT_THAT(drain_events(), ElementsAre("end"));
  EXPECT_EQ(get_fresh_bid("IBM"), 1);
}

TEST_F(FeedEvent, HeldEventOfARemovedInstrumentDoesNotDelayAnAddition) {
  subscribe({.symbols = {"IBM"}});
  host.publish(make_part(kIbm, 1));
  host.get_writer().set_clock_bound({0, -kNoTimeNs, 0});
  host.get_writer().commit();
  subscriber->subscribe("XOM");
  end_log.subscriber = &*subscriber;
  subscriber->poll(end_log);
  ASSERT_TRUE(subscriber->has_pending_additions());
  subscriber->unsubscribe("IBM");
  for (int count = 0; count < 4; ++count) subscriber->poll(end_log);
  EXPECT_FALSE(subscriber->has_pending_additions());
  EXPECT_THAT(end_log.lines, ElementsAre("snapshot 1:4 XOM"));
}

TEST_F(FeedEvent, UpdatesBeforeTheFirstSnapshotHaveTheirEventEnds) {
  host.publish_batch(
      {make_part(kIbm, 1), make_part(kBac, 2), make_part(kIbm, 3), make_last(kBac, 4), make_part(kIbm, 5)});
  subscriber.emplace(SubscriberOptions{.stream = "test",
                                       .symbols = {"IBM"},
                                       .clock = &get_test_time_ns,
                                       .start_after = {host.get_epoch().get_epoch(), 3}},
                     host.make_provider());
  EXPECT_THAT(drain_events(), ElementsAre("update 1 not_fresh", "update 3 not_fresh last", "end", "update 5 not_fresh",
                                          "snapshot 1:8 IBM", "live"));
  host.publish(make_last(kBac, 6));
  EXPECT_THAT(drain_events(), ElementsAre("end"));
}

TEST_F(FeedEvent, ChangeMergesWholeEventsOnly) {
  subscribe({.conflate = true});
  host.publish_batch({make_last(kIbm, 1), make_part(kIbm, 2)});
  EXPECT_THAT(drain_events(), ElementsAre("change IBM 4..4 count=1"));
  host.publish(make_last(kBac, 3));
  EXPECT_THAT(drain_events(), ElementsAre("change IBM 5..5 count=1", "change BAC 6..6 count=1"));
}

TEST_F(FeedEvent, ChangeOfAPausedEventIsRepeatedOnceAtItsEnd) {
  subscribe({.symbols = {"IBM"}, .conflate = true});
  host.publish(make_part(kIbm, 1));
  host.publish_heartbeat();
  EXPECT_THAT(drain_events(), ElementsAre("change IBM 4..4 count=1 not_fresh"));
  ++test_time_ns;
  host.publish_heartbeat();
  EXPECT_THAT(drain_events(), IsEmpty());
  host.get_writer().append_update(make_last(kBac, 2), test_time_ns);
  EXPECT_THAT(drain_events(), ElementsAre("change IBM 0..4 count=0"));
}

TEST_F(FeedEvent, CallbackThatThrowsLosesNoEventEnd) {
  subscribe({.symbols = {"IBM", "BAC"}});
  host.publish_batch({make_last(kIbm, 1), make_part(kIbm, 2), make_part(kIbm, 3), make_last(kBac, 4)});
  end_log.after_event = [](const std::string& line) {
    if (line.starts_with("update")) throw std::runtime_error("test");
  };
  EXPECT_THROW(drain_events(), std::runtime_error);
  EXPECT_THROW(drain_events(), std::runtime_error);
  EXPECT_EQ(get_fresh_bid("BAC"), 4);
  subscriber->unsubscribe("BAC");
  end_log.after_event = {};
  EXPECT_THAT(drain_events(),
              ElementsAre("update 1 query=1 last", "end", "update 2 query=3", "update 3 query=3 last", "end"));
}

}  // namespace
}  // namespace furlong::test_support
