// Mistakes of a feed and of its operator. Each runs as a linked handler's calls, and as datagrams on two lines.

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <memory>
#include <optional>
#include <vector>

#include "feed/live/line_arbiter.hpp"
#include "protocol/publisher/feed_admission.hpp"
#include "support/checking_feed_sink.hpp"

namespace furlong {
namespace {

using testing::ElementsAre;
using Updates = std::vector<Update>;

constexpr std::uint32_t kMaxInstruments = 8;
constexpr std::uint64_t kSession = 5;
constexpr std::uint64_t kRestartedSession = kSession + kSessionRestartIncrement;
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

  void send_at(FeedPosition position, const Updates& updates) {
    now_ns_ += kMicrosecondNs;
    const FeedBatch message{position.session_id, position.next_sequence, now_ns_, updates};
    if (!GetParam()) return admit_message(message);
    std::vector<std::byte> bytes(get_feed_datagram_size(updates.size()));
    encode_feed_datagram(message, 1, bytes);
    FeedDatagram datagram;
    ASSERT_EQ(decode_feed_datagram(bytes, 1, datagram), FeedDropReason::kNone);
    for (std::size_t line_index = 0; line_index < 2; now_ns_ += kMicrosecondNs) {
      if (arbiter_.add_datagram(datagram, now_ns_, now_ns_, line_index) == LineArbiter::Result::kConsumed) ++line_index;
      while (const FeedBatch* const ordered = arbiter_.take_message(now_ns_)) admit_message(*ordered);
    }
  }
  void send(const Updates& updates) {
    send_at(position_, updates);
    position_.next_sequence += updates.size();
  }
  void send_heartbeats(int duration_ms) {
    for (int index = 0; index < 2 * duration_ms; ++index) {
      now_ns_ += kMillisecondNs / 2;
      send({});
    }
  }
  void send_many_bids(std::uint64_t update_count, Price first_price) {
    for (Price price = first_price; price < first_price + static_cast<Price>(update_count);) {
      Updates updates(32);
      for (Update& update : updates) update = make_bid(0, price++);
      send(updates);
    }
  }
  void admit_message(const FeedBatch& message) {
    const PublishResult result = admission_.admit_message(message, now_ns_);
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

  std::int64_t now_ns_ = kSecondNs;
  FeedPosition position_{kSession, 1};
  PublishResult last_refusal_ = PublishResult::kAccepted;
  std::unique_ptr<Counters> counters_ = std::make_unique<Counters>();
  CheckingFeedSink sink_{kMaxInstruments};
  FeedAdmission admission_{{.max_instruments = kMaxInstruments}, *counters_, sink_};
  LineArbiter arbiter_{2 * kMillisecondNs, 4096};
};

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
  EXPECT_EQ((*counters_)[Counter::kUpdatesRejected].get(), 1U);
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

TEST_P(FeedAdmissionTest, RestartUnderTheSameIdIsFollowedAtOnce) {
  position_ = {kSession, 1};
  send(make_opening(0, "BAC", 15));
  send(make_opening(1, "IBM", 101));
  send({make_bid(0, 16)});
  EXPECT_EQ(get_fresh_bid("IBM"), 101);
  EXPECT_EQ(get_fresh_bid("BAC"), 16);
  EXPECT_THAT(sink_.get_session_ids(), ElementsAre(kSession, kRestartedSession));
}

TEST_P(FeedAdmissionTest, RestartKeepsAnOpeningThatLookedLikeARepeat) {
  position_ = {kSession, 1};
  send(make_opening(0, "IBM", 100));
  send(make_opening(1, "BAC", 15));
  EXPECT_EQ(get_fresh_bid("IBM"), 100);
  EXPECT_EQ(get_fresh_bid("BAC"), 15);
}

TEST_P(FeedAdmissionTest, RestartThatIdlesAfterTheSameOpeningIsFollowed) {
  position_ = {kSession, 1};
  send(make_opening(0, "IBM", 100));
  send_heartbeats(50);
  EXPECT_EQ(get_fresh_bid("BAC"), std::nullopt);
  send_heartbeats(60);
  EXPECT_EQ(get_fresh_bid("IBM"), 100);
  EXPECT_EQ(get_fresh_bid("BAC"), std::nullopt);
}

TEST_P(FeedAdmissionTest, RestartIsNoticedLongAfterItsLostOpening) {
  send_many_bids(2 * FeedHistory::kOpeningCount, 1000);
  position_.next_sequence = FeedHistory::kOpeningCount + 5;
  send_many_bids(FeedHistory::kSampleInterval, 1);
  EXPECT_THAT(sink_.get_session_ids(), ElementsAre(kSession, kRestartedSession));
  EXPECT_EQ(get_fresh_bid("IBM"), std::nullopt);
}

TEST_P(FeedAdmissionTest, LateMessagesFromBeforeARestartChangeNothing) {
  position_ = {kSession, 1};
  send({make_symbol(0, "BAC"), make_bid(0, 15)});
  send_at({kSession, 4}, make_opening(1, "BAC", 14));
  send_at({kSession, 7}, {});
  send_at({kSession, 1}, make_opening(0, "IBM", 100));
  send_heartbeats(200);
  EXPECT_EQ(get_fresh_bid("BAC"), 15);
  EXPECT_THAT(sink_.get_session_ids(), ElementsAre(kSession, kRestartedSession));
}

TEST_P(FeedAdmissionTest, SlowReplayFromTheStartNeverMovesTheStateBack) {
  constexpr std::uint64_t kPartCount = FeedHistory::kOpeningCount / 16;
  send_many_bids(32 * kPartCount, 0);
  position_ = {kSession, 1};
  SetUp();
  for (Price part = 0; part < 32; ++part, now_ns_ += 50 * kMillisecondNs)
    send_many_bids(kPartCount, part * Price{kPartCount});
  send({make_bid(0, 7)});
  EXPECT_EQ(get_fresh_bid("IBM"), 7);
  EXPECT_THAT(sink_.get_session_ids(), ElementsAre(kSession));
}

TEST_P(FeedAdmissionTest, OneHeartbeatWithAWrongSequenceOrSessionLosesNoState) {
  for (const FeedPosition& position : {FeedPosition{kSession, kFarSequence}, {kSession, 1}, {99, 7}, {99, 1}, {1, 7}}) {
    send_at(position, {});
    send_heartbeats(200);
    EXPECT_EQ(get_fresh_bid("IBM"), 100);
  }
  EXPECT_THAT(sink_.get_session_ids(), ElementsAre(kSession));
}

TEST_P(FeedAdmissionTest, FeedThatStaysFarAheadHasAGap) {
  position_.next_sequence = kFarSequence;
  send_heartbeats(110);
  EXPECT_EQ(admission_.get_position(), position_);
  EXPECT_EQ(get_fresh_bid("IBM"), std::nullopt);
}

TEST_P(FeedAdmissionTest, FeedIsFollowedBackAfterOneUpdateFarAhead) {
  send_at({kSession, kFarSequence}, {make_bid(0, 1)});
  send(make_opening(0, "IBM", 101));
  send_heartbeats(120);
  EXPECT_EQ(get_fresh_bid("IBM"), 101);
}

TEST_P(FeedAdmissionTest, SupersededSessionIsNotAdoptedAgain) {
  send_at({kSession + 1, 1}, make_opening(0, "IBM", 200));
  position_ = {kSession, 1};
  SetUp();
  send_heartbeats(3000);
  send(make_opening(0, "IBM", 100));
  EXPECT_EQ(get_fresh_bid("IBM"), std::nullopt);
  EXPECT_EQ(last_refusal_, PublishResult::kSupersededSession);
  EXPECT_THAT(sink_.get_session_ids(), ElementsAre(kSession, kSession + 1));
}

TEST_P(FeedAdmissionTest, NewOpeningUnderThePreviousIdIsANewSession) {
  send_at({kSession + 1, 1}, make_opening(0, "IBM", 200));
  send_at({kSession, 1}, make_opening(0, "IBM", 300));
  EXPECT_EQ(get_fresh_bid("IBM"), 300);
}

TEST_P(FeedAdmissionTest, NewOpeningUnderAnyEarlierIdIsANewSession) {
  send_at({kSession + 1, 1}, make_opening(0, "IBM", 200));
  send_at({kSession + 2, 1}, make_opening(0, "IBM", 300));
  position_ = {kSession, 1};
  send(make_opening(0, "IBM", 100));
  EXPECT_EQ(get_fresh_bid("IBM"), 300);
  send(make_opening(1, "BAC", 15));
  EXPECT_EQ(get_fresh_bid("IBM"), 100);
  EXPECT_EQ(get_fresh_bid("BAC"), 15);
}

TEST_P(FeedAdmissionTest, CaptureFromBeforeALateJoinIsNoRestart) {
  position_ = {kSession + 1, 50'000};
  send_many_bids(512, 0);
  send_heartbeats(10);
  position_.next_sequence = 900;
  send_heartbeats(500);
  send(make_opening(0, "IBM", 50));
  EXPECT_EQ(get_fresh_bid("IBM"), std::nullopt);
}

TEST_P(FeedAdmissionTest, LateLineNeitherConfirmsAnEarlierRunNorDiscardsTheNewOpening) {
  position_ = {kSession + 1, 900};
  send(make_opening(0, "IBM", 200));
  send_heartbeats(10);
  send_at({kSession + 1, 1}, make_opening(1, "IBM", 300));
  for (int index = 0; index < 200; ++index, now_ns_ += 200 * kMicrosecondNs) {
    send_at({kSession + 1, 4}, {});
    send({});
  }
  EXPECT_EQ(get_fresh_bid("IBM"), std::nullopt);
  position_.next_sequence = 4;
  send_heartbeats(110);
  EXPECT_EQ(get_fresh_bid("IBM"), 300);
}

TEST_P(FeedAdmissionTest, ReplayFromTheStartRepairsAFeedGap) {
  ++position_.next_sequence;
  send_heartbeats(5);
  position_ = {kSession, 1};
  SetUp();
  send({make_bid(0, 101)});
  send_heartbeats(5);
  EXPECT_EQ(get_fresh_bid("IBM"), 101);
}

TEST_P(FeedAdmissionTest, LateDuplicateOfAnEarlierSessionLosesNoState) {
  position_ = {kSession + 1, 1};
  send(make_opening(0, "IBM", 200));
  for (const std::uint64_t session_id : {kSession, kSession - 1}) {
    send_at({session_id, 1}, make_opening(0, "IBM", 100));
    send_heartbeats(200);
    EXPECT_EQ(get_fresh_bid("IBM"), 200);
  }
}

TEST_P(FeedAdmissionTest, LowerSessionIsAdoptedWithItsOpeningOnceItAloneIsLive) {
  send_at({2, 1}, make_opening(1, "IBM", 200));
  for (int index = 0; index < 300; ++index) {
    send_at({2, 4}, {});
    send_heartbeats(1);
  }
  EXPECT_EQ(get_fresh_bid("IBM"), 100);
  position_ = {2, 4};
  send_heartbeats(110);
  EXPECT_EQ(get_fresh_bid("IBM"), 200);
}

TEST_P(FeedAdmissionTest, LowerSessionWithoutAnOpeningIsAdoptedOnlyAfterTenSeconds) {
  position_ = {2, 50};
  send(make_opening(1, "IBM", 200));
  send_heartbeats(9900);
  EXPECT_EQ(get_fresh_bid("IBM"), std::nullopt);
  send_heartbeats(200);
  EXPECT_EQ(get_fresh_bid("IBM"), 200);
}

TEST_P(FeedAdmissionTest, JumpThatArrivedBeforeThePublishedUpdatesIsNotFollowed) {
  const std::int64_t arrival_time_ns = now_ns_;
  send({make_bid(0, 101)});
  admit_message({kSession, kFarSequence, arrival_time_ns, make_opening(0, "IBM", 100)});
  EXPECT_EQ(get_fresh_bid("IBM"), 101);
}

TEST_P(FeedAdmissionTest, SecondRestartReplacesAnOpeningThatAwaitsConfirmation) {
  send_at({2, 1}, make_opening(0, "IBM", 200));
  position_ = {2, 1};
  send(make_opening(0, "BAC", 20));
  send({make_bid(0, 21)});
  send_heartbeats(120);
  EXPECT_EQ(get_fresh_bid("IBM"), std::nullopt);
  EXPECT_EQ(get_fresh_bid("BAC"), 21);
}

TEST_P(FeedAdmissionTest, EarlierSessionThatRanBesideTheCurrentOneIsSuperseded) {
  for (int index = 0; index < 300; ++index) {
    send_at({2, 900}, {});
    send_heartbeats(1);
  }
  position_ = {2, 900};
  send_heartbeats(2000);
  send(make_opening(0, "IBM", 50));
  EXPECT_THAT(sink_.get_session_ids(), ElementsAre(kSession));
}

TEST_P(FeedAdmissionTest, HeartbeatWithoutAPositionRenewsNoFreshnessWhileMessagesAreIgnored) {
  send_at({kSession + 1, 1}, make_opening(0, "IBM", 200));
  for (const std::optional<Price> expected_bid : {std::optional<Price>(200), std::optional<Price>()}) {
    send({make_bid(0, 101)});
    now_ns_ += 2 * kMillisecondNs;
    admission_.admit_heartbeat(now_ns_, now_ns_);
    EXPECT_EQ(get_fresh_bid("IBM"), expected_bid);
  }
}

TEST_P(FeedAdmissionTest, FutureArrivalTimeIsRefusedAndNoHeartbeatHidesThat) {
  const Updates updates{make_bid(0, 101)};
  admit_message({kSession, position_.next_sequence, now_ns_ + kMillisecondNs, updates});
  EXPECT_EQ(last_refusal_, PublishResult::kInvalidArrivalTime);
  send_heartbeats(2);
  EXPECT_EQ(get_fresh_bid("IBM"), std::nullopt);
}

INSTANTIATE_TEST_SUITE_P(Sources, FeedAdmissionTest, testing::Bool(),
                         [](const auto& test) { return test.param ? "udp" : "linked"; });

}  // namespace
}  // namespace furlong
