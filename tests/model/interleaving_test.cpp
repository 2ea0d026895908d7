// Stops the real subscriber before each word that it loads, and the real writer after each word that it stores.

#include <gtest/gtest.h>

#include <random>

#include "model/race.hpp"
#include "protocol/state_table.hpp"

namespace furlong::test_support {
namespace {

// Each word of these differs from the same word of the others.
constexpr const char* kFirst = "AAAAAAAAaaaaaaaa11111111";
constexpr const char* kSecond = "BBBBBBBBbbbbbbbb22222222";
constexpr const char* kThird = "CCCCCCCCcccccccc33333333";

// Far above the loads of a poll that reaches its retry limit with a stopped writer.
constexpr std::size_t kMaxLoadsPerPoll = 100'000;
// The loads of a checkpoint, two entries and the first records. A subscriber with a gap first checks its segment, and
// gets twice as many.
constexpr std::size_t kMaxEarlyLoadCount = 105;

void define_two(TestHost& host) {
  host.publish(define_symbol(0, kFirst));
  host.publish(define_symbol(1, kSecond));
  host.publish(make_distinct_quote(0, 100));
  host.publish(make_distinct_trade(1, 101));
}

void publish_two(TestHost& host) {
  host.publish(make_distinct_quote(0, 102));
  host.publish(make_distinct_trade(1, 103));
}

template <std::uint32_t Count>
void publish_batches(TestHost& host) {
  for (std::uint32_t index = 0; index < Count; ++index) {
    const auto seed = static_cast<std::uint32_t>(host.get_epoch().get_last_sequence());
    host.append(index % 3 == 0 ? make_distinct_trade(index % 2, seed) : make_distinct_quote(index % 7 != 1, seed));
    if (index % 3 == 1) host.get_writer().commit();
  }
  host.get_writer().commit();
}

// The writer stores all but the last in its loop of wide vectors.
void publish_one_batch(TestHost& host) {
  host.publish_batch({make_distinct_quote(0, 116), define_symbol(1, kSecond), make_distinct_trade(1, 117)});
}

void define_third(TestHost& host) {
  host.append(define_symbol(3, kThird));
  host.publish(make_distinct_trade(3, 104));
  host.publish(make_distinct_quote(0, 105));
}

void change_symbols(TestHost& host) {
  host.append(define_symbol(0, kFirst));  // A refresh.
  host.append(define_symbol(0, kThird));
  host.append(define_symbol(1, kFirst));
  host.publish(make_distinct_trade(1, 106));
}

void publish_feed_gap(TestHost& host) {
  host.publish(make_gap_update(5, 50));
  host.publish(define_symbol(0, kFirst));
  host.publish(make_status(0, 107, TradingStatus::kHalted));
  host.publish(make_distinct_quote(0, 108));
}

// Between the two definitions of the refresh, both ids have the second symbol.
void swap_ids_in_feed_gap(TestHost& host) {
  host.publish(make_gap_update(5, 50));
  host.publish(define_symbol(0, kSecond));
  host.publish(make_distinct_quote(0, 113));
  host.publish(define_symbol(1, kFirst));
  host.publish(make_distinct_quote(1, 114));
}

void install_later_state(TestHost& host) {
  host.publish_elsewhere(make_distinct_quote(0, 109));
  host.publish_elsewhere(make_distinct_trade(0, 110));
  host.install_current_state();
  host.publish(make_distinct_trade(1, 111));
}

void install_swapped_ids(TestHost& host) {
  std::vector<InstrumentState> table = host.get_epoch().get_table(host.get_epoch().get_last_sequence());
  std::swap(table[0], table[1]);
  host.begin_epoch(table);
  host.publish(make_distinct_trade(1, 112));
}

// The new epoch gives the last sequence of the old one other content, so an entry's version repeats.
void continue_numbering(TestHost& host) {
  host.get_model().continue_in_new_epoch(host.get_epoch().get_last_sequence() - 1);
  host.install_current_state();
  host.publish(make_distinct_trade(1, 115));
}

void restart_in_new_epoch(TestHost& host) {
  host.restart_writer();
  install_swapped_ids(host);
}

std::vector<Race> list_unfiltered_races() {
  return {
      {"slot_overwritten", {}, 16, define_two, publish_two, publish_batches<18>},
      {"slot_overwritten_twice", {}, 16, define_two, publish_two, publish_batches<36>, 3},
      {"slot_written", {}, 16, define_two, nullptr, publish_two},
      {"batch_written", {}, 16, define_two, nullptr, publish_one_batch},
      {"entry_overwritten", {}, 16, nullptr, define_two, publish_two},
      {"checkpoint_overwritten", {}, 16, nullptr, define_two, publish_batches<10>},
      {"replay_lapped", {}, 16, nullptr, define_two, publish_batches<22>, 5},
      {"instrument_defined", {}, 16, nullptr, define_two, define_third},
      {"symbols_changed", {}, 16, nullptr, define_two, change_symbols},
      {"feed_gap", {}, 16, nullptr, define_two, publish_feed_gap},
      {"ids_swapped_in_feed_gap", {}, 16, nullptr, define_two, swap_ids_in_feed_gap},
      {"ids_swapped_while_live", {}, 16, define_two, nullptr, swap_ids_in_feed_gap},
      {"same_epoch_installed", {}, 16, nullptr, define_two, install_later_state},
      {"new_epoch_installed", {}, 16, nullptr, define_two, install_swapped_ids},
      {"numbering_continued", {}, 16, nullptr, define_two, continue_numbering},
      {"writer_restarted_while_lapped", {}, 16, define_two, publish_batches<20>, restart_in_new_epoch},
      {"writer_restarted_while_live", {}, 16, define_two, publish_two, restart_in_new_epoch},
  };
}

std::vector<Race> list_races() {
  std::vector<Race> races = list_unfiltered_races();
  for (Race race : list_unfiltered_races()) {
    race.name += "_filtered";
    race.symbols = {kFirst, kThird};
    races.push_back(race);
  }
  races.push_back({"id_index_overwritten", {kFirst}, 128, define_two, publish_batches<100>, publish_batches<130>, 97});
  races.push_back({"id_index_written", {kFirst}, 128, define_two, publish_batches<105>, publish_batches<4>, 3});
  return races;
}

// Calls `before_load` with the number of earlier loads.
template <typename BeforeLoad>
class LoadScheduler final : public AccessInterceptor {
 public:
  LoadScheduler(BeforeLoad before_load, bool skips_validation)
      : before_load_(before_load), skips_validation_(skips_validation) {}

  std::uint64_t on_load(const void* address, std::size_t size, std::uint64_t value, const Access& access) override {
    if (load_count_ == kMaxLoadsPerPoll) {
      ADD_FAILURE() << "a poll spins without bound";
      std::abort();
    }
    before_load_(load_count_++);
    std::memcpy(&value, address, size);
    if (access.order == std::memory_order_acquire) last_acquired_ = {address, value};
    const bool is_validation = std::exchange(follows_fence_, false) && address == last_acquired_.first;
    return is_validation && skips_validation_ ? last_acquired_.second : value;
  }
  void on_fence(const Access&) override { follows_fence_ = true; }

  [[nodiscard]] std::size_t get_load_count() const { return load_count_; }

 private:
  BeforeLoad before_load_;
  bool skips_validation_;  // Plants a bug: the second load of a version repeats the first.
  bool follows_fence_ = false;
  std::pair<const void*, std::uint64_t> last_acquired_;
  std::size_t load_count_ = 0;
};

// The writer is at `first_step` until the reader's load number `load_index`, and then at `second_step`.
struct Schedule {
  std::size_t first_step;
  std::size_t load_index;
  std::size_t second_step;
};

struct Outcome {
  std::size_t load_count;
  std::string violation;
};

Outcome run_schedule(RecordedRace& race, const Schedule& schedule, bool skips_validation) {
  const std::unique_ptr<CheckingReader> reader = race.start_reader();
  race.get_trace().seek(schedule.first_step);
  std::size_t load_count = 0;
  {
    LoadScheduler scheduler(
        [&](std::size_t load_index) {
          if (load_index == schedule.load_index) race.get_trace().seek(schedule.second_step);
        },
        skips_validation);
    reader->poll();
    load_count = scheduler.get_load_count();
  }
  return {load_count, race.finish(*reader)};
}

// Tries each load of the reader, for one pair of writer steps. The retries on a stopped writer are alike, so only the
// first `max_load_count` loads count.
std::string find_violation_between(RecordedRace& race, std::size_t first_step, std::size_t second_step,
                                   std::size_t max_load_count, bool skips_validation) {
  for (std::size_t load_index = 0; load_index < max_load_count; ++load_index) {
    const Outcome outcome = run_schedule(race, {first_step, load_index, second_step}, skips_validation);
    if (!outcome.violation.empty()) {
      return outcome.violation + " first_step=" + std::to_string(first_step) +
             " load_index=" + std::to_string(load_index) + " second_step=" + std::to_string(second_step);
    }
    if (load_index >= outcome.load_count) break;
  }
  return {};
}

std::string find_violation(const Race& description, bool skips_validation) {
  RecordedRace race(description);
  const std::size_t early_load_count = kMaxEarlyLoadCount * (description.write_before_attach != nullptr ? 2 : 1);
  std::string violation;
  for (std::size_t step = race.get_begin(); step <= race.get_end() && violation.empty();
       step += description.step_stride) {
    violation = find_violation_between(race, race.get_begin(), step, kMaxLoadsPerPoll, skips_validation);
    if (violation.empty())
      violation = find_violation_between(race, step, race.get_end(), early_load_count, skips_validation);
  }
  return violation;
}

class Interleaving : public testing::TestWithParam<Race> {};

TEST_P(Interleaving, ReaderStoppedAtEachWordIsExact) { EXPECT_EQ(find_violation(GetParam(), false), ""); }

TEST_P(Interleaving, ReaderIsExactUnderRandomSchedules) {
  RecordedRace race(GetParam());
  for (std::uint32_t seed = 0; seed < 1000; ++seed) {
    std::minstd_rand random(seed + 1);
    const std::unique_ptr<CheckingReader> reader = race.start_reader();
    const std::size_t mean_run_length = 1 + random() % 32;
    for (std::size_t step = race.get_begin(); step < race.get_end(); test_time_ns += kMillisecondNs) {
      const LoadScheduler scheduler(
          [&](std::size_t) {
            if (random() % mean_run_length != 0) return;
            step = std::min(race.get_end(), step + random() % (2 * mean_run_length * GetParam().step_stride + 1));
            race.get_trace().seek(step);
          },
          false);
      reader->poll();
    }
    ASSERT_EQ(race.finish(*reader), "") << "seed=" << seed;
  }
}

bool is_published(const StreamModel& model, const StreamPosition& position) {
  const EpochModel* const epoch = model.find_epoch(position.epoch);
  const std::uint64_t sequence = position.next_sequence - 1;
  return epoch != nullptr && sequence <= epoch->get_last_sequence() &&
         position.origin_time_ns == epoch->get_event(sequence).origin_time_ns &&
         position.get_feed_position().next_sequence == epoch->get_event(sequence).next_feed_sequence &&
         position.instrument_count == epoch->get_table(sequence).size();
}

bool is_exact(const StreamModel& model, const StateTable& table) {
  const StreamPosition& position = table.get_position();
  if (!is_published(model, position)) return false;
  const auto is_same_state = [&](InstrumentState entry, const InstrumentState& expected) {
    entry.valid_fields = detail::get_valid_fields(entry, position.feed_gap);
    return entry == expected;
  };
  return std::ranges::equal(table.get_entries(),
                            model.find_epoch(position.epoch)->get_table(position.next_sequence - 1), is_same_state);
}

// A recovery server's view: what it copies goes to other hosts as a snapshot.
class ServerInterleaving : public Interleaving {};

TEST_P(ServerInterleaving, ServerStoppedAtEachWordIsExact) {
  RecordedRace race(GetParam());
  const StreamModel& model = race.get_host().get_model();
  const SegmentView view(race.get_host().get_bytes());
  StateTable table(view.get_geometry().max_instruments);
  std::size_t copy_count = 0;
  for (std::size_t step = race.get_begin(); step <= race.get_end(); step += GetParam().step_stride) {
    for (std::size_t stop_index = 0; stop_index < kMaxEarlyLoadCount; ++stop_index) {
      const auto run_race = [&](const auto& read) {
        race.get_trace().seek(race.get_begin());
        const LoadScheduler scheduler(
            [&](std::size_t load_index) {
              if (load_index == stop_index) race.get_trace().seek(step);
            },
            false);
        return read();
      };
      const std::optional<StreamState> head = run_race([&] { return view.read_head(); });
      ASSERT_TRUE(!head || is_published(model, *head)) << "step=" << step << " load_index=" << stop_index;
      if (!run_race([&] { return table.copy_from(view); })) continue;
      ASSERT_TRUE(is_exact(model, table)) << "step=" << step << " load_index=" << stop_index;
      ++copy_count;
    }
  }
  EXPECT_GT(copy_count, 0U);
}

// Runs a successor on the segment of a writer that died. As a receiver it continues the epoch, and as a publisher it
// starts another one.
std::string run_successor(const Race& description, std::size_t last_step, bool starts_epoch) {
  RecordedRace race(description);
  TestHost& host = race.get_host();
  const std::unique_ptr<CheckingReader> reader = race.start_reader();
  race.get_trace().seek(last_step);
  CheckingReader late_reader(host, description.symbols);
  const auto poll_readers = [&] {
    for (CheckingReader* const polled_reader : {reader.get(), &late_reader}) {
      const LoadScheduler scheduler([](std::size_t) {}, false);
      polled_reader->poll();
    }
    test_time_ns += kMillisecondNs;
  };
  for (int poll_count = 0; poll_count < 3; ++poll_count) poll_readers();

  host.restart_writer();
  // The successor fences older snapshots with this state, so it must cover whatever a reader has delivered.
  const StreamState inherited = host.get_writer().get_state();
  const Subscriber& subscriber = reader->get_subscriber();
  if (std::pair(inherited.epoch, inherited.next_sequence) <=
      std::pair(subscriber.get_epoch(), subscriber.get_sequence())) {
    return "the successor's state is behind a reader's";
  }
  poll_readers();
  CheckingReader resumed_table_reader(host, {});
  resumed_table_reader.poll();
  if (!resumed_table_reader.get_violation().empty()) return resumed_table_reader.get_violation();
  if (starts_epoch) {
    install_swapped_ids(host);
  } else {
    host.install_current_state();
  }
  for (int round = 0; round < 3; ++round) {
    poll_readers();
    publish_batches<7>(host);
  }
  reader->catch_up(host.get_epoch());
  late_reader.catch_up(host.get_epoch());
  return reader->get_violation() + late_reader.get_violation();
}

TEST_P(Interleaving, ReaderRecoversFromWriterThatDiesAfterEachWord) {
  const RecordedRace race(GetParam());
  for (std::size_t step = race.get_begin(); step <= race.get_end(); step += GetParam().step_stride) {
    ASSERT_EQ(run_successor(GetParam(), step, false), "") << "same epoch, last_step=" << step;
    ASSERT_EQ(run_successor(GetParam(), step, true), "") << "new epoch, last_step=" << step;
  }
}

INSTANTIATE_TEST_SUITE_P(, Interleaving, testing::ValuesIn(list_races()), testing::PrintToStringParamName());
INSTANTIATE_TEST_SUITE_P(, ServerInterleaving, testing::ValuesIn(list_unfiltered_races()),
                         testing::PrintToStringParamName());

TEST(InterleavingChecker, DetectsMissingSecondVersionCheck) {
  for (const Race& race : list_races()) {
    if (race.name != "slot_overwritten_twice" && race.name != "entry_overwritten") continue;
    EXPECT_NE(find_violation(race, true), "") << race.name;
  }
}

}  // namespace
}  // namespace furlong::test_support
