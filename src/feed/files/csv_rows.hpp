#pragma once

#include <cstddef>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "feed/files/byte_stream.hpp"

struct csv_parser;  // NOLINT(readability-identifier-naming): libcsv fixes the name.

namespace furlong {

// The rows of a CSV file. Rows without any value are skipped. A row with quotes is parsed by libcsv; any other needs no
// copy.
class CsvRows {
 public:
  explicit CsvRows(ByteStream stream);

  // Returns false at the end of the file. Throws std::runtime_error for bad quoting.
  bool read_row();
  // The same, after setting the separator to the comma, semicolon, tab or bar that is most frequent in the next line
  // that has one.
  bool read_row_with_any_separator();

  [[nodiscard]] std::size_t get_field_count() const noexcept { return fields_.size(); }
  [[nodiscard]] std::string_view get_field(std::size_t index) const noexcept { return fields_[index]; }
  [[nodiscard]] const InputFile& get_file() const noexcept { return stream_.get_file(); }
  [[nodiscard]] std::size_t get_line_number() const noexcept { return row_line_number_; }
  // True if the file ends inside the current row's last field, which is not quoted.
  [[nodiscard]] bool is_unterminated() const noexcept { return is_unterminated_; }
  // The file, the line and column field_index + 1.
  [[nodiscard]] std::string format_location(std::size_t line_number, std::size_t field_index) const;
  // Throws std::runtime_error with the location in the current row.
  [[noreturn]] void throw_error(std::size_t field_index, std::string_view message) const;

 private:
  static constexpr std::size_t kMaxRowSize = 1U << 16U;

  static void add_field(void* bytes, std::size_t size, void* self) noexcept;
  static void end_row(int terminator, void* self) noexcept;
  [[nodiscard]] bool fill_window();
  [[nodiscard]] std::string_view take_line() noexcept;
  void consume_line(std::size_t size) noexcept;
  [[nodiscard]] bool split_unquoted_row();
  void parse_quoted_row();

  ByteStream stream_;
  std::size_t window_size_ = 0;  // The bytes that were peeked from stream_.
  std::string_view rest_;        // Those that are not parsed yet.
  std::unique_ptr<csv_parser, void (*)(csv_parser*)> parser_;
  std::size_t next_line_number_ = 1;
  std::size_t row_line_number_ = 1;
  char separator_ = ',';
  std::vector<std::string_view> fields_;
  std::string row_text_;  // The fields of a quoted row. Its capacity is never exceeded, so fields_ stays valid.
  bool is_row_complete_ = false;
  bool is_unterminated_ = false;
};

}  // namespace furlong
