// Uses the C API alone, on both sides of a segment.

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <unistd.h>

#include <chrono>
#include <cstring>
#include <filesystem>
#include <fstream>
#include <functional>
#include <span>
#include <string>
#include <vector>

#include "furlong/furlong.h"

namespace {

using testing::ElementsAre;
using testing::HasSubstr;

constexpr std::int64_t kTimeoutNs = 30'000'000'000;
constexpr const char* kLongestSymbol = "ABCDEFGHIJKLMNOPQRSTUVWX";
constexpr FurlongQuote kQuote{.bid_price = -5, .ask_price = FURLONG_NO_PRICE, .bid_size = 7, .ask_size = 0};

FurlongUpdate make_update(std::uint32_t instrument_id, FurlongUpdateKind kind) {
  FurlongUpdate update;
  std::memset(&update, 0, sizeof(update));
  update.instrument_id = instrument_id;
  update.kind = kind;
  update.flags = FURLONG_FLAG_END_OF_EVENT;
  update.source_time_ns = 42;
  return update;
}

FurlongUpdate clear_flags(FurlongUpdate update) {
  update.flags = 0;
  return update;
}

FurlongUpdate make_definition(std::uint32_t instrument_id, const std::string& symbol) {
  FurlongUpdate update = make_update(instrument_id, FURLONG_KIND_DEFINITION);
  symbol.copy(update.symbol, sizeof(update.symbol));
  return update;
}

FurlongUpdate make_quote(std::uint32_t instrument_id) {
  FurlongUpdate update = make_update(instrument_id, FURLONG_KIND_QUOTE);
  update.quote = kQuote;
  return update;
}

struct Events {
  std::vector<FurlongUpdate> updates;
  std::vector<FurlongDelivery> deliveries;
  std::vector<FurlongGap> gaps;
  std::vector<std::uint64_t> snapshot_sequences;
  std::vector<FurlongInstrument> changed_instruments;
  std::vector<FurlongStatus> statuses;

  FurlongHandler make_handler() {
    return {
        .context = this,
        .on_update =
            [](void* self, const FurlongUpdate* update, const FurlongDelivery* delivery) {
              static_cast<Events*>(self)->updates.push_back(*update);
              static_cast<Events*>(self)->deliveries.push_back(*delivery);
            },
        .on_gap = [](void* self, const FurlongGap* gap) { static_cast<Events*>(self)->gaps.push_back(*gap); },
        .on_snapshot =
            [](void* self, const FurlongSnapshot* snapshot) {
              static_cast<Events*>(self)->snapshot_sequences.push_back(snapshot->sequence);
              static_cast<Events*>(self)->changed_instruments.assign(
                  snapshot->changed_instruments, snapshot->changed_instruments + snapshot->changed_instrument_count);
            },
        .on_status = [](void* self, FurlongStatus status) { static_cast<Events*>(self)->statuses.push_back(status); }};
  }
};

// A publisher with the instruments IBM (id 0) and kLongestSymbol (id 1), and a subscriber to them in reverse order.
class StreamTest : public testing::Test {
 protected:
  void SetUp() override {
    std::filesystem::create_directories(directory_);
    std::ofstream(config_path_)
        << "stream = 'c'\nmax_instruments = 16\nuser_kind_count = 2\nbook_depth = 2\nmax_age = '60s'\n"
        << "[feed]\nage_from = 'arrival'\n[network]\ntransport = 'unicast'\n[[hosts]]\nname = "
           "'a'\nroles = ['publisher']\n"
        << "address = '127.71." << getpid() / 250 % 250 << '.' << getpid() % 250 + 1 << "'\n"
        << "ring_slots = 4096\ndirectory = '" << directory_ << "'\n";
    FurlongError error{};
    publisher_ = furlong_publisher_open(config_path_.c_str(), nullptr, &error);
    ASSERT_NE(publisher_, nullptr) << error.message;
  }

  void TearDown() override {
    furlong_subscriber_close(subscriber_);
    furlong_publisher_close(publisher_);
    std::filesystem::remove_all(directory_);
  }

  void start_stream(std::int64_t max_age_ns = 0) {
    poll_until([&] {
      furlong_publisher_publish_heartbeat(publisher_, furlong_get_time_ns());
      return furlong_publisher_is_active(publisher_);
    });
    publish_listing(0, "IBM");
    publish_listing(1, kLongestSymbol);
    open_subscriber(max_age_ns);
  }

  // An unsequenced feed has no default status or volume.
  void publish_listing(std::uint32_t instrument_id, const char* symbol) {
    FurlongUpdate summary = make_update(instrument_id, FURLONG_KIND_TRADE_SUMMARY);
    summary.trade_summary.last_trade.price = FURLONG_NO_PRICE;
    publish_updates({make_definition(instrument_id, symbol), make_update(instrument_id, FURLONG_KIND_STATUS), summary});
  }

  void open_subscriber(std::int64_t max_age_ns) {
    const std::array symbols{kLongestSymbol, "IBM"};
    const FurlongSubscriberOptions options{.stream = "c",
                                           .symbols = symbols.data(),
                                           .symbol_count = symbols.size(),
                                           .directory = directory_.c_str(),
                                           .max_age_ns = max_age_ns};
    subscriber_ = furlong_subscriber_open(&options, nullptr);
    ASSERT_NE(subscriber_, nullptr);
    poll_until_current();
  }

  void publish_updates(const std::vector<FurlongUpdate>& updates,
                       FurlongPublishResult expected_result = FURLONG_PUBLISH_ACCEPTED) {
    ASSERT_EQ(furlong_publisher_publish(publisher_, updates.data(), updates.size(), furlong_get_time_ns()),
              expected_result);
  }

  void poll_until(const std::function<bool()>& condition) {
    const FurlongHandler handler = events_.make_handler();
    const std::int64_t deadline_ns = furlong_get_time_ns() + kTimeoutNs;
    do {
      ASSERT_LT(furlong_get_time_ns(), deadline_ns);
      furlong_publisher_poll(publisher_);
      if (subscriber_ != nullptr) furlong_subscriber_poll(subscriber_, &handler);
    } while (!condition());
  }

  void poll_until_current() {
    poll_until(
        [&] { return furlong_subscriber_get_sequence(subscriber_) == furlong_publisher_get_sequence(publisher_); });
  }

  const std::string directory_ = testing::TempDir() + "furlong-c-api-" + std::to_string(getpid());
  const std::string config_path_ = directory_ + "/cluster.toml";
  FurlongPublisher* publisher_ = nullptr;
  FurlongSubscriber* subscriber_ = nullptr;
  Events events_;
};

TEST_F(StreamTest, EachMessageIsAnEventIfTheProgramDeclaresThat) {
  furlong_publisher_set_event_ends(publisher_, FURLONG_EVENT_ENDS_EACH_MESSAGE);
  start_stream();
  publish_updates({clear_flags(make_quote(0)), make_quote(1), clear_flags(make_quote(0))});
  poll_until_current();
  ASSERT_EQ(events_.deliveries.size(), 3U);
  for (const FurlongDelivery& delivery : events_.deliveries) EXPECT_TRUE(delivery.is_event_end);
}

TEST_F(StreamTest, FirstEventSpansCallsWithoutAnEarlierEndFlag) {
  furlong_publisher_set_event_ends(publisher_, FURLONG_EVENT_ENDS_FLAGGED);
  start_stream();
  for (const FurlongUpdate& update : {clear_flags(make_quote(0)), make_quote(1)}) publish_updates({update});
  poll_until_current();
  ASSERT_EQ(events_.deliveries.size(), 2U);
  EXPECT_FALSE(events_.deliveries[0].is_event_end);
  EXPECT_TRUE(events_.deliveries[1].is_event_end);
}

TEST_F(StreamTest, FirstOpenEventWithoutADeclarationIsAnErrorAndStaysWhole) {
  start_stream();
  publish_updates({clear_flags(make_quote(0))}, FURLONG_PUBLISH_UNDECLARED_EVENT_ENDS);
  for (const FurlongUpdate& update : {make_quote(1), clear_flags(make_quote(0)), make_quote(1)})
    publish_updates({update});
  poll_until_current();
  ASSERT_EQ(events_.deliveries.size(), 4U);
  for (std::size_t index = 0; index < 4; ++index) EXPECT_EQ(events_.deliveries[index].is_event_end, index % 2 == 1);
}

TEST_F(StreamTest, ChangesTheSubscription) {
  start_stream();
  publish_listing(2, "XOM");
  publish_listing(3, "F");
  publish_updates({make_quote(2), make_quote(3)});
  furlong_subscriber_poll_pending(subscriber_, nullptr);
  FurlongInstrument instrument = 0;
  ASSERT_TRUE(furlong_subscriber_subscribe(subscriber_, "XOM", &instrument, nullptr));
  ASSERT_TRUE(furlong_subscriber_subscribe(subscriber_, "IPO", nullptr, nullptr));
  ASSERT_TRUE(furlong_subscriber_subscribe_prefix(subscriber_, "F", nullptr));
  EXPECT_TRUE(furlong_subscriber_has_pending_additions(subscriber_));
  FurlongQuote quote{};
  poll_until([&] {
    furlong_subscriber_poll(subscriber_, nullptr);
    return furlong_subscriber_get_fresh_quote(subscriber_, instrument, &quote);
  });
  EXPECT_FALSE(furlong_subscriber_has_pending_additions(subscriber_));
  EXPECT_TRUE(furlong_subscriber_get_fresh_quote(subscriber_, 4, &quote));
  EXPECT_EQ(furlong_subscriber_get_undefined_instruments(subscriber_, &instrument, 1), 1U);
  EXPECT_EQ(instrument, 3U);
  EXPECT_TRUE(furlong_subscriber_unsubscribe_prefix(subscriber_, "F", nullptr));
  EXPECT_FALSE(furlong_subscriber_get_fresh_quote(subscriber_, 4, &quote));
  FurlongError error{};
  EXPECT_FALSE(furlong_subscriber_unsubscribe(subscriber_, "GE", &error));
  EXPECT_THAT(error.message, HasSubstr("GE"));
  EXPECT_FALSE(furlong_subscriber_subscribe(subscriber_, nullptr, nullptr, &error));
  EXPECT_THAT(error.message, HasSubstr("symbol is NULL"));
}

TEST_F(StreamTest, CarriesAUserDefinedKind) {
  start_stream();
  FurlongUpdate update = make_update(0, FURLONG_KIND_FIRST_USER_KIND);
  update.kind += 1;
  std::memset(update.user_payload, 0xAB, sizeof(update.user_payload));
  publish_updates({update});
  furlong_subscriber_poll_pending(subscriber_, nullptr);
  FurlongUserValue value{};
  EXPECT_FALSE(furlong_subscriber_get_last_user_value(subscriber_, 1, 0, &value));
  ASSERT_TRUE(furlong_subscriber_get_fresh_user_value(subscriber_, 1, 1, &value));
  EXPECT_EQ(value.source_time_ns, 42);
  EXPECT_THAT(value.payload, testing::Each(0xAB));
}

TEST_F(StreamTest, CarriesABookOnlyAfterItsWholeRestatement) {
  start_stream();
  FurlongUpdate reset = make_update(0, FURLONG_KIND_BOOK_RESET);
  reset.book_reset = {.depth = 2, .level_count = 2};
  FurlongUpdate level = make_update(0, FURLONG_KIND_ASK_LEVEL);
  level.level = {.price = 7, .size = 8, .order_count = 9};
  publish_updates({reset, level});
  furlong_subscriber_poll_pending(subscriber_, nullptr);
  FurlongBook book{};
  EXPECT_FALSE(furlong_subscriber_get_fresh_book(subscriber_, 1, &book));
  ASSERT_TRUE(furlong_subscriber_get_last_book(subscriber_, 1, &book));
  EXPECT_EQ(book.missing_level_count, 1);
  level.level.price = 6;
  publish_updates({level});
  furlong_subscriber_poll_pending(subscriber_, nullptr);
  ASSERT_TRUE(furlong_subscriber_get_fresh_book(subscriber_, 1, &book));
  EXPECT_THAT((std::array{book.depth, book.bid_count, book.ask_count}), testing::ElementsAre(2, 0, 2));
  EXPECT_THAT(book.asks[0], testing::FieldsAre(6, 8, 9));
  EXPECT_THAT(book.asks[1], testing::FieldsAre(7, 8, 9));
}

TEST_F(StreamTest, ConflatesUpdates) {
  start_stream();
  furlong_subscriber_close(subscriber_);
  const char* const prefix = "IB";
  const FurlongSubscriberOptions options{
      .stream = "c", .directory = directory_.c_str(), .prefixes = &prefix, .prefix_count = 1, .conflate = true};
  subscriber_ = furlong_subscriber_open(&options, nullptr);
  EXPECT_EQ(furlong_subscriber_poll_pending(subscriber_, nullptr), 1U);
  publish_updates({make_quote(0), make_quote(1), make_quote(0)});
  const FurlongHandler handler{
      .on_change = [](void*, const FurlongInstrumentState* state, const FurlongChange* change) {
        EXPECT_EQ(state->quote.bid_price, kQuote.bid_price);
        EXPECT_THAT(
            (std::array{change->first_sequence, change->delivery.sequence, change->update_count, change->kind_bits}),
            ElementsAre(8, 10, 2, 1U << FURLONG_KIND_QUOTE));
        EXPECT_TRUE(furlong_delivery_is_fresh(&change->delivery));
      }};
  EXPECT_EQ(furlong_subscriber_poll_pending(subscriber_, &handler), 1U);
  EXPECT_EQ(furlong_subscriber_get_pending_change_count(subscriber_), 0U);
  EXPECT_GT(furlong_subscriber_get_poll_timeout_ns(subscriber_), 0);
  furlong_subscriber_request_change(subscriber_, 0);
  EXPECT_EQ(furlong_subscriber_get_pending_change_count(subscriber_), 1U);
}

TEST_F(StreamTest, DeliversSpans) {
  start_stream();
  publish_updates({make_quote(0), make_quote(1), make_quote(0)});
  std::vector<std::uint64_t> sequences;
  FurlongHandler handler{.context = &sequences, .on_updates = [](void* context, const FurlongUpdateSpan* span) {
                           EXPECT_GE(span->fresh_until_ns, furlong_get_time_ns());
                           for (const FurlongDeliveredUpdate& entry : std::span(span->updates, span->update_count)) {
                             EXPECT_TRUE(entry.is_event_end && entry.update.quote.bid_price == kQuote.bid_price);
                             static_cast<std::vector<std::uint64_t>*>(context)->push_back(entry.sequence);
                           }
                         }};
  EXPECT_EQ(furlong_subscriber_poll_pending(subscriber_, &handler), 3U);
  FurlongEpoch epoch{};
  const std::uint64_t last_sequence = furlong_subscriber_get_resume_position(subscriber_, &epoch);
  EXPECT_EQ(epoch.counter, furlong_subscriber_get_epoch(subscriber_).counter);
  EXPECT_THAT(sequences, ElementsAre(last_sequence - 2, last_sequence - 1, last_sequence));
  handler.on_update = events_.make_handler().on_update;
  EXPECT_EQ(furlong_subscriber_poll(subscriber_, &handler), FURLONG_POLL_FAILED);
}

TEST_F(StreamTest, AcceptsTheOptionsOfALaterReleaseUnlessANewOneIsSet) {
  struct {
    FurlongSubscriberOptions known;
    std::uint64_t added = 0;
  } options{{.struct_size = sizeof(options), .stream = "c", .directory = directory_.c_str()}};
  subscriber_ = furlong_subscriber_open(&options.known, nullptr);
  EXPECT_NE(subscriber_, nullptr);
  options.added = 1;
  FurlongError error;
  EXPECT_EQ(furlong_subscriber_open(&options.known, &error), nullptr);
  EXPECT_THAT(error.message, HasSubstr("later release"));
  options.known.struct_size = 8;
  EXPECT_EQ(furlong_subscriber_open(&options.known, nullptr), nullptr);
}

TEST_F(StreamTest, IgnoresTheBytesBeyondTheCallersSizes) {
  start_stream();
  furlong_subscriber_close(subscriber_);
  const FurlongSubscriberOptions options{.struct_size = offsetof(FurlongSubscriberOptions, name),
                                         .handler_size = offsetof(FurlongHandler, on_status),
                                         .stream = "c",
                                         .directory = directory_.c_str(),
                                         .max_age_ns = -1};
  subscriber_ = furlong_subscriber_open(&options, nullptr);
  ASSERT_NE(subscriber_, nullptr);
  int snapshot_count = 0;
  const FurlongHandler handler{
      .context = &snapshot_count,
      .on_snapshot = [](void* context, const FurlongSnapshot*) { ++*static_cast<int*>(context); },
      .on_status = [](void*, FurlongStatus) { ADD_FAILURE() << "on_status is beyond handler_size"; }};
  furlong_subscriber_poll_pending(subscriber_, &handler);
  EXPECT_EQ(snapshot_count, 1);
  EXPECT_EQ(furlong_subscriber_get_status(subscriber_), FURLONG_STATUS_LIVE);
}

TEST_F(StreamTest, RefusesACallbackOfALaterRelease) {
  struct {
    FurlongHandler known{};
    const void* added = nullptr;
  } handler;
  const FurlongSubscriberOptions options{
      .handler_size = sizeof(handler), .stream = "c", .directory = directory_.c_str()};
  subscriber_ = furlong_subscriber_open(&options, nullptr);
  EXPECT_EQ(furlong_subscriber_poll(subscriber_, &handler.known), 0U);
  handler.added = &handler;
  EXPECT_EQ(furlong_subscriber_poll(subscriber_, &handler.known), FURLONG_POLL_FAILED);
}

TEST_F(StreamTest, GivesABindingOfRelease04TheUpgradeStep) {
  const std::array<const char*, 12> options{"c"};
  FurlongError error;
  EXPECT_EQ(furlong_subscriber_open(reinterpret_cast<const FurlongSubscriberOptions*>(&options), &error), nullptr);
  EXPECT_THAT(error.message, HasSubstr("put struct_size and handler_size before `stream`"));
}

TEST_F(StreamTest, RefusesAHandlerOfTheOtherModeAndLosesNothing) {
  start_stream();
  const FurlongHandler change_handler{.on_change = [](void*, const FurlongInstrumentState*, const FurlongChange*) {}};
  publish_updates({make_quote(0)});
  testing::internal::CaptureStderr();
  EXPECT_EQ(furlong_subscriber_poll(subscriber_, &change_handler), FURLONG_POLL_FAILED);
  EXPECT_EQ(furlong_subscriber_poll_pending(subscriber_, &change_handler), FURLONG_POLL_FAILED);
  EXPECT_EQ(testing::internal::GetCapturedStderr(),
            "furlong: the handler has on_change and no on_update, but conflate=false\n");
  std::array<char, 256> text{};
  EXPECT_THAT(furlong_subscriber_describe_staleness(subscriber_, text.data(), text.size()),
              HasSubstr("conflate=false"));
  EXPECT_EQ(furlong_subscriber_poll_pending(subscriber_, nullptr), 1U);
  EXPECT_STREQ(furlong_subscriber_describe_staleness(subscriber_, text.data(), text.size()), "");

  furlong_subscriber_close(subscriber_);
  const FurlongSubscriberOptions options{.stream = "c", .directory = directory_.c_str(), .conflate = true};
  subscriber_ = furlong_subscriber_open(&options, nullptr);
  const FurlongHandler update_handler = events_.make_handler();
  EXPECT_EQ(furlong_subscriber_poll(subscriber_, &update_handler), FURLONG_POLL_FAILED);
}

TEST_F(StreamTest, CallbackCannotPollButCanClose) {
  start_stream();
  publish_updates({make_quote(0), make_quote(0)});
  const FurlongHandler handler{.context = static_cast<void*>(&subscriber_),
                               .on_update = [](void* context, const FurlongUpdate*, const FurlongDelivery*) {
                                 FurlongSubscriber*& subscriber = *static_cast<FurlongSubscriber**>(context);
                                 ASSERT_NE(subscriber, nullptr);
                                 EXPECT_EQ(furlong_subscriber_poll(subscriber, nullptr), FURLONG_POLL_FAILED);
                                 furlong_subscriber_close(std::exchange(subscriber, nullptr));
                               }};
  furlong_subscriber_poll_pending(subscriber_, &handler);
  EXPECT_EQ(subscriber_, nullptr);
}

TEST_F(StreamTest, DeliversUpdatesAndAnswersQueries) {
  start_stream();
  FurlongUpdate trade = make_update(0, FURLONG_KIND_TRADE);
  trade.trade = {.price = 9, .size = 300};
  FurlongUpdate halt = make_update(0, FURLONG_KIND_STATUS);
  halt.status = FURLONG_TRADING_STATUS_HALTED;
  publish_updates({make_quote(0), trade, halt});
  poll_until_current();

  EXPECT_THAT(events_.statuses, ElementsAre(FURLONG_STATUS_LIVE));
  ASSERT_EQ(events_.updates.size(), 3);
  EXPECT_EQ(std::memcmp(&events_.updates[1].trade, &trade.trade, sizeof(FurlongTrade)), 0);
  EXPECT_EQ(events_.updates[1].source_time_ns, 42);
  const FurlongDelivery& delivery = events_.deliveries[2];
  EXPECT_EQ(delivery.instrument, 1);
  EXPECT_EQ(delivery.sequence, furlong_publisher_get_sequence(publisher_));
  EXPECT_EQ(delivery.epoch.incarnation, furlong_publisher_get_epoch(publisher_).incarnation);
  EXPECT_EQ(delivery.epoch.counter, furlong_subscriber_get_epoch(subscriber_).counter);
  EXPECT_TRUE(furlong_delivery_is_fresh(&delivery));

  FurlongQuote quote{};
  FurlongTrade last_trade{};
  std::uint64_t volume = 0;
  FurlongTradingStatus status{};
  EXPECT_FALSE(furlong_subscriber_get_fresh_quote(subscriber_, 0, &quote));
  EXPECT_FALSE(furlong_subscriber_get_fresh_quote(subscriber_, 2, &quote));
  ASSERT_TRUE(furlong_subscriber_get_fresh_quote(subscriber_, 1, &quote));
  EXPECT_EQ(std::memcmp(&quote, &kQuote, sizeof(quote)), 0);
  EXPECT_TRUE(furlong_subscriber_get_fresh_trade(subscriber_, 1, &last_trade));
  EXPECT_EQ(last_trade.price, 9);
  EXPECT_TRUE(furlong_subscriber_get_fresh_volume(subscriber_, 1, &volume));
  EXPECT_EQ(volume, 300);
  EXPECT_TRUE(furlong_subscriber_get_fresh_trading_status(subscriber_, 1, &status));
  EXPECT_STREQ(furlong_get_trading_status_name(status), "halted");
}

TEST_F(StreamTest, ResolvesSymbols) {
  start_stream();
  FurlongInstrument instrument = 9;
  EXPECT_FALSE(furlong_subscriber_find_instrument(subscriber_, "BAC", &instrument));
  EXPECT_TRUE(furlong_subscriber_find_instrument(subscriber_, "IBM", &instrument));
  EXPECT_EQ(instrument, 1);
  std::array<char, FURLONG_MAX_SYMBOL_LENGTH + 1> text{};
  EXPECT_STREQ(furlong_subscriber_get_symbol(subscriber_, 0, text.data()), kLongestSymbol);
  EXPECT_STREQ(furlong_subscriber_get_symbol(subscriber_, 2, text.data()), "");
  EXPECT_EQ(furlong_subscriber_get_instrument_count(subscriber_), 2);
}

TEST_F(StreamTest, FreshnessExpiresWithoutAPoll) {
  constexpr std::int64_t kMaxAgeNs = 20'000'000;
  start_stream(kMaxAgeNs);
  FurlongQuote quote{};
  poll_until([&] {
    if (furlong_subscriber_get_fresh_quote(subscriber_, 1, &quote) && !events_.deliveries.empty()) return true;
    publish_updates({make_quote(0)});
    return false;
  });
  usleep(2 * kMaxAgeNs / 1000);
  EXPECT_FALSE(furlong_subscriber_get_fresh_quote(subscriber_, 1, &quote));
  EXPECT_FALSE(furlong_delivery_is_fresh(&events_.deliveries.back()));
  EXPECT_NE(furlong_subscriber_get_status(subscriber_), FURLONG_STATUS_LIVE);
  EXPECT_EQ(furlong_subscriber_get_last_state(subscriber_, 1).quote.bid_price, kQuote.bid_price);
  EXPECT_EQ(furlong_subscriber_get_max_age_ns(subscriber_), kMaxAgeNs);
  std::array<char, 10> reason{};
  EXPECT_EQ(std::strlen(furlong_subscriber_describe_staleness(subscriber_, reason.data(), reason.size())), 9);
}

TEST_F(StreamTest, LappedSubscriberGetsAGapAndASnapshot) {
  start_stream();
  events_.gaps.clear();  // The session starts with a feed gap.
  const std::uint64_t first_sequence = furlong_publisher_get_sequence(publisher_) + 1;
  publish_updates(std::vector(10'000, make_quote(0)));
  poll_until_current();
  ASSERT_EQ(events_.gaps.size(), 1);
  EXPECT_STREQ(furlong_get_gap_cause_name(events_.gaps[0].cause), "lapped");
  EXPECT_EQ(events_.gaps[0].first_sequence, first_sequence);
  EXPECT_EQ(events_.gaps[0].last_sequence, first_sequence + 9'999);
  EXPECT_EQ(events_.snapshot_sequences.back(), events_.gaps[0].last_sequence);
  EXPECT_THAT(events_.changed_instruments, ElementsAre(1));
}

// A sequenced feed whose message 1 defines and quotes IBM, which has the subscriber's handle 1.
class SequencedStreamTest : public StreamTest {
 protected:
  void SetUp() override {
    ASSERT_NO_FATAL_FAILURE(StreamTest::SetUp());
    EXPECT_STRNE(furlong_publisher_describe_readiness(publisher_), "");
    poll_until([&] {
      EXPECT_EQ(publish_heartbeat(1), FURLONG_PUBLISH_ACCEPTED);
      return furlong_publisher_is_ready(publisher_);
    });
    EXPECT_STREQ(furlong_publisher_describe_readiness(publisher_), "");
    ASSERT_EQ(publish_message(1, {make_definition(0, "IBM"), make_quote(0)}), FURLONG_PUBLISH_ACCEPTED);
    open_subscriber(0);
  }

  static std::int64_t get_wall_time_ns() {
    return std::chrono::nanoseconds(std::chrono::system_clock::now().time_since_epoch()).count();
  }

  FurlongPublishResult publish_message(std::uint64_t sequence, const std::vector<FurlongUpdate>& updates,
                                       std::int64_t feed_time_ns = get_wall_time_ns()) {
    const FurlongFeedMessage message{session_start_ns_,     sequence,       feed_time_ns,
                                     furlong_get_time_ns(), updates.data(), updates.size()};
    return furlong_publisher_publish_feed_message(publisher_, &message);
  }

  FurlongPublishResult publish_heartbeat(std::uint64_t next_sequence) {
    const FurlongFeedHeartbeat heartbeat{session_start_ns_, next_sequence, FURLONG_NO_FEED_TIME, furlong_get_time_ns()};
    return furlong_publisher_publish_feed_heartbeat(publisher_, &heartbeat);
  }

  FurlongPublishResult load_snapshot(std::uint64_t next_sequence, const std::vector<FurlongUpdate>& updates) {
    const FurlongFeedSnapshot snapshot{session_start_ns_, next_sequence, updates.data(), updates.size()};
    return furlong_publisher_load_snapshot(publisher_, &snapshot);
  }

  bool has_fresh_quote() {
    FurlongQuote quote{};
    return furlong_subscriber_get_fresh_quote(subscriber_, 1, &quote);
  }

  std::int64_t session_start_ns_ = get_wall_time_ns() - 1'000'000'000;
};

TEST_F(SequencedStreamTest, MessageTakesOneSequenceAndBatchOneForEachUpdate) {
  const std::vector updates{make_quote(0), make_quote(0)};
  EXPECT_EQ(publish_message(2, {}), FURLONG_PUBLISH_ACCEPTED);
  EXPECT_EQ(publish_message(3, updates), FURLONG_PUBLISH_ACCEPTED);
  const FurlongFeedBatch batch{session_start_ns_, 4, get_wall_time_ns(), furlong_get_time_ns(), updates.data(), 2};
  EXPECT_EQ(furlong_publisher_publish_feed_batch(publisher_, &batch), FURLONG_PUBLISH_ACCEPTED);
  std::uint64_t session_id = 0;
  std::uint64_t next_sequence = 0;
  furlong_publisher_get_feed_position(publisher_, &session_id, &next_sequence);
  EXPECT_EQ(session_id, static_cast<std::uint64_t>(session_start_ns_));
  EXPECT_EQ(next_sequence, 6);
  EXPECT_EQ(publish_heartbeat(7), FURLONG_PUBLISH_OUT_OF_SEQUENCE);
  EXPECT_EQ(publish_heartbeat(6), FURLONG_PUBLISH_ACCEPTED);
  poll_until_current();
  EXPECT_EQ(events_.updates.size(), 4);
  EXPECT_TRUE(events_.gaps.empty());
}

TEST_F(SequencedStreamTest, SequenceJumpIsAFeedGapThatASnapshotRepairs) {
  EXPECT_EQ(publish_message(10, {make_quote(0)}), FURLONG_PUBLISH_ACCEPTED);
  poll_until_current();
  ASSERT_EQ(events_.gaps.size(), 1);
  EXPECT_EQ(events_.gaps[0].cause, FURLONG_GAP_FEED_GAP);
  EXPECT_EQ(events_.gaps[0].first_missing_feed_sequence, 2);
  EXPECT_EQ(events_.gaps[0].next_feed_sequence, 10);
  EXPECT_FALSE(has_fresh_quote());
  EXPECT_FALSE(furlong_delivery_is_fresh(&events_.deliveries.back()));

  const std::vector state{make_definition(0, "IBM"), make_update(0, FURLONG_KIND_STATUS), make_quote(0)};
  EXPECT_TRUE(furlong_publisher_needs_snapshot(publisher_));
  EXPECT_EQ(load_snapshot(10, state), FURLONG_PUBLISH_OUT_OF_SEQUENCE);
  EXPECT_EQ(load_snapshot(11, state), FURLONG_PUBLISH_ACCEPTED);
  poll_until([&] { return has_fresh_quote(); });
}

TEST_F(SequencedStreamTest, WrongUseIsRefusedWithItsCause) {
  const auto expect_refusal = [](FurlongPublishResult result, FurlongPublishResult expected, const char* text) {
    EXPECT_EQ(result, expected);
    EXPECT_THAT(furlong_describe_publish_result(result), HasSubstr(text));
  };
  const FurlongUpdate quote = make_quote(0);
  expect_refusal(furlong_publisher_publish(publisher_, &quote, 1, furlong_get_time_ns()),
                 FURLONG_PUBLISH_INVALID_SEQUENCE, "sequence");
  expect_refusal(publish_message(2, {quote}, furlong_get_time_ns()), FURLONG_PUBLISH_INVALID_FEED_TIME, "feed_time_ns");
  expect_refusal(publish_message(1, {quote}), FURLONG_PUBLISH_FEED_CONFLICT, "reset");
  --session_start_ns_;
  expect_refusal(publish_message(2, {quote}), FURLONG_PUBLISH_SUPERSEDED_SESSION, "session");
  session_start_ns_ = 7;
  expect_refusal(publish_message(2, {quote}), FURLONG_PUBLISH_INVALID_SESSION_START, "session_start_ns");
}

TEST_F(StreamTest, PublisherReportsARemovedSegment) {
  start_stream();
  EXPECT_FALSE(furlong_publisher_is_segment_removed(publisher_));
  std::filesystem::remove_all(directory_);
  poll_until([&] { return furlong_publisher_is_segment_removed(publisher_); });
}

TEST_F(StreamTest, PollsWithoutAHandler) {
  start_stream();
  publish_updates({make_quote(0)});
  furlong_publisher_poll(publisher_);
  furlong_subscriber_wait(subscriber_, kTimeoutNs);
  EXPECT_EQ(furlong_subscriber_poll(subscriber_, nullptr), 1);
}

TEST_F(StreamTest, WaitsForSeveralSubscribers) {
  start_stream();
  const FurlongSubscriberOptions options{
      .stream = "c", .directory = directory_.c_str(), .wait_strategy = FURLONG_WAIT_SLEEP};
  const std::array subscribers{furlong_subscriber_open(&options, nullptr), subscriber_};
  while (furlong_wait_for_any(subscribers.data(), subscribers.size(), kTimeoutNs / 30'000)) {
    for (FurlongSubscriber* const subscriber : subscribers) furlong_subscriber_poll(subscriber, nullptr);
  }
  publish_updates({make_quote(0)});
  for (FurlongSubscriber* const subscriber : subscribers) {
    EXPECT_TRUE(furlong_wait_for_any(subscribers.data(), subscribers.size(), kTimeoutNs));
    EXPECT_EQ(furlong_subscriber_poll_pending(subscriber, nullptr), 1);
  }
  furlong_subscriber_close(subscribers[0]);
}

TEST_F(StreamTest, InvalidUpdateIsReportedAndTheOthersArePublished) {
  start_stream();
  const std::uint64_t sequence = furlong_publisher_get_sequence(publisher_);
  const std::array updates{make_quote(0), make_quote(16)};
  const FurlongPublishResult result =
      furlong_publisher_publish(publisher_, updates.data(), updates.size(), furlong_get_time_ns());
  EXPECT_EQ(result, FURLONG_PUBLISH_INVALID_INSTRUMENT_ID);
  EXPECT_THAT(furlong_describe_publish_result(result), HasSubstr("max_instruments"));
  EXPECT_EQ(furlong_publisher_get_sequence(publisher_), sequence + 2);
  furlong_subscriber_wait(subscriber_, kTimeoutNs);
  EXPECT_EQ(furlong_subscriber_poll(subscriber_, nullptr), 1);
}

TEST_F(StreamTest, PublisherOpenReportsErrors) {
  FurlongError error{};
  EXPECT_EQ(furlong_publisher_open(config_path_.c_str(), "unknown_host", &error), nullptr);
  EXPECT_THAT(error.message, HasSubstr("unknown_host"));
  EXPECT_EQ(furlong_publisher_open_stream(config_path_.c_str(), "other", "a", &error), nullptr);
  EXPECT_THAT(error.message, HasSubstr(R"(no stream "other")"));
  EXPECT_EQ(furlong_feed_sender_open_stream(config_path_.c_str(), "third", nullptr, &error), nullptr);
  EXPECT_THAT(error.message, HasSubstr(R"(no stream "third")"));
  EXPECT_EQ(furlong_publisher_open(nullptr, nullptr, &error), nullptr);
  EXPECT_STREQ(error.message, "config_path is NULL");
  EXPECT_EQ(furlong_publisher_open((directory_ + '/' + std::string(2000, 'x')).c_str(), nullptr, &error), nullptr);
  EXPECT_LT(strnlen(error.message, sizeof(error.message)), sizeof(error.message));
  EXPECT_EQ(furlong_publisher_open(config_path_.c_str(), "a", nullptr), nullptr) << "the segment has a writer";
}

std::string get_open_error(const FurlongSubscriberOptions& options) {
  FurlongError error{};
  furlong_subscriber_close(furlong_subscriber_open(&options, &error));
  return error.message;
}

TEST(SubscriberOpen, ReportsBadOptions) {
  const std::array<const char*, 2> symbols{"IBM", nullptr};
  EXPECT_EQ(get_open_error({}), "stream is NULL");
  EXPECT_THAT(get_open_error({.stream = "a/b"}), HasSubstr("a/b"));
  EXPECT_THAT(get_open_error({.stream = "c", .symbol_count = 1}), HasSubstr("symbol_count=1"));
  EXPECT_THAT(get_open_error({.stream = "c", .symbols = symbols.data()}), HasSubstr("symbol_count=0"));
  EXPECT_EQ(get_open_error({.stream = "c", .symbols = symbols.data(), .symbol_count = 2}), "symbols[1] is NULL");
  EXPECT_THAT(get_open_error({.stream = "c", .max_age_ns = -1}), HasSubstr("max_age_ns=-1"));
  EXPECT_THAT(get_open_error({.stream = "c", .wait_strategy = -1}), HasSubstr("wait_strategy=-1"));
}

TEST(FormatPrice, FitsTheLongestPrice) {
  std::array<char, FURLONG_PRICE_TEXT_SIZE> text{};
  EXPECT_STREQ(furlong_format_price(INT64_MIN, text.data()), "-9223372036.854775808");
  EXPECT_STREQ(furlong_format_price(FURLONG_NO_PRICE, text.data()), "");
}

}  // namespace
