// Spans, and a subscriber without states, give the same updates as single callbacks. A span is fresh exactly if it ends
// an event and each of its updates is fresh.

#include <set>

#include "client/subscriber_fixture.hpp"
#include "support/random_feed.hpp"

namespace furlong::test_support {
namespace {

// Logs each update, and every other callback.
struct SequenceLog {
  void add_update(const Update& update, std::uint64_t sequence, InstrumentHandle instrument, bool is_event_end) {
    lines.push_back(testing::PrintToString(std::tuple(sequence, instrument.index, update.payload_words, is_event_end)));
  }
  // A subscriber without states can repeat the report of an incomplete state.
  void on_gap(const Gap& gap) {
    if (!gap.is_part_of_snapshot()) lines.push_back("gap " + std::to_string(gap.first_sequence));
  }
  void on_snapshot(const Snapshot& snapshot) { lines.push_back("snapshot " + std::to_string(snapshot.sequence)); }

  std::vector<std::string> lines;
};

struct UpdateLog : SequenceLog {
  void on_update(const Update& update, const Delivery& delivery) {
    add_update(update, delivery.sequence, delivery.instrument, delivery.is_event_end);
    if (delivery.is_fresh()) fresh_sequences.insert(delivery.sequence);
  }

  std::set<std::uint64_t> fresh_sequences;
};

struct SpanLog : SequenceLog {
  void on_updates(const UpdateSpan& span) {
    max_size = std::max(max_size, span.updates.size());
    std::size_t fresh_count = 0;
    for (const DeliveredUpdate& entry : span.updates) {
      add_update(entry.update, entry.sequence, entry.instrument, entry.is_event_end);
      fresh_count += reference->fresh_sequences.count(entry.sequence);
    }
    EXPECT_EQ(span.is_fresh(), fresh_count == span.updates.size() && span.updates.back().is_event_end);
    // A fresh update loses its freshness only to its own event.
    if (span.is_fresh() || fresh_count == 0) return;
    EXPECT_TRUE(std::ranges::none_of(span.updates.first(span.updates.size() - 1), &DeliveredUpdate::is_event_end));
  }

  const UpdateLog* reference = nullptr;
  std::size_t max_size = 0;
};

TEST(UpdateSpans, EqualSingleUpdatesInRandomFeeds) {
  std::size_t max_size = 0;
  for (std::uint64_t seed = 0; seed < 60; ++seed) {
    TestHost host({.max_instruments = RandomFeed::kInstrumentCount,
                   .ring_slots = 1024,
                   .max_age_ns = kSecondNs,
                   .user_kind_count = RandomFeed::kUserKindCount});
    RandomFeed feed(seed, seed % 2 == 0 ? 100 : 100'000);
    std::mt19937_64 random(seed);
    SubscriberOptions options{.stream = "test", .clock = &get_test_time_ns};
    Subscriber reference(options, host.make_provider());
    options.updates_only = seed % 3 != 0;
    Subscriber subscriber(options, host.make_provider());
    UpdateLog expected;
    SpanLog log{.reference = &expected};
    const auto poll_subscribers = [&] {
      test_time_ns += kMillisecondNs;
      do reference.poll(expected);
      while (reference.has_work());
      do subscriber.poll(log);
      while (subscriber.has_work());
    };
    for (int round = 0; round < 20; ++round) {
      for (std::uint64_t count = random() % (round % 7 == 6 ? 2000 : 200); count != 0; --count) {
        const EpochModel& epoch = host.get_epoch();
        Update update = feed.generate_update(epoch);
        if (seed % 4 < 2 && random() % 2 == 0) update.flags &= ~kEndOfEventFlag;
        const bool defines_other_symbol =
            update.kind == UpdateKind::kDefinition &&
            epoch.get_state(update.instrument_id, epoch.get_last_sequence()).symbol != update.symbol;
        host.publish(update);
        // The gap of updates_only reaches to the newest update.
        if (!options.updates_only || !defines_other_symbol) continue;
        host.publish_heartbeat();
        poll_subscribers();
      }
      if (random() % 2 == 0) host.publish_heartbeat();
      poll_subscribers();
    }
    ASSERT_EQ(log.lines, expected.lines) << "seed=" << seed;
    max_size = std::max(max_size, log.max_size);
  }
  EXPECT_EQ(max_size, 64U);
}

using UpdateSpanTest = SubscriberFixture;

TEST_F(UpdateSpanTest, SpanThatExpiresInItsCallbackIsFollowedByStale) {
  subscribe();
  struct SlowHandler {
    void on_updates(const UpdateSpan& span) {
      test_time_ns += 2 * kMaxAgeNs;
      was_fresh_afterwards |= span.is_fresh();
    }
    void on_status(Status status) { statuses.push_back(status); }
    bool was_fresh_afterwards = false;
    std::vector<Status> statuses;
  } handler;
  host.publish_quotes(0, 30);
  subscriber->poll_pending(handler);
  subscriber->poll(handler);
  EXPECT_FALSE(handler.was_fresh_afterwards);
  EXPECT_THAT(handler.statuses, ElementsAre(Status::kStale));
}

TEST_F(UpdateSpanTest, UpdatesOnlySubscriberHasStatesOnlyFromASnapshotToTheNextUpdate) {
  host.publish_quotes(0, 1);
  subscribe({.updates_only = true});
  EXPECT_TRUE(subscriber->get_fresh_quote(kFirstHandle));
  host.publish_quotes(0, 1);
  EXPECT_THAT(drain(), ElementsAre("update 5 IBM"));
  EXPECT_FALSE(subscriber->get_fresh_quote(kFirstHandle));
  EXPECT_EQ(subscriber->get_last_state(kFirstHandle), InstrumentState{});
  host.publish_quotes(1, 100);
  EXPECT_THAT(drain(), testing::Contains(HasSubstr("snapshot 1:105")));
  EXPECT_EQ(subscriber->get_last_state(kFirstHandle), host.get_epoch().get_state(0, 105));
  EXPECT_THROW(subscribe({.symbols = {"IBM"}, .updates_only = true}), std::invalid_argument);
}

TEST_F(UpdateSpanTest, UpdatesOnlySnapshotOfANewSessionListsAnInstrumentThatLostItsQuote) {
  subscribe({.updates_only = true});
  host.publish_quotes(0, 1);
  drain();
  host.begin_epoch();
  host.publish(define_symbol(0, "IBM"));
  EXPECT_THAT(drain(), testing::Contains("snapshot 2:1 IBM BAC XOM"));
}

TEST_F(UpdateSpanTest, ReplayUntilLappedSkipsNothingAfterASymbolChange) {
  subscribe({.replay_until_lapped = true, .updates_only = true});
  host.publish_batch({define_symbol(1, "META"), make_distinct_trade(0, 1)});
  EXPECT_THAT(drain(), ElementsAre("stale", "gap symbol_change 4..4", "snapshot 1:4 BAC META", "live", "update 5 IBM"));
}

TEST_F(UpdateSpanTest, UpdatesOnlySnapshotOfASymbolChangeHasEveryState) {
  subscribe({.updates_only = true});
  host.publish_batch({make_distinct_trade(0, 1), make_status(0, 0, TradingStatus::kHalted), define_symbol(1, "META")});
  EXPECT_THAT(drain(), ElementsAre("update 4 IBM", "update 5 IBM", "stale", "gap symbol_change 6..6",
                                   "snapshot 1:6 IBM BAC XOM META", "live"));
  EXPECT_EQ(subscriber->get_last_state(kFirstHandle), host.get_epoch().get_state(0, 6));
  EXPECT_EQ(subscriber->get_last_state({3}), host.get_epoch().get_state(1, 6));
}

}  // namespace
}  // namespace furlong::test_support
