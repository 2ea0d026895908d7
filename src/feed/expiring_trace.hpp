#pragma once

#include <cstddef>
#include <cstdint>
#include <deque>
#include <limits>
#include <memory>
#include <optional>

#include "feed/trace.hpp"

namespace furlong {

// A publisher's readers stay fresh for max_age after the latest arrival time, and arrival times never decrease. To make
// them stale when the trace is, this reads max_age_ns ahead and gives PacedSource a limit for the arrival times before
// each stale period: see set_arrival_lag. A stale period of no duration gets none.
//
// If the limit would precede the trace's start, or an entry that max_buffered_count forced out, the rest of the trace
// is delayed by the difference.
class ExpiringTrace final : public BufferedTrace {
 public:
  ExpiringTrace(std::unique_ptr<Trace> input, std::int64_t max_age_ns, std::size_t max_buffered_count)
      : input_(std::move(input)), max_age_ns_(max_age_ns), max_buffered_count_(max_buffered_count) {}

  [[nodiscard]] std::int64_t get_start_time_ns() override { return input_.get_trace().get_start_time_ns(); }

 private:
  struct Entry {
    std::int64_t time_ns = 0;
    Update update;
  };

  bool decode_next() override;
  void buffer_entry(std::int64_t time_ns, Update entry);
  void limit_arrival_times(std::int64_t limit_ns);

  TraceCursor input_;
  std::int64_t max_age_ns_;
  std::size_t max_buffered_count_;
  std::deque<Entry> entries_;
  std::int64_t delay_ns_ = 0;  // Output time minus input time. The times below are the input's.
  std::int64_t last_output_ns_ = 0;
  std::int64_t live_since_ns_ = std::numeric_limits<std::int64_t>::min();
  std::optional<std::int64_t> pending_stale_ns_;  // Of a stale marker, until a later time or a live marker follows.
  bool is_live_ = true;                           // Also while pending_stale_ns_ is set.
};

}  // namespace furlong
