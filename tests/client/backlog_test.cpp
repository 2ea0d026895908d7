// Long batches, which the writer stores and the reader copies in vector loops, for each vector width.

#include <gtest/gtest.h>

#include <random>

#include "support/checking_reader.hpp"
#include "support/random_feed.hpp"

namespace furlong::test_support {
namespace {

class Backlog : public testing::TestWithParam<bool> {
 protected:
  void SetUp() override {
    if (GetParam() && !was_avx2_enabled_) GTEST_SKIP() << "the processor has no AVX2";
    is_avx2_enabled = GetParam();
  }
  void TearDown() override { is_avx2_enabled = was_avx2_enabled_; }

  TestHost host{{.max_instruments = 8,
                 .ring_slots = 4096,
                 .max_age_ns = 3600 * kSecondNs,
                 .user_kind_count = RandomFeed::kUserKindCount}};

 private:
  bool was_avx2_enabled_ = is_avx2_enabled;
};

TEST_P(Backlog, RandomBatchesAreExactOverManyLaps) {
  CheckingReader unfiltered(host, {});
  CheckingReader filtered(host, {"S1", "S4", "S7"});
  RandomFeed feed(1, 3000);
  std::uint64_t published_count = 0;
  for (std::uint64_t batch_size = 1; batch_size < 4000; batch_size += 331) {
    unfiltered.catch_up(host.get_epoch());
    filtered.catch_up(host.get_epoch());
    for (std::uint64_t index = 0; index < batch_size; ++index) {
      host.publish_elsewhere(feed.generate_update(host.get_epoch()));
    }
    host.get_model_writer().commit_until(host.get_epoch().get_last_sequence());
    published_count += batch_size;
  }
  CheckingReader from_table(host, {});
  for (CheckingReader* const reader : {&unfiltered, &filtered, &from_table}) {
    reader->catch_up(host.get_epoch());
    EXPECT_EQ(reader->get_violation(), "");
    EXPECT_EQ(reader->get_gap_count(GapCause::kLapped), 0U);
  }
  EXPECT_GT(unfiltered.get_update_count(), published_count / 2);
}

TEST_P(Backlog, SymbolChangeAmongRestatementsSkipsOnlyItsDefinition) {
  for (std::uint32_t change_index = 700; change_index < 700 + detail::PollBatch::kMaxUpdateCount; ++change_index) {
    host.begin_epoch();
    host.publish(define_symbol(0, "IBM"));
    CheckingReader reader(host, {});
    reader.catch_up(host.get_epoch());
    std::vector<Update> updates(2500);
    for (std::uint32_t index = 0; index < updates.size(); ++index) {
      const bool is_definition = index % 5 == 0 || index == change_index;
      updates[index] =
          is_definition ? define_symbol(0, index < change_index ? "IBM" : "BAC") : make_distinct_trade(0, index);
    }
    host.publish_batch(updates);
    reader.catch_up(host.get_epoch());
    EXPECT_EQ(reader.get_violation(), "");
    EXPECT_EQ(reader.get_update_count(), updates.size() - 1);
    EXPECT_EQ(reader.get_gap_count(GapCause::kSymbolChange), 1U);
  }
}

// CheckingReader queries in every callback, which leaves no update unapplied.
struct OccasionalQuerier {
  void on_update(const Update& update, const Delivery& delivery) {
    EXPECT_EQ(delivery.sequence, ++sequence);
    volume += update.trade.size;
    if (sequence % 37 == 0) {
      EXPECT_EQ(subscriber->get_last_state(delivery.instrument).volume, volume);
      EXPECT_EQ(subscriber->get_sequence(), sequence);
    }
    if (sequence % 301 == 0) throw std::runtime_error("from a callback");
  }

  const Subscriber* subscriber = nullptr;
  std::uint64_t sequence = 1;
  std::uint64_t volume = 0;
};

TEST_P(Backlog, StateIncludesEveryEarlierCallbackAtQueryAndAfterException) {
  host.publish(define_symbol(0, "IBM"));
  Subscriber subscriber({.stream = "test", .clock = &get_test_time_ns}, host.make_provider());
  OccasionalQuerier handler{&subscriber};
  subscriber.poll(handler);
  std::vector<Update> updates(3000);
  for (std::uint32_t index = 0; index < updates.size(); ++index) updates[index] = make_distinct_trade(0, index);
  host.publish_batch(updates);
  int exception_count = 0;
  for (int poll_count = 0; poll_count < 200; ++poll_count) {
    try {
      subscriber.poll(handler);
    } catch (const std::runtime_error&) {
      ++exception_count;
    }
    ASSERT_EQ(subscriber.get_sequence(), handler.sequence);
    ASSERT_EQ(subscriber.get_last_state({0}).volume, handler.volume);
  }
  EXPECT_EQ(handler.sequence, 3001U);
  EXPECT_EQ(exception_count, 9);
}

// With queries_state, each update is applied in its callback.
struct StateReader {
  void on_update(const Update& /*update*/, const Delivery& delivery) const {
    if (!queries_state) return;
    EXPECT_EQ(subscriber.get_last_state(delivery.instrument).sequence, delivery.sequence);
  }

  Subscriber subscriber;
  bool queries_state = false;
};

TEST_P(Backlog, StatesThatAreAppliedPollsLaterEqualThoseAppliedAtOnce) {
  for (const bool is_filtered : {false, true}) {
    host.begin_epoch();
    SubscriberOptions options{.stream = "test", .clock = &get_test_time_ns};
    if (is_filtered) options.symbols = {"S0", "S1", "S2", "S3"};
    std::array readers{StateReader{{options, host.make_provider()}, true},
                       StateReader{{options, host.make_provider()}}};
    const Subscriber& expected = readers[0].subscriber;
    const Subscriber& actual = readers[1].subscriber;
    RandomFeed feed(1, 500);
    std::minstd_rand random(1);
    for (int round = 0; round < 5000; ++round) {
      for (std::uint64_t count = random() % 8 == 0 ? random() % 400 : 0; count != 0; --count) {
        host.publish(feed.generate_update(host.get_epoch()));
      }
      test_time_ns += kMillisecondNs;
      const std::uint64_t action = random() % 16;
      for (StateReader& reader : readers) {
        if (is_filtered && action == 0) reader.subscriber.unsubscribe("S1");
        if (is_filtered && action == 1) reader.subscriber.subscribe("S1");
        if (is_filtered && action == 2) reader.subscriber.subscribe_prefix("S");
        if (is_filtered && action == 3) reader.subscriber.unsubscribe_prefix("S");
        reader.subscriber.poll(reader);
      }
      ASSERT_EQ(actual.get_sequence(), expected.get_sequence());
      for (std::uint32_t handle = 0; action >= 12 && handle < expected.get_instrument_count(); ++handle) {
        ASSERT_EQ(actual.get_last_state({handle}), expected.get_last_state({handle})) << "round=" << round;
      }
      ASSERT_EQ(actual.get_fresh_until_ns(), expected.get_fresh_until_ns());
    }
  }
}

constexpr std::uint32_t kOpeningInstrumentCount = 600;

// Each new definition is followed by a trade of its instrument and one of an earlier instrument.
std::vector<Update> make_opening() {
  std::vector<Update> updates;
  for (std::uint32_t instrument_id = 0; instrument_id < kOpeningInstrumentCount; ++instrument_id) {
    updates.push_back(define_symbol(instrument_id, "S" + std::to_string(instrument_id)));
    updates.push_back(make_distinct_trade(instrument_id, updates.size()));
    updates.push_back(make_distinct_trade(instrument_id / 2, updates.size()));
  }
  return updates;
}

TEST_P(Backlog, OpeningIsExactWithAndWithoutFilter) {
  TestHost large_host({.max_instruments = 1024, .ring_slots = 4096, .max_age_ns = 3600 * kSecondNs});
  CheckingReader unfiltered(large_host, {});
  CheckingReader filtered(large_host, {"S1", "S100", "S101", "S250", "S599"});
  for (CheckingReader* const reader : {&unfiltered, &filtered}) reader->catch_up(large_host.get_epoch());
  large_host.publish_batch(make_opening());
  for (CheckingReader* const reader : {&unfiltered, &filtered}) {
    reader->catch_up(large_host.get_epoch());
    EXPECT_EQ(reader->get_violation(), "");
  }
  EXPECT_EQ(unfiltered.get_update_count(), 3 * kOpeningInstrumentCount);
  EXPECT_EQ(filtered.get_update_count(), 4U * 4 + 2);  // S599 has no later trades.
}

// A batch costs a clock reading. With one for each definition, a reader falls behind an opening at 10M updates/s.
TEST_P(Backlog, NewDefinitionDoesNotEndBatch) {
  static std::uint32_t clock_reading_count = 0;
  const ClockFunction read_counting_clock = []() noexcept {
    ++clock_reading_count;
    return get_test_time_ns();
  };
  TestHost large_host({.max_instruments = 1024, .ring_slots = 4096, .max_age_ns = 3600 * kSecondNs});
  StateReader reader{{{.stream = "test", .clock = read_counting_clock}, large_host.make_provider()}, true};
  reader.subscriber.poll(reader);
  large_host.publish_batch(make_opening());
  clock_reading_count = 0;
  while (reader.subscriber.poll(reader) != 0) continue;
  EXPECT_EQ(reader.subscriber.get_sequence(), 3 * kOpeningInstrumentCount);
  EXPECT_LT(clock_reading_count, kOpeningInstrumentCount / 4);
}

INSTANTIATE_TEST_SUITE_P(, Backlog, testing::Bool(), [](const auto& test) { return test.param ? "avx2" : "portable"; });

}  // namespace
}  // namespace furlong::test_support
