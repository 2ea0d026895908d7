#pragma once

#include <memory>
#include <vector>

#include "scenario/checker/epoch_check.hpp"
#include "scenario/checker/timing_check.hpp"

namespace furlong::scenario {

struct CheckedReader {
  std::unique_ptr<ReaderHistory> history;
  ReaderTiming timing;
};

// The outcome of every check of one run.
struct CheckedRun {
  // Throws std::runtime_error if a file is missing or corrupt.
  CheckedRun(RunDescription description, unsigned thread_count);

  [[nodiscard]] std::uint64_t count_violations() const noexcept;
  [[nodiscard]] std::vector<Violation> list_violations() const;

  RunDescription run;
  FeedHistory feed;
  std::vector<CheckedReader> readers;
  ViolationList run_violations;
  EpochSummary epochs;
};

}  // namespace furlong::scenario
