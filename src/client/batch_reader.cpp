#include "client/batch_reader.hpp"

#include <algorithm>
#include <bit>
#include <functional>

#include "client/index_scan.hpp"
#include "core/spin.hpp"

namespace furlong {
namespace {

using detail::PendingUpdate;
using detail::PollBatch;

// Far enough for the slot that choose_slot_count tests.
constexpr std::uint64_t kSlotPrefetchDistance = PollBatch::kMaxUpdateCount + 16;
constexpr std::uint64_t kSlotCountFactor = 4;
// A reader takes this many single slots before it probes for a larger batch.
constexpr std::uint64_t kSingleReadCount = 4;
constexpr std::uint64_t kSymbolPrefetchDistance = 16;

// With a backlog, a batch's slots are prefetched three batches ahead, and its instruments one batch ahead.
constexpr std::uint64_t kBacklogStateDistance = PollBatch::kMaxUpdateCount;
constexpr std::uint64_t kBacklogSlotDistance = std::uint64_t{3} * PollBatch::kMaxUpdateCount;
constexpr std::uint64_t kMinBacklog = 1024;
constexpr std::uint64_t kReadsPerBacklogProbe = 8;

// A slot is copied straight into a PendingUpdate.
static_assert(offsetof(PendingUpdate, update) == offsetof(Record, update) &&
              offsetof(PendingUpdate, sequence) == offsetof(Record, sequence) &&
              offsetof(PendingUpdate, origin_time_ns) == offsetof(Record, origin_time_ns));

}  // namespace

void BatchReader::start(const SegmentView& view, const StreamState& state, std::int64_t max_age_ns) noexcept {
  view_ = view;
  state_ = state;
  last_slot_count_ = symbol_prefetch_position_ = state_prefetch_position_ = backlog_end_ = 0;
  is_scanning_ = false;
  max_age_ns_ = max_age_ns;
  update_deadline_offset();
}

void BatchReader::update_deadline_offset() noexcept {
  const bool can_be_fresh = state_.clock_bound.is_known() && (state_.flags & kInLossFlag) == 0;
  deadline_rule_.origin_mask = can_be_fresh ? ~std::uint64_t{0} : 0;
  const auto allowed_age_ns = static_cast<std::uint64_t>(get_allowed_age_ns(max_age_ns_));
  deadline_rule_.offset_ns = can_be_fresh ? static_cast<std::uint64_t>(state_.clock_bound.offset_ns) + allowed_age_ns
                                          : static_cast<std::uint64_t>(kNeverFreshNs);
}

std::optional<GapCause> BatchReader::read(PollBatch& batch, std::uint64_t max_count) noexcept {
  batch.next_update_index = 0;
  batch.deadline_rule = deadline_rule_;
  batch.prefetch_offset = 0;
  if (is_scanning_) return read_indexed(batch, max_count);
  last_slot_count_ = choose_slot_count();
  if (last_slot_count_ == PollBatch::kMaxUpdateCount && can_scan()) return read_indexed(batch, max_count);
  const LapView lap = view_.get_lap(state_.ring_position);
  const std::uint64_t count = std::min({last_slot_count_, max_count, lap.get_slot_count()});
  if (last_slot_count_ == PollBatch::kMaxUpdateCount && detect_backlog(lap)) return read_backlog(lap, count, batch);
  const std::uint64_t distance = last_slot_count_ > kSingleReadCount ? kSlotPrefetchDistance : kSingleReadCount;
  const auto get_index = [=](std::uint64_t index) {
    lap.prefetch_record(index + distance);
    return index;
  };
  const std::optional<GapCause> cause = read_slots<StatePrefetch::kWhileCopying>(lap, count, get_index, batch);
  const bool has_no_larger_batch = last_slot_count_ == 1 && full_read_count_ >= kSingleReadCount;
  full_read_count_ = may_have_backlog() && !has_no_larger_batch ? full_read_count_ + 1 : 0;
  if (may_have_backlog()) {
    // Near the writer, these lines were invalidated after their first prefetch.
    const std::uint64_t prefetch_count = (last_slot_count_ == 1 ? 2 : 4) * kSlotCountFactor;
    for (std::uint64_t index = 0; index < prefetch_count; ++index) lap.prefetch_record(count + index);
  }
  return cause;
}

// Near the writer each slot is a cache miss, for which the updates before it must not wait, so the reader takes one
// slot at a time. Further behind it takes more, which overlaps the misses on its own state.
std::uint64_t BatchReader::choose_slot_count() const noexcept {
  if (last_slot_count_ == 0 || full_read_count_ < kSingleReadCount) return 1;
  std::uint64_t count = std::min<std::uint64_t>(kSlotCountFactor * last_slot_count_, PollBatch::kMaxUpdateCount);
  while (count > 1 && !view_.is_reached(state_.ring_position + count - 1)) count /= kSlotCountFactor;
  return count;
}

std::optional<GapCause> BatchReader::read_indexed(PollBatch& batch, std::uint64_t max_count) noexcept {
  std::array<std::uint64_t, PollBatch::kMaxUpdateCount> indexes;
  const IndexScan scan = scan_index(view_, table_, state_.ring_position, std::span(indexes).first(max_count));
  is_scanning_ = !scan.is_at_end;
  // The index trails the ring by less than a line of keys.
  last_slot_count_ = is_scanning_ ? PollBatch::kMaxUpdateCount : kKeysPerIndexLine / kSlotCountFactor;
  full_read_count_ = kSingleReadCount;
  return read_slots<StatePrefetch::kWhileCopying>(
      view_.get_lap(state_.ring_position), scan.slot_count, [&](std::uint64_t index) { return indexes[index]; }, batch);
}

void BatchReader::expect_backlog() noexcept {
  is_scanning_ = can_scan();
  if (is_scanning_) prefetch_index(view_, state_.ring_position);
}

// True if the slots that read_backlog prefetches are written. Prefetching any other is wasted, since the writer
// invalidates it. The probed slot is a cache miss, so one probe covers many reads.
bool BatchReader::detect_backlog(const LapView& lap) noexcept {
  constexpr std::uint64_t kSlotCount = PollBatch::kMaxUpdateCount + kBacklogSlotDistance;
  const std::uint64_t begin = state_.ring_position;
  if (table_.is_filtered() || table_.get_identity_count() != table_.get_instruments().size()) return false;
  const bool is_probe_due = state_prefetch_position_ > begin || full_read_count_ % kReadsPerBacklogProbe == 0;
  if (backlog_end_ < begin + kSlotCount && is_probe_due && view_.is_reached(begin + kMinBacklog - 1)) {
    backlog_end_ = begin + kMinBacklog;
  }
  return backlog_end_ >= begin + kSlotCount && lap.get_slot_count() >= kSlotCount;
}

// Copying a batch takes less time than one cache miss, so the misses of its instruments start a batch earlier. Those of
// later slots start during the delivery, which has no others. Each id must be its own handle.
std::optional<GapCause> BatchReader::read_backlog(const LapView& lap, std::uint64_t count, PollBatch& batch) noexcept {
  const std::uint64_t begin = state_.ring_position;
  if (state_prefetch_position_ <= begin) {
    state_prefetch_position_ = begin;
    for (std::uint64_t index = kSlotPrefetchDistance; index < kBacklogSlotDistance; ++index) lap.prefetch_record(index);
  }
  const auto instruments = reinterpret_cast<std::uintptr_t>(table_.get_instruments().data());
  const LapView local_lap = lap;
  const std::uint64_t end_index = count + kBacklogStateDistance;
#pragma GCC unroll 4
  for (std::uint64_t index = state_prefetch_position_ - begin; index < end_index; ++index) {
    const auto [instrument_id, kind] = local_lap.peek_header(index);
    detail::prefetch_fields(instruments + instrument_id * sizeof(detail::SubscribedInstrument), kind,
                            prefetch_for_write);
  }
  state_prefetch_position_ = std::max(state_prefetch_position_, begin + end_index);
  batch.prefetch_offset =
      lap.get_address(kBacklogSlotDistance) - reinterpret_cast<std::uintptr_t>(batch.updates.data());
  return read_slots<StatePrefetch::kDone>(lap, count, std::identity{}, batch);
}

// The result of copy_slots.
struct BatchReader::Run {
  std::uint64_t step_count = 0;
  std::uint32_t update_count = 0;
  SlotStatus next_status = SlotStatus::kValid;  // Of the slot that ended the run early.
  std::uint64_t definition_bits = 0;            // Bit i is set if update i is a definition.
  // Of the last slot that had no subscribed instrument.
  std::uint64_t skipped_sequence = 0;
  std::int64_t skipped_origin_time_ns = 0;
};

// Copies slots to batch.updates, and changes no state. It stops at a slot that is not valid, and at a record that is
// neither plain nor, with accepts_definitions, a definition of a bound id. Such a record is left after the updates.
template <std::size_t Width, BatchReader::StatePrefetch Prefetch, typename GetIndex>
BatchReader::Run BatchReader::copy_slots(LapView lap, std::uint64_t count, GetIndex get_index, bool accepts_definitions,
                                         PollBatch& batch) const noexcept {
  // Local copies stay in registers across the stores of the records.
  const detail::SubscribedInstrument* const instruments = table_.get_instruments().data();
  const std::uint32_t identity_count = table_.get_identity_count();
  PendingUpdate* pending = batch.updates.data();
  Run run;
  for (; run.step_count != count; ++run.step_count) {
    const SlotStatus status = lap.poll_record<Width>(get_index(run.step_count), *pending);
    if (status != SlotStatus::kValid) [[unlikely]] {
      run.next_status = status;
      break;
    }
    std::uint32_t handle = pending->update.instrument_id;
    if (handle >= identity_count) [[unlikely]] {
      if (handle >= view_.get_geometry().max_instruments) {
        run.next_status = SlotStatus::kOverwritten;
        break;
      }
      handle = table_.get_handle(handle);
    }
    const UpdateKind kind = pending->update.kind;
    if (!is_plain(kind)) [[unlikely]] {
      if (kind != UpdateKind::kDefinition || handle == InstrumentTable::kNone || !accepts_definitions) break;
      run.definition_bits |= std::uint64_t{1} << (pending - batch.updates.data());
    }
    if (handle == InstrumentTable::kNone) [[unlikely]] {
      run.skipped_sequence = pending->sequence;
      run.skipped_origin_time_ns = pending->origin_time_ns;
      continue;
    }
    if (Prefetch == StatePrefetch::kWhileCopying)
      detail::prefetch_fields(instruments[handle].state, kind, prefetch_for_write);
    pending->instrument = {handle};
    ++pending;
  }
  run.update_count = static_cast<std::uint32_t>(pending - batch.updates.data());
  return run;
}

// True if each definition of `run` repeats the symbol that its id is bound to, as those of a refresh cycle do. The
// comparisons come after the run so that their cache misses overlap.
bool BatchReader::has_same_symbols(const Run& run, const PollBatch& batch) const noexcept {
  for (std::uint64_t bits = run.definition_bits; bits != 0; bits &= bits - 1) {
    const PendingUpdate& pending = batch.updates[std::countr_zero(bits)];
    if (table_.get_instruments()[pending.instrument.index].symbol != pending.update.symbol) return false;
  }
  return true;
}

// Stops early at a slot that is not written yet, and after a record that changes more than its instrument's state.
template <BatchReader::StatePrefetch Prefetch, typename GetIndex>
std::optional<GapCause> BatchReader::read_slots(const LapView& lap, std::uint64_t count, GetIndex get_index,
                                                PollBatch& batch) noexcept {
  // A short run gains nothing from wide vectors or from definitions in its middle.
  const auto copy_with_definitions = [&](auto width) {
    return copy_slots<width, Prefetch>(lap, count, get_index, true, batch);
  };
  Run run = count > kSlotCountFactor ? call_with_widest_vectors(copy_with_definitions) : Run{};
  if (count <= kSlotCountFactor || !has_same_symbols(run, batch)) {
    run = copy_slots<kPortableWidth, Prefetch>(lap, count, get_index, false, batch);
  }
  batch.update_count = run.update_count;
  const std::uint64_t begin = state_.ring_position;
  if (run.step_count != 0) {
    const std::uint64_t last_position = begin + get_index(run.step_count - 1);
    const PendingUpdate* const last = run.update_count != 0 ? &batch.updates[run.update_count - 1] : nullptr;
    if (last != nullptr && last->sequence > run.skipped_sequence) {
      state_.skip_plain(last_position, last->sequence, last->origin_time_ns);
    } else {
      state_.skip_plain(last_position, run.skipped_sequence, run.skipped_origin_time_ns);
    }
  }
  if (run.step_count == count) return std::nullopt;
  if (run.next_status == SlotStatus::kValid) {
    state_.ring_position = begin + get_index(run.step_count);
    const PendingUpdate& special = batch.updates[run.update_count];
    return consume_special({special.update, special.sequence, special.origin_time_ns}, batch);
  }
  last_slot_count_ = 0;
  return run.next_status == SlotStatus::kOverwritten ? std::optional(GapCause::kLapped) : std::nullopt;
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

std::optional<GapCause> BatchReader::consume_special(const Record& record, PollBatch& batch) noexcept {
  const UpdateKind kind = record.update.kind;
  state_.next_sequence = record.sequence;  // Accounts for skipped slots, also if this record is not consumed.
  if (kind == kInterruptRecord) return GapCause::kHostRecovery;
  if (kind == UpdateKind::kDefinition && last_slot_count_ >= kSymbolPrefetchDistance && !table_.is_filtered() &&
      table_.get_handle(record.update.instrument_id) == InstrumentTable::kNone) {
    prefetch_later_symbols();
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
    batch.updates[batch.update_count++] = {record.update, record.sequence, record.origin_time_ns, {handle}};
  }
  update_deadline_offset();
  return std::nullopt;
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
