#pragma once

#include <span>

#include "scenario/checker/reader_history.hpp"

namespace furlong::scenario {

// Compares the delivered updates, states and fresh values of `readers` with the model, in one pass over the trace.
// Adds to each reader's violations, and sets StateClaim::missing_field_count.
void check_content(std::span<ReaderHistory* const> readers, const FeedHistory& feed);

}  // namespace furlong::scenario
