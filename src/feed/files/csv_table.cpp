#include "feed/files/csv_table.hpp"

#include <fmt/format.h>

#include <stdexcept>
#include <utility>

#include "feed/escaped_literal.hpp"
#include "feed/files/decimal.hpp"

namespace furlong {
namespace {

struct TimeColumn {
  std::string_view name;
  std::optional<int> scale_digits;
};

// In order of preference.
constexpr std::array<TimeColumn, 6> kTimeColumns{
    {{"time_ns", 0}, {"time_us", 3}, {"time_ms", 6}, {"time_s", 9}, {"time", {}}, {"timestamp", {}}}};

}  // namespace

std::string quote_csv_text(std::string_view text) {
  constexpr std::size_t kMaxSize = 60;
  return format_escaped_literal(text.substr(0, kMaxSize)) + (text.size() > kMaxSize ? "..." : "");
}

CsvTable::CsvTable(ByteStream stream, const FileOptions& options) : rows_(std::move(stream)) {
  if (!rows_.read_row_with_any_separator()) get_file().throw_error("the file has no header row");
  const std::string first_field = quote_csv_text(rows_.get_field(0));
  std::size_t title_row_count = 0;
  while (!find_time_column()) {
    if (++title_row_count <= kMaxTitleRowCount && rows_.read_row_with_any_separator()) continue;
    get_file().throw_error(
        fmt::format("none of the first {} rows is a header with a column named time, time_s, time_ms, time_us or "
                    "time_ns, such as time_ns,symbol,kind,price,size; the file starts with {}",
                    title_row_count, first_field));
  }
  if (title_row_count != 0) {
    options.report_warning(fmt::format("{}: the header is in line {}; the rows above it, from {}, are skipped",
                                       get_file().name, get_line_number(), first_field));
  }
  for (std::size_t index = 1; index < field_indexes_.size(); ++index)
    field_indexes_[index] = find_column(kCsvColumnNames[index], static_cast<CsvColumn>(index) > CsvColumn::kVolume);
  for (std::size_t index = 0; index < rows_.get_field_count(); ++index) {
    header_.emplace_back(rows_.get_field(index));
    const bool is_known = std::ranges::find(field_indexes_, std::optional(index)) != field_indexes_.end();
    if (!is_known && !header_.back().empty()) unknown_column_ = quote_csv_text(header_.back());
  }
}

bool CsvTable::find_time_column() {
  return std::ranges::any_of(kTimeColumns, [&](const TimeColumn& column) {
    time_column_name_ = column.name;
    time_scale_digits_ = column.scale_digits;
    field_indexes_.front() = find_column(column.name, false);
    return has_column(CsvColumn::kTime);
  });
}

// An optional column's name may be a vendor's own, so its repetition makes the column unknown instead of an error.
std::optional<std::size_t> CsvTable::find_column(std::string_view name, bool is_optional) const {
  std::optional<std::size_t> result;
  for (std::size_t index = 0; index < rows_.get_field_count(); ++index) {
    if (!is_csv_name(rows_.get_field(index), name)) continue;
    if (result && is_optional) return std::nullopt;
    if (result) rows_.throw_error(index, fmt::format("the header names {} twice", name));
    result = index;
  }
  return result;
}

bool CsvTable::read_row() {
  while (rows_.read_row()) {
    // A short row may be a truncated one, and a long row may have a separator inside a number.
    if (const std::size_t count = rows_.get_field_count(); count != header_.size()) {
      rows_.throw_error(std::min(count, header_.size()),
                        fmt::format("the row has {} fields, but the header has {}", count, header_.size()));
    }
    if (!is_header()) return true;
    ++repeated_header_count_;
  }
  return false;
}

void CsvTable::throw_unterminated_error(CsvColumn column) const {
  const std::size_t index = header_.size() - 1;
  rows_.throw_error(index, fmt::format("{}={}: the last line has no line break, so this value may be truncated; if the "
                                       "file is complete, end it with a line break (echo >> FILE)",
                                       get_column_name(column), quote_csv_text(rows_.get_field(index))));
}

bool CsvTable::is_header() const noexcept {
  for (std::size_t index = 0; index < header_.size(); ++index) {
    if (rows_.get_field(index) != header_[index]) return false;
  }
  return true;
}

std::string CsvTable::describe_time_unit_mismatch() const {
  constexpr std::int64_t kMinUnixTimeNs = 631'152'000'000'000'000;    // 1990
  constexpr std::int64_t kMaxUnixTimeNs = 2'524'608'000'000'000'000;  // 2050
  for (const TimeColumn& column : kTimeColumns) {
    if (!column.scale_digits || column.scale_digits == time_scale_digits_) continue;
    const std::int64_t time_ns = parse_decimal(get_text(CsvColumn::kTime), *column.scale_digits).value_or(0);
    if (time_ns >= kMinUnixTimeNs && time_ns < kMaxUnixTimeNs) {
      return fmt::format("if the times count from 1970, they are not in the unit of {}; name the column {}",
                         time_column_name_, column.name);
    }
  }
  return {};
}

std::string_view CsvTable::get_column_name(CsvColumn column) const noexcept {
  return column == CsvColumn::kTime ? time_column_name_ : kCsvColumnNames[static_cast<std::size_t>(column)];
}

std::string CsvTable::format_location(std::size_t line_number, CsvColumn column) const {
  return rows_.format_location(line_number, get_index(column).value_or(0));
}

std::string CsvTable::describe_field(CsvColumn column) const {
  return fmt::format("{}: {}={}", format_location(get_line_number(), column), get_column_name(column),
                     quote_csv_text(get_text(column)));
}

void CsvTable::throw_value_error(CsvColumn column, std::string_view rule) const {
  if (!has_column(column)) throw_missing_column(column);
  throw std::runtime_error(fmt::format("{}: {}", describe_field(column), rule));
}

void CsvTable::throw_header_error(std::string_view column) const {
  rows_.throw_error(0, fmt::format("the header, which starts with {}, has no column named {}",
                                   quote_csv_text(header_.front()), column));
}

void CsvTable::throw_missing_column(CsvColumn column) const {
  rows_.throw_error(
      get_index(CsvColumn::kKind).value_or(0),
      fmt::format("this row needs the column {}, which the header lacks{}", get_column_name(column),
                  unknown_column_.empty() ? "" : "; the header has the unknown column " + unknown_column_));
}

}  // namespace furlong
