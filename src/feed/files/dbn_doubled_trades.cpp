#include "feed/files/dbn_doubled_trades.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <optional>
#include <span>
#include <stdexcept>
#include <tuple>
#include <vector>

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
};

// The offsets of half of each set of equal records, such that the remaining records are in the order of the fills.
std::vector<std::uint64_t> find_copy_offsets(std::span<const TradeRecord> records) {
  if (records.size() == 1) return {};
  const std::size_t half_size = records.size() / 2;
  bool is_interleaved = !std::ranges::equal(records.first(half_size), records.subspan(half_size), {},
                                            &TradeRecord::value, &TradeRecord::value);
  std::map<TradeRecord::Value, std::vector<std::uint64_t>> offsets_by_value;
  for (std::size_t index = 0; index < records.size(); ++index) {
    offsets_by_value[records[index].value].push_back(records[index].offset);
    is_interleaved &= records[index].value == records[index - index % 2].value;
  }
  std::vector<std::uint64_t> offsets;
  for (const auto& [value, equal_offsets] : offsets_by_value) {
    for (std::size_t index = 0; index < equal_offsets.size(); ++index) {
      if (is_interleaved ? index % 2 == 1 : 2 * index >= equal_offsets.size()) offsets.push_back(equal_offsets[index]);
    }
  }
  return offsets;
}

// The error is reported when the file is decoded.
bool try_read_record(DbnReader& reader) try {
  return reader.read_record() &&
         (reader.get_header().type != DbnRecordType::kMbp1 || !reader.get_record(sizeof(dbn::TickRecord)).empty());
} catch (const std::runtime_error&) {
  return false;
}

}  // namespace

class DbnDoubledTrades::EventReader {
 public:
  using Event = std::pair<DbnInstrument, std::vector<TradeRecord>>;

  explicit EventReader(const InputFile& file) : reader_(ByteStream(file)) {}

  // The oldest event that is complete. Empty at the end.
  std::optional<Event> read_event() {
    while (!has_complete_event() && !is_at_end_) read_trade();
    if (open_events_.empty()) return std::nullopt;
    auto event = open_events_.extract(open_events_.begin());
    return Event{std::get<DbnInstrument>(event.key()), std::move(event.mapped())};
  }

 private:
  [[nodiscard]] bool has_complete_event() const {
    return !open_events_.empty() && std::get<0>(open_events_.begin()->first) < time_ns_ - DbnTradeFilter::kRetentionNs;
  }
  void read_trade() {
    is_at_end_ = !try_read_record(reader_);
    if (is_at_end_ || reader_.get_header().type != DbnRecordType::kMbp1) return;
    const auto tick = read_unaligned<dbn::TickRecord>(reader_.get_record(sizeof(dbn::TickRecord)), 0);
    if (tick.action != 'T' || (tick.flags & dbn::TickRecord::kSnapshotFlag) != 0) return;
    time_ns_ = reader_.get_time_ns();
    const DbnInstrument instrument{reader_.get_section_index(), tick.header.instrument_id};
    open_events_[{time_ns_, instrument, tick.venue_sequence}].push_back(
        {{tick.header.publisher_id, tick.header.event_time_ns, tick.price, tick.size},
         reader_.get_stream().get_offset()});
  }

  DbnReader reader_;
  std::map<std::tuple<std::int64_t, DbnInstrument, std::uint32_t>, std::vector<TradeRecord>> open_events_;
  std::int64_t time_ns_ = 0;  // Of the last trade.
  bool is_at_end_ = false;
};

DbnDoubledTrades::DbnDoubledTrades(const InputFile& file) {
  std::map<DbnInstrument, InstrumentEvents> instruments;
  EventCounts file_counts;
  for (EventReader reader(file); const auto event = reader.read_event();) {
    InstrumentEvents& events = instruments[event->first];
    const bool is_doubled = 2 * find_copy_offsets(event->second).size() == event->second.size();
    for (EventCounts* counts : {&events.total, &events.window, &file_counts}) {
      ++counts->event_count;
      if (is_doubled) ++counts->doubled_count;
    }
    if (events.window.event_count < kMinEventCount) continue;
    events.has_doubled_window |= events.window.is_mostly_doubled();
    events.has_single_window |= 2 * events.window.doubled_count < kMinEventCount;
    events.window = {};
  }
  for (const auto& [instrument, events] : instruments) {
    const bool is_doubled = events.total.is_mostly_doubled() &&
                            (events.total.event_count >= kMinEventCount || file_counts.is_mostly_doubled());
    if (is_doubled ? file_counts.event_count < kMinEventCount || events.has_single_window : events.has_doubled_window) {
      file.throw_error(
          fmt::format("instrument_id={} has each trade record twice in {} of {} events, which can be equal fills or a "
                      "capture of both MBP-1 and TBBO; request each schema as a file of its own",
                      instrument.second, events.total.doubled_count, events.total.event_count));
    }
    if (is_doubled) instruments_.insert(instrument);
  }
  if (!instruments_.empty()) events_ = std::make_unique<EventReader>(file);
}

DbnDoubledTrades::~DbnDoubledTrades() = default;

bool DbnDoubledTrades::is_copy(std::uint64_t offset) {
  is_copy_by_offset_.erase(is_copy_by_offset_.begin(), is_copy_by_offset_.lower_bound(offset));
  while (!is_copy_by_offset_.contains(offset)) {
    const auto event = events_->read_event();
    if (!event) return false;
    if (!contains(event->first)) continue;
    for (const TradeRecord& record : event->second) is_copy_by_offset_[record.offset] = false;
    for (const std::uint64_t copy_offset : find_copy_offsets(event->second)) is_copy_by_offset_[copy_offset] = true;
  }
  return is_copy_by_offset_[offset];
}

}  // namespace furlong
