#include "client/change_queue.hpp"

#include <utility>

namespace furlong {
namespace {

// A fresh change must not carry a value that is only the last known one.
void clear_invalid_fields(InstrumentState& state) noexcept {
  static constexpr InstrumentState kEmpty;
  if (!state.has_valid(kStatusValid)) state.status = kEmpty.status;
  if (!state.has_valid(kVolumeValid)) state.volume = kEmpty.volume;
  if (!state.has_valid(kUserValuesValid)) state.user_kinds = kEmpty.user_kinds;
  if (!state.has_valid(kQuoteValid)) {
    state.quote = kEmpty.quote;
    state.quote_time_ns = kEmpty.quote_time_ns;
  }
  if (!state.has_valid(kTradeValid)) {
    state.last_trade = kEmpty.last_trade;
    state.trade_time_ns = kEmpty.trade_time_ns;
  }
}

}  // namespace

void ChangeQueue::grow(std::size_t instrument_count) {
  entries_.resize(instrument_count);
  deferred_handles_.reserve(entries_.capacity());
}

inline ChangeQueue::Entry& ChangeQueue::enqueue(std::uint32_t handle) noexcept {
  Entry& entry = entries_[handle];
  if (entry.kind_bits != 0) return entry;
  ++size_;
  if (entry.next_handle == kUnlinked) {
    entry.next_handle = kListEnd;
    (first_handle_ == kListEnd ? first_handle_ : entries_[last_handle_].next_handle) = handle;
    last_handle_ = handle;
  }
  return entry;
}

void ChangeQueue::add_updates(std::span<const detail::PendingUpdate> updates) noexcept {
  // The branches below are unpredictable, so the cache misses would not overlap by themselves.
  for (const detail::PendingUpdate& pending : updates) __builtin_prefetch(&entries_[pending.instrument.index]);
  for (const detail::PendingUpdate& pending : updates) {
    Entry& entry = enqueue(pending.instrument.index);
    if (entry.update_count++ == 0) entry.first_sequence = pending.sequence;
    entry.kind_bits |= Change::get_kind_bit(pending.update.kind);
  }
}

void ChangeQueue::add_snapshot(std::span<const InstrumentHandle> instruments) noexcept {
  for (const InstrumentHandle instrument : instruments) enqueue(instrument.index).reset_change(kSnapshotKinds);
}

void ChangeQueue::merge_queued_into_snapshot() noexcept {
  for (std::uint32_t handle = first_handle_; handle != kListEnd; handle = entries_[handle].next_handle) {
    Entry& entry = entries_[handle];
    if (entry.kind_bits != 0) entry.reset_change(kSnapshotKinds);
  }
}

void ChangeQueue::add_request(std::uint32_t handle) noexcept { enqueue(handle).kind_bits |= kRequestKinds; }

void ChangeQueue::defer_request(std::uint32_t handle) noexcept {
  entries_[handle].is_deferred = true;
  if (!std::exchange(entries_[handle].is_in_deferred_handles, true)) deferred_handles_.push_back(handle);
  deferral_round_ = round_;
}

void ChangeQueue::remove(std::uint32_t handle) noexcept {
  if (handle >= entries_.size()) return;
  Entry& entry = entries_[handle];
  if (entry.kind_bits != 0) --size_;
  entry.reset_change(0);
  entry.is_deferred = entry.was_invalid = false;
}

void ChangeQueue::begin_delivery(const detail::PollBatch& batch) noexcept {
  if (std::exchange(round_fresh_until_ns_, batch.fresh_until_ns) != batch.fresh_until_ns) ++round_;
  if (std::exchange(round_open_event_sequence_, batch.open_event_sequence) != batch.open_event_sequence) ++round_;
  if (batch.status != Status::kLive || round_ == deferral_round_) return;
  std::size_t kept_count = 0;
  for (const std::uint32_t handle : deferred_handles_) {
    if (batch.has_open_event() && batch.is_in_open_event(batch.instruments[handle].state.sequence)) {
      deferred_handles_[kept_count++] = handle;
      continue;
    }
    entries_[handle].is_in_deferred_handles = false;
    if (std::exchange(entries_[handle].is_deferred, false)) add_request(handle);
  }
  deferred_handles_.resize(kept_count);
  deferral_round_ = round_;
}

void ChangeQueue::pop(detail::PollBatch& batch) noexcept {
  std::uint32_t handle = 0;
  Entry entry;
  while (entry.kind_bits == 0) {
    handle = first_handle_;
    entry = entries_[handle];
    entries_[handle].reset_change(0);
    first_handle_ = std::exchange(entries_[handle].next_handle, kUnlinked);
  }
  if (std::exchange(entries_[handle].is_deferred, false)) entry.kind_bits |= kRequestKinds;
  entries_[handle].reported_round = round_;
  --size_;
  if (first_handle_ != kListEnd) {
    __builtin_prefetch(&entries_[first_handle_]);
    __builtin_prefetch(&batch.instruments[first_handle_].state);
    __builtin_prefetch(&batch.instruments[first_handle_].symbol);
  }
  InstrumentState& state = batch.changed_state;
  state = batch.instruments[handle].state;
  state.valid_fields = detail::get_valid_fields(state, batch.feed_gap);
  clear_invalid_fields(state);
  const bool is_valid = state.has_valid(detail::kRequiredFields);
  if (std::exchange(entries_[handle].was_invalid, !is_valid)) entry.kind_bits |= kRequestKinds;
  const std::int64_t fresh_until_ns =
      is_valid && !batch.is_in_open_event(state.sequence) ? batch.fresh_until_ns : kNeverFreshNs;
  batch.change = {{batch.epoch, state.sequence, {handle}, fresh_until_ns, batch.clock},
                  entry.first_sequence,
                  entry.update_count,
                  entry.kind_bits,
                  entry.kind_bits == kSnapshotKinds};
}

}  // namespace furlong
