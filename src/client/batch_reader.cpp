#include "client/batch_reader.hpp"

#include <algorithm>

#include "client/key_filter.hpp"
#include "core/spin.hpp"

namespace furlong {
namespace {

using detail::PendingUpdate;
using detail::PollBatch;

// Bounds the time of one poll for a subscriber that skips most slots.
constexpr std::uint64_t kMaxKeysPerBatch = 8192;
constexpr std::uint64_t kKeyPrefetchDistance = 32 * kKeysPerIndexLine;
// Far enough for the slot that choose_slot_count tests.
constexpr std::uint64_t kSlotPrefetchDistance = PollBatch::kMaxUpdateCount + 16;
constexpr std::uint64_t kSlotCountFactor = 4;

// A slot is copied straight into a PendingUpdate, with the origin time in the position of the deadline.
static_assert(offsetof(PendingUpdate, update) == offsetof(Record, update) &&
              offsetof(PendingUpdate, sequence) == offsetof(Record, sequence) &&
              offsetof(PendingUpdate, fresh_until_ns) == offsetof(Record, origin_time_ns));

}  // namespace

void BatchReader::start(const SegmentView& view, const StreamState& state, std::int64_t max_age_ns) noexcept {
  view_ = view;
  state_ = state;
  last_slot_count_ = 0;
  max_age_ns_ = max_age_ns;
  update_deadline_offset();
}

void BatchReader::update_deadline_offset() noexcept {
  can_be_fresh_ = state_.clock_bound.is_known() && (state_.flags & kInLossFlag) == 0;
  // The clocks also drift during max_age itself, by less than one part in 1024.
  deadline_offset_ns_ = static_cast<std::uint64_t>(state_.clock_bound.offset_ns) +
                        static_cast<std::uint64_t>(max_age_ns_ - max_age_ns_ / 1024);
}

std::optional<GapCause> BatchReader::read(PollBatch& batch, std::uint64_t max_count) noexcept {
  batch.next_update_index = 0;
  const std::uint64_t begin = state_.ring_position;
  last_slot_count_ = choose_slot_count();
  if (last_slot_count_ == PollBatch::kMaxUpdateCount && table_.is_filtered()) return read_indexed(batch, max_count);
  const auto get_position = [&](std::uint64_t index) {
    view_.prefetch_record_once(begin + index + kSlotPrefetchDistance);
    return begin + index;
  };
  const std::optional<GapCause> cause = read_slots(std::min(last_slot_count_, max_count), get_position, batch);
  if (may_have_backlog()) {
    // Near the writer, these lines were invalidated after their first prefetch.
    for (std::uint64_t index = 0; index < kSlotCountFactor; ++index)
      view_.prefetch_record(state_.ring_position + index);
  }
  return cause;
}

// Near the writer each slot is a cache miss, for which the updates before it must not wait, so the reader takes one
// slot at a time. Further behind it takes more, which overlaps the misses on its own state.
std::uint64_t BatchReader::choose_slot_count() const noexcept {
  if (last_slot_count_ == 0) return 1;
  std::uint64_t count = std::min<std::uint64_t>(kSlotCountFactor * last_slot_count_, PollBatch::kMaxUpdateCount);
  while (count > 1 && !view_.is_reached(state_.ring_position + count - 1)) count /= kSlotCountFactor;
  return count;
}

std::optional<GapCause> BatchReader::read_indexed(PollBatch& batch, std::uint64_t max_count) noexcept {
  std::array<std::uint64_t, PollBatch::kMaxUpdateCount> positions;
  std::uint64_t count = 0;
  const std::uint64_t last_position = scan_index([&](std::uint64_t position) {
    if (count + 1 == max_count) return false;
    view_.prefetch_record(position);
    positions[count++] = position;
    return true;
  });
  // The last slot is always read: it validates the skipped keys, and has the newest origin time.
  if (count == 0 || positions[count - 1] != last_position) positions[count++] = last_position;
  return read_slots(
      count, [&](std::uint64_t index) { return positions[index]; }, batch);
}

// Passes the position of each subscribed update to `on_match`, and returns the position at which the scan stopped:
// where on_match returned false, where the index ends, or at a record that can change the subscription.
template <typename OnMatch>
std::uint64_t BatchReader::scan_index(OnMatch on_match) const noexcept {
  const std::uint32_t max_key = view_.get_geometry().max_instruments + 1;
  const KeyFilter filter(table_.get_needed_keys().data(), max_key);
  const std::uint64_t begin = state_.ring_position;
  std::uint64_t line = begin - begin % kKeysPerIndexLine;
  for (; line < begin + kMaxKeysPerBatch; line += kKeysPerIndexLine) {
    view_.prefetch_index_line(line + kKeyPrefetchDistance);
    const auto keys = view_.load_index_line(line);
    std::uint64_t matches = filter.match_keys(keys);
    if (line < begin) matches &= ~std::uint64_t{0} << (begin - line);
    for (; matches != 0; matches &= matches - 1) {
      const int index = std::countr_zero(matches);
      const std::uint64_t position = line + index;
      if (keys[index] >= max_key) return std::max(position, begin + 1) - 1;
      if (keys[index] == 0 || !on_match(position)) return position;
    }
  }
  return line - 1;
}

// Stops early at a slot that is not written yet, and after a record that is not plain.
template <typename GetPosition>
std::optional<GapCause> BatchReader::read_slots(std::uint64_t count, GetPosition get_position,
                                                PollBatch& batch) noexcept {
  const SegmentView view = view_;  // Local copies stay in registers across the stores of the records.
  const std::uint32_t* const handles = table_.get_handles().data();
  const detail::SubscribedInstrument* const instruments = table_.get_instruments().data();
  const std::uint32_t identity_count = table_.get_identity_count();
  PendingUpdate* pending = batch.updates.data();
  std::optional<GapCause> cause;
  std::uint64_t index = 0;
  for (; index < count; ++index) {
    const std::uint64_t position = get_position(index);
    const SlotStatus status = view.poll_record(position, *pending);
    if (status == SlotStatus::kPending) break;
    if (status == SlotStatus::kOverwritten || pending->update.instrument_id >= view.get_geometry().max_instruments)
        [[unlikely]] {
      cause = GapCause::kLapped;
      break;
    }
    const std::int64_t origin_time_ns = pending->fresh_until_ns;
    if (!is_plain(pending->update.kind)) [[unlikely]] {
      state_.ring_position = position;
      batch.update_count = static_cast<std::uint32_t>(pending - batch.updates.data());
      return consume_special({pending->update, pending->sequence, origin_time_ns}, batch);
    }
    state_.skip_plain(position, pending->sequence, origin_time_ns);
    const std::uint32_t instrument_id = pending->update.instrument_id;
    const std::uint32_t handle = instrument_id < identity_count ? instrument_id : handles[instrument_id];
    if (handle == InstrumentTable::kNone) continue;
    detail::prefetch_fields(instruments[handle].state, pending->update.kind, prefetch_for_write);
    pending->fresh_until_ns = get_deadline(origin_time_ns);
    pending->instrument = {handle};
    ++pending;
  }
  batch.update_count = static_cast<std::uint32_t>(pending - batch.updates.data());
  if (index != count) last_slot_count_ = 0;
  return cause;
}

std::optional<GapCause> BatchReader::consume_special(const Record& record, PollBatch& batch) noexcept {
  const UpdateKind kind = record.update.kind;
  state_.next_sequence = record.sequence;  // Accounts for skipped slots, also if this record is not consumed.
  if (kind == kInterruptRecord) return GapCause::kHostRecovery;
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
