#pragma once

#include <map>
#include <ranges>
#include <set>
#include <stdexcept>
#include <string>
#include <tuple>
#include <vector>

#include "simulation/age_checker.hpp"

namespace furlong::simulation {

// What all readers of a run are checked against.
struct Truth {
  struct EpochRecord {
    Epoch previous_epoch;  // Zero unless it is a continuation, which has that epoch's sequences below first_sequence.
    std::uint64_t first_sequence = 0;
    std::uint64_t generation = 0;
    std::map<std::uint64_t, Cursor> cursors;  // Before some sequences, as the first reader there saw them.
  };
  // A quote of which one publisher got another version.
  struct Alteration {
    std::uint32_t symbol_index = 0;
    std::int64_t source_time_ns = 0;
    std::map<Epoch, bool> is_altered;  // The version that was first fresh. All readers of the epoch must have it.
  };

  // For a missed deadline or a missing value, as opposed to a wrong answer, which is always thrown.
  void report_liveness_violation(const std::string& violation) {
    if (!defers_liveness_violations) throw std::runtime_error(violation);
    if (liveness_violation.empty()) liveness_violation = violation;
  }
  // `epoch`, or the one that it continues at `sequence`.
  [[nodiscard]] Epoch find_publishing_epoch(Epoch epoch, std::uint64_t sequence) const {
    while (sequence < epochs.at(epoch).first_sequence) epoch = epochs.at(epoch).previous_epoch;
    return epoch;
  }
  // True if a later continuation has another publisher's copy of an update below end_sequence, and the two handlers
  // normalize differently. A host that got `epoch` up to there cannot enter it (P8's limits).
  [[nodiscard]] bool has_differing_copy(const Epoch& epoch, std::uint64_t end_sequence) const {
    if (!feed.get_fault_kinds().contains_any({FaultKind::kDifferentIds, FaultKind::kDifferentTimes})) return false;
    for (const auto& [later_epoch, record] : std::ranges::subrange(epochs.upper_bound(epoch), epochs.end())) {
      if (find_publishing_epoch(later_epoch, 0) != find_publishing_epoch(epoch, 0)) continue;
      for (std::uint64_t sequence = end_sequence; sequence-- != 0;) {
        const Epoch own = find_publishing_epoch(epoch, sequence);
        const Epoch other = find_publishing_epoch(later_epoch, sequence);
        if (own == other) break;
        if (epoch_hosts.at(own) != epoch_hosts.at(other)) return true;
      }
    }
    return false;
  }

  FeedModel& feed;
  AgeChecker ages;
  bool allows_feed_gaps = true;
  bool defers_liveness_violations = false;  // The run then continues, so that they cannot hide a wrong answer.
  std::string liveness_violation;           // The first one.
  std::map<Epoch, std::uint32_t> epoch_hosts;
  std::map<Epoch, EpochRecord> epochs;
  std::int64_t snapshots_suspended_until_ns = 0;  // No handler loads one before then.
  std::size_t loaded_snapshot_count = 0;
  std::uint64_t earlier_gap_end = 0;  // The feed sequence after a feed gap that preceded the current failover.
  std::vector<Alteration> alterations;
  // A publisher cannot tell which version is true, so its next own table after an alteration may be invalid up to then.
  std::set<std::pair<std::uint32_t, std::uint64_t>> contradicted_processes;  // Host index and process count.
  Cursor contradicted_end;
  std::map<std::uint32_t, Cursor> differing_ends;  // By host: where such a process last reported feed_differs.
  // Host index, run index and feed sequence of each message that a handler has passed without its updates.
  std::set<std::tuple<std::uint32_t, std::uint32_t, std::uint64_t>> emptied_messages;
  std::multiset<std::uint64_t> reported_loss_sequences;  // Of each call of publish_feed_gap.
  std::vector<FeedPosition> feed_positions;              // Of every segment, at the start of this step.
  std::set<std::uint64_t> generations;                   // Those that the operator has started.
  std::uint64_t digest = 0;                              // Of every event that any reader saw.
  std::uint64_t fresh_answer_count = 0;
};

}  // namespace furlong::simulation
