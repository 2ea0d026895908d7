#include "feed/files/dbn_doubled_trades.hpp"

#include <fmt/format.h>

#include <map>
#include <optional>
#include <stdexcept>
#include <tuple>
#include <utility>

#include "feed/files/dbn_records.hpp"
#include "feed/files/dbn_trade_filter.hpp"

namespace furlong {
namespace {

// This many trade records that are mostly pairs are taken for two schemas, and not for equal fills.
constexpr std::uint64_t kMinRecordCount = 40;

struct TradeCounts {
  std::uint64_t record_count = 0;
  std::uint64_t pair_count = 0;

  [[nodiscard]] bool has_mostly_pairs() const noexcept { return 9 * pair_count > 4 * record_count; }
};

struct InstrumentCounts {
  TradeCounts total;
  TradeCounts window;  // Of fewer than kMinRecordCount records.
  bool has_doubled_window = false;
  std::optional<std::int64_t> pair_time_ns;  // Of the last pair.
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
  std::map<DbnInstrument, InstrumentCounts> counts;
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
    InstrumentCounts& own_counts = counts[instrument];
    // One sweep can have many equal fills, so the window takes only the first pair of each time.
    const bool is_in_window = own_counts.pair_time_ns != reader.get_time_ns();
    if (!is_first) own_counts.pair_time_ns = reader.get_time_ns();
    for (TradeCounts* target : {&own_counts.total, &own_counts.window, &file_counts}) {
      if (target == &own_counts.window && !is_in_window) continue;
      ++target->record_count;
      if (!is_first) ++target->pair_count;
    }
    if (own_counts.window.record_count == kMinRecordCount)
      own_counts.has_doubled_window |= std::exchange(own_counts.window, {}).has_mostly_pairs();
  }
  std::set<DbnInstrument> instruments;
  for (const auto& [instrument, own_counts] : counts) {
    const bool is_doubled = own_counts.total.has_mostly_pairs() &&
                            (own_counts.total.record_count >= kMinRecordCount || file_counts.has_mostly_pairs());
    if (is_doubled ? file_counts.record_count < kMinRecordCount : own_counts.has_doubled_window) {
      file.throw_error(
          fmt::format("instrument_id={} has {} pairs among {} trade records, which can be equal fills or a capture of "
                      "both MBP-1 and TBBO; request each schema as a file of its own",
                      instrument.second, own_counts.total.pair_count, own_counts.total.record_count));
    }
    if (is_doubled) instruments.insert(instrument);
  }
  return instruments;
}

}  // namespace furlong
