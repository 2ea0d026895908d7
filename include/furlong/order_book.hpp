#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <span>
#include <unordered_map>
#include <vector>

#include "furlong/book.hpp"

// For feed handlers. The results depend only on the book, so handlers that started at different times agree.
namespace furlong {

// Calls emit(update) with the fewest updates that turn `previous` into `book`: one for each level that is new, has
// changed or was removed, and none for a level that only leaves the depth. It restates a book of another depth, so
// `previous` can be empty. No update has a flag, so the caller ends their event.
template <typename Emit>
void emit_book_changes(std::uint32_t instrument_id, const Book& previous, const Book& book, Emit&& emit) {
  if (previous.depth != book.depth) return restate_book(instrument_id, book, emit);
  const auto emit_side = [&](std::span<const BookLevel> old_levels, std::span<const BookLevel> levels, auto make_level,
                             auto is_better) {
    const auto emit_level = [&](const BookLevel& level) {
      Update update = make_level(instrument_id, book.source_time_ns, level);
      update.flags = 0;
      emit(update);
    };
    // Removals are first, so that no insertion drops a level that stays.
    auto kept = levels.begin();
    for (const BookLevel& old_level : old_levels) {
      while (kept != levels.end() && is_better(kept->price, old_level.price)) ++kept;
      if (kept == levels.end() ? levels.size() < book.depth : kept->price != old_level.price)
        emit_level({old_level.price, 0, 0});
    }
    auto old_level = old_levels.begin();
    for (const BookLevel& level : levels) {
      while (old_level != old_levels.end() && is_better(old_level->price, level.price)) ++old_level;
      if (old_level == old_levels.end() || *old_level != level) emit_level(level);
    }
  };
  emit_side(previous.get_bids(), book.get_bids(), make_bid_level, [](Price left, Price right) { return left > right; });
  emit_side(previous.get_asks(), book.get_asks(), make_ask_level, [](Price left, Price right) { return left < right; });
}

// One instrument's orders, summed by price. A call that contradicts them fails and changes nothing. The book may then
// lack orders, so its handler invalidates the quote and the book.
class OrderBook {
 public:
  struct Order {
    bool is_buy = false;
    Price price = 0;
    std::uint64_t size = 0;
  };

  // False if order_id exists, or the order has no size or no price.
  [[nodiscard]] bool add_order(std::uint64_t order_id, const Order& order) {
    if (order.size == 0 || order.price == kNoPrice || !orders_.emplace(order_id, order).second) return false;
    std::vector<Level>& levels = order.is_buy ? bids_ : asks_;
    auto level = find_level(levels, order);
    if (level == levels.end() || level->price != order.price) level = levels.insert(level, {order.price, 0, 0});
    level->size += order.size;
    ++level->order_count;
    return true;
  }
  // Both return the order as it was. Empty if order_id does not exist, or has less than `size`.
  [[nodiscard]] std::optional<Order> reduce_order(std::uint64_t order_id, std::uint64_t size) {
    const auto entry = orders_.find(order_id);
    return entry != orders_.end() && size <= entry->second.size ? std::optional(reduce_entry(entry, size))
                                                                : std::nullopt;
  }
  [[nodiscard]] std::optional<Order> delete_order(std::uint64_t order_id) {
    const auto entry = orders_.find(order_id);
    return entry != orders_.end() ? std::optional(reduce_entry(entry, entry->second.size)) : std::nullopt;
  }

  // In both, a level's size saturates at 2^32 - 1.
  [[nodiscard]] Quote get_quote() const noexcept {
    BookLevel bid{kNoPrice, 0, 0};
    BookLevel ask = bid;
    copy_best_levels(bids_, {&bid, 1});
    copy_best_levels(asks_, {&ask, 1});
    return {bid.price, ask.price, bid.size, ask.size};
  }
  [[nodiscard]] Book get_book(std::uint32_t depth, std::int64_t source_time_ns) const noexcept {
    Book book{source_time_ns, static_cast<std::uint16_t>(std::min(depth, kMaxBookDepth))};
    book.bid_count = copy_best_levels(bids_, std::span(book.bids).first(book.depth));
    book.ask_count = copy_best_levels(asks_, std::span(book.asks).first(book.depth));
    return book;
  }

 private:
  struct Level {
    Price price;
    std::uint64_t size;
    std::uint32_t order_count;
  };
  using Orders = std::unordered_map<std::uint64_t, Order>;

  // The first level that is not worse than the order's price.
  [[nodiscard]] static std::vector<Level>::iterator find_level(std::vector<Level>& levels, const Order& order) {
    return std::partition_point(levels.begin(), levels.end(), [&](const Level& level) {
      return order.is_buy ? level.price < order.price : level.price > order.price;
    });
  }
  Order reduce_entry(Orders::iterator entry, std::uint64_t size) {
    const Order order = entry->second;
    std::vector<Level>& levels = order.is_buy ? bids_ : asks_;
    const auto level = find_level(levels, order);
    level->size -= size;
    entry->second.size -= size;
    if (size != order.size) return order;
    orders_.erase(entry);
    if (--level->order_count == 0) levels.erase(level);
    return order;
  }
  static std::uint16_t copy_best_levels(const std::vector<Level>& levels, std::span<BookLevel> best_levels) noexcept {
    const std::size_t count = std::min(levels.size(), best_levels.size());
    for (std::size_t index = 0; index < count; ++index) {
      const Level& level = levels[levels.size() - 1 - index];
      best_levels[index] = {level.price, static_cast<std::uint32_t>(std::min<std::uint64_t>(level.size, UINT32_MAX)),
                            level.order_count};
    }
    return static_cast<std::uint16_t>(count);
  }

  Orders orders_;
  // The best level is last, because most changes are near it.
  std::vector<Level> bids_;
  std::vector<Level> asks_;
};

}  // namespace furlong
