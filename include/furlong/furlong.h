// The C API (C11). It mirrors subscriber.hpp and publisher.hpp, whose comments apply. Link libfurlong_c for the
// subscriber and libfurlong_publisher for the publisher. No function throws. Pointer parameters must not be NULL unless
// their comment allows it. Use each subscriber or publisher from one thread at a time.
#pragma once

#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>

#ifdef __cplusplus
#define FURLONG_NOEXCEPT noexcept
extern "C" {
#else
#define FURLONG_NOEXCEPT
#endif

// NOLINTBEGIN(modernize-redundant-void-arg): C needs (void) for an empty parameter list.

// ---- Data ----

#define FURLONG_PRICE_SCALE INT64_C(1000000000)  // Prices are in units of 1e-9, and may be zero or negative.
#define FURLONG_NO_PRICE INT64_MAX               // An absent side, or no trade yet.
#define FURLONG_NEVER_FRESH_NS INT64_MIN
#define FURLONG_UNKNOWN_SEQUENCE UINT64_MAX
#define FURLONG_POLL_FAILED SIZE_MAX
#define FURLONG_MAX_SYMBOL_LENGTH 24
#define FURLONG_USER_PAYLOAD_SIZE 24
#define FURLONG_MAX_BOOK_DEPTH 20
#define FURLONG_PRICE_TEXT_SIZE 22  // The longest formatted price and its NUL.

typedef enum FurlongUpdateKind {
  FURLONG_KIND_QUOTE = 1,
  FURLONG_KIND_TRADE,
  FURLONG_KIND_STATUS,
  FURLONG_KIND_DEFINITION,
  FURLONG_KIND_TRADE_SUMMARY,
  FURLONG_KIND_INVALIDATION = 7,
  FURLONG_KIND_LAST_TRADE,  // Restates `trade` while the volume is unknown. It is not a new trade.
  FURLONG_KIND_BID_LEVEL,   // In `level`.
  FURLONG_KIND_ASK_LEVEL,
  FURLONG_KIND_BOOK_RESET,
  FURLONG_KIND_FIRST_USER_KIND = 16,  // Add the index of the user-defined kind.
} FurlongUpdateKind;

typedef enum FurlongUpdateFlag {
  FURLONG_FLAG_END_OF_EVENT = 1,
  FURLONG_FLAG_REFRESH = 2,
  FURLONG_FLAG_REFRESH_IN_EVENT = 16,
} FurlongUpdateFlag;

typedef enum FurlongTradingStatus {
  FURLONG_TRADING_STATUS_UNSPECIFIED,
  FURLONG_TRADING_STATUS_PRE_OPEN,
  FURLONG_TRADING_STATUS_AUCTION,
  FURLONG_TRADING_STATUS_TRADING,
  FURLONG_TRADING_STATUS_HALTED,
  FURLONG_TRADING_STATUS_CLOSED,
} FurlongTradingStatus;

typedef enum FurlongValidField {
  FURLONG_VALID_DEFINITION = 1,
  FURLONG_VALID_STATUS = 2,
  FURLONG_VALID_QUOTE = 4,
  FURLONG_VALID_TRADE = 8,
  FURLONG_VALID_VOLUME = 16,
  FURLONG_VALID_BOOK = 32,
  FURLONG_VALID_USER_VALUES = 128,
} FurlongValidField;

typedef struct FurlongEpoch {
  uint64_t counter;
  uint64_t incarnation;
} FurlongEpoch;

typedef struct FurlongQuote {
  int64_t bid_price;
  int64_t ask_price;
  uint32_t bid_size;
  uint32_t ask_size;
} FurlongQuote;

typedef struct FurlongTrade {
  int64_t price;
  uint64_t size;
} FurlongTrade;

typedef enum FurlongSide { FURLONG_SIDE_UNKNOWN, FURLONG_SIDE_BUY, FURLONG_SIDE_SELL } FurlongSide;

typedef struct FurlongTradeDetails {
  uint16_t conditions;
  uint8_t aggressor_side;  // FurlongSide.
  uint8_t reserved_byte;
  uint16_t venue;
  uint16_t reserved;
} FurlongTradeDetails;

typedef struct FurlongTradeReport {
  FurlongTrade trade;
  FurlongTradeDetails details;
} FurlongTradeReport;

typedef struct FurlongTradeSummary {
  FurlongTrade last_trade;
  uint64_t volume;
} FurlongTradeSummary;

// The new values at `price`. A size of 0 removes the level.
typedef struct FurlongLevelUpdate {
  int64_t price;
  uint32_t size;
  uint32_t first_reserved;
  uint32_t order_count;
  uint32_t second_reserved;
} FurlongLevelUpdate;

// Empties the book, which then keeps the best `depth` levels of each side. It is fresh again after level_count level
// updates.
typedef struct FurlongBookReset {
  uint32_t depth;
  uint32_t level_count;
} FurlongBookReset;

typedef struct FurlongBookLevel {
  int64_t price;
  uint32_t size;
  uint32_t order_count;
} FurlongBookLevel;

typedef struct FurlongBook {
  int64_t source_time_ns;
  uint16_t depth;
  uint16_t bid_count;
  uint16_t ask_count;
  uint16_t missing_level_count;  // Always 0 in a fresh book.
  // The best level is first. Those from the side's count on are zero.
  FurlongBookLevel bids[FURLONG_MAX_BOOK_DEPTH];
  FurlongBookLevel asks[FURLONG_MAX_BOOK_DEPTH];
} FurlongBook;

typedef struct FurlongUserValue {
  int64_t source_time_ns;
  unsigned char payload[FURLONG_USER_PAYLOAD_SIZE];
} FurlongUserValue;

// `kind` selects the union member. A publisher zeroes the whole struct before it sets the fields.
typedef struct FurlongUpdate {
  uint32_t instrument_id;  // The feed's id. Subscribers use FurlongDelivery.instrument.
  uint8_t kind;            // FurlongUpdateKind.
  uint8_t flags;           // FurlongUpdateFlag bits.
  uint16_t reserved;
  int64_t source_time_ns;
  union {
    FurlongQuote quote;
    FurlongTrade trade;
    FurlongTradeReport trade_report;
    uint8_t status;                          // FurlongTradingStatus.
    char symbol[FURLONG_MAX_SYMBOL_LENGTH];  // Padded with NUL; not terminated at the maximum length.
    FurlongTradeSummary trade_summary;
    FurlongLevelUpdate level;
    FurlongBookReset book_reset;
    unsigned char user_payload[FURLONG_USER_PAYLOAD_SIZE];
    uint8_t invalid_fields;  // FurlongValidField bits.
  };
} FurlongUpdate;

typedef struct FurlongInstrumentState {
  uint64_t sequence;
  uint8_t valid_fields;  // FurlongValidField bits.
  uint8_t status;        // FurlongTradingStatus.
  uint8_t is_defined;
  uint8_t book_depth;  // 0 without a book.
  uint16_t lost_user_kinds;
  uint16_t user_kinds;
  FurlongQuote quote;
  int64_t quote_time_ns;
  FurlongTrade last_trade;
  int64_t trade_time_ns;
  uint64_t volume;
  char symbol[FURLONG_MAX_SYMBOL_LENGTH];
} FurlongInstrumentState;

// Why an open function failed. The message is NUL-terminated, and truncated if it is longer.
typedef struct FurlongError {
  char message[1024];
} FurlongError;

// The clock of every arrival time and deadline: CLOCK_MONOTONIC_RAW plus the time that the host has been suspended.
int64_t furlong_get_time_ns(void) FURLONG_NOEXCEPT;

// Writes the shortest exact decimal form of `price` (empty for FURLONG_NO_PRICE), and returns `text`.
const char* furlong_format_price(int64_t price, char text[FURLONG_PRICE_TEXT_SIZE]) FURLONG_NOEXCEPT;

// ---- Subscriber ----

typedef struct FurlongSubscriber FurlongSubscriber;

// Denotes a symbol for the subscriber's lifetime. Handles count up from 0 in the order of the options' symbols.
typedef uint32_t FurlongInstrument;

typedef enum FurlongStatus { FURLONG_STATUS_LIVE, FURLONG_STATUS_STALE, FURLONG_STATUS_BLIND } FurlongStatus;

typedef enum FurlongGapCause {
  FURLONG_GAP_LAPPED,
  FURLONG_GAP_LATE,
  FURLONG_GAP_HOST_RECOVERY,
  FURLONG_GAP_EPOCH_CHANGE,
  FURLONG_GAP_FEED_GAP,
  FURLONG_GAP_SYMBOL_CHANGE,
} FurlongGapCause;

typedef enum FurlongWaitStrategy { FURLONG_WAIT_SPIN, FURLONG_WAIT_SLEEP } FurlongWaitStrategy;

// It mirrors recording.hpp, and is in libfurlong_recording. start_time_ns counts from 1970, and 0 is the recording's
// start. Returns NULL on failure, and then fills `error` unless that is NULL.
typedef struct FurlongRecording FurlongRecording;
FurlongRecording* furlong_recording_open(const char* path, int64_t start_time_ns, FurlongError* error) FURLONG_NOEXCEPT;
// A subscriber that was opened with it is not affected. `recording` may be NULL.
void furlong_recording_close(FurlongRecording* recording) FURLONG_NOEXCEPT;

typedef struct FurlongPosition {
  FurlongEpoch epoch;
  uint64_t sequence;
} FurlongPosition;

// Each partition of a stream has its own epochs, sequences and freshness. Most streams have only partition 0.
typedef struct FurlongPartitionState {
  bool is_subscribed;
  FurlongStatus status;
  FurlongEpoch epoch;
  uint64_t sequence;
  int64_t fresh_until_ns;
} FurlongPartitionState;

// Only `stream` is required. Zero or NULL selects each other field's default.
typedef struct FurlongSubscriberOptions {
  // The caller's sizeof(FurlongSubscriberOptions) and sizeof(FurlongHandler). Both structs grow only at their ends, and
  // a field beyond the size counts as zero, so a binding may declare only the first fields. 0: the size in release 0.5.
  size_t struct_size;
  size_t handler_size;
  const char* stream;
  const char* const* symbols;
  size_t symbol_count;  // With no prefixes either: every instrument, unless starts_empty.
  const char* directory;
  const char* name;
  int64_t max_age_ns;
  int64_t max_lag_ns;
  bool replay_until_lapped;
  int wait_strategy;  // FurlongWaitStrategy.
  int64_t sleep_interval_ns;
  const char* const* prefixes;
  size_t prefix_count;
  bool starts_empty;
  bool conflate;  // Polls call on_change instead of on_update.
  // The updates after this position precede the first snapshot, or are a gap. A zero epoch: start at the snapshot.
  FurlongEpoch start_after_epoch;
  uint64_t start_after_sequence;
  bool updates_only;  // Faster, but queries of prices answer only between a snapshot and the next update.
  const FurlongRecording* recording;  // Its updates precede those of the ring.
  // Instead of start_after_epoch: a position for each partition, as from furlong_subscriber_get_resume_positions.
  const FurlongPosition* start_after_partitions;
  size_t start_after_partition_count;
} FurlongSubscriberOptions;

typedef struct FurlongDelivery {
  FurlongEpoch epoch;
  uint64_t sequence;
  FurlongInstrument instrument;
  bool is_event_end;       // It is the last update of its feed event that this subscriber receives.
  uint16_t partition;      // The epoch and the sequence are this partition's, here and in the other events.
  int64_t fresh_until_ns;  // On furlong_get_time_ns().
} FurlongDelivery;

typedef struct FurlongDeliveredUpdate {
  FurlongUpdate update;
  uint64_t sequence;
  int64_t origin_time_ns;  // Furlong's own.
  FurlongInstrument instrument;
  bool is_event_end;
} FurlongDeliveredUpdate;

// 1 to 64 consecutive updates. All of them are fresh while furlong_get_time_ns() <= fresh_until_ns.
// One that ends inside a feed event is never fresh, so act on your own state in on_event_end.
typedef struct FurlongUpdateSpan {
  const FurlongDeliveredUpdate* updates;
  size_t update_count;
  FurlongEpoch epoch;
  int64_t fresh_until_ns;
  uint32_t partition;
} FurlongUpdateSpan;

// It merges all of an instrument's updates from first_sequence to delivery.sequence.
typedef struct FurlongChange {
  FurlongDelivery delivery;
  uint64_t first_sequence;
  uint64_t update_count;
  uint64_t kind_bits;  // Bit 1 << kind for each merged update. Every kind after a snapshot, request or expiry.
  bool includes_snapshot;
} FurlongChange;

// The sequences [first_sequence, last_sequence] of `epoch` will not be delivered.
typedef struct FurlongGap {
  FurlongGapCause cause;
  FurlongEpoch epoch;
  uint64_t first_sequence;
  uint64_t last_sequence;                // FURLONG_UNKNOWN_SEQUENCE for FURLONG_GAP_EPOCH_CHANGE.
  uint64_t first_missing_feed_sequence;  // These two are set for FURLONG_GAP_FEED_GAP.
  uint64_t next_feed_sequence;
  uint32_t partition;
} FurlongGap;

// The subscriber's state is now exactly the publisher's after `sequence` of `epoch`.
typedef struct FurlongSnapshot {
  FurlongEpoch epoch;
  uint64_t sequence;
  uint64_t feed_session_id;
  uint64_t next_feed_sequence;
  const FurlongInstrument* changed_instruments;
  size_t changed_instrument_count;
  bool is_inside_event;  // The instruments of that feed event are not fresh until on_event_end.
  uint32_t partition;
} FurlongSnapshot;

// Each callback may be NULL. Its arguments are valid until it returns. It may query the subscriber, change its
// subscription or close it. It must return normally: after a longjmp, every poll fails.
typedef struct FurlongHandler {
  void* context;
  void (*on_update)(void* context, const FurlongUpdate* update, const FurlongDelivery* delivery);
  void (*on_gap)(void* context, const FurlongGap* gap);
  void (*on_snapshot)(void* context, const FurlongSnapshot* snapshot);
  void (*on_status)(void* context, FurlongStatus status);
  void (*on_change)(void* context, const FurlongInstrumentState* state, const FurlongChange* change);
  void (*on_event_end)(void* context);  // Follows the last subscribed update of each feed event.
  void (*on_updates)(void* context, const FurlongUpdateSpan* span);  // Instead of on_update.
  // Precedes the on_status that it causes.
  void (*on_partition_status)(void* context, uint32_t partition, FurlongStatus status);
} FurlongHandler;

// Returns NULL on failure, and then fills `error` unless that is NULL. A segment that does not exist yet is not a
// failure: the subscriber is stale until it appears.
FurlongSubscriber* furlong_subscriber_open(const FurlongSubscriberOptions* options,
                                           FurlongError* error) FURLONG_NOEXCEPT;
// `subscriber` may be NULL. In a callback, no other callback follows, and the poll frees the subscriber.
void furlong_subscriber_close(FurlongSubscriber* subscriber) FURLONG_NOEXCEPT;

// Delivers a bounded batch of events and returns the number of updates in it. Never blocks. `handler` may be NULL.
// Inside a callback, or if `handler` has only the other mode's one of on_update and on_change, it reads nothing and
// returns FURLONG_POLL_FAILED. It writes the reason to standard error once, and furlong_subscriber_describe_staleness
// gives it until the next poll.
size_t furlong_subscriber_poll(FurlongSubscriber* subscriber, const FurlongHandler* handler) FURLONG_NOEXCEPT;
// Polls until it has delivered what was pending at the call. It fails in the same cases.
size_t furlong_subscriber_poll_pending(FurlongSubscriber* subscriber, const FurlongHandler* handler) FURLONG_NOEXCEPT;
// How long an event loop may block before its next poll.
int64_t furlong_subscriber_get_poll_timeout_ns(const FurlongSubscriber* subscriber) FURLONG_NOEXCEPT;
void furlong_subscriber_request_change(FurlongSubscriber* subscriber, FurlongInstrument instrument) FURLONG_NOEXCEPT;
size_t furlong_subscriber_get_pending_change_count(const FurlongSubscriber* subscriber) FURLONG_NOEXCEPT;
// Returns when poll has work, or after timeout_ns.
void furlong_subscriber_wait(FurlongSubscriber* subscriber, int64_t timeout_ns) FURLONG_NOEXCEPT;
// The same for several subscribers of one thread. Poll each of them afterwards. It spins unless all have
// FURLONG_WAIT_SLEEP. False if none has work after timeout_ns.
bool furlong_wait_for_any(FurlongSubscriber* const* subscribers, size_t subscriber_count,
                          int64_t timeout_ns) FURLONG_NOEXCEPT;

// These return false on failure, and then fill `error` unless that is NULL. Removing what is not subscribed is a
// failure. `instrument` may be NULL.
bool furlong_subscriber_subscribe(FurlongSubscriber* subscriber, const char* symbol, FurlongInstrument* instrument,
                                  FurlongError* error) FURLONG_NOEXCEPT;
bool furlong_subscriber_subscribe_prefix(FurlongSubscriber* subscriber, const char* prefix,
                                         FurlongError* error) FURLONG_NOEXCEPT;
bool furlong_subscriber_unsubscribe(FurlongSubscriber* subscriber, const char* symbol,
                                    FurlongError* error) FURLONG_NOEXCEPT;
bool furlong_subscriber_unsubscribe_prefix(FurlongSubscriber* subscriber, const char* prefix,
                                           FurlongError* error) FURLONG_NOEXCEPT;
// False from the last snapshot of the added symbols and prefixes on.
bool furlong_subscriber_has_pending_additions(const FurlongSubscriber* subscriber) FURLONG_NOEXCEPT;
// Returns the number of subscribed symbols without a definition, and writes the handles of the first max_count.
// `instruments` may be NULL if max_count is 0.
size_t furlong_subscriber_get_undefined_instruments(const FurlongSubscriber* subscriber, FurlongInstrument* instruments,
                                                    size_t max_count) FURLONG_NOEXCEPT;

// These read the clock. They return false, and leave the result unchanged, unless the value is exact and within max_age
// at the time of the call.
bool furlong_delivery_is_fresh(const FurlongDelivery* delivery) FURLONG_NOEXCEPT;
bool furlong_subscriber_get_fresh_quote(const FurlongSubscriber* subscriber, FurlongInstrument instrument,
                                        FurlongQuote* quote) FURLONG_NOEXCEPT;
bool furlong_subscriber_get_fresh_trade(const FurlongSubscriber* subscriber, FurlongInstrument instrument,
                                        FurlongTrade* trade) FURLONG_NOEXCEPT;
bool furlong_subscriber_get_fresh_volume(const FurlongSubscriber* subscriber, FurlongInstrument instrument,
                                         uint64_t* volume) FURLONG_NOEXCEPT;
bool furlong_subscriber_get_fresh_trading_status(const FurlongSubscriber* subscriber, FurlongInstrument instrument,
                                                 FurlongTradingStatus* status) FURLONG_NOEXCEPT;
bool furlong_subscriber_get_fresh_book(const FurlongSubscriber* subscriber, FurlongInstrument instrument,
                                       FurlongBook* book) FURLONG_NOEXCEPT;
bool furlong_subscriber_get_fresh_user_value(const FurlongSubscriber* subscriber, FurlongInstrument instrument,
                                             uint32_t kind_index, FurlongUserValue* value) FURLONG_NOEXCEPT;

// Reads the clock.
FurlongStatus furlong_subscriber_get_status(const FurlongSubscriber* subscriber) FURLONG_NOEXCEPT;
// The last known state, of any age. Not for trading decisions.
FurlongInstrumentState furlong_subscriber_get_last_state(const FurlongSubscriber* subscriber,
                                                         FurlongInstrument instrument) FURLONG_NOEXCEPT;
bool furlong_subscriber_get_last_book(const FurlongSubscriber* subscriber, FurlongInstrument instrument,
                                      FurlongBook* book) FURLONG_NOEXCEPT;
bool furlong_subscriber_get_last_user_value(const FurlongSubscriber* subscriber, FurlongInstrument instrument,
                                            uint32_t kind_index, FurlongUserValue* value) FURLONG_NOEXCEPT;

// Returns false if `symbol` is not subscribed or, with a subscription to everything or its prefix, not yet defined.
bool furlong_subscriber_find_instrument(const FurlongSubscriber* subscriber, const char* symbol,
                                        FurlongInstrument* instrument) FURLONG_NOEXCEPT;
// Writes the NUL-terminated symbol (empty for a handle that this subscriber did not issue), and returns `text`.
const char* furlong_subscriber_get_symbol(const FurlongSubscriber* subscriber, FurlongInstrument instrument,
                                          char text[FURLONG_MAX_SYMBOL_LENGTH + 1]) FURLONG_NOEXCEPT;
uint32_t furlong_subscriber_get_instrument_count(const FurlongSubscriber* subscriber) FURLONG_NOEXCEPT;
FurlongEpoch furlong_subscriber_get_epoch(const FurlongSubscriber* subscriber) FURLONG_NOEXCEPT;
uint64_t furlong_subscriber_get_sequence(const FurlongSubscriber* subscriber) FURLONG_NOEXCEPT;
// Writes the start_after_epoch, and returns the start_after_sequence, with which a later subscriber continues.
uint64_t furlong_subscriber_get_resume_position(const FurlongSubscriber* subscriber,
                                                FurlongEpoch* epoch) FURLONG_NOEXCEPT;
// Returns the number of start_after_partitions, and writes the first max_count. `positions` may be NULL if that is 0.
size_t furlong_subscriber_get_resume_positions(const FurlongSubscriber* subscriber, FurlongPosition* positions,
                                               size_t max_count) FURLONG_NOEXCEPT;
uint32_t furlong_subscriber_get_partition_count(const FurlongSubscriber* subscriber) FURLONG_NOEXCEPT;
uint32_t furlong_subscriber_get_partition(const FurlongSubscriber* subscriber,
                                          FurlongInstrument instrument) FURLONG_NOEXCEPT;
// Reads the clock.
FurlongPartitionState furlong_subscriber_get_partition_state(const FurlongSubscriber* subscriber,
                                                             uint32_t partition) FURLONG_NOEXCEPT;
int64_t furlong_subscriber_get_max_age_ns(const FurlongSubscriber* subscriber) FURLONG_NOEXCEPT;
// Writes why the subscriber is not live or lacks the state of an instrument, and otherwise an empty text. It is
// truncated to text_size bytes with the NUL. Returns `text`.
const char* furlong_subscriber_describe_staleness(const FurlongSubscriber* subscriber, char* text,
                                                  size_t text_size) FURLONG_NOEXCEPT;

// These return static strings.
const char* furlong_get_status_name(FurlongStatus status) FURLONG_NOEXCEPT;
const char* furlong_get_gap_cause_name(FurlongGapCause cause) FURLONG_NOEXCEPT;
const char* furlong_get_trading_status_name(FurlongTradingStatus status) FURLONG_NOEXCEPT;

// ---- Publisher ----

typedef struct FurlongPublisher FurlongPublisher;

// Never repeat a call because of its result. After the four results that name an invalid update, the call's other
// updates were published. After the later ones, nothing was.
typedef enum FurlongPublishResult {
  FURLONG_PUBLISH_ACCEPTED,
  FURLONG_PUBLISH_INVALID_KIND,
  FURLONG_PUBLISH_INVALID_INSTRUMENT_ID,
  FURLONG_PUBLISH_INVALID_SYMBOL,
  FURLONG_PUBLISH_INVALID_STATUS,
  FURLONG_PUBLISH_INVALID_SEQUENCE,
  FURLONG_PUBLISH_INVALID_ARRIVAL_TIME,
  FURLONG_PUBLISH_SUPERSEDED_SESSION,
  FURLONG_PUBLISH_OUT_OF_SEQUENCE,
  FURLONG_PUBLISH_INVALID_SESSION_START,
  FURLONG_PUBLISH_INVALID_FEED_TIME,
  FURLONG_PUBLISH_FEED_CONFLICT,
  FURLONG_PUBLISH_SNAPSHOT_NOT_NEEDED,
  FURLONG_PUBLISH_UNORDERED_FEED,
  FURLONG_PUBLISH_UNDECLARED_EVENT_ENDS,  // The updates were published, but readers are stale until their event ends.
} FurlongPublishResult;

// How a program marks the ends of its feed events. feed_message.hpp defines the values.
typedef enum FurlongEventEnds {
  FURLONG_EVENT_ENDS_UNDECLARED,
  FURLONG_EVENT_ENDS_FLAGGED,
  FURLONG_EVENT_ENDS_EACH_MESSAGE,
} FurlongEventEnds;

// feed_message.hpp defines the fields of the next four structs. session_start_ns and feed_time_ns are in nanoseconds
// since 1970, and arrival_time_ns is on furlong_get_time_ns(). `updates` may be NULL if update_count is 0.
#define FURLONG_NO_FEED_TIME INT64_C(0)

// One message of the source. Pass every message, also one that yields no update.
typedef struct FurlongFeedMessage {
  int64_t session_start_ns;
  uint64_t sequence;
  int64_t feed_time_ns;
  int64_t arrival_time_ns;
  const FurlongUpdate* updates;
  size_t update_count;
} FurlongFeedMessage;

// Consecutive messages that have one update each, and all the same feed time. Without updates it is a heartbeat.
typedef struct FurlongFeedBatch {
  int64_t session_start_ns;
  uint64_t first_sequence;
  int64_t feed_time_ns;
  int64_t arrival_time_ns;
  const FurlongUpdate* updates;
  size_t update_count;
} FurlongFeedBatch;

// The source's statement that it has sent nothing from next_sequence on.
typedef struct FurlongFeedHeartbeat {
  int64_t session_start_ns;
  uint64_t next_sequence;
  int64_t feed_time_ns;  // Or FURLONG_NO_FEED_TIME.
  int64_t arrival_time_ns;
} FurlongFeedHeartbeat;

// The whole table, exact after every message below next_sequence. Every field that it lacks is invalid.
typedef struct FurlongFeedSnapshot {
  int64_t session_start_ns;
  uint64_t next_sequence;
  const FurlongUpdate* updates;
  size_t update_count;
} FurlongFeedSnapshot;

// `host` may be NULL if the file has one publisher host. Returns NULL on failure, and then fills `error` unless that is
// NULL. Call one of the publish functions or furlong_publisher_poll continuously from then on.
FurlongPublisher* furlong_publisher_open(const char* config_path, const char* host,
                                         FurlongError* error) FURLONG_NOEXCEPT;
// The same for one stream of a file with several. `stream` may be NULL if the file has one.
FurlongPublisher* furlong_publisher_open_stream(const char* config_path, const char* stream, const char* host,
                                                FurlongError* error) FURLONG_NOEXCEPT;
// Sends what is already published. `publisher` may be NULL.
void furlong_publisher_close(FurlongPublisher* publisher) FURLONG_NOEXCEPT;
// Call it before the first update if the program does not set FURLONG_FLAG_END_OF_EVENT, or if its events span calls.
void furlong_publisher_set_event_ends(FurlongPublisher* publisher, FurlongEventEnds event_ends) FURLONG_NOEXCEPT;

// For a sequenced feed that every publisher receives.
FurlongPublishResult furlong_publisher_publish_feed_message(FurlongPublisher* publisher,
                                                            const FurlongFeedMessage* message) FURLONG_NOEXCEPT;
FurlongPublishResult furlong_publisher_publish_feed_batch(FurlongPublisher* publisher,
                                                          const FurlongFeedBatch* batch) FURLONG_NOEXCEPT;
FurlongPublishResult furlong_publisher_publish_feed_heartbeat(FurlongPublisher* publisher,
                                                              const FurlongFeedHeartbeat* heartbeat) FURLONG_NOEXCEPT;
FurlongPublishResult furlong_publisher_load_snapshot(FurlongPublisher* publisher,
                                                     const FurlongFeedSnapshot* snapshot) FURLONG_NOEXCEPT;
bool furlong_publisher_needs_snapshot(const FurlongPublisher* publisher) FURLONG_NOEXCEPT;

// For a feed without sequence numbers. After any sequenced call, it is refused.
FurlongPublishResult furlong_publisher_publish(FurlongPublisher* publisher, const FurlongUpdate* updates,
                                               size_t update_count, int64_t arrival_time_ns) FURLONG_NOEXCEPT;
// The same with the source's time, which a standby needs. Without updates it is a heartbeat.
FurlongPublishResult furlong_publisher_publish_timed(FurlongPublisher* publisher, const FurlongUpdate* updates,
                                                     size_t update_count, int64_t arrival_time_ns,
                                                     int64_t feed_time_ns) FURLONG_NOEXCEPT;
// In a sequenced feed it states nothing, and only polls.
void furlong_publisher_publish_heartbeat(FurlongPublisher* publisher, int64_t arrival_time_ns) FURLONG_NOEXCEPT;

// States that this handler has lost updates since its last call. Another publisher may supply them.
void furlong_publisher_publish_feed_gap(FurlongPublisher* publisher) FURLONG_NOEXCEPT;

// Does the periodic work without a heartbeat. Returns whether there was any.
bool furlong_publisher_poll(FurlongPublisher* publisher) FURLONG_NOEXCEPT;
void furlong_publisher_request_handover(FurlongPublisher* publisher) FURLONG_NOEXCEPT;
void furlong_publisher_request_reload(void) FURLONG_NOEXCEPT;
bool furlong_publisher_is_active(const FurlongPublisher* publisher) FURLONG_NOEXCEPT;
bool furlong_publisher_is_ready(const FurlongPublisher* publisher) FURLONG_NOEXCEPT;
// A static sentence that says why the publisher is not ready, or an empty string.
const char* furlong_publisher_describe_readiness(const FurlongPublisher* publisher) FURLONG_NOEXCEPT;
// True once the segment file was removed or replaced. This host's readers then need a new publisher.
bool furlong_publisher_is_segment_removed(const FurlongPublisher* publisher) FURLONG_NOEXCEPT;
FurlongEpoch furlong_publisher_get_epoch(const FurlongPublisher* publisher) FURLONG_NOEXCEPT;
uint64_t furlong_publisher_get_sequence(const FurlongPublisher* publisher) FURLONG_NOEXCEPT;
void furlong_publisher_get_feed_position(const FurlongPublisher* publisher, uint64_t* session_id,
                                         uint64_t* next_sequence) FURLONG_NOEXCEPT;

// A static sentence that states the violated rule.
const char* furlong_describe_publish_result(FurlongPublishResult result) FURLONG_NOEXCEPT;

// ---- Feed sender ----

// It mirrors feed_sender.hpp, and is in libfurlong_publisher.
typedef struct FurlongFeedSender FurlongFeedSender;

// `address` may be NULL. Returns NULL on failure, and then fills `error` unless that is NULL.
FurlongFeedSender* furlong_feed_sender_open(const char* config_path, const char* address,
                                            FurlongError* error) FURLONG_NOEXCEPT;
// The same for one stream of a file with several. `stream` may be NULL if the file has one.
FurlongFeedSender* furlong_feed_sender_open_stream(const char* config_path, const char* stream, const char* address,
                                                   FurlongError* error) FURLONG_NOEXCEPT;
// `sender` may be NULL.
void furlong_feed_sender_close(FurlongFeedSender* sender) FURLONG_NOEXCEPT;
void furlong_feed_sender_set_event_ends(FurlongFeedSender* sender, FurlongEventEnds event_ends) FURLONG_NOEXCEPT;
FurlongPublishResult furlong_feed_sender_send(FurlongFeedSender* sender, const FurlongUpdate* updates,
                                              size_t update_count, int64_t arrival_time_ns) FURLONG_NOEXCEPT;
void furlong_feed_sender_send_heartbeat(FurlongFeedSender* sender, int64_t arrival_time_ns) FURLONG_NOEXCEPT;
void furlong_feed_sender_report_feed_gap(FurlongFeedSender* sender) FURLONG_NOEXCEPT;
void furlong_feed_sender_end_session(FurlongFeedSender* sender) FURLONG_NOEXCEPT;
uint64_t furlong_feed_sender_get_failed_send_count(const FurlongFeedSender* sender) FURLONG_NOEXCEPT;

// NOLINTEND(modernize-redundant-void-arg)

#ifdef __cplusplus
}
#endif
