#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>

#include "furlong/detail/book_rows.hpp"
#include "furlong/instrument_state.hpp"
#include "segment/checksum.hpp"

namespace furlong {

// state.sequence is the version. A quote changes only the first cache line, in which it is one aligned vector.
struct alignas(64) TableEntry {
  std::uint64_t checksum = 0;  // Of the rest of the entry, and of the user values and the book that `state` names.
  std::uint64_t first_spare_word = 0;
  InstrumentState state;
  std::uint64_t last_spare_word = 0;
  // Later releases add fields here, once they have used the spare words.
};
static_assert(offsetof(TableEntry, state) + offsetof(InstrumentState, quote) == 32);

// Of a defined instrument's entry. It is safe to return true, as for any kind that is added later.
[[nodiscard]] constexpr bool changes_second_line(UpdateKind kind) noexcept {
  return kind != UpdateKind::kQuote && kind != UpdateKind::kStatus && kind != UpdateKind::kInvalidation &&
         !is_book_kind(kind) && !is_user_kind(kind);
}

// The memory of a state table. Each id has a row: an entry, a value for each user-defined kind, and room for a book
// row.
struct TableRows {
  std::byte* bytes = nullptr;
  std::uint32_t row_count = 0;
  std::uint32_t user_kind_count = 0;
  std::uint32_t entry_size = sizeof(TableEntry);  // The writer's, which can be larger.
  std::uint32_t row_size = get_min_row_size(entry_size, user_kind_count);
  std::uint32_t book_depth = 0;
  BookLevel* book_log = nullptr;  // One book row, which is a part of the writer's ChangeLog.

  [[nodiscard]] static constexpr std::uint32_t get_min_row_size(std::uint32_t entry_size, std::uint64_t user_kind_count,
                                                                std::uint64_t book_depth = 0) noexcept {
    constexpr std::size_t kAlignment = alignof(TableEntry);
    const std::size_t size = entry_size + user_kind_count * sizeof(UserValue) + detail::get_book_row_size(book_depth);
    return (size + kAlignment - 1) / kAlignment * kAlignment;
  }

  [[nodiscard]] TableEntry& get_entry(std::uint64_t instrument_id) const noexcept {
    return *reinterpret_cast<TableEntry*>(bytes + instrument_id * row_size);
  }
  // From the start of the row.
  [[nodiscard]] std::size_t get_value_offset(std::uint32_t kind_index) const noexcept {
    return entry_size + kind_index * sizeof(UserValue);
  }
  [[nodiscard]] UserValue& get_value(std::uint64_t instrument_id, std::uint32_t kind_index) const noexcept {
    return *reinterpret_cast<UserValue*>(bytes + instrument_id * row_size + get_value_offset(kind_index));
  }
  // The bits of state.user_kinds that have a value in its row.
  [[nodiscard]] std::uint32_t get_stored_kinds(const InstrumentState& state) const noexcept {
    return state.user_kinds & ((1U << std::min(user_kind_count, kMaxUserKindCount)) - 1);
  }
  // A value's term of its entry's checksum.
  [[nodiscard]] std::uint64_t fold_value(const UserValue& value, std::uint32_t kind_index) const noexcept {
    return get_checksum_term(fold_words(value), get_value_offset(kind_index) / 8);
  }

  [[nodiscard]] std::size_t get_book_offset() const noexcept { return get_value_offset(user_kind_count); }
  // The book row that follows `entry`, for its state's book_depth. Empty if that is 0 or does not fit.
  [[nodiscard]] std::span<BookLevel> get_book(TableEntry& entry, std::uint32_t depth) const noexcept {
    return {reinterpret_cast<BookLevel*>(reinterpret_cast<std::byte*>(&entry) + get_book_offset()),
            depth <= book_depth ? detail::get_book_row_length(depth) : 0};
  }
  [[nodiscard]] std::span<BookLevel> get_book(TableEntry& entry) const noexcept {
    return get_book(entry, entry.state.book_depth);
  }
  // A book row's terms of its entry's checksum.
  [[nodiscard]] std::uint64_t fold_book(std::span<const BookLevel> book) const noexcept {
    std::uint64_t terms = 0;
    for (std::size_t index = 0; index < book.size(); ++index)
      terms ^= get_checksum_term(fold_words(book[index]), 2 * index);
    return get_checksum_term(terms, get_book_offset() / 8);
  }
};

}  // namespace furlong
