#pragma once

#include <utility>

#include "metrics/counters.hpp"

namespace furlong {

// Counts the busy time of a loop in which a pass with work is followed by the next at once, so that the loop's own
// clock readings suffice.
class BusyTimer {
 public:
  explicit BusyTimer(DaemonThread thread) noexcept : thread_(thread) {}

  void record_pass(Counters& counters, std::int64_t start_ns, bool has_work) noexcept {
    if (std::exchange(had_work_, has_work)) counters.add_busy_time(thread_, start_ns - previous_start_ns_);
    previous_start_ns_ = start_ns;
  }

 private:
  std::int64_t previous_start_ns_ = 0;
  DaemonThread thread_;
  bool had_work_ = false;
};

}  // namespace furlong
