#include "client/batch_reader.hpp"

#include <algorithm>

#include "client/index_scan.hpp"
#include "core/spin.hpp"

namespace furlong {
namespace {

using detail::PendingUpdate;
using detail::PollBatch;

// Far enough for the slot that choose_slot_count tests.
constexpr std::uint64_t kSlotPrefetchDistance = PollBatch::kMaxUpdateCount + 16;
constexpr std::uint64_t kSlotCountFactor = 4;
constexpr std::uint64_t kSymbolPrefetchDistance = 16;

// A slot is copied straight into a PendingUpdate, with the origin time in the position of the deadline.
static_assert(offsetof(PendingUpdate, update) == offsetof(Record, update) &&
              offsetof(PendingUpdate, sequence) == offsetof(Record, sequence) &&
              offsetof(PendingUpdate, fresh_until_ns) == offsetof(Record, origin_time_ns));

}  // namespace

void BatchReader::start(const SegmentView& view, const StreamState& state, std::int64_t max_age_ns) noexcept {
  view_ = view;
  state_ = state;
  last_slot_count_ = symbol_prefetch_position_ = 0;
  is_scanning_ = false;
  max_age_ns_ = max_age_ns;
  update_deadline_offset();
}

void BatchReader::update_deadline_offset() noexcept {
  const bool can_be_fresh = state_.clock_bound.is_known() && (state_.flags & kInLossFlag) == 0;
  origin_mask_ = can_be_fresh ? ~std::uint64_t{0} : 0;
  const auto allowed_age_ns = static_cast<std::uint64_t>(get_allowed_age_ns(max_age_ns_));
  deadline_offset_ns_ = can_be_fresh ? static_cast<std::uint64_t>(state_.clock_bound.offset_ns) + allowed_age_ns
                                     : static_cast<std::uint64_t>(kNeverFreshNs);
}

std::optional<GapCause> BatchReader::read(PollBatch& batch, std::uint64_t max_count) noexcept {
  batch.next_update_index = 0;
  if (is_scanning_) return read_indexed(batch, max_count);
  last_slot_count_ = choose_slot_count();
  if (last_slot_count_ == PollBatch::kMaxUpdateCount && can_scan()) return read_indexed(batch, max_count);
  const LapView lap = view_.get_lap(state_.ring_position);
  const std::uint64_t count = std::min({last_slot_count_, max_count, lap.get_slot_count()});
  const std::uint64_t distance = last_slot_count_ > kSlotCountFactor ? kSlotPrefetchDistance : kSlotCountFactor;
  const auto get_index = [=](std::uint64_t index) {
    lap.prefetch_record(index + distance);
    return index;
  };
  const std::optional<GapCause> cause = read_slots(lap, count, get_index, batch);
  const bool has_no_larger_batch = last_slot_count_ == 1 && full_read_count_ >= kSlotCountFactor;
  full_read_count_ = may_have_backlog() && !has_no_larger_batch ? full_read_count_ + 1 : 0;
  if (may_have_backlog()) {
    // Near the writer, these lines were invalidated after their first prefetch.
    for (std::uint64_t index = 0; index < kSlotCountFactor; ++index) lap.prefetch_record(count + index);
  }
  return cause;
}

// Near the writer each slot is a cache miss, for which the updates before it must not wait, so the reader takes one
// slot at a time. Further behind it takes more, which overlaps the misses on its own state.
std::uint64_t BatchReader::choose_slot_count() const noexcept {
  if (last_slot_count_ == 0 || full_read_count_ < kSlotCountFactor) return 1;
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
  full_read_count_ = kSlotCountFactor;
  return read_slots(
      view_.get_lap(state_.ring_position), scan.slot_count, [&](std::uint64_t index) { return indexes[index]; }, batch);
}

void BatchReader::expect_backlog() noexcept {
  is_scanning_ = can_scan();
  if (is_scanning_) prefetch_index(view_, state_.ring_position);
}

// Stops early at a slot that is not written yet, and after a record that is not plain.
template <typename GetIndex>
std::optional<GapCause> BatchReader::read_slots(LapView lap, std::uint64_t count, GetIndex get_index,
                                                PollBatch& batch) noexcept {
  // Local copies stay in registers across the stores of the records.
  const detail::SubscribedInstrument* const instruments = table_.get_instruments().data();
  const std::uint32_t identity_count = table_.get_identity_count();
  const std::uint64_t begin = state_.ring_position;
  PendingUpdate* pending = batch.updates.data();
  SlotStatus status = SlotStatus::kValid;
  std::uint64_t step = 0;
  for (; step < count; ++step) {
    const std::uint64_t index = get_index(step);
    status = lap.poll_record(index, *pending);
    if (status != SlotStatus::kValid) [[unlikely]]
      break;
    std::uint32_t handle = pending->update.instrument_id;
    if (handle >= identity_count) {
      if (handle >= view_.get_geometry().max_instruments) [[unlikely]] {
        status = SlotStatus::kOverwritten;
        break;
      }
      handle = table_.get_handle(handle);
    }
    const UpdateKind kind = pending->update.kind;
    const std::int64_t origin_time_ns = pending->fresh_until_ns;
    if (!is_plain(kind)) [[unlikely]] {
      state_.ring_position = begin + index;
      batch.update_count = static_cast<std::uint32_t>(pending - batch.updates.data());
      return consume_special({pending->update, pending->sequence, origin_time_ns}, batch);
    }
    state_.skip_plain(begin + index, pending->sequence, origin_time_ns);
    if (handle == InstrumentTable::kNone) continue;
    detail::prefetch_fields(instruments[handle].state, kind, prefetch_for_write);
    pending->fresh_until_ns = get_deadline(origin_time_ns);
    pending->instrument = {handle};
    ++pending;
  }
  batch.update_count = static_cast<std::uint32_t>(pending - batch.updates.data());
  if (step != count) last_slot_count_ = 0;
  return status == SlotStatus::kOverwritten ? std::optional(GapCause::kLapped) : std::nullopt;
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
  if (kind == UpdateKind::kDefinition && handle != InstrumentTable::kNone) {
    batch.updates[batch.update_count++] = {
        record.update, record.sequence, get_deadline(record.origin_time_ns), {handle}};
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
