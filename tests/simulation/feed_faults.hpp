#pragma once

#include <string>

#include "simulation/world.hpp"

namespace furlong::simulation {

// Draws a kind of fault of the feed's sender or lines. If world.kinds has it, starts one that ends by latest_end_ns and
// describes it; otherwise returns an empty string.
std::string start_random_feed_fault(World& world, std::int64_t latest_end_ns);

}  // namespace furlong::simulation
