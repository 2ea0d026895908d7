#pragma once

#include <utility>

#include "core/no_time.hpp"
#include "segment/stream_flags.hpp"
#include "wire/wire.hpp"

namespace furlong {

// Tracks the arrival of live data, and derives the flags that tell a stale reader why it has stopped.
class LiveMonitor {
 public:
  // For another publisher's clock.
  void reset_origin_time() noexcept { origin_time_ns_ = kNoTimeNs; }
  void on_live(const DataHeader& header, std::int64_t now_ns) noexcept {
    arrival_ns_ = now_ns;
    if (header.base.origin_time_ns < origin_time_ns_) return;  // From the slower path.
    feed_flags_ = header.feed_flags & kFeedFaultFlags;
    is_publisher_running_ = (header.feed_flags & kStoppedFlag) == 0;
    if (std::exchange(origin_time_ns_, header.base.origin_time_ns) == header.base.origin_time_ns) return;
    advance_ns_ = now_ns;
    is_bypassed_ = false;
  }
  // A sender has announced its epoch on the live path, so its first data is on the way.
  void on_epoch_start(std::int64_t now_ns) noexcept { arrival_ns_ = now_ns; }
  // Returns whether the stream advances at another host, while no live data reaches this one.
  bool on_status(std::int64_t origin_time_ns, std::int64_t drained_ns) noexcept {
    const bool is_ahead = is_silent(drained_ns) && origin_time_ns - kSilenceNs > origin_time_ns_;
    if (is_ahead) is_bypassed_ = std::exchange(origin_time_ns_, origin_time_ns) != kNoTimeNs;
    return is_ahead && is_bypassed_;
  }

  [[nodiscard]] std::int64_t get_arrival_ns() const noexcept { return arrival_ns_; }
  // drained_ns is when the live sockets were last found empty.
  [[nodiscard]] bool is_silent(std::int64_t drained_ns, std::int64_t duration_ns = kSilenceNs) const noexcept {
    return drained_ns - arrival_ns_ > duration_ns;
  }
  // A preempted sender has usually resumed by then.
  [[nodiscard]] bool is_long_silent(std::int64_t drained_ns) const noexcept {
    return is_silent(drained_ns, 4 * kSilenceNs);
  }
  template <typename IsUnanswered>
  [[nodiscard]] std::uint64_t get_flags(std::int64_t drained_ns, IsUnanswered is_unanswered) const noexcept {
    if (!is_silent(drained_ns))
      return feed_flags_ | (is_publisher_running_ ? kPublisherHeardFlag : 0) |
             (drained_ns - advance_ns_ > kSilenceNs ? kLiveSilentFlag : 0);
    return kLiveSilentFlag | (is_publisher_running_ ? kPublisherLostFlag : 0) |
           (is_bypassed_ || is_unanswered() ? kIsolatedFlag : 0);
  }

 private:
  static constexpr std::int64_t kSilenceNs = 15 * kMillisecondNs;  // Three of an idle sender's heartbeat intervals.

  std::int64_t origin_time_ns_ = kNoTimeNs;  // The newest, of live data or of a status that bypassed it.
  std::int64_t arrival_ns_ = kNoTimeNs;
  std::int64_t advance_ns_ = kNoTimeNs;
  std::uint64_t feed_flags_ = 0;
  bool is_bypassed_ = false;
  bool is_publisher_running_ = false;  // According to its last live datagram.
};

}  // namespace furlong
