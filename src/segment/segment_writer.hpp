#pragma once

#include <array>
#include <cstdint>
#include <span>
#include <vector>

#include "core/spin.hpp"
#include "segment/segment_view.hpp"
#include "segment/symbol_directory.hpp"
#include "segment/table_writer.hpp"

namespace furlong {

// The one writer of a segment. It never waits, and reads nothing that a reader writes.
class SegmentWriter : public SegmentView {
 public:
  // Takes over from any earlier writer, wherever that one died. get_state() is the last state that readers can have
  // seen. If that writer died in an install, or the table is damaged, the segment has no table
  // until install(). The caller must replace a segment unless it has_intact_header().
  explicit SegmentWriter(std::span<std::byte> memory);

  // Includes records that are not committed yet.
  [[nodiscard]] const StreamState& get_state() const noexcept { return state_; }
  [[nodiscard]] bool has_table() const noexcept { return has_table_; }
  // As of the last commit. `instrument_id` must be below get_state().instrument_count.
  [[nodiscard]] InstrumentState get_entry(std::uint32_t instrument_id) const noexcept;
  // The same, and copies its user values to the row instrument_id.
  [[nodiscard]] InstrumentState get_entry(std::uint32_t instrument_id,
                                          detail::UserValueTable& user_values) const noexcept;
  // As of the table, which trails the last commit until flush_table().
  [[nodiscard]] const Symbol& peek_symbol(std::uint32_t instrument_id) const noexcept {
    return table_writer_.get_state(instrument_id).symbol;
  }
  // SymbolDirectory::kNoId if no instrument has it.
  [[nodiscard]] std::uint32_t find_symbol_id(const Symbol& symbol) const noexcept { return directory_.find_id(symbol); }
  [[nodiscard]] UserValue load_user_value(std::uint32_t instrument_id, std::uint32_t kind_index) const noexcept {
    const detail::UserValueTable& values = table_writer_.get_user_values();
    return kind_index < values.get_kind_count() ? values.get_value(instrument_id, kind_index) : UserValue{};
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
    return call_with_widest_vectors([&](auto width) {
      std::uint64_t count = 0;
      for (RecordLine record; count != end_count; ++count) {
        lap.prefetch_record(std::min(count + kSlotPrefetchDistance, end_count - 1));
        if (lap.poll_record<width>(count, record) != SlotStatus::kValid || !matches(count, record.update)) break;
      }
      return count;
    });
  }

  // Replaces the table and the stream position. Readers see a gap. `entries` has position.instrument_count instruments,
  // and then position.former_symbol_count former symbols.
  void install(const StreamPosition& position, std::span<const InstrumentState> entries, const ClockBound& clock_bound,
               std::uint64_t flags, const EpochStart& epoch_start = {},
               const detail::UserValueTable& user_values = {}) noexcept;

  // Commits, and rewrites whatever a snapshot reads and was damaged. Returns the number of such parts. It reads the
  // whole table.
  std::uint64_t repair_segment() noexcept;

  // Tells readers that the segment has no writer. It must be the last call.
  void stop() noexcept;

  // The functions below need a table. Readers that follow the ring see a record at once.

  // Gives each update, which the caller has validated, the next sequence. Its reserved field is its feed step.
  void append_updates(std::span<const Update> updates, std::int64_t origin_time_ns) noexcept;
  // The same for updates with an origin time each. get_update(index) returns a struct like TimedUpdate,
  // whose update should not be a fresh copy: see pack_record.
  template <typename GetUpdate>
  void append_updates(std::uint64_t update_count, GetUpdate get_update) noexcept {
    for (std::uint64_t index = 0; index != update_count;) {
      // The last update of the batch, the lap or staged_ is left to append_record.
      const std::uint64_t position = state_.ring_position;
      const std::uint64_t max_count =
          std::min({update_count - index, cursor_ + max_batch_size_ - position,
                    geometry_.ring_slots - get_offset(position), kStagedCount - position % kStagedCount}) -
          1;
      if (max_count != 0) {
        index += call_with_widest_vectors(
            [&](auto width) { return append_plain_updates<width>(index, max_count, get_update); });
      }
      const auto& timed = get_update(index++);
      append_record(timed.update, timed.origin_time_ns);
    }
  }
  void append_update(const Update& update, std::int64_t origin_time_ns) noexcept {
    append_record(update, origin_time_ns);
  }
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
    advance_table(cursor_);
  }

 private:
  static constexpr std::uint64_t kMaxBatchSize = 128;
  static constexpr std::uint64_t kSymbolPrefetchDistance = 32;
  static constexpr std::uint64_t kSlotPrefetchDistance = 64;
  // The table trails the cursor by up to this many records, so that its cache misses are over before it is written. A
  // store that misses would hold up the stores of the next slots.
  static constexpr std::uint64_t kMaxTableLag = 64;
  static constexpr std::uint64_t kStagedCount = 256;
  static_assert(kStagedCount >= kMaxBatchSize + std::max(kMaxTableLag, kKeysPerIndexLine));

  [[nodiscard]] RecordLine& get_staged(std::uint64_t position) noexcept { return staged_[position % kStagedCount]; }

  // `numbers` has the record's sequence and origin time, and is otherwise zero.
  template <std::size_t Width>
  [[nodiscard]] static WordLine<Width> pack_record(const WordLine<Width>& update,
                                                   const WordLine<Width>& numbers) noexcept {
    return update | numbers;
  }
  template <std::size_t Width>
  [[nodiscard]] static WordLine<Width> pack_numbers(std::uint64_t sequence, std::int64_t origin_time_ns) noexcept {
    return WordLine<Width>::make({0, 0, 0, 0, 0, sequence, static_cast<std::uint64_t>(origin_time_ns), 0});
  }
  // Loads each word by itself. A load that spans two recent stores, as in a copy of a temporary, waits until every
  // earlier store has left the store buffer, those of the slots included.
  [[nodiscard]] static WordLine<kPortableWidth> pack_record(const Update& update, std::uint64_t sequence,
                                                            std::int64_t origin_time_ns) noexcept {
    const auto get_word = [&](std::size_t index) { return read_word(&update, index); };
    return pack_record(
        WordLine<kPortableWidth>::make({get_word(0), get_word(1), get_word(2), get_word(3), get_word(4)}),
        pack_numbers<kPortableWidth>(sequence, origin_time_ns));
  }

  // Appends up to max_count updates, which must fit the lap and staged_ without wrapping, and stops at one that is
  // not plain, a restatement or a new listing. Returns their number. The caller must append another record, which sets
  // the state's origin time.
  template <std::size_t Width, typename GetUpdate>
  std::uint64_t append_plain_updates(std::uint64_t first_index, std::uint64_t max_count,
                                     GetUpdate get_update) noexcept {
    // Local copies stay in registers across the stores.
    const std::uint64_t position = state_.ring_position;
    const TableWriter::Prefetcher table = table_writer_.get_prefetcher();
    Slot* const slots = &open_slot();
    RecordLine* const staged = &get_staged(position);
    std::uint32_t* const keys = &staged_keys_[position % kStagedCount];
    const Slot::Lap lap = get_slot_lap(position);
    WordLine<Width> sequence = pack_numbers<Width>(state_.next_sequence, 0);
    std::uint64_t instrument_count = state_.instrument_count;
    std::uint64_t count = 0;
    for (std::uint64_t prefetch_count = 0; count != max_count; ++count) {
      const auto& timed = get_update(first_index + count);
      const std::uint32_t instrument_id = timed.update.instrument_id;
      const UpdateKind kind = timed.update.kind;
      std::uint32_t key = instrument_id + 1;
      if ((!is_plain(kind) || instrument_id >= instrument_count) && !is_restatement(timed.update)) [[unlikely]] {
        if (kind != UpdateKind::kDefinition || instrument_id != instrument_count) break;
        // A session opens with a run of definitions, and the lookup of each new symbol is a cache miss.
        const std::uint64_t end_count = std::min(max_count + 1, count + kSymbolPrefetchDistance);
        for (prefetch_count = std::max(prefetch_count, count); prefetch_count < end_count; ++prefetch_count) {
          const auto& later = get_update(first_index + prefetch_count);
          if (later.update.kind == UpdateKind::kDefinition) directory_.prefetch_symbol(later.update.symbol);
        }
        if (!directory_.try_add_listing(timed.update)) break;
        // The checkpoint leaves the table no lag, so the entries of the next ids are prefetched instead.
        table.prefetch_entry(instrument_id + kSymbolPrefetchDistance);
        state_.instrument_count = ++instrument_count;
        next_checkpoint_position_ = 0;
        key = 0;
      }
      WordLine<Width> record = pack_record(WordLine<Width>::template load<sizeof(Update) / 8>(&timed.update),
                                           pack_numbers<Width>(0, timed.origin_time_ns) | sequence);
      slots[count].write(position + count, lap, record);
      stage_record(record, instrument_id, staged[count], table);
      keys[count] = key;
      state_.apply_feed_step(timed.update.reserved, state_.next_sequence + count);
      sequence += pack_numbers<Width>(1, 0);
    }
    state_.ring_position += count;
    state_.next_sequence += count;
    return count;
  }
  template <std::size_t Width>
  static void stage_record(const WordLine<Width>& record, std::uint32_t instrument_id, RecordLine& staged,
                           const TableWriter::Prefetcher& table) noexcept {
    record.template store<kWordsPerLine>(&staged);
    table.prefetch_entry(instrument_id);
  }
  // The slot for the next record. Every store to it must follow this call.
  [[nodiscard]] Slot& open_slot() noexcept {
    const std::uint64_t offset = get_offset(state_.ring_position);
    if (offset == 0) [[unlikely]]
      fence_streamed();  // Pairs with the first load and with the fence in Slot::read.
    return slots_[offset];
  }
  void write_slot(const Update& update, std::int64_t origin_time_ns) noexcept {
    const std::uint64_t position = state_.ring_position;
    WordLine<kPortableWidth> record = pack_record(update, state_.next_sequence, origin_time_ns);
    open_slot().write(position, get_slot_lap(position), record);
    stage_record(record, update.instrument_id, get_staged(position), table_writer_.get_prefetcher());
    staged_keys_[position % kStagedCount] = update.instrument_id + 1;
  }
  void append_record(const Update& update, std::int64_t origin_time_ns) noexcept {
    const std::uint64_t position = state_.ring_position;
    const std::uint64_t sequence = state_.next_sequence;
    if ((is_plain(update.kind) && update.instrument_id < state_.instrument_count) || is_restatement(update))
        [[likely]] {
      write_slot(update, origin_time_ns);
      state_.skip_plain(position, sequence, origin_time_ns);
      state_.apply_feed_step(update.reserved, sequence);
    } else {
      append_unindexed_record(update, origin_time_ns);
    }
    if (state_.ring_position - cursor_ >= max_batch_size_) [[unlikely]]
      commit();
  }
  // For a record that every reader must see.
  void append_unindexed_record(const Update& update, std::int64_t origin_time_ns) noexcept;
  // True for a definition that repeats its instrument's valid symbol, as every one of a refresh cycle does. Only that
  // instrument's subscribers need it, so it is indexed like a quote.
  [[nodiscard]] bool is_restatement(const Update& update) const noexcept {
    if (update.kind != UpdateKind::kDefinition || update.instrument_id >= table_instrument_count_) return false;
    if (moves_symbol(update)) return false;            // A feed can set the flag, and only the directory clears it.
    if (next_checkpoint_position_ == 0) return false;  // The table lacks a definition or a feed gap of this batch.
    const InstrumentState& entry = table_writer_.get_state(update.instrument_id);
    return entry.symbol == update.symbol && (detail::get_valid_fields(entry, table_feed_gap_) & kDefinitionValid) != 0;
  }
  // Relaxed: a reader loads it after a checkpoint, and every checkpoint that includes the change is written later.
  void mark_symbol_change() noexcept {
    store_shared(header_->symbol_change_position, state_.ring_position, std::memory_order_relaxed);
    store_shared(header_->symbol_change_checksum, compute_part_checksum(state_.ring_position, 0),
                 std::memory_order_relaxed);
  }
  void append_control(UpdateKind kind, const std::array<std::uint64_t, 3>& payload_words) noexcept;
  void store_former_symbols(std::size_t first_index) noexcept;
  void recover_state() noexcept;
  [[nodiscard]] bool adopt_table(std::uint64_t instrument_count) noexcept;
  [[nodiscard]] bool complete_table(const StreamState& checkpoint) noexcept;
  void redo_record(const Record& record) noexcept;
  void append_epoch_description(const EpochStart& epoch_start) noexcept;
  [[nodiscard]] bool resume_table() noexcept;
  // Readers see a gap, and the segment has no table until install().
  void discard_table() noexcept;
  void append_first_record(const Update& update) noexcept;
  void advance_cursor() noexcept;
  void write_index_lines(std::uint64_t begin, std::uint64_t end) noexcept;
  void advance_table(std::uint64_t end) noexcept;
  void apply_to_table(const Record& record) noexcept;
  [[nodiscard]] bool has_intact_former_symbols() const noexcept;
  void write_checkpoint() noexcept;

  // The newest records. Slots bypass the cache, so reading them back would be a cache miss each.
  std::array<RecordLine, kStagedCount> staged_{};
  alignas(64) std::array<std::uint32_t, kStagedCount> staged_keys_{};
  StreamState state_;
  SymbolDirectory directory_{geometry_.max_instruments};
  TableWriter table_writer_{geometry_, table_, user_values_, &header_->change_log};
  std::uint32_t ended_id_ = 0;  // Of the last definition that moved a symbol.
  // The header's values, which are not read back.
  std::uint64_t cursor_ = 0;
  std::uint64_t generation_ = header_->generation;
  std::uint64_t checkpoint_number_ = header_->checkpoint_number;
  std::uint64_t max_batch_size_;
  std::uint64_t checkpoint_interval_;
  std::uint64_t table_lag_;
  std::uint64_t next_checkpoint_position_ = 0;
  // The table's own view, which trails state_.
  std::uint64_t table_position_ = 0;
  detail::FeedGapMark table_feed_gap_;
  std::uint64_t table_instrument_count_ = 0;
  bool has_table_ = false;
};

}  // namespace furlong
