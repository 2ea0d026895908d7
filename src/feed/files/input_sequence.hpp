#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "feed/files/byte_stream.hpp"
#include "feed/files/file_options.hpp"
#include "feed/trace.hpp"

// Several files as one trace. A file is open only from its first entry to its last, so any number of daily files fits
// in the memory of one.
namespace furlong {

struct TraceInput {
  InputFile file;
  std::int64_t start_time_ns = 0;
  std::function<std::unique_ptr<Trace>()> open_trace;  // Called at most once.
  std::optional<std::int64_t> run_id;                  // See BlockFileTrace.
};

// In both functions, `inputs` is not empty and is sorted by start_time_ns.

// Interleaves CSV and DBN files by time, gives each symbol one id, and applies an OverlapFilter.
[[nodiscard]] std::unique_ptr<Trace> merge_inputs(std::vector<TraceInput> inputs, const FileOptions& options);

// Joins recordings and binary feed files, each of which holds the whole state. Unless a file is the next part of the
// same recording, the time before it is stale and it starts with a snapshot. Files that overlap in time are an error.
[[nodiscard]] std::unique_ptr<Trace> concatenate_inputs(std::vector<TraceInput> inputs);

}  // namespace furlong
