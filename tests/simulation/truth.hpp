#pragma once

#include <map>
#include <ranges>
#include <set>
#include <stdexcept>
#include <string>
#include <vector>

#include "simulation/age_checker.hpp"

namespace furlong::simulation {

// What all readers of a run are checked against.
struct Truth {
  struct EpochRecord {
    Epoch previous_epoch;  // Zero unless it is a continuation, which has that epoch's sequences below first_sequence.
    std::uint64_t first_sequence = 0;
    std::uint64_t reset_serial = 0;              // Of the operator's reset that it follows.
    std::set<std::uint64_t> inserted_sequences;  // Of restated updates and placeholders, which no message has.
    std::map<std::uint64_t, Cursor> cursors;     // Before some sequences, as the first reader there saw them.
  };
  // A quote of which one publisher got another version.
  struct Alteration {
    std::uint32_t symbol_index = 0;
    std::int64_t source_time_ns = 0;
    std::int64_t deadline_ns = 0;      // From then on, all readers of an epoch have the same version or none.
    std::map<Epoch, bool> is_altered;  // The version that was first fresh after the deadline.
  };

  // For a missed deadline or a missing value, as opposed to a wrong answer, which is always thrown.
  void report_liveness_violation(const std::string& violation) {
    if (!defers_liveness_violations) throw std::runtime_error(violation);
    if (liveness_violation.empty()) liveness_violation = violation;
  }
  [[nodiscard]] bool is_inserted(Epoch epoch, std::uint64_t sequence) const {
    while (has_insertions && sequence < epochs.at(epoch).first_sequence) epoch = epochs.at(epoch).previous_epoch;
    return has_insertions && epochs.at(epoch).inserted_sequences.contains(sequence);
  }
  // True if a later epoch continues from below end_sequence, and either has a restatement at a sequence in
  // between. A host that got `epoch` up to there cannot enter it (journal/simulation-exemptions.md).
  [[nodiscard]] bool is_renumbered(const Epoch& epoch, std::uint64_t end_sequence) const {
    for (const auto& [later_epoch, record] : std::ranges::subrange(epochs.upper_bound(epoch), epochs.end())) {
      if (record.previous_epoch == Epoch{}) continue;
      for (std::uint64_t sequence = record.first_sequence; sequence < end_sequence; ++sequence) {
        if (is_inserted(epoch, sequence) || is_inserted(later_epoch, sequence)) return true;
      }
    }
    return false;
  }

  const FeedModel& feed;
  AgeChecker ages;
  bool allows_feed_gaps = true;
  bool defers_liveness_violations = false;  // The run then continues, so that they cannot hide a wrong answer.
  std::string liveness_violation;           // The first one.
  std::map<Epoch, std::uint32_t> epoch_hosts;
  std::map<Epoch, EpochRecord> epochs;
  bool has_insertions = false;
  std::vector<Alteration> alterations;
  // A publisher cannot tell which version is true, so its next own table after an alteration may be invalid up to then.
  std::set<std::uint32_t> contradicted_hosts;
  Cursor contradicted_end;
  std::uint64_t reset_count = 0;             // The highest one that the operator has started.
  std::vector<FeedPosition> feed_positions;  // Of every segment, at the start of this step.
  std::uint64_t stored_reset_count = 0;      // The highest one that a segment or a publisher still has.
  // By reset count: the serial of the last reset that had it. A count repeats if every host that knew it was wiped.
  std::map<std::uint64_t, std::uint64_t> reset_serials;
  // A standby that mirrors is a publisher too. One that is cut off cannot know that its feed has just become late.
  bool has_standby_mirror = false;
  std::uint64_t digest = 0;  // Of every event that any reader saw.
  std::uint64_t fresh_answer_count = 0;
};

}  // namespace furlong::simulation
