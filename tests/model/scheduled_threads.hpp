#pragma once

#include <ucontext.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <utility>
#include <vector>

// Runs two threads that both store, in every interleaving and with every stale load, up to a number of deviations. It
// tracks happens-before under the C++ release/acquire model, so a missing ordering shows as a data race.
namespace furlong::test_support {

using VectorClock = std::array<std::uint32_t, 2>;

// A point in one thread's program.
struct ProgramPoint {
  std::size_t thread_index = 0;
  std::uint32_t time = 0;
};

// The access on that line loses that half of its ordering. A fence counts as a release.
struct WeakenedOrdering {
  int line = 0;
  bool is_acquire = false;
};

class ScheduledThreads {
 public:
  // A deviation is a preemption, or a load that returns another value than the newest.
  ScheduledThreads(std::size_t max_deviation_count, std::optional<WeakenedOrdering> weakened)
      : max_deviation_count_(max_deviation_count), weakened_(weakened) {}

  static inline ScheduledThreads* current = nullptr;

  // Runs the next execution, in which thread 0 starts. False if it was the last, or has failed.
  bool run_execution(std::array<std::function<void()>, 2> bodies) {
    current = this;
    bodies_ = std::move(bodies);
    choice_index_ = deviation_count_ = thread_index_ = 0;
    clocks_ = {VectorClock{1, 0}, VectorClock{0, 1}};
    is_finished_ = {};
    for (std::size_t index = 0; index < 2; ++index) {
      getcontext(&contexts_[index]);
      contexts_[index].uc_stack = {.ss_sp = stacks_[index].data(), .ss_size = stacks_[index].size()};
      makecontext(&contexts_[index], run_thread, 0);
    }
    swapcontext(&main_context_, contexts_.data());
    current = nullptr;
    while (!choices_.empty() && ++choices_.back().index == choices_.back().count) choices_.pop_back();
    return !choices_.empty() && violation_.empty();
  }
  [[nodiscard]] const std::string& get_violation() const { return violation_; }

  // The functions below are for the threads.

  void require(bool condition, const char* violation) {
    if (!condition && violation_.empty()) violation_ = violation;
  }
  void allow_preemption() {
    if (!is_finished_[1 - thread_index_] && choose_deviation(2) != 0) switch_thread();
  }
  // For a thread that waits for the other.
  void yield() {
    if (!is_finished_[1 - thread_index_]) switch_thread();
  }
  // Below `count`. 0 is no deviation.
  std::size_t choose_deviation(std::size_t count) {
    if (count == 1 || deviation_count_ == max_deviation_count_) return 0;
    if (choice_index_ == choices_.size()) choices_.push_back({0, count});
    const std::size_t index = choices_[choice_index_++].index;
    deviation_count_ += index != 0 ? 1 : 0;
    return index;
  }

  [[nodiscard]] ProgramPoint get_point() const { return {thread_index_, clocks_[thread_index_][thread_index_]}; }
  [[nodiscard]] bool happens_before(const ProgramPoint& point) const {
    return point.time <= clocks_[thread_index_][point.thread_index];
  }
  [[nodiscard]] bool is_weakened(int line, bool is_acquire) const {
    return weakened_ && weakened_->line == line && weakened_->is_acquire == is_acquire;
  }
  void acquire_clock(const VectorClock& released, std::memory_order order, int line) {
    if (order == std::memory_order_relaxed || order == std::memory_order_release || is_weakened(line, true)) return;
    join_clock(clocks_[thread_index_], released);
  }
  // Also starts a new ProgramPoint.
  void release_clock(VectorClock& released, std::memory_order order, int line) {
    if (order != std::memory_order_relaxed && order != std::memory_order_acquire && !is_weakened(line, false))
      join_clock(released, clocks_[thread_index_]);
    ++clocks_[thread_index_][thread_index_];
  }

 private:
  struct Choice {
    std::size_t index;
    std::size_t count;
  };

  static void join_clock(VectorClock& clock, const VectorClock& other) {
    clock = {std::max(clock[0], other[0]), std::max(clock[1], other[1])};
  }
  static void run_thread() {
    ScheduledThreads& self = *current;
    self.bodies_[self.thread_index_]();
    self.is_finished_[self.thread_index_] = true;
    self.yield();
    setcontext(&self.main_context_);
  }
  void switch_thread() {
    thread_index_ = 1 - thread_index_;
    swapcontext(&contexts_[1 - thread_index_], &contexts_[thread_index_]);
  }

  std::size_t max_deviation_count_;
  std::optional<WeakenedOrdering> weakened_;
  std::vector<Choice> choices_;
  std::string violation_;
  std::array<std::vector<char>, 2> stacks_{std::vector<char>(1U << 16U), std::vector<char>(1U << 16U)};

  std::array<std::function<void()>, 2> bodies_;
  ucontext_t main_context_{};
  std::array<ucontext_t, 2> contexts_{};
  std::array<VectorClock, 2> clocks_{};
  std::array<bool, 2> is_finished_{};
  std::size_t thread_index_ = 0;
  std::size_t choice_index_ = 0;
  std::size_t deviation_count_ = 0;
};

// A std::atomic<std::uint64_t> for ScheduledThreads.
class ModelAtomic {
 public:
  explicit ModelAtomic(std::uint64_t value) {
    stores_.reserve(64);
    stores_.push_back({value});
  }

  std::uint64_t load(std::memory_order order, int line = __builtin_LINE()) const {
    ScheduledThreads& threads = *ScheduledThreads::current;
    threads.allow_preemption();
    std::size_t& seen_index = seen_indexes_[threads.get_point().thread_index];
    std::size_t oldest_index = stores_.size() - 1;
    while (oldest_index > seen_index && !threads.happens_before(stores_[oldest_index].point)) --oldest_index;
    seen_index = stores_.size() - 1 - threads.choose_deviation(stores_.size() - oldest_index);
    threads.acquire_clock(stores_[seen_index].released, order, line);
    return stores_[seen_index].value;
  }
  void store(std::uint64_t value, std::memory_order order, int line = __builtin_LINE()) {
    ScheduledThreads::current->allow_preemption();
    append_store(value, {}, order, line);
  }
  bool compare_exchange_strong(std::uint64_t& expected, std::uint64_t value, std::memory_order order,
                               int line = __builtin_LINE()) {
    ScheduledThreads& threads = *ScheduledThreads::current;
    threads.allow_preemption();
    const Store last = stores_.back();
    seen_indexes_[threads.get_point().thread_index] = stores_.size() - 1;
    threads.acquire_clock(last.released, order, line);
    if (std::exchange(expected, last.value) != last.value) return false;
    append_store(value, last.released, order, line);  // It continues the release sequence.
    return true;
  }

 private:
  struct Store {
    std::uint64_t value = 0;
    ProgramPoint point{};
    VectorClock released{};
  };

  void append_store(std::uint64_t value, VectorClock released, std::memory_order order, int line) {
    const ProgramPoint point = ScheduledThreads::current->get_point();
    ScheduledThreads::current->release_clock(released, order, line);
    seen_indexes_[point.thread_index] = stores_.size();
    stores_.push_back({value, point, released});
  }

  std::vector<Store> stores_;
  mutable std::array<std::size_t, 2> seen_indexes_{};  // By thread.
};

// Detects a data race on one non-atomic variable.
class AccessHistory {
 public:
  void record_read() {
    ScheduledThreads& threads = *ScheduledThreads::current;
    threads.require(threads.happens_before(write_), "a read races with a write");
    reads_[threads.get_point().thread_index] = threads.get_point();
  }
  void record_write() {
    ScheduledThreads& threads = *ScheduledThreads::current;
    threads.require(
        threads.happens_before(write_) && threads.happens_before(reads_[0]) && threads.happens_before(reads_[1]),
        "a write races with another access");
    write_ = threads.get_point();
  }

 private:
  ProgramPoint write_;
  std::array<ProgramPoint, 2> reads_{};
};

}  // namespace furlong::test_support
