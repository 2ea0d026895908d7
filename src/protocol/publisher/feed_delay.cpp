#include "protocol/publisher/feed_delay.hpp"

#include <cstdlib>

namespace furlong {
namespace {

constexpr std::int64_t kReadingIntervalNs = 10 * kMillisecondNs;
constexpr std::int64_t kMaxReadingErrorNs = 200 * kMicrosecondNs;
constexpr std::int64_t kBaselineIntervalNs = kSecondNs;  // A slew of 500 ppm exceeds the default drift within it.

}  // namespace

void FeedDelay::enter_session(std::uint64_t session_id) noexcept {
  if (session_id == 0 && previous_state_.offset_ns != kNoTimeNs) {
    state_before_reset_ = previous_state_;
    state_before_reset_.step_count = 0;  // As at a publisher that starts after the reset.
  }
  state_ = session_id == state_before_reset_.session_id ? state_before_reset_ : State{.session_id = session_id};
}

void FeedDelay::forget_best_delay() noexcept {
  state_ = {.session_id = state_.session_id, .step_count = state_.step_count + 1};
  previous_state_ = state_before_reset_ = {};
}

std::int64_t FeedDelay::measure_with_clocks(std::int64_t feed_time_ns, std::int64_t arrival_ns) noexcept {
  const std::int64_t tolerance_ns = config_.feed_clock_tolerance_ns;
  const std::int64_t now_ns = clocks_.get_time_ns();
  const std::int64_t wall_time_ns = clocks_.get_wall_time_ns();
  const bool has_jumped = previous_state_.session_id == state_.session_id && previous_state_.offset_ns != kNoTimeNs &&
                          state_.offset_ns - previous_state_.offset_ns > tolerance_ns;
  if (!has_jumped || get_proven_time_ns(arrival_ns) - feed_time_ns <= tolerance_ns) previous_state_ = state_;
  state_.next_reading_ns = now_ns + kReadingIntervalNs;
  state_.wall_offset_ns = wall_time_ns - now_ns;
  raise_proven_time(feed_time_ns, now_ns);

  std::int64_t& lead_ns = state_.source_lead_ns;
  const std::int64_t step_ns = measure_wall_step_ns(now_ns);
  if (state_.is_anchored) lead_ns -= step_ns;
  if (wall_time_ns - feed_time_ns <= tolerance_ns) {
    state_.is_anchored = true;
    if (lead_ns <= tolerance_ns) lead_ns = 0;
  }
  if (const std::int64_t proven_lead_ns = get_proven_time_ns(now_ns) - wall_time_ns; proven_lead_ns > tolerance_ns) {
    state_.is_anchored = true;
    lead_ns = std::max(lead_ns, proven_lead_ns);
  }
  // A successor's wall clock will not show this lead, so the marks must.
  if (lead_ns > tolerance_ns) raise_proven_time(get_tolerated_time_ns(now_ns), now_ns);

  const std::int64_t source_time_ns = std::max(get_proven_time_ns(arrival_ns), get_tolerated_time_ns(arrival_ns));
  return std::clamp<std::int64_t>(source_time_ns - feed_time_ns - config_.max_feed_delay_ns, 0, kMaxTimeNs / 2);
}

void FeedDelay::raise_proven_time(std::int64_t source_time_ns, std::int64_t now_ns) noexcept {
  state_.offset_ns = std::max(state_.offset_ns, source_time_ns - get_slow_time_ns(config_, now_ns));
}

// A change of wall_offset_ns that drift does not explain, or 0.
std::int64_t FeedDelay::measure_wall_step_ns(std::int64_t now_ns) noexcept {
  const std::int64_t elapsed_ns = now_ns - state_.baseline_time_ns;
  const std::int64_t change_ns = state_.wall_offset_ns - state_.baseline_offset_ns;
  const bool is_step = std::abs(change_ns) > elapsed_ns - get_slow_time_ns(config_, elapsed_ns) + kMaxReadingErrorNs;
  if (is_step || elapsed_ns >= kBaselineIntervalNs) {
    state_.baseline_time_ns = now_ns;
    state_.baseline_offset_ns = state_.wall_offset_ns;
  }
  return is_step ? change_ns : 0;
}

}  // namespace furlong
