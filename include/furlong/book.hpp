#pragma once

#include <array>
#include <cstdint>
#include <span>

#include "furlong/update.hpp"

namespace furlong {

// The best `depth` price levels of each side of one instrument.
struct Book {
  std::int64_t source_time_ns = 0;  // Of its last update.
  std::uint16_t depth = 0;
  std::uint16_t bid_count = 0;
  std::uint16_t ask_count = 0;
  std::uint16_t missing_level_count = 0;  // Of a restatement that is in progress. Always 0 in a fresh book.
  // The best level is first. Those from the side's count on are zero.
  std::array<BookLevel, kMaxBookDepth> bids{};
  std::array<BookLevel, kMaxBookDepth> asks{};

  [[nodiscard]] std::span<const BookLevel> get_bids() const noexcept { return {bids.data(), bid_count}; }
  [[nodiscard]] std::span<const BookLevel> get_asks() const noexcept { return {asks.data(), ask_count}; }
  friend bool operator==(const Book&, const Book&) = default;
};

// Calls emit(update) with the updates that give the instrument this book, whatever it had: a reset, and each level.
// None has a flag, so the caller ends their event.
template <typename Emit>
void restate_book(std::uint32_t instrument_id, const Book& book, Emit&& emit) {
  const auto emit_without_flags = [&](Update update) {
    update.flags = 0;
    emit(update);
  };
  const std::uint32_t level_count = book.bid_count + book.ask_count + book.missing_level_count;
  emit_without_flags(make_book_reset(instrument_id, book.source_time_ns, {book.depth, level_count}));
  for (const BookLevel& level : book.get_bids())
    emit_without_flags(make_bid_level(instrument_id, book.source_time_ns, level));
  for (const BookLevel& level : book.get_asks())
    emit_without_flags(make_ask_level(instrument_id, book.source_time_ns, level));
}

}  // namespace furlong
