#include "protocol/publisher/source_round_trip.hpp"

#include <algorithm>
#include <utility>

#include "protocol/status_message.hpp"

namespace furlong {
namespace {

constexpr std::int64_t kMaxUnconfirmedDriftNs = kMillisecondNs;  // 5 s at the default clock_drift_ppm.
constexpr std::int64_t kLatencyChangeFactor = 4;                 // Times the margin. Jitter stays below it.
constexpr std::int64_t kMinAgreeingCount = 4;  // With more jitter than the margin, the bound's error can exceed it too.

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
  if (has_bound && last_upper_ns < sample.proven_time_ns - margin_ns)
    return add_sample_after_step(config, sample.upper_time_ns, sample.now_ns);
  if (sample.has_new_proof) {
    has_raised_proven_time_ = false;
    if (has_bound) proven_round_trip_ns_ = std::min(proven_round_trip_ns_, measure_round_trip_ns(last_upper_ns));
    min_round_trip_ns_ = std::min(min_round_trip_ns_, proven_round_trip_ns_);
  }
  // So does a lasting rise of the probes' latency, which the bound would otherwise reach at the drift limit.
  if (has_bound && sample.upper_time_ns - last_upper_ns > margin_ns) {
    agreeing_count_ = 0;
    if (slow_since_ns_ == kNoTimeNs) slow_since_ns_ = sample.now_ns;
    if (!exceeds_unconfirmed_drift(config, sample.now_ns - slow_since_ns_)) return kNoTimeNs;
    has_bound = false;
  }
  slow_since_ns_ = kNoTimeNs;
  const std::int64_t upper_ns = has_bound ? std::min(last_upper_ns, sample.upper_time_ns) : sample.upper_time_ns;
  upper_offset_ns_ = upper_ns - fast_ns;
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

std::int64_t SourceRoundTrip::add_sample_after_step(const ClusterConfig& config, std::int64_t upper_time_ns,
                                                    std::int64_t now_ns) noexcept {
  if (round_trip_ns_ == kUnknownNs) return kNoTimeNs;
  upper_offset_ns_ = upper_time_ns - get_fast_time_ns(now_ns, config.clock_drift_ppm);
  slow_since_ns_ = kNoTimeNs;
  unanswered_ns_ = 0;
  has_raised_proven_time_ = true;
  return upper_time_ns - round_trip_ns_ - get_margin_ns(config);
}

}  // namespace furlong
