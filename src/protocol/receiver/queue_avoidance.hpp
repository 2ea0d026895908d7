#pragma once

#include <cstdint>

#include "furlong/clock.hpp"

namespace furlong {

// Makes a paced snapshot treat a short queue as congestion, so that its holes are repaired while the servers have them.
// It ends if the delay does not respond, as that of a path that has become slower.
class QueueAvoidance {
 public:
  void set_enabled(bool is_enabled, std::int64_t now_ns) noexcept {
    if (is_enabled && !is_enabled_) record_response(kMaxDelayNs, now_ns);
    is_enabled_ = is_enabled;
  }
  void disable() noexcept { is_enabled_ = false; }

  [[nodiscard]] bool check_congestion(std::int64_t delay_ns, std::int64_t now_ns) noexcept {
    if (!is_enabled_) return false;
    if (delay_ns < kMinDelayNs) {
      record_response(kMaxDelayNs, now_ns);
      return false;
    }
    if (delay_ns <= response_delay_ns_ - kMinDelayNs) record_response(delay_ns, now_ns);
    is_enabled_ = now_ns - response_ns_ < kResponseTimeoutNs;
    return is_enabled_;
  }

 private:
  static constexpr std::int64_t kMinDelayNs = kMillisecondNs;
  static constexpr std::int64_t kMaxDelayNs = kSecondNs;
  // A link with 1% of spare rate drains kMinDelayNs in half of it.
  static constexpr std::int64_t kResponseTimeoutNs = 200 * kMillisecondNs;

  void record_response(std::int64_t delay_ns, std::int64_t now_ns) noexcept {
    response_delay_ns_ = delay_ns;
    response_ns_ = now_ns;
  }

  bool is_enabled_ = false;
  std::int64_t response_delay_ns_ = kMaxDelayNs;
  std::int64_t response_ns_ = 0;
};

}  // namespace furlong
