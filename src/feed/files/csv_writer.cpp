#include <csv.h>
#include <fmt/compile.h>
#include <fmt/format.h>

#include <string>
#include <vector>

#include "feed/files/csv_file.hpp"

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

// The fields from `kind` to the last one that the kind uses. Returns that column.
CsvColumn format_values(const Update& update, fmt::memory_buffer& row) {
  const auto output = fmt::appender(row);
  if (update.kind == UpdateKind::kQuote) {
    const Quote& quote = update.quote;
    fmt::format_to(output, FMT_COMPILE("quote,{},{},{},{}"), format_price(quote.bid_price), quote.bid_size,
                   format_price(quote.ask_price), quote.ask_size);
    return CsvColumn::kAskSize;
  }
  if (update.kind == UpdateKind::kTrade) {
    const auto& [trade, details] = update.trade_report;
    fmt::format_to(output, FMT_COMPILE("trade,,,,,{},{}"), format_price(trade.price), trade.size);
    if (details == TradeDetails{}) return CsvColumn::kSize;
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
  if (is_user_kind(update.kind)) {
    fmt::format_to(output, "user_{},,,,,,,,,,,,,0x{:02x}", get_user_kind_index(update.kind),
                   fmt::join(std::bit_cast<std::array<std::uint8_t, sizeof(UserPayload)>>(update.user_payload), ""));
    return CsvColumn::kPayload;
  }
  fmt::format_to(output, "feed_gap");
  return CsvColumn::kKind;
}

}  // namespace

std::uint64_t write_csv_feed(Trace& trace, OutputFile& output) {
  const std::string header = fmt::format("{}\n", fmt::join(kCsvColumnNames, ","));
  output.append(std::as_bytes(std::span(header)));
  std::vector<std::string> symbols;  // By id, as written. Empty if undefined.
  fmt::memory_buffer row;
  std::uint64_t row_count = 0;
  visit_trace(trace, [&](std::int64_t /*time_ns*/, const Update& update) {
    const std::uint32_t id = update.instrument_id;
    if (update.kind == UpdateKind::kDefinition) {
      if (id >= symbols.size()) symbols.resize(id + 1);
      symbols[id] = format_symbol(update.symbol);
      return;
    }
    const bool is_gap = update.kind == UpdateKind::kFeedGap;
    if (!is_gap && (id >= symbols.size() || symbols[id].empty())) return;  // It would change no state.
    row.clear();
    fmt::format_to(fmt::appender(row), FMT_COMPILE("{},{},"), update.source_time_ns,
                   is_gap ? std::string_view() : symbols[id]);
    auto column = static_cast<std::size_t>(format_values(update, row));
    while (++column != kCsvColumnNames.size()) row.push_back(',');
    row.push_back('\n');
    output.append(std::as_bytes(std::span(row.data(), row.size())));
    ++row_count;
  });
  output.commit();
  return row_count;
}

}  // namespace furlong
