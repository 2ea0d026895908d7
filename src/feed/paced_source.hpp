#pragma once

#include <cstdint>
#include <limits>
#include <memory>

#include "feed/feed_source.hpp"
#include "feed/trace.hpp"

namespace furlong {

struct PacingOptions {
  double speed = 1;
  std::int64_t start_time_ns = 0;  // 0: the time of start(). Otherwise start() is not needed.
  std::size_t max_message_size = 256;
};

// Plays a trace open-loop: an update is due at start time + scheduled time / speed, however late the caller is. A
// message holds the updates that are due, and its arrival time is the due time of the first. The session is private.
// The trace has no snapshots. While it is stale there are no heartbeats, and messages keep the arrival time of the last
// live one, so readers are stale too. An ExpiringTrace makes that happen on time.
class PacedSource final : public FeedSource {
 public:
  PacedSource(std::unique_ptr<Trace> trace, const PacingOptions& options);

  void start(std::int64_t now_ns) noexcept override;
  [[nodiscard]] const FeedBatch* poll(std::int64_t now_ns) override;
  [[nodiscard]] bool is_finished() const noexcept override { return is_trace_finished_ && begin_ == end_; }

  [[nodiscard]] std::uint64_t get_next_sequence() const noexcept { return next_sequence_; }
  // When the last message was due. Its arrival time is earlier in and before a stale period.
  [[nodiscard]] std::int64_t get_last_due_time_ns() const noexcept {
    return next_heartbeat_ns_ - kFeedHeartbeatIntervalNs;
  }

 private:
  // Small, because reading delays the updates that become due meanwhile.
  static constexpr std::size_t kReadSize = 64;
  static constexpr std::int64_t kNoLimitNs = std::numeric_limits<std::int64_t>::max();

  bool read_more();
  [[nodiscard]] std::size_t find_due_end(std::int64_t elapsed_ns);
  [[nodiscard]] const FeedBatch* yield_message(std::int64_t arrival_time_ns, std::size_t count) noexcept;

  std::unique_ptr<Trace> trace_;
  std::size_t max_message_size_;
  std::int64_t start_time_ns_;
  bool is_started_;
  bool is_trace_finished_ = false;
  TraceBlock block_;  // [begin_, end_) is read and not yet yielded.
  std::size_t begin_ = 0;
  std::size_t end_ = 0;
  std::uint64_t next_sequence_ = 1;
  std::int64_t next_heartbeat_ns_ = 0;
  std::int64_t max_arrival_ns_ = kNoLimitNs;
  bool is_live_ = true;
  FeedBatch message_;
};

}  // namespace furlong
