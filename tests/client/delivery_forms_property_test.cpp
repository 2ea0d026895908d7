// A strategy that acts only in callbacks has the same orders in every form of delivery: one for each instrument that
// has a fresh quote in the stream's model. The strategies are the code blocks of docs/client-api.md. The feed has
// invalid updates, renames, gaps, pauses and the host's own records inside its events.

#include <gtest/gtest.h>

#include <map>
#include <set>

#include "furlong/subscriber.hpp"
#include "support/random_feed.hpp"
#include "support/test_host.hpp"

namespace furlong::test_support {
namespace {

constexpr std::int64_t kMaxAgeNs = 40 * kMillisecondNs;

// The orders of a strategy, and the model's verdict on each.
class OrderGateway {
 public:
  OrderGateway(TestHost& host, const SubscriberOptions& options)
      : subscriber(options, host.make_provider()), host_(host) {}

  void cancel_orders(InstrumentHandle instrument) { orders_.erase(instrument.index); }
  void cancel_all_orders() { orders_.clear(); }
  void replace_order(InstrumentHandle instrument, const std::optional<Quote>& quote) {
    if (!quote) return cancel_orders(instrument);
    EXPECT_EQ(quote, find_expected_quote(instrument)) << "an order is sent at an old, invalid or partial price";
    orders_[instrument.index] = *quote;
  }

  // The subscriber has no work. Returns the number of orders.
  std::size_t check_orders(bool cancels_all_in_open_event) const {
    const bool may_lack_orders =
        status != Status::kLive || (cancels_all_in_open_event && get_open_event_sequence() != 0);
    for (std::uint32_t index = 0; index < subscriber.get_instrument_count(); ++index) {
      const std::optional<Quote> order = orders_.contains(index) ? std::optional(orders_.at(index)) : std::nullopt;
      if (!order && may_lack_orders) continue;
      EXPECT_EQ(order, find_expected_quote({index})) << "symbol=" << subscriber.get_symbol({index});
    }
    return orders_.size();
  }

  [[nodiscard]] InstrumentState get_model_state(InstrumentHandle instrument) const {
    return get_model().find_state(subscriber.get_symbol(instrument), subscriber.get_sequence());
  }
  [[nodiscard]] bool can_be_fresh(InstrumentHandle instrument) const {
    const InstrumentState state = get_model_state(instrument);
    const std::uint64_t open_sequence = get_open_event_sequence();
    return state.has_valid(kDefinitionValid | kStatusValid) && (open_sequence == 0 || state.sequence < open_sequence) &&
           test_time_ns <= subscriber.get_fresh_until_ns();
  }

  // For each update and gap: the subscribed updates since the previous one must all be accounted for.
  void account_for_sequences(Epoch epoch, std::uint64_t first_sequence, std::uint64_t last_sequence) {
    EXPECT_GE(first_sequence, next_sequence);
    const EpochModel& model = *host_.get_model().find_epoch(epoch);
    for (; next_sequence < first_sequence; ++next_sequence) {
      const Update& update = model.get_event(next_sequence).update;
      const InstrumentState state = model.get_state(update.instrument_id, next_sequence);
      EXPECT_FALSE(update.kind == UpdateKind::kFeedGap || subscriber.find_instrument(state.symbol.get_text()))
          << "sequence=" << next_sequence << " is neither delivered nor in a gap";
    }
    next_sequence = last_sequence + 1;
  }

  Subscriber subscriber;
  std::uint64_t next_sequence = 0;  // 0 before the first snapshot, and after a gap of unknown length.
  Status status = Status::kStale;

 private:
  [[nodiscard]] const EpochModel& get_model() const { return *host_.get_model().find_epoch(subscriber.get_epoch()); }
  // 0 if no event is open, or if only unsubscribed updates remain of it, its end included.
  [[nodiscard]] std::uint64_t get_open_event_sequence() const {
    const EpochModel& model = get_model();
    const std::uint64_t open_sequence = model.get_event(subscriber.get_sequence()).open_event_sequence;
    for (std::uint64_t sequence = subscriber.get_sequence(); model.get_event(sequence).open_event_sequence != 0;) {
      if (++sequence > model.get_last_sequence()) return open_sequence;
      const Update& update = model.get_event(sequence).update;
      const auto is_subscribed_after = [&](std::uint64_t last_sequence) {
        return subscriber.find_instrument(model.get_state(update.instrument_id, last_sequence).symbol.get_text());
      };
      if (update.kind == UpdateKind::kFeedGap || is_subscribed_after(sequence - 1) || is_subscribed_after(sequence))
        return open_sequence;
    }
    return 0;
  }
  [[nodiscard]] std::optional<Quote> find_expected_quote(InstrumentHandle instrument) const {
    const InstrumentState state = get_model_state(instrument);
    return can_be_fresh(instrument) && state.has_valid(kQuoteValid) ? std::optional(state.quote) : std::nullopt;
  }

  TestHost& host_;
  std::map<std::uint32_t, Quote> orders_;  // By handle.
};

struct QueryStrategy : OrderGateway {
  using OrderGateway::OrderGateway;

#include "documented_feed_events.inc"

  void on_gap(const Gap& gap) {
    if (!gap.is_part_of_snapshot()) cancel_all_orders();
  }
  void on_status(Status new_status) {
    status = new_status;
    if (status != Status::kLive) return cancel_all_orders();
    for (std::uint32_t index = 0; index < subscriber.get_instrument_count(); ++index) update_orders({index});
  }
  void update_orders(InstrumentHandle instrument) { replace_order(instrument, subscriber.get_fresh_quote(instrument)); }

  std::set<std::uint32_t> changed;
};

// A program's own copy of an instrument's quote.
struct OwnQuote {
  void apply(const Update& update) {
    if (update.kind == UpdateKind::kQuote) quote = update.quote;
    if (update.kind == UpdateKind::kDefinition && !std::exchange(has_definition, true)) quote.reset();
    if (update.kind != UpdateKind::kInvalidation) return;
    if ((update.invalid_fields & kQuoteValid) != 0) quote.reset();
    if ((update.invalid_fields & kDefinitionValid) != 0) has_definition = false;
  }

  std::optional<Quote> quote;
  bool has_definition = false;
};

// It queries only the trading status, except in on_snapshot.
struct DocumentedSpanStrategy : OrderGateway {
  using OrderGateway::OrderGateway;
  using OwnQuotes = std::array<OwnQuote, RandomFeed::kSymbolCount>;

#include "documented_spans.inc"

  void on_gap(const Gap& gap) {
    if (gap.is_part_of_snapshot()) return;
    account_for_sequences(gap.epoch, gap.first_sequence, gap.last_sequence);
    cancel_all_orders();
    if (gap.cause == GapCause::kFeedGap) books = {};
  }
  void on_snapshot(const Snapshot& snapshot) {
    if (next_sequence != 0) account_for_sequences(snapshot.epoch, snapshot.sequence + 1, snapshot.sequence);
    next_sequence = snapshot.sequence + 1;
    for (const InstrumentHandle instrument : snapshot.changed_instruments) {
      const InstrumentState state = subscriber.get_last_state(instrument);
      books.at(instrument.index) = {state.has_valid(kQuoteValid) ? std::optional(state.quote) : std::nullopt,
                                    state.has_valid(kDefinitionValid)};
    }
    for (std::uint32_t index = 0; index < subscriber.get_instrument_count(); ++index)
      EXPECT_EQ(subscriber.get_last_state({index}), get_model_state({index}));
  }
  void on_status(Status new_status) {
    status = new_status;
    status == Status::kLive ? update_orders(books) : cancel_all_orders();
  }
  void update_orders(const OwnQuotes& quotes) {
    for (std::uint32_t index = 0; index < subscriber.get_instrument_count(); ++index)
      replace_order({index}, subscriber.get_fresh_trading_status({index}) ? quotes.at(index).quote : std::nullopt);
  }

  OwnQuotes books;
};

struct SpanStrategy : DocumentedSpanStrategy {
  using DocumentedSpanStrategy::DocumentedSpanStrategy;

  // NOLINTNEXTLINE(bugprone-derived-method-shadowing-base-method): a handler's callbacks are found by name.
  void on_updates(const UpdateSpan& span) {
    EXPECT_LE(span.updates.size(), 64U);
    for (const DeliveredUpdate& entry : span.updates) account_for_sequences(span.epoch, entry.sequence, entry.sequence);
    if (span.is_fresh()) {
      EXPECT_TRUE(span.updates.back().is_event_end);
      for (const DeliveredUpdate& entry : span.updates) EXPECT_TRUE(can_be_fresh(entry.instrument));
    }
    DocumentedSpanStrategy::on_updates(span);
  }
};

struct ChangeStrategy : OrderGateway {
  using OrderGateway::OrderGateway;

  void on_change(const InstrumentState& state, const Change& change) {
    const bool has_quote = change.is_fresh() && state.has_valid(kQuoteValid);
    replace_order(change.instrument, has_quote ? std::optional(state.quote) : std::nullopt);
  }
  void on_gap(const Gap&) {
    cancel_all_orders();
    request_all_changes();
  }
  void on_status(Status new_status) {
    status = new_status;
    status == Status::kLive ? request_all_changes() : cancel_all_orders();
  }
  void request_all_changes() {
    for (std::uint32_t index = 0; index < subscriber.get_instrument_count(); ++index)
      subscriber.request_change({index});
  }
};

SubscriberOptions make_options(SubscriberOptions options = {}) {
  options.stream = "test";
  options.clock = &get_test_time_ns;
  return options;
}

class MarketHistory {
 public:
  explicit MarketHistory(std::uint64_t seed)
      : random_(seed),
        feed_(~seed, seed % 2 == 0 ? 60 : 2000, seed % 3 == 0),
        host_({.max_instruments = RandomFeed::kInstrumentCount,
               .ring_slots = seed % 4 == 0 ? 256U : 4096U,
               .max_age_ns = kMaxAgeNs,
               .user_kind_count = RandomFeed::kUserKindCount,
               .book_depth = RandomFeed::kBookDepth}) {}

  // Returns the number of orders that were checked.
  std::uint64_t run_steps() {
    for (int step = 0; step < 300 && !testing::Test::HasFailure(); ++step) {
      SCOPED_TRACE("step=" + std::to_string(step));
      publish_records();
      visit_strategies([&](auto& strategy) {
        if (random_() % 3 != 0) poll_and_check(strategy);
      });
    }
    host_.publish(make_distinct_quote(0, 0));
    for (int step = 0; step < 40; ++step, test_time_ns += kMaxAgeNs / 4) {
      host_.publish_heartbeat();
      visit_strategies([&](auto& strategy) { poll_and_check(strategy); });
    }
    visit_strategies([](const OrderGateway& strategy) { EXPECT_EQ(strategy.status, Status::kLive); });
    return order_count_;
  }

 private:
  void visit_strategies(auto visit_strategy) {
    const auto visit_named = [&](const char* name, auto& strategy) {
      SCOPED_TRACE(name);
      visit_strategy(strategy);
    };
    visit_named("updates", updates_);
    visit_named("filtered updates", filtered_updates_);
    visit_named("spans", spans_);
    visit_named("filtered spans", filtered_spans_);
    visit_named("updates_only", updates_only_);
    visit_named("changes", changes_);
  }

  // They can end anywhere in an event.
  void publish_records() {
    const std::uint64_t choice = random_() % 64;
    if (choice == 0) test_time_ns += 2 * kMaxAgeNs;
    if (choice == 1) host_.begin_epoch();
    if (choice == 2) host_.install_current_state();
    const bool is_long_event = choice == 3 || choice == 4;
    const std::uint64_t max_count = choice == 3 ? 1500 : choice < 8 ? 200 : 6;
    for (std::uint64_t count = random_() % max_count; count != 0; --count) {
      Update update = feed_.generate_update(host_.get_epoch());
      if (is_long_event || random_() % 2 == 0) update.flags &= ~kEndOfEventFlag;
      host_.publish(update);
      if (!is_long_event && random_() % 8 == 0) test_time_ns += kMaxAgeNs / 10;
    }
    test_time_ns += kMaxAgeNs / 100;
    if (random_() % 4 == 0) host_.publish_heartbeat();
    if (random_() % 4 != 0) return;
    host_.get_writer().set_flags(host_.get_writer().get_state().flags ^ kInLossFlag);
    host_.get_writer().commit();
  }

  template <typename Strategy>
  void poll_and_check(Strategy& strategy) {
    do strategy.subscriber.poll(strategy);
    while (strategy.subscriber.has_work());
    order_count_ += strategy.check_orders(std::is_same_v<Strategy, SpanStrategy>);
  }

  std::mt19937_64 random_;
  RandomFeed feed_;
  TestHost host_;
  QueryStrategy updates_{host_, make_options()};
  QueryStrategy filtered_updates_{host_, make_options({.symbols = {"S0", "S1", "S2", "S3", "S4"}})};
  SpanStrategy spans_{host_, make_options()};
  SpanStrategy filtered_spans_{host_, make_options({.symbols = {"S0", "S1", "S2", "S3", "S4"}})};
  SpanStrategy updates_only_{host_, make_options({.updates_only = true})};
  ChangeStrategy changes_{host_, make_options({.conflate = true})};
  std::uint64_t order_count_ = 0;
};

TEST(DeliveryFormsProperty, EveryStrategyHasTheOrdersOfTheFreshQuotes) {
  const char* const seed_count_text = std::getenv("FURLONG_PROPERTY_SEEDS");
  const std::uint64_t seed_count = seed_count_text != nullptr ? std::stoull(seed_count_text) : 100;
  std::uint64_t order_count = 0;
  for (std::uint64_t seed = 0; seed < seed_count; ++seed) {
    order_count += MarketHistory(seed).run_steps();
    ASSERT_FALSE(testing::Test::HasFailure()) << "seed=" << seed;
  }
  EXPECT_GT(order_count, 500 * seed_count);
}

}  // namespace
}  // namespace furlong::test_support
