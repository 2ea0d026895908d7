#pragma once

#include <bit>
#include <cstdint>

#include "client/instrument_table.hpp"
#include "core/spin.hpp"
#include "segment/segment_view.hpp"

// The subscriber's inner loop: it validates slots and copies the subscribed ones to a batch, and changes nothing else.
namespace furlong {

// A slot is copied straight into a PendingUpdate.
static_assert(offsetof(detail::PendingUpdate, update) == offsetof(Record, update) &&
              offsetof(detail::PendingUpdate, sequence) == offsetof(Record, sequence) &&
              offsetof(detail::PendingUpdate, origin_time_ns) == offsetof(Record, origin_time_ns));

enum class StatePrefetch : std::uint8_t { kWhileCopying, kNone };

struct SlotRun {
  std::uint64_t step_count = 0;
  std::uint32_t update_count = 0;
  SlotStatus next_status = SlotStatus::kValid;  // Of the slot that ended the run early.
  std::uint64_t definition_bits = 0;            // Bit i is set if update i is a definition.
  // Of the last slot that had no subscribed instrument.
  std::uint64_t skipped_sequence = 0;
  std::int64_t skipped_origin_time_ns = 0;
};

// Copies the slots get_index(0) to get_index(count - 1) of `lap` to `updates`. It stops at a slot that is not valid,
// and at a record that is neither plain nor, with accepts_definitions, a definition of a bound id. Such a record is
// left after the updates.
template <std::size_t Width, typename GetIndex>
[[nodiscard]] SlotRun copy_slots(const InstrumentTable& table, LapView lap, std::uint64_t count, GetIndex get_index,
                                 bool accepts_definitions, detail::PendingUpdate* updates) noexcept {
  // Local copies stay in registers across the stores of the records.
  const detail::SubscribedInstrument* const instruments = table.get_instruments().data();
  const std::uint32_t identity_count = table.get_identity_count();
  detail::PendingUpdate* pending = updates;
  SlotRun run;
  for (; run.step_count != count; ++run.step_count) {
    const SlotStatus status = lap.poll_record<Width>(get_index(run.step_count), *pending);
    if (status != SlotStatus::kValid) [[unlikely]] {
      run.next_status = status;
      break;
    }
    std::uint32_t handle = pending->update.instrument_id;
    if (handle >= identity_count) [[unlikely]] {
      if (handle >= table.get_id_count()) {
        run.next_status = SlotStatus::kOverwritten;
        break;
      }
      handle = table.get_handle(handle);
    }
    const UpdateKind kind = pending->update.kind;
    if (!is_plain(kind)) [[unlikely]] {
      if (kind != UpdateKind::kDefinition || handle == InstrumentTable::kNone || !accepts_definitions) break;
      run.definition_bits |= std::uint64_t{1} << (pending - updates);
    }
    if (handle == InstrumentTable::kNone) [[unlikely]] {
      run.skipped_sequence = pending->sequence;
      run.skipped_origin_time_ns = pending->origin_time_ns;
      continue;
    }
    detail::prefetch_fields(instruments[handle].state, kind, prefetch_for_write);
    detail::set_instrument(*pending, handle);
    ++pending;
  }
  run.update_count = static_cast<std::uint32_t>(pending - updates);
  return run;
}

// True if each definition of `run` repeats the symbol that its id is bound to, as those of a refresh cycle do. The
// comparisons come after the run so that their cache misses overlap.
[[nodiscard]] inline bool has_same_symbols(const InstrumentTable& table, const SlotRun& run,
                                           const detail::PendingUpdate* updates) noexcept {
  for (std::uint64_t bits = run.definition_bits; bits != 0; bits &= bits - 1) {
    const detail::PendingUpdate& pending = updates[std::countr_zero(bits)];
    if (table.get_instruments()[pending.instrument.index].symbol != pending.update.symbol) return false;
  }
  return true;
}

// The same as copy_slots for the first `count` slots of `lap` and a table without a filter, but it validates several
// slots at a time. It also stops at an unbound id, and leaves no record after the updates.
template <StatePrefetch Prefetch>
[[nodiscard]] SlotRun copy_consecutive_slots(const InstrumentTable& table, const LapView& lap, std::uint64_t count,
                                             std::uint64_t prefetch_distance, detail::PendingUpdate* updates) noexcept {
  const detail::SubscribedInstrument* const instruments = table.get_instruments().data();
  const std::uint32_t identity_count = table.get_identity_count();
  const detail::PendingUpdate* const end = updates + lap.read_records(0, count, updates, prefetch_distance);
  detail::PendingUpdate* pending = updates;
  SlotRun run;
#pragma GCC unroll 4
  for (; pending != end; ++pending) {
    std::uint32_t handle = pending->update.instrument_id;
    const UpdateKind kind = pending->update.kind;
    if (handle >= identity_count) [[unlikely]] {
      handle = handle < table.get_id_count() ? table.get_handle(handle) : InstrumentTable::kNone;
      if (handle == InstrumentTable::kNone) break;
    }
    if (!is_plain(kind)) [[unlikely]] {
      if (kind != UpdateKind::kDefinition) break;
      run.definition_bits |= std::uint64_t{1} << (pending - updates);
    }
    if (Prefetch == StatePrefetch::kWhileCopying)
      detail::prefetch_fields(instruments[handle].state, kind, prefetch_for_write);
    detail::set_instrument(*pending, handle);
  }
  run.step_count = run.update_count = static_cast<std::uint32_t>(pending - updates);
  return has_same_symbols(table, run, updates) ? run : SlotRun{};
}

// copy_slots in its fastest form for `count`. The run includes no definition that changes a binding.
template <typename GetIndex>
[[nodiscard]] SlotRun copy_slot_run(const InstrumentTable& table, const LapView& lap, std::uint64_t count,
                                    GetIndex get_index, detail::PendingUpdate* updates) noexcept {
  // A short run gains nothing from wide vectors or from definitions in its middle.
  constexpr std::uint64_t kMaxShortCount = 4;
  const auto copy_wide = [&](auto width) { return copy_slots<width>(table, lap, count, get_index, true, updates); };
  const auto copy_plain = [&] { return copy_slots<kPortableWidth>(table, lap, count, get_index, false, updates); };
  // A single return statement elides the copy of `run`, which would wait for all stores of the loop.
  SlotRun run = count > kMaxShortCount ? call_with_widest_vectors(copy_wide) : copy_plain();
  if (!has_same_symbols(table, run, updates)) run = copy_plain();
  return run;
}

}  // namespace furlong
