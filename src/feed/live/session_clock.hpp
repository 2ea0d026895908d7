#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <string>

#include "protocol/cluster_config.hpp"

namespace furlong {

// Stamps a sender's session starts and feed times. Neither ever decreases. Every other time parameter is on
// get_time_ns().
//
// Invariant: a feed time is read from the clock that the publishers bound. With FeedClock::kDeclared that is the wall
// clock. Otherwise it is get_time_ns() plus an offset that is constant within a session.
class SessionClock {
 public:
  // The file at `path` carries the last session start to the next process. If it is unusable, that is only logged.
  SessionClock(std::string path, FeedClock feed_clock, std::function<std::int64_t()> get_wall_offset_ns);

  // Returns the wall clock at time_ns, or the previous session start plus 1 if that is later.
  [[nodiscard]] std::int64_t start_session(std::int64_t time_ns);
  // time_ns is not in the future. The result can precede the session start.
  [[nodiscard]] std::int64_t get_feed_time_ns(std::int64_t time_ns) noexcept;
  // The session's clock minus get_time_ns(), for replies to probes. Empty for the wall clock, which no probe can bound.
  [[nodiscard]] std::optional<std::int64_t> get_constant_offset_ns() const noexcept { return constant_offset_ns_; }

 private:
  std::string path_;
  FeedClock feed_clock_;
  std::function<std::int64_t()> get_wall_offset_ns_;
  std::int64_t session_start_ns_ = 0;
  std::optional<std::int64_t> constant_offset_ns_;
  std::int64_t feed_time_ns_ = 0;
  bool is_step_logged_ = false;
};

}  // namespace furlong
