#include "simulation/age_checker.hpp"

#include <fmt/format.h>

#include <stdexcept>

#include "furlong/feed_message.hpp"

namespace furlong::simulation {
namespace {

constexpr std::int64_t kNeverNs = -1'000'000 * kSecondNs;
// A publisher may drop single items as repeats, so a delay counts as known only once a block of items has had it.
constexpr int kMinBlockSize = 4;
constexpr std::int64_t kMinBlockNs = 5 * kMillisecondNs;
// A host that is live for this long has been told what its publisher knew before.
constexpr std::int64_t kCarryNs = 100 * kMillisecondNs;
constexpr std::int64_t kCarryLatencyNs = 750 * kMicrosecondNs;  // Two steps, which the receiver cannot measure.
constexpr std::int64_t kResolutionNs = 21 * kMicrosecondNs;     // Of a publisher's best delay.

std::vector<std::int64_t>& open_run(std::vector<std::vector<std::int64_t>>& times_ns, std::uint32_t run_index) {
  if (run_index >= times_ns.size()) times_ns.resize(run_index + 1);
  return times_ns[run_index];
}

// A state after the last recorded one is no newer than that.
std::int64_t get_time_ns(const std::vector<std::vector<std::int64_t>>& times_ns, const Cursor& cursor) {
  if (cursor.run_index >= times_ns.size() || times_ns[cursor.run_index].empty()) return kNeverNs;
  const std::vector<std::int64_t>& run_times_ns = times_ns[cursor.run_index];
  return run_times_ns[std::min(cursor.index, run_times_ns.size() - 1)];
}

}  // namespace

void AgeChecker::record_arrival(std::uint32_t host_index, const FeedItem& item) {
  std::uint64_t& newest_index = publishers_[host_index].newest_indexes[item.run_index];
  if (!item.is_true || item.end_index < newest_index) return;
  std::vector<std::int64_t>& times_ns = open_run(publishers_[host_index].arrivals_ns, item.run_index);
  times_ns.resize(std::max(times_ns.size(), item.end_index + 1), times_ns.empty() ? kNeverNs : times_ns.back());
  times_ns[item.end_index] = item.arrival_ns;
  if (item.is_heartbeat()) return;  // One that is ahead could be an outlier, so it ends no state.
  std::ranges::fill(std::span(times_ns).first(item.end_index + 1).subspan(newest_index), item.arrival_ns);
  newest_index = item.end_index;
}

void AgeChecker::record_rewind(std::uint32_t host_index, std::uint32_t run_index) {
  publishers_[host_index].newest_indexes[run_index] = 0;
}

std::optional<std::int64_t> AgeChecker::get_delay_ns(const std::optional<Delay>& known, const Delay& sample) const {
  if (!known || known->run_index != sample.run_index || known->standstill_count != sample.standstill_count) {
    return std::nullopt;
  }
  // The clocks drift, and a publisher must also allow for the opposite drift.
  return known->delay_ns + kResolutionNs +
         std::abs(sample.measured_ns - known->measured_ns) * 2 * config_.clock_drift_ppm / 1'000'000;
}

void AgeChecker::learn_delay(Publisher& publisher, const Delay& sample) {
  if (!get_delay_ns(publisher.block_delay, sample)) {
    publisher.block_delay = sample;
    publisher.block_size = 0;
  }
  Delay block = publisher.block_delay.value_or(sample);
  block.delay_ns = std::max(block.delay_ns, sample.delay_ns);
  publisher.block_delay = block;
  if (++publisher.block_size < kMinBlockSize || sample.measured_ns - block.measured_ns < kMinBlockNs) return;
  if (block.delay_ns <= get_delay_ns(publisher.own_delay, block).value_or(block.delay_ns)) publisher.own_delay = block;
  publisher.block_delay.reset();
}

void AgeChecker::record_delivery(std::uint32_t host_index, const FeedItem& item, std::int64_t wall_error_ns,
                                 std::int64_t now_ns) {
  Publisher& publisher = publishers_[host_index];
  if (!item.is_true || item.session_start_ns < publisher.latest_session_start_ns) return;
  // A publisher whose wall clock is far behind must take a true session start for a wrong one.
  const bool is_refused = item.session_start_ns > kWallOriginNs + item.arrival_ns + wall_error_ns + kSecondNs;
  std::int64_t bound_ns = item.arrival_ns;
  if (item.feed_time_ns != kNoFeedTime) {
    const std::int64_t feed_time_ns = item.feed_time_ns - kWallOriginNs;
    const Delay sample{item.run_index, item.standstill_count, now_ns - feed_time_ns, now_ns};
    std::int64_t& max_wall_error_ns = max_wall_errors_ns_[item.session_start_ns];
    max_wall_error_ns = std::max(max_wall_error_ns, -wall_error_ns);
    const Delay tolerated{item.run_index, item.standstill_count, config_.feed_clock_tolerance_ns + max_wall_error_ns};
    std::int64_t best_delay_ns = get_delay_ns(tolerated, sample).value_or(0);
    for (const std::optional<Delay>& known : {publisher.own_delay, publisher.carried_delay}) {
      best_delay_ns = std::min(best_delay_ns, get_delay_ns(known, sample).value_or(best_delay_ns));
    }
    bound_ns = std::min(bound_ns, feed_time_ns + best_delay_ns + config_.max_feed_delay_ns);
    if (!is_refused && !item.is_heartbeat()) learn_delay(publisher, sample);
  }
  std::vector<std::int64_t>& bounds_ns = open_run(source_bounds_ns_, item.run_index);
  if (item.end_index >= bounds_ns.size()) {
    if (!bounds_ns.empty()) bounds_ns.back() = std::max(bounds_ns.back(), bound_ns);
    bounds_ns.resize(item.end_index + 1, std::max(bound_ns, bounds_ns.empty() ? kNeverNs : bounds_ns.back()));
  }
  // What vouches for a state also vouches for the later ones, which restatements and other publishers can reach.
  for (std::uint64_t index = item.begin_index; index < bounds_ns.size() && bounds_ns[index] < bound_ns; ++index) {
    bounds_ns[index] = bound_ns;
  }
}

void AgeChecker::record_session(std::uint32_t host_index, std::int64_t session_start_ns) {
  std::int64_t& latest_ns = publishers_[host_index].latest_session_start_ns;
  latest_ns = std::max(latest_ns, session_start_ns);
}

void AgeChecker::record_liveness(std::uint32_t host_index, std::optional<std::uint32_t> active_index,
                                 std::int64_t network_delay_ns, std::int64_t now_ns) {
  Publisher& publisher = publishers_[host_index];
  if (active_index && active_index == publisher.active_index) {
    publisher.pending_network_delay_ns = std::max(publisher.pending_network_delay_ns, network_delay_ns);
    if (now_ns - publisher.pending_since_ns < kCarryNs) return;
    // No host can measure the one-way latency of the status that told it.
    if (publisher.pending_delay) publisher.pending_delay->delay_ns += publisher.pending_network_delay_ns;
    publisher.carried_delay = publisher.pending_delay;
  }
  publisher.active_index = active_index;
  publisher.pending_since_ns = now_ns;
  publisher.pending_network_delay_ns = network_delay_ns;
  publisher.pending_delay = active_index ? publishers_[*active_index].own_delay : std::nullopt;
  if (publisher.pending_delay) publisher.pending_delay->delay_ns += kCarryLatencyNs;
}

void AgeChecker::forget_process(std::uint32_t host_index) {
  Publisher& publisher = publishers_[host_index];
  publisher.latest_session_start_ns = 0;
  publisher.newest_indexes.clear();
  publisher.block_delay = publisher.own_delay = std::nullopt;
  publisher.active_index.reset();
}

void AgeChecker::forget_segment(std::uint32_t host_index) {
  forget_process(host_index);
  publishers_[host_index].carried_delay.reset();
}

void AgeChecker::forget_best_delay(std::uint32_t host_index) {
  Publisher& publisher = publishers_[host_index];
  publisher.block_delay = publisher.own_delay = publisher.carried_delay = std::nullopt;
  publisher.active_index.reset();
}

void AgeChecker::check_arrival_age(const Cursor& cursor, std::uint32_t active_index, std::int64_t now_ns) const {
  const auto is_recent = [&](const Publisher& publisher) {
    return now_ns - get_time_ns(publisher.arrivals_ns, cursor) <= config_.max_age_ns;
  };
  if (is_recent(publishers_[active_index])) return;
  // Until a later update reaches the active publisher's host, its predecessor's statement also counts.
  const Times& arrivals_ns = publishers_[active_index].arrivals_ns;
  const auto& newest_indexes = publishers_[active_index].newest_indexes;
  const bool is_newest =
      !newest_indexes.contains(cursor.run_index) || cursor.index >= newest_indexes.at(cursor.run_index);
  if (is_newest && std::ranges::any_of(publishers_, is_recent)) return;
  throw std::runtime_error(fmt::format("P6: fresh at age_ns={} run={} index={}",
                                       now_ns - get_time_ns(arrivals_ns, cursor), cursor.run_index, cursor.index));
}

void AgeChecker::check_age(const Cursor& cursor, std::uint32_t active_index, std::int64_t now_ns) const {
  check_arrival_age(cursor, active_index, now_ns);
  const std::int64_t age_ns = now_ns - get_time_ns(source_bounds_ns_, cursor);
  if (age_ns <= config_.max_age_ns) return;
  throw std::runtime_error(fmt::format("P6: fresh although late or superseded at the source: age_ns={} run={} index={}",
                                       age_ns, cursor.run_index, cursor.index));
}

}  // namespace furlong::simulation
