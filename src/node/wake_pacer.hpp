#pragma once

#include <algorithm>
#include <cstdint>

#include "core/no_time.hpp"
#include "furlong/clock.hpp"

namespace furlong {

// Chooses the time between two wake-ups of a host's sleeping readers. A wake-up only shortens a reader's own timeout,
// so it may use spare CPU time and no other (journal/waking-readers.md).
//
// Invariant: while it has sleepers, the interval is within kMinIntervalNs to kMaxIntervalNs, and at least
// kIntervalPerReaderNs for each reader of the last wake-up as far as that range allows.
class WakePacer {
 public:
  static constexpr std::int64_t kMinIntervalNs = 200 * kMicrosecondNs;
  // A wake-up costs about 25 us of CPU time in a virtual machine, so all of them take a third of a core.
  static constexpr std::int64_t kIntervalPerReaderNs = 75 * kMicrosecondNs;
  // Several times the longest default timeout of a reader, so that hardly a wake-up is added.
  static constexpr std::int64_t kMaxIntervalNs = 50 * kMillisecondNs;
  // Without sleepers, a wake-up only looks for new ones.
  static constexpr std::int64_t kProbeIntervalNs = 100 * kMillisecondNs;
  static constexpr std::int64_t kSleeperTimeoutNs = kSecondNs;
  static constexpr std::int64_t kIdleSampleIntervalNs = 100 * kMillisecondNs;
  static constexpr double kMinIdleFraction = 0.25;

  void record_wake(int reader_count, std::int64_t now_ns) noexcept {
    if (reader_count != 0) last_sleeper_ns_ = now_ns;
    has_sleepers_ = last_sleeper_ns_ > now_ns - kSleeperTimeoutNs;
    budget_interval_ns_ = std::max(kMinIntervalNs, reader_count * kIntervalPerReaderNs);
  }
  void record_idle_fraction(double idle_fraction) noexcept {
    backoff_interval_ns_ = idle_fraction < kMinIdleFraction
                               ? std::min(4 * std::max(backoff_interval_ns_, budget_interval_ns_), kMaxIntervalNs)
                               : backoff_interval_ns_ / 2;
  }

  [[nodiscard]] bool has_sleepers() const noexcept { return has_sleepers_; }
  [[nodiscard]] std::int64_t get_interval_ns() const noexcept {
    return has_sleepers_ ? std::clamp(budget_interval_ns_, backoff_interval_ns_, kMaxIntervalNs) : kProbeIntervalNs;
  }

 private:
  std::int64_t last_sleeper_ns_ = kNoTimeNs;
  bool has_sleepers_ = false;
  std::int64_t budget_interval_ns_ = kMinIntervalNs;
  std::int64_t backoff_interval_ns_ = 0;
};

}  // namespace furlong
