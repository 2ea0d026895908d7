#include "protocol/sequencer/source_clock.hpp"

#include <algorithm>
#include <cstdlib>
#include <span>
#include <utility>

#include "protocol/clock_estimator.hpp"

namespace furlong {
namespace {

constexpr std::int64_t kWallClockIntervalNs = 100 * kMicrosecondNs;  // A step forward is not seen for this long.
constexpr std::int64_t kMaxReadingDurationNs = 5 * kMicrosecondNs;   // Of both clocks. A longer one was preempted.
constexpr int kMaxReadingCount = 3;

}  // namespace

void SourceClock::Session::keep_offset(const EarlierOffset& earlier) noexcept {
  EarlierOffset& entry = earlier_offsets[earlier_offsets[0].end_time_ns == kNoTimeNs ? 0 : 1];
  entry = {std::max(entry.end_time_ns, earlier.end_time_ns), std::min(entry.offset_ns, earlier.offset_ns)};
}

void SourceClock::Session::release_offsets(std::int64_t feed_time_ns) noexcept {
  while (earlier_offsets[0].end_time_ns != kNoTimeNs && feed_time_ns > earlier_offsets[0].end_time_ns)
    earlier_offsets[0] = std::exchange(earlier_offsets[1], {});
}

SourceClock::Bound SourceClock::Session::get_loosest_bound() const noexcept {
  return {bound.session_id, bound.time_ns,
          std::min({bound.offset_ns, earlier_offsets[0].offset_ns, earlier_offsets[1].offset_ns})};
}

SourceClock::Session* SourceClock::find_session(std::uint64_t session_id) noexcept {
  const auto session =
      std::ranges::find_if(sessions_, [&](const Session& other) { return other.bound.session_id == session_id; });
  return session != sessions_.end() ? &*session : nullptr;
}

void SourceClock::add_sample(const SourceClockSample& sample) noexcept {
  const std::int64_t now_ns = clocks_.get_time_ns();
  if (config_.feed_clock != FeedClock::kProbed || sample.probe_time_ns > now_ns) return;
  const auto session_id = static_cast<std::uint64_t>(sample.session_start_ns);
  Session* session = find_session(session_id);
  if (session == nullptr) {
    session = &*std::ranges::min_element(std::span(sessions_).subspan(1), {}, &Session::last_sample_ns);
    *session = {.bound = {.session_id = session_id}};
  }
  session->last_sample_ns = now_ns;
  if (const Bound& bound = session->bound; bound.time_ns != kNoTimeNs) {
    // A clock that stands still does not date its value anew, and a repeated reply is no newer than the bound.
    if (sample.source_time_ns <= session->source_time_ns) return;
    // The source read its clock between the probe and now. A bound that allows an earlier time is looser than the
    // sample, and one that requires a later time is wrong.
    const std::int64_t end_time_ns = sample.source_time_ns + sample.max_rounding_ns;
    if (convert_time(config_, bound, end_time_ns) >= sample.probe_time_ns &&
        convert_time(config_, bound, sample.source_time_ns) <= now_ns) {
      return;
    }
    const std::int64_t drift_ns = get_max_drift_ns(now_ns - bound.time_ns, config_.clock_drift_ppm + 1);
    if (sample.get_offset_ns() - bound.offset_ns > session->round_trip_ns + drift_ns)  // It has stepped back.
      session->keep_offset({end_time_ns, bound.offset_ns - drift_ns});
  }
  session->bound = {session_id, sample.probe_time_ns, sample.get_offset_ns()};
  session->round_trip_ns = now_ns - sample.probe_time_ns + sample.max_rounding_ns;
  session->source_time_ns = sample.source_time_ns;
}

void SourceClock::poll_wall_clock(std::int64_t now_ns) noexcept {
  if (config_.feed_clock == FeedClock::kDeclared && now_ns >= next_wall_reading_ns_) read_wall_clock();
}

std::int64_t SourceClock::get_earliest_arrival_ns(std::uint64_t session_id, std::int64_t feed_time_ns,
                                                  std::int64_t now_ns) noexcept {
  const bool is_declared = config_.feed_clock == FeedClock::kDeclared;
  Session& session = sessions_.front();
  if (is_declared) {
    poll_wall_clock(now_ns);
    session.bound.session_id = session_id;
  } else if (session_id != session.bound.session_id) [[unlikely]] {
    Session* const other = find_session(session_id);
    if (other == nullptr) return kUnboundedOriginNs;
    std::swap(session, *other);
  }
  if (session.bound.time_ns == kNoTimeNs) [[unlikely]]
    return kUnboundedOriginNs;
  const auto is_ahead = [&] { return convert_feed_time(config_, session.bound, feed_time_ns) > now_ns; };
  if (is_ahead()) [[unlikely]] {
    if (is_declared) read_wall_clock();
    now_ns = clocks_.get_time_ns();
    if (is_ahead()) {
      counters_[Counter::kFeedClockDisagreements].add();
      session.contradicted_time_ns = feed_time_ns;
      if (!is_declared) session.bound.time_ns = kNoTimeNs;
      return kUnboundedOriginNs;
    }
  }
  if (feed_time_ns == session.contradicted_time_ns) [[unlikely]]
    return kUnboundedOriginNs;
  session.contradicted_time_ns = kNoTimeNs;
  if (session.earlier_offsets[0].end_time_ns != kNoTimeNs) [[unlikely]] {
    if (is_declared) accept_correction();
    session.release_offsets(feed_time_ns);
  }
  return std::max(convert_feed_time(config_, session.get_loosest_bound(), feed_time_ns), kUnboundedOriginNs);
}

SourceClock::Bound SourceClock::get_bound() const noexcept {
  const Session& session = sessions_.front();
  const bool is_known = session.bound.time_ns != kNoTimeNs && session.contradicted_time_ns == kNoTimeNs;
  return is_known ? session.get_loosest_bound() : Bound{};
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

// The offset rises no faster than drift, which convert_time allows for, unless the earlier one is kept.
void SourceClock::read_wall_clock() noexcept {
  std::int64_t time_ns = 0;
  std::int64_t offset_ns = 0;
  for (int count = 0; count < kMaxReadingCount; ++count) {
    time_ns = clocks_.get_time_ns();  // In this order, a preemption between the two readings only loosens the bound.
    offset_ns = time_ns - clocks_.get_wall_time_ns() - config_.max_clock_error_ns;
    if (clocks_.get_time_ns() - time_ns <= kMaxReadingDurationNs) break;
  }
  Session& session = sessions_.front();
  if (const Bound& bound = session.bound; bound.time_ns != kNoTimeNs) {
    const std::int64_t drift_ns = get_max_drift_ns(time_ns - bound.time_ns, config_.clock_drift_ppm);
    if (offset_ns - bound.offset_ns > drift_ns + kMaxReadingDurationNs) {
      session.keep_offset({time_ns - bound.offset_ns + drift_ns, bound.offset_ns - drift_ns});
      step_time_ns_ = bound.time_ns - offset_ns;
    } else {
      const std::int64_t max_rise_ns =
          (time_ns - bound.time_ns) / 1000 * config_.clock_drift_ppm / 1000;  // Rounded down.
      offset_ns = std::min(offset_ns, bound.offset_ns + max_rise_ns);
    }
  }
  session.bound = {session.bound.session_id, time_ns, offset_ns};
  next_wall_reading_ns_ = time_ns + kWallClockIntervalNs;
}

// For a feed time that is not ahead of the wall clock. If that is far below an earlier reading, either the source's
// clock never had that reading, or the message is older than the whole step. Nothing tells those apart.
void SourceClock::accept_correction() noexcept {
  Session& session = sessions_.front();
  const std::int64_t max_end_time_ns = session.bound.time_ns - session.bound.offset_ns + kMaxCommonStepNs;
  for (EarlierOffset& earlier : session.earlier_offsets) {
    if (earlier.end_time_ns > max_end_time_ns) earlier.end_time_ns = step_time_ns_;
  }
}

}  // namespace furlong
