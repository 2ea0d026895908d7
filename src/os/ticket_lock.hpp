#pragma once

#include <atomic>
#include <cstdint>
#include <thread>

#include "core/spin.hpp"

namespace furlong {

// A first-in, first-out spin lock, so that a thread that takes it in a loop cannot starve another. A long wait yields,
// in case the owner needs the same CPU.
class TicketLock {
 public:
  void lock() noexcept {
    constexpr int kMaxSpinCount = 1024;
    const std::uint32_t ticket = next_ticket_.fetch_add(1, std::memory_order_relaxed);
    for (int spin_count = 0; current_ticket_.load(std::memory_order_acquire) != ticket;) {
      if (spin_count < kMaxSpinCount) {
        ++spin_count;
        pause_cpu();
      } else {
        std::this_thread::yield();
      }
    }
  }
  void unlock() noexcept {
    current_ticket_.store(current_ticket_.load(std::memory_order_relaxed) + 1, std::memory_order_release);
  }

 private:
  std::atomic<std::uint32_t> next_ticket_ = 0;
  std::atomic<std::uint32_t> current_ticket_ = 0;
};

}  // namespace furlong
