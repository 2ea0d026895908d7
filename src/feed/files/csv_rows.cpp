#include "feed/files/csv_rows.hpp"

#include <csv.h>
#include <fmt/format.h>

#include <algorithm>
#include <stdexcept>

namespace furlong {
namespace {

constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";
constexpr std::string_view kSeparators = ",;\t|";

char find_separator(std::string_view text) {
  text.remove_prefix(std::min(text.find_first_of(kSeparators), text.size()));
  const std::string_view line = text.substr(0, text.find_first_of("\r\n"));
  return std::ranges::max(kSeparators, {}, [&](char separator) { return std::ranges::count(line, separator); });
}

bool is_line_terminator(char character) noexcept { return character == '\n' || character == '\r'; }

// As libcsv does.
std::string_view trim_field(std::string_view text) noexcept {
  const auto is_blank = [](char character) { return character == ' ' || character == '\t'; };
  while (!text.empty() && is_blank(text.front())) text.remove_prefix(1);
  while (!text.empty() && is_blank(text.back())) text.remove_suffix(1);
  return text;
}

void destroy_parser(csv_parser* parser) {
  csv_free(parser);
  std::default_delete<csv_parser>()(parser);
}

}  // namespace

CsvRows::CsvRows(ByteStream stream) : stream_(std::move(stream)), parser_(new csv_parser{}, destroy_parser) {
  if (stream_.starts_with("\xFF\xFE") || stream_.starts_with("\xFE\xFF"))
    get_file().throw_error("the file is UTF-16; save it as UTF-8");
  if (stream_.starts_with("PK\x03\x04") || stream_.starts_with("BZh") || stream_.starts_with("\3757zXZ")) {
    get_file().throw_error(
        "the file is a ZIP, bzip2 or xz archive; decompress it into a pipe, or save the spreadsheet as CSV");
  }
  csv_init(parser_.get(), CSV_STRICT | CSV_STRICT_FINI | CSV_REPALL_NL);
  row_text_.reserve(2 * kMaxRowSize + 1);  // A row is refused after the line that takes it past kMaxRowSize.
}

// Unless the file ends, rest_ then holds more than parsing one row can consume. Returns false if it is empty.
bool CsvRows::fill_window() {
  if (rest_.size() < 3 * kMaxRowSize) {
    stream_.read_bytes(window_size_ - rest_.size());
    rest_ = view_text(stream_.peek_available(4 * kMaxRowSize));
    window_size_ = rest_.size();
  }
  return !rest_.empty();
}

bool CsvRows::read_row_with_any_separator() {
  if (!fill_window()) return false;
  separator_ = find_separator(rest_.substr(0, kMaxRowSize));
  csv_set_delim(parser_.get(), static_cast<unsigned char>(separator_));
  return read_row();
}

bool CsvRows::read_row() {
  while (fill_window()) {
    row_line_number_ = next_line_number_;
    if (rest_.starts_with(kByteOrderMark)) rest_.remove_prefix(kByteOrderMark.size());  // Also in concatenated files.
    if (!split_unquoted_row()) parse_quoted_row();
    if (!std::ranges::all_of(fields_, &std::string_view::empty)) return true;
  }
  return false;
}

// Consumes nothing and returns false if the next line has a quote, is too long or has no terminator.
bool CsvRows::split_unquoted_row() {
  fields_.clear();
  const std::string_view window = rest_.substr(0, kMaxRowSize);
  const char separator = separator_;
  const char* field_begin = window.data();
  for (const char& character : window) {
    const bool is_line_end = is_line_terminator(character);
    if (character == separator || is_line_end) {
      fields_.push_back(trim_field({field_begin, &character}));
      field_begin = &character + 1;
      if (!is_line_end) continue;
      consume_line(static_cast<std::size_t>(field_begin - window.data()));
      return true;
    }
    if (character == '"') break;
  }
  return false;
}

// libcsv gets one line at a time, so that a call ends at most one row and its line number is known.
void CsvRows::parse_quoted_row() {
  row_text_.clear();
  fields_.clear();
  is_row_complete_ = false;
  const std::size_t initial_size = rest_.size();
  while (!is_row_complete_ && !rest_.empty()) {
    const std::string_view line = take_line();
    // A truncated gzip or zstd stream is an error already.
    is_unterminated_ = !is_line_terminator(line.back()) && line.back() != '"' && !stream_.is_compressed();
    if (csv_parse(parser_.get(), line.data(), line.size(), add_field, end_row, this) != line.size()) {
      throw_error(get_field_count(), "misplaced double quote; quote the whole value and double each quote inside it");
    }
    if (initial_size - rest_.size() > kMaxRowSize) {
      throw_error(get_field_count(),
                  fmt::format("the row exceeds {} bytes; a closing quote may be missing", kMaxRowSize));
    }
  }
  if (!is_row_complete_ && csv_fini(parser_.get(), add_field, end_row, this) != 0) {
    throw_error(get_field_count(), "the closing quote is missing");
  }
}

// Includes the terminator.
std::string_view CsvRows::take_line() noexcept {
  const std::string_view window = rest_.substr(0, kMaxRowSize + 1);
  const auto length = static_cast<std::size_t>(std::ranges::find_if(window, is_line_terminator) - window.begin());
  const std::string_view line = window.substr(0, length + 1);
  consume_line(line.size());
  return line;
}

// CR LF is consumed as two lines and counted as one.
void CsvRows::consume_line(std::size_t size) noexcept {
  const char terminator = rest_[size - 1];
  rest_.remove_prefix(size);
  if (terminator != '\r' || !rest_.starts_with('\n')) ++next_line_number_;
}

void CsvRows::add_field(void* bytes, std::size_t size, void* self) noexcept {
  auto& rows = *static_cast<CsvRows*>(self);
  if (size != 0) rows.row_text_.append(static_cast<const char*>(bytes), size);
  rows.fields_.push_back(std::string_view(rows.row_text_).substr(rows.row_text_.size() - size));
}

void CsvRows::end_row(int /*terminator*/, void* self) noexcept { static_cast<CsvRows*>(self)->is_row_complete_ = true; }

std::string CsvRows::format_location(std::size_t line_number, std::size_t field_index) const {
  return fmt::format("{}: line {}, column {}", get_file().name, line_number, field_index + 1);
}

void CsvRows::throw_error(std::size_t field_index, std::string_view message) const {
  throw std::runtime_error(fmt::format("{}: {}", format_location(row_line_number_, field_index), message));
}

}  // namespace furlong
