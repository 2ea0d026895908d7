#pragma once

#include "simulation/world.hpp"

namespace furlong::simulation {

// Starts and logs a fault. host_index is the publisher that it affects, if it affects only one.
void start_feed_fault(World& world, FaultKind kind, std::uint32_t host_index, std::int64_t end_ns);

// Draws a kind of fault of the feed's sender or lines. If world.kinds has it, starts and logs one that ends by
// latest_end_ns. Returns when its last item has reached every publisher, or 0 without a fault. One after which a
// publisher may lack a part of the feed sets world.truth.allows_feed_gaps.
std::int64_t start_random_feed_fault(World& world, std::int64_t latest_end_ns);

// Starts some of the faults in world.kinds whose effect does not vary until end_ns.
void start_constant_feed_faults(World& world, std::int64_t end_ns);

}  // namespace furlong::simulation
