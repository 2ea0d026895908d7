#pragma once

#include <cstdint>
#include <string>

#include "feed/trace.hpp"

namespace furlong {

// Checks the consecutive entries of a binary file against the contract of Trace.
class EntryValidator {
 public:
  // `limit_name` names instrument_limit in messages.
  EntryValidator(std::uint32_t instrument_limit, const char* limit_name) noexcept
      : instrument_limit_(instrument_limit), limit_name_(limit_name) {}

  // After false, get_error states the violated rule.
  [[nodiscard]] bool accept_entry(std::int64_t time_ns, const Update& entry) {
    const bool is_common =
        entry.kind == UpdateKind::kQuote || entry.kind == UpdateKind::kTrade || entry.kind == kPositionMarker;
    const bool is_ordered = time_ns >= time_ns_ && time_ns <= kMaxScheduledTimeNs;
    if (!is_common || !is_ordered || entry.instrument_id >= instrument_limit_) [[unlikely]] {
      error_ = check_entry(time_ns, entry);
    }
    time_ns_ = time_ns;
    return error_.empty();
  }
  [[nodiscard]] const std::string& get_error() const noexcept { return error_; }
  [[nodiscard]] std::int64_t get_time_ns() const noexcept { return time_ns_; }
  [[nodiscard]] bool is_inside_snapshot() const noexcept { return is_inside_snapshot_; }

 private:
  [[nodiscard]] std::string check_entry(std::int64_t time_ns, const Update& entry);

  std::uint32_t instrument_limit_;
  const char* limit_name_;
  std::int64_t time_ns_ = 0;
  std::uint64_t missing_count_ = 0;
  bool is_inside_snapshot_ = false;
  std::string error_;
};

}  // namespace furlong
