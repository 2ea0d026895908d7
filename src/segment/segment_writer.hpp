#pragma once

#include <array>
#include <cstdint>
#include <span>

#include "core/spin.hpp"
#include "segment/segment_view.hpp"

namespace furlong {

// The one writer of a segment. It never waits, and reads nothing that a reader writes.
class SegmentWriter : public SegmentView {
 public:
  // Takes over from any earlier writer, wherever that one died. The segment then has no table until install(), and
  // get_state() is the last state that readers can have seen.
  explicit SegmentWriter(std::span<std::byte> memory);

  // Includes records that are not committed yet.
  [[nodiscard]] const StreamState& get_state() const noexcept { return state_; }
  [[nodiscard]] bool has_table() const noexcept { return has_table_; }
  // As of the last commit. `instrument_id` must be below get_state().instrument_count.
  [[nodiscard]] InstrumentState get_entry(std::uint32_t instrument_id) const noexcept;

  // Replaces the table and the stream position. Readers see a gap. entries.size() is position.instrument_count.
  void install(const StreamPosition& position, std::span<const InstrumentState> entries, const ClockBound& clock_bound,
               std::uint64_t flags) noexcept;

  // The functions below need a table. Readers that follow the ring see a record at once.

  // Gives each update, which the caller has validated, the next sequence. Clears its reserved field.
  void append_updates(std::span<const Update> updates, std::int64_t origin_time_ns) noexcept;
  // The same for updates with an origin time each. get_update(index) returns a struct like TimedUpdate.
  template <typename GetUpdate>
  void append_updates(std::uint64_t update_count, GetUpdate get_update) noexcept {
    for (std::uint64_t index = 0; index != update_count;) {
      // A run of plain updates changes state_ once. The last update of the batch or lap is left to append_record.
      std::uint64_t position = state_.ring_position;
      std::uint64_t sequence = state_.next_sequence;
      const std::uint64_t max_count =
          std::min(cursor_ + max_batch_size_ - position, geometry_.ring_slots - get_offset(position));
      const std::uint64_t last_index = std::min(update_count, index + max_count) - 1;
      const std::uint64_t lap_tag = get_lap_tag(position);
      for (Slot* slot = &open_slot(); index != last_index; ++index) {
        const auto& timed = get_update(index);
        if (!is_plain(timed.update.kind)) [[unlikely]]
          break;
        write_record(*slot++, position++, lap_tag, timed.update, sequence++, timed.origin_time_ns);
      }
      state_.ring_position = position;
      state_.next_sequence = sequence;
      const auto& timed = get_update(index++);
      append_record(timed.update, timed.origin_time_ns);
    }
  }
  void append_update(const Update& update, std::int64_t origin_time_ns) noexcept {
    append_record(update, origin_time_ns);
  }
  void append_heartbeat(std::int64_t origin_time_ns) noexcept;
  void set_clock_bound(const ClockBound& clock_bound) noexcept;
  void set_flags(std::uint64_t flags) noexcept;

  // Adds the appended records to the cursor, the id index and the table. A long batch forces a commit.
  void commit() noexcept;

 private:
  static constexpr std::uint64_t kMaxBatchSize = 128;
  // The table trails the cursor by up to this many records, so that its cache misses are over before it is written. A
  // store that misses would hold up the stores of the next slots.
  static constexpr std::uint64_t kMaxTableLag = 16;
  static constexpr std::uint64_t kStagedCount = 256;
  static_assert(kStagedCount >= kMaxBatchSize + std::max(kMaxTableLag, kKeysPerIndexLine));

  struct alignas(64) AlignedRecord : Record {};

  [[nodiscard]] AlignedRecord& get_staged(std::uint64_t position) noexcept { return staged_[position % kStagedCount]; }

  // Builds the record in registers. A load that spans two recent stores, as in a copy of a temporary, waits until
  // every earlier store has left the store buffer, those of the slots included.
  [[nodiscard]] static RecordPairs pack_record(const Update& update, std::uint64_t sequence,
                                               std::int64_t origin_time_ns) noexcept {
    static_assert(offsetof(Update, reserved) == 6);
    const auto* const words = reinterpret_cast<const PayloadWord*>(&update);
    return {WordPair{words[0] & 0xFFFF'FFFF'FFFF, words[1]}, WordPair{words[2], words[3]}, WordPair{words[4], sequence},
            WordPair{static_cast<std::uint64_t>(origin_time_ns), 0}};
  }
  void write_record(Slot& slot, std::uint64_t position, std::uint64_t lap_tag, const Update& update,
                    std::uint64_t sequence, std::int64_t origin_time_ns) noexcept {
    const std::uint32_t instrument_id = update.instrument_id;
    const UpdateKind kind = update.kind;
    const RecordPairs record = pack_record(update, sequence, origin_time_ns);
    slot.write(position, lap_tag, record);
    auto* const staged_pairs = reinterpret_cast<WordPair*>(&get_staged(position));
    staged_pairs[0] = record.first;
    staged_pairs[1] = record.second;
    staged_pairs[2] = record.third;
    staged_pairs[3] = record.fourth;
    staged_keys_[position % kStagedCount] = instrument_id + 1;
    detail::prefetch_fields(table_[instrument_id].state, kind, prefetch_for_write);
  }
  // The slot for the next record. Every store to it must follow this call.
  [[nodiscard]] Slot& open_slot() noexcept {
    const std::uint64_t offset = get_offset(state_.ring_position);
    if (offset == 0) [[unlikely]]
      fence_streamed();  // Pairs with the first load and with the fence in Slot::read.
    return slots_[offset];
  }
  void append_record(const Update& update, std::int64_t origin_time_ns) noexcept {
    const std::uint64_t position = state_.ring_position;
    const std::uint64_t sequence = state_.next_sequence;
    write_record(open_slot(), position, get_lap_tag(position), update, sequence, origin_time_ns);
    if (is_plain(update.kind) || is_restatement(update)) [[likely]] {
      state_.skip_plain(position, sequence, origin_time_ns);
    } else {
      staged_keys_[position % kStagedCount] = 0;
      const bool is_known_id = update.instrument_id < state_.instrument_count;
      state_.advance(get_staged(position));
      // A reader cannot replay across a change of symbol, so its next snapshot must start after it.
      // get_entry relies on the same checkpoint after a feed gap.
      if (!is_control(update.kind)) next_checkpoint_position_ = 0;
      if (update.kind == UpdateKind::kDefinition && is_known_id) mark_symbol_change();
    }
    if (position + 1 - cursor_ >= max_batch_size_) [[unlikely]]
      commit();
  }
  // True for a definition that repeats its instrument's valid symbol, as every one of a refresh cycle does. Only that
  // instrument's subscribers need it, so it is indexed like a quote.
  [[nodiscard]] bool is_restatement(const Update& update) const noexcept;
  // Relaxed: a reader loads it after a checkpoint, and every checkpoint that includes the change is written later.
  void mark_symbol_change() noexcept {
    store_shared(header_->symbol_change_position, state_.ring_position, std::memory_order_relaxed);
  }
  void append_control(UpdateKind kind, const std::array<std::uint64_t, 3>& payload_words) noexcept;
  void recover_state() noexcept;
  void interrupt_readers() noexcept;
  void advance_cursor() noexcept;
  void write_index_lines(std::uint64_t begin, std::uint64_t end) noexcept;
  void advance_table(std::uint64_t end) noexcept;
  void apply_to_table(const Record& record) noexcept;
  void write_checkpoint() noexcept;

  // The newest records. Slots bypass the cache, so reading them back would be a cache miss each.
  std::array<AlignedRecord, kStagedCount> staged_{};
  alignas(64) std::array<std::uint32_t, kStagedCount> staged_keys_{};
  StreamState state_;
  std::uint64_t cursor_ = 0;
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
