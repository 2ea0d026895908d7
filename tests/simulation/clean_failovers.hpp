#pragma once

#include "simulation/world.hpp"

namespace furlong::simulation {

// Until end_ns, crashes, pauses or hands over the active publisher whenever the standbys are ready, after losses that
// leave some hosts behind and others ahead of them. Checks P5 and P8, and returns the longest failover's duration.
std::int64_t run_clean_failovers(World& world, std::int64_t end_ns);

}  // namespace furlong::simulation
