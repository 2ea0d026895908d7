#pragma once

#include <algorithm>
#include <cstdint>
#include <functional>
#include <utility>

#include "protocol/cluster_config.hpp"
#include "protocol/status_message.hpp"

namespace furlong {

struct PublisherClocks {
  std::function<std::int64_t()> get_time_ns;
  std::function<std::int64_t()> get_wall_time_ns;
};

// Measures how much later than at its best one feed session arrives, wherever it was held.
//
// A message proves that the source's clock has reached its feed time. The best such proof, as an offset from a local
// clock that runs slow by the drift limit, stays a lower bound of the source's clock for ever.
class FeedDelay {
 public:
  FeedDelay(const ClusterConfig& config, const PublisherClocks& clocks) noexcept : config_(config), clocks_(clocks) {}

  void reset() noexcept { state_ = {}; }
  [[nodiscard]] FeedMark complete_mark(FeedMark mark) const noexcept {
    mark.clock_offset_ns = state_.offset_ns;
    mark.is_anchored = state_.is_anchored ? 1 : 0;
    mark.step_count = state_.step_count;
    return mark;
  }
  // `mark` is of this session.
  void add_mark(const FeedMark& mark) noexcept {
    if (mark.clock_offset_ns == kNoTimeNs || mark.step_count < state_.step_count) return;
    if (mark.step_count > state_.step_count) state_ = {.step_count = mark.step_count};
    state_.offset_ns = std::max(state_.offset_ns, mark.clock_offset_ns);
    state_.is_anchored = state_.is_anchored || mark.is_anchored != 0;
  }

  // The delay beyond the best one plus max_feed_delay_ns, or 0. arrival_ns may be too early, which gives a lower delay
  // and the same origin time.
  [[nodiscard]] std::int64_t measure_excess_ns(std::int64_t feed_time_ns, std::int64_t arrival_ns) noexcept {
    const std::int64_t delay_ns = get_slow_time_ns(config_, arrival_ns) + state_.offset_ns - feed_time_ns;
    if (state_.is_anchored && delay_ns >= -kMinImprovementNs && delay_ns <= config_.max_feed_delay_ns) [[likely]] {
      record_timely_message(feed_time_ns, arrival_ns);
      state_.standstill_count = 0;
      return 0;
    }
    return measure_with_clocks(feed_time_ns, arrival_ns);
  }

 private:
  static constexpr std::int64_t kMinImprovementNs = 20 * kMicrosecondNs;  // A smaller one is not worth a clock reading.
  static constexpr std::int64_t kMinStepToleranceNs = 5 * kMillisecondNs;  // For jitter, and the wall clock's error.
  static constexpr std::uint64_t kMinStandstillCount = 3;  // Fewer may be copies of a heartbeat on slower lines.

  struct State {
    std::int64_t offset_ns = kNoTimeNs;
    bool is_anchored = false;            // Until then, every message may have been late.
    std::int64_t feed_time_ns = 0;       // The newest that was not late.
    std::int64_t first_arrival_ns = 0;   // Of that feed time.
    std::uint64_t standstill_count = 0;  // Of the last messages that had it again, more than the tolerance later.
    std::uint32_t step_count = 0;        // As FeedMark::step_count.
  };

  void record_timely_message(std::int64_t feed_time_ns, std::int64_t arrival_ns) noexcept {
    if (std::exchange(state_.feed_time_ns, feed_time_ns) != feed_time_ns) state_.first_arrival_ns = arrival_ns;
  }

  [[nodiscard]] std::int64_t measure_with_clocks(std::int64_t feed_time_ns, std::int64_t arrival_ns) noexcept {
    const std::int64_t wall_delay_ns = clocks_.get_wall_time_ns() - feed_time_ns;
    const std::int64_t now_ns = clocks_.get_time_ns();
    // A running maximum stands still after a step back, which no delay explains, and then resumes at the true time.
    const std::int64_t tolerance_ns = std::max(config_.max_feed_delay_ns, kMinStepToleranceNs);
    const bool is_same_time = state_.feed_time_ns == feed_time_ns;
    const bool is_standing_still = is_same_time && arrival_ns - state_.first_arrival_ns > tolerance_ns;
    const std::uint64_t count =
        std::exchange(state_.standstill_count, is_standing_still ? state_.standstill_count + 1 : 0);
    if (count >= kMinStandstillCount && !is_same_time && std::abs(wall_delay_ns) <= tolerance_ns) {
      state_ = {.step_count = state_.step_count + 1};
    }
    state_.is_anchored = state_.is_anchored || wall_delay_ns <= config_.feed_clock_tolerance_ns;
    state_.offset_ns = std::max(state_.offset_ns, feed_time_ns - get_slow_time_ns(config_, now_ns));
    const std::int64_t delay_ns =
        std::max(get_slow_time_ns(config_, arrival_ns) + state_.offset_ns - feed_time_ns,
                 state_.is_anchored ? 0 : wall_delay_ns - config_.feed_clock_tolerance_ns - (now_ns - arrival_ns));
    if (delay_ns <= tolerance_ns) record_timely_message(feed_time_ns, arrival_ns);
    return std::clamp<std::int64_t>(delay_ns - config_.max_feed_delay_ns, 0, kMaxTimeNs / 2);
  }

  const ClusterConfig& config_;
  const PublisherClocks& clocks_;
  State state_;
};

}  // namespace furlong
