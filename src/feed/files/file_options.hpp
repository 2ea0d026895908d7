#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <string_view>

#include "feed/trace.hpp"
#include "furlong/csv_options.hpp"

namespace furlong {

// A time on a file's own clock or, if is_relative, from its first entry.
struct FileTime {
  std::int64_t time_ns = 0;
  bool is_relative = false;
};

struct FileOptions {
  std::uint32_t max_instruments = kMaxFeedInstruments;
  std::uint32_t user_kind_count = 0;  // DBN's book levels and imbalances become user-defined kinds below this.
  std::uint32_t book_depth = 0;  // Unless it is 0, DBN's MBO and MBP-10 records become books of at most this depth.
  CsvOptions csv = CsvOptions();
  std::optional<FileTime> begin_time;  // The trace opens with a snapshot of the state at this time.
  std::optional<FileTime> end_time;    // Exclusive.
  std::function<void(std::string_view)> report_warning = [](std::string_view) {};
  // Called during opening for a recording, a binary feed file or a CSV with scheduled_time_ns.
  std::function<void()> report_stored_schedule = [] {};
};

}  // namespace furlong
