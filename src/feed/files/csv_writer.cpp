#include <csv.h>
#include <fmt/compile.h>
#include <fmt/format.h>

#include <algorithm>
#include <optional>
#include <stdexcept>
#include <string>
#include <utility>
#include <vector>

#include "feed/files/csv_file.hpp"
#include "feed/files/market_table.hpp"
#include "feed/files/symbol_index.hpp"

namespace furlong {
namespace {

std::string format_symbol(const Symbol& symbol) {
  std::string text(symbol.get_text());
  if (kCsvGuardedCharacters.find(text.front()) != std::string_view::npos) text.insert(0, "'");
  if (text.find_first_of(",;|\"\r\n \t") == std::string::npos) return text;
  std::string quoted(2 * text.size() + 2, '\0');
  quoted.resize(csv_write(quoted.data(), quoted.size(), text.data(), text.size()));
  return quoted;
}

// Price 0 with size 0 would be read as an absent side.
std::string format_side_size(Price price, std::uint32_t size) {
  return price == 0 && size == 0 ? "" : fmt::to_string(size);
}

// The fields from `kind` to the last one that the kind uses. Returns that column.
CsvColumn format_values(const Update& update, fmt::memory_buffer& row) {
  const auto output = fmt::appender(row);
  if (update.kind == UpdateKind::kQuote) {
    const Quote& quote = update.quote;
    fmt::format_to(output, FMT_COMPILE("quote,{},{},{},{}"), format_price(quote.bid_price),
                   format_side_size(quote.bid_price, quote.bid_size), format_price(quote.ask_price),
                   format_side_size(quote.ask_price, quote.ask_size));
    return CsvColumn::kAskSize;
  }
  if (update.kind == UpdateKind::kTrade || update.kind == UpdateKind::kLastTrade) {
    const auto& [trade, details] = update.trade_report;
    // A restated trade adds no volume, also for a program that does not know update_flags.
    const bool is_new = update.kind == UpdateKind::kTrade && (update.flags & kRefreshFlag) == 0;
    const std::string_view kind = is_new ? "trade" : "trade_summary";
    fmt::format_to(output, FMT_COMPILE("{},,,,,{},{}"), kind, format_price(trade.price), trade.size);
    if (!is_new || details == TradeDetails{}) return CsvColumn::kSize;
    const auto side = static_cast<std::size_t>(details.aggressor_side);
    fmt::format_to(output, ",,,{},{},{}", side < kCsvSideNames.size() ? kCsvSideNames[side] : "", details.venue,
                   details.conditions);
    return CsvColumn::kConditionFlags;
  }
  if (update.kind == UpdateKind::kStatus) {
    fmt::format_to(output, "status,,,,,,,{}", get_name(update.status));
    return CsvColumn::kStatus;
  }
  if (update.kind == UpdateKind::kTradeSummary) {
    const auto& [trade, volume] = update.trade_summary;
    fmt::format_to(output, "trade_summary,,,,,{},{},,{}", format_price(trade.price), trade.size, volume);
    return CsvColumn::kVolume;
  }
  if (update.kind == UpdateKind::kInvalidation) {
    fmt::format_to(output, "invalidation,,,,,,,,,,,,{}", update.invalid_fields & kAllFieldsValid);
    return CsvColumn::kInvalidFields;
  }
  if (update.kind == UpdateKind::kDefinition) {
    fmt::format_to(output, "definition,,,,,,,,,,,,{}", get_unknown_fields(update));
    return CsvColumn::kInvalidFields;
  }
  if (is_level_kind(update.kind)) {
    fmt::format_to(output, FMT_COMPILE("{}_level,,,,,{},{},,{}"), update.kind == UpdateKind::kBidLevel ? "bid" : "ask",
                   format_price(update.level.price), update.level.size, update.level.order_count);
    return CsvColumn::kVolume;
  }
  if (update.kind == UpdateKind::kBookReset) {
    fmt::format_to(output, "book_reset,,,,,,{},,{}", update.book_reset.depth, update.book_reset.level_count);
    return CsvColumn::kVolume;
  }
  if (is_user_kind(update.kind)) {
    fmt::format_to(output, "user_{},,,,,,,,,,,,,0x{:02x}", get_user_kind_index(update.kind),
                   fmt::join(std::bit_cast<std::array<std::uint8_t, sizeof(UserPayload)>>(update.user_payload), ""));
    return CsvColumn::kPayload;
  }
  fmt::format_to(output, "feed_gap");
  return CsvColumn::kKind;
}

// A trace has ids, which can change their symbols. A CSV has only symbols, and its reader defines each at its first
// row. So this class follows both, and adds the rows that keep them equal. An update can thus have any number of rows,
// of which only the last can end its feed event.
class CsvWriter {
 public:
  CsvWriter(OutputFile& output, bool has_scheduled_times)
      : output_(output), has_scheduled_times_(has_scheduled_times) {}

  // Returns the number of data rows.
  std::uint64_t write_trace(Trace& trace) {
    const std::int64_t start_time_ns = trace.get_start_time_ns();
    visit_trace(trace, [&](std::int64_t time_ns, const Update& update) {
      write_update(add_times(start_time_ns, time_ns), update);
      if (!detail::continues_event(update)) end_last_event();
    });
    flush_definition();
    flush_rows();
    if (row_count_ == 0) write_header();
    output_.commit();
    return row_count_;
  }

 private:
  struct Row {
    Symbol symbol;
    Update update;
    std::int64_t scheduled_time_ns;
    bool is_first;  // Of the file.
  };

  void write_update(std::int64_t scheduled_time_ns, const Update& update) {
    // With scheduled times, a definition that is omitted would play at the next row's.
    if (has_scheduled_times_ && scheduled_time_ns != scheduled_time_ns_) flush_definition();
    scheduled_time_ns_ = scheduled_time_ns;
    if (update.kind == UpdateKind::kFeedGap) {
      table_.apply_entry(update);
      symbols_.invalidate_definitions();
      return write_row({}, update);
    }
    const std::uint32_t id = update.instrument_id;
    const InstrumentState previous = table_.is_defined(id) ? table_.get_state(id) : InstrumentState{};
    if (update.kind == UpdateKind::kDefinition) return write_definition(previous, table_.apply_update(update));
    table_.apply_entry(update);
    if (previous.is_defined == 0 || detail::is_placeholder(update)) return;  // It changes no instrument.
    if (!previous.has_valid(kDefinitionValid) && use_symbol(previous.symbol).needs_definition)
      write_added_row(previous.symbol, make_invalidation(id, update.source_time_ns, kDefinitionValid));
    write_row(previous.symbol, update);
  }

  void write_header() {
    const auto names = std::span(kCsvColumnNames).first(kCsvColumnNames.size() - (has_scheduled_times_ ? 0 : 1));
    const std::string header = fmt::format("{}\n", fmt::join(names, ","));
    output_.append(std::as_bytes(std::span(header)));
  }

  void write_definition(const InstrumentState& previous, const Update& definition) {
    const bool is_repeated = previous.symbol == definition.symbol;
    if (is_repeated && previous.has_valid(kDefinitionValid)) return;
    const Update invalidation = make_invalidation(0, definition.source_time_ns, kAllFieldsValid);
    if (!is_repeated && previous.valid_fields != 0) write_added_row(previous.symbol, invalidation);
    const SymbolIndex::Entry entry = use_symbol(definition.symbol);
    if (!is_repeated && !entry.is_new) {  // The symbol starts anew, but a CSV's reader would keep its state.
      write_added_row(definition.symbol, invalidation);
      return table_.emit_instrument(definition.instrument_id, [&](Update update) {
        update.source_time_ns = definition.source_time_ns;
        write_added_row(definition.symbol, update);
      });
    }
    const bool opens_state = row_count_ == 0 && !pending_definition_ && opens_with_state(definition);
    if (opens_state || !entry.needs_definition || detail::may_invalidate_instrument(definition))
      return write_row(definition.symbol, definition);
    flush_definition();
    pending_definition_ = definition;
  }

  SymbolIndex::Entry use_symbol(const Symbol& symbol) {
    if (const auto entry = symbols_.find_or_add(symbol)) return *entry;
    throw std::runtime_error(fmt::format("the input has more than {} symbols", symbols_.get_max_instruments()));
  }

  void flush_definition() {
    if (const auto definition = std::exchange(pending_definition_, std::nullopt))
      append_row(definition->symbol, *definition);
  }

  void end_last_event() noexcept {
    if (pending_definition_) {
      end_event(*pending_definition_);
    } else if (!event_rows_.empty()) {
      end_event(event_rows_.back().update);
    }
  }

  void write_added_row(const Symbol& symbol, Update update) {
    continue_event(update);
    write_row(symbol, update);
  }

  void write_row(const Symbol& symbol, const Update& update) {
    // An opening state must name each of its symbols, and a refresh with an earlier time would define its symbol too
    // early. A definition that only another kind of row implies can end its event.
    // The first row may need its payload for kCsvStartPayload.
    if (pending_definition_ && pending_definition_->symbol == symbol &&
        !(row_count_ == 0 && is_user_kind(update.kind)) &&
        ((update.flags & kRefreshFlag) == 0 ? !detail::continues_event(*pending_definition_)
                                            : pending_definition_->source_time_ns <= update.source_time_ns) &&
        (pending_definition_->flags & ~update.flags & kRefreshFlag) == 0)
      pending_definition_.reset();
    flush_definition();
    append_row(symbol, update);
  }

  void append_row(const Symbol& symbol, const Update& update) {
    if (row_count_ == 0) {
      has_scheduled_times_ |= opens_with_state(update);
      write_header();
    }
    if (!event_rows_.empty() &&
        (!detail::continues_event(event_rows_.back().update) ||
         event_rows_.back().scheduled_time_ns != scheduled_time_ns_ || event_rows_.size() == kMaxCsvEventRowCount)) {
      flush_rows();
    }
    event_rows_.push_back({symbol, update, scheduled_time_ns_, row_count_++ == 0});
  }

  // Without scheduled times, a later source time would end the event.
  void flush_rows() {
    const auto is_later = [](const Row& row, const Row& next) {
      return next.update.source_time_ns > row.update.source_time_ns;
    };
    const bool is_deferred =
        !has_scheduled_times_ && std::ranges::adjacent_find(event_rows_, is_later) != event_rows_.end();
    for (const Row& row : event_rows_) format_row(row, is_deferred && &row != &event_rows_.back());
    event_rows_.clear();
  }

  void format_row(const Row& row, bool is_deferred) {
    const auto& [symbol, update, scheduled_time_ns, is_first] = row;
    row_.clear();
    fmt::format_to(fmt::appender(row_), FMT_COMPILE("{},{},"), update.source_time_ns,
                   symbol == Symbol{} ? "" : format_symbol(symbol));
    auto column = static_cast<std::size_t>(format_values(update, row_));
    for (; column != static_cast<std::size_t>(CsvColumn::kPayload); ++column) row_.push_back(',');
    if (is_first && has_scheduled_times_) row_.append(kCsvStartPayload);
    row_.push_back(',');
    const bool is_refresh_in_event = (update.flags & kRefreshFlag) != 0 && detail::has_continuing_flags(update);
    const int flags = (update.flags & (is_refresh_in_event ? kCsvFlags : kCsvFlags & ~kRefreshInEventFlag)) |
                      (is_deferred ? kCsvDeferredFlag : 0);
    if (flags != kEndOfEventFlag) fmt::format_to(fmt::appender(row_), FMT_COMPILE("{}"), flags);
    if (has_scheduled_times_) fmt::format_to(fmt::appender(row_), FMT_COMPILE(",{}"), scheduled_time_ns);
    row_.push_back('\n');
    output_.append(std::as_bytes(std::span(row_.data(), row_.size())));
  }

  OutputFile& output_;
  bool has_scheduled_times_;
  MarketTable table_;
  SymbolIndex symbols_{kMaxFeedInstruments};  // As the reader will have them.
  std::optional<Update> pending_definition_;  // It needs no row if the next row has its symbol.
  std::vector<Row> event_rows_;               // The last rows, which are of one event and one scheduled time.
  fmt::memory_buffer row_;
  std::uint64_t row_count_ = 0;
  std::int64_t scheduled_time_ns_ = 0;  // Of the current update, on the trace's own clock.
};

}  // namespace

std::uint64_t write_csv_feed(Trace& trace, OutputFile& output) { return CsvWriter(output, false).write_trace(trace); }

std::uint64_t write_scheduled_csv_feed(Trace& trace, OutputFile& output) {
  return CsvWriter(output, true).write_trace(trace);
}

}  // namespace furlong
