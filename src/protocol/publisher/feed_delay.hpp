#pragma once

#include <algorithm>
#include <cstdint>
#include <functional>

#include "protocol/cluster_config.hpp"
#include "protocol/publisher/source_round_trip.hpp"
#include "protocol/status_message.hpp"

namespace furlong {

struct PublisherClocks {
  std::function<std::int64_t()> get_time_ns;
  std::function<std::int64_t()> get_wall_time_ns;
};

// The source read its clock after it had received a probe, which left this host at probe_time_ns.
struct SourceClockSample {
  std::int64_t session_start_ns = 0;
  std::int64_t probe_time_ns = 0;
  std::int64_t source_time_ns = 0;
  std::int64_t reply_time_ns = kNoTimeNs;  // When the reply reached this host, if that is known.
};

// Measures how much later than at its best one feed session arrives, wherever it was held. It has two lower bounds of
// the source's clock, and uses the higher one.
//
// A message proves that the source's clock has reached its feed time. The best such proof, as an offset from a local
// clock that runs slow by the drift limit, stays a lower bound for ever, but loses precision at that rate.
//
// The source's clock is also at most feed_clock_tolerance_ns behind a reference clock, which limits that loss. The
// reference is the wall clock without its steps. Only an upper bound lowers it: that of the source's clock from a round
// trip, or that of another publisher's reference from the stream.
//
// While the source answers clock probes, SourceRoundTrip keeps the first bound from losing precision, and the source's
// own clock is a second reference.
class FeedDelay {
 public:
  FeedDelay(const ClusterConfig& config, const PublisherClocks& clocks) noexcept : config_(config), clocks_(clocks) {}

  // A session_id of 0 is a reset of the feed, after which the interrupted session still has its best delay.
  void enter_session(std::uint64_t session_id) noexcept;
  // For a statement or a proof that the source's clock went back. No message can show that. The new step count is at
  // least min_step_count.
  void forget_best_delay(std::uint32_t min_step_count = 0) noexcept;
  // For an operator's statement. Until the next message, the marks have the last one's delay as the best.
  void accept_present_delay(std::uint32_t min_step_count) noexcept;
  // The source's clock had reached source_time_ns before now_ns.
  void raise_proven_time(std::int64_t source_time_ns, std::int64_t now_ns) noexcept;
  // `sample` is of this session.
  void add_clock_sample(const SourceClockSample& sample) noexcept;
  // Keeps the marks' reference exact while no call has a feed time.
  void follow_wall_clock() noexcept;

  [[nodiscard]] FeedMark complete_mark(FeedMark mark) const noexcept;
  // `mark` is of this session.
  void add_mark(const FeedMark& mark) noexcept {
    if (mark.clock_offset_ns == kNoTimeNs || mark.step_count < state_.step_count) return;
    if (mark.step_count != state_.step_count || mark.drift_ppm != config_.clock_drift_ppm) [[unlikely]]
      return add_converted_mark(mark);
    state_.offset_ns = std::max(state_.offset_ns, mark.clock_offset_ns);
    state_.carried_offset_ns = mark.reference_offset_ns;
  }

  // The delay beyond the best one plus max_feed_delay_ns, or 0. arrival_ns may be too early, which gives a lower delay
  // and the same origin time.
  [[nodiscard]] std::int64_t measure_excess_ns(std::int64_t feed_time_ns, std::int64_t arrival_ns) noexcept {
    if (arrival_ns < state_.next_reading_ns && get_proven_time_ns(arrival_ns) - feed_time_ns >= -kMinImprovementNs &&
        get_expected_time_ns(arrival_ns) - feed_time_ns <= config_.max_feed_delay_ns) [[likely]] {
      return 0;
    }
    return measure_with_clocks(feed_time_ns, arrival_ns);
  }
  [[nodiscard]] std::uint32_t get_step_count() const noexcept { return state_.step_count; }
  // How often the source's clock has been found out of the wall clock's tolerance, while the feed counted as timely.
  [[nodiscard]] std::uint64_t get_disagreement_count() const noexcept { return disagreement_count_; }

 private:
  static constexpr std::int64_t kMinImprovementNs = 20 * kMicrosecondNs;  // A smaller one is not worth a clock reading.

  struct State {
    std::uint64_t session_id = 0;
    std::uint32_t step_count = 0;  // As FeedMark::step_count.
    std::int64_t offset_ns = kNoTimeNs;
    // The two upper bounds, as offsets from a local clock that runs fast by the drift limit.
    std::int64_t carried_offset_ns = kNoTimeNs;
    std::int64_t round_trip_offset_ns = kNoTimeNs;
    SourceRoundTrip round_trip;
    std::int64_t sampled_offset_ns = kNoTimeNs;  // offset_ns after the last reply.
    // As offset_ns, for the source's clock less feed_clock_tolerance_ns. The marks lack it, since one slow reply can
    // make it too high.
    std::int64_t probed_offset_ns = kNoTimeNs;
    std::int64_t message_offset_ns = kNoTimeNs;  // As offset_ns, of the last measure_with_clocks alone.
    std::int64_t next_reading_ns = kNoTimeNs;
    std::int64_t wall_offset_ns = 0;  // The wall clock minus the local one, at the last reading.
    // The reference minus the wall clock, if the source's clock is known to be out of the latter's tolerance.
    // Otherwise 0.
    std::int64_t source_lead_ns = 0;
    bool is_anchored = false;  // A message was timely by the reference, so the wall clock's later steps do not count.
    bool has_disagreement = false;
    std::int64_t baseline_time_ns = 0;
    std::int64_t baseline_offset_ns = 0;  // wall_offset_ns at that time.
  };

  // At a local time.
  [[nodiscard]] std::int64_t get_proven_time_ns(std::int64_t time_ns) const noexcept {
    return get_slow_time_ns(time_ns, config_.clock_drift_ppm) + state_.offset_ns;
  }
  [[nodiscard]] std::int64_t get_reference_time_ns(std::int64_t time_ns) const noexcept {
    return time_ns + state_.wall_offset_ns + state_.source_lead_ns;
  }
  [[nodiscard]] std::int64_t get_tolerated_time_ns(std::int64_t time_ns) const noexcept {
    return get_reference_time_ns(time_ns) - config_.feed_clock_tolerance_ns;
  }
  // The feed time of a message that arrives without any excess over the best delay.
  [[nodiscard]] std::int64_t get_expected_time_ns(std::int64_t time_ns) const noexcept {
    return std::max(
        get_slow_time_ns(time_ns, config_.clock_drift_ppm) + std::max(state_.offset_ns, state_.probed_offset_ns),
        get_tolerated_time_ns(time_ns));
  }
  [[nodiscard]] std::int64_t measure_with_clocks(std::int64_t feed_time_ns, std::int64_t arrival_ns) noexcept;
  void add_converted_mark(const FeedMark& mark) noexcept;
  void lower_reference(std::int64_t upper_offset_ns, std::int64_t feed_time_ns, std::int64_t now_ns) noexcept;
  std::int64_t read_clocks() noexcept;  // Returns the local time.

  const ClusterConfig& config_;
  const PublisherClocks& clocks_;
  State state_;
  State previous_state_;  // Without the last reading or an unconfirmed jump, which a reset may be meant to undo.
  State state_before_reset_;
  std::uint64_t disagreement_count_ = 0;
};

}  // namespace furlong
