#pragma once

#include <array>
#include <cstdint>
#include <memory>
#include <string_view>

#include "feed/files/file_io.hpp"
#include "feed/trace.hpp"

namespace furlong {

enum class CsvColumn : std::uint8_t {
  kTime,
  kSymbol,
  kKind,
  kBidPrice,
  kBidSize,
  kAskPrice,
  kAskSize,
  kPrice,
  kSize,
  kStatus,
  kVolume
};

inline constexpr std::array<std::string_view, 11> kCsvColumnNames{
    "time_ns", "symbol", "kind", "bid_price", "bid_size", "ask_price", "ask_size", "price", "size", "status", "volume"};

// A symbol that starts with one of these is written after an apostrophe, which keeps a spreadsheet from evaluating it.
inline constexpr std::string_view kCsvGuardedCharacters = "=+-@\t\r'";

// The feed CSV of docs/feeds.md. Opening and reading throw std::runtime_error with the file, line and column.
[[nodiscard]] std::unique_ptr<Trace> open_csv_trace(const InputFile& file, std::uint32_t max_instruments);

// Writes the rest of `trace`, with source times as time_ns, and commits the file. Returns the number of data rows.
std::uint64_t write_csv_feed(Trace& trace, OutputFile& output);

}  // namespace furlong
