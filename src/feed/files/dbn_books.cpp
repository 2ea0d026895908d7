#include "feed/files/dbn_books.hpp"

#include <algorithm>
#include <array>
#include <functional>

namespace furlong::dbn {

std::optional<Book> load_book(std::span<const std::byte> record, std::uint32_t depth,
                              std::int64_t source_time_ns) noexcept {
  Book book{source_time_ns, static_cast<std::uint16_t>(std::min(depth, kLevelCount))};
  for (std::size_t index = 0; index < book.depth; ++index) {
    const Quote level = load_level(record, index);
    const auto counts =
        read_unaligned<std::array<std::uint32_t, 2>>(record, sizeof(TickRecord) + index * kLevelSize + sizeof(Quote));
    if (level.bid_price != kNoPrice && level.bid_size != 0)
      book.bids[book.bid_count++] = {level.bid_price, level.bid_size, convert_size(counts[0])};
    if (level.ask_price != kNoPrice && level.ask_size != 0)
      book.asks[book.ask_count++] = {level.ask_price, level.ask_size, convert_size(counts[1])};
  }
  const auto is_sorted = [](std::span<const BookLevel> levels, auto is_misordered) {
    return std::ranges::adjacent_find(levels, is_misordered, &BookLevel::price) == levels.end();
  };
  const bool is_valid =
      is_sorted(book.get_bids(), std::less_equal()) && is_sorted(book.get_asks(), std::greater_equal());
  return is_valid ? std::optional(book) : std::nullopt;
}

bool OrderTracker::apply_record(const OrderRecord& record) {
  // Older files have no clear before a snapshot.
  const bool is_snapshot = (record.flags & TickRecord::kSnapshotFlag) != 0;
  if (record.action == 'R' || (is_snapshot && snapshot_time_ns_ != record.receive_time_ns)) orders_.emplace();
  snapshot_time_ns_.reset();
  if (is_snapshot && (record.flags & TickRecord::kLastFlag) == 0) snapshot_time_ns_ = record.receive_time_ns;
  const bool changes_order = record.action == 'A' || record.action == 'M' || record.action == 'C';
  if ((record.flags & TickRecord::kBadBookFlag) == 0 && (!changes_order || (orders_ && change_order(record))))
    return true;
  orders_.reset();
  return false;
}

bool OrderTracker::change_order(const OrderRecord& record) {
  OrderBook& orders = *orders_;  // NOLINT(bugprone-unchecked-optional-access): the caller checks it.
  if (record.action == 'C') return orders.reduce_order(record.order_id, record.size).has_value();
  if (record.side != 'B' && record.side != 'A') return false;
  // A top-of-book record replaces its side, and a modification states the whole order, also one that is new.
  const bool is_top = (record.flags & OrderRecord::kTopOfBookFlag) != 0;
  const std::uint64_t order_id = is_top ? static_cast<std::uint8_t>(record.side) : record.order_id;
  if (is_top || record.action == 'M') static_cast<void>(orders.delete_order(order_id));
  if (record.size == 0 || (is_top && record.price == kNoPrice)) return true;
  return orders.add_order(order_id, {record.side == 'B', record.price, record.size});
}

}  // namespace furlong::dbn
