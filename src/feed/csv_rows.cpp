#include "feed/csv_rows.hpp"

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

void destroy_parser(csv_parser* parser) {
  csv_free(parser);
  std::default_delete<csv_parser>()(parser);
}

}  // namespace

CsvRows::CsvRows(InputFile file)
    : file_(std::move(file)),
      rest_(reinterpret_cast<const char*>(file_.bytes.data()), file_.bytes.size()),
      parser_(new csv_parser{}, destroy_parser) {
  if (rest_.starts_with(kByteOrderMark)) rest_.remove_prefix(kByteOrderMark.size());
  csv_init(parser_.get(), CSV_STRICT | CSV_STRICT_FINI | CSV_REPALL_NL);
  csv_set_delim(parser_.get(), static_cast<unsigned char>(find_separator(rest_.substr(0, kMaxRowSize))));
}

bool CsvRows::read_row() {
  while (!rest_.empty()) {
    parse_row();
    if (!row_text_.empty()) return true;
  }
  return false;
}

// libcsv gets one line at a time, so that a call ends at most one row and its line number is known.
void CsvRows::parse_row() {
  row_text_.clear();
  field_ends_.resize(1);
  is_row_complete_ = false;
  row_line_number_ = next_line_number_;
  const std::size_t initial_size = rest_.size();
  while (!is_row_complete_ && !rest_.empty()) {
    const std::string_view line = take_line();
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

// Includes the terminator. CR LF is returned as two lines and counted as one.
std::string_view CsvRows::take_line() noexcept {
  const std::string_view window = rest_.substr(0, kMaxRowSize + 1);
  const auto* const end = std::ranges::find_if(window, [](char value) { return value == '\n' || value == '\r'; });
  const std::string_view line = window.substr(0, static_cast<std::size_t>(end - window.begin()) + 1);
  rest_.remove_prefix(line.size());
  if (line.back() != '\r' || !rest_.starts_with('\n')) ++next_line_number_;
  return line;
}

void CsvRows::add_field(void* bytes, std::size_t size, void* self) noexcept {
  auto& rows = *static_cast<CsvRows*>(self);
  if (size != 0) rows.row_text_.append(static_cast<const char*>(bytes), size);
  rows.field_ends_.push_back(rows.row_text_.size());
}

void CsvRows::end_row(int /*terminator*/, void* self) noexcept { static_cast<CsvRows*>(self)->is_row_complete_ = true; }

void CsvRows::throw_error(std::size_t field_index, std::string_view message) const {
  throw std::runtime_error(
      fmt::format("{}: line {}, column {}: {}", file_.name, row_line_number_, field_index + 1, message));
}

}  // namespace furlong
