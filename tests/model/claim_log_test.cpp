// Runs the real ClaimLog with an owner and a helper, either of which can be paused for over a lap at any step.

#include "protocol/racing/claim_log.hpp"

#include <gtest/gtest.h>

#include <fstream>
#include <map>
#include <regex>

#include "model/scheduled_threads.hpp"

namespace furlong::test_support {
namespace {

struct Workload {
  const char* name;
  std::uint64_t slot_count;
  std::uint64_t max_claim_size;
  std::uint64_t log_size;
  std::uint64_t owner_step_count;
  std::uint64_t exclusive_interval;  // The owner closes the log in every such step.
  std::uint64_t exclusive_record_count;
  std::uint64_t helper_step_count;
  std::size_t max_deviation_count;
  bool has_owner_input = true;  // Without it, the owner only completes and adopts the helper's claims.

  friend void PrintTo(const Workload& workload, std::ostream* stream) { *stream << workload.name; }
};

constexpr std::array kWorkloads{
    Workload{"few_claims", 8, 1, 4, 3, 2, 1, 2, 5},
    Workload{"claims_for_over_a_lap", 8, 1, 4, 10, 11, 1, 9, 3},
    Workload{"exclusive_writes_between_claims", 8, 1, 4, 10, 3, 1, 5, 3},
    Workload{"exclusive_writes_for_over_a_lap", 8, 1, 4, 5, 2, 9, 3, 4},
    Workload{"claims_of_two_records", 16, 2, 8, 12, 5, 2, 5, 3},
    Workload{"owner_without_input", 16, 2, 8, 3, 4, 1, 6, 4, false},
};

// What a search has met, so that a test can tell that it was not vacuous.
struct Coverage {
  std::uint64_t execution_count = 0;
  std::uint64_t completed_claim_count = 0;  // By another thread than the claimant.
  std::uint64_t owner_wait_count = 0;
  std::uint64_t helper_record_count = 0;
};

// One execution. The thread's index is its Racer. A record's origin time is unique to the attempt that made it.
class Execution {
 public:
  Execution(const Workload& workload, ScheduledThreads& threads, Coverage& coverage)
      : workload_(workload),
        threads_(threads),
        coverage_(coverage),
        log_(Slots{this}, {workload.slot_count, workload.max_claim_size, workload.log_size, workload.log_size}) {}

  void run_owner() {
    open_log();
    for (std::uint64_t step = 1; step <= workload_.owner_step_count; ++step) {
      bool was_filled = false;
      const auto fill = [&](const ClaimedRecord& last, std::span<ClaimedRecord> records) {
        was_filled = true;
        return workload_.has_owner_input ? fill_claim(last, records) : 0;
      };
      if (log_.is_open() && step % workload_.exclusive_interval != 0) log_.claim_as_owner(fill, Adopter{this});
      if (!was_filled) append_exclusively();
    }
    if (log_.is_open()) log_.close(Adopter{this});
    const std::uint64_t stored_end = stores_.empty() ? kFirstPosition : stores_.rbegin()->first + 1;
    threads_.require(stored_end == position_, "a stored record was not adopted");
  }
  void run_helper() {
    for (std::uint64_t step = 0; step < workload_.helper_step_count; ++step) {
      log_.claim_as_helper(
          [&](const ClaimedRecord& last, std::span<ClaimedRecord> records) { return fill_claim(last, records); },
          [&] { helper_history_.record_write(); });
    }
  }

 private:
  static constexpr std::uint64_t kFirstPosition = (std::uint64_t{1} << 32U) - 3;  // The head's 32 bits wrap.

  // A non-temporal store, which only a fence of its thread orders.
  struct SlotStore {
    std::int64_t origin_time_ns;
    std::size_t thread_index;
    std::optional<ProgramPoint> fence;
  };
  struct Slots {
    Execution* self;
    void store_records(std::uint64_t position, std::span<const ClaimedRecord> records) const {
      self->threads_.require(self->is_stored(position - 1), "a claim was stored before its predecessor");
      for (const ClaimedRecord& record : records) {
        self->threads_.allow_preemption();
        self->histories_[&record].record_read();
        self->store_slot(position++, record);
      }
    }
    void fence_stores(int line = __builtin_LINE()) const {
      if (self->threads_.is_weakened(line, false)) return;
      const ProgramPoint point = self->threads_.get_point();
      for (auto& [position, store] : self->stores_) {
        if (store.thread_index == point.thread_index && !store.fence) store.fence = point;
      }
    }
  };
  struct Adopter {
    Execution* self;
    void operator()(Racer claimant, std::span<const ClaimedRecord> records) const {
      for (const ClaimedRecord& record : records) {
        self->histories_[&record].record_read();
        self->threads_.require(record.sequence == self->position_ && self->is_stored(self->position_) &&
                                   self->stores_.find(self->position_)->second.origin_time_ns == record.origin_time_ns,
                               "an adopted record is not the next of the ring");
        ++self->position_;
        self->coverage_.helper_record_count += claimant == Racer::kHelper ? 1 : 0;
      }
    }
  };

  [[nodiscard]] bool is_ordered(const SlotStore& store) const {
    return store.thread_index == threads_.get_point().thread_index ||
           (store.fence && threads_.happens_before(*store.fence));
  }
  [[nodiscard]] bool is_stored(std::uint64_t position) const {
    const auto [begin, end] = stores_.equal_range(position);
    return position < kFirstPosition ||
           std::any_of(begin, end, [&](const auto& entry) { return is_ordered(entry.second); });
  }
  void store_slot(std::uint64_t position, const Record& record) {
    const std::size_t thread_index = threads_.get_point().thread_index;
    threads_.require(record.sequence == position, "a slot got the record of another position");
    for (const auto& [other_position, store] : stores_) {
      if (other_position == position) {
        threads_.require(store.origin_time_ns == record.origin_time_ns, "one position got two contents");
      } else if ((other_position - position) % workload_.slot_count == 0) {
        threads_.require(other_position < position && is_ordered(store), "a store can follow one of the next lap");
      }
    }
    coverage_.completed_claim_count += record.update.instrument_id != thread_index ? 1 : 0;
    stores_.emplace(position, SlotStore{record.origin_time_ns, thread_index, std::nullopt});
  }

  Record make_record(std::uint64_t position) {
    return {
        {.instrument_id = static_cast<std::uint32_t>(threads_.get_point().thread_index)}, position, ++attempt_count_};
  }
  std::uint64_t fill_claim(const ClaimedRecord& last, std::span<ClaimedRecord> records) {
    threads_.allow_preemption();
    terms_history_.record_read();
    histories_[&last].record_read();
    std::uint64_t position = last.sequence;
    for (ClaimedRecord& record : records) {
      histories_[&record].record_write();
      record = {make_record(++position)};
    }
    return records.size();
  }
  void open_log() {
    log_.try_open(position_, [&](ClaimedRecord& last) {
      terms_history_.record_write();
      helper_history_.record_write();
      histories_[&last].record_write();
      last = {make_record(position_ - 1)};
    });
  }
  void append_exclusively() {
    if (log_.is_open()) log_.close(Adopter{this});
    for (std::uint64_t count = 0; count < workload_.exclusive_record_count; ++count) {
      for (; log_.is_overwrite_unsafe(position_ + 1); threads_.yield()) ++coverage_.owner_wait_count;
      threads_.require(is_stored(position_ - 1), "an exclusive record was stored before its predecessor");
      store_slot(position_, make_record(position_));
      ++position_;
    }
    open_log();
  }

  const Workload& workload_;
  ScheduledThreads& threads_;
  Coverage& coverage_;
  ClaimLog<Slots, ModelAtomic> log_;
  std::uint64_t position_ = kFirstPosition;  // The owner's.
  std::int64_t attempt_count_ = 0;
  std::multimap<std::uint64_t, SlotStore> stores_;  // By position.
  std::map<const ClaimedRecord*, AccessHistory> histories_;
  AccessHistory terms_history_;
  AccessHistory helper_history_;  // Of what only the helper changes in a race.
};

// Returns the first violation, or an empty string.
std::string run_search(const Workload& workload, std::optional<WeakenedOrdering> weakened, Coverage& coverage) {
  ScheduledThreads threads(workload.max_deviation_count, weakened);
  for (bool has_next = true; has_next; ++coverage.execution_count) {
    Execution execution(workload, threads, coverage);
    has_next = threads.run_execution({[&] { execution.run_owner(); }, [&] { execution.run_helper(); }});
  }
  return threads.get_violation();
}

class ClaimLogModelTest : public testing::TestWithParam<Workload> {};

TEST_P(ClaimLogModelTest, HasNoViolation) {
  Coverage coverage;
  EXPECT_EQ(run_search(GetParam(), std::nullopt, coverage), "");
  EXPECT_GT(coverage.execution_count, 10'000);
  EXPECT_GT(coverage.completed_claim_count, 0);
  EXPECT_GT(coverage.helper_record_count, 0);
  if (GetParam().owner_step_count * GetParam().max_claim_size > GetParam().slot_count) {
    EXPECT_GT(coverage.owner_wait_count, 0);
  }
  RecordProperty("execution_count", std::to_string(coverage.execution_count));
}

INSTANTIATE_TEST_SUITE_P(Workloads, ClaimLogModelTest, testing::ValuesIn(kWorkloads));

TEST(ClaimLogOrderingTest, FailsIfAnyOrderingIsWeakened) {
  const std::regex acquire_pattern("memory_order_(acquire|acq_rel)");
  const std::regex release_pattern(R"(memory_order_(release|acq_rel)|slots_\.fence_stores)");
  std::ifstream source(FURLONG_SOURCE_DIRECTORY "/src/protocol/racing/claim_log.hpp");
  std::size_t ordering_count = 0;
  std::string text;
  for (int line = 1; std::getline(source, text); ++line) {
    for (const bool is_acquire : {false, true}) {
      if (!std::regex_search(text, is_acquire ? acquire_pattern : release_pattern)) continue;
      ++ordering_count;
      const auto is_violated = [&](Workload workload) {
        Coverage coverage;
        workload.max_deviation_count = 3;
        return !run_search(workload, WeakenedOrdering{line, is_acquire}, coverage).empty();
      };
      EXPECT_TRUE(std::ranges::any_of(kWorkloads, is_violated)) << "is_acquire=" << is_acquire << ": " << text;
    }
  }
  EXPECT_EQ(ordering_count, 11);
}

}  // namespace
}  // namespace furlong::test_support
