#pragma once

#include <cstdint>

#include "core/no_time.hpp"
#include "furlong/clock.hpp"

namespace furlong {

// Keeps a publisher that admits a backlog of its feed from lapping its own Sender, which would cost every other host a
// snapshot (journal/bugs/released-backlog-laps-sender.md).
//
// Invariant: a backlog starts only while the stream is stale. It waits at most kMaxDelayNs for a Sender that has
// stopped, and only while the backlog shrinks by half of the elapsed time, less kMaxDelayNs. Otherwise snapshots are
// faster.
class BacklogPacer {
 public:
  static constexpr std::int64_t kMaxDelayNs = 100 * kMillisecondNs;

  explicit BacklogPacer(std::uint64_t ring_slots) noexcept : max_lead_(ring_slots / 4) {}

  // For each admitted message. is_stale: the stream is still older than max_age.
  void record_message(std::int64_t feed_time_ns, bool is_stale, std::int64_t now_ns) noexcept {
    const bool had_backlog = has_backlog_;
    has_backlog_ = (is_stale || had_backlog) && feed_time_ns > 0 && feed_time_ns < kMaxFeedTimeNs;
    if (!has_backlog_) return;
    // An outage of the feed starts another backlog.
    if (!had_backlog || now_ns - poll_ns_ > kMaxDelayNs) {
      start_ns_ = now_ns;
      start_delay_ns_ = now_ns - feed_time_ns;
      wait_end_ns_ = kNoTimeNs;
    }
    feed_time_ns_ = feed_time_ns;
    poll_ns_ = now_ns;
  }
  // The feed has no more input, and the stream is fresh. Before that, the updates of max_age can still exceed the ring.
  void end_backlog() noexcept { has_backlog_ = false; }
  [[nodiscard]] bool has_backlog() const noexcept { return has_backlog_; }
  // `lead` is the number of records that the Sender has yet to read.
  [[nodiscard]] bool should_wait(std::uint64_t lead, std::int64_t now_ns) noexcept {
    if (!has_backlog_ || lead <= max_lead_) {
      wait_end_ns_ = kNoTimeNs;
      return false;
    }
    if (wait_end_ns_ == kNoTimeNs) wait_end_ns_ = now_ns + kMaxDelayNs;
    const std::int64_t max_delay_ns = start_delay_ns_ + kMaxDelayNs - (now_ns - start_ns_) / 2;
    if (now_ns >= wait_end_ns_ || now_ns - feed_time_ns_ >= max_delay_ns) return false;
    poll_ns_ = now_ns;
    return true;
  }

 private:
  static constexpr std::int64_t kMaxFeedTimeNs = std::int64_t{1} << 62U;

  std::uint64_t max_lead_;
  bool has_backlog_ = false;
  std::int64_t start_ns_ = 0;
  std::int64_t feed_time_ns_ = 0;         // Of the last message.
  std::int64_t start_delay_ns_ = 0;       // Of the backlog's first message, with the offset of the feed's clock.
  std::int64_t poll_ns_ = 0;              // Of the last message or wait.
  std::int64_t wait_end_ns_ = kNoTimeNs;  // Set while the lead is above max_lead_.
};

}  // namespace furlong
