#include "client/subscriber_fixture.hpp"

namespace furlong::test_support {
namespace {

constexpr Quote kQuote{1, 2, 3, 4};

struct ChangeHandler {
  std::function<void(const InstrumentState&, const Change&)> callback;
  void on_change(const InstrumentState& state, const Change& change) const { callback(state, change); }
};

class Conflation : public SubscriberFixture {
 protected:
  Conflation() : SubscriberFixture(4096) {}
};

TEST_F(Conflation, DeliversTheFirstSnapshotAsChanges) {
  EXPECT_THAT(subscribe({.symbols = {"XOM", "NEW"}, .conflate = true}),
              ElementsAre("snapshot 1:3 XOM", "live", "change XOM 0..3 count=0 snapshot"));
}

TEST_F(Conflation, MergesTheUpdatesOfEachInstrument) {
  subscribe({.conflate = true});
  host.publish_quotes(2, 2);
  host.publish_quotes(0, 500);
  host.publish(make_trade(2, 0, {7, 8}));
  EXPECT_THAT(drain(), ElementsAre("change XOM 4..506 count=3", "change IBM 6..505 count=500"));
}

TEST_F(Conflation, SlowProgramStaysLiveAndGetsEachInstrumentInTurn) {
  subscribe({.conflate = true});
  const auto publish_for_one_callback = [&] {
    for (const std::uint32_t instrument_id : {0, 0, 0, 0, 1, 0, 0, 0, 0, 2}) {
      test_time_ns += 10 * kMicrosecondNs;
      host.publish_quotes(instrument_id, 20);
    }
  };
  std::vector<std::uint32_t> handles;
  const ChangeHandler handler{[&](const InstrumentState& state, const Change& change) {
    EXPECT_EQ(state, host.get_epoch().get_state(change.instrument.index, host.get_epoch().get_last_sequence()));
    publish_for_one_callback();
    EXPECT_TRUE(change.is_fresh());
    EXPECT_EQ(change.instrument.index, handles.size() % 3);
    handles.push_back(change.instrument.index);
  }};
  publish_for_one_callback();
  for (int poll_count = 0; poll_count < 60; ++poll_count) EXPECT_EQ(subscriber->poll(handler), 1U);
  EXPECT_EQ(subscriber->get_poll_timeout_ns(), 0);
}

TEST_F(Conflation, OldUpdateGivesAFreshStateWhileTheStreamIsLive) {
  subscribe({.conflate = true});
  host.publish_quotes(0, 1);
  test_time_ns += 2 * kMaxAgeNs;
  host.publish_heartbeat();
  EXPECT_THAT(drain(), ElementsAre("stale", "live", "change IBM 4..4 count=1"));
  host.publish_quotes(0, 1);
  EXPECT_THAT(drain_after(2 * kMaxAgeNs), ElementsAre("stale", "change IBM 5..5 count=1 not_fresh"));
}

TEST_F(Conflation, FreshStateOmitsAQuoteFromBeforeAFeedGap) {
  subscribe({.conflate = true});
  host.publish_batch({make_quote(0, 0, kQuote), make_gap_update(5, 50), define_symbol(0, "IBM"),
                      make_status(0, 0, TradingStatus::kTrading)});
  const ChangeHandler handler{[](const InstrumentState& state, const Change& change) {
    EXPECT_TRUE(change.is_fresh());
    EXPECT_TRUE(change.has_kind(UpdateKind::kStatus));
    EXPECT_FALSE(change.has_kind(UpdateKind::kTrade));
    EXPECT_EQ(state.quote, InstrumentState{}.quote);
  }};
  EXPECT_EQ(subscriber->poll_pending(handler), 1U);
}

TEST_F(Conflation, RequestRepeatsAStateThatWasNotFresh) {
  subscribe({.conflate = true});
  host.publish_quotes(0, 1);
  EXPECT_THAT(drain_after(2 * kMaxAgeNs), ElementsAre("stale", "change IBM 4..4 count=1 not_fresh"));
  log.after_event = [&](const std::string& line) {
    if (line != "live") return;
    for (const std::uint32_t index : {0, 1, 99}) subscriber->request_change({index});
  };
  host.publish_quotes(1, 1);
  EXPECT_THAT(drain(), ElementsAre("live", "change BAC 5..5 count=1", "change IBM 0..4 count=0"));
}

TEST_F(Conflation, RequestsFromOnChangeWaitForNewerData) {
  subscribe({.conflate = true});
  log.after_event = [&](const std::string&) {
    ASSERT_LT(log.lines.size(), 100U);
    for (const std::uint32_t index : {0, 1}) subscriber->request_change({index});
  };
  host.publish_quotes(0, 1);
  EXPECT_THAT(drain(), ElementsAre("change IBM 4..4 count=1", "change BAC 0..2 count=0"));
  EXPECT_FALSE(subscriber->has_work());
  test_time_ns += kMicrosecondNs;
  host.publish_heartbeat();
  EXPECT_THAT(drain(), ElementsAre("change IBM 0..4 count=0", "change BAC 0..2 count=0"));
}

TEST_F(Conflation, PollEndsIfOnChangeRequestsEachChangeThatIsNotFresh) {
  subscribe({.conflate = true});
  int call_count = 0;
  const ChangeHandler handler{[&](const InstrumentState&, const Change& change) {
    if (++call_count < 100 && !change.is_fresh()) subscriber->request_change(change.instrument);
  }};
  host.publish_quotes(0, 1);
  test_time_ns += 2 * kMaxAgeNs;
  EXPECT_EQ(subscriber->poll_pending(handler), 1U);
  host.publish_heartbeat();
  EXPECT_EQ(subscriber->poll_pending(handler), 1U);
  EXPECT_FALSE(subscriber->has_work());
}

TEST_F(Conflation, PollFromACallbackThrowsAndLosesNothing) {
  for (const bool conflate : {false, true}) {
    subscribe({.conflate = conflate});
    log.after_event = [&](const std::string&) { EXPECT_THROW(subscriber->poll(log), std::logic_error); };
    host.publish_batch({make_quote(0, 0, kQuote), make_quote(1, 0, kQuote)});
    EXPECT_THAT(drain(), testing::SizeIs(2));
  }
}

TEST_F(Conflation, ContinuesAfterACallbackThrows) {
  subscribe({.conflate = true});
  host.publish_quotes(0, 1);
  host.publish_quotes(1, 1);
  const ChangeHandler handler{[](const InstrumentState&, const Change&) { throw std::runtime_error("test"); }};
  EXPECT_THROW(subscriber->poll(handler), std::runtime_error);
  EXPECT_THAT(drain(), ElementsAre("change BAC 5..5 count=1"));
}

TEST_F(Conflation, RefusesAHandlerOfTheOtherMode) {
  struct {
    void on_update(const Update&, const Delivery&) {}
  } update_handler;
  subscribe({.conflate = true});
  EXPECT_THROW(subscriber->poll(update_handler), std::invalid_argument);
  subscribe();
  EXPECT_THROW(subscriber->poll(ChangeHandler{}), std::invalid_argument);
}

}  // namespace
}  // namespace furlong::test_support
