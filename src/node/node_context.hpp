#pragma once

#include <cstdint>

#include "protocol/host_context.hpp"

namespace furlong {

// A context with a new random seed, for the host of `config` that has host's name. Throws if there is none.
[[nodiscard]] HostContext make_host_context(const ClusterConfig& config, const HostConfig& host, Transport& transport,
                                            Counters& counters);

[[nodiscard]] std::uint64_t generate_random_seed();

// Records one pass of a node's main loop.
inline void record_duty_cycle(Counters& counters, std::int64_t start_ns, std::int64_t end_ns) noexcept {
  counters[Counter::kMaxDutyCycleNs].raise_to(static_cast<std::uint64_t>(end_ns - start_ns));
  counters[Counter::kLastPollTimeNs].set(static_cast<std::uint64_t>(end_ns));
}

}  // namespace furlong
