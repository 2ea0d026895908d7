#include "protocol/publisher/source_round_trip.hpp"

#include <algorithm>
#include <cstdlib>
#include <utility>

#include "protocol/status_message.hpp"

namespace furlong {
namespace {

constexpr std::int64_t kMaxUnconfirmedDriftNs = kMillisecondNs;  // 5 s at the default clock_drift_ppm.
constexpr std::int64_t kLatencyChangeFactor = 4;                 // Times the margin. Jitter stays below it.
constexpr std::int64_t kMinAgreeingCount = 4;  // With more jitter than the margin, the bound's error can exceed it too.
constexpr std::int64_t kMinSteadyCount = 12;   // Independent jitter of both directions does not cancel for so long.

// For the error of the tightest bound. A sender replies within its calls, of which it makes several per max_age.
std::int64_t get_margin_ns(const ClusterConfig& config) noexcept { return kMillisecondNs + config.max_age_ns / 16; }

bool exceeds_unconfirmed_drift(const ClusterConfig& config, std::int64_t duration_ns) noexcept {
  return get_fast_time_ns(duration_ns, config.clock_drift_ppm) - duration_ns >= kMaxUnconfirmedDriftNs;
}

}  // namespace

void SourceRoundTrip::record_message(const ClusterConfig& config, std::int64_t now_ns) noexcept {
  const std::int64_t interval_ns = now_ns - std::exchange(message_ns_, now_ns);
  if (!exceeds_unconfirmed_drift(config, interval_ns)) unanswered_ns_ += interval_ns;
  if (exceeds_unconfirmed_drift(config, unanswered_ns_)) upper_offset_ns_ = kNoTimeNs;
}

std::int64_t SourceRoundTrip::add_sample(const ClusterConfig& config, const Sample& sample) noexcept {
  unanswered_ns_ = 0;
  const std::int64_t margin_ns = get_margin_ns(config);
  const std::int64_t fast_ns = get_fast_time_ns(sample.now_ns, config.clock_drift_ppm);
  const std::int64_t last_upper_ns = fast_ns + upper_offset_ns_;
  const auto measure_round_trip_ns = [&](std::int64_t upper_ns) {
    return std::max<std::int64_t>(upper_ns - sample.proven_time_ns, 0);
  };
  bool has_bound = upper_offset_ns_ != kNoTimeNs;
  // Only a step forward of the source's clock lets a message pass the bound.
  if (has_bound && last_upper_ns < sample.proven_time_ns - margin_ns) return add_sample_after_step(config, sample);
  const std::int64_t excess_ns = has_bound ? sample.upper_time_ns - last_upper_ns : 0;
  if (detect_step(config, sample, excess_ns)) return move_bound(config, sample, get_added_latency_ns(sample));
  if (sample.has_new_proof) {
    has_raised_proven_time_ = false;
    if (has_bound) proven_round_trip_ns_ = std::min(proven_round_trip_ns_, measure_round_trip_ns(last_upper_ns));
    min_round_trip_ns_ = std::min(min_round_trip_ns_, proven_round_trip_ns_);
  }
  // A lasting rise of the probes' latency ends the bound, which would otherwise reach it at the drift limit.
  if (excess_ns > margin_ns) {
    agreeing_count_ = 0;
    min_slow_excess_ns_ = slow_since_ns_ == kNoTimeNs ? excess_ns : std::min(min_slow_excess_ns_, excess_ns);
    if (slow_since_ns_ == kNoTimeNs) slow_since_ns_ = sample.now_ns;
    if (!exceeds_unconfirmed_drift(config, sample.now_ns - slow_since_ns_)) return kNoTimeNs;
    has_bound = false;
  }
  slow_since_ns_ = kNoTimeNs;
  const std::int64_t upper_ns = has_bound ? std::min(last_upper_ns, sample.upper_time_ns) : sample.upper_time_ns;
  upper_offset_ns_ = upper_ns - fast_ns;
  bound_latency_ns_ =
      sample.latency_ns != kUnknownNs ? sample.latency_ns - (sample.upper_time_ns - upper_ns) : kUnknownNs;
  if (!has_bound) round_trip_ns_ = kUnknownNs;
  if (!has_bound || last_upper_ns - upper_ns > kLatencyChangeFactor * margin_ns) has_raised_proven_time_ = false;
  // A round trip that is measured from this function's own result would accumulate the bound's errors.
  if (!has_raised_proven_time_) {
    const std::int64_t round_trip_ns = measure_round_trip_ns(upper_ns);
    const std::int64_t floor_ns = proven_round_trip_ns_ != kUnknownNs ? proven_round_trip_ns_ : 0;
    round_trip_ns_ = std::max(floor_ns, std::min(round_trip_ns_, round_trip_ns));
    min_round_trip_ns_ = std::min(min_round_trip_ns_, round_trip_ns);
  }
  agreeing_count_ = has_bound && last_upper_ns - upper_ns <= margin_ns ? agreeing_count_ + 1 : 0;
  if (agreeing_count_ < kMinAgreeingCount) return kNoTimeNs;
  const std::int64_t timely_ns = upper_ns - round_trip_ns_ - margin_ns;
  has_raised_proven_time_ = has_raised_proven_time_ || timely_ns > sample.proven_time_ns;
  return timely_ns;
}

// Added latency can be that of the reply's own path, so it counts only as far as the probes were slow before the step.
std::int64_t SourceRoundTrip::add_sample_after_step(const ClusterConfig& config, const Sample& sample) noexcept {
  return move_bound(config, sample,
                    slow_since_ns_ != kNoTimeNs ? std::min(min_slow_excess_ns_, get_added_latency_ns(sample)) : 0);
}

std::int64_t SourceRoundTrip::get_added_latency_ns(const Sample& sample) const noexcept {
  if (sample.latency_ns == kUnknownNs || bound_latency_ns_ == kUnknownNs) return 0;
  return std::max<std::int64_t>(sample.latency_ns - bound_latency_ns_, 0);
}

// An excess over the reply's whole latency is a proof. A smaller one is a step if the latency stayed the same, unless
// the reply's path became faster at that moment, by as much as the probe's became slower.
bool SourceRoundTrip::detect_step(const ClusterConfig& config, const Sample& sample, std::int64_t excess_ns) noexcept {
  const std::int64_t margin_ns = get_margin_ns(config);
  const std::int64_t change_ns = sample.latency_ns - std::exchange(last_latency_ns_, sample.latency_ns);
  steady_count_ = sample.latency_ns != kUnknownNs && std::abs(change_ns) <= margin_ns ? steady_count_ + 1 : 0;
  // A step raises the excess at once. A return path that gradually becomes faster only lowers the latency.
  const std::int64_t rise_ns = excess_ns - std::exchange(last_excess_ns_, excess_ns);
  const bool has_jumped = steady_count_ != 0 && rise_ns - std::abs(change_ns) > margin_ns;
  const bool is_unexplained = excess_ns - get_added_latency_ns(sample) > margin_ns;
  unexplained_count_ = is_unexplained && (unexplained_count_ != 0 || has_jumped) ? unexplained_count_ + 1 : 0;
  return excess_ns - margin_ns > sample.latency_ns ||
         (unexplained_count_ == kMinAgreeingCount && steady_count_ >= kMinSteadyCount);
}

std::int64_t SourceRoundTrip::move_bound(const ClusterConfig& config, const Sample& sample,
                                         std::int64_t probe_delay_ns) noexcept {
  if (round_trip_ns_ == kUnknownNs) return kNoTimeNs;
  const std::int64_t upper_ns = sample.upper_time_ns - probe_delay_ns;
  upper_offset_ns_ = upper_ns - get_fast_time_ns(sample.now_ns, config.clock_drift_ppm);
  if (probe_delay_ns <= get_margin_ns(config)) slow_since_ns_ = kNoTimeNs;
  unanswered_ns_ = unexplained_count_ = 0;
  has_raised_proven_time_ = true;
  return upper_ns - round_trip_ns_ - get_margin_ns(config);
}

}  // namespace furlong
