#include "client/batch_reader.hpp"

#include <algorithm>

namespace furlong {
namespace {

// Bounds the time of one poll for a subscriber that skips most slots.
constexpr std::uint64_t kMaxSlotsPerBatch = 8192;
// With a smaller backlog the writer is still filling the index's last cache line, and reading it would slow both sides.
constexpr std::uint64_t kMinBacklogForIndex = 48;
constexpr std::uint64_t kPrefetchDistance = 24;

}  // namespace

void BatchReader::start(const SegmentView& view, const StreamState& state, std::int64_t max_age_ns) noexcept {
  view_ = view;
  state_ = state;
  cursor_ = state.ring_position;
  max_age_ns_ = max_age_ns;
  update_deadline_offset();
}

void BatchReader::update_deadline_offset() noexcept {
  can_be_fresh_ = state_.clock_bound.is_known() && (state_.flags & kInLossFlag) == 0;
  // The clocks also drift during max_age itself, by less than one part in 1024.
  deadline_offset_ns_ = static_cast<std::uint64_t>(state_.clock_bound.offset_ns) +
                        static_cast<std::uint64_t>(max_age_ns_ - max_age_ns_ / 1024);
}

std::optional<GapCause> BatchReader::read(detail::PollBatch& batch) noexcept {
  batch.next_update_index = 0;
  batch.update_count = 0;
  if (!has_backlog()) {
    cursor_ = view_.load_cursor();
    if (!has_backlog()) return std::nullopt;
  }
  const std::uint64_t backlog = cursor_ - state_.ring_position;
  const std::uint64_t end = state_.ring_position + std::min(backlog, kMaxSlotsPerBatch);
  const bool uses_index = table_.is_filtered() && backlog >= kMinBacklogForIndex;
  if (!uses_index) {
    for (std::uint64_t offset = 0; offset < std::min(backlog, kPrefetchDistance); ++offset) {
      view_.prefetch_record(state_.ring_position + offset);
    }
  }

  Record record;
  while (state_.ring_position < end && batch.update_count < detail::PollBatch::kMaxUpdateCount) {
    std::uint64_t position = state_.ring_position;
    if (uses_index) {
      // The last slot is always read: it validates the skipped keys, and has the newest origin time.
      position = skip_unsubscribed(position, end - 1);
    } else if (position + kPrefetchDistance < cursor_) {
      view_.prefetch_record(position + kPrefetchDistance);
    }
    if (!view_.read_record(position, record) || record.update.instrument_id >= view_.get_geometry().max_instruments) {
      return GapCause::kLapped;
    }
    state_.ring_position = position;
    if (is_plain(record.update.kind)) [[likely]] {
      state_.advance(record);
      enqueue(record, batch);
    } else if (const std::optional<GapCause> cause = consume_special(record, batch)) {
      return cause;
    }
  }
  return std::nullopt;
}

std::uint64_t BatchReader::skip_unsubscribed(std::uint64_t position, std::uint64_t end) const noexcept {
  const std::uint32_t max_instruments = view_.get_geometry().max_instruments;
  for (; position < end; ++position) {
    // Key 0 and an overwritten key both fail the range check, and the slot then tells which it was.
    const std::uint32_t instrument_id = view_.load_index_key(position) - 1;
    if (instrument_id >= max_instruments || table_.get_handle(instrument_id) != InstrumentTable::kNone) break;
  }
  return position;
}

std::optional<GapCause> BatchReader::consume_special(const Record& record, detail::PollBatch& batch) noexcept {
  const UpdateKind kind = record.update.kind;
  state_.next_sequence = record.sequence;  // Accounts for skipped slots, also if this record is not consumed.
  if (kind == kInterruptRecord) return GapCause::kHostRecovery;
  if (kind == UpdateKind::kDefinition && !table_.accept_definition(record.update)) return GapCause::kSymbolChange;
  state_.advance(record);
  if (kind == UpdateKind::kFeedGap) {
    batch.gap = {GapCause::kFeedGap, state_.epoch, record.sequence, record.sequence, record.update.feed_gap};
    return GapCause::kFeedGap;
  }
  if (kind == UpdateKind::kDefinition) enqueue(record, batch);
  update_deadline_offset();
  return std::nullopt;
}

void BatchReader::enqueue(const Record& record, detail::PollBatch& batch) noexcept {
  const std::uint32_t handle = table_.get_handle(record.update.instrument_id);
  if (handle == InstrumentTable::kNone) return;
  __builtin_prefetch(&table_.get_instruments()[handle], 1);
  batch.updates[batch.update_count++] = {record.update, record.sequence, get_deadline(record.origin_time_ns), {handle}};
}

BatchReader::Lag BatchReader::measure_lag() const noexcept {
  const std::uint64_t cursor = view_.load_cursor();
  Record next;
  Record newest;
  if (cursor <= state_.ring_position || !view_.read_record(state_.ring_position, next) ||
      !view_.read_record(cursor - 1, newest)) {
    return {};  // If a slot was overwritten, read() reports it.
  }
  return {cursor - state_.ring_position, static_cast<std::int64_t>(static_cast<std::uint64_t>(newest.origin_time_ns) -
                                                                   static_cast<std::uint64_t>(next.origin_time_ns))};
}

}  // namespace furlong
