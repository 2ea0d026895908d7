// A snapshot that lacks anything is followed by a feed gap, and a restated instrument is reported whole.

#include "client/subscriber_fixture.hpp"

namespace furlong::test_support {
namespace {

class IncompleteState : public SubscriberFixture {
 protected:
  IncompleteState() {
    geometry.user_kind_count = 2;
    host.replace_segment(geometry);
    host.install_current_state();
  }

  void publish_feed_gap() { host.publish(make_gap_update(host.get_epoch().get_last_sequence() + 1, 1000)); }
  void publish_user_value(std::uint32_t kind_index) {
    host.publish(make_user_update(0, 0, kind_index, std::int64_t{7}));
  }
  void restate_instrument(std::uint32_t instrument_id, const char* symbol, bool has_summary = true) {
    Update definition = define_symbol(instrument_id, symbol);
    definition.flags |= kRefreshFlag;
    host.publish(definition);
    host.publish(make_status(instrument_id, 0, TradingStatus::kTrading));
    if (has_summary) host.publish(make_trade_summary(instrument_id, 0, {{kNoPrice, 0}, 0}));
  }
  static bool has_feed_gap(const std::vector<std::string>& events) {
    return std::ranges::any_of(events, [](const std::string& line) { return line.starts_with("gap feed_gap"); });
  }
};

TEST_F(IncompleteState, LostVolumeIsReportedAlthoughItWasZero) {
  publish_feed_gap();
  restate_instrument(0, "IBM", false);
  EXPECT_TRUE(has_feed_gap(subscribe({.symbols = {"IBM"}})));
  restate_instrument(0, "IBM");
  EXPECT_FALSE(has_feed_gap(subscribe({.symbols = {"IBM"}})));
}

TEST_F(IncompleteState, LostUserValueIsReported) {
  publish_user_value(0);
  publish_feed_gap();
  restate_instrument(0, "IBM");
  EXPECT_TRUE(has_feed_gap(subscribe({.symbols = {"IBM"}})));
  publish_user_value(0);
  EXPECT_FALSE(has_feed_gap(subscribe({.symbols = {"IBM"}})));
}

TEST_F(IncompleteState, LostUserValueIsReportedAfterAnotherKindWasRestated) {
  publish_user_value(0);
  publish_user_value(1);
  publish_feed_gap();
  restate_instrument(0, "IBM");
  publish_user_value(0);
  const std::vector<std::string> events = subscribe({.symbols = {"IBM"}});
  ASSERT_TRUE(subscriber->get_fresh_user_value(kFirstHandle, 0));
  ASSERT_FALSE(subscriber->get_fresh_user_value(kFirstHandle, 1));
  EXPECT_TRUE(has_feed_gap(events));
  publish_user_value(1);
  EXPECT_FALSE(has_feed_gap(subscribe({.symbols = {"IBM"}})));
}

TEST_F(IncompleteState, VolumeThatARefreshTradeInvalidatedDuringALapIsReported) {
  subscribe();
  Update trade = make_trade(0, 0, {100, 1});
  trade.flags |= kRefreshFlag;
  host.publish(trade);
  host.publish_quotes(1, 2 * geometry.ring_slots);
  EXPECT_TRUE(has_feed_gap(drain()));
  EXPECT_FALSE(subscriber->get_fresh_volume(kFirstHandle));
  host.publish_quotes(1, 2 * geometry.ring_slots);
  EXPECT_FALSE(has_feed_gap(drain_after(kMaxAgeNs / 4))) << "the loss was reported already";
}

TEST_F(IncompleteState, InvalidQuoteIsReportedWithoutAFeedGap) {
  host.publish_quotes(0, 1);
  host.publish(make_invalidation(0, 0, kQuoteValid));
  EXPECT_TRUE(has_feed_gap(subscribe()));
}

TEST_F(IncompleteState, FeedGapThatCanHaveHiddenSymbolsIsReported) {
  publish_feed_gap();
  restate_instrument(0, "IBM");
  restate_instrument(1, "BAC");
  restate_instrument(2, "XOM");
  EXPECT_TRUE(has_feed_gap(subscribe()));
  EXPECT_TRUE(has_feed_gap(subscribe({.prefixes = {"N"}})));
  EXPECT_FALSE(has_feed_gap(subscribe({.symbols = {"IBM"}})));
  subscriber->subscribe("BAC");
  EXPECT_FALSE(has_feed_gap(drain()));
  subscriber->subscribe("NEW");
  EXPECT_TRUE(has_feed_gap(drain()));
}

TEST_F(IncompleteState, InvalidInstrumentOfANewSegmentIsReported) {
  subscribe();
  host.publish_elsewhere(make_invalidation(0, 0, kStatusValid));
  host.replace_segment(geometry);
  host.install_current_state();
  EXPECT_TRUE(has_feed_gap(drain_after(100 * kMillisecondNs)));
}

TEST_F(IncompleteState, ChangeOfARestatedInstrumentHasTheKindsThatCameWhileItWasInvalid) {
  subscribe({.conflate = true});
  publish_feed_gap();
  host.publish_quotes(0, 1);
  drain();
  restate_instrument(0, "IBM");
  struct {
    static void on_change(const InstrumentState&, const Change& change) {
      EXPECT_TRUE(change.is_fresh() && change.has_kind(UpdateKind::kQuote));
    }
  } handler;
  EXPECT_EQ(subscriber->poll_pending(handler), 1U);
}

using RestatedStream = SubscriberFixture;

TEST_F(RestatedStream, HasNoFreshUpdateOfAnInstrumentThatIsDefinedLater) {
  subscribe();
  host.publish(make_gap_update(4, 9));
  for (const auto& [instrument_id, symbol] : {std::pair(0U, "IBM"), {1U, "BAC"}, {2U, "XOM"}})
    host.publish_batch({define_symbol(instrument_id, symbol), make_status(instrument_id, 0, TradingStatus::kTrading)});
  drain();
  drain_after(20 * kMillisecondNs);
  host.publish_heartbeat();
  drain();
  host.publish(define_symbol(3, "NEW"));
  host.publish_quotes(3, 1);
  host.publish_quotes(0, 1);
  EXPECT_THAT(drain(), ElementsAre("update 11 NEW not_fresh", "update 12 NEW not_fresh", "update 13 IBM"));
}

}  // namespace
}  // namespace furlong::test_support
