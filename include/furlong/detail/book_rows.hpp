#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "furlong/book.hpp"

// A book row is how every table, and a snapshot, stores a book: a header, `depth` bids and `depth` asks. Each side has
// its best level first, and zeros after its last. The depth is InstrumentState::book_depth.
namespace furlong::detail {

// It takes the first element of the row.
struct BookHeader {
  std::int64_t source_time_ns;
  std::uint64_t missing_level_count;
};

// In elements. An instrument without a book has no row.
[[nodiscard]] constexpr std::size_t get_book_row_length(std::size_t depth) noexcept {
  return depth != 0 ? 1 + 2 * depth : 0;
}
[[nodiscard]] constexpr std::size_t get_book_row_size(std::size_t depth) noexcept {
  return get_book_row_length(depth) * sizeof(BookLevel);
}
using BookRowBuffer = std::array<BookLevel, get_book_row_length(kMaxBookDepth)>;

// Passes the cache lines that a level update of `kind` can change to `prefetch`.
template <typename Prefetch>
inline void prefetch_book_side(std::uintptr_t row_address, std::size_t depth, UpdateKind kind,
                               Prefetch prefetch) noexcept {
  const std::size_t side_size = depth * sizeof(BookLevel);
  const std::uintptr_t side_address =
      row_address + sizeof(BookHeader) + (kind == UpdateKind::kAskLevel ? side_size : 0);
  prefetch(reinterpret_cast<const void*>(row_address));
  for (std::size_t offset = 0; offset < side_size; offset += 64)
    prefetch(reinterpret_cast<const void*>(side_address + offset));
  prefetch(reinterpret_cast<const void*>(side_address + side_size - 1));
}

// The first element of a row after `update`, whose kind is_book_kind.
[[nodiscard]] inline BookLevel make_book_header(const BookLevel& previous_header, const Update& update) noexcept {
  const std::uint64_t previous_count = std::bit_cast<BookHeader>(previous_header).missing_level_count;
  const std::uint64_t missing_level_count = update.kind == UpdateKind::kBookReset
                                                ? update.book_reset.level_count
                                                : previous_count - (previous_count != 0 ? 1 : 0);
  return std::bit_cast<BookLevel>(BookHeader{update.source_time_ns, missing_level_count});
}

// The one definition of how an update changes a book. Its kind is_book_kind, `row` is not empty, and each element is
// written through store(element, value). An insertion into a full side drops the worst level.
template <typename Store>
[[gnu::always_inline]] inline void apply_book_update(std::span<BookLevel> row, const Update& update,
                                                     Store store) noexcept {
  store(row[0], make_book_header(row[0], update));
  if (update.kind == UpdateKind::kBookReset) [[unlikely]] {
    for (BookLevel& level : row.subspan(1)) store(level, BookLevel{});
    return;
  }
  const std::size_t depth = row.size() / 2;
  const bool is_ask = update.kind == UpdateKind::kAskLevel;
  BookLevel* level = row.data() + 1 + (is_ask ? depth : 0);
  BookLevel* const end = level + depth;
  BookLevel value{update.level.price, update.level.size, update.level.order_count};
  const Price order_mask = is_ask ? -1 : 0;  // With it, a better price is higher on either side.
  while (level != end && level->size != 0 && (level->price ^ order_mask) > (value.price ^ order_mask)) ++level;
  if (level == end) return;
  if (level->size == 0 || level->price != value.price) {
    for (; level != end && value.size != 0; ++level) {
      const BookLevel displaced = *level;
      store(*level, value);
      value = displaced;
    }
  } else if (value.size != 0) {
    store(*level, value);
  } else {
    for (; level + 1 != end && level[1].size != 0; ++level) store(*level, BookLevel(level[1]));
    store(*level, BookLevel{});
  }
}

// The same for a row in private memory, with the widest vectors that the processor has.
void apply_private_book_update(std::span<BookLevel> row, const Update& update) noexcept;

// `row` is not empty, and `book` is as its default constructor leaves it.
inline void load_book(std::span<const BookLevel> row, Book& book) noexcept {
  const auto header = std::bit_cast<BookHeader>(row[0]);
  const std::size_t depth = row.size() / 2;
  std::size_t bid_count = 0;
  std::size_t ask_count = 0;
  for (std::size_t index = 0; index < depth; ++index) {
    bid_count += (book.bids[index] = row[1 + index]).size != 0 ? 1 : 0;
    ask_count += (book.asks[index] = row[1 + depth + index]).size != 0 ? 1 : 0;
  }
  book.source_time_ns = header.source_time_ns;
  book.depth = static_cast<std::uint16_t>(depth);
  book.bid_count = static_cast<std::uint16_t>(bid_count);
  book.ask_count = static_cast<std::uint16_t>(ask_count);
  book.missing_level_count = static_cast<std::uint16_t>(std::min<std::uint64_t>(header.missing_level_count, 2 * depth));
}

// Book rows in private memory, one for each instrument. Like user values, none is ever cleared.
class BookTable {
 public:
  explicit BookTable(std::uint32_t max_depth = 0) noexcept
      : max_depth_(max_depth), row_stride_(get_book_row_length(max_depth)) {}

  void reserve_rows(std::size_t row_capacity) { levels_.reserve(row_capacity * row_stride_); }
  [[nodiscard]] std::uint32_t get_max_depth() const noexcept { return max_depth_; }

  // Both are empty if `depth` is 0 or above the maximum.
  [[nodiscard]] std::span<BookLevel> open_row(std::size_t row_index, std::uint32_t depth) noexcept {
    if (depth - 1 >= max_depth_) return {};
    if (levels_.size() < (row_index + 1) * row_stride_) [[unlikely]]
      levels_.resize((row_index + 1) * row_stride_);
    return {&levels_[row_index * row_stride_], get_book_row_length(depth)};
  }
  [[nodiscard]] std::span<const BookLevel> get_row(std::size_t row_index, std::uint32_t depth) const noexcept {
    if (depth - 1 >= max_depth_ || levels_.size() <= row_index * row_stride_) return {};
    return {&levels_[row_index * row_stride_], get_book_row_length(depth)};
  }
  void set_row(std::size_t row_index, std::span<const BookLevel> row) noexcept {
    const std::span<BookLevel> target = open_row(row_index, static_cast<std::uint32_t>(row.size() / 2));
    std::copy_n(row.begin(), target.size(), target.begin());
  }
  // It takes any row_index and kind.
  void prefetch_row(std::size_t row_index, UpdateKind kind) const noexcept {
    if (!is_book_kind(kind)) return;
    prefetch_book_side(reinterpret_cast<std::uintptr_t>(levels_.data()) + row_index * row_stride_ * sizeof(BookLevel),
                       max_depth_, kind, [](const void* address) { __builtin_prefetch(address, 1); });
  }
  // The kind is_book_kind, and `depth` is the instrument's after the update.
  void apply_update(std::size_t row_index, std::uint32_t depth, const Update& update) noexcept {
    if (const std::span<BookLevel> row = open_row(row_index, depth); !row.empty())
      apply_private_book_update(row, update);
  }

 private:
  std::uint32_t max_depth_;
  std::size_t row_stride_;
  std::vector<BookLevel> levels_;
};

}  // namespace furlong::detail
