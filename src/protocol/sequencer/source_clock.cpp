#include "protocol/sequencer/source_clock.hpp"

#include <cstdlib>
#include <utility>

#include "protocol/clock_estimator.hpp"

namespace furlong {
namespace {

constexpr std::int64_t kWallClockIntervalNs = kMillisecondNs;

}  // namespace

void SourceClock::add_sample(const SourceClockSample& sample) noexcept {
  const std::int64_t now_ns = clocks_.get_time_ns();
  if (config_.feed_clock != FeedClock::kProbed || sample.probe_time_ns > now_ns) return;
  const auto session_id = static_cast<std::uint64_t>(sample.session_start_ns);
  Bound& bound = session_id == bound_.session_id ? bound_ : next_bound_;
  // The source read its clock between the probe and now. A bound that allows an earlier time is looser than the
  // sample, and one that requires a later time is wrong.
  const std::int64_t reading_ns = convert_time(config_, bound, sample.source_time_ns);
  if (bound.session_id != session_id || reading_ns < sample.probe_time_ns || reading_ns > now_ns)
    bound = {session_id, sample.probe_time_ns, sample.probe_time_ns - sample.source_time_ns};
}

std::int64_t SourceClock::get_earliest_arrival_ns(std::uint64_t session_id, std::int64_t feed_time_ns,
                                                  std::int64_t now_ns) noexcept {
  const bool is_declared = config_.feed_clock == FeedClock::kDeclared;
  if (is_declared && (session_id != bound_.session_id || now_ns - bound_.time_ns >= kWallClockIntervalNs))
    read_wall_clock(session_id);
  if (session_id != bound_.session_id) [[unlikely]] {
    if (session_id != next_bound_.session_id) return kUnboundedOriginNs;
    std::swap(bound_, next_bound_);
  }
  const std::int64_t arrival_ns = convert_feed_time(config_, bound_, feed_time_ns);
  if (arrival_ns > now_ns && arrival_ns > clocks_.get_time_ns()) [[unlikely]] {
    counters_[Counter::kFeedClockDisagreements].add();
    bound_ = {};
    return kUnboundedOriginNs;
  }
  return std::max(arrival_ns, kUnboundedOriginNs);
}

std::int64_t SourceClock::convert_feed_time(const ClusterConfig& config, const Bound& bound,
                                            std::int64_t feed_time_ns) noexcept {
  // This host's clock can be slow.
  return convert_time(config, bound, feed_time_ns) + config.path_delay_ns -
         get_max_drift_ns(config.path_delay_ns, config.clock_drift_ppm);
}

std::int64_t SourceClock::convert_time(const ClusterConfig& config, const Bound& bound,
                                       std::int64_t source_time_ns) noexcept {
  const std::int64_t time_ns = source_time_ns + bound.offset_ns;
  // One more part for each million covers the drift of the drift, since clock_drift_ppm is below 1,000.
  return time_ns - get_max_drift_ns(std::abs(time_ns - bound.time_ns), config.clock_drift_ppm + 1);
}

// In this order, a preemption between the two readings only loosens the bound.
void SourceClock::read_wall_clock(std::uint64_t session_id) noexcept {
  const std::int64_t time_ns = clocks_.get_time_ns();
  bound_ = {session_id, time_ns, time_ns - clocks_.get_wall_time_ns() - config_.max_clock_error_ns};
}

}  // namespace furlong
