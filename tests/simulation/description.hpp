#pragma once

#include <string>

#include "segment/stream_state.hpp"

// The text of the simulation's log. description.cpp also has the World functions that describe hosts and readers.
namespace furlong::simulation {

// The counter's milliseconds since the simulation's start.
[[nodiscard]] std::string describe_epoch(const Epoch& epoch);
[[nodiscard]] std::string describe_position(const FeedPosition& position);
[[nodiscard]] std::string describe_table(const StreamPosition& position);  // Its generation and coverage.

}  // namespace furlong::simulation
