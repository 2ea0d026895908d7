#include "protocol/publisher/feed_delay.hpp"

#include <cstdlib>
#include <utility>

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

void FeedDelay::forget_best_delay(std::uint32_t min_step_count) noexcept {
  // A reference that is behind the wall clock does not rest on the best delay.
  if (state_.source_lead_ns >= 0) state_ = {.session_id = state_.session_id, .step_count = state_.step_count};
  state_.offset_ns = state_.sampled_offset_ns = state_.probed_offset_ns = state_.next_reading_ns = kNoTimeNs;
  state_.message_offset_ns = kNoTimeNs;
  state_.round_trip = {};
  state_.step_count = std::max(state_.step_count + 1, min_step_count);
  previous_state_ = state_before_reset_ = {};
}

// It takes two step counts. The marks have the lower one until the next message, because the last one may precede the
// end of the source's correction.
void FeedDelay::accept_present_delay(std::uint32_t min_step_count) noexcept {
  const std::int64_t message_offset_ns = state_.message_offset_ns;
  forget_best_delay(std::max(state_.step_count + 1, min_step_count) + 1);
  state_.message_offset_ns = message_offset_ns;
}

void FeedDelay::add_clock_sample(const SourceClockSample& sample) noexcept {
  const std::int64_t now_ns = clocks_.get_time_ns();
  if (sample.probe_time_ns > now_ns) return;
  const std::int64_t offset_ns =
      sample.source_time_ns - get_fast_time_ns(sample.probe_time_ns, config_.clock_drift_ppm);
  const std::int64_t upper_ns = get_fast_time_ns(now_ns, config_.clock_drift_ppm) + offset_ns;
  const bool has_reply_time = sample.reply_time_ns >= sample.probe_time_ns && sample.reply_time_ns <= now_ns;
  const SourceRoundTrip::Sample reply{
      now_ns, upper_ns, get_proven_time_ns(now_ns), state_.offset_ns > state_.sampled_offset_ns,
      has_reply_time ? sample.reply_time_ns - sample.probe_time_ns : SourceRoundTrip::kUnknownNs};
  if (reply.proven_time_ns - upper_ns > config_.max_feed_delay_ns / 2 + kMaxReadingErrorNs) {
    const SourceRoundTrip round_trip = state_.round_trip;
    forget_best_delay();
    state_.round_trip = round_trip;
    const std::int64_t timely_ns = state_.round_trip.add_sample_after_step(config_, reply);
    raise_proven_time(std::max(sample.source_time_ns, timely_ns), now_ns);
    // The marks do not carry the round trip, so a new process has only the reply's own delay as the best one.
    if (timely_ns == kNoTimeNs && has_reply_time) raise_proven_time(sample.source_time_ns, sample.reply_time_ns);
  } else if (state_.offset_ns != kNoTimeNs) {
    raise_proven_time(state_.round_trip.add_sample(config_, reply), now_ns);
    // Each reply replaces it, so a slow one makes the feed look late only until a faster one.
    const std::int64_t untolerated_ns = state_.round_trip.get_min_round_trip_ns() - config_.feed_clock_tolerance_ns;
    state_.probed_offset_ns = untolerated_ns > 0 ? state_.offset_ns + untolerated_ns : kNoTimeNs;
  }
  state_.sampled_offset_ns = state_.offset_ns;
  state_.round_trip_offset_ns = offset_ns;
}

void FeedDelay::follow_wall_clock() noexcept {
  if (state_.is_anchored && clocks_.get_time_ns() >= state_.next_reading_ns) read_clocks();
}

FeedMark FeedDelay::complete_mark(FeedMark mark) const noexcept {
  const std::int64_t reading_ns = state_.next_reading_ns - kReadingIntervalNs;
  mark.clock_offset_ns = state_.offset_ns;
  mark.reference_offset_ns =
      state_.is_anchored && state_.next_reading_ns != kNoTimeNs
          ? get_reference_time_ns(reading_ns) - get_fast_time_ns(reading_ns, config_.clock_drift_ppm)
          : state_.carried_offset_ns;
  mark.step_count = state_.step_count;
  if (state_.offset_ns == kNoTimeNs && state_.message_offset_ns != kNoTimeNs) {
    mark.clock_offset_ns = state_.message_offset_ns;
    --mark.step_count;
  }
  mark.drift_ppm = config_.clock_drift_ppm & FeedMark::kMaxDriftPpm;
  mark.max_delay_ms = static_cast<std::uint16_t>((config_.max_feed_delay_ns + kMillisecondNs - 1) / kMillisecondNs);
  return mark;
}

void FeedDelay::add_converted_mark(const FeedMark& mark) noexcept {
  if (mark.step_count != state_.step_count) forget_best_delay(mark.step_count);
  const std::int64_t now_ns = clocks_.get_time_ns();
  raise_proven_time(get_slow_time_ns(now_ns, mark.drift_ppm) + mark.clock_offset_ns, now_ns);
  state_.carried_offset_ns = mark.reference_offset_ns;
  if (mark.reference_offset_ns == kNoTimeNs) return;
  state_.carried_offset_ns +=
      get_fast_time_ns(now_ns, mark.drift_ppm) - get_fast_time_ns(now_ns, config_.clock_drift_ppm);
}

std::int64_t FeedDelay::measure_with_clocks(std::int64_t feed_time_ns, std::int64_t arrival_ns) noexcept {
  const std::int64_t tolerance_ns = config_.feed_clock_tolerance_ns;
  const bool has_jumped = previous_state_.session_id == state_.session_id && previous_state_.offset_ns != kNoTimeNs &&
                          state_.offset_ns - previous_state_.offset_ns > tolerance_ns;
  if (!has_jumped || get_proven_time_ns(arrival_ns) - feed_time_ns <= tolerance_ns) previous_state_ = state_;
  const std::int64_t now_ns = read_clocks();
  const std::int64_t wall_time_ns = now_ns + state_.wall_offset_ns;
  raise_proven_time(feed_time_ns, now_ns);
  state_.message_offset_ns = feed_time_ns - get_slow_time_ns(now_ns, config_.clock_drift_ppm);
  state_.round_trip.record_message(config_, now_ns);

  std::int64_t& lead_ns = state_.source_lead_ns;
  if (wall_time_ns - feed_time_ns <= tolerance_ns) {
    state_.is_anchored = true;
    if (lead_ns <= tolerance_ns) lead_ns = 0;
  }
  for (const std::int64_t offset_ns : {state_.round_trip_offset_ns, state_.carried_offset_ns})
    lower_reference(offset_ns, feed_time_ns, now_ns);
  const std::int64_t proven_lead_ns = get_proven_time_ns(now_ns) - wall_time_ns;
  if (proven_lead_ns > tolerance_ns || lead_ns < 0) {
    state_.is_anchored = true;
    lead_ns = std::max(lead_ns, proven_lead_ns);
  }
  // A successor's wall clock will not show this lead, so the marks must.
  if (lead_ns > tolerance_ns) raise_proven_time(get_tolerated_time_ns(now_ns), now_ns);
  if (std::abs(lead_ns) > tolerance_ns && !std::exchange(state_.has_disagreement, true)) ++disagreement_count_;

  const std::int64_t delay_ns = get_expected_time_ns(arrival_ns) - feed_time_ns;
  return std::clamp<std::int64_t>(delay_ns - config_.max_feed_delay_ns, 0, kMaxTimeNs / 2);
}

void FeedDelay::raise_proven_time(std::int64_t source_time_ns, std::int64_t now_ns) noexcept {
  state_.offset_ns = std::max(state_.offset_ns, source_time_ns - get_slow_time_ns(now_ns, config_.clock_drift_ppm));
}

// Only if that makes the message timely. A bound that is far below the proven time precedes a step of the source's
// clock.
void FeedDelay::lower_reference(std::int64_t upper_offset_ns, std::int64_t feed_time_ns, std::int64_t now_ns) noexcept {
  const std::int64_t tolerance_ns = config_.feed_clock_tolerance_ns;
  const std::int64_t upper_ns = get_fast_time_ns(now_ns, config_.clock_drift_ppm) + upper_offset_ns;
  if (upper_offset_ns == kNoTimeNs || get_tolerated_time_ns(now_ns) <= feed_time_ns ||
      upper_ns - feed_time_ns > tolerance_ns || upper_ns < get_proven_time_ns(now_ns) - tolerance_ns) {
    return;
  }
  state_.source_lead_ns = upper_ns - (now_ns + state_.wall_offset_ns);
  state_.is_anchored = true;
}

// A change of wall_offset_ns that drift does not explain is a step, which the reference does not follow.
std::int64_t FeedDelay::read_clocks() noexcept {
  const std::int64_t now_ns = clocks_.get_time_ns();
  state_.wall_offset_ns = clocks_.get_wall_time_ns() - now_ns;
  state_.next_reading_ns = now_ns + kReadingIntervalNs;
  const std::int64_t elapsed_ns = now_ns - state_.baseline_time_ns;
  const std::int64_t change_ns = state_.wall_offset_ns - state_.baseline_offset_ns;
  const bool is_step =
      std::abs(change_ns) > elapsed_ns - get_slow_time_ns(elapsed_ns, config_.clock_drift_ppm) + kMaxReadingErrorNs;
  if (is_step || elapsed_ns >= kBaselineIntervalNs) {
    state_.baseline_time_ns = now_ns;
    state_.baseline_offset_ns = state_.wall_offset_ns;
  }
  if (is_step && state_.is_anchored) state_.source_lead_ns -= change_ns;
  return now_ns;
}

}  // namespace furlong
