#pragma once

#include <array>
#include <cstdint>
#include <string_view>
#include <utility>

#include "feed/files/csv_table.hpp"

namespace furlong {

// Converts the fields of a CsvTable's current row. Errors throw std::runtime_error with the file, line and column.
class CsvRowParser {
 public:
  // Checks that the header has the required columns. Both arguments must outlive this object.
  CsvRowParser(const CsvTable& table, const FileOptions& options);

  // The result has instrument id 0, and no kind if the row is skipped.
  [[nodiscard]] Update parse_update();
  [[nodiscard]] Symbol parse_symbol() const;
  [[nodiscard]] std::int64_t parse_scheduled_time() const;
  // Returns whether the row's update_flags has the refresh flag.
  bool apply_flags(Update& update);
  // A warning and no error, because times may count from any origin.
  void check_time_unit() const;

 private:
  using enum CsvColumn;

  [[nodiscard]] std::int64_t parse_time() const;
  [[nodiscard]] Update parse_trade(std::int64_t time_ns);
  [[nodiscard]] Update parse_trade_summary(std::int64_t time_ns);
  [[nodiscard]] BookLevel parse_level() const;
  [[nodiscard]] std::uint32_t parse_count(CsvColumn column, std::string_view meaning, std::uint32_t minimum,
                                          std::uint32_t maximum) const;
  [[nodiscard]] Price parse_price(CsvColumn column) const;
  [[nodiscard]] std::uint64_t parse_size(CsvColumn column, std::int64_t maximum = INT64_MAX) const;
  [[nodiscard]] std::pair<Price, std::uint32_t> parse_side(CsvColumn price_column, CsvColumn size_column);
  [[nodiscard]] std::uint8_t parse_fields() const;
  [[nodiscard]] std::uint16_t parse_code(CsvColumn column, std::uint16_t maximum = UINT16_MAX);
  [[nodiscard]] Side parse_aggressor_side();
  [[nodiscard]] UserPayload parse_payload() const;
  [[nodiscard]] TradingStatus parse_status() const;
  [[nodiscard]] bool has_value(CsvColumn column) const;
  void warn_once(CsvColumn column, std::string_view message);

  const CsvTable& table_;
  const FileOptions& options_;
  int size_scale_digits_;
  std::string_view only_kind_;  // Of a file without a kind column.
  bool has_side_sizes_ = false;
  std::array<bool, kCsvColumnNames.size()> has_warned_{};
};

}  // namespace furlong
