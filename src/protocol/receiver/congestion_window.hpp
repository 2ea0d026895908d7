#pragma once

#include <algorithm>
#include <cstdint>

#include "core/no_time.hpp"
#include "furlong/clock.hpp"
#include "transport/transport.hpp"

namespace furlong {

// Limits the recovery bytes that a host has requested and not received, so that they use only what live data leaves of
// its link. There is no limit until a transfer has overrun the link (journal/recovery-pacing.md).
class CongestionWindow {
 public:
  // Random loss can take most of a smaller transfer.
  static constexpr std::uint64_t kMinOverrunSize = 4 * kMaxBytesPerSend;
  // This delay is a queue once an overrun has shown that the link is not idle.
  static constexpr std::int64_t kMinQueueDelayNs = 50 * kMicrosecondNs;

  explicit CongestionWindow(std::uint64_t datagram_size) noexcept : min_size_(datagram_size) {}

  [[nodiscard]] bool is_limited() const noexcept { return size_ < kUnlimitedSize; }
  [[nodiscard]] std::uint64_t get_size() const noexcept { return size_; }
  [[nodiscard]] std::uint64_t get_min_size() const noexcept { return min_size_; }

  void remove_limit() noexcept { size_ = kUnlimitedSize; }
  // Ends the limit if missing_size fits it. With a round_trip_ns above 0, the repair ends in about kMaxRepairNs.
  void fit_backlog(std::uint64_t missing_size, std::int64_t round_trip_ns) noexcept {
    size_ = std::max(size_, missing_size * round_trip_ns / kMaxRepairNs);
    if (missing_size <= size_) remove_limit();
  }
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
  // Holes must be repaired while a server's ring has them, even if the repairs displace newer live data.
  static constexpr std::int64_t kMaxRepairNs = 200 * kMillisecondNs;
  static constexpr std::uint64_t kUnlimitedSize = std::uint64_t{1} << 40U;

  std::uint64_t min_size_;
  std::uint64_t size_ = kUnlimitedSize;
  std::int64_t hold_until_ns_ = kNoTimeNs;
};

}  // namespace furlong
