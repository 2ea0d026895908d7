#include "protocol/recovery/epoch_history.hpp"

#include <algorithm>

namespace furlong {

void EpochHistory::add_continuation(const Continuation& continuation) noexcept {
  if (continuation.previous_epoch == Epoch{}) return;
  std::uint64_t& end_sequence = end_sequences_[continuation.previous_epoch];
  end_sequence = std::max(end_sequence, continuation.first_sequence);  // Two publishers can have continued it.
}

void EpochHistory::add_record(const Record& record) noexcept {
  const auto [counter, incarnation, first_sequence] = record.update.payload_words;
  if (record.update.kind == kContinuationRecord) add_continuation({{counter, incarnation}, first_sequence});
}

void EpochHistory::scan_ring(const SegmentView& view, const StreamState& head, std::uint64_t first_position) noexcept {
  if (scan_end_ != head.epoch_ring_position) {
    scan_begin_ = scan_end_ = head.epoch_ring_position;
    for (const Continuation& continuation : head.epoch_start.continuations) add_continuation(continuation);
  }
  first_position =
      std::max(first_position, head.ring_position - std::min(head.ring_position, view.get_geometry().ring_slots));
  Record record;
  for (std::uint64_t position = first_position; position < scan_begin_; ++position) {
    if (view.read_record(position, record)) add_record(record);
  }
  scan_begin_ = std::min(scan_begin_, first_position);
}

void EpochHistory::remove_old_epochs(const StreamState& head, std::uint64_t max_update_count) noexcept {
  // The difference wraps for an epoch of an earlier numbering.
  while (!end_sequences_.empty() && head.next_sequence - end_sequences_.begin()->second >= max_update_count)
    end_sequences_.erase(end_sequences_.begin());
}

EpochHistory::Run EpochHistory::find_run(const StreamState& head, std::uint64_t sequence) const noexcept {
  if (scan_end_ != head.epoch_ring_position) return {};
  Run run;
  Epoch listed_epoch;
  for (const auto& [previous_epoch, first_sequence] : head.epoch_start.continuations) {
    if (sequence >= first_sequence) break;
    listed_epoch = previous_epoch;
    run.end_sequence = std::min(run.end_sequence, first_sequence);
  }
  for (const auto& [epoch, end_sequence] : end_sequences_) {
    if (epoch >= listed_epoch) break;
    if (epoch.incarnation == listed_epoch.incarnation && sequence < end_sequence)
      return {std::min(run.end_sequence, end_sequence), epoch};
  }
  return run;
}

}  // namespace furlong
