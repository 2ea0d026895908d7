// One instrument's displayed orders, and their best prices.
#pragma once

#include <furlong/update.hpp>

#include <cstdint>
#include <map>
#include <unordered_map>

namespace itch {

struct Order {
  bool is_buy = false;
  furlong::Price price = 0;
  std::uint64_t share_count = 0;
};

// A change that contradicts the book throws std::runtime_error, because the book would stay wrong.
class OrderBook {
 public:
  void add_order(std::uint64_t reference, const Order& order);
  // These return the order as it was.
  Order reduce_order(std::uint64_t reference, std::uint64_t share_count);
  Order delete_order(std::uint64_t reference);

  [[nodiscard]] furlong::Quote get_quote() const;

 private:
  using Levels = std::map<furlong::Price, std::uint64_t>;  // The share count at each price.

  Order& find_order(std::uint64_t reference);
  Levels& get_levels(const Order& order) { return order.is_buy ? bids_ : asks_; }

  std::unordered_map<std::uint64_t, Order> orders_;
  Levels bids_;
  Levels asks_;
};

}  // namespace itch
