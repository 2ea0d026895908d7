#pragma once

#include "scenario/reader/reader.hpp"

namespace furlong::scenario {

// Reads options.partitions with one Subscriber until SIGTERM or SIGINT, and writes a record for each.
void run_spanning_reader(const ReaderOptions& options);

}  // namespace furlong::scenario
