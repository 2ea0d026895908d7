#pragma once

#include <array>
#include <cstdint>
#include <memory>
#include <string_view>

#include "feed/files/byte_stream.hpp"
#include "feed/files/file_options.hpp"
#include "feed/files/output_file.hpp"
#include "furlong/instrument_state.hpp"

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
  kVolume,
  kAggressorSide,
  kVenueId,
  kConditionFlags,
  kInvalidFields,
  kPayload,
  kUpdateFlags,
  kScheduledTime,
};

inline constexpr std::array<std::string_view, 18> kCsvColumnNames{
    "time_ns",  "symbol",          "kind",           "bid_price", "bid_size",     "ask_price",
    "ask_size", "price",           "size",           "status",    "volume",       "aggressor_side",
    "venue_id", "condition_flags", "invalid_fields", "payload",   "update_flags", "scheduled_time_ns"};

// Those of the column update_flags.
inline constexpr std::uint8_t kCsvFlags = kEndOfEventFlag | kRefreshFlag | kRefreshInEventFlag;

// On a row that is no refresh: it plays with the last row of its event, which has a later time.
inline constexpr std::uint8_t kCsvDeferredFlag = kRefreshInEventFlag;
// The payload of the first row of a file with scheduled times, which must not follow another file's rows.
inline constexpr std::string_view kCsvStartPayload = "start";
inline constexpr std::size_t kMaxCsvEventRowCount = 1U << 16U;  // No more rows are deferred.

inline constexpr std::array<std::string_view, 3> kCsvSideNames{"", "buy", "sell"};

// A symbol that starts with one of these is written after an apostrophe, which keeps a spreadsheet from evaluating it.
inline constexpr std::string_view kCsvGuardedCharacters = "=+-@\t\r'";

// The power of ten that size_scale is. Throws std::invalid_argument, with a message that starts with `name`.
[[nodiscard]] int get_size_scale_digits(double size_scale, std::string_view name = "size_scale");

// Whether a CSV with this first row continues an earlier state, as that of a recording or of a range does. Nothing in
// it shows whether updates are missing between it and another file.
[[nodiscard]] inline bool opens_with_state(const Update& first_row) noexcept {
  return (first_row.flags & kRefreshFlag) != 0 || first_row.kind == UpdateKind::kFeedGap;
}

enum class CsvUse : std::uint8_t { kOnlyInput, kMerged };

// The feed CSV of docs/feeds.md. Opening and reading throw std::runtime_error with the file, line and column. With
// kMerged, a file that opens with a state or has scheduled times is an error.
[[nodiscard]] std::unique_ptr<Trace> open_csv_trace(ByteStream stream, const FileOptions& options, CsvUse use);

// Writes the rest of `trace`, which has no markers, with source times as time_ns, and commits the file. After each
// update, the rows so far give each symbol the same valid fields. A file that opens with a state also gets the column
// scheduled_time_ns. Returns the number of data rows.
std::uint64_t write_csv_feed(Trace& trace, OutputFile& output);
// The same, always with that column.
std::uint64_t write_scheduled_csv_feed(Trace& trace, OutputFile& output);

}  // namespace furlong
