#pragma once

#include <cstdint>
#include <optional>

#include "wire/wire.hpp"

namespace furlong {

// What the election needs to know about a standby.
struct StandbyStatus {
  FeedPosition feed_position;
  std::int64_t feed_arrival_ns = kNoTimeNs;  // Of the newest feed message.
  std::int64_t feed_origin_ns = kNoTimeNs;   // Its state was current then.
  std::int64_t excess_delay_ns = 0;
  std::int64_t loss_announcement_age_ns = 0;  // Of a stated loss that its host's segment lacks.
  FeedCoverage coverage;                      // Of the epoch that it would start.
  bool is_feed_live = false;                  // It has lately had a message or a heartbeat, and has no conflict.
  bool can_continue = false;                  // That epoch would cost readers no gap.
  bool is_feed_behind_segment = false;        // Its feed has yet to reach the position of its host's segment.
  bool is_lagging = false;                    // Its feed trails the stream by more than a moment.
  bool can_supply_state = true;               // Its epoch would be fresh, or let a timely standby copy its table.
};

// Measures how long ago the stream was where a standby's own feed is now.
class LagMeter {
 public:
  void add_sample(std::int64_t own_progress, std::int64_t stream_progress, std::int64_t now_ns) noexcept {
    target_ = std::min(target_, stream_progress);  // A new session restarts the progress.
    if (own_progress < target_) return;
    reached_ns_ = own_progress >= stream_progress ? now_ns : target_ns_;
    target_ = stream_progress;
    target_ns_ = now_ns;
  }
  [[nodiscard]] std::int64_t get_lag_ns(std::int64_t now_ns) const noexcept { return now_ns - reached_ns_; }

 private:
  std::int64_t target_ = kNoTimeNs;  // The stream's progress at target_ns_.
  std::int64_t target_ns_ = kNoTimeNs;
  std::int64_t reached_ns_ = kNoTimeNs;  // The latest such time whose progress the feed has reached.
};

// Measures for how long the stream has lacked something that a standby's own feed has delivered.
class StallDetector {
 public:
  // Returns whether the report counted, which it does if the stream has advanced. With requires_catch_up it must also
  // have reached the position that the standby's feed had when the measurement began.
  bool on_progress(const StatusMessage& stream, const StandbyStatus& own, bool requires_catch_up = false) noexcept {
    if (stream.origin_time_ns <= newest_origin_ns_ && stream.next_sequence <= newest_sequence_) return false;
    if (is_earlier(own.feed_position, target_)) target_ = own.feed_position;  // After a reset of the feed.
    if (requires_catch_up && is_earlier(stream.feed_position, target_)) return false;
    newest_origin_ns_ = std::max(newest_origin_ns_, stream.origin_time_ns);
    newest_sequence_ = std::max(newest_sequence_, stream.next_sequence);
    stream_position_ = stream.feed_position;
    restart(own);
    return true;
  }

  void restart(const StandbyStatus& own) noexcept {
    target_ = own.feed_position;
    restart_arrival_ns_ = own.feed_arrival_ns;
    first_arrival_ns_.reset();
    stall_ns_.reset();
  }

  // One heartbeat may be the one that the stream has just carried, and a sender omits some for up to pacing_ns. So
  // heartbeats count once they span min_span_ns more.
  void add_time(std::int64_t duration_ns, const StandbyStatus& own, std::int64_t min_span_ns,
                std::int64_t pacing_ns = 0) noexcept {
    if (!first_arrival_ns_ && own.feed_arrival_ns > restart_arrival_ns_) first_arrival_ns_ = own.feed_arrival_ns;
    if (stall_ns_) {
      *stall_ns_ += duration_ns;
    } else if (own.is_feed_behind_segment) {
      restart(own);
    } else if (stream_position_ && is_earlier(*stream_position_, own.feed_position)) {
      stall_ns_ = 0;
    } else if (get_span_ns(own) >= min_span_ns + pacing_ns) {
      stall_ns_ = min_span_ns;
    }
  }
  // Of the feed's arrivals since the restart. Unlike the stall, it is 0 for a stream that has a constant delay.
  [[nodiscard]] std::int64_t get_span_ns(const StandbyStatus& own) const noexcept {
    return own.feed_arrival_ns - first_arrival_ns_.value_or(own.feed_arrival_ns);
  }
  void raise_stall(std::int64_t min_stall_ns) noexcept { stall_ns_ = std::max(get_stall_ns(), min_stall_ns); }
  [[nodiscard]] std::int64_t get_stall_ns() const noexcept { return stall_ns_.value_or(0); }

 private:
  std::int64_t newest_origin_ns_ = kNoTimeNs;
  std::uint64_t newest_sequence_ = 0;
  std::optional<FeedPosition> stream_position_;
  FeedPosition target_;
  std::int64_t restart_arrival_ns_ = kNoTimeNs;
  std::optional<std::int64_t> first_arrival_ns_;  // Of the first feed message after the restart.
  std::optional<std::int64_t> stall_ns_;
};

}  // namespace furlong
