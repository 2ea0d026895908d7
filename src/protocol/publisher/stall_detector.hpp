#pragma once

#include <cstdint>

#include "segment/stream_state.hpp"

namespace furlong {

// Measures for how long a standby has seen its own feed run without the stream keeping up.
class StallDetector {
 public:
  // Someone's view of the followed epoch. It counts if the stream has moved on in time, and has reached the position
  // that this standby's feed had when the measurement began. A publisher that hangs fails the first test, and one that
  // lags fails the second.
  void on_progress(std::int64_t origin_time_ns, const FeedPosition& stream, const FeedPosition& own_feed) noexcept {
    if (origin_time_ns <= newest_origin_ns_) return;
    if (stream.session_id == target_.session_id && stream.next_sequence < target_.next_sequence) return;
    newest_origin_ns_ = origin_time_ns;
    restart(own_feed);
  }

  void restart(const FeedPosition& own_feed) noexcept {
    target_ = own_feed;
    stall_ns_ = 0;
  }
  void add_time(std::int64_t duration_ns) noexcept { stall_ns_ += duration_ns; }
  [[nodiscard]] std::int64_t get_stall_ns() const noexcept { return stall_ns_; }

 private:
  std::int64_t newest_origin_ns_ = kNoTimeNs;
  FeedPosition target_;
  std::int64_t stall_ns_ = 0;
};

}  // namespace furlong
