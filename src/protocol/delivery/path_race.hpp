#pragma once

#include <atomic>
#include <cstdint>

namespace furlong {

// All that the Senders of a mirrored stream share: the ring position up to which either has begun to send.
//
// It only schedules sends. Each Sender reads the ring itself and waits for the other at most a fixed time, so no value
// of it, and no pause of one thread, can change or stop what the other sends.
class PathRace {
 public:
  // Returns whether the caller is the first to send a record below end_position.
  [[nodiscard]] bool try_lead(std::uint64_t end_position) noexcept {
    std::uint64_t position = lead_position_.load(std::memory_order_relaxed);
    while (position < end_position) {
      if (lead_position_.compare_exchange_weak(position, end_position, std::memory_order_relaxed)) return true;
    }
    return false;
  }
  [[nodiscard]] bool is_ahead_of(std::uint64_t position) const noexcept {
    return lead_position_.load(std::memory_order_relaxed) > position;
  }

 private:
  alignas(128) std::atomic<std::uint64_t> lead_position_{0};  // Two threads write it, so it has its own pair of lines.
};

}  // namespace furlong
