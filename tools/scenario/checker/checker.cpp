#include "scenario/checker/checker.hpp"

#include <algorithm>
#include <future>
#include <map>

#include "scenario/checker/content_check.hpp"

namespace furlong::scenario {

namespace {

// Calls run_share(share_index) for each share, on a thread of its own, and rethrows the first exception.
template <typename Function>
void run_shares(std::size_t share_count, const Function& run_share) {
  std::vector<std::future<void>> results(share_count);
  for (std::size_t index = 0; index < share_count; ++index) {
    results[index] = std::async(std::launch::async, run_share, index);
  }
  for (std::future<void>& result : results) result.get();
}

// Each share makes its own pass over the trace, so another one pays only if the readers' claims cost more than that.
std::size_t count_content_shares(std::span<ReaderHistory* const> readers, const FeedHistory& feed,
                                 std::size_t max_count) {
  std::uint64_t lookup_count = 0;
  for (const ReaderHistory* const reader : readers) {
    const std::size_t claim_count = reader->states.size() + (reader->is_filtered() ? reader->deliveries.size() : 0);
    lookup_count += claim_count * reader->instrument_ids.size();
  }
  return std::min<std::uint64_t>(1 + lookup_count / (1 + feed.get_published_count()), max_count);
}

}  // namespace

CheckedRun::CheckedRun(RunDescription description, unsigned thread_count)
    : run(std::move(description)), feed(run), readers(run.readers.size()) {
  const std::size_t max_share_count = std::min<std::size_t>(std::max(thread_count, 1U), readers.size());
  std::vector<ReaderHistory*> histories(readers.size());
  run_shares(max_share_count, [&](std::size_t first_index) {
    for (std::size_t index = first_index; index < readers.size(); index += max_share_count) {
      CheckedReader& reader = readers[index];
      reader.history = std::make_unique<ReaderHistory>(run.readers[index], feed);
      reader.timing = check_timing(*reader.history, run, feed);
      histories[index] = reader.history.get();
    }
  });
  const std::size_t share_count = count_content_shares(histories, feed, max_share_count);
  run_shares(share_count, [&](std::size_t share_index) {
    const std::size_t begin = histories.size() * share_index / share_count;
    const std::size_t end = histories.size() * (share_index + 1) / share_count;
    check_content(std::span(histories).subspan(begin, end - begin), feed);
  });
  epochs = check_epochs(histories, run, feed, run_violations);
  check_lost_state(histories, run, feed);
}

std::uint64_t CheckedRun::count_violations() const noexcept {
  std::uint64_t count = run_violations.count;
  for (const CheckedReader& reader : readers) count += reader.history->violations.count;
  return count;
}

std::vector<Violation> CheckedRun::list_violations() const {
  constexpr std::size_t kMaxListedCountPerRule = 40;
  std::vector<Violation> violations = run_violations.listed;
  std::map<std::string_view, std::size_t> counts;
  for (const CheckedReader& reader : readers) {
    for (const Violation& violation : reader.history->violations.listed) {
      if (++counts[violation.rule.name] <= kMaxListedCountPerRule) violations.push_back(violation);
    }
  }
  std::ranges::stable_partition(violations, [](const Violation& violation) { return !violation.rule.is_deadline; });
  return violations;
}

}  // namespace furlong::scenario
