#include "client/history_reader.hpp"

#include <utility>

namespace furlong {

using detail::PollStep;

HistoryReader::HistoryReader(const SubscriberOptions& options, const ReaderPosition& start_after,
                             InstrumentTable& table)
    : table_(table),
      replay_(options.recording ? options.recording->start_replay(options.stream, start_after) : nullptr),
      position_(start_after),
      stage_(start_after.epoch != Epoch{} ? Stage::kWaiting : Stage::kDone) {
  if (replay_) stage_ = Stage::kReplaying;
}

PollStep HistoryReader::replay_next(const SegmentView& view, detail::PollBatch& batch, std::int64_t now_ns) noexcept {
  using enum RecordingReplay::Result;
  RecordingReplay::Result result = replay_->read_next(table_, batch);
  // The program can have unsubscribed since the block was read.
  while (result == kUpdate && !table_.is_followed(batch.past_delivery.instrument.index))
    result = replay_->read_next(table_, batch);
  is_at_recording_end_ = result == kAtEnd;
  if (result == kUpdate) {
    batch.is_event_end_due = batch.past_delivery.is_event_end;
    return PollStep::kPastUpdate;
  }
  if (result != kAtEnd) return result == kGap ? PollStep::kGap : PollStep::kDone;
  const std::optional<StreamState> head = view.read_head();
  if (!head) return PollStep::kDone;
  position_ = replay_->get_position();
  view_ = view;
  end_ = *head;
  join_deadline_ns_ = join_deadline_ns_.value_or(now_ns + kJoinTimeoutNs);
  if (!find_start() || now_ns >= *join_deadline_ns_) {
    stage_ = Stage::kWaiting;
    replay_.reset();
  }
  return PollStep::kDone;
}

bool HistoryReader::is_ahead_of(const SegmentView& view, bool accepts_lower_epoch) const noexcept {
  if (stage_ != Stage::kWaiting) return false;
  const std::optional<StreamState> head = view.read_head();
  if (!head || (head->epoch < position_.epoch && !accepts_lower_epoch)) return true;
  return head->epoch == position_.epoch && head->next_sequence <= position_.sequence;
}

bool HistoryReader::start_reading(const SegmentView& view, const StreamState& state) noexcept {
  if (stage_ != Stage::kWaiting) return false;
  stage_ = Stage::kReading;
  view_ = view;
  end_ = state;
  ring_position_ = end_.ring_position;
  gap_cause_ = find_start();
  return true;
}

// Whether the epoch of end_ has the same updates as that of position_, up to it.
bool HistoryReader::is_position_continued() const noexcept {
  const Continuation& continuation = end_.epoch_start.continuations[0];
  if (position_.epoch == continuation.previous_epoch && position_.sequence < continuation.first_sequence) return true;
  // A host that was ahead of the new publisher has compared its later updates, and kept them in its ring.
  if (position_.epoch != end_.previous_epoch) return false;
  const std::optional<std::uint64_t> ring_position = view_.find_ring_position(end_, position_.sequence);
  return ring_position && *ring_position < end_.epoch_ring_position;
}

// Sets ring_position_, or returns why the ring does not continue position_.
std::optional<GapCause> HistoryReader::find_start() noexcept {
  if ((position_.epoch != end_.epoch && !is_position_continued()) || position_.sequence >= end_.next_sequence)
    return GapCause::kEpochChange;
  if (position_.sequence + 1 == end_.next_sequence) return std::nullopt;
  const std::optional<std::uint64_t> ring_position = view_.find_ring_position(end_, position_.sequence + 1);
  if (!ring_position) {
    const bool is_lapped = end_.ring_position - end_.install_ring_position > view_.get_geometry().ring_slots;
    return is_lapped ? GapCause::kLapped : GapCause::kHostRecovery;
  }
  // The snapshot's bindings would give an id's earlier updates to its later symbol.
  if (!view_.has_same_bindings_since(*ring_position)) return GapCause::kSymbolChange;
  ring_position_ = *ring_position;
  return std::nullopt;
}

PollStep HistoryReader::read_next(detail::PollBatch& batch) noexcept {
  if (const auto cause = std::exchange(gap_cause_, std::nullopt)) return report_rest(*cause, batch);
  for (Record record; ring_position_ != end_.ring_position;) {
    // The updates of one poll have one epoch.
    const bool starts_epoch = ring_position_ >= end_.epoch_ring_position && position_.epoch != end_.epoch;
    if (starts_epoch) position_.epoch = end_.epoch;
    if (starts_epoch || ++poll_record_count_ % kRecordsPerPoll == 0) return PollStep::kDone;
    view_.prefetch_record(ring_position_ + 32);
    if (!view_.read_record(ring_position_++, record)) return report_rest(GapCause::kLapped, batch);
    const Update& update = record.update;
    if (is_control(update.kind)) continue;
    position_.sequence = record.sequence;
    if (update.kind == UpdateKind::kFeedGap) {
      batch.gap = {GapCause::kFeedGap, position_.epoch, record.sequence, record.sequence, update.feed_gap};
      return PollStep::kGap;
    }
    const std::uint32_t handle = find_handle(update);
    if (handle == InstrumentTable::kNone) continue;
    batch.past_update = update;
    batch.past_delivery = {position_.epoch, record.sequence, {handle},
                           kNeverFreshNs,   batch.clock,     is_event_end(update)};
    batch.is_event_end_due = batch.past_delivery.is_event_end;
    return PollStep::kPastUpdate;
  }
  stage_ = Stage::kDone;
  return PollStep::kDone;
}

std::uint32_t HistoryReader::find_handle(const Update& update) const noexcept {
  const bool has_id = has_instrument(update) && update.instrument_id < table_.get_id_count();
  return has_id ? table_.get_handle(update.instrument_id) : InstrumentTable::kNone;
}

// Whether the event of `update`, which was just read, ends before the snapshot with no later subscribed update.
bool HistoryReader::is_event_end(const Update& update) const noexcept {
  Record record{update};
  for (std::uint64_t position = ring_position_;
       is_control(record.update.kind) || detail::continues_event(record.update); ++position) {
    if (position == end_.ring_position || !view_.read_record(position, record) ||
        record.update.kind == UpdateKind::kFeedGap || find_handle(record.update) != InstrumentTable::kNone) {
      return false;
    }
  }
  return true;
}

PollStep HistoryReader::report_rest(GapCause cause, detail::PollBatch& batch) noexcept {
  ring_position_ = end_.ring_position;
  if (cause != GapCause::kEpochChange && position_.sequence + 1 == end_.next_sequence) return PollStep::kDone;
  batch.gap = {cause, position_.epoch, position_.sequence + 1,
               cause == GapCause::kEpochChange ? kUnknownSequence : end_.next_sequence - 1};
  return PollStep::kGap;
}

}  // namespace furlong
