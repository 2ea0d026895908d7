#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <span>
#include <vector>

#include "scenario/checker/feed_history.hpp"
#include "scenario/checker/violations.hpp"
#include "scenario/records/record_file.hpp"

namespace furlong::scenario {

inline constexpr std::uint32_t kUnknownId = UINT32_MAX;  // A symbol that the feed never defines.

// The reader's totals at a position of the feed.
struct DeliveryClaim {
  std::uint64_t feed_count = 0;
  DeliveryTotals totals;
  // Set if delivery resumes here after a gap or a snapshot; it indexes ReaderHistory::states. Otherwise the reader
  // claims to have been given every subscribed update since the previous claim.
  std::optional<std::size_t> start_state_index;
};

struct StateClaim {
  std::uint64_t feed_count = 0;
  std::optional<std::uint64_t> previous_feed_count;  // For a snapshot: the state that it replaced.
  const StateRecord* record = nullptr;
  std::span<const std::uint8_t> changed_bitmap;
  std::span<const std::uint8_t> flags;    // Empty unless record->has_flag_list.
  std::uint64_t missing_field_count = 0;  // Valid in the model, but not here. Set by check_content.

  [[nodiscard]] bool is_changed(std::uint32_t handle_index) const {
    return (changed_bitmap[handle_index / 8] >> handle_index % 8 & 1U) != 0;
  }
};

struct FreshClaim {
  std::uint64_t feed_count = 0;
  const FreshAnswerRecord* record = nullptr;
};

struct ChangeClaim {
  std::uint64_t feed_count = 0;
  IndexRange merged_range;  // Feed counts before the first merged update and after the last.
  const ChangeRecord* record = nullptr;
};

// In `epoch`, each sequence of [first_sequence, last_sequence] left the feed at sequence + feed_offset.
struct SequenceMapping {
  Epoch epoch;
  std::uint64_t first_sequence = 0;
  std::uint64_t last_sequence = 0;
  std::uint64_t feed_offset = 0;
};

struct ReaderEvent {
  enum class Kind { kLive, kStale, kBlind, kGap, kSnapshot, kContinuation };
  Kind kind{};
  EventTime time;
  Epoch epoch;  // Of the reader's state after the event.
};

// One reader's records, with each (epoch, sequence) converted to a position of the feed. The constructor checks the
// rules that need no knowledge of the content: order, gap ranges and the final position.
struct ReaderHistory {
  ReaderHistory(const ReaderDescription& reader, const FeedHistory& feed);

  [[nodiscard]] const ReaderHeader& get_header() const noexcept { return file.get_header(); }
  [[nodiscard]] bool is_filtered() const noexcept { return get_header().is_filtered != 0; }
  // Indexed by instrument_id.
  [[nodiscard]] std::vector<std::uint8_t> make_subscription_mask(const FeedSchedule& schedule) const;

  ReaderDescription description;
  RecordFile<ReaderHeader> file;
  ViolationList violations;

  std::vector<std::uint32_t> instrument_ids;  // Indexed by handle.
  std::map<GapCause, std::uint64_t> gap_counts_by_cause;
  std::vector<DeliveryClaim> deliveries;
  std::vector<StateClaim> states;
  std::vector<FreshClaim> fresh_answers;
  std::vector<ChangeClaim> changes;
  std::vector<SequenceMapping> mappings;
  // For each gap that claims to span a continuation: the position before the gap, with the epoch of its snapshot.
  std::vector<SequenceMapping> spanned_continuations;
  std::vector<IndexRange> feed_gaps;
  std::vector<ReaderEvent> events;
  std::vector<MemoryRecord> memory_samples;
  EventTime last_time;  // Of the last poll.
};

}  // namespace furlong::scenario
