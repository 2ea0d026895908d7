#include <fmt/format.h>

#include <algorithm>
#include <charconv>
#include <cmath>
#include <limits>
#include <optional>
#include <stdexcept>
#include <utility>

#include "feed/escaped_literal.hpp"
#include "feed/files/csv_file.hpp"
#include "feed/files/csv_rows.hpp"
#include "feed/files/decimal.hpp"
#include "feed/files/row_order.hpp"
#include "feed/files/symbol_index.hpp"
#include "feed/files/timestamp.hpp"

namespace furlong {
namespace {

constexpr std::int64_t kMaxInteger = std::numeric_limits<std::int64_t>::max();
constexpr std::string_view kUserKindPrefix = "user_";
constexpr std::size_t kMaxQuotedSize = 60;

struct TimeColumn {
  std::string_view name;
  std::optional<int> scale_digits;  // From its unit to nanoseconds. Empty for ISO 8601.
};

// In order of preference.
constexpr std::array<TimeColumn, 6> kTimeColumns{
    {{"time_ns", 0}, {"time_us", 3}, {"time_ms", 6}, {"time_s", 9}, {"time", {}}, {"timestamp", {}}}};

// Ignores letter case, and takes a space or a hyphen for an underscore.
bool is_name(std::string_view text, std::string_view name) {
  return std::ranges::equal(text, name, {}, [](char character) {
    if (character == ' ' || character == '-') return '_';
    return character >= 'A' && character <= 'Z' ? static_cast<char>(character - 'A' + 'a') : character;
  });
}

std::string quote_text(std::string_view text) {
  return format_escaped_literal(text.substr(0, kMaxQuotedSize)) + (text.size() > kMaxQuotedSize ? "..." : "");
}

// How data-frame libraries and databases write a missing number.
bool is_missing(std::string_view text) {
  if (text.empty()) return true;
  if (text.back() <= '9') return false;
  return is_name(text, "nan") || is_name(text, "na") || is_name(text, "n/a") || is_name(text, "null") ||
         is_name(text, "none") || text == "<NA>" || text == "\\N";
}

bool has_exponent(std::string_view text) {
  return std::ranges::any_of(text, [](char value) { return value == 'e' || value == 'E'; });
}

class CsvTrace final : public BufferedTrace {
 public:
  CsvTrace(ByteStream stream, const FileOptions& options)
      : options_(options),
        size_scale_digits_(get_size_scale_digits(options.csv.size_scale)),
        rows_(std::move(stream)),
        symbols_(options.max_instruments) {
    if (!rows_.read_row()) rows_.get_file().throw_error("the file has no header row");
    read_header();
  }

 private:
  void read_header() {
    header_size_ = rows_.get_field_count();
    std::ranges::transform(kCsvColumnNames, field_indexes_.begin(), [&](auto name) { return find_column(name); });
    const auto* const time_column =
        std::ranges::find_if(kTimeColumns, [&](const auto& column) { return find_column(column.name).has_value(); });
    if (time_column == kTimeColumns.end()) throw_header_error("time, time_s, time_ms, time_us or time_ns");
    time_column_ = *time_column;
    field_indexes_.front() = find_column(time_column_.name);
    for (std::size_t index = 0; index < header_size_; ++index) {
      const bool is_known = std::ranges::find(field_indexes_, std::optional(index)) != field_indexes_.end();
      if (!is_known && !rows_.get_field(index).empty()) unknown_column_ = quote_text(rows_.get_field(index));
    }
    if (!get_index(CsvColumn::kSymbol) && options_.csv.symbol.empty()) {
      throw_header_error("symbol, and the symbol option is not set");
    }
    const bool has_quotes = get_index(CsvColumn::kBidPrice) || get_index(CsvColumn::kAskPrice);
    if (!get_index(CsvColumn::kKind)) {
      if (has_quotes == get_index(CsvColumn::kPrice).has_value() || get_index(CsvColumn::kStatus)) {
        throw_header_error("kind, which only a file with either bid_price and ask_price or price can omit");
      }
      only_kind_ = has_quotes ? "quote" : "trade";
    }
    has_side_sizes_ = get_index(CsvColumn::kBidSize) || get_index(CsvColumn::kAskSize);
    if (has_quotes && !has_side_sizes_ && !unknown_column_.empty()) {
      options_.report_warning(
          fmt::format("{}: quotes have size 0, because there is no bid_size or ask_size column; {} is ignored",
                      rows_.get_file().name, unknown_column_));
    }
  }

  std::optional<std::size_t> find_column(std::string_view name) const {
    std::optional<std::size_t> result;
    for (std::size_t index = 0; index < header_size_; ++index) {
      if (!is_name(rows_.get_field(index), name)) continue;
      if (result) rows_.throw_error(index, fmt::format("the header names {} twice", name));
      result = index;
    }
    return result;
  }

  [[noreturn]] void throw_header_error(std::string_view column) const {
    rows_.throw_error(
        0, fmt::format("the first row, which starts with {}, has no column named {}; a feed CSV starts with a "
                       "header row such as time_ns,symbol,kind,price,size and has no title above it",
                       quote_text(rows_.get_field(0)), column));
  }

  bool decode_next() override {
    if (!rows_.read_row()) {
      if (order_.is_mostly_reversed()) throw_order_error("the times mostly decrease");
      return false;
    }
    validate_field_count();
    const std::int64_t time_ns = parse_time();
    Update update = parse_update(time_ns);
    if (update.kind == UpdateKind::kFeedGap) {
      symbols_.invalidate_definitions();
    } else {
      update.instrument_id = define_symbol(time_ns);
    }
    if (!options_.csv.keep_row_order) check_order(update);
    emit_update(time_ns, update);
    return true;
  }

  void check_order(const Update& update) {
    const RowOrderChecker::Result result = order_.check_update(update);
    if (result == RowOrderChecker::Result::kReversed) {
      throw_order_error("the row replaces a value of its symbol that is more than 1 s newer");
    }
    if (result == RowOrderChecker::Result::kUnsorted) throw_order_error("an earlier row is more than 60 s newer");
    if (result == RowOrderChecker::Result::kLate && !std::exchange(has_late_row_, true)) {
      options_.report_warning(
          fmt::format("{}: line {} is older than an earlier row; such rows play in file order, at once",
                      rows_.get_file().name, rows_.get_line_number()));
    }
  }

  [[noreturn]] void throw_order_error(std::string_view reason) const {
    rows_.throw_error(get_index(CsvColumn::kTime).value_or(0),
                      fmt::format("{}; sort the rows by {}, oldest first, or set keep_row_order (--keep-row-order)",
                                  reason, time_column_.name));
  }

  // An exponent is refused, because a spreadsheet that writes 1.38112E+18 has dropped digits.
  std::int64_t parse_time() const {
    const std::string_view text = get_text(CsvColumn::kTime);
    if (!time_column_.scale_digits) {
      if (const auto time_ns = parse_timestamp_ns(text)) return *time_ns;
      throw_value_error(CsvColumn::kTime,
                        "expected an ISO 8601 time such as 2024-01-02T09:30:00.25Z; a column of numbers needs the name "
                        "time_s, time_ms, time_us or time_ns");
    }
    const auto time_ns = parse_decimal(text, *time_column_.scale_digits);
    if (time_ns && !has_exponent(text) && (time_column_.scale_digits != 0 || !text.ends_with(".000"))) return *time_ns;
    throw_value_error(CsvColumn::kTime,
                      "expected a number with no exponent or digit grouping that is a whole number of nanoseconds "
                      "below 2^63; a column of ISO 8601 times needs the name time");
  }

  // A short row may be a truncated one, and a long row may have a separator inside a number.
  void validate_field_count() const {
    const std::size_t count = rows_.get_field_count();
    if (count == header_size_) return;
    rows_.throw_error(std::min(count, header_size_),
                      fmt::format("the row has {} fields, but the header has {}", count, header_size_));
  }

  Update parse_update(std::int64_t time_ns) const {
    const std::string_view kind = only_kind_.empty() ? get_text(CsvColumn::kKind) : only_kind_;
    if (is_name(kind, "quote")) {
      const Price bid_price = parse_price(CsvColumn::kBidPrice);
      const std::uint32_t bid_size = parse_side_size(CsvColumn::kBidSize);
      const Price ask_price = parse_price(CsvColumn::kAskPrice);
      return make_quote(0, time_ns, {bid_price, ask_price, bid_size, parse_side_size(CsvColumn::kAskSize)});
    }
    if (is_name(kind, "trade")) {
      const Price price = parse_price(CsvColumn::kPrice);
      if (price == kNoPrice) throw_value_error(CsvColumn::kPrice, "a trade needs a price");
      return make_trade(0, time_ns, {price, parse_size(CsvColumn::kSize)},
                        {parse_code(CsvColumn::kConditionFlags), parse_side(), parse_code(CsvColumn::kVenueId)});
    }
    if (is_name(kind, "status")) return make_status(0, time_ns, parse_status());
    if (is_name(kind, "trade_summary")) {
      return make_trade_summary(
          0, time_ns, {{parse_price(CsvColumn::kPrice), parse_size(CsvColumn::kSize)}, parse_size(CsvColumn::kVolume)});
    }
    if (is_name(kind, "invalidation")) {
      const auto fields = static_cast<std::uint8_t>(parse_code(CsvColumn::kInvalidFields, kAllFieldsValid));
      return make_invalidation(0, time_ns, fields != 0 ? fields : kAllFieldsValid);
    }
    if (is_name(kind, "feed_gap")) return make_feed_gap(time_ns);
    if (is_name(kind.substr(0, kUserKindPrefix.size()), kUserKindPrefix)) {
      const std::int64_t index = parse_decimal(kind.substr(kUserKindPrefix.size()), 0).value_or(-1);
      if (index >= 0 && index < kMaxUserKindCount) return make_user_update(0, time_ns, index, parse_payload());
    }
    throw_value_error(CsvColumn::kKind,
                      "expected quote, trade, status, trade_summary, invalidation, feed_gap or user_0 to user_15");
  }

  // Emits a definition at a symbol's first row, and at its first row after each feed gap.
  std::uint32_t define_symbol(std::int64_t time_ns) {
    std::string_view text = get_symbol_text();
    if (text.size() > 1 && text[0] == '\'' && kCsvGuardedCharacters.find(text[1]) != std::string_view::npos)
      text.remove_prefix(1);
    const auto symbol = Symbol::parse(text);
    if (!symbol) throw_value_error(CsvColumn::kSymbol, "expected 1 to 24 bytes without NUL");
    const auto entry = symbols_.find_or_add(*symbol);
    if (!entry) {
      throw_value_error(CsvColumn::kSymbol, fmt::format("the file has more symbols than max_instruments={}",
                                                        symbols_.get_max_instruments()));
    }
    if (entry->needs_definition) emit_update(time_ns, make_definition(entry->instrument_id, time_ns, *symbol));
    return entry->instrument_id;
  }

  std::string_view get_symbol_text() const {
    return get_index(CsvColumn::kSymbol) ? get_text(CsvColumn::kSymbol) : std::string_view(options_.csv.symbol);
  }

  Price parse_price(CsvColumn column) const {
    const std::string_view text = get_text(column);
    if (is_missing(text)) return kNoPrice;
    const Price price = parse_decimal(text, 9).value_or(kNoPrice);
    if (price == kNoPrice) {
      throw_value_error(column,
                        "expected a decimal such as 101.25, with no digit grouping, at most 9 decimal places and a "
                        "magnitude below 9223372036");
    }
    return price;
  }

  // "100.0" is 100 and "1e-05" is exact, but an unscaled "1.000" may be a thousand, and "1.38E+12" has lost digits.
  std::uint64_t parse_size(CsvColumn column, std::int64_t maximum = kMaxInteger) const {
    const std::string_view text = get_text(column);
    const std::int64_t value = parse_decimal(text, size_scale_digits_).value_or(-1);
    const bool is_ambiguous = (size_scale_digits_ <= 0 && text.ends_with(".000")) ||
                              (has_exponent(text) && text.find('-') == std::string_view::npos);
    if (value >= 0 && value <= maximum && !is_ambiguous) return static_cast<std::uint64_t>(value);
    throw_value_error(column, fmt::format("expected a number with no exponent or digit grouping that size_scale={} "
                                          "(--size-scale) turns into an integer from 0 to {}",
                                          options_.csv.size_scale, maximum));
  }

  std::uint32_t parse_side_size(CsvColumn column) const {
    if (!has_side_sizes_ || is_missing(get_text(column))) return 0;
    return static_cast<std::uint32_t>(parse_size(column, std::numeric_limits<std::uint32_t>::max()));
  }

  // 0 if the column or the value is missing.
  std::uint16_t parse_code(CsvColumn column, std::uint16_t maximum = std::numeric_limits<std::uint16_t>::max()) const {
    if (!get_index(column) || is_missing(get_text(column))) return 0;
    const std::int64_t value = parse_decimal(get_text(column), 0).value_or(-1);
    if (value < 0 || value > maximum)
      throw_value_error(column, fmt::format("expected an integer from 0 to {}", maximum));
    return static_cast<std::uint16_t>(value);
  }

  UserPayload parse_payload() const {
    const std::string_view text = get_text(CsvColumn::kPayload);
    std::array<std::uint8_t, sizeof(UserPayload)> bytes{};
    bool is_valid = text.starts_with("0x") && text.size() == 2 + 2 * bytes.size();
    for (std::size_t index = 0; is_valid && index < bytes.size(); ++index) {
      const char* const digits = &text[2 + 2 * index];
      is_valid = std::from_chars(digits, digits + 2, bytes[index], 16).ptr == digits + 2;
    }
    if (!is_valid) throw_value_error(CsvColumn::kPayload, "expected 0x and 48 hexadecimal digits");
    return UserPayload::encode(bytes);
  }

  Side parse_side() const {
    if (!get_index(CsvColumn::kAggressorSide) || is_missing(get_text(CsvColumn::kAggressorSide))) return Side::kUnknown;
    for (const Side side : {Side::kBuy, Side::kSell}) {
      if (is_name(get_text(CsvColumn::kAggressorSide), kCsvSideNames[static_cast<std::size_t>(side)])) return side;
    }
    throw_value_error(CsvColumn::kAggressorSide, "expected buy, sell or nothing");
  }

  TradingStatus parse_status() const {
    for (std::uint8_t value = 0; value <= static_cast<std::uint8_t>(TradingStatus::kClosed); ++value) {
      if (is_name(get_text(CsvColumn::kStatus), get_name(TradingStatus{value}))) return TradingStatus{value};
    }
    throw_value_error(CsvColumn::kStatus, "expected unspecified, pre_open, auction, trading, halted or closed");
  }

  // A missing column is empty, unless the header has an unknown name, which may be its misspelling.
  std::string_view get_text(CsvColumn column) const {
    if (const auto index = get_index(column)) return rows_.get_field(*index);
    if (!unknown_column_.empty()) throw_missing_column(column);
    return {};
  }

  [[noreturn]] void throw_missing_column(CsvColumn column) const {
    rows_.throw_error(
        get_index(CsvColumn::kKind).value_or(0),
        fmt::format("this row needs the column {}, which the header lacks{}", get_column_name(column),
                    unknown_column_.empty() ? "" : "; the header has the unknown column " + unknown_column_));
  }

  [[noreturn]] void throw_value_error(CsvColumn column, std::string_view rule) const {
    const auto index = get_index(column);
    if (!index && column != CsvColumn::kSymbol) throw_missing_column(column);
    const std::string text = quote_text(index ? rows_.get_field(*index) : get_symbol_text());
    rows_.throw_error(index.value_or(0), fmt::format("{}={}: {}", get_column_name(column), text, rule));
  }

  std::optional<std::size_t> get_index(CsvColumn column) const {
    return field_indexes_[static_cast<std::size_t>(column)];
  }
  std::string_view get_column_name(CsvColumn column) const {
    return column == CsvColumn::kTime ? time_column_.name : kCsvColumnNames[static_cast<std::size_t>(column)];
  }

  FileOptions options_;
  int size_scale_digits_;
  CsvRows rows_;
  SymbolIndex symbols_;
  std::size_t header_size_ = 0;
  std::array<std::optional<std::size_t>, kCsvColumnNames.size()> field_indexes_;
  TimeColumn time_column_;
  std::string_view only_kind_;  // Of a file without a kind column.
  bool has_side_sizes_ = false;
  std::string unknown_column_;
  RowOrderChecker order_;
  bool has_late_row_ = false;
};

}  // namespace

int get_size_scale_digits(double size_scale, std::string_view name) {
  const double digits = std::round(std::log10(size_scale));
  if (digits >= -9 && digits <= 18 && std::abs(size_scale / std::pow(10, digits) - 1) < 1e-12)
    return static_cast<int>(digits);
  throw std::invalid_argument(fmt::format("{} = {} must be a power of ten from 1e-9 to 1e18", name, size_scale));
}

std::unique_ptr<Trace> open_csv_trace(ByteStream stream, const FileOptions& options) {
  return std::make_unique<CsvTrace>(std::move(stream), options);
}

}  // namespace furlong
