#include "client/subscriber_fixture.hpp"

namespace furlong::test_support {
namespace {

constexpr Quote kQuote{1, 2, 3, 4};

class ChangingSubscription : public SubscriberFixture {
 protected:
  ChangingSubscription() : SubscriberFixture(4096) { subscribe({.symbols = {"IBM"}}); }
};

TEST_F(ChangingSubscription, AddedSymbolGetsItsStateWithoutAGap) {
  host.publish(make_quote(1, 0, kQuote));
  const InstrumentHandle instrument = subscriber->subscribe("BAC");
  EXPECT_EQ(instrument.index, 1U);
  EXPECT_EQ(subscriber->get_fresh_quote(instrument), std::nullopt);
  EXPECT_EQ(subscriber->get_poll_timeout_ns(), 0);
  EXPECT_THAT(drain(), ElementsAre("snapshot 1:4 BAC"));
  EXPECT_EQ(subscriber->get_fresh_quote(instrument), kQuote);
  EXPECT_EQ(subscriber->subscribe("BAC"), instrument);
  host.publish_quotes(1, 1);
  EXPECT_THAT(drain(), ElementsAre("update 5 BAC"));
}

TEST_F(ChangingSubscription, AdditionIsPendingWhileTheHostHasNoTable) {
  host.restart_writer_without_table();
  subscriber->subscribe_prefix("B");
  EXPECT_THAT(drain(), ElementsAre("stale"));
  EXPECT_TRUE(subscriber->has_pending_additions());
  host.install_current_state();
  log.after_event = [&](const std::string&) { EXPECT_FALSE(subscriber->has_pending_additions()); };
  EXPECT_THAT(drain_after(kMaxAgeNs / 4), ElementsAre("snapshot 1:3 BAC", "live"));
}

TEST_F(ChangingSubscription, BacklogNeitherRepeatsATradeNorRestartsTheInstrument) {
  host.publish_batch({make_trade(1, 0, {7, 100}), define_symbol(1, "BAC"), make_trade(1, 0, {7, 20})});
  host.publish_quotes(2, 1000);
  host.publish_quotes(0, 1);
  const InstrumentHandle instrument = subscriber->subscribe("BAC");
  subscriber->poll(log);
  host.publish(make_trade(1, 0, {7, 3}));
  EXPECT_THAT(drain(), testing::Contains("update 1007 IBM"));
  EXPECT_EQ(subscriber->get_fresh_volume(instrument), 123U);
}

TEST_F(ChangingSubscription, SlowCopyDoesNotDelayAnAdditionBehindABacklog) {
  // The increment halves with each reading, so the copy's measured duration exceeds all later elapsed time.
  static std::int64_t increment_ns = 0;
  const auto advance_clock = []() noexcept { return test_time_ns += increment_ns /= 2; };
  subscriber.emplace(SubscriberOptions{.stream = "test", .symbols = {"IBM"}, .clock = advance_clock},
                     host.make_provider());
  drain();
  host.publish(make_quote(1, 0, kQuote));
  host.publish_quotes(2, 1000);
  const InstrumentHandle instrument = subscriber->subscribe("BAC");
  increment_ns = kMaxAgeNs / 4;
  subscriber->poll(log);
  ASSERT_TRUE(subscriber->has_pending_additions());
  drain();
  EXPECT_EQ(subscriber->get_fresh_quote(instrument), kQuote);
}

TEST_F(ChangingSubscription, FindsASymbolThatIsDefinedInTheBacklog) {
  host.publish_quotes(0, 200);
  host.publish_batch({define_symbol(3, "NEW"), make_quote(3, 0, kQuote)});
  const InstrumentHandle instrument = subscriber->subscribe("NEW");
  drain();
  drain_after(kMaxAgeNs / 4);
  EXPECT_EQ(subscriber->get_fresh_quote(instrument), kQuote);
}

TEST_F(ChangingSubscription, SnapshotAfterAGapListsAnAddedInstrumentWithoutUpdates) {
  host.begin_epoch(host.get_epoch().get_table(3));
  drain();
  subscriber->subscribe("BAC");
  host.publish_quotes(2, 2 * geometry.ring_slots);
  EXPECT_THAT(drain_after(kMaxAgeNs / 4), ElementsAre("stale", "gap lapped 1..8192", "snapshot 2:8192 BAC", "live"));
}

TEST_F(ChangingSubscription, SnapshotAfterAGapReportsAnAddedInstrumentThatIsIncomplete) {
  host.begin_epoch(host.get_epoch().get_table(3));
  host.publish(make_invalidation(1, 0, kStatusValid));
  drain();
  subscriber->subscribe("BAC");
  host.publish_quotes(2, 2 * geometry.ring_slots);
  EXPECT_THAT(drain_after(kMaxAgeNs / 4), testing::Contains(testing::StartsWith("gap feed")));
}

TEST_F(ChangingSubscription, RemovedSymbolHasNoStateAndKeepsItsHandle) {
  host.publish(make_quote(0, 0, kQuote));
  drain();
  EXPECT_TRUE(subscriber->unsubscribe("IBM"));
  EXPECT_FALSE(subscriber->unsubscribe("IBM"));
  EXPECT_EQ(subscriber->get_fresh_quote(kFirstHandle), std::nullopt);
  EXPECT_EQ(subscriber->find_instrument("IBM"), std::nullopt);
  host.publish(define_symbol(0, "IBM"));
  EXPECT_THAT(drain(), IsEmpty());
  EXPECT_EQ(subscriber->subscribe("IBM"), kFirstHandle);
}

TEST_F(ChangingSubscription, PrefixSelectsPresentAndFutureSymbols) {
  host.publish(define_symbol(3, "IBKR"));
  drain();
  subscriber->subscribe_prefix("IB");
  EXPECT_THAT(drain(), ElementsAre("snapshot 1:4 IBKR"));
  host.publish_batch({define_symbol(4, "IB"), define_symbol(5, "I")});
  EXPECT_THAT(drain(), ElementsAre("update 5 IB"));
  EXPECT_FALSE(subscriber->unsubscribe("IBKR"));
  EXPECT_TRUE(subscriber->unsubscribe_prefix("IB"));
  for (std::uint32_t instrument_id = 0; instrument_id < 6; ++instrument_id) host.publish_quotes(instrument_id, 1);
  EXPECT_THAT(drain(), ElementsAre("update 7 IBM"));
}

TEST_F(ChangingSubscription, LargePrefixIsAddedInShortPolls) {
  constexpr std::uint32_t kCount = 20'000;
  geometry.max_instruments = 3 + kCount;
  host.replace_segment(geometry);
  host.install_current_state();
  for (std::uint32_t index = 0; index < kCount; ++index)
    host.publish(define_symbol(3 + index, "O" + std::to_string(index)));
  subscribe({.symbols = {"IBM"}});
  struct {
    void on_snapshot(const Snapshot& snapshot) {
      added_count += snapshot.changed_instruments.size();
      test_time_ns += kMicrosecondNs * std::ssize(snapshot.changed_instruments);
    }
    void on_status(Status /*status*/) { ADD_FAILURE() << "the status changed: added_count=" << added_count; }
    std::size_t added_count = 0;
  } handler;
  subscriber->subscribe_prefix("O");
  std::uint64_t trade_count = 0;
  for (; subscriber->has_pending_additions(); ++trade_count) {
    host.publish_batch({make_trade(3, 0, {7, 1}), make_trade(2 + kCount, 0, {7, 1})});
    subscriber->poll(handler);
  }
  host.publish_heartbeat();
  subscriber->poll_pending(handler);
  EXPECT_EQ(handler.added_count, kCount);
  for (const char* const symbol : {"O0", "O19999"})
    EXPECT_EQ(subscriber->get_fresh_volume(subscriber->find_instrument(symbol).value_or(kFirstHandle)), trade_count);
}

TEST_F(ChangingSubscription, StartsWithPrefixesOrWithNothing) {
  EXPECT_THAT(subscribe({.prefixes = {"X", "BA"}}), ElementsAre("snapshot 1:3 BAC XOM", "live"));
  EXPECT_THAT(subscribe({.starts_empty = true}), ElementsAre("snapshot 1:3", "live"));
}

TEST_F(ChangingSubscription, CallbackCanGrowTheTableAndRemoveItsOwnInstrument) {
  host.publish_quotes(0, 200);
  log.after_event = [&](const std::string& line) {
    if (line != "update 50 IBM") return;
    for (int index = 0; index < 1000; ++index) subscriber->subscribe(std::to_string(index));
    subscriber->subscribe("XOM");
    subscriber->unsubscribe("IBM");
  };
  const std::vector<std::string> events = drain();
  EXPECT_LT(events.size(), 50 + detail::PollBatch::kMaxUpdateCount);
  EXPECT_EQ(events.back(), "snapshot 1:203 XOM");
  EXPECT_EQ(subscriber->get_last_state(kFirstHandle), InstrumentState{});
}

TEST_F(ChangingSubscription, ListsUndefinedSymbols) {
  subscriber->subscribe("IPO");
  subscriber->subscribe("BAC");
  drain();
  EXPECT_THAT(subscriber->get_undefined_symbols(), ElementsAre("IPO"));
  host.publish(define_symbol(3, "IPO"));
  drain();
  EXPECT_THAT(subscriber->get_undefined_symbols(), IsEmpty());
}

TEST_F(ChangingSubscription, ReportsThatAnAddedInstrumentIsIncomplete) {
  host.publish(make_invalidation(1, 0, kStatusValid));
  drain();
  subscriber->subscribe("BAC");
  EXPECT_THAT(drain(), ElementsAre("snapshot 1:4 BAC", "gap feed_gap 4..4"));
  subscriber->subscribe("XOM");
  EXPECT_THAT(drain(), ElementsAre("snapshot 1:4 XOM"));
  subscriber->unsubscribe("BAC");
  EXPECT_EQ(subscriber->describe_staleness(), "");
}

TEST_F(ChangingSubscription, RefusesBadTextAndASubscriptionToEverything) {
  EXPECT_THROW(subscriber->subscribe(std::string(25, 'X')), std::invalid_argument);
  EXPECT_THROW(subscriber->subscribe_prefix(""), std::invalid_argument);
  EXPECT_EQ(subscriber->get_instrument_count(), 1U);
  subscribe();
  EXPECT_THAT([&] { subscriber->unsubscribe("IBM"); },
              testing::ThrowsMessage<std::invalid_argument>(HasSubstr("starts_empty")));
}

}  // namespace
}  // namespace furlong::test_support
