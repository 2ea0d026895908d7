#include "client/batch_reader.hpp"

#include <algorithm>
#include <functional>

#include "client/event_scan.hpp"
#include "client/index_scan.hpp"
#include "core/spin.hpp"

namespace furlong {
namespace {

using detail::PendingUpdate;
using detail::PollBatch;

constexpr std::uint64_t kSymbolPrefetchDistance = 16;
constexpr std::uint64_t kMinConsecutiveCount = 8;

// Unsigned, because the segment's content is not trusted to stay clear of overflow.
std::uint64_t subtract_times(std::int64_t later_ns, std::int64_t earlier_ns) noexcept {
  return static_cast<std::uint64_t>(later_ns) - static_cast<std::uint64_t>(earlier_ns);
}

// 0 if it is unknown. Each epoch has its own clock, which only the clock bounds relate to another's.
std::int64_t get_origin_interval_ns(const StreamState& earlier, const StreamState& later) noexcept {
  if (earlier.origin_time_ns == kNoTimeNs || later.origin_time_ns == kNoTimeNs) return 0;
  const std::uint64_t interval_ns = subtract_times(later.origin_time_ns, earlier.origin_time_ns);
  if (earlier.epoch == later.epoch) return static_cast<std::int64_t>(interval_ns);
  if (!earlier.clock_bound.is_known() || !later.clock_bound.is_known()) return 0;
  return static_cast<std::int64_t>(interval_ns +
                                   subtract_times(later.clock_bound.offset_ns, earlier.clock_bound.offset_ns));
}

}  // namespace

void BatchReader::start(const SegmentView& view, const StreamState& state, std::int64_t max_age_ns) noexcept {
  view_ = view;
  state_ = state;
  planner_ = {};
  symbol_prefetch_position_ = held_end_position_ = 0;
  is_scanning_ = false;
  max_age_ns_ = max_age_ns;
  update_deadline_offset();
}

void BatchReader::update_deadline_offset() noexcept {
  const bool can_be_fresh = state_.clock_bound.is_known();
  deadline_rule_.origin_mask = can_be_fresh ? ~std::uint64_t{0} : 0;
  const auto allowed_age_ns = static_cast<std::uint64_t>(get_allowed_age_ns(max_age_ns_));
  deadline_rule_.offset_ns = can_be_fresh ? static_cast<std::uint64_t>(state_.clock_bound.offset_ns) + allowed_age_ns
                                          : static_cast<std::uint64_t>(kNeverFreshNs);
}

std::optional<GapCause> BatchReader::read(PollBatch& batch, std::uint64_t max_count) noexcept {
  batch.deadline_rule = deadline_rule_;
  if (is_holding_event() && !has_new_records()) [[unlikely]] {
    planner_.record_ring_end();
    return std::nullopt;
  }
  read_start_ = {state_.ring_position, state_.next_sequence, state_.origin_time_ns, batch.update_count};
  if (batch.has_open_event()) [[unlikely]]
    return read_open_event(batch);
  const std::optional<GapCause> gap_cause = read_planned(batch, max_count);
  const std::span updates = std::span(batch.updates).first(batch.update_count).subspan(read_start_.update_index);
  if (updates.empty()) return gap_cause;
  if (updates.back().sequence - updates.front().sequence >= updates.size()) mark_event_ends(updates);
  // The only gap that can follow an unfinished event is an overwritten slot, which the next read finds again.
  return detail::ends_event(updates.back()) ? gap_cause : finish_event(batch);
}

// Marks the updates, except the last, whose event ends in the slots that were skipped after them.
void BatchReader::mark_event_ends(std::span<PendingUpdate> updates) const noexcept {
  for (std::size_t index = 1; index < updates.size(); ++index) {
    PendingUpdate& update = updates[index - 1];
    if (detail::ends_event(update)) continue;
    const EventScan scan = scan_event(view_, get_ring_position(update) + 1, get_ring_position(updates[index]));
    update.is_event_end = scan.result == EventScan::Result::kEnded;
  }
}

// The last update that the current read appended does not end its event. This reads the rest of the event, holds it
// back, or opens it.
std::optional<GapCause> BatchReader::finish_event(PollBatch& batch) noexcept {
  std::uint32_t first_index = batch.update_count - 1;
  const EventScan scan = scan_event(view_, get_ring_position(batch.updates[first_index]) + 1,
                                    state_.ring_position + PollBatch::kMaxEventSize);
  while (first_index != read_start_.update_index && !detail::ends_event(batch.updates[first_index - 1])) --first_index;
  if (scan.result == EventScan::Result::kPending) {
    rewind_to(batch.updates[first_index]);
    batch.update_count = first_index;
    wait_for_position(scan.position);
    return std::nullopt;
  }
  const bool has_ended = scan.result == EventScan::Result::kEnded;
  const std::optional<GapCause> gap_cause = has_ended ? read_until(scan.position, batch) : std::nullopt;
  if (has_ended && !gap_cause) {
    batch.updates[batch.update_count - 1].is_event_end = true;
  } else {
    batch.open_event(batch.updates[first_index].sequence);
    planner_.record_single_read();
  }
  return gap_cause;
}

// The current read appended `update`. The state gets the origin time of the record before it, so that an update that is
// held back does not extend freshness.
void BatchReader::rewind_to(const PendingUpdate& update) noexcept {
  const std::uint64_t position = get_ring_position(update);
  Record previous;
  const bool has_previous =
      position != read_start_.ring_position && view_.poll_record(position - 1, previous) == SlotStatus::kValid;
  state_.ring_position = position;
  state_.next_sequence = update.sequence;
  state_.origin_time_ns = has_previous ? previous.origin_time_ns : read_start_.origin_time_ns;
}

void BatchReader::wait_for_position(std::uint64_t position) noexcept {
  held_end_position_ = position;
  planner_.record_ring_end();
}

std::optional<GapCause> BatchReader::read_open_event(PollBatch& batch) noexcept {
  const std::uint64_t begin = state_.ring_position;
  Record first;
  const bool is_control_first = view_.poll_record(begin, first) == SlotStatus::kValid && is_control(first.update.kind);
  const EventScan scan = scan_event(view_, begin, begin + (is_control_first ? 1 : PollBatch::kMaxEventSize));
  if (scan.result == EventScan::Result::kPending) {
    wait_for_position(scan.position);
    return std::nullopt;
  }
  planner_.record_single_read();
  const std::optional<GapCause> gap_cause = read_until(std::max(scan.position, begin + 1), batch);
  if (scan.result != EventScan::Result::kEnded || gap_cause) return gap_cause;
  if (batch.update_count == read_start_.update_index) {
    batch.is_event_end_due = true;
  } else {
    batch.updates[batch.update_count - 1].is_event_end = true;
    batch.make_visible(batch.update_count);
  }
  batch.open_event_sequence = PollBatch::kNoOpenEvent;
  return std::nullopt;
}

// The writer has reached every slot below end_position. Without a result, the reader has consumed them.
std::optional<GapCause> BatchReader::read_until(std::uint64_t end_position, PollBatch& batch) noexcept {
  while (state_.ring_position < end_position) {
    const std::uint64_t begin = state_.ring_position;
    const LapView lap = view_.get_lap(begin);
    const std::uint64_t count = std::min({end_position - begin, ReadPlanner::kMaxSlotCount, lap.get_slot_count()});
    const std::optional<GapCause> gap_cause = read_slots<false>(lap, count, std::identity(), batch);
    batch.deadline_rule = batch.deadline_rule.intersect(deadline_rule_);
    if (gap_cause) return gap_cause;
    if (state_.ring_position == begin) return GapCause::kLapped;
  }
  return std::nullopt;
}

void BatchReader::skip_record(const Record& record, PollBatch& batch) noexcept {
  state_.advance(record);
  if (detail::continues_event(record.update)) return batch.open_event(record.sequence);
  batch.is_event_end_due = batch.has_open_event();
  batch.open_event_sequence = PollBatch::kNoOpenEvent;
}

inline std::optional<GapCause> BatchReader::read_planned(PollBatch& batch, std::uint64_t max_count) noexcept {
  if (is_scanning_) return read_indexed(batch, max_count);
  const std::uint64_t previous_distance = planner_.get_prefetch_distance();
  const std::uint64_t slot_count = planner_.plan_read(view_, state_.ring_position, can_scan());
  const LapView lap = view_.get_lap(state_.ring_position);
  const std::uint64_t count = std::min({slot_count, max_count, lap.get_slot_count()});
  if (slot_count == ReadPlanner::kMaxSlotCount) {
    if (can_scan()) return read_indexed(batch, max_count);
    if (planner_.detect_backlog(view_, state_.ring_position))
      return read_consecutive(lap, count, ReadPlanner::kBacklogPrefetchDistance, batch);
  }
  const std::uint64_t distance = planner_.get_prefetch_distance();
  for (std::uint64_t index = previous_distance; index < distance; ++index) lap.prefetch_record(index);
  return read_consecutive(lap, count, distance, batch);
}

std::optional<GapCause> BatchReader::read_indexed(PollBatch& batch, std::uint64_t max_count) noexcept {
  std::array<std::uint64_t, PollBatch::kMaxUpdateCount> indexes;
  const IndexScan scan = scan_index(view_, table_, state_.ring_position, std::span(indexes).first(max_count));
  is_scanning_ = !scan.is_at_end;
  planner_.record_index_scan();
  return read_slots(
      view_.get_lap(state_.ring_position), scan.slot_count, [&](std::uint64_t index) { return indexes[index]; }, batch);
}

void BatchReader::expect_backlog() noexcept {
  is_scanning_ = can_scan();
  if (is_scanning_) prefetch_index(view_, state_.ring_position);
}

// Reads the leading slots that copy_consecutive_slots takes, and the rest one by one.
std::optional<GapCause> BatchReader::read_consecutive(const LapView& lap, std::uint64_t count,
                                                      std::uint64_t prefetch_distance, PollBatch& batch) noexcept {
  std::uint64_t step_count = 0;
  if (count >= kMinConsecutiveCount && !table_.is_filtered()) {
    PendingUpdate* const updates = &batch.updates[batch.update_count];
    const SlotRun run =
        batch.is_updates_only
            ? copy_consecutive_slots<StatePrefetch::kNone>(table_, lap, count, prefetch_distance, updates)
            : copy_consecutive_slots<StatePrefetch::kWhileCopying>(table_, lap, count, prefetch_distance, updates);
    step_count = run.step_count;
    batch.update_count += run.update_count;
    if (step_count != 0) {
      const PendingUpdate& last = updates[step_count - 1];
      state_.skip_plain(state_.ring_position + step_count - 1, last.sequence, last.origin_time_ns);
    }
    if (step_count == count) return std::nullopt;
  }
  const LapView rest = view_.get_lap(state_.ring_position);
  const auto get_index = [rest, prefetch_distance](std::uint64_t index) {
    rest.prefetch_record(index + prefetch_distance);
    return index;
  };
  return read_slots(rest, count - step_count, get_index, batch);
}

// Stops early at a slot that is not written yet, and after a record that changes more than its instrument's state and
// binding. Every third update of a session's opening is a new definition, so a batch must not end there.
// With CanRewind it stops before any such record that follows an unfinished event.
template <bool CanRewind, typename GetIndex>
std::optional<GapCause> BatchReader::read_slots(const LapView& lap, std::uint64_t count, GetIndex get_index,
                                                PollBatch& batch) noexcept {
  const std::uint64_t begin = state_.ring_position;
  for (std::uint64_t step = 0; step != count; ++step) {
    PendingUpdate* const updates = &batch.updates[batch.update_count];
    const auto get_run_index = [get_index, step](std::uint64_t index) { return get_index(step + index); };
    const SlotRun run = copy_slot_run(table_, lap, count - step, get_run_index, updates);
    batch.update_count += run.update_count;
    step += run.step_count;
    if (run.step_count != 0) {
      const std::uint64_t last_position = begin + get_index(step - 1);
      const PendingUpdate* const last = run.update_count != 0 ? &updates[run.update_count - 1] : nullptr;
      if (last != nullptr && last->sequence > run.skipped_sequence) {
        state_.skip_plain(last_position, last->sequence, last->origin_time_ns);
      } else {
        state_.skip_plain(last_position, run.skipped_sequence, run.skipped_origin_time_ns);
      }
    }
    if (step == count) break;
    if (run.next_status != SlotStatus::kValid) {
      planner_.record_ring_end();
      return run.next_status == SlotStatus::kOverwritten ? std::optional(GapCause::kLapped) : std::nullopt;
    }
    if (CanRewind && batch.update_count != read_start_.update_index &&
        !detail::ends_event(batch.updates[batch.update_count - 1])) {
      break;
    }
    state_.ring_position = begin + get_index(step);
    const Update& special = updates[run.update_count].update;
    const std::optional<GapCause> gap_cause = consume_special(batch);
    if (gap_cause || special.kind != UpdateKind::kDefinition) return gap_cause;
    // An index scan has omitted the later slots of an id that was unbound then.
    if (table_.is_filtered() && table_.get_handle(special.instrument_id) != InstrumentTable::kNone) break;
  }
  return std::nullopt;
}

// A session opens with a run of definitions, and the lookup of each new symbol is a cache miss.
void BatchReader::prefetch_later_symbols() noexcept {
  const std::uint64_t end = state_.ring_position + kSymbolPrefetchDistance;
  symbol_prefetch_position_ = std::max(symbol_prefetch_position_, state_.ring_position + 1);
  for (Record record; symbol_prefetch_position_ < end; ++symbol_prefetch_position_) {
    if (view_.poll_record(symbol_prefetch_position_, record) != SlotStatus::kValid) return;
    if (record.update.kind == UpdateKind::kDefinition) table_.prefetch_symbol(record.update.symbol);
  }
}

// Consumes the record that copy_slot_run has left after the updates of `batch`.
std::optional<GapCause> BatchReader::consume_special(PollBatch& batch) noexcept {
  PendingUpdate& record = batch.updates[batch.update_count];
  const UpdateKind kind = record.update.kind;
  state_.next_sequence = record.sequence;  // Accounts for skipped slots, also if this record is not consumed.
  if (kind == kInterruptRecord) return GapCause::kHostRecovery;
  const bool is_new_binding = kind == UpdateKind::kDefinition && !table_.is_filtered() &&
                              table_.get_handle(record.update.instrument_id) == InstrumentTable::kNone;
  if (is_new_binding) {
    if (planner_.get_slot_count() >= kSymbolPrefetchDistance) prefetch_later_symbols();
    if (state_.feed_gap.sequence != 0) batch.is_all_valid = false;  // Its status may have been missed.
  }
  if (kind == UpdateKind::kDefinition && !table_.accept_definition(record.update)) return GapCause::kSymbolChange;
  state_.advance(record);
  if (kind == UpdateKind::kFeedGap) {
    batch.gap = {GapCause::kFeedGap, state_.epoch, record.sequence, record.sequence, record.update.feed_gap};
    return GapCause::kFeedGap;
  }
  const std::uint32_t handle = table_.get_handle(record.update.instrument_id);
  if (has_instrument(record.update) && handle != InstrumentTable::kNone) {
    if (detail::may_invalidate_instrument(record.update)) batch.is_all_valid = false;
    // The binding outlasts a rewind, so the instrument must count as invalid until its definition is delivered.
    if (is_new_binding && !batch.is_all_valid)
      table_.get_invalid_handles().update(handle, table_.get_instruments()[handle].state, state_.feed_gap);
    detail::set_instrument(record, handle);
    ++batch.update_count;
  }
  update_deadline_offset();
  return std::nullopt;
}

BatchReader::Lag BatchReader::measure_lag() const noexcept {
  const std::optional<StreamState> head = view_.read_head();
  Record record;
  if (!head || head->ring_position <= state_.ring_position || !view_.read_record(state_.ring_position, record)) {
    return {};  // If a slot was overwritten, read() reports it.
  }
  StreamState next = state_;
  next.advance(record);
  return {head->ring_position - state_.ring_position, get_origin_interval_ns(next, *head)};
}

}  // namespace furlong
