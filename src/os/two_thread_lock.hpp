#pragma once

#include <atomic>
#include <chrono>
#include <thread>

#include "core/spin.hpp"

namespace furlong {

// A spin lock for two threads that take it in a loop. They take turns while both run, so neither starves. A strict
// order would cost a context switch for each turn whenever one of them has no CPU (journal/standby-roles.md).
class TwoThreadLock {
 public:
  void lock() noexcept {
    for (int count = 0; count < kMaxDeferralCount && has_waiter_.load(std::memory_order_relaxed); ++count) pause_cpu();
    while (is_locked_.exchange(true, std::memory_order_acquire)) {
      if (try_lock_spinning()) return;
      // The owner has probably lost its CPU, and can have this one.
      std::this_thread::sleep_for(std::chrono::microseconds(20));
    }
  }
  // Also fails while the other thread spins for the lock.
  [[nodiscard]] bool try_lock() noexcept { return !has_waiter_.load(std::memory_order_relaxed) && try_acquire(); }
  void unlock() noexcept { is_locked_.store(false, std::memory_order_release); }

 private:
  static constexpr int kMaxDeferralCount = 16;
  static constexpr int kMaxSpinCount = 4096;

  bool try_acquire() noexcept {
    return !is_locked_.load(std::memory_order_relaxed) && !is_locked_.exchange(true, std::memory_order_acquire);
  }
  bool try_lock_spinning() noexcept {
    has_waiter_.store(true, std::memory_order_relaxed);
    bool is_owner = false;
    for (int count = 0; count < kMaxSpinCount && !is_owner; ++count) {
      pause_cpu();
      is_owner = try_acquire();
    }
    has_waiter_.store(false, std::memory_order_relaxed);
    return is_owner;
  }

  std::atomic<bool> is_locked_ = false;
  std::atomic<bool> has_waiter_ = false;
};

}  // namespace furlong
