#pragma once

#include <algorithm>
#include <cstdint>
#include <functional>

#include "protocol/cluster_config.hpp"
#include "protocol/status_message.hpp"

namespace furlong {

struct PublisherClocks {
  std::function<std::int64_t()> get_time_ns;
  std::function<std::int64_t()> get_wall_time_ns;
};

// Measures how much later than at its best one feed session arrives, wherever it was held. It has two lower bounds of
// the source's clock, and uses the higher one.
//
// A message proves that the source's clock has reached its feed time. The best such proof, as an offset from a local
// clock that runs slow by the drift limit, stays a lower bound for ever, but loses precision at that rate.
//
// The source's clock is also at most feed_clock_tolerance_ns behind the wall clock, which limits that loss.
class FeedDelay {
 public:
  FeedDelay(const ClusterConfig& config, const PublisherClocks& clocks) noexcept : config_(config), clocks_(clocks) {}

  // A session_id of 0 is a reset of the feed, after which the interrupted session still has its best delay.
  void enter_session(std::uint64_t session_id) noexcept;
  // For an operator's statement that the source's clock went back. No message can prove that.
  void forget_best_delay() noexcept;

  [[nodiscard]] FeedMark complete_mark(FeedMark mark) const noexcept {
    mark.clock_offset_ns = state_.offset_ns;
    mark.step_count = state_.step_count;
    return mark;
  }
  // `mark` is of this session.
  void add_mark(const FeedMark& mark) noexcept {
    if (mark.clock_offset_ns == kNoTimeNs || mark.step_count < state_.step_count) return;
    if (mark.step_count > state_.step_count) [[unlikely]]
      forget_best_delay();
    state_.step_count = mark.step_count;
    state_.offset_ns = std::max(state_.offset_ns, mark.clock_offset_ns);
  }

  // The delay beyond the best one plus max_feed_delay_ns, or 0. arrival_ns may be too early, which gives a lower delay
  // and the same origin time.
  [[nodiscard]] std::int64_t measure_excess_ns(std::int64_t feed_time_ns, std::int64_t arrival_ns) noexcept {
    const std::int64_t delay_ns = get_proven_time_ns(arrival_ns) - feed_time_ns;
    if (arrival_ns < state_.next_reading_ns && delay_ns >= -kMinImprovementNs &&
        std::max(delay_ns, get_tolerated_time_ns(arrival_ns) - feed_time_ns) <= config_.max_feed_delay_ns) [[likely]] {
      return 0;
    }
    return measure_with_clocks(feed_time_ns, arrival_ns);
  }

 private:
  static constexpr std::int64_t kMinImprovementNs = 20 * kMicrosecondNs;  // A smaller one is not worth a clock reading.

  struct State {
    std::uint64_t session_id = 0;
    std::uint32_t step_count = 0;  // As FeedMark::step_count.
    std::int64_t offset_ns = kNoTimeNs;
    std::int64_t next_reading_ns = kNoTimeNs;
    std::int64_t wall_offset_ns = 0;  // The wall clock minus the local one, at the last reading.
    // The source's clock minus the wall clock, if a step of the latter or a message has shown that to be out of
    // tolerance. Otherwise 0.
    std::int64_t source_lead_ns = 0;
    bool is_anchored = false;  // A message was timely by the wall clock, whose later steps then do not count.
    std::int64_t baseline_time_ns = 0;
    std::int64_t baseline_offset_ns = 0;  // wall_offset_ns at that time.
  };

  // The two bounds, at a local time.
  [[nodiscard]] std::int64_t get_proven_time_ns(std::int64_t time_ns) const noexcept {
    return get_slow_time_ns(config_, time_ns) + state_.offset_ns;
  }
  [[nodiscard]] std::int64_t get_tolerated_time_ns(std::int64_t time_ns) const noexcept {
    return time_ns + state_.wall_offset_ns + state_.source_lead_ns - config_.feed_clock_tolerance_ns;
  }
  [[nodiscard]] std::int64_t measure_with_clocks(std::int64_t feed_time_ns, std::int64_t arrival_ns) noexcept;
  void raise_proven_time(std::int64_t source_time_ns, std::int64_t now_ns) noexcept;
  [[nodiscard]] std::int64_t measure_wall_step_ns(std::int64_t now_ns) noexcept;

  const ClusterConfig& config_;
  const PublisherClocks& clocks_;
  State state_;
  State previous_state_;  // Without the last reading or an unconfirmed jump, which a reset may be meant to undo.
  State state_before_reset_;
};

}  // namespace furlong
