#pragma once

#include <map>
#include <utility>

#include "furlong/book.hpp"

namespace furlong::test_support {

// The rules of docs/depth.md, on ordered maps. It takes the updates of one id, and shares no logic with the product.
class BookModel {
 public:
  void apply_update(const Update& update) {
    if (update.kind == UpdateKind::kDefinition && std::exchange(symbol_, update.symbol) != update.symbol) book_ = {};
    if (update.kind == UpdateKind::kBookReset) {
      book_ = {.source_time_ns = update.source_time_ns,
               .depth = static_cast<std::uint16_t>(update.book_reset.depth),
               .missing_level_count = static_cast<std::uint16_t>(update.book_reset.level_count)};
      sides_ = {};
    }
    if (!is_level_kind(update.kind) || book_.depth == 0) return;
    book_.source_time_ns = update.source_time_ns;
    if (book_.missing_level_count != 0) --book_.missing_level_count;
    const bool is_ask = update.kind == UpdateKind::kAskLevel;
    auto& side = sides_[is_ask ? 1 : 0];
    const Price rank = is_ask ? update.level.price : -update.level.price;
    side[rank] = {update.level.price, update.level.size, update.level.order_count};
    if (update.level.size == 0) side.erase(rank);
    if (side.size() > book_.depth) side.erase(std::prev(side.end()));
  }

  [[nodiscard]] Book get_book() const {
    Book book = book_;
    if (book.depth == 0) return book;
    for (const auto& [rank, level] : sides_[0]) book.bids[book.bid_count++] = level;
    for (const auto& [rank, level] : sides_[1]) book.asks[book.ask_count++] = level;
    return book;
  }

 private:
  Symbol symbol_{};
  Book book_;
  std::array<std::map<Price, BookLevel>, 2> sides_;
};

}  // namespace furlong::test_support
