#pragma once

#include "protocol/clock_estimator.hpp"
#include "wire/sender_delay.hpp"

namespace furlong {

// Measures how much longer than its minimum the newest live data took from its sender to this host. Repairs wait in the
// same queues, and the datagram that reveals a hole has just passed them, so this is known a round trip before any
// repair shows it.
class QueueDelayEstimator {
 public:
  // Less delay than this is the scheduling noise of an idle link.
  static constexpr std::int64_t kMaxNoiseNs = 250 * kMicrosecondNs;

  explicit QueueDelayEstimator(std::int64_t drift_ppm) noexcept : drift_ppm_(drift_ppm) {}

  // For another publisher's clock.
  void reset() noexcept { *this = QueueDelayEstimator(drift_ppm_); }

  // The data has been on this host since held_since_ns at the earliest: in the live socket, or behind a missing batch.
  void on_live_data(std::int64_t origin_time_ns, SenderDelay sender_delay, std::int64_t held_since_ns,
                    std::int64_t now_ns) noexcept {
    if (origin_time_ns <= origin_time_ns_) return;  // A repeated heartbeat, or reordered data.
    const std::int64_t transit_ns = now_ns - origin_time_ns - sender_delay.get_min_ns();
    if (origin_time_ns_ == kNoTimeNs || transit_ns <= get_min_transit_ns(now_ns)) {
      min_transit_ns_ = transit_ns;
      min_transit_time_ns_ = now_ns;
    }
    origin_time_ns_ = origin_time_ns;
    sender_delay_ns_ = sender_delay.get_max_ns();
    arrival_ns_ = now_ns;
    max_local_delay_ns_ = now_ns - held_since_ns;
  }

  // A queue that delivers nothing is draining, so the delay decreases with the time since the last arrival.
  [[nodiscard]] std::int64_t get_delay_ns(std::int64_t now_ns) const noexcept {
    return get_excess_ns(sender_delay_ns_, now_ns);
  }
  [[nodiscard]] std::int64_t get_last_delay_ns() const noexcept { return get_delay_ns(arrival_ns_); }
  // The same with the wait for the sender.
  [[nodiscard]] std::int64_t get_total_delay_ns(std::int64_t now_ns) const noexcept { return get_excess_ns(0, now_ns); }
  // get_delay_ns without the time on this host, which repairs bypass.
  [[nodiscard]] std::int64_t get_upstream_delay_ns(std::int64_t now_ns) const noexcept {
    return std::max<std::int64_t>(0, get_delay_ns(now_ns) - max_local_delay_ns_);
  }
  // Whether the live data of origin_time_ns arrived at most two upstream delays ago, so that the queue took most of the
  // time for an answer to it.
  [[nodiscard]] bool is_within_two_delays(std::int64_t origin_time_ns, std::int64_t now_ns) const noexcept {
    const std::int64_t delay_ns = get_upstream_delay_ns(now_ns);
    return delay_ns >= kMinLongDelayNs && origin_time_ns >= origin_time_ns_ - 2 * delay_ns;
  }

 private:
  static constexpr std::int64_t kMinLongDelayNs = kMillisecondNs;
  static constexpr std::int64_t kMaxDelayNs = 100 * kMillisecondNs;

  [[nodiscard]] std::int64_t get_excess_ns(std::int64_t excluded_ns, std::int64_t now_ns) const noexcept {
    if (origin_time_ns_ == kNoTimeNs) return 0;
    const std::int64_t delay_ns = arrival_ns_ - origin_time_ns_ - excluded_ns - get_min_transit_ns(arrival_ns_);
    return std::max<std::int64_t>(0, std::min(delay_ns, kMaxDelayNs) - (now_ns - arrival_ns_));
  }
  [[nodiscard]] std::int64_t get_min_transit_ns(std::int64_t now_ns) const noexcept {
    return min_transit_ns_ + get_max_drift_ns(now_ns - min_transit_time_ns_, drift_ppm_);
  }

  std::int64_t drift_ppm_;
  std::int64_t origin_time_ns_ = kNoTimeNs;  // The newest.
  std::int64_t arrival_ns_ = kNoTimeNs;
  std::int64_t sender_delay_ns_ = 0;
  std::int64_t max_local_delay_ns_ = 0;
  std::int64_t min_transit_ns_ = 0;  // It includes the offset between the two clocks.
  std::int64_t min_transit_time_ns_ = 0;
};

}  // namespace furlong
