// Spans, and a subscriber without states, give the same updates with the same freshness as single callbacks.

#include "client/subscriber_fixture.hpp"
#include "support/random_feed.hpp"

namespace furlong::test_support {
namespace {

// Logs each update, and every other callback.
struct SequenceLog {
  void add_update(const Update& update, std::uint64_t sequence, InstrumentHandle instrument, bool is_event_end,
                  bool is_fresh) {
    lines.push_back(
        testing::PrintToString(std::tuple(sequence, instrument.index, update.payload_words, is_event_end, is_fresh)));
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
    add_update(update, delivery.sequence, delivery.instrument, delivery.is_event_end, delivery.is_fresh());
  }
};

struct SpanLog : SequenceLog {
  void on_updates(const UpdateSpan& span) {
    max_size = std::max(max_size, span.updates.size());
    for (const DeliveredUpdate& entry : span.updates)
      add_update(entry.update, entry.sequence, entry.instrument, entry.is_event_end, span.is_fresh());
  }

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
    SpanLog log;
    for (int round = 0; round < 20; ++round) {
      for (std::uint64_t count = random() % (round % 7 == 6 ? 2000 : 200); count != 0; --count) {
        Update update = feed.generate_update(host.get_epoch());
        if (seed % 4 < 2 && random() % 2 == 0) update.flags &= ~kEndOfEventFlag;
        host.publish(update);
      }
      if (random() % 2 == 0) host.publish_heartbeat();
      test_time_ns += kMillisecondNs;
      do reference.poll(expected);
      while (reference.has_work());
      do subscriber.poll(log);
      while (subscriber.has_work());
    }
    ASSERT_EQ(log.lines, expected.lines) << "seed=" << seed;
    max_size = std::max(max_size, log.max_size);
  }
  EXPECT_GE(max_size, 16U);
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

}  // namespace
}  // namespace furlong::test_support
