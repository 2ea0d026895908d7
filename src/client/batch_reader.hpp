#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>

#include "client/instrument_table.hpp"
#include "client/read_planner.hpp"
#include "client/slot_run.hpp"
#include "segment/segment_view.hpp"

namespace furlong {

// The part of max_age_ns that a deadline grants. The clocks also drift during it, by less than one part in 1024.
[[nodiscard]] constexpr std::int64_t get_allowed_age_ns(std::int64_t max_age_ns) noexcept {
  return max_age_ns - max_age_ns / 1024;
}

// Follows the ring from an exact state, and turns subscribed slots into validated private copies.
//
// Invariant: after each call, the last update of the batch ends its feed event, or that event is the batch's open one.
// An event whose end is about to be written is held back: the reader stays before its first subscribed update.
class BatchReader {
 public:
  explicit BatchReader(InstrumentTable& table) noexcept : table_(table) {}

  void start(const SegmentView& view, const StreamState& state, std::int64_t max_age_ns) noexcept;
  void set_max_age_ns(std::int64_t max_age_ns) noexcept {
    max_age_ns_ = max_age_ns;
    update_deadline_offset();
  }

  // Appends to batch.updates at most max_count updates and the rest of their event, and often fewer than are available.
  // A result says why the batch ended at a gap. After kFeedGap, whose record is consumed and described in batch.gap,
  // reading can continue. After kSymbolChange it can once the definition is passed to skip_record. After any other
  // cause the caller needs a snapshot.
  [[nodiscard]] std::optional<GapCause> read(detail::PollBatch& batch, std::uint64_t max_count) noexcept;

  // An alternative to read() near the writer, where each slot is a cache miss for which the callbacks before it must
  // not wait. open_batch is false if the writer is further ahead. Otherwise each extend_batch appends one update, until
  // it is false: at the end of the ring, before a record that needs read(), or after ReadPlanner::kSingleReadCount
  // slots.
  [[nodiscard]] bool open_batch(detail::PollBatch& batch) noexcept {
    batch.deadline_rule = deadline_rule_;
    return !is_scanning_ && !batch.has_open_event() && planner_.plan_single_reads(view_, state_.ring_position);
  }
  [[nodiscard]] bool extend_batch(detail::PollBatch& batch) noexcept;

  // Consumes the next record, which the caller has applied.
  void skip_record(const Record& record, detail::PollBatch& batch) noexcept;

  [[nodiscard]] bool is_holding_event() const noexcept { return held_end_position_ > state_.ring_position; }
  // Makes the next read() examine a held event again, whose instruments may no longer be subscribed.
  void release_held_event() noexcept { held_end_position_ = 0; }

  // Makes the next read() start with the id index, if it can, instead of single slots.
  void expect_backlog() noexcept;

  // After the last record that read() consumed.
  [[nodiscard]] const StreamState& get_state() const noexcept { return state_; }
  [[nodiscard]] const detail::DeadlineRule& get_deadline_rule() const noexcept { return deadline_rule_; }
  [[nodiscard]] std::int64_t get_fresh_until_ns() const noexcept {
    return deadline_rule_.get_deadline(state_.origin_time_ns);
  }

  [[nodiscard]] bool may_have_backlog() const noexcept { return planner_.may_have_backlog(); }
  [[nodiscard]] bool has_short_backlog() const noexcept { return planner_.has_short_backlog(); }
  [[nodiscard]] bool has_long_backlog() const noexcept { return planner_.has_long_backlog(state_.ring_position); }
  [[nodiscard]] bool is_near_writer() const noexcept { return planner_.is_near_writer(); }
  // The ring position whose record lets the reader continue.
  [[nodiscard]] std::uint64_t get_awaited_position() const noexcept {
    return std::max(state_.ring_position, held_end_position_);
  }
  [[nodiscard]] bool has_new_records() const noexcept { return view_.is_reached(get_awaited_position()); }

  struct Lag {
    std::uint64_t record_count = 0;
    std::int64_t duration_ns = 0;  // Between the origin times of the next and the newest record. 0 if unknown.
  };
  [[nodiscard]] Lag measure_lag() const noexcept;

 private:
  [[nodiscard]] bool can_scan() const noexcept {
    return table_.is_filtered() && view_.get_geometry().ring_slots >= kKeysPerIndexBlock;
  }
  void update_deadline_offset() noexcept;
  [[nodiscard]] std::optional<GapCause> read_planned(detail::PollBatch& batch, std::uint64_t max_count) noexcept;
  [[nodiscard]] std::uint64_t get_ring_position(const detail::PendingUpdate& update) const noexcept {
    return read_start_.ring_position + (update.sequence - read_start_.sequence);
  }
  void mark_event_ends(std::span<detail::PendingUpdate> updates) const noexcept;
  [[nodiscard]] std::optional<GapCause> finish_event(detail::PollBatch& batch) noexcept;
  void rewind_to(const detail::PendingUpdate& update) noexcept;
  void wait_for_position(std::uint64_t position) noexcept;
  [[nodiscard]] std::optional<GapCause> read_open_event(detail::PollBatch& batch) noexcept;
  [[nodiscard]] std::optional<GapCause> read_until(std::uint64_t end_position, detail::PollBatch& batch) noexcept;
  [[nodiscard]] std::optional<GapCause> read_indexed(detail::PollBatch& batch, std::uint64_t max_count) noexcept;
  [[nodiscard]] std::optional<GapCause> read_consecutive(const LapView& lap, std::uint64_t count,
                                                         std::uint64_t prefetch_distance,
                                                         detail::PollBatch& batch) noexcept;
  template <bool CanRewind = true, typename GetIndex>
  [[nodiscard]] std::optional<GapCause> read_slots(const LapView& lap, std::uint64_t count, GetIndex get_index,
                                                   detail::PollBatch& batch) noexcept;
  void prefetch_later_symbols() noexcept;
  [[nodiscard]] std::optional<GapCause> consume_special(detail::PollBatch& batch) noexcept;

  InstrumentTable& table_;
  SegmentView view_;
  StreamState state_;
  // Where the current read began. Only its last record can be a control record, which has no sequence.
  struct {
    std::uint64_t ring_position = 0;
    std::uint64_t sequence = 0;
    std::int64_t origin_time_ns = 0;
    std::uint32_t update_index = 0;
  } read_start_;
  std::uint64_t held_end_position_ = 0;  // The first unwritten slot of the last event that was held back.
  ReadPlanner planner_;
  bool is_scanning_ = false;  // The id index probably continues at the next position.
  std::uint64_t symbol_prefetch_position_ = 0;
  std::int64_t max_age_ns_ = 0;
  detail::DeadlineRule deadline_rule_;
};

inline bool BatchReader::extend_batch(detail::PollBatch& batch) noexcept {
  detail::PendingUpdate& pending = batch.updates[batch.update_count];
  while (planner_.is_single_read_due()) {
    const LapView lap = view_.get_lap(state_.ring_position);
    planner_.prefetch_after_single_slot(lap);
    const SlotStatus status = lap.poll_record(0, pending);
    if (status == SlotStatus::kPending) planner_.record_ring_end();
    if (status != SlotStatus::kValid || !is_plain(pending.update.kind)) return false;
    std::uint32_t handle = pending.update.instrument_id;
    if (handle >= table_.get_identity_count()) {
      if (handle >= table_.get_id_count()) return false;
      handle = table_.get_handle(handle);
    }
    if (detail::continues_event(pending.update) && handle != InstrumentTable::kNone) return false;
    const bool was_idle = !planner_.may_have_backlog();
    planner_.record_single_read();
    state_.skip_plain(state_.ring_position, pending.sequence, pending.origin_time_ns);
    if (handle == InstrumentTable::kNone) continue;
    // After an idle period the state's page is not in the TLB, and even a prefetch would delay the callback.
    if (!was_idle) detail::prefetch_fields(batch.instruments[handle].state, pending.update.kind, prefetch_for_write);
    detail::set_instrument(pending, handle);
    ++batch.update_count;
    return true;
  }
  return false;
}

}  // namespace furlong
