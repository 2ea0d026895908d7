#pragma once

#include <atomic>
#include <cstdint>
#include <utility>

#include "furlong/clock.hpp"
#include "os/futex.hpp"

namespace furlong {

// Tells one consumer thread that a producer's position has changed. The producer never waits, and makes a system call
// only if the consumer is blocked: at most one for each wait_for_progress.
//
// Invariant: state_ is kPending if the position has changed since wait_for_progress last returned, and kBlocked only
// while the consumer is inside that function. kClosed is final.
class ProgressSignal {
 public:
  // One producer at a time.
  void report_position(std::uint64_t position) noexcept {
    if (std::exchange(position_, position) != position) report_progress();
  }
  // For any thread.
  void report_progress() noexcept {
    std::uint32_t state = state_.load(std::memory_order_relaxed);
    while (state < kPending && !state_.compare_exchange_weak(state, kPending)) {
    }
    if (state == kBlocked) [[unlikely]]
      wake_futex(&state_);
  }

  // False once it is closed.
  [[nodiscard]] bool wait_for_progress() noexcept {
    for (std::uint32_t state = state_; state != kClosed; state = state_) {
      if (!state_.compare_exchange_strong(state, state == kPending ? kIdle : kBlocked)) continue;
      if (state == kPending) return true;
      wait_while(state_, kBlocked, 3600 * kSecondNs);
    }
    return false;
  }
  // For the consumer. Progress does not end it, but close does.
  void sleep_unless_closed(std::int64_t duration_ns) const noexcept { wait_while(is_closed_, 0, duration_ns); }

  void close() noexcept {
    state_ = kClosed;
    is_closed_ = 1;
    wake_futex(&state_);
    wake_futex(&is_closed_);
  }

 private:
  static constexpr std::uint32_t kIdle = 0;
  static constexpr std::uint32_t kBlocked = 1;
  static constexpr std::uint32_t kPending = 2;
  static constexpr std::uint32_t kClosed = 3;

  static void wait_while(const std::atomic<std::uint32_t>& word, std::uint32_t value,
                         std::int64_t timeout_ns) noexcept {
    const FutexCondition condition{&word, value};
    wait_on_futexes({&condition, 1}, timeout_ns);
  }

  // The consumer stores to state_ about once a millisecond, which must not invalidate the producer's other data.
  alignas(64) std::uint64_t position_ = 0;
  std::atomic<std::uint32_t> state_ = kIdle;
  std::atomic<std::uint32_t> is_closed_ = 0;
};

}  // namespace furlong
