#include "feed/files/dbn_trade_filter.hpp"

#include <algorithm>

namespace furlong {

DbnTradeFilter::Result DbnTradeFilter::add_trade(const Key& key, const Origin& origin, bool has_book) {
  while (!reports_.empty() && reports_.begin()->first.receive_time_ns < key.receive_time_ns - kRetentionNs)
    reports_.erase(reports_.begin());
  const bool is_newest = reports_.empty() || reports_.rbegin()->first < key;
  const auto [begin, end] = is_newest ? std::pair(reports_.end(), reports_.end()) : reports_.equal_range(key);
  std::uint64_t own_count = 0;
  std::uint64_t trade_count = 0;
  std::uint64_t book_count = 0;
  for (auto entry = begin; entry != end; ++entry) {
    Report& report = entry->second;
    trade_count = std::max(trade_count, report.trade_count);
    if (report.has_book) book_count = std::max(book_count, report.trade_count);
    if (report.origin == origin) own_count = report.trade_count++;
  }
  if (own_count == 0) reports_.emplace_hint(end, key, Report{origin, has_book, 1});
  return {own_count >= trade_count, own_count >= book_count};
}

}  // namespace furlong
