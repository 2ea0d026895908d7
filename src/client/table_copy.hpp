#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "furlong/detail/user_values.hpp"
#include "furlong/instrument_state.hpp"
#include "os/huge_page_allocator.hpp"

namespace furlong {

// The entries of a snapshot that is not complete yet, by id. The program cannot query them.
class TableCopy {
 public:
  struct Row {
    InstrumentState state;
    std::uint32_t instrument_id = 0;
  };

  void reserve(std::uint32_t max_instruments, std::size_t row_count) {
    row_indexes_.resize(max_instruments);
    rows_.reserve(row_count);
  }
  // Takes the page faults of the reserved rows now.
  void populate_rows() {
    rows_.resize(rows_.capacity());
    rows_.clear();
  }
  void clear(std::uint32_t user_kind_count, std::uint32_t book_depth) noexcept {
    rows_.clear();
    if (!user_values_.has_shape(user_kind_count, book_depth))
      user_values_ = {rows_.capacity(), user_kind_count, book_depth};
  }

  // Returns the row's index. instrument_id must not have one.
  std::uint32_t add_row(std::uint32_t instrument_id, const InstrumentState& state) noexcept {
    row_indexes_[instrument_id] = static_cast<std::uint32_t>(rows_.size());
    rows_.push_back({state, instrument_id});
    return row_indexes_[instrument_id];
  }
  [[nodiscard]] std::optional<std::uint32_t> find_row(std::uint32_t instrument_id) const noexcept {
    const std::uint32_t index = row_indexes_[instrument_id];
    return index < rows_.size() && rows_[index].instrument_id == instrument_id ? std::optional(index) : std::nullopt;
  }
  // Takes any value.
  void prefetch_row(std::uint32_t instrument_id, UpdateKind kind) const noexcept {
    if (instrument_id >= row_indexes_.size()) return;
    __builtin_prefetch(rows_.data() + row_indexes_[instrument_id]);
    user_values_.get_books().prefetch_row(row_indexes_[instrument_id], kind);
  }
  // The update with `sequence` has moved `symbol` away from the id that had it.
  void remove_symbol(const Symbol& symbol, std::uint64_t sequence) noexcept {
    for (Row& row : rows_) {
      if (row.state.symbol == symbol && row.state.sequence < sequence) row.state = {.sequence = sequence};
    }
  }

  [[nodiscard]] std::span<Row> get_rows() noexcept { return rows_; }
  // By row index.
  [[nodiscard]] detail::UserValueTable& get_user_values() noexcept { return user_values_; }

 private:
  HugePageVector<Row> rows_;
  std::vector<std::uint32_t> row_indexes_;  // By id. A value counts only if that row has the id, so none is cleared.
  detail::UserValueTable user_values_;
};

}  // namespace furlong
