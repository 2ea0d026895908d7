#include "scenario/checker/checker.hpp"

#include <algorithm>
#include <future>

#include "scenario/checker/content_check.hpp"

namespace furlong::scenario {

CheckedRun::CheckedRun(RunDescription description, unsigned thread_count)
    : run(std::move(description)), feed(run), readers(run.readers.size()) {
  // Each thread has its own model and makes its own pass over the trace, so the threads share nothing that changes.
  const std::size_t stride = std::min<std::size_t>(std::max(thread_count, 1U), readers.size());
  const auto check_share = [&](std::size_t first_index) {
    std::vector<ReaderHistory*> share;
    for (std::size_t index = first_index; index < readers.size(); index += stride) {
      CheckedReader& reader = readers[index];
      reader.history = std::make_unique<ReaderHistory>(run.readers[index], feed);
      reader.timing = check_timing(*reader.history, run, feed);
      share.push_back(reader.history.get());
    }
    check_content(share, feed);
  };
  std::vector<std::future<void>> results(stride);
  for (std::size_t index = 0; index < stride; ++index)
    results[index] = std::async(std::launch::async, check_share, index);
  for (std::future<void>& result : results) result.get();

  std::vector<ReaderHistory*> histories(readers.size());
  std::ranges::transform(readers, histories.begin(), [](const CheckedReader& reader) { return reader.history.get(); });
  epochs = check_epochs(histories, run, feed, run_violations);
}

std::uint64_t CheckedRun::count_violations() const noexcept {
  std::uint64_t count = run_violations.count;
  for (const CheckedReader& reader : readers) count += reader.history->violations.count;
  return count;
}

std::vector<Violation> CheckedRun::list_violations() const {
  constexpr std::size_t kMaxListedCount = 200;
  std::vector<Violation> violations = run_violations.listed;
  for (const CheckedReader& reader : readers) {
    for (const Violation& violation : reader.history->violations.listed) {
      if (violations.size() < kMaxListedCount) violations.push_back(violation);
    }
  }
  return violations;
}

}  // namespace furlong::scenario
