#include "scenario/checker/epoch_check.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <map>

namespace furlong::scenario {
namespace {

struct EpochHistory {
  std::vector<SequenceMapping> mappings;
  const StateClaim* first_state = nullptr;  // The snapshot with the lowest sequence.
};

std::map<Epoch, EpochHistory> group_by_epoch(std::span<ReaderHistory* const> readers) {
  std::map<Epoch, EpochHistory> epochs;
  for (const ReaderHistory* const reader : readers) {
    for (const SequenceMapping& mapping : reader->mappings) epochs[mapping.epoch].mappings.push_back(mapping);
    for (const StateClaim& claim : reader->states) {
      if (claim.record->reason != StateReason::kSnapshot) continue;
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

// In one numbering, only a feed gap between two mappings changes the offset, and it raises it.
bool is_same_numbering(const SequenceMapping& left, const SequenceMapping& right, bool allows_feed_gaps) {
  const auto offset_change = static_cast<std::int64_t>(right.feed_offset - left.feed_offset);
  if (offset_change == 0) return true;
  return allows_feed_gaps &&
         (offset_change > 0 ? left.last_sequence < right.first_sequence : right.last_sequence < left.first_sequence);
}

// The position before a gap that spans an epoch must agree with every reader's positions in the later epoch.
void check_spanned_continuations(ReaderHistory& reader, const std::map<Epoch, EpochHistory>& epochs,
                                 bool allows_feed_gaps) {
  for (const SequenceMapping& claim : reader.spanned_continuations) {
    const auto agrees = [&](const SequenceMapping& other) { return is_same_numbering(claim, other, allows_feed_gaps); };
    if (std::ranges::all_of(epochs.at(claim.epoch).mappings, agrees)) continue;
    reader.violations.add(kGapRangeRule,
                          fmt::format("the gap after sequence={} spans epoch={}, which does not continue the numbering",
                                      claim.last_sequence, claim.epoch.counter));
  }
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

// A takeover for a stall of the machine is legitimate, but a series of them under constant faults is not.
void check_epoch_stability(std::span<ReaderHistory* const> readers, const RunDescription& run,
                           ViolationList& violations) {
  constexpr std::size_t kMaxChangeCount = 4;
  constexpr std::int64_t kWindowNs = 2 * kSecondNs;
  std::map<Epoch, std::int64_t> start_times_ns;
  for (const ReaderHistory* const reader : readers) {
    for (const ReaderEvent& event : reader->events) {
      if (event.epoch == Epoch{}) continue;
      std::int64_t& time_ns = start_times_ns.try_emplace(event.epoch, kNoEndNs).first->second;
      time_ns = std::min(time_ns, event.time.time_ns);
    }
  }
  std::vector<std::int64_t> times_ns;
  times_ns.reserve(start_times_ns.size());
  for (const auto& [epoch, time_ns] : start_times_ns) times_ns.push_back(time_ns);
  std::ranges::sort(times_ns);
  for (std::size_t index = kMaxChangeCount; index < times_ns.size(); ++index) {
    const std::int64_t begin_ns = times_ns[index - kMaxChangeCount];
    const std::int64_t end_ns = times_ns[index];
    const auto is_cause = [&](std::int64_t time_ns) { return begin_ns - kSecondNs <= time_ns && time_ns <= end_ns; };
    const auto is_changing = [&](const Fault& fault) { return is_cause(fault.start_ns) || is_cause(fault.end_ns); };
    if (end_ns - begin_ns > kWindowNs || std::ranges::any_of(run.faults, is_changing)) continue;
    return violations.add(kEpochStabilityRule,
                          fmt::format("{} epochs started within duration_ns={} while no fault changed",
                                      kMaxChangeCount + 1, end_ns - begin_ns));
  }
}

}  // namespace

void check_lost_state(std::span<ReaderHistory* const> readers, const RunDescription& run, const FeedHistory& feed) {
  std::uint64_t complete_feed_count = 0;
  for (const ReaderHistory* const reader : readers) {
    bool is_complete = false;
    for (const DeliveryClaim& claim : reader->deliveries) {
      if (claim.start_state_index) is_complete = reader->states[*claim.start_state_index].missing_field_count == 0;
      if (is_complete) complete_feed_count = std::max(complete_feed_count, claim.feed_count);
    }
  }
  if (complete_feed_count == 0) return;
  // An overflow excuses the loss only if it came before the hosts had a second to become complete again.
  const std::int64_t complete_ns = feed.make_cursor(complete_feed_count - 1).get_time_ns();
  const auto covers_recovery = [&](const CompleteFeedInterval& interval) {
    return interval.start_ns <= complete_ns && complete_ns + kSecondNs <= interval.end_ns;
  };
  if (std::ranges::none_of(run.complete_feed_intervals, covers_recovery)) return;
  for (ReaderHistory* const reader : readers) {
    if (reader->states.empty()) continue;
    const StateClaim& last = reader->states.back();
    if (last.record->reason != StateReason::kFinal || last.missing_field_count == 0) continue;
    reader->violations.add(kLostStateRule,
                           fmt::format("the reader ended with missing_field_count={}, although a host was "
                                       "complete at feed_sequence={} and a publisher got the rest",
                                       last.missing_field_count, complete_feed_count));
  }
}

EpochSummary check_epochs(std::span<ReaderHistory* const> readers, const RunDescription& run, const FeedHistory& feed,
                          ViolationList& violations) {
  std::map<Epoch, EpochHistory> epochs = group_by_epoch(readers);
  for (ReaderHistory* const reader : readers) check_spanned_continuations(*reader, epochs, feed.allows_feed_gaps());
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
  if (run.checks_epoch_stability) check_epoch_stability(readers, run, violations);
  // A feed gap inside every reader's own gap shows only as a change of the offset.
  return {epochs.size(), std::max(count_union(lost_ranges), skipped_count)};
}

}  // namespace furlong::scenario
