#pragma once

#include <algorithm>
#include <array>
#include <cstdint>

#include "core/no_time.hpp"
#include "furlong/clock.hpp"

namespace furlong {

// Keeps a backlog in the publisher's ring instead of the network's queues, which would drop and reorder it
// (journal/send-window.md). The rotation's receipts open it. A dead host sends none, and a slow one few, so neither has
// a part in the median of the latest.
//
// Invariant: while it is open, fewer than get_size() full batches were sent since the fragment that the median receipt
// confirms.
class SendWindow {
 public:
  SendWindow() noexcept {
    send_times_ns_.fill(kNoTimeNs);
    confirmed_times_ns_.fill(kNoTimeNs + 1);
  }

  void record_full_batch(std::int64_t now_ns) noexcept { send_times_ns_[batch_count_++ % kMaxSize] = now_ns; }
  void record_receipt(std::int64_t send_time_ns, std::int64_t now_ns) noexcept {
    const std::int64_t round_trip_ns = std::max<std::int64_t>(now_ns - send_time_ns, 0);
    min_round_trip_ns_ = receipt_count_ == 0 ? round_trip_ns : std::min(min_round_trip_ns_, round_trip_ns);
    confirmed_times_ns_[receipt_count_++ % kReceiptCount] = send_time_ns;
  }

  // Each member has one sample at a time, so a small rotation has fewer recent receipts.
  [[nodiscard]] bool is_open(std::size_t member_count) const noexcept {
    const std::int64_t oldest_ns = send_times_ns_[(batch_count_ - get_size()) % kMaxSize];
    const auto count = std::ranges::count_if(confirmed_times_ns_, [&](auto time_ns) { return time_ns > oldest_ns; });
    return 2 * static_cast<std::size_t>(count) >= std::min(kReceiptCount, member_count);
  }

 private:
  static constexpr std::size_t kQueuedBatchCount = 32;  // About 2 MB.
  static constexpr std::size_t kMaxSize = 256;
  static constexpr std::int64_t kPeakBatchIntervalNs = 500 * kMicrosecondNs;  // At about 14M updates/s.
  static constexpr std::size_t kReceiptCount = 15;

  // In full batches: those in queues, and those on the way through an idle network.
  [[nodiscard]] std::size_t get_size() const noexcept {
    return std::min(kQueuedBatchCount + static_cast<std::size_t>(min_round_trip_ns_ / kPeakBatchIntervalNs), kMaxSize);
  }

  std::array<std::int64_t, kMaxSize> send_times_ns_{};
  std::array<std::int64_t, kReceiptCount> confirmed_times_ns_{};
  std::uint64_t batch_count_ = 0;
  std::uint64_t receipt_count_ = 0;
  std::int64_t min_round_trip_ns_ = 0;
};

}  // namespace furlong
