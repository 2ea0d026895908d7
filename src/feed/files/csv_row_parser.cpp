#include "feed/files/csv_row_parser.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <charconv>
#include <cmath>
#include <optional>
#include <stdexcept>
#include <string>

#include "feed/files/decimal.hpp"
#include "feed/files/market_table.hpp"
#include "feed/files/timestamp.hpp"

namespace furlong {
namespace {

constexpr std::string_view kUserKindPrefix = "user_";

// How data-frame libraries and databases write a missing number.
bool is_missing(std::string_view text) {
  if (text.empty()) return true;
  if (text.back() <= '9') return false;
  return is_csv_name(text, "nan") || is_csv_name(text, "na") || is_csv_name(text, "n/a") || is_csv_name(text, "null") ||
         is_csv_name(text, "none") || text == "<NA>" || text == "\\N";
}

bool has_exponent(std::string_view text) {
  return std::ranges::any_of(text, [](char value) { return value == 'e' || value == 'E'; });
}

// NumPy's 1.000000000000000000e+05 is exact. A spreadsheet's 1.38E+12 is rounded, and so is printf's %g, which writes a
// million or more with up to six digits: 1000001 becomes 1e+06.
bool may_be_rounded(std::string_view text) {
  if (!has_exponent(text)) return false;
  const std::size_t exponent_index = text.find_first_of("eE");
  const auto digit_count =
      std::ranges::count_if(text.substr(0, exponent_index), [](char value) { return value >= '0'; });
  const std::int64_t exponent = parse_decimal(text.substr(exponent_index + 1), 0).value_or(0);
  if (exponent < digit_count) return false;
  if (digit_count == 6 || (digit_count >= 3 && text.substr(exponent_index).starts_with("E+"))) return true;
  return exponent >= 6 && digit_count <= 6 && text.substr(exponent_index + 1).starts_with('+');
}

// An exponent is refused, because a spreadsheet that writes 1.38112E+18 has dropped digits.
std::optional<std::int64_t> parse_numeric_time(std::string_view text, int scale_digits) {
  if (has_exponent(text) || (scale_digits == 0 && text.ends_with(".000"))) return std::nullopt;
  return parse_decimal(text, scale_digits);
}

}  // namespace

int get_size_scale_digits(double size_scale, std::string_view name) {
  const double digits = std::round(std::log10(size_scale));
  if (digits >= -9 && digits <= 18 && std::abs(size_scale / std::pow(10, digits) - 1) < 1e-12)
    return static_cast<int>(digits);
  throw std::invalid_argument(fmt::format("{} = {} must be a power of ten from 1e-9 to 1e18", name, size_scale));
}

CsvRowParser::CsvRowParser(const CsvTable& table, const FileOptions& options)
    : table_(table), options_(options), size_scale_digits_(get_size_scale_digits(options.csv.size_scale)) {
  if (!table_.has_column(kSymbol) && options_.csv.symbol.empty()) {
    table_.throw_header_error("symbol, and the symbol option is not set");
  }
  const bool has_quotes = table_.has_column(kBidPrice) || table_.has_column(kAskPrice);
  if (!table_.has_column(kKind)) {
    if (has_quotes == table_.has_column(kPrice) || table_.has_column(kStatus)) {
      table_.throw_header_error("kind, which only a file with either bid_price and ask_price or price can omit");
    }
    only_kind_ = has_quotes ? "quote" : "trade";
  }
  has_side_sizes_ = table_.has_column(kBidSize) || table_.has_column(kAskSize);
  if (has_quotes && !has_side_sizes_ && !table_.get_unknown_column().empty()) {
    options_.report_warning(
        fmt::format("{}: quotes have size 0, because there is no bid_size or ask_size column; {} is ignored",
                    table_.get_file().name, table_.get_unknown_column()));
  }
}

void CsvRowParser::check_time_unit() const {
  if (const std::string message = table_.describe_time_unit_mismatch(); !message.empty())
    options_.report_warning(fmt::format("{}: {}", table_.describe_field(kTime), message));
}

std::int64_t CsvRowParser::parse_scheduled_time() const {
  if (const auto time_ns = parse_numeric_time(table_.get_text(kScheduledTime), 0)) return *time_ns;
  table_.throw_value_error(kScheduledTime, "expected an integer below 2^63 with no exponent or digit grouping");
}

std::int64_t CsvRowParser::parse_time() const {
  const std::string_view text = table_.get_text(kTime);
  const std::optional<int> scale_digits = table_.get_time_scale_digits();
  if (!scale_digits) {
    if (const auto time_ns = parse_timestamp_ns(text)) return *time_ns;
    table_.throw_value_error(kTime,
                             "expected an ISO 8601 time such as 2024-01-02T09:30:00.25Z; a column of numbers needs "
                             "the name time_s, time_ms, time_us or time_ns");
  }
  if (const auto time_ns = parse_numeric_time(text, *scale_digits)) return *time_ns;
  if (const std::string message = table_.describe_time_unit_mismatch(); !message.empty())
    table_.throw_value_error(kTime, message);
  table_.throw_value_error(kTime,
                           "expected a number with no exponent or digit grouping that is a whole number of "
                           "nanoseconds below 2^63; a column of ISO 8601 times needs the name time");
}

Update CsvRowParser::parse_update() {
  const std::int64_t time_ns = parse_time();
  const std::string_view kind = only_kind_.empty() ? table_.get_text(kKind) : only_kind_;
  if (is_csv_name(kind, "quote")) {
    const auto [bid_price, bid_size] = parse_side(kBidPrice, kBidSize);
    const auto [ask_price, ask_size] = parse_side(kAskPrice, kAskSize);
    return make_quote(0, time_ns, {bid_price, ask_price, bid_size, ask_size});
  }
  if (is_csv_name(kind, "trade")) return parse_trade(time_ns);
  if (is_csv_name(kind, "bid_level")) return make_bid_level(0, time_ns, parse_level());
  if (is_csv_name(kind, "ask_level")) return make_ask_level(0, time_ns, parse_level());
  if (is_csv_name(kind, "book_reset")) {
    const std::uint32_t depth = parse_count(kSize, "the depth", 1, kMaxBookDepth);
    return make_book_reset(0, time_ns, {depth, parse_count(kVolume, "the number of levels that follow", 0, 2 * depth)});
  }
  if (is_csv_name(kind, "status")) return make_status(0, time_ns, parse_status());
  if (is_csv_name(kind, "trade_summary")) return parse_trade_summary(time_ns);
  if (is_csv_name(kind, "invalidation")) {
    const std::uint8_t fields = parse_fields();
    return make_invalidation(0, time_ns, fields != 0 ? fields : kAllFieldsValid);
  }
  if (is_csv_name(kind, "definition")) {
    Update definition = make_definition(0, time_ns, {});
    definition.flags |= get_unknown_field_flags(table_.has_column(kInvalidFields) ? parse_fields() : 0);
    return definition;
  }
  if (is_csv_name(kind, "feed_gap")) return make_feed_gap(time_ns);
  if (is_csv_name(kind.substr(0, kUserKindPrefix.size()), kUserKindPrefix)) {
    const std::int64_t index = parse_decimal(kind.substr(kUserKindPrefix.size()), 0).value_or(-1);
    if (index >= 0 && index < kMaxUserKindCount) return make_user_update(0, time_ns, index, parse_payload());
  }
  table_.throw_value_error(kKind,
                           "expected quote, trade, status, trade_summary, invalidation, definition, bid_level, "
                           "ask_level, book_reset, feed_gap or user_0 to user_15");
}

Update CsvRowParser::parse_trade(std::int64_t time_ns) {
  const Price price = parse_price(kPrice);
  if (price == kNoPrice) table_.throw_value_error(kPrice, "a trade needs a price");
  const Trade trade{price, parse_size(kSize)};
  if (trade == Trade{}) {
    warn_once(kPrice, "with size 0 it is not a trade, so such rows are skipped");
    return {};
  }
  return make_trade(0, time_ns, trade, {parse_code(kConditionFlags), parse_aggressor_side(), parse_code(kVenueId)});
}

BookLevel CsvRowParser::parse_level() const {
  const Price price = parse_price(kPrice);
  if (price == kNoPrice) table_.throw_value_error(kPrice, "a level needs a price");
  return {price, static_cast<std::uint32_t>(parse_size(kSize, UINT32_MAX)),
          parse_count(kVolume, "the number of orders", 0, UINT32_MAX)};
}

// It is never scaled, and 0 without a value.
std::uint32_t CsvRowParser::parse_count(CsvColumn column, std::string_view meaning, std::uint32_t minimum,
                                        std::uint32_t maximum) const {
  const std::string_view text = has_value(column) ? table_.get_text(column) : "0";
  const std::int64_t value = text.ends_with(".000") || may_be_rounded(text) ? -1 : parse_decimal(text, 0).value_or(-1);
  if (value >= minimum && value <= maximum) return static_cast<std::uint32_t>(value);
  table_.throw_value_error(column, fmt::format("expected {}, an integer from {} to {}", meaning, minimum, maximum));
}

Update CsvRowParser::parse_trade_summary(std::int64_t time_ns) {
  if (table_.has_column(kVolume) && is_missing(table_.get_text(kVolume))) {
    const Update report = parse_trade(time_ns);
    return report.kind == UpdateKind{} ? report : make_last_trade(0, time_ns, report.trade);
  }
  Trade trade{parse_price(kPrice), parse_size(kSize)};
  if (trade == Trade{}) trade.price = kNoPrice;
  return make_trade_summary(0, time_ns, {trade, parse_size(kVolume)});
}

bool CsvRowParser::apply_flags(Update& update) {
  if (!has_value(kUpdateFlags)) return false;
  const auto flags = static_cast<std::uint8_t>(parse_code(kUpdateFlags, kCsvFlags));
  if ((flags & ~kCsvFlags) != 0) table_.throw_value_error(kUpdateFlags, "expected a sum of 1, 2 and 16");
  update.flags = (update.flags & ~kEndOfEventFlag) | flags;
  return (flags & kRefreshFlag) != 0;
}

Symbol CsvRowParser::parse_symbol() const {
  std::string_view text = table_.has_column(kSymbol) ? table_.get_text(kSymbol) : options_.csv.symbol;
  if (text.size() > 1 && text[0] == '\'' && kCsvGuardedCharacters.find(text[1]) != std::string_view::npos)
    text.remove_prefix(1);
  if (const auto symbol = Symbol::parse(text)) return *symbol;
  constexpr std::string_view kRule = "expected 1 to 24 bytes without NUL";
  if (table_.has_column(kSymbol)) table_.throw_value_error(kSymbol, kRule);
  table_.get_file().throw_error(fmt::format("the option symbol={}: {}", quote_csv_text(text), kRule));
}

Price CsvRowParser::parse_price(CsvColumn column) const {
  const std::string_view text = table_.get_text(column);
  if (is_missing(text)) return kNoPrice;
  const Price price = parse_decimal(text, 9).value_or(kNoPrice);
  if (price == kNoPrice) {
    table_.throw_value_error(column,
                             "expected a decimal such as 101.25, with a decimal point, no digit grouping, at most 9 "
                             "decimal places and a magnitude below 9223372036");
  }
  return price;
}

// "100.0" is 100 and "1e-05" is exact, but an unscaled "1.000" may be a thousand.
std::uint64_t CsvRowParser::parse_size(CsvColumn column, std::int64_t maximum) const {
  const std::string_view text = table_.get_text(column);
  const std::int64_t value = parse_decimal(text, size_scale_digits_).value_or(-1);
  if (value < 0 || value > maximum || (size_scale_digits_ <= 0 && text.ends_with(".000"))) {
    table_.throw_value_error(column, fmt::format("expected a number with no digit grouping that size_scale={} "
                                                 "(--size-scale) turns into an integer from 0 to {}",
                                                 options_.csv.size_scale, maximum));
  }
  if (may_be_rounded(text)) {
    table_.throw_value_error(column,
                             "the number may be rounded; export it with all digits and no exponent (in R: "
                             "options(scipen = 99))");
  }
  return static_cast<std::uint64_t>(value);
}

// Many vendors write an absent side as price 0 with size 0.
std::pair<Price, std::uint32_t> CsvRowParser::parse_side(CsvColumn price_column, CsvColumn size_column) {
  const Price price = parse_price(price_column);
  if (price == kNoPrice && !table_.get_text(price_column).empty())
    warn_once(price_column, "not a number, so such values are read as an absent side");
  if (!has_side_sizes_ || is_missing(table_.get_text(size_column))) {
    if (price == 0) warn_once(price_column, "without a size it counts as a real price; leave an absent side empty");
    return {price, 0};
  }
  const auto size = static_cast<std::uint32_t>(parse_size(size_column, std::numeric_limits<std::uint32_t>::max()));
  if (price == kNoPrice && size != 0) warn_once(price_column, "the side has a size but no price, so it is absent");
  return {price == 0 && size == 0 ? kNoPrice : price, size};
}

std::uint8_t CsvRowParser::parse_fields() const {
  if (!has_value(kInvalidFields)) return 0;
  const std::int64_t value = parse_decimal(table_.get_text(kInvalidFields), 0).value_or(-1);
  if (value >= 0 && value <= kAllFieldsValid) return static_cast<std::uint8_t>(value);
  table_.throw_value_error(kInvalidFields, fmt::format("expected an integer from 0 to {}", kAllFieldsValid));
}

// Vendors have columns of these names with their own codes, such as XNYS. No price or volume depends on one.
std::uint16_t CsvRowParser::parse_code(CsvColumn column, std::uint16_t maximum) {
  if (!has_value(column)) return 0;
  const std::int64_t value = parse_decimal(table_.get_text(column), 0).value_or(-1);
  if (value >= 0 && value <= maximum) return static_cast<std::uint16_t>(value);
  warn_once(column, "not an integer in the column's range, so such values are read as 0");
  return 0;
}

Side CsvRowParser::parse_aggressor_side() {
  if (!has_value(kAggressorSide)) return Side::kUnknown;
  const std::string_view text = table_.get_text(kAggressorSide);
  for (const Side side : {Side::kBuy, Side::kSell}) {
    const std::string_view name = kCsvSideNames[static_cast<std::size_t>(side)];
    if (is_csv_name(text, name) || is_csv_name(text, name.substr(0, 1))) return side;
  }
  warn_once(kAggressorSide, "not buy, sell, B or S, so such values are read as unknown");
  return Side::kUnknown;
}

UserPayload CsvRowParser::parse_payload() const {
  const std::string_view text = table_.get_text(kPayload);
  std::array<std::uint8_t, sizeof(UserPayload)> bytes{};
  bool is_valid = text.starts_with("0x") && text.size() == 2 + 2 * bytes.size();
  for (std::size_t index = 0; is_valid && index < bytes.size(); ++index) {
    const char* const digits = &text[2 + 2 * index];
    is_valid = std::from_chars(digits, digits + 2, bytes[index], 16).ptr == digits + 2;
  }
  if (!is_valid) table_.throw_value_error(kPayload, "expected 0x and 48 hexadecimal digits");
  return UserPayload::encode(bytes);
}

TradingStatus CsvRowParser::parse_status() const {
  for (std::uint8_t value = 0; value <= static_cast<std::uint8_t>(TradingStatus::kClosed); ++value) {
    if (is_csv_name(table_.get_text(kStatus), get_name(TradingStatus{value}))) return TradingStatus{value};
  }
  table_.throw_value_error(kStatus, "expected unspecified, pre_open, auction, trading, halted or closed");
}

bool CsvRowParser::has_value(CsvColumn column) const {
  return table_.has_column(column) && !is_missing(table_.get_text(column));
}

void CsvRowParser::warn_once(CsvColumn column, std::string_view message) {
  if (!std::exchange(has_warned_[static_cast<std::size_t>(column)], true))
    options_.report_warning(fmt::format("{}: {}", table_.describe_field(column), message));
}

}  // namespace furlong
