#pragma once

#include <cstdint>
#include <optional>
#include <span>

#include "feed/files/dbn_records.hpp"
#include "furlong/order_book.hpp"

// The books of DBN's MBP-10 and MBO records.
namespace furlong::dbn {

// The best `depth` levels of an MBP-10 record, or all ten. Empty if a side is not sorted by price.
[[nodiscard]] std::optional<Book> load_book(std::span<const std::byte> record, std::uint32_t depth,
                                            std::int64_t source_time_ns) noexcept;

[[nodiscard]] inline Quote get_best_quote(const Book& book) noexcept {
  return {book.bid_count != 0 ? book.bids[0].price : kNoPrice, book.ask_count != 0 ? book.asks[0].price : kNoPrice,
          book.bids[0].size, book.asks[0].size};
}

struct OrderRecord {
  static constexpr std::uint8_t kTopOfBookFlag = 0x40;  // The other flags are those of a TickRecord.

  DbnRecordHeader header;
  std::uint64_t order_id;
  Price price;
  std::uint32_t size;
  std::uint8_t flags;
  std::uint8_t channel_id;
  char action;
  char side;
  std::int64_t receive_time_ns;
  std::uint32_t unused;
  std::uint32_t venue_sequence;
};
static_assert(sizeof(OrderRecord) == 56);

// Follows the MBO records of one instrument of one publisher.
class OrderTracker {
 public:
  // False if the record changes an order while the orders are unknown, or makes them unknown.
  [[nodiscard]] bool apply_record(const OrderRecord& record);
  [[nodiscard]] bool has_book() const noexcept { return orders_.has_value(); }
  // Empty before a clear or a snapshot, and after a record that contradicts the orders or is flagged as possibly bad.
  [[nodiscard]] std::optional<Book> get_book(std::uint32_t depth, std::int64_t source_time_ns) const noexcept {
    return orders_ ? std::optional(orders_->get_book(depth, source_time_ns)) : std::nullopt;
  }

 private:
  [[nodiscard]] bool change_order(const OrderRecord& record);

  std::optional<OrderBook> orders_;
  std::optional<std::int64_t> snapshot_time_ns_;  // The ts_recv of a snapshot that has not ended.
};

}  // namespace furlong::dbn
