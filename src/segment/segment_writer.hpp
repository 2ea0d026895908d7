#pragma once

#include <array>
#include <cstdint>
#include <functional>
#include <span>

#include "os/progress_signal.hpp"
#include "segment/ring/ring_writer.hpp"
#include "segment/segment_view.hpp"
#include "segment/state/table_writer.hpp"
#include "segment/symbol_directory.hpp"

namespace furlong {

// Whether a definition of `symbol` would only repeat what the entry has.
[[nodiscard]] inline bool has_valid_symbol(const InstrumentState& entry, const Symbol& symbol,
                                           const detail::FeedGapMark& feed_gap) noexcept {
  return entry.symbol == symbol && (detail::get_valid_fields(entry, feed_gap) & kDefinitionValid) != 0;
}

// The one writer of a segment. It never waits for a reader, and reads nothing that a reader writes. It resolves
// symbols, keeps the stream state and the header, and passes records to a RingWriter and from there to a TableWriter.
//
// Invariant, with a table:
// - checkpoint position <= table position <= cursor <= get_state().ring_position, all within half a lap.
// - A record that changes a symbol or invalidates a field is in the table and in a checkpoint after its commit.
// - The id index has kBroadcastKey for each such record, for a new id and for a control record.
class SegmentWriter : public SegmentView {
 public:
  // Takes over from any earlier writer, wherever that one died. get_state() is the last state that readers can have
  // seen. If that writer died in an install, or the table is damaged, the segment has no table
  // until install(). The caller must replace a segment unless it has_planned_regions() and has_intact_header().
  explicit SegmentWriter(std::span<std::byte> memory);

  // Includes records that are not committed yet.
  [[nodiscard]] const StreamState& get_state() const noexcept { return state_; }
  [[nodiscard]] std::span<std::byte> get_private_table_memory() noexcept { return table_writer_.get_private_memory(); }
  [[nodiscard]] bool has_table() const noexcept { return has_table_; }
  // As of the last commit. `instrument_id` must be below get_state().instrument_count.
  [[nodiscard]] InstrumentState get_entry(std::uint32_t instrument_id) const noexcept;
  // The same, and copies its user values and its book to the row instrument_id.
  [[nodiscard]] InstrumentState get_entry(std::uint32_t instrument_id,
                                          detail::UserValueTable& user_values) const noexcept;
  // As of the table, which trails the last commit until flush_table().
  [[nodiscard]] const Symbol& peek_symbol(std::uint32_t instrument_id) const noexcept {
    return table_writer_.get_state(instrument_id).symbol;
  }
  // SymbolDirectory::kNoId if no instrument has it.
  [[nodiscard]] std::uint32_t find_symbol_id(const Symbol& symbol) const noexcept { return directory_.find_id(symbol); }
  [[nodiscard]] UserValue load_user_value(std::uint32_t instrument_id, std::uint32_t kind_index) const noexcept {
    return table_writer_.get_user_value(instrument_id, kind_index);
  }
  [[nodiscard]] std::span<const FormerSymbol> get_former_symbols() const noexcept {
    return directory_.get_former_symbols();
  }

  // The number of consecutive records from `position` on for which matches(index, update) holds, where index counts
  // from 0. It stops at max_count, the newest record or the end of the lap.
  template <typename Matches>
  [[nodiscard]] std::uint64_t count_matching_records(std::uint64_t position, std::uint64_t max_count,
                                                     Matches matches) const noexcept {
    const LapView lap = get_lap(position);
    // A prefetch of a slot that is yet to be written would delay its store.
    const std::uint64_t end_count = std::min({max_count, state_.ring_position - position, lap.get_slot_count()});
    for (std::uint64_t index = 0; index < std::min(end_count, kSlotPrefetchDistance); ++index)
      lap.prefetch_record(index);
    std::array<RecordLine, kSlotPrefetchDistance> records;
    for (std::uint64_t count = 0; count != end_count;) {
      // The runs double, so an early mismatch wastes few reads.
      const std::uint64_t run_size = std::min({count + 1, records.size(), end_count - count});
      const std::uint64_t prefetch_distance = std::min(kSlotPrefetchDistance, end_count - count - run_size);
      const std::uint64_t valid_count = lap.read_records(count, run_size, records.data(), prefetch_distance);
      for (std::uint64_t index = 0; index < run_size; ++index, ++count) {
        if (index == valid_count || !matches(count, records[index].update)) return count;
      }
    }
    return end_count;
  }

  // Replaces the table and the stream position. Readers see a gap. `entries` has position.instrument_count instruments,
  // and then position.former_symbol_count former symbols.
  void install(const StreamPosition& position, std::span<const InstrumentState> entries, const ClockBound& clock_bound,
               std::uint64_t flags, const EpochStart& epoch_start = {}, const detail::UserValueTable& user_values = {},
               std::uint64_t prepared_count = 0) noexcept;
  // Does the part of an install for the instruments from first_id on, which are all that earlier calls have not done.
  // The segment has no table from first_id = 0 until install(), whose prepared_count is the last size of `instruments`.
  void prepare_install(std::span<const InstrumentState> instruments, std::uint64_t first_id,
                       const detail::UserValueTable& user_values) noexcept;

  // Commits, and rewrites whatever a snapshot reads and was damaged. Returns the number of such parts. It reads the
  // whole table.
  std::uint64_t repair_segment() noexcept;

  // Each later commit reports the next sequence to `signal`, unless that is null.
  void set_update_signal(ProgressSignal* signal) noexcept { update_signal_ = signal; }
  [[nodiscard]] ProgressSignal* get_update_signal() const noexcept { return update_signal_; }
  // For a RacingWriter. Unless `guard` is empty, each checkpoint calls it with a position below which the writer stays
  // until the next one. It returns once no other thread can store to those slots for the previous lap.
  void set_overwrite_guard(std::function<void(std::uint64_t)> guard) noexcept { overwrite_guard_ = std::move(guard); }
  void set_symbol_filter(SymbolFilter* filter) noexcept { directory_.set_filter(filter); }

  // Tells readers that the segment has no writer. It must be the last call.
  void stop() noexcept;

  // The functions below need a table. Readers that follow the ring see a record at once.

  // Gives each update, which the caller has validated, the next sequence. Each has its feed step.
  void append_updates(std::span<const Update> updates, std::int64_t origin_time_ns) noexcept;
  // The same for updates with an origin time each. get_update(index) returns a struct like TimedUpdate,
  // whose update should not be a fresh copy: see pack_record.
  template <typename GetUpdate>
  void append_updates(std::uint64_t update_count, GetUpdate get_update) noexcept {
    for (std::uint64_t index = 0; index != update_count;) {
      const auto& timed = get_update(index);
      const std::uint64_t max_count = std::min(update_count - index, ring_writer_.get_max_run_size());
      const auto get_run_update = [=](std::uint64_t offset) -> decltype(auto) { return get_update(index + offset); };
      std::uint64_t count = 0;
      if (max_count > 1 && is_plain(timed.update.kind)) {  // A single update is not worth a run's set-up.
        count = append_plain_updates(max_count, get_run_update);
      } else if (max_count > 1 && timed.update.kind == UpdateKind::kDefinition) {
        count =
            call_with_widest_vectors([&](auto width) { return append_run<width, true>(max_count, get_run_update); });
      }
      if (count == 0) append_record(timed.update, timed.origin_time_ns);
      if (ring_writer_.is_batch_full()) commit();
      index += std::max<std::uint64_t>(count, 1);
    }
  }
  void append_update(const Update& update, std::int64_t origin_time_ns) noexcept {
    append_record(update, origin_time_ns);
  }
  // For the next records, if a RacingWriter has stored their slots: control records, plain updates of known ids,
  // repeated definitions, and listings of a new symbol with the next id. It takes the first one, or a run of updates,
  // and returns their number.
  template <typename RecordType>
  [[nodiscard]] std::uint64_t adopt_records(std::span<const RecordType> records) noexcept {
    records = records.first(std::min(records.size(), ring_writer_.get_max_run_size()));
    const auto [count, partial_count] = call_with_widest_vectors(
        [&](auto width) { return ring_writer_.adopt_run<width>(records, state_.instrument_count); });
    advance_state(count, partial_count);
    if (count == 0) {
      const Record& record = records.front();
      if (record.update.kind == UpdateKind::kDefinition) {
        directory_.assign_symbol(record.update.instrument_id, record.update.symbol);
        next_checkpoint_position_ = 0;
      }
      ring_writer_.adopt_record(record, kBroadcastKey);
      state_.advance(record);
    }
    if (ring_writer_.is_batch_full()) commit();
    return std::max<std::uint64_t>(count, 1);
  }
  // Only for a backtest, whose recording can lack sequences. A control record must follow.
  void skip_sequences(std::uint64_t count) noexcept { state_.next_sequence += count; }
  void append_heartbeat(std::int64_t origin_time_ns) noexcept;
  // Changes the epoch without a gap. origin_time_ns is a heartbeat, and like clock_bound of the new publisher's clock.
  void continue_in_epoch(const Epoch& epoch, const EpochStart& epoch_start, const ClockBound& clock_bound,
                         std::int64_t origin_time_ns) noexcept;
  void set_clock_bound(const ClockBound& clock_bound) noexcept;
  void set_flags(std::uint64_t flags) noexcept;
  void set_feed_mark(const FeedMark& mark) noexcept;

  // Adds the appended records to the cursor, the id index and the table. A long batch forces a commit.
  void commit() noexcept;
  // Also ends the table's lag, which makes get_entry several times faster.
  void flush_table() noexcept {
    commit();
    advance_table(ring_writer_.get_cursor());
  }

 private:
  static constexpr std::uint64_t kSymbolPrefetchDistance = 32;
  static constexpr std::uint64_t kRefreshPrefetchDistance = 8;
  static constexpr std::uint64_t kSlotPrefetchDistance = 64;
  // The table trails the cursor by about this many records, and prefetches as far ahead, so that its cache misses are
  // over before it is written. A store that misses would hold up the stores of the next slots.
  static constexpr std::uint64_t kMaxTableLag = 64;
  static_assert(kMaxTableLag <= RingWriter::kMaxLag);

  // Appends some of the leading plain updates of known ids, and returns their number. A copy of get_update would wait
  // for store forwarding.
  template <typename GetUpdate>
  std::uint64_t append_plain_updates(std::uint64_t max_count, const GetUpdate& get_update) noexcept {
#if defined(FURLONG_HAS_LINE_GROUPS)
    if (max_count >= kGroupSize && can_use_line_groups()) {
      if (const std::uint64_t count = append_groups(max_count, get_update); count != 0) return count;
      max_count = kGroupSize;
    }
#endif
    return call_with_widest_vectors([&](auto width) { return append_run<width, false>(max_count, get_update); });
  }
#if defined(FURLONG_HAS_LINE_GROUPS)
  template <typename GetUpdate>
  [[FURLONG_AVX512, gnu::flatten]] std::uint64_t append_groups(std::uint64_t max_count,
                                                               const GetUpdate& get_update) noexcept {
    const auto [count, partial_count] =
        ring_writer_.append_groups(max_count, state_.next_sequence, state_.instrument_count, get_update);
    advance_state(count, partial_count);
    return count;
  }
#endif
  // Accounts for the indexed update that was just appended.
  void advance_state(const Update& update, std::int64_t origin_time_ns) noexcept {
    const std::uint64_t sequence = state_.next_sequence;
    state_.skip_plain(state_.ring_position, sequence, origin_time_ns);
    state_.apply_feed_step(get_feed_step(update), sequence);
    state_.apply_event_step(update, sequence);
  }
  // Accounts for the run that was just appended.
  void advance_state(std::uint64_t count, std::uint64_t partial_count) noexcept {
    const std::uint64_t position = state_.ring_position;
    if (count != 0) state_.advance_run(ring_writer_.get_staged_records(position, position + count), partial_count);
  }
  // Appends up to max_count updates, and returns their number. It stops at one that is not a plain update of a known
  // id, a repeated definition or, with TakesDefinitions, a new listing. That also prefetches for later definitions, and
  // its loop does not fit the registers, so such a run also ends once a whole group has had none.
  template <std::size_t Width, bool TakesDefinitions, typename GetUpdate>
  std::uint64_t append_run(std::uint64_t max_count, GetUpdate get_update) noexcept {
    // Local copies stay in registers across the stores.
    const TableWriter::Prefetcher table = table_writer_.get_prefetcher();
    auto instrument_count = static_cast<std::uint32_t>(state_.instrument_count);
    std::uint64_t partial_count = 0;
    std::uint64_t prefetch_count = 0;
    std::uint64_t end_index = kGroupSize;
    // Definitions come in runs, and the lookup of each one's symbol is a cache miss.
    const auto prefetch_definitions = [&](std::uint64_t index) {
      const std::uint64_t end_count = std::min(max_count, index + kSymbolPrefetchDistance);
      for (prefetch_count = std::max(prefetch_count, index); prefetch_count < end_count; ++prefetch_count) {
        const auto& later = get_update(prefetch_count);
        if (later.update.kind != UpdateKind::kDefinition) continue;
        if (later.update.instrument_id >= instrument_count) directory_.prefetch_symbol(later.update.symbol);
        table.prefetch_row(later.update.instrument_id, UpdateKind::kDefinition);
      }
    };
    const auto get_key = [&](std::uint64_t index, const Update& update) {
      const std::uint32_t instrument_id = update.instrument_id;
      std::uint32_t key = instrument_id + 1;
      if (TakesDefinitions && index > end_index) return RingWriter::kEndOfRun;
      if (!is_plain(update.kind) || instrument_id >= instrument_count) [[unlikely]] {
        if (update.kind != UpdateKind::kDefinition) return RingWriter::kEndOfRun;
        if constexpr (TakesDefinitions) {
          end_index = index + kGroupSize;
          prefetch_definitions(index);
        }
        if (!is_repeated_definition(update)) {
          if (!TakesDefinitions || instrument_id != instrument_count || !directory_.try_add_listing(update))
            return RingWriter::kEndOfRun;
          state_.instrument_count = ++instrument_count;
          next_checkpoint_position_ = 0;
          key = kBroadcastKey;
        }
      }
      partial_count += continues_message(update) ? 1 : 0;
      return key;
    };
    const std::uint64_t count = ring_writer_.append_run<Width>(max_count, state_.next_sequence, get_update, get_key);
    advance_state(count, partial_count);
    return count;
  }
  void append_record(const Update& update, std::int64_t origin_time_ns) noexcept {
    if ((is_plain(update.kind) && update.instrument_id < state_.instrument_count) || is_repeated_definition(update))
        [[likely]] {
      ring_writer_.append_record(update, state_.next_sequence, origin_time_ns, update.instrument_id + 1);
      advance_state(update, origin_time_ns);
    } else {
      append_unindexed_record(update, origin_time_ns);
    }
    if (ring_writer_.is_batch_full()) [[unlikely]]
      commit();
  }
  // For a record that every reader must see.
  void append_unindexed_record(const Update& update, std::int64_t origin_time_ns) noexcept;
  // True for a definition that repeats its instrument's valid symbol, as every one of a refresh cycle does. Only that
  // instrument's subscribers need it, so it is indexed like a quote.
  [[nodiscard]] bool is_repeated_definition(const Update& update) const noexcept {
    if (update.kind != UpdateKind::kDefinition || update.instrument_id >= table_writer_.get_instrument_count())
      return false;
    if (moves_symbol(update)) return false;            // A feed can set the flag, and only the directory clears it.
    if (next_checkpoint_position_ == 0) return false;  // The table lacks a definition or a feed gap of this batch.
    // A refresh cycle goes by id, and its definitions can be too far apart for any other prefetch.
    table_writer_.get_prefetcher().prefetch_row(update.instrument_id + kRefreshPrefetchDistance,
                                                UpdateKind::kDefinition);
    return has_valid_symbol(table_writer_.get_state(update.instrument_id), update.symbol, table_writer_.get_feed_gap());
  }
  // Relaxed: a reader loads it after a checkpoint, and every checkpoint that includes the change is written later.
  void mark_symbol_change() noexcept {
    store_shared(header_->symbol_change_position, state_.ring_position, std::memory_order_relaxed);
    store_shared(header_->symbol_change_checksum, compute_part_checksum(state_.ring_position, 0),
                 std::memory_order_relaxed);
  }
  void mark_rebinding() noexcept {
    SharedStore{}(header_->rebinding_position, Checksummed<std::uint64_t>::make(state_.ring_position));
  }
  void append_control(UpdateKind kind, const std::array<std::uint64_t, 3>& payload_words) noexcept;
  void store_former_symbols(std::size_t first_index) noexcept;
  [[nodiscard]] bool complete_table(const StreamState& checkpoint) noexcept;
  void append_epoch_description(const EpochStart& epoch_start) noexcept;
  [[nodiscard]] bool resume_table() noexcept;
  // Readers see a gap, and the segment has no table until install().
  void discard_table() noexcept;
  void append_first_record(const Update& update) noexcept;
  void prefetch_rows(std::uint64_t begin, std::uint64_t end) const noexcept;
  void advance_table(std::uint64_t end) noexcept;
  [[nodiscard]] bool has_intact_former_symbols() const noexcept;
  void write_checkpoint() noexcept;

  StreamState state_ = read_last_state();
  RingWriter ring_writer_{get_ring_memory(), state_.ring_position};
  TableWriter table_writer_{get_table_rows(), &header_->change_log};
  SymbolDirectory directory_{geometry_.max_instruments};
  // The header's values, which are not read back.
  std::uint64_t generation_ = header_->generation;
  std::uint64_t checkpoint_number_ = header_->checkpoint_number;
  std::uint64_t checkpoint_interval_;
  std::uint64_t table_lag_;
  std::uint64_t next_checkpoint_position_ = 0;
  bool has_table_ = false;
  bool has_install_changed_symbols_ = false;
  ProgressSignal* update_signal_ = nullptr;
  std::function<void(std::uint64_t)> overwrite_guard_;
};

}  // namespace furlong
