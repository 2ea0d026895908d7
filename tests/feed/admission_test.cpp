// Mistakes of a feed and of its operator. Each runs as a linked handler's calls, and as datagrams on two lines.

#include <gtest/gtest.h>

#include <memory>
#include <optional>
#include <vector>

#include "feed/live/line_arbiter.hpp"
#include "protocol/sequencer/feed_admission.hpp"
#include "support/checking_feed_sink.hpp"

namespace furlong {
namespace {

using Updates = std::vector<Update>;

constexpr std::uint32_t kMaxInstruments = 8;
constexpr std::int64_t kSession = CheckingFeedSink::kWallOffsetNs;
constexpr std::uint64_t kFarSequence = 1'000'000'000'000;

Update make_symbol(std::uint32_t instrument_id, std::string_view symbol) {
  return make_definition(instrument_id, 0, Symbol::parse(symbol).value_or(Symbol{}));
}
Update make_bid(std::uint32_t instrument_id, Price bid_price) {
  return make_quote(instrument_id, 0, {bid_price, bid_price + 1, 1, 1});
}
Updates make_opening(std::uint32_t instrument_id, std::string_view symbol, Price bid_price) {
  return {make_symbol(instrument_id, symbol), make_status(instrument_id, 0, TradingStatus::kTrading),
          make_bid(instrument_id, bid_price)};
}

// The parameter is true for datagrams. The session starts with IBM at id 0 and BAC at id 1.
class FeedAdmissionTest : public testing::TestWithParam<bool> {
 protected:
  void SetUp() override {
    send(make_opening(0, "IBM", 100));
    send(make_opening(1, "BAC", 14));
  }
  void TearDown() override { EXPECT_EQ(sink_.get_violation(), ""); }

  [[nodiscard]] std::int64_t get_wall_time_ns() const { return sink_.clocks.get_wall_time_ns(); }
  // The source produced it age_ns ago.
  void send_at(FeedPosition position, const Updates& updates, std::int64_t age_ns = 0) {
    now_ns_ += kMicrosecondNs;
    const FeedBatch batch{static_cast<std::int64_t>(position.session_id), position.next_sequence,
                          get_wall_time_ns() - age_ns, now_ns_, updates};
    if (!GetParam()) return admit_batch(batch);
    for (std::size_t line_index = 0; line_index < 2; now_ns_ += kMicrosecondNs) {
      if (arbiter_.add_datagram(batch, now_ns_) == LineArbiter::Result::kConsumed) ++line_index;
      while (const FeedBatch* const ordered = arbiter_.take_message(now_ns_)) admit_batch(*ordered);
    }
  }
  void send(const Updates& updates, std::int64_t age_ns = 0) {
    send_at(position_, updates, age_ns);
    position_.next_sequence += updates.size();
  }
  void send_heartbeats(int duration_ms) {
    for (int index = 0; index < 2 * duration_ms; ++index) {
      now_ns_ += kMillisecondNs / 2;
      send({});
    }
  }
  void admit_batch(const FeedBatch& batch) {
    const PublishResult result = admission_.admit_batch(batch, now_ns_);
    if (result != PublishResult::kAccepted) last_refusal_ = result;
  }

  // Empty unless a reader would present `field` as fresh.
  [[nodiscard]] std::optional<InstrumentState> find_fresh_state(std::string_view symbol, std::uint8_t field) const {
    const auto entries = sink_.get_table().get_entries();
    const auto has_symbol = [&](const InstrumentState& entry) { return entry.symbol.get_text() == symbol; };
    EXPECT_LE(std::ranges::count_if(entries, has_symbol), 1);
    const auto entry = std::ranges::find_if(entries, has_symbol);
    if (entry == entries.end() || now_ns_ - sink_.get_origin_time_ns() > kMillisecondNs) return std::nullopt;
    const std::uint8_t required = field | kDefinitionValid | kStatusValid;
    const std::uint8_t valid_fields = detail::get_valid_fields(*entry, sink_.get_table().get_position().feed_gap);
    return (valid_fields & required) == required ? std::optional(*entry) : std::nullopt;
  }
  [[nodiscard]] std::optional<Price> get_fresh_bid(std::string_view symbol) const {
    const std::optional<InstrumentState> state = find_fresh_state(symbol, kQuoteValid);
    return state ? std::optional(state->quote.bid_price) : std::nullopt;
  }
  [[nodiscard]] std::optional<std::uint64_t> get_fresh_volume(std::string_view symbol) const {
    const std::optional<InstrumentState> state = find_fresh_state(symbol, kVolumeValid);
    return state ? std::optional(state->volume) : std::nullopt;
  }

  CheckingFeedSink sink_{kMaxInstruments};
  std::int64_t& now_ns_ = sink_.now_ns;
  FeedAdmission& admission_ = sink_.admission;
  FeedPosition position_{kSession, 1};
  PublishResult last_refusal_ = PublishResult::kAccepted;
  LineArbiter arbiter_{2 * kMillisecondNs, sink_.clocks.get_wall_time_ns};
};

TEST_P(FeedAdmissionTest, ReportedLossOfAnEmptySessionOutlastsAMessageOfAnEarlierOne) {
  admission_.reset(1, now_ns_);
  const FeedPosition later_start{static_cast<std::uint64_t>(get_wall_time_ns()), 1};
  send_at(later_start, {});
  ASSERT_EQ(admission_.get_position(), later_start);
  admission_.report_loss(now_ns_);
  send({make_bid(0, 101)});
  ASSERT_EQ(admission_.get_position(), position_);
  send_at(later_start, make_opening(0, "IBM", 102));
  EXPECT_EQ(get_fresh_bid("IBM"), 102);
  EXPECT_EQ(get_fresh_volume("IBM"), std::nullopt);
}

TEST_P(FeedAdmissionTest, LatestDefinitionEndsTheOtherIdOfItsSymbol) {
  send(make_opening(0, "BAC", 15));
  EXPECT_EQ(get_fresh_bid("BAC"), 15);
  send(make_opening(0, "XOM", 80));
  send({make_bid(1, 16)});
  EXPECT_EQ(get_fresh_bid("BAC"), std::nullopt);
}

TEST_P(FeedAdmissionTest, MovedSymbolDoesNotLoseItsHaltOrVolumeSilently) {
  send({make_trade(0, 0, {100, 500}), make_status(0, 0, TradingStatus::kHalted), make_symbol(2, "IBM"),
        make_bid(2, 101)});
  EXPECT_EQ(get_fresh_bid("IBM"), std::nullopt);
  send({make_status(2, 0, TradingStatus::kTrading)});
  EXPECT_EQ(get_fresh_bid("IBM"), 101);
  EXPECT_EQ(get_fresh_volume("IBM"), std::nullopt);
}

TEST_P(FeedAdmissionTest, SymbolsThatExchangeIdsDoNotLoseTheirHaltOrVolumeSilently) {
  send({make_trade(1, 0, {14, 500}), make_status(1, 0, TradingStatus::kHalted)});
  send({make_symbol(1, "IBM"), make_symbol(0, "BAC"), make_bid(0, 15), make_symbol(2, "XOM")});
  EXPECT_EQ(get_fresh_bid("BAC"), std::nullopt);
  send({make_status(0, 0, TradingStatus::kTrading)});
  EXPECT_EQ(get_fresh_bid("BAC"), 15);
  EXPECT_EQ(get_fresh_volume("BAC"), std::nullopt);
  EXPECT_EQ(get_fresh_volume("XOM"), 0U);
}

TEST_P(FeedAdmissionTest, UpdatesBeforeADefinitionInvalidateItsDefaults) {
  send({make_trade(4, 0, {80, 500}), make_status(3, 0, TradingStatus::kHalted), make_bid(2, 1)});
  send({make_symbol(4, "XOM"), make_symbol(3, "GE"), make_symbol(2, "F"), make_bid(4, 80), make_bid(3, 20)});
  EXPECT_EQ(get_fresh_bid("XOM"), 80);
  EXPECT_EQ(get_fresh_volume("XOM"), std::nullopt);
  EXPECT_EQ(get_fresh_bid("GE"), std::nullopt);
  EXPECT_EQ(get_fresh_volume("F"), 0U);
}

TEST_P(FeedAdmissionTest, RefreshedTradeAddsNoVolumeAndAnOverflowInvalidatesIt) {
  Update trade = make_trade(0, 0, {100, 500});
  send({trade});
  trade.flags |= kRefreshFlag;
  send({trade, make_trade(1, 0, {14, 1ULL << 63U}), make_trade(1, 0, {14, 1ULL << 63U})});
  EXPECT_EQ(get_fresh_volume("IBM"), 500U);
  EXPECT_EQ(get_fresh_volume("BAC"), std::nullopt);
  trade.trade.size = 600;
  send({trade});
  EXPECT_EQ(get_fresh_volume("IBM"), std::nullopt);
}

TEST_P(FeedAdmissionTest, IdOverTheLimitAffectsNoOtherInstrument) {
  send({make_bid(0, 101), make_bid(kMaxInstruments, 1), make_bid(1, 15)});
  EXPECT_EQ(last_refusal_, PublishResult::kInvalidInstrumentId);
  EXPECT_EQ((*sink_.counters)[Counter::kUpdatesRejected].get(), 1U);
  EXPECT_EQ(get_fresh_bid("IBM"), 101);
  EXPECT_EQ(get_fresh_bid("BAC"), 15);
  EXPECT_EQ(sink_.get_table().get_position().next_sequence, position_.next_sequence);
}

TEST_P(FeedAdmissionTest, InvalidUpdateInvalidatesOnlyItsInstrumentUntilThatIsRestated) {
  for (const Update& update : {make_status(1, 0, TradingStatus{77}), make_symbol(1, ""), Update{1, UpdateKind{200}},
                               make_symbol(kMaxInstruments, "BAC")}) {
    send({update, make_bid(1, 15)});
    EXPECT_EQ(get_fresh_bid("BAC"), std::nullopt);
    EXPECT_EQ(get_fresh_bid("IBM"), 100);
    send(make_opening(1, "BAC", 16));
    EXPECT_EQ(get_fresh_bid("BAC"), 16);
  }
}

TEST_P(FeedAdmissionTest, UnconfiguredUserKindIsReportedAndChangesNothing) {
  send({make_user_update(0, 0, 0, 7)});
  EXPECT_EQ(last_refusal_, PublishResult::kInvalidKind);
  EXPECT_EQ(get_fresh_bid("IBM"), 100);
}

TEST_P(FeedAdmissionTest, DefinitionWithBytesAfterItsSymbolStillMovesIt) {
  Updates opening = make_opening(2, "IBM", 101);
  opening[0].symbol.bytes[9] = 'x';
  send(opening);
  EXPECT_EQ(last_refusal_, PublishResult::kInvalidSymbol);
  EXPECT_EQ(get_fresh_bid("IBM"), 101);
}

TEST_P(FeedAdmissionTest, UpdateOfTheKindFeedGapInvalidatesEverything) {
  send({Update{1, UpdateKind::kFeedGap}, make_bid(0, 101)});
  EXPECT_EQ(get_fresh_bid("IBM"), std::nullopt);
}

TEST_P(FeedAdmissionTest, LaterSessionReplacesTheStateAndTheEarlierOneNeverReturns) {
  const FeedPosition old_position = std::exchange(position_, {kSession + 1, 1});
  send(make_opening(0, "BAC", 15));
  now_ns_ += 3600 * kSecondNs;
  admit_batch({kSession, old_position.next_sequence, get_wall_time_ns(), now_ns_, Updates{make_bid(0, 101)}});
  EXPECT_EQ(last_refusal_, PublishResult::kSupersededSession);
  send_at({kSession, 1}, make_opening(0, "IBM", 102));
  send_heartbeats(5);
  EXPECT_EQ(get_fresh_bid("BAC"), 15);
  EXPECT_EQ(get_fresh_bid("IBM"), std::nullopt);
}

TEST_P(FeedAdmissionTest, ReusedSessionStartIsAConflictUntilAResetOrALaterSession) {
  for (const bool is_reset : {true, false}) {
    position_.next_sequence = is_reset ? 1 : 2;
    for (int count = 0; count < 4; ++count) send(make_opening(0, "BAC", 15));
    send_heartbeats(50);
    EXPECT_TRUE(admission_.has_conflict());
    EXPECT_EQ(get_fresh_bid("BAC"), std::nullopt);
    if (is_reset) {
      admission_.reset(1, now_ns_);
      arbiter_.forget_positions();
    }
    position_ = {kSession + (is_reset ? 0UL : 1UL), 1};
    send(make_opening(0, "BAC", 16));
    EXPECT_EQ(get_fresh_bid("BAC"), 16);
  }
}

TEST_P(FeedAdmissionTest, ReplayFromTheStartChangesNothing) {
  const std::int64_t trade_ns = now_ns_;
  send({make_bid(0, 101), make_trade(0, 0, {101, 500})});
  now_ns_ += kSecondNs;
  send_at({kSession, 1}, make_opening(0, "IBM", 100), now_ns_ - kSecondNs);
  send_at({kSession, 8}, {make_trade(0, 0, {101, 500})}, now_ns_ - trade_ns);
  EXPECT_EQ(get_fresh_bid("IBM"), std::nullopt);
  send_heartbeats(1);
  EXPECT_EQ(get_fresh_bid("IBM"), 101);
  EXPECT_EQ(get_fresh_volume("IBM"), 500U);
}

TEST_P(FeedAdmissionTest, HeartbeatOfAnotherPositionNeitherVouchesNorDiscards) {
  for (const FeedPosition position : {FeedPosition{kSession + 1, 1}, FeedPosition{kSession + 1, 7},
                                      FeedPosition{kSession, 2}, FeedPosition{kSession, kFarSequence}}) {
    for (int count = 0; count < 30; ++count, now_ns_ += kSecondNs) {
      send_at(position, {});
      EXPECT_TRUE(count == 0 || !get_fresh_bid("IBM"));
    }
    send_heartbeats(1);
    EXPECT_EQ(get_fresh_bid("IBM"), 100);
  }
}

TEST_P(FeedAdmissionTest, JumpIsAGapThatASnapshotRepairsWithoutASequence) {
  position_.next_sequence = kFarSequence;
  send({make_bid(0, 101)});
  send_heartbeats(5);
  EXPECT_EQ(get_fresh_bid("IBM"), std::nullopt);
  const Updates opening = make_opening(0, "IBM", 102);
  EXPECT_EQ(admission_.admit_snapshot({kSession, kFarSequence, opening}, now_ns_), PublishResult::kOutOfSequence);
  EXPECT_EQ(get_fresh_bid("IBM"), std::nullopt);
  EXPECT_EQ(admission_.admit_snapshot({kSession, kFarSequence + 1, opening}, now_ns_), PublishResult::kAccepted);
  EXPECT_EQ(get_fresh_bid("IBM"), 102);
  EXPECT_EQ(admission_.get_position(), position_);
}

TEST_P(FeedAdmissionTest, ImpossibleSessionStartChangesNothing) {
  for (const std::int64_t start_ns : {std::int64_t{0}, std::int64_t{20270108}, kSession + 60 * kSecondNs}) {
    admit_batch({start_ns, 1, get_wall_time_ns(), now_ns_, make_opening(0, "BAC", 15)});
    EXPECT_EQ(std::exchange(last_refusal_, {}), PublishResult::kInvalidSessionStart);
    send_at({static_cast<std::uint64_t>(start_ns), 1}, make_opening(0, "BAC", 15));
    send({make_bid(0, start_ns)});
    EXPECT_EQ(get_fresh_bid("IBM"), start_ns);
  }
}

TEST_P(FeedAdmissionTest, WholeDelayAddsToTheAge) {
  now_ns_ += kSecondNs;
  send({make_bid(0, 101)}, 300 * kMillisecondNs);
  EXPECT_NEAR(now_ns_ - sink_.get_origin_time_ns(), 300 * kMillisecondNs, kMillisecondNs);
  send({make_bid(0, 102)}, 2 * kMillisecondNs);
  EXPECT_EQ(get_fresh_bid("IBM"), std::nullopt);
  send({make_bid(0, 103)}, kMillisecondNs / 2);
  EXPECT_EQ(get_fresh_bid("IBM"), 103);
}

TEST_P(FeedAdmissionTest, SnapshotReplacesOnlyATableWithAGapAndOnlyOnce) {
  const auto load = [&](std::uint64_t next_sequence) {
    return admission_.admit_snapshot({kSession, next_sequence, make_opening(0, "IBM", 102)}, now_ns_);
  };
  EXPECT_EQ(load(position_.next_sequence), PublishResult::kSnapshotNotNeeded);
  EXPECT_EQ(load(position_.next_sequence + 5), PublishResult::kSnapshotNotNeeded);
  EXPECT_EQ(load(1), PublishResult::kInvalidSequence);
  EXPECT_EQ(get_fresh_bid("IBM"), 100);
  admission_.report_loss(now_ns_);
  position_.next_sequence += 5;
  EXPECT_EQ(load(position_.next_sequence), PublishResult::kAccepted);
  EXPECT_EQ(load(position_.next_sequence), PublishResult::kSnapshotNotNeeded);
  EXPECT_EQ(admission_.get_position(), position_);
  EXPECT_EQ(get_fresh_bid("IBM"), 102);
  EXPECT_EQ(get_fresh_volume("IBM"), std::nullopt);
  EXPECT_EQ(get_fresh_bid("BAC"), std::nullopt);
}

TEST_P(FeedAdmissionTest, MessagesYieldAnyNumberOfUpdatesOnce) {
  for (const std::size_t trade_count : {0, 2, 1, 0, 100}) {
    const Updates trades(trade_count, make_trade(0, 0, {100, 1}));
    const FeedMessage message{kSession, position_.next_sequence++, get_wall_time_ns(), now_ns_, trades};
    EXPECT_EQ(admission_.admit_message(message, now_ns_), PublishResult::kAccepted);
    EXPECT_EQ(admission_.admit_message(message, now_ns_), PublishResult::kAccepted);
  }
  EXPECT_EQ(get_fresh_volume("IBM"), 103U);
}

TEST_P(FeedAdmissionTest, RefusedUpdateIsAGapEvenIfItsSequenceIsUsedAgain) {
  const Updates halt{make_status(0, 0, TradingStatus::kHalted)};
  admit_batch({kSession, position_.next_sequence, get_wall_time_ns(), now_ns_ + kMillisecondNs, halt});
  EXPECT_EQ(last_refusal_, PublishResult::kInvalidArrivalTime);
  send({make_bid(0, 101)});
  send_heartbeats(2);
  EXPECT_EQ(get_fresh_bid("IBM"), std::nullopt);
}

TEST_P(FeedAdmissionTest, HeartbeatWithoutATimeKeepsPricesFreshOnlyWithAgesFromArrival) {
  now_ns_ += kSecondNs;
  admit_batch({kSession, position_.next_sequence, kNoFeedTime, now_ns_});
  EXPECT_EQ(last_refusal_, PublishResult::kAccepted);
  EXPECT_EQ(get_fresh_bid("IBM"), std::nullopt);
  sink_.config.feed_clock = FeedClock::kArrival;
  admit_batch({kSession, position_.next_sequence, kNoFeedTime, now_ns_});
  EXPECT_EQ(get_fresh_bid("IBM"), 100);
}

// Publishes one message for a standby whose stream has `mark`.
PublishResult admit_under_mark(const FeedMark& mark, std::int64_t feed_time_ns, bool is_feed_shared) {
  CheckingFeedSink standby(kMaxInstruments, is_feed_shared);
  standby.stream.feed_session_id = kSession;
  standby.stream.feed_mark = mark;
  return standby.admission.admit_message({kSession, 1, feed_time_ns, standby.now_ns}, standby.now_ns);
}

TEST(FeedMark, OfAnEmptyStreamContradictsAMessageFromBeforeItsHeartbeats) {
  CheckingFeedSink active(kMaxInstruments);
  ASSERT_EQ(active.admission.admit_heartbeat({kSession, 1, kSession + kSecondNs, active.now_ns}, active.now_ns),
            PublishResult::kAccepted);
  EXPECT_EQ(admit_under_mark(active.admission.make_mark(), kSession, true), PublishResult::kFeedConflict);
  EXPECT_EQ(admit_under_mark(active.admission.make_mark(), kSession + kSecondNs, true), PublishResult::kAccepted);
}

TEST(FeedMark, OfAnEmptyStreamDoesNotInheritTheTimeOfALaterMessage) {
  CheckingFeedSink successor(kMaxInstruments);
  successor.stream.feed_session_id = kSession;
  successor.stream.feed_mark = {kSession + kSecondNs, 100};
  ASSERT_EQ(successor.admission.admit_heartbeat({kSession, 1, kSession, successor.now_ns}, successor.now_ns),
            PublishResult::kAccepted);
  EXPECT_EQ(admit_under_mark(successor.admission.make_mark(), kSession, true), PublishResult::kAccepted);
}

TEST(FeedMark, AllowsJitterOnlyBetweenSeparateHandlers) {
  const FeedMark mark{kSession, 2};
  EXPECT_EQ(admit_under_mark(mark, kSession + kMillisecondNs, false), PublishResult::kAccepted);
  EXPECT_EQ(admit_under_mark(mark, kSession + kMillisecondNs, true), PublishResult::kFeedConflict);
}

INSTANTIATE_TEST_SUITE_P(Sources, FeedAdmissionTest, testing::Bool(),
                         [](const auto& test) { return test.param ? "udp" : "linked"; });

}  // namespace
}  // namespace furlong
