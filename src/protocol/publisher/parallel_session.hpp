#pragma once

#include <utility>

#include "protocol/publisher/standby_state.hpp"

namespace furlong {

// Orders a standby's feed and a stream of another session that runs at the same time. Unsequenced, file and generator
// feeds give each publisher a session of its own, so only the source times show which one is ahead.
class ParallelSession {
 public:
  ParallelSession(const StandbyState& standby, SegmentWriter& writer) noexcept : standby_(standby), writer_(writer) {}

  void start_session(std::int64_t now_ns) noexcept {
    start_ns_ = now_ns;
    own_event_ = kNoEvent;
  }
  [[nodiscard]] bool is_parallel() const noexcept;
  // True while a takeover would take the readers back to an earlier source time.
  [[nodiscard]] bool is_behind_stream(std::int64_t now_ns) noexcept;
  // Of the newest quote, trade or status of the standby's feed, and of the stream.
  [[nodiscard]] std::pair<std::int64_t, std::int64_t> find_source_times(std::int64_t now_ns) noexcept;

 private:
  static constexpr Update kNoEvent{.source_time_ns = kNoTimeNs};

  // The local time as of which the segment is exact.
  [[nodiscard]] std::int64_t get_data_time_ns() const noexcept;
  void find_own_event(std::int64_t now_ns) noexcept;
  void find_stream_event() noexcept;

  const StandbyState& standby_;
  SegmentWriter& writer_;
  std::int64_t start_ns_ = kNoTimeNs;
  Update own_event_ = kNoEvent;
  std::int64_t own_change_ns_ = kNoTimeNs;  // When the source time of own_event_ last changed.
  Update stream_event_ = kNoEvent;
  std::optional<std::uint64_t> install_ring_position_;  // Of the table that stream_event_ belongs to.
};

}  // namespace furlong
