#pragma once

#include <cstdint>
#include <optional>

#include "furlong/detail/user_values.hpp"
#include "segment/layout.hpp"

namespace furlong {

// What a reader scans at a time: one key for each bit of a word.
inline constexpr std::uint64_t kKeysPerIndexBlock = 64;
using IndexBlock = std::array<std::uint32_t, kKeysPerIndexBlock>;

// The slots from one position to the end of its lap, with what a loop over them needs in registers.
class LapView {
 public:
  LapView(const Slot* first_slot, std::uint64_t first_position, std::uint64_t slot_count, Slot::Lap lap) noexcept
      : first_slot_(first_slot), first_position_(first_position), slot_count_(slot_count), lap_(lap) {}

  [[nodiscard]] std::uint64_t get_slot_count() const noexcept { return slot_count_; }
  template <std::size_t Width = kPortableWidth, typename Target>
  [[nodiscard]] SlotStatus poll_record(std::uint64_t index, Target& record) const noexcept {
    return first_slot_[index].read<Width>(first_position_ + index, lap_, record);
  }
  [[nodiscard]] Slot::Header peek_header(std::uint64_t index) const noexcept {
    return first_slot_[index].peek_header();
  }
  // For these two, `index` may be past the end of the lap.
  [[nodiscard]] std::uintptr_t get_address(std::uint64_t index) const noexcept {
    return reinterpret_cast<std::uintptr_t>(first_slot_) + index * sizeof(Slot);
  }
  void prefetch_record(std::uint64_t index) const noexcept {
    __builtin_prefetch(reinterpret_cast<const void*>(get_address(index)));
  }

 private:
  const Slot* first_slot_;
  std::uint64_t first_position_;
  std::uint64_t slot_count_;
  Slot::Lap lap_;
};

// Read-only access to a segment. No function waits without bound, since the writer may be dead.
// Every record, entry and checkpoint is verified against its checksum, and a damaged one reads as a lost race.
class SegmentView : public SegmentLayout {
 public:
  using SegmentLayout::SegmentLayout;

  // Orders nothing: each slot validates itself. A load costs the writer a cache miss, so nobody should spin on it.
  [[nodiscard]] std::uint64_t load_cursor() const noexcept {
    return load_shared(header_->cursor, std::memory_order_relaxed);
  }

  // For a reader that follows the ring without the cursor, which would cost it a second cache miss and stall the
  // writer.
  template <typename Target>
  [[nodiscard]] SlotStatus poll_record(std::uint64_t position, Target& record) const noexcept {
    return slots_[get_offset(position)].read(position, get_slot_lap(position), record);
  }
  [[nodiscard]] LapView get_lap(std::uint64_t position) const noexcept {
    const std::uint64_t offset = get_offset(position);
    return {&slots_[offset], position, geometry_.ring_slots - offset, get_slot_lap(position)};
  }
  // Whether the writer has reached `position`.
  [[nodiscard]] bool is_reached(std::uint64_t position) const noexcept {
    return slots_[get_offset(position)].is_reached(get_slot_lap(position));
  }

  // True if the slot is incomplete although earlier_cursor, which the caller loaded a while ago, is past it. It is then
  // damaged, and the caller must skip it.
  [[nodiscard]] bool is_slot_blocked(std::uint64_t position, std::uint64_t earlier_cursor) const noexcept {
    Record record;
    return position < earlier_cursor && poll_record(position, record) == SlotStatus::kPending;
  }

  // `position` must be below a cursor that the caller loaded. False if the slot was overwritten.
  [[nodiscard]] bool read_record(std::uint64_t position, Record& record) const noexcept {
    return poll_record(position, record) == SlotStatus::kValid || wait_for_record(position, record);
  }
  void prefetch_record(std::uint64_t position) const noexcept { __builtin_prefetch(&slots_[get_offset(position)]); }

  // The keys of the block that starts at `position`, for a ring of at least one block. A damaged key, or one of another
  // lap, is at least 2^24. A cache line of keys appears once its last slot is written. The lap number repeats after 256
  // laps, so a run of keys counts only once its last slot, or a later one, has been read successfully.
  [[nodiscard]] IndexBlock load_index_block(std::uint64_t position) const noexcept {
    const std::uint64_t* const words = get_index_words(position);
    const std::uint64_t laps = get_index_laps(position);
    IndexBlock keys;
#pragma GCC unroll 16
    for (std::size_t index = 0; index < kKeysPerIndexBlock / 4; ++index) {
      const WordPair pair = toggle_index_parity(load_shared_pair(words + 2 * index)) ^ laps;
      std::memcpy(&keys[4 * index], &pair, sizeof(pair));
    }
    return keys;
  }
  void prefetch_index_block(std::uint64_t position) const noexcept {
    const std::uint64_t* const words = get_index_words(position);
    for (std::size_t index = 0; index < kKeysPerIndexBlock; index += kKeysPerIndexLine) {
      __builtin_prefetch(words + index / 2);
    }
  }

  // False if the entry or its user values are damaged, or if the writer stayed inside the entry for the whole bounded
  // wait.
  [[nodiscard]] bool read_entry(std::uint32_t instrument_id, InstrumentState& state) const noexcept;
  // For a sink's on_entry. A value can be torn or newer than `entry`, but only through a record of the replay, so the
  // sink must apply every user update that on_update gets, whatever its sequence.
  void copy_user_values(std::uint32_t instrument_id, const InstrumentState& entry, detail::UserValueTable& table,
                        std::size_t row_index) const noexcept {
    detail::visit_user_kinds(entry.user_kinds, [&](std::uint32_t kind_index) {
      if (kind_index < table.get_kind_count()) {
        table.open_row(row_index)[kind_index] = peek_user_value(instrument_id, kind_index);
      }
    });
  }
  void prefetch_entry(std::uint32_t instrument_id) const noexcept {
    __builtin_prefetch(&table_[instrument_id]);
    __builtin_prefetch(&table_[instrument_id].checksum);
  }

  [[nodiscard]] std::optional<StreamState> read_checkpoint() const noexcept;

  // Whether the checkpoint, the cursor and the records between them agree.
  [[nodiscard]] bool has_intact_header() const noexcept;
  // Whether the former symbols, and the checkpoint's entries from first_id to below end_id, match their checksums.
  // False without a table.
  [[nodiscard]] bool has_intact_table(std::uint64_t first_id = 0, std::uint64_t end_id = UINT64_MAX) const noexcept;
  // The first entry in that range that is damaged, or in which the writer is descheduled.
  [[nodiscard]] std::optional<std::uint32_t> find_unreadable_entry(std::uint64_t first_id,
                                                                   std::uint64_t end_id) const noexcept;

  // For a sink's begin(). True only if, from `position` to the checkpoint, ids were only added and none changed its
  // symbol.
  [[nodiscard]] bool has_same_symbols_since(std::uint64_t position) const noexcept;

  // The state at the cursor. Empty if the segment has no usable table, or if the attempt raced with the writer.
  [[nodiscard]] std::optional<StreamState> read_head() const noexcept;

  // The newest state that any reader can have seen, whether or not the segment has a table or a writer.
  [[nodiscard]] StreamState read_last_state() const noexcept;

  // The feed position before the record at ring_position. Empty if the attempt raced with the writer.
  [[nodiscard]] std::optional<FeedPosition> find_feed_position(std::uint64_t ring_position) const noexcept;

  // The ring position of the update with `sequence`, if the ring has it between the last install and `head`.
  [[nodiscard]] std::optional<std::uint64_t> find_ring_position(const StreamState& head,
                                                                std::uint64_t sequence) const noexcept;

  // Copies the table while the writer runs, and returns the state as of which the copy is exact. After an empty
  // result the sink is not exact, and the caller tries again later. The sink defines:
  //   bool begin(const StreamState& checkpoint);   false abandons the attempt
  //   bool needs_all_entries();   if not, the sink prefetches
  //   bool needs_entry(std::uint32_t instrument_id);
  //   std::uint32_t get_next_id();   optional: the next id that it needs, if it knows that
  //   void on_entry(std::uint32_t instrument_id, const InstrumentState&);
  //   bool on_update(const Record&, const detail::FeedGapMark&);   applies it unless the entry already includes it
  //   void on_former_symbol(const FormerSymbol&);   optional
  //   kAppliesSymbolMoves;   optional: on_update ends the entry that a moved symbol has left
  template <typename Sink>
  [[nodiscard]] std::optional<StreamState> copy_table(Sink& sink) const noexcept;

 protected:
  static constexpr std::uint64_t kPrefetchDistance = 48;  // In slots or entries.
  // About 20 us. A write takes nanoseconds, so a writer that stays longer is descheduled or dead.
  static constexpr int kMaxReadAttempts = 512;

  template <typename Value>
  [[nodiscard]] static Value peek_payload(const Value& source) noexcept {
    Value value;
    load_payload(source, value);
    // Pairs with the fence in begin_write: a cursor loaded later covers any record whose effect was seen in part.
    fence_shared(std::memory_order_acquire);
    return value;
  }

  // Not validated.
  [[nodiscard]] UserValue peek_user_value(std::uint32_t instrument_id, std::uint32_t kind_index) const noexcept {
    if (kind_index >= geometry_.user_kind_count) return {};
    return peek_payload(user_values_[instrument_id * geometry_.user_kind_count + kind_index]);
  }

  // Visits the former symbols that updates below state.next_sequence added. Only the generation guards them. False if
  // the list is damaged.
  template <typename Visit>
  [[nodiscard]] bool visit_former_symbols(const StreamState& state, Visit visit) const noexcept {
    const std::uint64_t count = peek_payload(header_->former_symbol_count);
    if (count > get_max_former_symbols(geometry_.max_instruments)) return false;
    for (std::uint64_t index = 0; index < count; ++index) {
      const Checksummed<FormerSymbol> former = peek_payload(former_symbols_[index]);
      if (!former.is_intact(index)) return false;
      if (former.value.sequence < state.next_sequence) visit(former.value);
    }
    return count >= state.former_symbol_count;
  }

  // The cursor can overtake the non-temporal stores of its slots, by about a microsecond.
  [[nodiscard]] bool wait_for_record(std::uint64_t position, Record& record) const noexcept;

  // Advances `state` to the cursor, and passes each record to `on_record` first. False if the replay was lapped or
  // on_record returned false.
  template <typename OnRecord>
  [[nodiscard]] bool replay_to_cursor(StreamState& state, OnRecord&& on_record) const noexcept {
    const std::uint64_t cursor = load_cursor();
    for (Record record; state.ring_position < cursor; state.advance(record)) {
      if (state.ring_position + kPrefetchDistance < cursor) prefetch_record(state.ring_position + kPrefetchDistance);
      if (!read_record(state.ring_position, record) || !on_record(record)) return false;
    }
    return true;
  }
};

template <typename Sink>
std::optional<StreamState> SegmentView::copy_table(Sink& sink) const noexcept {
  const std::uint64_t generation = begin_read(header_->generation);
  if (generation % 2 != 0) return std::nullopt;
  std::optional<StreamState> state = read_checkpoint();
  if (!state || state->instrument_count > geometry_.max_instruments || !sink.begin(*state)) return std::nullopt;
  InstrumentState entry;
  std::uint64_t highest_sequence = 0;
  for (std::uint32_t instrument_id = 0; instrument_id < state->instrument_count; ++instrument_id) {
    if constexpr (requires { sink.get_next_id(); }) {
      instrument_id = sink.get_next_id();
      if (instrument_id >= state->instrument_count) break;
    }
    if (!sink.needs_entry(instrument_id)) continue;
    if (const std::uint32_t later_id = instrument_id + kPrefetchDistance;
        sink.needs_all_entries() && later_id < state->instrument_count) {
      prefetch_entry(later_id);
    }
    // Only the generation guards an install's stores, and a sink must never see a torn symbol or price.
    if (!read_entry(instrument_id, entry) || !validate_read(header_->generation, generation)) return std::nullopt;
    highest_sequence = std::max(highest_sequence, entry.sequence);
    sink.on_entry(instrument_id, entry);
  }
  // The writer commits the cursor before it changes the table, so no copied entry is ahead of the cursor loaded here.
  const bool is_replayed = replay_to_cursor(*state, [&](const Record& record) {
    const UpdateKind kind = record.update.kind;
    if (!has_instrument(record.update)) return kind != kInterruptRecord;
    if (moves_symbol(record.update) && !requires { Sink::kAppliesSymbolMoves; })
      return false;  // The copy may have the symbol twice. The next checkpoint is past it.
    return record.update.instrument_id < geometry_.max_instruments && sink.on_update(record, state->feed_gap);
  });
  if constexpr (requires { sink.on_former_symbol(FormerSymbol{}); }) {
    if (!visit_former_symbols(*state, [&](const FormerSymbol& former) { sink.on_former_symbol(former); }))
      return std::nullopt;
  }
  if (highest_sequence >= state->next_sequence) return std::nullopt;  // The cursor is damaged.
  if (!is_replayed || !validate_read(header_->generation, generation)) return std::nullopt;
  return state;
}

}  // namespace furlong
