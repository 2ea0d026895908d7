#pragma once

#include <utility>
#include <vector>

#include "protocol/publisher/source_time_floor.hpp"
#include "protocol/publisher/standby_state.hpp"

namespace furlong {

// Orders a standby's feed and a stream of another session that runs at the same time. Unsequenced, file and generator
// feeds give each publisher a session of its own, so only the source times show which one is ahead. Two replays also
// number their input alike.
class ParallelSession {
 public:
  // is_new_run: the segment is new, or its last writer stopped cleanly.
  ParallelSession(StandbyState& standby, SegmentWriter& writer, bool is_new_run)
      : standby_(standby),
        writer_(writer),
        has_new_status_(writer.get_geometry().max_instruments),
        floor_(writer.get_geometry().max_instruments),
        is_new_run_(is_new_run) {}

  void start_session(std::int64_t now_ns) noexcept {
    start_ns_ = now_ns;
    own_event_ = kNoEvent;
    floor_.clear();
  }
  // A replay continues the stream, instead of starting its input again.
  void continue_run() noexcept { is_new_run_ = false; }
  // The feed sequence that a replay must reach before it continues the stream, or 0.
  [[nodiscard]] std::uint64_t get_resume_sequence() const noexcept;
  [[nodiscard]] SourceTimeFloor& get_floor() noexcept { return floor_; }
  [[nodiscard]] bool is_parallel() const noexcept;
  // False while its feed has yet to reach the stream, unless is_stream_silent and an unsequenced feed has only
  // heartbeats. Otherwise it invalidates each field that may still be older than the stream's.
  [[nodiscard]] bool prepare_takeover(bool is_stream_silent, std::int64_t now_ns) noexcept;
  // Of the standby's feed, and of the stream: the feed sequences of two replays, or else the newest source times.
  [[nodiscard]] std::pair<std::int64_t, std::int64_t> find_progress() noexcept;

 private:
  static constexpr Update kNoEvent{.source_time_ns = kNoTimeNs};

  // The local time as of which the segment is exact.
  [[nodiscard]] std::int64_t get_data_time_ns() const noexcept;
  void find_own_event() noexcept;
  void find_stream_event() noexcept;
  [[nodiscard]] bool are_both_replays() const noexcept {
    return is_replay_session(standby_.get_feed_position().session_id & writer_.get_state().feed_session_id);
  }
  // Calls visit(instrument_id, fields) for the valid fields of its own table that differ from the segment's, and are
  // not known to be newer.
  template <typename Visit>
  void visit_older_fields(Visit visit) noexcept;

  StandbyState& standby_;
  SegmentWriter& writer_;
  std::vector<bool> has_new_status_;  // Scratch space of visit_older_fields, by the standby's instrument id.
  SourceTimeFloor floor_;
  bool is_new_run_;
  std::pair<std::int64_t, std::int64_t> checked_progress_;  // find_progress() at the last check.
  std::int64_t progress_change_ns_ = kNoTimeNs;             // Of the last check at which it differed.
  std::int64_t own_change_ns_ = kNoTimeNs;                  // When own_event_ arrived, or shortly after.
  std::int64_t next_check_ns_ = kNoTimeNs;
  std::int64_t start_ns_ = kNoTimeNs;
  Update own_event_ = kNoEvent;
  Update stream_event_ = kNoEvent;
  std::optional<std::uint64_t> install_ring_position_;  // Of the table that stream_event_ belongs to.
};

}  // namespace furlong
