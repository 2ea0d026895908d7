#pragma once

#include <algorithm>
#include <cstdint>

#include "core/no_time.hpp"

namespace furlong {

// Limits the recovery bytes that a host has requested and not received, so that they use only what live data leaves of
// its link. There is no limit until a transfer has overrun the link (journal/recovery-pacing.md).
class CongestionWindow {
 public:
  explicit CongestionWindow(std::uint64_t datagram_size) noexcept : min_size_(datagram_size) {}

  [[nodiscard]] bool is_limited() const noexcept { return size_ < kUnlimitedSize; }
  [[nodiscard]] std::uint64_t get_size() const noexcept { return size_; }

  void remove_limit() noexcept { size_ = kUnlimitedSize; }
  void raise_to(std::uint64_t size) noexcept { size_ = std::max(size_, size); }
  // Loss until hold_until_ns was caused by the earlier size.
  void limit_to(std::uint64_t size, std::int64_t hold_until_ns) noexcept {
    size_ = std::max(std::min(size, size_), min_size_);
    hold_until_ns_ = hold_until_ns;
  }
  // Data was lost behind a queue. Loss without a queue is not caused by recovery, and must not slow it.
  void on_congestion(std::int64_t round_trip_ns, std::int64_t now_ns) noexcept {
    if (is_limited() && now_ns >= hold_until_ns_) limit_to(size_ / 2, now_ns + round_trip_ns);
  }
  // In each round trip the size doubles, or grows by a quarter behind a queue.
  void on_delivery(std::uint64_t size, bool is_queued, std::int64_t now_ns) noexcept {
    if (now_ns >= hold_until_ns_) size_ = std::min(size_ + (is_queued ? size / 4 : size), kUnlimitedSize);
  }

 private:
  static constexpr std::uint64_t kUnlimitedSize = std::uint64_t{1} << 40U;

  std::uint64_t min_size_;
  std::uint64_t size_ = kUnlimitedSize;
  std::int64_t hold_until_ns_ = kNoTimeNs;
};

}  // namespace furlong
