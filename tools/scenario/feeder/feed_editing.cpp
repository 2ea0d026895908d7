#include "scenario/feeder/feed_editing.hpp"

#include <algorithm>
#include <random>
#include <utility>
#include <vector>

#include "scenario/records/feed_schedule.hpp"

namespace furlong::scenario {
namespace {

// Removes the file's checksum.
std::span<FeedRecord> make_records_editable(const MappedFile& file, const std::string& path) {
  const std::size_t record_count = parse_feed_file(file, path).size();
  constexpr std::size_t kHeaderSize = 64;
  std::ranges::fill(file.get_bytes().first(kHeaderSize).last(sizeof(std::uint64_t)), std::byte{});
  return {reinterpret_cast<FeedRecord*>(&file.get_bytes()[kHeaderSize]), record_count};
}

}  // namespace

void retime_feed_file(const std::string& path, std::span<const std::int64_t> times_ns) {
  std::vector<std::pair<std::int64_t, std::int64_t>> points_ns;
  for (std::size_t index = 1; index < times_ns.size(); index += 2)
    points_ns.emplace_back(times_ns[index - 1], times_ns[index]);
  const auto map_time_ns = [&](std::int64_t time_ns) {
    const auto end = std::ranges::find_if(points_ns, [&](const auto& point) { return point.first > time_ns; });
    const auto [old_ns, new_ns] = end == points_ns.begin() ? std::pair<std::int64_t, std::int64_t>() : *std::prev(end);
    if (end == points_ns.end()) return new_ns + time_ns - old_ns;
    const double slope = static_cast<double>(end->second - new_ns) / static_cast<double>(end->first - old_ns);
    return new_ns + static_cast<std::int64_t>(static_cast<double>(time_ns - old_ns) * slope);
  };
  const MappedFile file(path, MappedFile::Access::kReadWrite);
  for (FeedRecord& record : make_records_editable(file, path)) {
    record.time_ns = map_time_ns(record.time_ns);
    record.update.source_time_ns = map_time_ns(record.update.source_time_ns);
  }
}

void replace_traffic(const std::string& path, Traffic traffic) {
  const MappedFile file(path, MappedFile::Access::kReadWrite);
  const std::span<FeedRecord> records = make_records_editable(file, path);
  std::mt19937_64 generator(records.size());
  std::vector<Symbol> symbols;  // By id.
  for (FeedRecord& record : records) {
    Update& update = record.update;
    const std::uint32_t id = update.instrument_id;
    symbols.resize(std::max<std::size_t>(symbols.size(), id + 1));
    if (update.kind == UpdateKind::kDefinition) symbols[id] = update.symbol;
    if (update.kind != UpdateKind::kQuote && update.kind != UpdateKind::kTrade) continue;
    const std::int64_t time_ns = update.source_time_ns;
    if (traffic == Traffic::kDefinitions) {
      update = make_definition(id, time_ns, symbols[id]);
    } else if (traffic == Traffic::kStatuses) {
      update = make_status(id, time_ns, generator() % 2 == 0 ? TradingStatus::kHalted : TradingStatus::kTrading);
    } else {
      const Price bid_price = 100 * kPriceScale + static_cast<Price>(generator() % 4096) * (kPriceScale / 100);
      update = make_quote(id, time_ns, {bid_price, bid_price + 5 * kPriceScale, 100, 200});
    }
  }
}

}  // namespace furlong::scenario
