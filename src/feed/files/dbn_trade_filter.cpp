#include "feed/files/dbn_trade_filter.hpp"

#include <algorithm>

namespace furlong {

DbnTradeFilter::Result DbnTradeFilter::add_trade(const Key& key, std::uint32_t venue_sequence, const Origin& origin,
                                                 bool has_book) {
  while (!reports_.empty() && reports_.begin()->first.receive_time_ns < key.receive_time_ns - kRetentionNs)
    reports_.erase(reports_.begin());
  const bool is_newest = reports_.empty() || reports_.rbegin()->first < key;
  const auto [begin, end] = is_newest ? std::pair(reports_.end(), reports_.end()) : reports_.equal_range(key);
  Report* own_report = nullptr;
  std::map<Origin, std::uint64_t> counts;
  std::uint64_t own_count = 0;
  std::uint64_t trade_count = 0;
  std::uint64_t book_count = 0;
  for (auto entry = begin; entry != end; ++entry) {
    Report& report = entry->second;
    if (report.venue_sequence != venue_sequence && report.venue_sequence != 0 && venue_sequence != 0) continue;
    const std::uint64_t count = counts[report.origin] += report.trade_count;
    trade_count = std::max(trade_count, count);
    if (report.has_book) book_count = std::max(book_count, count);
    if (report.origin != origin) continue;
    own_count = count;
    if (report.venue_sequence == venue_sequence) own_report = &report;
  }
  if (own_report == nullptr)
    own_report = &reports_.emplace_hint(end, key, Report{origin, venue_sequence, has_book})->second;
  ++own_report->trade_count;
  return {own_count >= trade_count, own_count >= book_count, own_report->trade_count > 1};
}

}  // namespace furlong
