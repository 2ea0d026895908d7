#include <fmt/format.h>

#include <algorithm>
#include <charconv>
#include <cmath>
#include <exception>
#include <limits>
#include <optional>
#include <set>
#include <stdexcept>
#include <string>
#include <utility>
#include <vector>

#include "feed/files/csv_file.hpp"
#include "feed/files/csv_table.hpp"
#include "feed/files/decimal.hpp"
#include "feed/files/market_table.hpp"
#include "feed/files/row_order.hpp"
#include "feed/files/symbol_index.hpp"
#include "feed/files/timestamp.hpp"

namespace furlong {
namespace {

constexpr std::int64_t kMaxInteger = std::numeric_limits<std::int64_t>::max();
constexpr std::string_view kUserKindPrefix = "user_";
constexpr std::size_t kBatchRowCount = 32;  // The cache misses of this many rows overlap.
constexpr std::size_t kMaxOpeningRowCount = 1U << 20U;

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

class CsvTrace final : public BufferedTrace {
 public:
  CsvTrace(ByteStream stream, const FileOptions& options, CsvUse use)
      : options_(options),
        checked_header_count_(use == CsvUse::kMerged ? std::nullopt : std::optional<std::size_t>(0)),
        size_scale_digits_(get_size_scale_digits(options.csv.size_scale)),
        table_(std::move(stream), options),
        symbols_(options.max_instruments) {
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
    is_opening_ = !table_.has_column(kScheduledTime);
    if (table_.has_column(kScheduledTime)) options_.report_stored_schedule();
    has_side_sizes_ = table_.has_column(kBidSize) || table_.has_column(kAskSize);
    if (has_quotes && !has_side_sizes_ && !table_.get_unknown_column().empty()) {
      options_.report_warning(
          fmt::format("{}: quotes have size 0, because there is no bid_size or ask_size column; {} is ignored",
                      table_.get_file().name, table_.get_unknown_column()));
    }
  }

 private:
  using enum CsvColumn;

  struct Row {
    Update update;
    Symbol symbol{};
    std::size_t line_number = 0;
    std::optional<std::int64_t> scheduled_time_ns;
    bool needs_definition = false;
    bool is_opening = false;  // It is scheduled at start_time_ns_.
  };

  // An error is thrown after the rows before it have been read.
  bool decode_next() override {
    if (error_) std::rethrow_exception(error_);
    batch_.clear();
    defer_error([this] { read_batch(); });
    if (batch_.empty() && !error_ && order_.is_mostly_reversed())
      throw_order_error(table_.get_line_number(), "the times mostly decrease");
    std::size_t resolved_count = 0;
    defer_error([&] {
      for (; resolved_count < batch_.size(); ++resolved_count) resolve_symbol(batch_[resolved_count]);
    });
    defer_error([&] {
      for (const Row& row : std::span(batch_).first(resolved_count)) emit_row(row);
    });
    return !batch_.empty() || error_;
  }

  template <typename Step>
  void defer_error(const Step& step) try {
    step();
  } catch (const std::runtime_error&) {
    error_ = std::current_exception();
  }

  void emit_row(const Row& row) {
    if (!options_.csv.keep_row_order) check_order(row);
    const Update& update = row.update;
    const std::int64_t time_ns = row.scheduled_time_ns.value_or(
        row.is_opening ? std::min(start_time_ns_, change_time_ns_) : update.source_time_ns);
    if (row.needs_definition && update.kind != UpdateKind::kDefinition)
      emit_definition(time_ns, make_definition(update.instrument_id, update.source_time_ns, row.symbol), update);
    emit_update(time_ns, update);
  }

  void read_batch() {
    while (batch_.size() < (is_opening_ ? kMaxOpeningRowCount : kBatchRowCount) && table_.read_row()) {
      if (const std::optional<Row> row = parse_row()) batch_.push_back(*row);
    }
    state_fields_.clear();
    if (std::exchange(is_opening_, false) && batch_.size() == kMaxOpeningRowCount) scan_long_opening();
  }

  // Empty if the row is skipped. A file without scheduled_time_ns may open with a restated state, whose times are
  // arbitrarily old. Its schedule starts at its first restated definition if that has a time, as in a range of release
  // 0.3. Otherwise it starts at the
  // row after the state or, if there is none, at the newest time. Of the restatements between the two, those that
  // give a field of the state a newer time than any in it are changes, and the schedule starts at the earliest.
  std::optional<Row> parse_row() {
    Row row{.update = parse_update(parse_time()), .line_number = table_.get_line_number()};
    if (row.update.kind == UpdateKind{}) return std::nullopt;
    if (row.update.kind != UpdateKind::kFeedGap) row.symbol = parse_symbol();
    if (row.update.kind == UpdateKind::kDefinition) row.update.symbol = row.symbol;
    symbols_.prefetch_symbol(row.symbol);
    const bool is_marked_refresh = apply_flags(row.update);
    if (table_.has_column(kScheduledTime)) row.scheduled_time_ns = parse_scheduled_time();
    const std::size_t header_count = table_.get_repeated_header_count();
    const bool follows_other_file = std::exchange(checked_header_count_, header_count) != header_count;
    if (follows_other_file && (row.scheduled_time_ns || opens_with_state(row.update))) throw_merge_error();
    row.is_opening = is_opening_;
    if (!is_opening_) return row;
    // A recording does not have the time of a symbol's change.
    const bool is_untimed_definition =
        row.update.kind == UpdateKind::kDefinition && row.update.source_time_ns == 0 && start_time_ns_ >= 0;
    const std::int64_t time_ns = row.update.source_time_ns;
    // A refresh cycle gives a definition the time of the next row. A range's start is after all of its state.
    if (symbol_row_count_ == 1 && is_marked_refresh && time_ns == start_time_ns_) has_stated_start_ = false;
    is_opening_ = (is_marked_refresh || is_untimed_definition || is_restated_invalidity(row.update)) &&
                  (!has_stated_start_ || time_ns < start_time_ns_);
    has_incomplete_opening_ |= row.update.kind == UpdateKind::kFeedGap || row.update.kind == UpdateKind::kDefinition;
    if (is_opening_) {
      if (row.update.kind != UpdateKind::kFeedGap && ++symbol_row_count_ == 1)
        has_stated_start_ = row.update.kind == UpdateKind::kDefinition && time_ns > 0;
      if (!has_stated_start_ && restates_state_field(row) && state_time_ns_ > 0 && time_ns > state_time_ns_) {
        change_time_ns_ = std::min(change_time_ns_, time_ns);
      } else if (!is_after_state_) {
        state_time_ns_ = std::max(state_time_ns_, time_ns);
      }
      start_time_ns_ = std::max(start_time_ns_, time_ns);
      row.is_opening = change_time_ns_ == kMaxInteger;
      // Release 0.3 marked only the last row of each instrument's state.
      if (row.is_opening && (row.update.flags & kEndOfEventFlag) == 0) continue_event(row.update);
      return row;
    }
    check_time_unit();
    start_time_ns_ = has_stated_start_ ? std::min(start_time_ns_, time_ns) : time_ns;
    row.is_opening = false;
    return row;
  }

  // For each row of the opening: whether it follows the state, and restates a field that the state has. A state has
  // each field once, and no feed gap after its first symbol.
  bool restates_state_field(const Row& row) {
    const UpdateKind kind = row.update.kind;
    if (kind == UpdateKind::kFeedGap) is_after_state_ |= symbol_row_count_ != 0;
    if ((row.update.flags & kRefreshFlag) == 0) return false;
    const std::pair field(std::string(row.symbol.get_text()), detail::has_trade(kind) ? UpdateKind::kTrade : kind);
    if (!is_after_state_) is_after_state_ = !state_fields_.insert(field).second;
    return is_after_state_ && kind != UpdateKind::kDefinition && state_fields_.contains(field);
  }

  // An opening state with invalid fields has a feed gap at time 0 or a definition, and then invalidations. Any other
  // such row that is in time order is an event, which must not play late.
  bool is_restated_invalidity(const Update& update) const noexcept {
    if (update.kind != UpdateKind::kFeedGap && update.kind != UpdateKind::kInvalidation) return false;
    return update.source_time_ns == 0 || update.source_time_ns < start_time_ns_ ||
           (update.kind == UpdateKind::kInvalidation && has_incomplete_opening_);
  }

  // Sets start_time_ns_ if the opening does not fit batch_.
  void scan_long_opening() {
    const InputFile& file = table_.get_file();
    if (!file.can_reopen()) {
      batch_.clear();
      file.throw_error(fmt::format(
          "its first {} rows only restate values, so its start time is unknown; read it from a file instead of a pipe",
          kMaxOpeningRowCount));
    }
    CsvTrace scanner(ByteStream(file), {.csv = options_.csv}, CsvUse::kOnlyInput);
    while (scanner.is_opening_ && scanner.table_.read_row()) static_cast<void>(scanner.parse_row());
    start_time_ns_ = scanner.start_time_ns_;
    change_time_ns_ = scanner.change_time_ns_;
  }

  // A symbol is defined at its first row, and at its first row after each feed gap.
  void resolve_symbol(Row& row) {
    if (row.update.kind == UpdateKind::kFeedGap) return symbols_.invalidate_definitions();
    const auto entry = symbols_.find_or_add(row.symbol);
    if (!entry) {
      throw std::runtime_error(fmt::format("{}: symbol={}: the file has more symbols than max_instruments={}",
                                           table_.format_location(row.line_number, kSymbol),
                                           quote_csv_text(row.symbol.get_text()), symbols_.get_max_instruments()));
    }
    row.update.instrument_id = entry->instrument_id;
    row.needs_definition = entry->needs_definition;
    order_.prefetch_update(row.update);
  }

  [[noreturn]] void throw_merge_error() const {
    table_.get_file().throw_error(fmt::format(
        "this CSV cannot be merged or appended to another: line {} restates a value or has scheduled_time_ns, as in "
        "the "
        "CSV of a recording, a binary feed file or a range, which cannot show whether updates are missing before it; "
        "name the recordings or the original inputs in one command instead, write ranges as binary feed files, or join "
        "the pieces of a split file under one header",
        table_.get_line_number()));
  }

  void check_order(const Row& row) {
    if (row.scheduled_time_ns) {
      if (std::exchange(last_scheduled_time_ns_, *row.scheduled_time_ns) <= *row.scheduled_time_ns) return;
      throw_order_error(row.line_number, "the previous row has a later scheduled time", kScheduledTime);
    }
    const RowOrderChecker::Result result = order_.check_update(row.update);
    if (result == RowOrderChecker::Result::kReversed)
      throw_order_error(row.line_number, "the row replaces a value of its symbol that is more than 1 s newer");
    if (result == RowOrderChecker::Result::kUnsorted)
      throw_order_error(row.line_number, "an earlier row is more than 60 s newer");
    if (result == RowOrderChecker::Result::kLate && claim_warning(kTime)) {
      options_.report_warning(
          fmt::format("{}: line {} is older than an earlier row; such rows play in file order, at once",
                      table_.get_file().name, row.line_number));
    }
  }

  [[noreturn]] void throw_order_error(std::size_t line_number, std::string_view reason,
                                      CsvColumn column = kTime) const {
    throw OrderError(fmt::format("{}: {}; sort the rows by {}, oldest first, or set keep_row_order (--keep-row-order)",
                                 table_.format_location(line_number, column), reason, table_.get_column_name(column)));
  }

  // A warning and no error, because times may count from any origin.
  void check_time_unit() const {
    if (const std::string message = table_.describe_time_unit_mismatch(); !message.empty())
      options_.report_warning(fmt::format("{}: {}", table_.describe_field(kTime), message));
  }

  // An exponent is refused, because a spreadsheet that writes 1.38112E+18 has dropped digits.
  static std::optional<std::int64_t> parse_numeric_time(std::string_view text, int scale_digits) {
    if (has_exponent(text) || (scale_digits == 0 && text.ends_with(".000"))) return std::nullopt;
    return parse_decimal(text, scale_digits);
  }

  std::int64_t parse_scheduled_time() const {
    if (const auto time_ns = parse_numeric_time(table_.get_text(kScheduledTime), 0)) return *time_ns;
    table_.throw_value_error(kScheduledTime, "expected an integer below 2^63 with no exponent or digit grouping");
  }

  std::int64_t parse_time() const {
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

  // The result has no kind if the row is skipped.
  Update parse_update(std::int64_t time_ns) {
    const std::string_view kind = only_kind_.empty() ? table_.get_text(kKind) : only_kind_;
    if (is_csv_name(kind, "quote")) {
      const auto [bid_price, bid_size] = parse_side(kBidPrice, kBidSize);
      const auto [ask_price, ask_size] = parse_side(kAskPrice, kAskSize);
      return make_quote(0, time_ns, {bid_price, ask_price, bid_size, ask_size});
    }
    if (is_csv_name(kind, "trade")) return parse_trade(time_ns);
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
    table_.throw_value_error(
        kKind, "expected quote, trade, status, trade_summary, invalidation, definition, feed_gap or user_0 to user_15");
  }

  Update parse_trade(std::int64_t time_ns) {
    const Price price = parse_price(kPrice);
    if (price == kNoPrice) table_.throw_value_error(kPrice, "a trade needs a price");
    const Trade trade{price, parse_size(kSize)};
    if (trade == Trade{}) {
      warn_once(kPrice, "with size 0 it is not a trade, so such rows are skipped");
      return {};
    }
    return make_trade(0, time_ns, trade, {parse_code(kConditionFlags), parse_aggressor_side(), parse_code(kVenueId)});
  }

  Update parse_trade_summary(std::int64_t time_ns) {
    if (table_.has_column(kVolume) && is_missing(table_.get_text(kVolume))) {
      const Update report = parse_trade(time_ns);
      return report.kind == UpdateKind{} ? report : make_last_trade(0, time_ns, report.trade);
    }
    Trade trade{parse_price(kPrice), parse_size(kSize)};
    if (trade == Trade{}) trade.price = kNoPrice;
    return make_trade_summary(0, time_ns, {trade, parse_size(kVolume)});
  }

  // Returns whether the row's update_flags has the refresh flag.
  bool apply_flags(Update& update) {
    if (!has_value(kUpdateFlags)) return false;
    const auto flags = static_cast<std::uint8_t>(parse_code(kUpdateFlags, kCsvFlags));
    if ((flags & ~kCsvFlags) != 0) table_.throw_value_error(kUpdateFlags, "expected a sum of 1, 2 and 16");
    update.flags = (update.flags & ~kEndOfEventFlag) | flags;
    return (flags & kRefreshFlag) != 0;
  }

  Symbol parse_symbol() const {
    std::string_view text = table_.has_column(kSymbol) ? table_.get_text(kSymbol) : options_.csv.symbol;
    if (text.size() > 1 && text[0] == '\'' && kCsvGuardedCharacters.find(text[1]) != std::string_view::npos)
      text.remove_prefix(1);
    if (const auto symbol = Symbol::parse(text)) return *symbol;
    constexpr std::string_view kRule = "expected 1 to 24 bytes without NUL";
    if (table_.has_column(kSymbol)) table_.throw_value_error(kSymbol, kRule);
    table_.get_file().throw_error(fmt::format("the option symbol={}: {}", quote_csv_text(text), kRule));
  }

  Price parse_price(CsvColumn column) const {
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
  std::uint64_t parse_size(CsvColumn column, std::int64_t maximum = kMaxInteger) const {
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
  std::pair<Price, std::uint32_t> parse_side(CsvColumn price_column, CsvColumn size_column) {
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

  std::uint8_t parse_fields() const {
    if (!has_value(kInvalidFields)) return 0;
    const std::int64_t value = parse_decimal(table_.get_text(kInvalidFields), 0).value_or(-1);
    if (value >= 0 && value <= kAllFieldsValid) return static_cast<std::uint8_t>(value);
    table_.throw_value_error(kInvalidFields, fmt::format("expected an integer from 0 to {}", kAllFieldsValid));
  }

  // Vendors have columns of these names with their own codes, such as XNYS. No price or volume depends on one.
  std::uint16_t parse_code(CsvColumn column, std::uint16_t maximum = std::numeric_limits<std::uint16_t>::max()) {
    if (!has_value(column)) return 0;
    const std::int64_t value = parse_decimal(table_.get_text(column), 0).value_or(-1);
    if (value >= 0 && value <= maximum) return static_cast<std::uint16_t>(value);
    warn_once(column, "not an integer in the column's range, so such values are read as 0");
    return 0;
  }

  Side parse_aggressor_side() {
    if (!has_value(kAggressorSide)) return Side::kUnknown;
    const std::string_view text = table_.get_text(kAggressorSide);
    for (const Side side : {Side::kBuy, Side::kSell}) {
      const std::string_view name = kCsvSideNames[static_cast<std::size_t>(side)];
      if (is_csv_name(text, name) || is_csv_name(text, name.substr(0, 1))) return side;
    }
    warn_once(kAggressorSide, "not buy, sell, B or S, so such values are read as unknown");
    return Side::kUnknown;
  }

  UserPayload parse_payload() const {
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

  TradingStatus parse_status() const {
    for (std::uint8_t value = 0; value <= static_cast<std::uint8_t>(TradingStatus::kClosed); ++value) {
      if (is_csv_name(table_.get_text(kStatus), get_name(TradingStatus{value}))) return TradingStatus{value};
    }
    table_.throw_value_error(kStatus, "expected unspecified, pre_open, auction, trading, halted or closed");
  }

  bool has_value(CsvColumn column) const { return table_.has_column(column) && !is_missing(table_.get_text(column)); }

  // True at the first call for each column.
  bool claim_warning(CsvColumn column) { return !std::exchange(has_warned_[static_cast<std::size_t>(column)], true); }

  void warn_once(CsvColumn column, std::string_view message) {
    if (claim_warning(column)) options_.report_warning(fmt::format("{}: {}", table_.describe_field(column), message));
  }

  FileOptions options_;
  std::optional<std::size_t> checked_header_count_;  // At the last row. Empty before the first row of a merged file.
  int size_scale_digits_;
  CsvTable table_;
  SymbolIndex symbols_;
  std::string_view only_kind_;  // Of a file without a kind column.
  bool has_side_sizes_ = false;
  std::vector<Row> batch_;
  bool is_opening_ = true;
  std::size_t symbol_row_count_ = 0;  // Of the opening.
  bool has_stated_start_ = false;
  bool has_incomplete_opening_ = false;
  std::int64_t start_time_ns_ = std::numeric_limits<std::int64_t>::min();
  std::set<std::pair<std::string, UpdateKind>> state_fields_;  // By symbol.
  bool is_after_state_ = false;
  std::int64_t state_time_ns_ = 0;             // The newest of the opening state.
  std::int64_t change_time_ns_ = kMaxInteger;  // The earliest of the restatements that are newer.
  std::int64_t last_scheduled_time_ns_ = std::numeric_limits<std::int64_t>::min();
  std::exception_ptr error_;
  RowOrderChecker order_;
  std::array<bool, kCsvColumnNames.size()> has_warned_{};
};

}  // namespace

int get_size_scale_digits(double size_scale, std::string_view name) {
  const double digits = std::round(std::log10(size_scale));
  if (digits >= -9 && digits <= 18 && std::abs(size_scale / std::pow(10, digits) - 1) < 1e-12)
    return static_cast<int>(digits);
  throw std::invalid_argument(fmt::format("{} = {} must be a power of ten from 1e-9 to 1e18", name, size_scale));
}

std::unique_ptr<Trace> open_csv_trace(ByteStream stream, const FileOptions& options, CsvUse use) {
  return std::make_unique<CsvTrace>(std::move(stream), options, use);
}

}  // namespace furlong
