#pragma once

#include <string>

#include "furlong/update.hpp"

// The text of the simulation's log. description.cpp also has the World functions that describe hosts and readers.
namespace furlong::simulation {

// The reset count, and the counter's milliseconds since the simulation's start.
[[nodiscard]] std::string describe_epoch(const Epoch& epoch);
[[nodiscard]] std::string describe_position(const FeedPosition& position);

}  // namespace furlong::simulation
