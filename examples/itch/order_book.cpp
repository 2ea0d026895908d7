#include "order_book.hpp"

#include <algorithm>
#include <stdexcept>
#include <string>

namespace itch {
namespace {

[[noreturn]] void throw_order_error(std::uint64_t reference, const std::string& text) {
  throw std::runtime_error("order_reference=" + std::to_string(reference) + ' ' + text);
}

std::uint32_t clamp_size(std::uint64_t share_count) { return std::min<std::uint64_t>(share_count, UINT32_MAX); }

}  // namespace

void OrderBook::add_order(std::uint64_t reference, const Order& order) {
  if (order.share_count == 0) throw_order_error(reference, "has share_count=0");
  if (!orders_.emplace(reference, order).second) throw_order_error(reference, "is already in the book");
  get_levels(order)[order.price] += order.share_count;
}

Order OrderBook::reduce_order(std::uint64_t reference, std::uint64_t share_count) {
  Order& order = find_order(reference);
  const Order previous = order;
  if (share_count > order.share_count) {
    throw_order_error(reference, "has fewer shares than the reduction by share_count=" + std::to_string(share_count));
  }
  Levels& levels = get_levels(order);
  const auto level = levels.find(order.price);
  level->second -= share_count;
  order.share_count -= share_count;
  if (level->second == 0) levels.erase(level);
  if (order.share_count == 0) orders_.erase(reference);
  return previous;
}

Order OrderBook::delete_order(std::uint64_t reference) {
  return reduce_order(reference, find_order(reference).share_count);
}

furlong::Quote OrderBook::get_quote() const {
  furlong::Quote quote{furlong::kNoPrice, furlong::kNoPrice, 0, 0};
  if (!bids_.empty()) {
    quote.bid_price = bids_.rbegin()->first;
    quote.bid_size = clamp_size(bids_.rbegin()->second);
  }
  if (!asks_.empty()) {
    quote.ask_price = asks_.begin()->first;
    quote.ask_size = clamp_size(asks_.begin()->second);
  }
  return quote;
}

Order& OrderBook::find_order(std::uint64_t reference) {
  const auto entry = orders_.find(reference);
  if (entry == orders_.end()) throw_order_error(reference, "is not in the book");
  return entry->second;
}

}  // namespace itch
