// Random histories of a host with a tiny ring. CheckingReader compares every event and answer with the model.

#include <gtest/gtest.h>

#include <list>

#include "support/checking_reader.hpp"
#include "support/random_feed.hpp"

namespace furlong::test_support {
namespace {

class RandomHistory {
 public:
  RandomHistory(std::uint64_t seed, bool has_long_events, bool has_books)
      : has_long_events_(has_long_events),
        has_books_(has_books),
        random_(seed),
        feed_(~seed, seed % 2 == 0 ? 40 : 2000, has_books),
        host_(generate_geometry()) {
    readers_.emplace_back(host_, std::vector<std::string>{});
    readers_.emplace_back(host_, std::vector<std::string>{}, true);
    add_filtered_reader();
    for (const bool conflate : {false, true}) {
      changing_readers_.push_back(&readers_.emplace_back(host_, std::vector<std::string>{"S1"}, conflate));
      // With such a max_age, a prefix is added one or two ids at a time.
      const SubscriberOptions options{.stream = "test",
                                      .symbols = {"S1"},
                                      .max_age_ns = conflate ? 1900 : 3900,
                                      .clock = &get_test_time_ns,
                                      .conflate = conflate};
      changing_readers_.push_back(&readers_.emplace_back(host_.get_model(), options, host_.make_provider()));
    }
  }

  void run() {
    for (int step = 0; step < 300; ++step) {
      const std::uint64_t action = random_() % 100;
      if (step % 3 != 0) change_subscription();
      if (action < 45) {
        poll_reader();
        poll_reader();
      } else if (action < 80) {
        publish_updates();
      } else if (action < 87) {
        host_.publish_heartbeat();
      } else if (action < 96) {
        test_time_ns += std::int64_t{1} << (10 + random_() % 18);
      } else if (action < 97) {
        add_filtered_reader();
      } else {
        recover_host();
      }
    }
    if (has_long_events_) host_.publish(feed_.generate_update(host_.get_epoch()));  // It ends the last event.
    for (CheckingReader& reader : readers_) {
      for (int round = 0; round < 3; ++round) {
        test_time_ns += 20 * kMillisecondNs;
        host_.publish_heartbeat();
        reader.poll();
      }
      for (int poll_count = 0; poll_count < 300; ++poll_count, test_time_ns += 100 * kMicrosecondNs) {
        if (poll_count % 8 == 0) host_.publish_heartbeat();
        reader.poll();
      }
      host_.publish_heartbeat();
      reader.catch_up(host_.get_epoch());
    }
  }

  [[nodiscard]] const std::list<CheckingReader>& get_readers() const { return readers_; }

 private:
  SegmentGeometry generate_geometry() {
    return {.max_instruments = RandomFeed::kInstrumentCount + static_cast<std::uint32_t>(random_() % 2),
            .ring_slots = kMinRingSlots << (random_() % 6),
            .max_age_ns = kMillisecondNs,
            .user_kind_count = RandomFeed::kUserKindCount,
            .book_depth = has_books_ ? RandomFeed::kBookDepth : 0};
  }

  Update generate_update() {
    Update update = feed_.generate_update(host_.get_epoch());
    if (has_long_events_ && random_() % 4 != 0) update.flags &= ~kEndOfEventFlag;
    return update;
  }

  void add_filtered_reader() {
    std::vector<std::string> symbols = {"S0"};
    for (std::uint32_t index = 1; index < RandomFeed::kSymbolCount; ++index) {
      if (random_() % 4 == 0) symbols.push_back("S" + std::to_string(index));
    }
    readers_.emplace_back(host_, symbols);
  }

  void change_subscription() {
    const std::string symbol = "S" + std::to_string(random_() % RandomFeed::kSymbolCount);
    const bool is_prefix = random_() % 8 == 0;
    CheckingReader& reader = *changing_readers_[random_() % changing_readers_.size()];
    reader.toggle_subscription(is_prefix ? symbol.substr(0, 1 + random_() % 3) : symbol, is_prefix);
    if (random_() % 2 == 0) reader.poll();
  }

  void poll_reader() {
    CheckingReader& reader = *std::next(readers_.begin(), static_cast<int>(random_() % readers_.size()));
    for (std::uint64_t count = 1 + random_() % 8; count != 0; --count) reader.poll();
  }

  void publish_updates() {
    for (std::uint64_t count = 1 + random_() % (random_() % 8 == 0 ? 200 : 6); count != 0; --count) {
      host_.append(generate_update());
    }
    if (random_() % 8 != 0) host_.get_writer().commit();
  }

  // Any mix of a restart, a wiped segment, lost updates and a failover that loses updates and may renumber the ids.
  void recover_host() {
    if (random_() % 2 == 0) {
      host_.restart_writer();
    } else if (random_() % 2 == 0) {
      host_.replace_segment(generate_geometry());
    }
    poll_reader();
    EpochModel& epoch = host_.get_epoch();
    for (std::uint64_t count = random_() % 4; count != 0; --count) host_.publish_elsewhere(generate_update());
    if (random_() % 2 == 0) {
      host_.install_current_state();
      return;
    }
    const std::uint64_t sequence = epoch.get_last_sequence() - std::min(epoch.get_last_sequence(), random_() % 8);
    if (random_() % 2 == 0) {
      host_.get_model().continue_in_new_epoch(sequence);
      host_.install_current_state();
      return;
    }
    std::vector<InstrumentState> table = epoch.get_table(sequence);
    std::shuffle(table.begin(), table.end(), random_);
    host_.begin_epoch(table);
  }

  bool has_long_events_;
  bool has_books_;
  std::mt19937_64 random_;
  RandomFeed feed_;
  TestHost host_;
  std::list<CheckingReader> readers_;
  std::vector<CheckingReader*> changing_readers_;
};

void check_random_histories(bool has_long_events, bool has_books = false) {
  const char* const seed_count_text = std::getenv("FURLONG_PROPERTY_SEEDS");
  const std::uint64_t seed_count = seed_count_text != nullptr ? std::stoull(seed_count_text) : 300;
  std::array<std::uint64_t, 6> gap_counts{};
  for (std::uint64_t seed = 0; seed < seed_count; ++seed) {
    RandomHistory history(seed, has_long_events, has_books);
    history.run();
    for (const CheckingReader& reader : history.get_readers()) {
      ASSERT_EQ(reader.get_violation(), "") << "seed=" << seed;
      for (std::size_t cause = 0; cause < gap_counts.size(); ++cause) {
        gap_counts[cause] += reader.get_gap_count(static_cast<GapCause>(cause));
      }
    }
  }
  for (std::size_t cause = 0; cause < gap_counts.size(); ++cause) {
    EXPECT_GT(gap_counts[cause], 0U) << "no history had a gap of cause " << get_name(static_cast<GapCause>(cause));
  }
}

TEST(SubscriberProperty, AgreesWithModelInRandomHistories) { check_random_histories(false); }

TEST(SubscriberProperty, ShowsNoPartOfAnEventAsFreshInRandomHistories) { check_random_histories(true); }

TEST(SubscriberProperty, ShowsOnlyExactBooksOfWholeEventsInRandomHistories) { check_random_histories(true, true); }

TEST(SubscriberProperty, CheckerDetectsPlantedBugs) {
  const auto find_violation = [](const auto& write_wrongly) {
    TestHost host({.max_instruments = 1, .ring_slots = 16, .max_age_ns = kMillisecondNs});
    host.publish(define_symbol(0, "IBM"));
    CheckingReader reader(host, {});
    reader.poll();
    host.publish_elsewhere(make_distinct_trade(0, 1));
    test_time_ns += 2 * kMillisecondNs;
    write_wrongly(host.get_writer(), host.get_epoch().get_event(2));
    host.get_writer().commit();
    for (int poll_count = 0; poll_count < 3; ++poll_count) reader.poll();
    return reader.get_violation();
  };
  using Event = EpochModel::Event;
  EXPECT_EQ(find_violation([](SegmentWriter& writer, const Event& event) {
              writer.append_update(event.update, event.origin_time_ns);
            }),
            "");
  EXPECT_NE(find_violation([](SegmentWriter& writer, const Event& event) {
              writer.append_update(make_distinct_trade(0, 2), event.origin_time_ns);
            }),
            "");
  EXPECT_NE(find_violation(
                [](SegmentWriter& writer, const Event& event) { writer.append_update(event.update, test_time_ns); }),
            "");
  EXPECT_NE(find_violation([](SegmentWriter& writer, const Event&) { writer.append_heartbeat(test_time_ns); }), "");
  EXPECT_NE(find_violation([](SegmentWriter& writer, const Event&) {
              StreamPosition position = writer.get_state();
              ++position.next_sequence;
              writer.install(position, std::array{writer.get_entry(0)}, {}, 0);
            }),
            "");
}

}  // namespace
}  // namespace furlong::test_support
