#pragma once

#include "protocol/receiver/receiver.hpp"

namespace furlong {

// How long a Receiver needs no pass after one without work, unless a datagram arrives. Outside a recovery its timers
// only send probes and notice silence or a missing batch.
[[nodiscard]] inline std::int64_t get_idle_timeout_ns(const Receiver& receiver, const ClusterConfig& config) noexcept {
  constexpr std::int64_t kMaxTimeoutNs = 2 * kMillisecondNs;  // Live data that waited longer counts as a backlog.
  return receiver.is_recovering() ? 0 : std::min(config.max_age_ns / 4, kMaxTimeoutNs);
}

}  // namespace furlong
