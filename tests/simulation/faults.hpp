#pragma once

#include <string>

#include "simulation/world.hpp"

namespace furlong::simulation {

// Starts a random fault that ends by latest_end_ns, and describes it. Unless is_harsh, it is short, and spares the
// publishers' processes and the feed.
std::string start_random_fault(World& world, std::int64_t latest_end_ns, bool is_harsh);

// Starts a random fault whose effect does not vary until end_ns, and describes it.
std::string start_constant_fault(World& world, std::int64_t end_ns);

}  // namespace furlong::simulation
