#include "feed/files/dbn_doubled_trades.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <span>
#include <stdexcept>
#include <tuple>

#include "feed/files/dbn_records.hpp"
#include "feed/files/dbn_trade_filter.hpp"

namespace furlong {
namespace {

// This many events that are mostly doubled are taken for two schemas, and not for equal fills.
constexpr std::uint64_t kMinEventCount = 20;

struct TradeRecord {
  using Value = std::tuple<std::uint16_t, std::int64_t, Price, std::uint32_t>;  // Publisher, ts_event, price and size.
  Value value;
  std::uint64_t offset;
};

struct EventCounts {
  std::uint64_t event_count = 0;
  std::uint64_t doubled_count = 0;

  [[nodiscard]] bool is_mostly_doubled() const noexcept { return 5 * doubled_count > 4 * event_count; }
};

struct InstrumentEvents {
  EventCounts total;
  EventCounts window;  // Of fewer than kMinEventCount events.
  bool has_doubled_window = false;
  bool has_single_window = false;  // Under half of its events were doubled.
  std::vector<std::uint64_t> copy_offsets;
};

// Appends the offsets of half of each set of equal records, such that the remaining records are in the order of the
// fills. Returns true if the event is doubled.
bool append_copy_offsets(std::span<const TradeRecord> records, std::vector<std::uint64_t>& offsets) {
  if (records.size() == 1) return false;
  const std::size_t half_size = records.size() / 2;
  bool is_interleaved = !std::ranges::equal(records.first(half_size), records.subspan(half_size), {},
                                            &TradeRecord::value, &TradeRecord::value);
  std::map<TradeRecord::Value, std::vector<std::uint64_t>> offsets_by_value;
  for (std::size_t index = 0; index < records.size(); ++index) {
    offsets_by_value[records[index].value].push_back(records[index].offset);
    is_interleaved &= records[index].value == records[index - index % 2].value;
  }
  const std::size_t initial_size = offsets.size();
  for (const auto& [value, equal_offsets] : offsets_by_value) {
    for (std::size_t index = 0; index < equal_offsets.size(); ++index) {
      if (is_interleaved ? index % 2 == 1 : 2 * index >= equal_offsets.size()) offsets.push_back(equal_offsets[index]);
    }
  }
  return 2 * (offsets.size() - initial_size) == records.size();
}

// The error is reported when the file is decoded.
bool try_read_record(DbnReader& reader) try {
  return reader.read_record() &&
         (reader.get_header().type != DbnRecordType::kMbp1 || !reader.get_record(sizeof(dbn::TickRecord)).empty());
} catch (const std::runtime_error&) {
  return false;
}

}  // namespace

DbnCopyOffsets find_doubled_instruments(const InputFile& file) {
  std::map<std::tuple<std::int64_t, DbnInstrument, std::uint32_t>, std::vector<TradeRecord>> open_events;
  std::map<DbnInstrument, InstrumentEvents> instruments;
  EventCounts file_counts;
  const auto close_oldest_event = [&] {
    const auto event = open_events.extract(open_events.begin());
    InstrumentEvents& events = instruments[std::get<DbnInstrument>(event.key())];
    const bool is_doubled = append_copy_offsets(event.mapped(), events.copy_offsets);
    for (EventCounts* counts : {&events.total, &events.window, &file_counts}) {
      ++counts->event_count;
      if (is_doubled) ++counts->doubled_count;
    }
    if (events.window.event_count < kMinEventCount) return;
    events.has_doubled_window |= events.window.is_mostly_doubled();
    events.has_single_window |= 2 * events.window.doubled_count < kMinEventCount;
    events.window = {};
  };
  for (DbnReader reader{ByteStream(file)}; try_read_record(reader);) {
    if (reader.get_header().type != DbnRecordType::kMbp1) continue;
    const auto tick = read_unaligned<dbn::TickRecord>(reader.get_record(sizeof(dbn::TickRecord)), 0);
    if (tick.action != 'T' || (tick.flags & dbn::TickRecord::kSnapshotFlag) != 0) continue;
    while (!open_events.empty() &&
           std::get<0>(open_events.begin()->first) < reader.get_time_ns() - DbnTradeFilter::kRetentionNs)
      close_oldest_event();
    const DbnInstrument instrument{reader.get_section_index(), tick.header.instrument_id};
    open_events[{reader.get_time_ns(), instrument, tick.venue_sequence}].push_back(
        {{tick.header.publisher_id, tick.header.event_time_ns, tick.price, tick.size},
         reader.get_stream().get_offset()});
  }
  while (!open_events.empty()) close_oldest_event();

  DbnCopyOffsets copy_offsets;
  for (auto& [instrument, events] : instruments) {
    const bool is_doubled = events.total.is_mostly_doubled() &&
                            (events.total.event_count >= kMinEventCount || file_counts.is_mostly_doubled());
    if (is_doubled ? file_counts.event_count < kMinEventCount || events.has_single_window : events.has_doubled_window) {
      file.throw_error(
          fmt::format("instrument_id={} has each trade record twice in {} of {} events, which can be equal fills or a "
                      "capture of both MBP-1 and TBBO; request each schema as a file of its own",
                      instrument.second, events.total.doubled_count, events.total.event_count));
    }
    if (!is_doubled) continue;
    std::ranges::sort(events.copy_offsets);
    copy_offsets[instrument] = std::move(events.copy_offsets);
  }
  return copy_offsets;
}

}  // namespace furlong
