#include <fmt/format.h>

#include <algorithm>
#include <exception>
#include <limits>
#include <optional>
#include <set>
#include <stdexcept>
#include <string>
#include <utility>
#include <vector>

#include "feed/files/csv_file.hpp"
#include "feed/files/csv_row_parser.hpp"
#include "feed/files/csv_table.hpp"
#include "feed/files/market_table.hpp"
#include "feed/files/row_order.hpp"
#include "feed/files/symbol_index.hpp"

namespace furlong {
namespace {

constexpr std::int64_t kMaxInteger = std::numeric_limits<std::int64_t>::max();
constexpr std::size_t kBatchRowCount = 32;  // The cache misses of this many rows overlap.
constexpr std::size_t kMaxOpeningRowCount = 1U << 20U;

class CsvTrace final : public BufferedTrace {
 public:
  CsvTrace(ByteStream stream, const FileOptions& options, CsvUse use)
      : options_(options),
        checked_header_count_(use == CsvUse::kMerged ? std::nullopt : std::optional<std::size_t>(0)),
        table_(std::move(stream), options),
        parser_(table_, options_),
        symbols_(options.max_instruments) {
    is_opening_ = !table_.has_column(kScheduledTime);
    if (table_.has_column(kScheduledTime)) options_.report_stored_schedule();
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
    if (batch_.empty() || error_) emit_deferred_rows();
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
    const std::uint8_t flags = row.update.flags & kCsvFlags;
    if (flags != kCsvDeferredFlag && deferred_rows_.empty()) [[likely]]
      return emit_updates(row, get_clock_time_ns(row));
    deferred_rows_.push_back(row);
    if (flags == kCsvDeferredFlag) deferred_rows_.back().update.flags &= ~kCsvDeferredFlag;
    if ((flags & (kCsvDeferredFlag | kEndOfEventFlag)) != kCsvDeferredFlag ||
        deferred_rows_.size() == kMaxCsvEventRowCount)
      emit_deferred_rows();
  }

  void emit_deferred_rows() {
    std::int64_t time_ns = std::numeric_limits<std::int64_t>::min();
    for (const Row& row : deferred_rows_) time_ns = std::max(time_ns, get_clock_time_ns(row));
    for (const Row& row : deferred_rows_) emit_updates(row, time_ns);
    deferred_rows_.clear();
  }

  [[nodiscard]] std::int64_t get_clock_time_ns(const Row& row) const noexcept {
    return row.scheduled_time_ns.value_or(row.is_opening ? std::min(start_time_ns_, change_time_ns_)
                                                         : row.update.source_time_ns);
  }

  void emit_updates(const Row& row, std::int64_t time_ns) {
    const Update& update = row.update;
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
  // 0.3. Otherwise it starts at the row after the state or, if there is none, at the newest time. Of the restatements
  // between the two, those that give a field of the state a newer time than any in it are changes, and the schedule
  // starts at the earliest.
  std::optional<Row> parse_row() {
    Row row{.update = parser_.parse_update(), .line_number = table_.get_line_number()};
    if (row.update.kind == UpdateKind{}) return std::nullopt;
    if (row.update.kind != UpdateKind::kFeedGap) row.symbol = parser_.parse_symbol();
    if (row.update.kind == UpdateKind::kDefinition) row.update.symbol = row.symbol;
    symbols_.prefetch_symbol(row.symbol);
    const bool is_marked_refresh = parser_.apply_flags(row.update);
    if (table_.has_column(kScheduledTime)) row.scheduled_time_ns = parser_.parse_scheduled_time();
    const std::size_t header_count = table_.get_repeated_header_count();
    const bool follows_other_file = std::exchange(checked_header_count_, header_count) != header_count;
    if (follows_other_file && (row.scheduled_time_ns || opens_with_state(row.update))) throw_merge_error();
    const bool follows_other_rows = std::exchange(has_rows_, true) || follows_other_file;
    if (follows_other_rows && table_.has_text(kPayload, kCsvStartPayload)) throw_merge_error();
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
    parser_.check_time_unit();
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
    std::pair field(std::string(row.symbol.get_text()), detail::has_trade(kind) ? UpdateKind::kTrade : kind);
    if (is_level_kind(kind)) field.second = UpdateKind::kBookReset;
    if (!is_after_state_ && !is_level_kind(kind)) is_after_state_ = !state_fields_.insert(field).second;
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
        "this CSV cannot be merged or appended to another: line {} restates a value, has scheduled_time_ns or has the "
        "payload \"start\", as in "
        "the CSV of a recording, a binary feed file or a range, which cannot show whether updates are missing before "
        "it; name the recordings or the original inputs in one command instead, write ranges as binary feed files, "
        "or join the pieces of a split file under one header",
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
    if (result == RowOrderChecker::Result::kLate && !std::exchange(has_warned_of_order_, true)) {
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

  FileOptions options_;
  std::optional<std::size_t> checked_header_count_;  // At the last row. Empty before the first row of a merged file.
  CsvTable table_;
  CsvRowParser parser_;
  SymbolIndex symbols_;
  std::vector<Row> batch_;
  std::vector<Row> deferred_rows_;  // From one with kCsvDeferredFlag on.
  bool has_rows_ = false;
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
  bool has_warned_of_order_ = false;
};

}  // namespace

std::unique_ptr<Trace> open_csv_trace(ByteStream stream, const FileOptions& options, CsvUse use) {
  return std::make_unique<CsvTrace>(std::move(stream), options, use);
}

}  // namespace furlong
