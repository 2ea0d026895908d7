#pragma once

#include <utility>
#include <vector>

#include "protocol/publisher/source_time_floor.hpp"
#include "protocol/publisher/standby_state.hpp"

namespace furlong {

// Orders a standby's feed and a stream of another session that runs at the same time. Unsequenced, file and generator
// feeds give each publisher a session of its own, so only the source times show which one is ahead. Two replays also
// number their input alike.
//
// An unsequenced feed that is behind the stream publishes no value that may be older than the stream's. It waits while
// it advances. Once it is quiet, it installs its table without those fields. A later such update starts the wait again.
class ParallelSession {
 public:
  // is_new_run: the segment is new, or its last writer stopped cleanly.
  ParallelSession(StandbyState& standby, SegmentWriter& writer, bool is_new_run)
      : standby_(standby),
        writer_(writer),
        has_new_status_(writer.get_geometry().max_instruments),
        progress_(standby.get_retained_feed(), writer),
        is_new_run_(is_new_run) {}

  void start_session(std::int64_t now_ns) noexcept {
    start_ns_ = now_ns;
    progress_.forget_feed();
    forget_stream();
  }
  // A replay continues the stream, instead of starting its input again.
  void continue_run() noexcept { is_new_run_ = false; }
  // Another host's segment. If no publisher or recovery host has the stream any more, only that shows a replay's
  // position.
  void record_report(const Epoch& epoch, const FeedPosition& position) noexcept {
    if (epoch < reported_epoch_ || (epoch == reported_epoch_ && is_earlier(position, reported_position_))) return;
    reported_epoch_ = epoch;
    reported_position_ = position;
  }
  // The feed sequence that a replay must reach before it continues the stream, or 0.
  [[nodiscard]] std::uint64_t get_resume_sequence() const noexcept;
  // True from a takeover by a feed that is behind, until that feed has reached the stream that it replaced.
  [[nodiscard]] bool has_floor() const noexcept { return floor_.is_set(); }
  // For an active publisher with a floor. False if one of `updates` may be older than the replaced stream's value.
  // They must then go to the standby's table, and the next epoch needs prepare_takeover.
  [[nodiscard]] bool admit_updates(std::span<const Update> updates, std::int64_t now_ns) noexcept;
  [[nodiscard]] bool is_parallel() const noexcept;
  // False while its feed has yet to reach the stream, unless is_stream_silent and an unsequenced feed has only
  // heartbeats. Otherwise it invalidates each field that may still be older than the stream's.
  [[nodiscard]] bool prepare_takeover(bool is_stream_silent, std::int64_t now_ns) noexcept;
  // Of the standby's feed, and of the stream: the feed sequences of two replays, or else the newest source times.
  [[nodiscard]] std::pair<std::int64_t, std::int64_t> find_progress(std::int64_t now_ns) noexcept;

 private:
  // The local time as of which the segment is exact.
  [[nodiscard]] std::int64_t get_data_time_ns() const noexcept;
  [[nodiscard]] bool has_older_field() noexcept;
  [[nodiscard]] bool should_await_feed(std::int64_t now_ns) noexcept;  // For a feed that is behind.
  void forget_stream() noexcept {
    floor_.clear();
    progress_.forget_stream();
  }
  // The segment's, or that of another host that is further in a run of its replay's input.
  [[nodiscard]] FeedPosition get_stream_position() const noexcept;
  [[nodiscard]] bool are_both_replays() const noexcept {
    return is_replay_session(standby_.get_feed_position().session_id & get_stream_position().session_id);
  }
  // Calls visit(instrument_id, fields) for SourceTimeFloor::find_older_fields of each instrument of its own table.
  template <typename Visit>
  void visit_older_fields(Visit visit) noexcept;

  StandbyState& standby_;
  SegmentWriter& writer_;
  std::vector<bool> has_new_status_;  // Scratch space of visit_older_fields, by the standby's instrument id.
  SourceTimeFloor floor_;
  SourceTimeProgress progress_;
  bool is_new_run_;
  Epoch reported_epoch_;
  FeedPosition reported_position_;
  std::int64_t start_ns_ = kNoTimeNs;
  std::int64_t floor_start_ns_ = kNoTimeNs;
  std::int64_t next_check_ns_ = kNoTimeNs;
  std::pair<std::int64_t, std::int64_t> checked_progress_;  // find_progress() at the last check.
  std::int64_t progress_change_ns_ = kNoTimeNs;             // Of the last check at which it differed.
};

}  // namespace furlong
