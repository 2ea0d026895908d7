#pragma once

#include "protocol/receiver/receiver.hpp"

namespace furlong {

// How long a Receiver needs no pass after one without work, unless a datagram arrives. Outside a recovery its timers
// only send probes, and notice silence or a missing batch of the unicast transport. The timeouts of a thread's streams
// end together, so that it wakes once for all.
[[nodiscard]] inline std::int64_t get_idle_timeout_ns(const Receiver& receiver, const ClusterConfig& config,
                                                      std::int64_t now_ns) noexcept {
  constexpr std::int64_t kMaxPeriodNs = 2 * kMillisecondNs;  // Live data that waited longer counts as a backlog.
  const std::int64_t period_ns =
      config.transport == TransportKind::kUnicast ? std::min(config.max_age_ns / 4, kMaxPeriodNs) : kMaxPeriodNs;
  return receiver.is_recovering() ? 0 : period_ns - now_ns % period_ns;
}

}  // namespace furlong
