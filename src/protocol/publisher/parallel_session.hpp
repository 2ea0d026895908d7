#pragma once

#include <vector>

#include "protocol/publisher/standby_state.hpp"

namespace furlong {

// Compares a standby's state with a stream of another session that runs at the same time. Unsequenced, file and
// generator feeds give each publisher a session of its own, so only the content shows what the standby lacks.
class ParallelSession {
 public:
  ParallelSession(StandbyState& standby, SegmentWriter& writer)
      : standby_(standby), writer_(writer), has_new_status_(writer.get_geometry().max_instruments) {}

  void start_session(std::int64_t now_ns) noexcept {
    start_ns_ = now_ns;
    own_source_time_ns_ = kNoTimeNs;
  }
  [[nodiscard]] bool is_parallel() const noexcept;
  // Before a takeover. False while the standby's feed is behind the stream's source time, or the stream has not been
  // silent for timeout_ns. What it lacks after that becomes a feed gap.
  [[nodiscard]] bool reconcile(std::int64_t timeout_ns, std::int64_t now_ns) noexcept;

  // Of the newest quote or trade of the standby's feed, and of the stream.
  [[nodiscard]] std::pair<std::int64_t, std::int64_t> find_source_times() noexcept;

 private:
  // The local time as of which the segment is exact.
  [[nodiscard]] std::int64_t get_data_time_ns() const noexcept;
  // True if the standby's table has every instrument of the segment's, with the same or a later quote, volume and
  // status. A status that arrived after status_cutoff_ns counts as later. It reads both tables.
  [[nodiscard]] bool covers_segment(std::int64_t status_cutoff_ns) noexcept;

  StandbyState& standby_;
  SegmentWriter& writer_;
  std::vector<bool> has_new_status_;  // By the standby's instrument id.
  std::int64_t start_ns_ = kNoTimeNs;
  std::int64_t next_check_ns_ = kNoTimeNs;
  std::int64_t own_source_time_ns_ = kNoTimeNs;
  std::int64_t stream_source_time_ns_ = kNoTimeNs;
};

}  // namespace furlong
