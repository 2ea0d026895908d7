#pragma once

#include <array>
#include <cstdint>
#include <span>

#include "core/spin.hpp"
#include "furlong/detail/apply_update.hpp"
#include "furlong/detail/user_values.hpp"
#include "os/huge_page_allocator.hpp"
#include "segment/record.hpp"
#include "segment/state/change_log.hpp"

namespace furlong {

// The one writer of a state table. It follows a ring at a position of its own, and computes every change from a private
// copy, so damage to the shared table never reaches a new value or checksum, and can be repaired.
//
// Invariant, between calls:
// - The first get_instrument_count() rows are the result of the records below get_position(), in both copies.
// - A change of a shared row logs what it overwrites, and then stores it under the entry's seqlock. So a dead writer
//   leaves at most one torn row, which the log restores. Rows that are new or replaced are the caller's to guard.
// The cost of a record depends on neither user_kind_count nor the rest of its row, but for a side of its book.
class TableWriter {
 public:
  // `shared_rows` has this build's entry_size.
  TableWriter(const TableRows& shared_rows, ChangeLog* log);

  [[nodiscard]] std::uint64_t get_position() const noexcept { return position_; }
  // Of the private copy, with its unused rows. It never moves.
  [[nodiscard]] std::span<std::byte> get_private_memory() noexcept {
    return {rows_.bytes, lines_.capacity() * sizeof(Line)};
  }
  [[nodiscard]] std::uint64_t get_instrument_count() const noexcept { return instrument_count_; }
  [[nodiscard]] detail::FeedGapMark get_feed_gap() const noexcept { return feed_gap_; }
  // Empty for an id that was never written.
  [[nodiscard]] const InstrumentState& get_state(std::uint32_t instrument_id) const noexcept {
    static constexpr InstrumentState kEmpty;
    return instrument_id < rows_.row_count ? rows_.get_entry(instrument_id).state : kEmpty;
  }
  // Zero unless it was written.
  [[nodiscard]] UserValue get_user_value(std::uint32_t instrument_id, std::uint32_t kind_index) const noexcept {
    const bool exists = instrument_id < rows_.row_count && kind_index < rows_.user_kind_count;
    return exists ? rows_.get_value(instrument_id, kind_index) : UserValue{};
  }

  // Empty without a book.
  [[nodiscard]] std::span<const BookLevel> get_book(std::uint32_t instrument_id) const noexcept {
    return instrument_id < rows_.row_count ? rows_.get_book(rows_.get_entry(instrument_id)) : std::span<BookLevel>();
  }

  // A value, so that it stays in registers. It takes any instrument_id.
  struct Prefetcher {
    std::uintptr_t address;
    std::uintptr_t shared_address;
    std::uint64_t row_size;

    // The lines that an update of `kind` changes. It has no branch, because the next kind is unpredictable.
    void prefetch_row(std::uint64_t instrument_id, UpdateKind kind) const noexcept {
      const std::uint64_t first_offset = instrument_id * row_size;
      for (const std::uint64_t offset : {first_offset, first_offset + kSecondOffsets[static_cast<std::size_t>(kind)]}) {
        prefetch_for_write(reinterpret_cast<const void*>(address + offset));
        prefetch_for_write(reinterpret_cast<const void*>(shared_address + offset));
      }
    }
  };
  [[nodiscard]] Prefetcher get_prefetcher() const noexcept {
    return {reinterpret_cast<std::uintptr_t>(rows_.bytes), reinterpret_cast<std::uintptr_t>(shared_rows_.bytes),
            rows_.row_size};
  }

  // `records` are the ring's from get_position() on. Ids are below the table's capacity.
  void apply_records(std::span<const RecordLine> records) noexcept { apply_records(records, records); }
  // Also prefetches the row of one of later_records, which has the same size and any content, with each record. The
  // cache misses then overlap this work. In a loop of their own, the processor would wait for them or drop some.
  void apply_records(std::span<const RecordLine> records, std::span<const RecordLine> later_records) noexcept;
  // For the next record that moves_symbol: the id that had the symbol.
  void set_ended_id(std::uint32_t instrument_id) noexcept { ended_id_ = instrument_id; }
  // The records up to `position` change no row.
  void skip_records(std::uint64_t position) noexcept { position_ = position; }
  // Call it before a checkpoint, so that no record before that is ever undone.
  void clear_log() noexcept { SharedStore{}(log_->entry.state.sequence, kWriteInProgress); }

  // Replaces the table. The caller guards these stores.
  void install_entries(std::span<const InstrumentState> entries, const detail::UserValueTable& user_values,
                       detail::FeedGapMark feed_gap) noexcept {
    store_entries(entries, 0, user_values);
    finish_install(entries.size(), feed_gap);
  }
  // The same in parts.
  void store_entries(std::span<const InstrumentState> entries, std::uint64_t first_id,
                     const detail::UserValueTable& user_values) noexcept;
  void finish_install(std::uint64_t instrument_count, detail::FeedGapMark feed_gap) noexcept {
    instrument_count_ = instrument_count;
    feed_gap_ = feed_gap;
  }

  // Takes over the first instrument_count shared rows from a dead writer, as of a checkpoint at `position`. Rows can be
  // newer than that, so redo_record must follow for each later record, and then repair_entries. False if a row is
  // damaged.
  [[nodiscard]] bool adopt_entries(std::uint64_t position, std::uint64_t instrument_count,
                                   detail::FeedGapMark feed_gap) noexcept;
  // Applies what the table lacks of the record at get_position(). Ids that are new since the checkpoint start empty.
  void redo_record(const Record& record) noexcept;
  void forget_entries() noexcept { instrument_count_ = 0; }

  // Rewrites the shared rows that differ from the private copy. Returns their number.
  std::uint64_t repair_entries() noexcept;

 private:
  // For each kind, an offset in the line of a row that it changes besides the first.
  static constexpr std::array<std::uint16_t, 256> kSecondOffsets = [] {
    std::array<std::uint16_t, 256> offsets{};
    for (std::size_t kind = 0; kind < offsets.size(); ++kind) {
      if (changes_second_line(static_cast<UpdateKind>(kind)))
        offsets[kind] = offsetof(TableEntry, state) + offsetof(InstrumentState, volume);
    }
    for (std::uint32_t index = 0; index < kMaxUserKindCount; ++index)
      offsets[static_cast<std::size_t>(get_user_kind(index))] = sizeof(TableEntry) + index * sizeof(UserValue);
    return offsets;
  }();

  struct alignas(TableEntry) Line {
    std::array<std::byte, alignof(TableEntry)> bytes;
  };

  void grow_rows(std::uint64_t row_count) noexcept;
  [[nodiscard]] std::uint64_t compute_checksum(std::uint32_t instrument_id) const noexcept;
  void set_state(std::uint32_t instrument_id, const InstrumentState& state) noexcept;
  [[nodiscard]] bool undo_change(std::uint32_t instrument_id) noexcept;
  [[nodiscard]] bool prepare_entry(const Record& record) noexcept;
  void clear_entry(std::uint32_t instrument_id, std::uint64_t sequence) noexcept;
  void store_row(std::uint32_t instrument_id, std::uint64_t version) noexcept;
  void rewrite_row(std::uint32_t instrument_id) noexcept;
  void apply_update(const Record& record) noexcept;

  HugePageVector<Line> lines_;
  TableRows rows_;  // In lines_, with the shared rows' layout. row_count grows on demand.
  TableRows shared_rows_;
  ChangeLog* log_;
  std::uint64_t position_ = 0;
  std::uint64_t instrument_count_ = 0;
  detail::FeedGapMark feed_gap_;
  std::uint32_t ended_id_ = 0;
};

}  // namespace furlong
