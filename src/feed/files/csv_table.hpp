#pragma once

#include <algorithm>
#include <array>
#include <cstddef>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "feed/files/csv_file.hpp"
#include "feed/files/csv_rows.hpp"

namespace furlong {

// Ignores letter case, and takes a space or a hyphen for an underscore.
[[nodiscard]] inline bool is_csv_name(std::string_view text, std::string_view name) noexcept {
  return std::ranges::equal(text, name, {}, [](char character) {
    if (character == ' ' || character == '-') return '_';
    return character >= 'A' && character <= 'Z' ? static_cast<char>(character - 'A' + 'a') : character;
  });
}

// The data rows of a feed CSV, with fields by column name. Errors throw std::runtime_error with the file, the line and
// the column.
class CsvTable {
 public:
  // Reads the header, which is the first row with a time column.
  CsvTable(ByteStream stream, const FileOptions& options);

  // Returns false at the end of the file. Skips a repetition of the header, as in concatenated files.
  bool read_row();
  // How many such repetitions precede the current row.
  [[nodiscard]] std::size_t get_repeated_header_count() const noexcept { return repeated_header_count_; }

  [[nodiscard]] bool has_column(CsvColumn column) const noexcept { return get_index(column).has_value(); }
  // For a column that the row need not use, so it never throws.
  [[nodiscard]] bool has_text(CsvColumn column, std::string_view text) const noexcept {
    const auto index = get_index(column);
    return index && rows_.get_field(*index) == text;
  }
  // A missing column is empty, unless the header has an unknown name, which may be its misspelling. A field that the
  // file ends in is an error, unless it is a status, of which none is a prefix of another.
  [[nodiscard]] std::string_view get_text(CsvColumn column) const {
    const auto index = get_index(column);
    if (!index && !unknown_column_.empty()) throw_missing_column(column);
    if (!index) return {};
    if (rows_.is_unterminated() && *index + 1 == header_.size() && column != CsvColumn::kStatus)
      throw_unterminated_error(column);
    return rows_.get_field(*index);
  }
  // From the time column's unit to nanoseconds. Empty for ISO 8601.
  [[nodiscard]] std::optional<int> get_time_scale_digits() const noexcept { return time_scale_digits_; }
  // Empty unless the current row's time is a recent Unix time in another unit than its column's.
  [[nodiscard]] std::string describe_time_unit_mismatch() const;
  // Quoted. Empty if the header has none.
  [[nodiscard]] const std::string& get_unknown_column() const noexcept { return unknown_column_; }
  [[nodiscard]] std::string_view get_column_name(CsvColumn column) const noexcept;
  [[nodiscard]] const InputFile& get_file() const noexcept { return rows_.get_file(); }
  [[nodiscard]] std::size_t get_line_number() const noexcept { return rows_.get_line_number(); }

  [[nodiscard]] std::string format_location(std::size_t line_number, CsvColumn column) const;
  // The location, name and value of a field of the current row.
  [[nodiscard]] std::string describe_field(CsvColumn column) const;
  [[noreturn]] void throw_value_error(CsvColumn column, std::string_view rule) const;
  // Before the first read_row.
  [[noreturn]] void throw_header_error(std::string_view column) const;

 private:
  static constexpr std::size_t kMaxTitleRowCount = 20;

  [[nodiscard]] bool find_time_column();
  [[nodiscard]] std::optional<std::size_t> find_column(std::string_view name, bool is_optional) const;
  [[nodiscard]] bool is_header() const noexcept;
  [[nodiscard]] std::optional<std::size_t> get_index(CsvColumn column) const noexcept {
    return field_indexes_[static_cast<std::size_t>(column)];
  }
  [[noreturn]] void throw_missing_column(CsvColumn column) const;
  [[noreturn]] void throw_unterminated_error(CsvColumn column) const;

  CsvRows rows_;
  std::vector<std::string> header_;
  std::array<std::optional<std::size_t>, kCsvColumnNames.size()> field_indexes_;
  std::string_view time_column_name_;
  std::optional<int> time_scale_digits_;
  std::string unknown_column_;
  std::size_t repeated_header_count_ = 0;
};

// `text` as a literal of bounded length, for a message.
[[nodiscard]] std::string quote_csv_text(std::string_view text);

}  // namespace furlong
