#pragma once

#include <algorithm>
#include <cstdint>
#include <utility>

#include "core/no_time.hpp"
#include "furlong/clock.hpp"

namespace furlong {

// Decides when a server with outstanding requests has failed: it stays silent, or keeps answering "pending".
class ServerTimeout {
 public:
  explicit ServerTimeout(std::size_t server_count) noexcept : server_count_(std::max<std::size_t>(server_count, 1)) {}

  // At the first request, and whenever requested data arrives.
  void restart(std::int64_t now_ns) noexcept {
    *this = ServerTimeout(server_count_);
    last_progress_ns_ = start_ns_ = now_ns;
  }
  void on_pending() noexcept { is_pending_ = true; }

  // After it has returned true, it times the next server.
  [[nodiscard]] bool check_failure(std::int64_t timeout_ns, std::int64_t max_pending_timeouts,
                                   std::int64_t now_ns) noexcept {
    const std::size_t shift = std::min(silent_count_ + failure_count_ / server_count_, kMaxBackoffShift);
    const std::int64_t wait_ns = std::max(timeout_ns, std::min(timeout_ns << shift, kMaxBackoffNs));
    if (now_ns < start_ns_ + wait_ns) return false;
    start_ns_ = now_ns;
    silent_count_ = std::exchange(is_pending_, false) ? 0 : silent_count_ + 1;
    const std::int64_t max_pending_ns = std::min(max_pending_timeouts * timeout_ns, kMaxPendingNs);
    if (silent_count_ == 0 ? now_ns - last_progress_ns_ < max_pending_ns : silent_count_ < kMaxSilentCount)
      return false;
    last_progress_ns_ = now_ns;
    silent_count_ = 0;
    ++failure_count_;
    return true;
  }

 private:
  static constexpr std::size_t kMaxSilentCount = 2;
  static constexpr std::size_t kMaxBackoffShift = 3;
  // These two keep the search for a working server well within one second, whatever the round trip is.
  static constexpr std::int64_t kMaxBackoffNs = 50 * kMillisecondNs;
  static constexpr std::int64_t kMaxPendingNs = 250 * kMillisecondNs;

  std::size_t server_count_;
  std::int64_t start_ns_ = kNoTimeNs;  // Of the current timeout.
  std::int64_t last_progress_ns_ = kNoTimeNs;
  std::size_t silent_count_ = 0;   // Timeouts since this server last answered.
  std::size_t failure_count_ = 0;  // Since the last progress.
  bool is_pending_ = false;
};

}  // namespace furlong
