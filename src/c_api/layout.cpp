// The C API passes these types and enumerators through without translation, so they must equal their C++ counterparts.

#include <cstddef>

#include "furlong/events.hpp"
#include "furlong/feed_message.hpp"
#include "furlong/furlong.h"
#include "furlong/instrument_state.hpp"
#include "furlong/subscriber.hpp"

#define FURLONG_ASSERT_FIELD(Type, field)                                                                           \
  static_assert(sizeof(Furlong##Type) == sizeof(Type) && offsetof(Furlong##Type, field) == offsetof(Type, field) && \
                sizeof(Furlong##Type::field) == sizeof(Type::field))
#define FURLONG_ASSERT_VALUE(c_value, cpp_value) static_assert(static_cast<int>(c_value) == static_cast<int>(cpp_value))

namespace furlong {

FURLONG_ASSERT_FIELD(Epoch, counter);
FURLONG_ASSERT_FIELD(Epoch, incarnation);
FURLONG_ASSERT_FIELD(Quote, bid_price);
FURLONG_ASSERT_FIELD(Quote, ask_price);
FURLONG_ASSERT_FIELD(Quote, bid_size);
FURLONG_ASSERT_FIELD(Quote, ask_size);
FURLONG_ASSERT_FIELD(Trade, price);
FURLONG_ASSERT_FIELD(Trade, size);
FURLONG_ASSERT_FIELD(TradeDetails, conditions);
FURLONG_ASSERT_FIELD(TradeDetails, aggressor_side);
FURLONG_ASSERT_FIELD(TradeDetails, venue);
FURLONG_ASSERT_FIELD(TradeReport, details);
FURLONG_ASSERT_FIELD(TradeSummary, last_trade);
FURLONG_ASSERT_FIELD(TradeSummary, volume);
FURLONG_ASSERT_FIELD(Update, instrument_id);
FURLONG_ASSERT_FIELD(DeliveredUpdate, update);
FURLONG_ASSERT_FIELD(DeliveredUpdate, sequence);
FURLONG_ASSERT_FIELD(DeliveredUpdate, instrument);
FURLONG_ASSERT_FIELD(DeliveredUpdate, is_event_end);
FURLONG_ASSERT_FIELD(Update, kind);
FURLONG_ASSERT_FIELD(Update, flags);
FURLONG_ASSERT_FIELD(Update, source_time_ns);
FURLONG_ASSERT_FIELD(Update, quote);
FURLONG_ASSERT_FIELD(Update, trade);
FURLONG_ASSERT_FIELD(Update, status);
FURLONG_ASSERT_FIELD(Update, symbol);
FURLONG_ASSERT_FIELD(Update, trade_summary);
FURLONG_ASSERT_FIELD(Update, user_payload);
FURLONG_ASSERT_FIELD(Update, level);
FURLONG_ASSERT_FIELD(Update, book_reset);
FURLONG_ASSERT_FIELD(LevelUpdate, size);
FURLONG_ASSERT_FIELD(LevelUpdate, order_count);
FURLONG_ASSERT_FIELD(BookReset, level_count);
FURLONG_ASSERT_FIELD(BookLevel, size);
FURLONG_ASSERT_FIELD(BookLevel, order_count);
FURLONG_ASSERT_FIELD(Book, depth);
FURLONG_ASSERT_FIELD(Book, bid_count);
FURLONG_ASSERT_FIELD(Book, ask_count);
FURLONG_ASSERT_FIELD(Book, bids);
FURLONG_ASSERT_FIELD(Book, asks);
FURLONG_ASSERT_FIELD(InstrumentState, book_depth);
FURLONG_ASSERT_FIELD(UserValue, source_time_ns);
FURLONG_ASSERT_FIELD(UserValue, payload);
FURLONG_ASSERT_FIELD(InstrumentState, sequence);
FURLONG_ASSERT_FIELD(InstrumentState, valid_fields);
FURLONG_ASSERT_FIELD(InstrumentState, status);
FURLONG_ASSERT_FIELD(InstrumentState, is_defined);
FURLONG_ASSERT_FIELD(InstrumentState, quote);
FURLONG_ASSERT_FIELD(InstrumentState, quote_time_ns);
FURLONG_ASSERT_FIELD(InstrumentState, last_trade);
FURLONG_ASSERT_FIELD(InstrumentState, trade_time_ns);
FURLONG_ASSERT_FIELD(InstrumentState, volume);
FURLONG_ASSERT_FIELD(InstrumentState, symbol);
static_assert(sizeof(FurlongInstrument) == sizeof(InstrumentHandle));

FURLONG_ASSERT_VALUE(FURLONG_KIND_QUOTE, UpdateKind::kQuote);
FURLONG_ASSERT_VALUE(FURLONG_KIND_TRADE, UpdateKind::kTrade);
FURLONG_ASSERT_VALUE(FURLONG_KIND_STATUS, UpdateKind::kStatus);
FURLONG_ASSERT_VALUE(FURLONG_KIND_DEFINITION, UpdateKind::kDefinition);
FURLONG_ASSERT_VALUE(FURLONG_KIND_TRADE_SUMMARY, UpdateKind::kTradeSummary);
FURLONG_ASSERT_VALUE(FURLONG_KIND_INVALIDATION, UpdateKind::kInvalidation);
FURLONG_ASSERT_VALUE(FURLONG_KIND_LAST_TRADE, UpdateKind::kLastTrade);
FURLONG_ASSERT_VALUE(FURLONG_KIND_BID_LEVEL, UpdateKind::kBidLevel);
FURLONG_ASSERT_VALUE(FURLONG_KIND_ASK_LEVEL, UpdateKind::kAskLevel);
FURLONG_ASSERT_VALUE(FURLONG_KIND_BOOK_RESET, UpdateKind::kBookReset);
FURLONG_ASSERT_VALUE(FURLONG_VALID_BOOK, kBookValid);
FURLONG_ASSERT_VALUE(FURLONG_KIND_FIRST_USER_KIND, UpdateKind::kFirstUserKind);
FURLONG_ASSERT_VALUE(FURLONG_VALID_USER_VALUES, kUserValuesValid);
FURLONG_ASSERT_VALUE(FURLONG_SIDE_BUY, Side::kBuy);
FURLONG_ASSERT_VALUE(FURLONG_SIDE_SELL, Side::kSell);
FURLONG_ASSERT_VALUE(FURLONG_TRADING_STATUS_UNSPECIFIED, TradingStatus::kUnspecified);
FURLONG_ASSERT_VALUE(FURLONG_TRADING_STATUS_PRE_OPEN, TradingStatus::kPreOpen);
FURLONG_ASSERT_VALUE(FURLONG_TRADING_STATUS_AUCTION, TradingStatus::kAuction);
FURLONG_ASSERT_VALUE(FURLONG_TRADING_STATUS_TRADING, TradingStatus::kTrading);
FURLONG_ASSERT_VALUE(FURLONG_TRADING_STATUS_HALTED, TradingStatus::kHalted);
FURLONG_ASSERT_VALUE(FURLONG_TRADING_STATUS_CLOSED, TradingStatus::kClosed);
FURLONG_ASSERT_VALUE(FURLONG_STATUS_LIVE, Status::kLive);
FURLONG_ASSERT_VALUE(FURLONG_STATUS_STALE, Status::kStale);
FURLONG_ASSERT_VALUE(FURLONG_STATUS_BLIND, Status::kBlind);
FURLONG_ASSERT_VALUE(FURLONG_GAP_LAPPED, GapCause::kLapped);
FURLONG_ASSERT_VALUE(FURLONG_GAP_LATE, GapCause::kLate);
FURLONG_ASSERT_VALUE(FURLONG_GAP_HOST_RECOVERY, GapCause::kHostRecovery);
FURLONG_ASSERT_VALUE(FURLONG_GAP_EPOCH_CHANGE, GapCause::kEpochChange);
FURLONG_ASSERT_VALUE(FURLONG_GAP_FEED_GAP, GapCause::kFeedGap);
FURLONG_ASSERT_VALUE(FURLONG_GAP_SYMBOL_CHANGE, GapCause::kSymbolChange);
FURLONG_ASSERT_VALUE(FURLONG_WAIT_SPIN, WaitStrategy::kSpin);
FURLONG_ASSERT_VALUE(FURLONG_WAIT_SLEEP, WaitStrategy::kSleep);
FURLONG_ASSERT_VALUE(FURLONG_PUBLISH_ACCEPTED, PublishResult::kAccepted);
FURLONG_ASSERT_VALUE(FURLONG_PUBLISH_INVALID_KIND, PublishResult::kInvalidKind);
FURLONG_ASSERT_VALUE(FURLONG_PUBLISH_INVALID_INSTRUMENT_ID, PublishResult::kInvalidInstrumentId);
FURLONG_ASSERT_VALUE(FURLONG_PUBLISH_INVALID_SYMBOL, PublishResult::kInvalidSymbol);
FURLONG_ASSERT_VALUE(FURLONG_PUBLISH_INVALID_STATUS, PublishResult::kInvalidStatus);
FURLONG_ASSERT_VALUE(FURLONG_PUBLISH_INVALID_SEQUENCE, PublishResult::kInvalidSequence);
FURLONG_ASSERT_VALUE(FURLONG_PUBLISH_INVALID_ARRIVAL_TIME, PublishResult::kInvalidArrivalTime);
FURLONG_ASSERT_VALUE(FURLONG_PUBLISH_SUPERSEDED_SESSION, PublishResult::kSupersededSession);
FURLONG_ASSERT_VALUE(FURLONG_PUBLISH_OUT_OF_SEQUENCE, PublishResult::kOutOfSequence);
FURLONG_ASSERT_VALUE(FURLONG_PUBLISH_INVALID_SESSION_START, PublishResult::kInvalidSessionStart);
FURLONG_ASSERT_VALUE(FURLONG_PUBLISH_INVALID_FEED_TIME, PublishResult::kInvalidFeedTime);
FURLONG_ASSERT_VALUE(FURLONG_PUBLISH_FEED_CONFLICT, PublishResult::kFeedConflict);
FURLONG_ASSERT_VALUE(FURLONG_PUBLISH_SNAPSHOT_NOT_NEEDED, PublishResult::kSnapshotNotNeeded);
FURLONG_ASSERT_VALUE(FURLONG_PUBLISH_UNORDERED_FEED, PublishResult::kUnorderedFeed);
FURLONG_ASSERT_VALUE(FURLONG_PUBLISH_UNDECLARED_EVENT_ENDS, PublishResult::kUndeclaredEventEnds);
FURLONG_ASSERT_VALUE(FURLONG_EVENT_ENDS_FLAGGED, EventEnds::kFlagged);
FURLONG_ASSERT_VALUE(FURLONG_EVENT_ENDS_EACH_MESSAGE, EventEnds::kEachMessage);
FURLONG_ASSERT_VALUE(FURLONG_FLAG_END_OF_EVENT, kEndOfEventFlag);
FURLONG_ASSERT_VALUE(FURLONG_FLAG_REFRESH, kRefreshFlag);
FURLONG_ASSERT_VALUE(FURLONG_VALID_DEFINITION, kDefinitionValid);
FURLONG_ASSERT_VALUE(FURLONG_VALID_STATUS, kStatusValid);
FURLONG_ASSERT_VALUE(FURLONG_VALID_QUOTE, kQuoteValid);
FURLONG_ASSERT_VALUE(FURLONG_VALID_TRADE, kTradeValid);
FURLONG_ASSERT_VALUE(FURLONG_VALID_VOLUME, kVolumeValid);

// NOLINTBEGIN(misc-redundant-expression): equal values are the point.
static_assert(FURLONG_PRICE_SCALE == kPriceScale && FURLONG_NO_PRICE == kNoPrice);
static_assert(FURLONG_NEVER_FRESH_NS == kNeverFreshNs && FURLONG_UNKNOWN_SEQUENCE == kUnknownSequence);
static_assert(FURLONG_NO_FEED_TIME == kNoFeedTime);
// NOLINTEND(misc-redundant-expression)

}  // namespace furlong
