#pragma once

#include <cstdint>
#include <utility>

#include "core/no_time.hpp"

namespace furlong {

// Detects the two outages that need a reset of the feed although no active publisher reports a conflict.
class ConflictMonitor {
 public:
  // A publisher that is not active has a feed conflict, and therefore does not take over.
  void on_standby_conflict(std::int64_t now_ns) noexcept { standby_conflict_ns_ = now_ns; }
  // A status of the followed epoch did not let this host enter it, as when it has an earlier feed position.
  void on_refused_status(std::int64_t now_ns) noexcept {
    if (now_ns - std::exchange(last_refusal_ns_, now_ns) > kTimeoutNs) first_refusal_ns_ = now_ns;
  }
  void clear_refusals() noexcept { first_refusal_ns_ = last_refusal_ns_ = kNoTimeNs; }

  [[nodiscard]] bool has_conflict(bool is_live_data_silent, std::int64_t now_ns) const noexcept {
    return (is_live_data_silent && now_ns - standby_conflict_ns_ <= kTimeoutNs) ||
           (now_ns - last_refusal_ns_ <= kTimeoutNs && last_refusal_ns_ - first_refusal_ns_ >= kMinRefusalNs);
  }

 private:
  static constexpr std::int64_t kTimeoutNs = 250 * kMillisecondNs;     // Of a report: ten probe intervals.
  static constexpr std::int64_t kMinRefusalNs = 500 * kMillisecondNs;  // A slower feed catches up within it.

  std::int64_t standby_conflict_ns_ = kNoTimeNs;
  std::int64_t first_refusal_ns_ = kNoTimeNs;
  std::int64_t last_refusal_ns_ = kNoTimeNs;
};

}  // namespace furlong
