#pragma once

#include <optional>

#include "protocol/publisher/feed_admission.hpp"
#include "protocol/publisher/parallel_session.hpp"
#include "protocol/publisher/stall_detector.hpp"
#include "protocol/receiver/feed_floor.hpp"

namespace furlong {

// Relates a publisher's own feed session to the one in its host's segment: whether they are the same, which is the
// later, and whether the feed has reached the state that the host has had.
class FeedSession {
 public:
  FeedSession(const HostContext& context, SegmentWriter& writer, const FeedFloor& floor, StandbyState& standby,
              FeedAdmission& admission);

  // Call it before StandbyState::start_session. had_updates: the ending session got past sequence 1.
  void start_session(std::uint64_t session_id, bool had_updates) noexcept;
  // Call it for a message before anything else. Returns whether that is the session's first.
  bool note_first_arrival(std::int64_t arrival_ns) noexcept {
    if (has_message()) return false;
    first_arrival_ns_ = arrival_ns;
    return true;
  }
  [[nodiscard]] bool has_message() const noexcept { return first_arrival_ns_ != kNoTimeNs; }
  [[nodiscard]] bool has_predecessor() const noexcept { return previous_session_id_.has_value(); }

  void adopt_restart_count(bool is_taking_over) noexcept;
  void measure_feed_lag(std::int64_t now_ns) noexcept;
  // Without feed_arrival_ns and is_mirroring.
  [[nodiscard]] StandbyStatus get_standby_status(std::int64_t now_ns) const noexcept;
  [[nodiscard]] bool is_below_floor(std::int64_t now_ns) const noexcept;
  // False if the feed has yet to reach the state that the host has had.
  [[nodiscard]] bool prepare_takeover(std::int64_t now_ns) noexcept;
  // Of an epoch that starts now from a table of its own.
  [[nodiscard]] EpochStart make_epoch_start() const noexcept;
  [[nodiscard]] FeedFloor::Candidate get_candidate(std::int64_t now_ns) const noexcept;

 private:
  [[nodiscard]] std::int64_t get_session_start_ns() const noexcept;
  [[nodiscard]] std::uint64_t find_superseded_session_id() const noexcept;
  [[nodiscard]] bool has_restart_count() const noexcept {
    return admission_.has_opening() || standby_.get_match_count() != 0;
  }
  [[nodiscard]] bool can_supersede_higher_id() const noexcept;
  [[nodiscard]] bool is_stream_parallel() const noexcept;
  [[nodiscard]] bool reconcile_parallel_session(std::int64_t now_ns) noexcept;

  HostContext context_;
  const SegmentWriter& writer_;
  const FeedFloor& floor_;
  StandbyState& standby_;
  FeedAdmission& admission_;
  ParallelSession parallel_session_;
  bool is_sole_publisher_;

  std::optional<std::uint64_t> previous_session_id_;
  std::uint64_t feed_id_ = 0;  // Without the restart count.
  bool has_session_id_fallen_ = false;
  std::int64_t first_arrival_ns_ = kNoTimeNs;
  std::int64_t next_coverage_check_ns_ = kNoTimeNs;
  // The stream's progress at lag_target_ns_, and the latest such time whose progress the feed has reached.
  std::int64_t lag_target_ = kNoTimeNs;
  std::int64_t lag_target_ns_ = kNoTimeNs;
  std::int64_t lag_reached_ns_ = kNoTimeNs;
};

}  // namespace furlong
