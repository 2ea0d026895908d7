#pragma once

#include <array>
#include <cstdint>

#include "metrics/counters.hpp"
#include "metrics/stale_reason.hpp"

namespace furlong {

// Gives a stale period one cause, counts it, and reports it for the host's event history.
//
// The diagnosis changes during one incident: an outage begins without any evidence, and ends with a repair and a
// replay. So the period takes the cause that explains most of its time. One that lasts is reported each second.
class StalePeriod {
 public:
  void begin(std::int64_t start_ns) noexcept {
    *this = {};
    start_ns_ = start_ns;
  }
  // Accounts for the time that follows begin or the last call.
  void add_time(StaleReason reason, std::int64_t duration_ns, Counters& counters) noexcept;
  // The data stopped in one epoch and resumed in another.
  void record_epoch_change(bool is_reset) noexcept {
    has_epoch_changed_ = true;
    if (is_reset) ++durations_ns_[static_cast<std::size_t>(StaleReason::kFeedReset)];
  }
  void end(Counters& counters) noexcept;

  [[nodiscard]] bool is_reported() const noexcept { return reported_cause_ != StaleReason::kNone; }
  // Of the current period so far, or of the last one.
  [[nodiscard]] StaleReason get_cause() const noexcept { return is_reported() ? reported_cause_ : select_cause(); }

 private:
  [[nodiscard]] StaleReason select_cause() const noexcept;
  void report(StaleReason cause, Counters& counters) noexcept;

  // Of the part that is not reported yet.
  std::int64_t start_ns_ = 0;
  std::int64_t duration_ns_ = 0;
  std::array<std::int64_t, kStaleReasonCount> durations_ns_{};
  bool has_epoch_changed_ = false;
  StaleReason reported_cause_ = StaleReason::kNone;
  std::int64_t reported_duration_ns_ = 0;  // Since reported_cause_ last changed.
};

}  // namespace furlong
