#include "scenario/checker/epoch_check.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <map>

namespace furlong::scenario {
namespace {

struct EpochHistory {
  std::vector<SequenceMapping> mappings;
  const StateClaim* first_state = nullptr;  // The one with the lowest sequence.
};

std::map<Epoch, EpochHistory> group_by_epoch(std::span<ReaderHistory* const> readers) {
  std::map<Epoch, EpochHistory> epochs;
  for (const ReaderHistory* const reader : readers) {
    for (const SequenceMapping& mapping : reader->mappings) epochs[mapping.epoch].mappings.push_back(mapping);
    for (const StateClaim& claim : reader->states) {
      const StateClaim*& first_state = epochs[claim.record->epoch].first_state;
      if (first_state == nullptr || claim.record->sequence < first_state->record->sequence) first_state = &claim;
    }
  }
  return epochs;
}

// Returns the number of feed updates that the epoch skipped, less one for each feed gap.
std::uint64_t check_mappings(std::vector<SequenceMapping>& mappings, bool allows_feed_gaps, ViolationList& violations) {
  std::ranges::sort(mappings, {}, &SequenceMapping::first_sequence);
  SequenceMapping covered = mappings.front();
  std::uint64_t skipped_count = 0;
  for (const SequenceMapping& mapping : mappings) {
    const auto offset_change = static_cast<std::int64_t>(mapping.feed_offset - covered.feed_offset);
    const bool is_feed_gap = allows_feed_gaps && offset_change > 0 && mapping.first_sequence > covered.last_sequence;
    if (offset_change != 0 && !is_feed_gap) {
      violations.add(kNumberReuseRule, fmt::format("epoch={} sequence={} has two feed positions, which differ by {}",
                                                   mapping.epoch.counter, mapping.first_sequence, offset_change));
      continue;
    }
    skipped_count += static_cast<std::uint64_t>(offset_change);
    covered.feed_offset = mapping.feed_offset;
    covered.last_sequence = std::max(covered.last_sequence, mapping.last_sequence);
  }
  return skipped_count;
}

std::vector<IndexRange> list_reported_feed_gaps(std::span<ReaderHistory* const> readers) {
  std::vector<IndexRange> ranges;
  for (const ReaderHistory* const reader : readers) {
    ranges.insert(ranges.end(), reader->feed_gaps.begin(), reader->feed_gaps.end());
  }
  return ranges;
}

std::uint64_t count_union(std::vector<IndexRange> ranges) {
  std::ranges::sort(ranges, {}, &IndexRange::begin);
  std::uint64_t count = 0;
  std::uint64_t end = 0;
  for (const IndexRange& range : ranges) {
    if (range.end <= std::max(end, range.begin)) continue;
    count += range.end - std::max(end, range.begin);
    end = range.end;
  }
  return count;
}

}  // namespace

EpochSummary check_epochs(std::span<ReaderHistory* const> readers, const RunDescription& run, const FeedHistory& feed,
                          ViolationList& violations) {
  std::map<Epoch, EpochHistory> epochs = group_by_epoch(readers);
  std::vector<IndexRange> lost_ranges = list_reported_feed_gaps(readers);
  std::uint64_t skipped_count = 0;
  std::uint64_t earlier_feed_count = 0;  // The furthest that a reader got in a lower epoch.
  for (auto& [epoch, history] : epochs) {
    if (history.mappings.empty()) continue;
    skipped_count += check_mappings(history.mappings, feed.allows_feed_gaps(), violations);
    // A feed gap at a takeover shows only as invalid fields. Its size is bounded by what no reader was given.
    const StateClaim* const first = history.first_state;
    if (first != nullptr && first->missing_field_count != 0 && first->feed_count != 0) {
      lost_ranges.push_back({std::min(earlier_feed_count, first->feed_count - 1), first->feed_count});
    }
    for (const SequenceMapping& mapping : history.mappings) {
      earlier_feed_count = std::max(earlier_feed_count, mapping.last_sequence + mapping.feed_offset);
    }
  }
  if (epochs.size() > run.max_epoch_count.value_or(SIZE_MAX)) {
    violations.add(kFalseFailoverRule,
                   fmt::format("epoch_count={} exceeds max_epoch_count={}", epochs.size(), *run.max_epoch_count));
  }
  // A feed gap inside every reader's own gap shows only as a change of the offset.
  return {epochs.size(), std::max(count_union(lost_ranges), skipped_count)};
}

}  // namespace furlong::scenario
