#pragma once

#include <cstdint>
#include <span>

#include "core/spin.hpp"
#include "furlong/detail/user_values.hpp"
#include "os/huge_page_allocator.hpp"
#include "segment/layout.hpp"

namespace furlong {

// Writes a segment's entries and user values. It keeps a private copy of both and computes every change from that, so
// damage to the segment never reaches a new value or checksum, and can be repaired.
class TableWriter {
 public:
  TableWriter(const SegmentGeometry& geometry, TableEntry* shared_entries, UserValue* shared_values, ChangeLog* log);

  // Empty for an id that was never written.
  [[nodiscard]] const InstrumentState& get_state(std::uint32_t instrument_id) const noexcept {
    static constexpr InstrumentState kEmpty;
    return instrument_id < entries_.size() ? entries_[instrument_id].state : kEmpty;
  }
  [[nodiscard]] const detail::UserValueTable& get_user_values() const noexcept { return user_values_; }

  struct Prefetcher {
    const TableEntry* entries;
    const TableEntry* shared_entries;

    // Takes any instrument_id.
    void prefetch_entry(std::uint64_t instrument_id) const noexcept {
      for (const TableEntry* const table : {entries, shared_entries}) {
        const std::uintptr_t address = reinterpret_cast<std::uintptr_t>(table) + instrument_id * sizeof(TableEntry);
        prefetch_for_write(reinterpret_cast<const void*>(address));
        prefetch_for_write(reinterpret_cast<const void*>(address + offsetof(TableEntry, checksum)));
      }
    }
  };
  [[nodiscard]] Prefetcher get_prefetcher() const noexcept { return {entries_.data(), shared_entries_}; }

  // Takes over the segment's first instrument_count entries, which the caller has verified.
  void adopt_entries(std::uint64_t instrument_count) noexcept;
  // For an adopted entry in which the last writer died: takes its earlier state from the log. False if the log has
  // none. Applying the same record again then completes the segment's entry.
  [[nodiscard]] bool undo_change(std::uint32_t instrument_id) noexcept;
  // Call it before a checkpoint, so that no record before that is ever undone.
  void clear_log() noexcept { SharedStore{}(log_->entry.state.sequence, kWriteInProgress); }
  // The caller guards these stores. instrument_id is at most one above the highest so far.
  void replace_entry(std::uint32_t instrument_id, const InstrumentState& state,
                     const detail::UserValueTable& user_values = {}) noexcept;
  void clear_entry(std::uint32_t instrument_id, std::uint64_t sequence) noexcept;

  void apply_record(const Record& record, detail::FeedGapMark feed_gap) noexcept;
  // Applies the leading quotes and trades of ids below instrument_count, and returns their number.
  [[nodiscard]] std::size_t apply_quotes_and_trades(std::span<const RecordLine> records, std::uint64_t instrument_count,
                                                    detail::FeedGapMark feed_gap) noexcept;

  // Rewrites those of the first instrument_count entries that differ from the private copy. Returns their number.
  [[nodiscard]] std::uint64_t repair_entries(std::uint64_t instrument_count) noexcept;

 private:
  [[nodiscard]] UserValue& get_shared_value(std::uint32_t instrument_id, std::uint32_t kind_index) const noexcept {
    return shared_values_[std::size_t{instrument_id} * user_values_.get_kind_count() + kind_index];
  }
  // Calls visit(kind_index, value) for each user value that the private entry has.
  template <typename Visit>
  void visit_user_values(std::uint32_t instrument_id, Visit visit) const noexcept {
    detail::visit_user_kinds(entries_[instrument_id].state.user_kinds, [&](std::uint32_t kind_index) {
      if (kind_index < user_values_.get_kind_count())
        visit(kind_index, user_values_.get_value(instrument_id, kind_index));
    });
  }
  [[nodiscard]] std::uint64_t fold_user_values(std::uint32_t instrument_id) const noexcept;
  void store_entry(std::uint32_t instrument_id, std::uint64_t version) noexcept;
  void rewrite_entry(std::uint32_t instrument_id) noexcept;

  HugePageVector<TableEntry> entries_;
  detail::UserValueTable user_values_;
  TableEntry* shared_entries_;
  UserValue* shared_values_;
  ChangeLog* log_;
};

}  // namespace furlong
