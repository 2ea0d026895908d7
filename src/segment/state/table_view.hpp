#pragma once

#include <cstdint>
#include <optional>

#include "furlong/detail/user_values.hpp"
#include "segment/state/table_rows.hpp"

namespace furlong {

// For a payload that no version guards, or whose version the caller validates.
template <typename Value>
[[nodiscard]] inline Value peek_payload(const Value& source) noexcept {
  Value value;
  load_payload(source, value);
  // Pairs with the fence in begin_write: a cursor loaded later covers any record whose effect was seen in part.
  fence_shared(std::memory_order_acquire);
  return value;
}

// Read-only access to single entries, under the contract of TableWriter. No function waits without bound.
class TableView {
 public:
  TableView() = default;
  explicit TableView(const TableRows& rows) noexcept : rows_(rows) {}

  // False if the entry, its user values or its book are damaged, or if the writer stayed inside the entry for the whole
  // bounded wait.
  [[nodiscard]] bool read_entry(std::uint32_t instrument_id, InstrumentState& state) const noexcept {
    detail::BookRowBuffer book;
    return read_entry(instrument_id, state, book);
  }
  // The same, with the book row of that state.
  [[nodiscard]] bool read_entry(std::uint32_t instrument_id, InstrumentState& state,
                                detail::BookRowBuffer& book) const noexcept;
  // For a sink's on_entry. A value can be torn or newer than `entry`, but only through a record of the replay, so the
  // sink must apply every user update that on_update gets, whatever its sequence.
  void copy_user_values(std::uint32_t instrument_id, const InstrumentState& entry, detail::UserValueTable& table,
                        std::size_t row_index) const noexcept {
    detail::visit_user_kinds(entry.user_kinds, [&](std::uint32_t kind_index) {
      if (kind_index >= table.get_kind_count()) return;
      table.open_row(row_index)[kind_index] =
          kind_index < rows_.user_kind_count ? peek_payload(rows_.get_value(instrument_id, kind_index)) : UserValue{};
    });
  }
  void prefetch_entry(std::uint32_t instrument_id) const noexcept {
    __builtin_prefetch(&rows_.get_entry(instrument_id));
    __builtin_prefetch(&rows_.get_entry(instrument_id).state.symbol);
  }

  // The first entry from first_id to below end_id that is damaged, or in which the writer is descheduled.
  [[nodiscard]] std::optional<std::uint32_t> find_unreadable_entry(std::uint64_t first_id,
                                                                   std::uint64_t end_id) const noexcept;

 private:
  TableRows rows_;
};

}  // namespace furlong
