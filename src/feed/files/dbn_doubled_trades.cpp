#include "feed/files/dbn_doubled_trades.hpp"

#include <map>
#include <stdexcept>
#include <tuple>

#include "feed/files/dbn_records.hpp"
#include "feed/files/dbn_trade_filter.hpp"

namespace furlong {
namespace {

// With fewer trade records, an instrument's pairs count only if most trades of the whole file are pairs too.
constexpr std::uint64_t kMinRecordCount = 40;

struct TradeCounts {
  std::uint64_t record_count = 0;
  std::uint64_t pair_count = 0;

  [[nodiscard]] bool has_mostly_pairs() const noexcept { return pair_count > 4 * (record_count - 2 * pair_count); }
};

// The error is reported when the file is decoded.
bool try_read_record(DbnReader& reader) try {
  return reader.read_record() &&
         (reader.get_header().type != DbnRecordType::kMbp1 || !reader.get_record(sizeof(dbn::TickRecord)).empty());
} catch (const std::runtime_error&) {
  return false;
}

}  // namespace

std::set<DbnInstrument> find_doubled_instruments(const InputFile& file) {
  std::set<std::tuple<std::int64_t, DbnInstrument, std::uint32_t, Price, std::uint32_t>> unpaired_trades;
  std::map<DbnInstrument, TradeCounts> counts;
  TradeCounts file_counts;
  for (DbnReader reader{ByteStream(file)}; try_read_record(reader);) {
    if (reader.get_header().type != DbnRecordType::kMbp1) continue;
    const auto tick = read_unaligned<dbn::TickRecord>(reader.get_record(sizeof(dbn::TickRecord)), 0);
    if (tick.action != 'T' || tick.venue_sequence == 0) continue;
    while (!unpaired_trades.empty() &&
           std::get<0>(*unpaired_trades.begin()) < reader.get_time_ns() - DbnTradeFilter::kRetentionNs)
      unpaired_trades.erase(unpaired_trades.begin());
    const DbnInstrument instrument{reader.get_section_index(), tick.header.instrument_id};
    const auto [trade, is_first] =
        unpaired_trades.emplace(reader.get_time_ns(), instrument, tick.venue_sequence, tick.price, tick.size);
    if (!is_first) unpaired_trades.erase(trade);
    for (TradeCounts* target : {&counts[instrument], &file_counts}) {
      ++target->record_count;
      if (!is_first) ++target->pair_count;
    }
  }
  std::set<DbnInstrument> instruments;
  for (const auto& [instrument, own_counts] : counts) {
    if (own_counts.has_mostly_pairs() && (own_counts.record_count >= kMinRecordCount || file_counts.has_mostly_pairs()))
      instruments.insert(instrument);
  }
  return instruments;
}

}  // namespace furlong
