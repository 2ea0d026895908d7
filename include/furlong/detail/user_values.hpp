#pragma once

#include <bit>
#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "furlong/detail/apply_update.hpp"
#include "furlong/detail/book_rows.hpp"

namespace furlong::detail {

// Calls on_kind(kind_index) for each bit of `user_kinds`, in increasing order.
template <typename OnKind>
void visit_user_kinds(std::uint32_t user_kinds, OnKind on_kind) {
  for (; user_kinds != 0; user_kinds &= user_kinds - 1)
    on_kind(static_cast<std::uint32_t>(std::countr_zero(user_kinds)));
}

// What instruments have besides their InstrumentState, in private memory: one row for each, with the last values of the
// user-defined kinds and the book. Only what the state's user_kinds and book_depth name counts, so none is ever
// cleared.
class UserValueTable {
 public:
  UserValueTable() = default;
  UserValueTable(std::size_t row_capacity, std::uint32_t kind_count, std::uint32_t book_depth = 0)
      : kind_count_(kind_count), books_(book_depth) {
    reserve_rows(row_capacity);
  }

  void reserve_rows(std::size_t row_capacity) {
    values_.reserve(row_capacity * kind_count_);
    books_.reserve_rows(row_capacity);
  }
  [[nodiscard]] bool has_shape(std::uint32_t kind_count, std::uint32_t book_depth) const noexcept {
    return kind_count_ == kind_count && books_.get_max_depth() == book_depth;
  }
  [[nodiscard]] BookTable& get_books() noexcept { return books_; }
  [[nodiscard]] const BookTable& get_books() const noexcept { return books_; }
  [[nodiscard]] std::uint32_t get_kind_count() const noexcept { return kind_count_; }

  // row_index is below the capacity.
  [[nodiscard]] std::span<UserValue> open_row(std::size_t row_index) noexcept {
    if (values_.size() < (row_index + 1) * kind_count_) values_.resize((row_index + 1) * kind_count_);
    return std::span(values_).subspan(row_index * kind_count_, kind_count_);
  }
  // Zero unless it was written.
  [[nodiscard]] UserValue get_value(std::size_t row_index, std::uint32_t kind_index) const noexcept {
    const std::size_t index = row_index * kind_count_ + kind_index;
    return index < values_.size() ? values_[index] : UserValue{};
  }
  // Copies what `state` names from the row source_index of `source`.
  void copy_row(std::size_t row_index, const InstrumentState& state, const UserValueTable& source,
                std::size_t source_index) noexcept {
    visit_user_kinds(state.user_kinds, [&](std::uint32_t kind_index) {
      if (kind_index < kind_count_) open_row(row_index)[kind_index] = source.get_value(source_index, kind_index);
    });
    if (state.book_depth != 0) books_.set_row(row_index, source.books_.get_row(source_index, state.book_depth));
  }

  // Applies `update`, which has number `sequence`, to an instrument's state and to its row.
  void apply_update(std::size_t row_index, InstrumentState& state, const Update& update, std::uint64_t sequence,
                    const FeedGapMark& gap) noexcept {
    detail::apply_update(state, update, sequence, gap);
    if (update.kind < UpdateKind::kBidLevel) return;
    if (is_book_kind(update.kind)) return books_.apply_update(row_index, state.book_depth, update);
    replace_value(row_index, update);
  }
  // The same for a copy of a running table, which can include the update already. Its state and its book are exact at
  // state.sequence, but a user value can be torn or newer.
  void replay_update(std::size_t row_index, InstrumentState& state, const Update& update, std::uint64_t sequence,
                     const FeedGapMark& gap) noexcept {
    if (state.sequence < sequence) return apply_update(row_index, state, update, sequence, gap);
    replace_value(row_index, update);
  }

 private:
  void replace_value(std::size_t row_index, const Update& update) noexcept {
    const std::uint32_t kind_index = get_user_kind_index(update.kind);
    if (kind_index < kind_count_) [[unlikely]]
      open_row(row_index)[kind_index] = {update.source_time_ns, update.user_payload};
  }

  std::uint32_t kind_count_ = 0;
  std::vector<UserValue> values_;
  BookTable books_;
};

}  // namespace furlong::detail
