#pragma once

#include <algorithm>
#include <cstdint>
#include <functional>
#include <string>

#include "os/mapping.hpp"

namespace furlong {

struct FeedClockBound {
  std::int64_t last_feed_time_ns = 0;
  std::int64_t offset_ns = 0;

  // No feed time of an input up to time_ns is later. Unlike get_feed_time_ns, it leaves earlier inputs their times.
  [[nodiscard]] std::int64_t get_upper_bound_ns(std::int64_t time_ns) const noexcept {
    return std::max(last_feed_time_ns, time_ns + offset_ns);
  }
};

// Stamps a sender's session starts and feed times. Neither follows a step back of the wall clock, and a session's feed
// times follow no step at all. Every other time parameter is on get_time_ns().
class SessionClock {
 public:
  // The file at `path` carries the last session start and feed time to the next process. If it is unusable, that is
  // only logged.
  SessionClock(std::string path, std::int64_t max_slew_ppm, std::function<std::int64_t()> get_wall_offset_ns);

  // Returns the wall clock at time_ns, or the previous session start plus 1 if that is later. Feed times may precede
  // that by backlog_ns.
  [[nodiscard]] std::int64_t start_session(std::int64_t time_ns, std::int64_t backlog_ns = 0);
  // It never decreases within a session.
  [[nodiscard]] std::int64_t get_feed_time_ns(std::int64_t time_ns) noexcept;
  [[nodiscard]] FeedClockBound get_bound() const noexcept { return {state_.feed_time_ns, state_.offset_ns}; }

 private:
  struct State {
    std::int64_t session_start_ns = 0;
    std::int64_t offset_ns = 0;  // The feed time minus get_time_ns().
    std::int64_t feed_time_ns = 0;
  };

  void adjust_offset(std::int64_t time_ns) noexcept;
  bool store_state() noexcept;

  std::string path_;
  std::int64_t max_slew_ppm_;
  std::function<std::int64_t()> get_wall_offset_ns_;
  State state_;
  std::int64_t adjustment_time_ns_ = 0;
  std::int64_t wall_step_ns_ = 0;  // The sum of the wall clock's steps that this session does not follow.
  FileDescriptor file_;
};

}  // namespace furlong
