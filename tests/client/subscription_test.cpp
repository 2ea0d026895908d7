#include "client/subscriber_fixture.hpp"

namespace furlong::test_support {
namespace {

using Subscription = SubscriberFixture;

TEST_F(Subscription, StartsWithSnapshotAndNoGap) {
  host.publish(make_quote(1, 7, {-5, 0, 1, 2}));
  EXPECT_THAT(subscribe(), ElementsAre("snapshot 1:4 IBM BAC XOM", "live"));
  EXPECT_EQ(subscriber->get_fresh_quote(subscriber->find_instrument("BAC").value()), (Quote{-5, 0, 1, 2}));
  EXPECT_EQ(subscriber->get_fresh_quote(kFirstHandle), std::nullopt);
  EXPECT_EQ(subscriber->get_fresh_volume(kFirstHandle), 0U);
  EXPECT_EQ(subscriber->get_fresh_trading_status(kFirstHandle), TradingStatus::kUnspecified);
}

TEST_F(Subscription, DeliversOnlySubscribedSymbolsWithHandlesInOptionOrder) {
  EXPECT_THAT(subscribe({.symbols = {"XOM", "IBM"}}), ElementsAre("snapshot 1:3 XOM IBM", "live"));
  for (const std::uint32_t instrument_id : {0, 1, 2, 1}) host.publish_quotes(instrument_id, 1);
  EXPECT_THAT(drain(), ElementsAre("update 4 IBM", "update 6 XOM"));
  EXPECT_EQ(subscriber->get_sequence(), 7U);
  EXPECT_EQ(subscriber->find_instrument("XOM"), kFirstHandle);
  EXPECT_EQ(subscriber->find_instrument("BAC"), std::nullopt);
}

TEST_F(Subscription, BindsSymbolThatIsDefinedLater) {
  EXPECT_THAT(subscribe({.symbols = {"IPO"}}), ElementsAre("snapshot 1:3", "live"));
  EXPECT_EQ(subscriber->get_fresh_volume(kFirstHandle), std::nullopt);
  host.publish(make_trade(7, 0, {10, 100}));  // Before the definition, so the volume is unknown.
  host.publish(define_symbol(7, "IPO"));
  host.publish(make_trade(7, 0, {11, 5}));
  EXPECT_THAT(drain(), ElementsAre("update 5 IPO", "update 6 IPO"));
  EXPECT_EQ(subscriber->get_fresh_trade(kFirstHandle), (Trade{11, 5}));
  EXPECT_EQ(subscriber->get_fresh_volume(kFirstHandle), std::nullopt);
}

TEST_F(Subscription, GivesNextHandleToNewSymbolWithoutFilter) {
  subscribe();
  EXPECT_EQ(subscriber->find_instrument("IPO"), std::nullopt);
  host.publish(define_symbol(7, "IPO"));
  EXPECT_THAT(drain(), ElementsAre("update 4 IPO"));
  EXPECT_EQ(subscriber->find_instrument("IPO"), InstrumentHandle{3});
}

TEST_F(Subscription, ReportsSymbolChangeAndForgetsOldInstrument) {
  host.publish_quotes(0, 1);
  subscribe({.symbols = {"IBM", "NEW"}});
  host.publish(define_symbol(0, "NEW"));
  host.publish_quotes(0, 1);
  EXPECT_THAT(drain(), ElementsAre("stale", "gap symbol_change 5..5", "snapshot 1:5 IBM NEW", "live", "update 6 NEW"));
  EXPECT_EQ(subscriber->get_last_state(kFirstHandle), InstrumentState{});
  EXPECT_TRUE(subscriber->get_fresh_quote({1}));
}

TEST_F(Subscription, FollowsSymbolToAnotherId) {
  subscribe({.symbols = {"IBM"}});
  host.publish(define_symbol(5, "IBM"));
  EXPECT_THAT(drain(), ElementsAre("stale", "gap symbol_change 4..4", "snapshot 1:4 IBM", "live"));
  host.publish_quotes(0, 1);
  host.publish_quotes(5, 1);
  EXPECT_THAT(drain(), ElementsAre("update 6 IBM"));

  test_time_ns += kMaxAgeNs / 4;
  host.publish(define_symbol(5, "NEW"));  // Id 0 still has the symbol, and its last update is older than the gap.
  EXPECT_THAT(drain(), ElementsAre("stale", "gap symbol_change 7..7", "snapshot 1:7 IBM", "live"));
}

TEST_F(Subscription, IgnoresSymbolChangeOfUnsubscribedInstrument) {
  subscribe({.symbols = {"IBM"}});
  host.publish(define_symbol(1, "NEW"));
  EXPECT_THAT(drain(), IsEmpty());
}

TEST_F(Subscription, IndexShowsEveryReaderOnlyDefinitionsThatChangeSomething) {
  host.publish(define_symbol(1, "BAC"));  // Repeated.
  host.publish(define_symbol(1, "NEW"));
  host.append(define_symbol(1, "BAC"));
  host.publish(define_symbol(1, "NEW"));  // Equal to the table's entry, which trails the batch.
  host.publish(make_gap_update(8, 50));
  host.publish(define_symbol(1, "NEW"));  // Valid again.
  host.publish(define_symbol(1, "NEW"));  // Repeated.
  const std::uint64_t end = host.get_writer().get_state().ring_position;
  host.publish_quotes(0, kKeysPerIndexLine);
  const auto keys = host.get_writer().load_index_block(0);
  EXPECT_THAT(std::span(keys).subspan(end - 7, 7), ElementsAre(2, 0, 0, 0, 0, 0, 2));
}

TEST_F(Subscription, KeepsHandlesWhenIdsDifferBetweenEpochs) {
  host.publish(make_quote(0, 0, {1, 2, 3, 4}));
  subscribe({.symbols = {"IBM", "BAC", "XOM"}});
  const std::vector<InstrumentState> table = host.get_epoch().get_table(4);
  host.begin_epoch({table[1], table[0]});
  host.publish(make_quote(0, 0, {5, 6, 7, 8}));
  EXPECT_THAT(drain(), ElementsAre("stale", "gap epoch_change 5..", "snapshot 2:1 BAC XOM", "live"));
  EXPECT_EQ(subscriber->get_fresh_quote({0}), (Quote{1, 2, 3, 4}));
  EXPECT_EQ(subscriber->get_fresh_quote({1}), (Quote{5, 6, 7, 8}));
  EXPECT_EQ(subscriber->get_fresh_volume({2}), std::nullopt);
}

TEST_F(Subscription, OutlivesSessionsWithMoreSymbolsThanMaxInstruments) {
  subscribe();
  for (std::uint32_t session = 0; session < 5; ++session) {
    host.begin_epoch();
    drain_after(kMaxAgeNs / 2);
    for (std::uint32_t index = 0; index < 8; ++index) {
      host.publish(define_symbol(index, "S" + std::to_string(8 * session + index)));
      host.publish(make_trade(index, 0, {1, 8 * session + index}));
    }
    drain();
  }
  EXPECT_EQ(subscriber->get_instrument_count(), 43U);
  EXPECT_EQ(subscriber->get_fresh_volume(subscriber->find_instrument("S39").value()), 39U);
  EXPECT_EQ(subscriber->get_fresh_volume(subscriber->find_instrument("S31").value()), std::nullopt);
}

TEST_F(Subscription, FeedGapInvalidatesEachFieldUntilItIsRestated) {
  host.publish(make_trade(0, 0, {10, 100}));
  subscribe({.symbols = {"IBM"}});
  host.publish(make_gap_update(5, 50));
  host.publish(make_quote(0, 0, {1, 2, 3, 4}));
  host.publish(make_trade(0, 0, {11, 1}));
  EXPECT_THAT(drain(), ElementsAre("gap feed_gap 5..5", "update 6 IBM not_fresh", "update 7 IBM not_fresh"));
  EXPECT_EQ(subscriber->get_status(), Status::kLive);
  EXPECT_EQ(subscriber->get_fresh_quote(kFirstHandle), std::nullopt) << "the gap may have held a halt";

  Update definition = define_symbol(0, "IBM");
  definition.flags |= kRefreshFlag;
  host.publish(definition);
  host.publish(make_status(0, 0, TradingStatus::kHalted));
  EXPECT_THAT(drain(), ElementsAre("update 8 IBM not_fresh", "update 9 IBM"));
  EXPECT_EQ(subscriber->get_fresh_quote(kFirstHandle), (Quote{1, 2, 3, 4}));
  EXPECT_EQ(subscriber->get_fresh_volume(kFirstHandle), std::nullopt) << "the gap may have held trades";

  host.publish(make_trade_summary(0, 0, {{11, 1}, 500}));
  drain();
  EXPECT_EQ(subscriber->get_fresh_volume(kFirstHandle), 500U);
}

TEST_F(Subscription, SymbolThatReturnsToItsIdAfterAFeedGapDoesNotInheritAQuote) {
  subscribe({.symbols = {"IBM"}});
  host.publish(make_gap_update(4, 50));  // It hides that id 0 got another symbol.
  host.publish(make_quote(0, 0, {1, 2, 3, 4}));
  host.publish(define_symbol(0, "IBM"));
  host.publish(make_status(0, 0, TradingStatus::kTrading));
  drain();
  EXPECT_EQ(subscriber->get_fresh_trading_status(kFirstHandle), TradingStatus::kTrading);
  EXPECT_EQ(subscriber->get_fresh_quote(kFirstHandle), std::nullopt);
}

TEST_F(Subscription, ReportsAnEarlierFeedGapWhileItsInstrumentsAreInvalid) {
  host.publish(make_gap_update(4, 50));
  EXPECT_THAT(subscribe({.symbols = {"IBM"}}), ElementsAre("snapshot 1:4 IBM", "gap feed_gap 4..4", "live"));
  EXPECT_THAT(subscriber->describe_staleness(), HasSubstr("invalid_instrument_count=1"));
  host.get_model().continue_in_new_epoch(4);
  host.install_current_state();
  test_time_ns += kMaxAgeNs / 4;
  EXPECT_THAT(drain(), testing::IsSupersetOf({"snapshot 2:4 IBM", "gap feed_gap 4..4"}));

  host.publish(define_symbol(0, "IBM"));
  host.publish(make_status(0, 0, TradingStatus::kTrading));
  host.publish(make_trade_summary(0, 0, {{kNoPrice, 0}, 0}));
  drain();
  EXPECT_EQ(subscriber->describe_staleness(), "");
  EXPECT_THAT(subscribe({.symbols = {"IBM"}}), ElementsAre("snapshot 2:7 IBM", "live"));
}

TEST_F(Subscription, CountsIdsWhoseDefinitionsWereLostInAFeedGap) {
  host.begin_epoch({});
  host.publish(make_gap_update(1, 50));
  host.publish(define_symbol(0, "IBM"));
  host.publish(make_status(0, 0, TradingStatus::kTrading));
  host.publish(make_trade_summary(0, 0, {{kNoPrice, 0}, 0}));
  host.publish(make_distinct_quote(2, 1));
  host.publish(make_distinct_quote(5, 1));
  EXPECT_THAT(subscribe({}), testing::Contains("gap feed_gap 1..1"));
  EXPECT_THAT(subscriber->describe_staleness(), HasSubstr("invalid_instrument_count=2"));
}

TEST_F(Subscription, RestatementWithTheFlagOfAMoveEndsNoInstrument) {
  Update definition = define_symbol(1, "BAC");
  definition.flags |= detail::kMovedSymbolFlag;
  host.get_writer().append_update(definition, test_time_ns);
  host.get_writer().flush_table();
  EXPECT_THAT(subscribe({}), ElementsAre("snapshot 1:4 IBM BAC XOM", "live"));
}

TEST_F(Subscription, ToleratesHandleThatItDidNotIssue) {
  subscribe({.symbols = {"IBM"}});
  EXPECT_EQ(subscriber->get_fresh_volume({1}), std::nullopt);
  EXPECT_EQ(subscriber->get_last_state({0xFFFF'FFFF}), InstrumentState{});
  EXPECT_EQ(subscriber->get_symbol({1}), "");
}

TEST_F(Subscription, ContinuesAfterMove) {
  subscribe({.symbols = {"IBM"}});
  Subscriber moved = std::move(*subscriber);
  subscriber.reset();
  host.publish_quotes(0, 1);
  EXPECT_THAT(log.drain(moved), ElementsAre("update 4 IBM"));
}

TEST_F(Subscription, RejectsBadOptionsAndNamesTheValue) {
  const auto expect_error = [&](const SubscriberOptions& options, const char* text) {
    EXPECT_THAT([&] { Subscriber(options, host.make_provider()); },
                testing::ThrowsMessage<std::invalid_argument>(HasSubstr(text)));
  };
  expect_error({.stream = ""}, "stream");
  expect_error({.stream = "../test"}, "../test");
  expect_error({.stream = "test", .symbols = {""}}, "symbol=\"\"");
  expect_error({.stream = "test", .symbols = {std::string(25, 'X')}}, "1 to 24 bytes");
  expect_error({.stream = "test", .symbols = {"IBM", "IBM"}}, "duplicate: symbol=\"IBM\"");
  expect_error({.stream = "test", .max_age_ns = -1}, "max_age_ns=-1");
  expect_error({.stream = "test", .max_lag_ns = INT64_MAX}, "max_lag_ns=9223372036854775807");
  expect_error({.stream = "test", .clock = nullptr}, "clock");
}

}  // namespace
}  // namespace furlong::test_support
