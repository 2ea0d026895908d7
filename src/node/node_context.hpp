#pragma once

#include <cstdint>

#include "protocol/host_context.hpp"

namespace furlong {

// A context with a new random seed, for the host of `config` that has host's name. Throws if there is none.
[[nodiscard]] HostContext make_host_context(const ClusterConfig& config, const HostConfig& host,
                                            DatagramSink& transport, Counters& counters);

[[nodiscard]] std::uint64_t generate_random_seed();

}  // namespace furlong
