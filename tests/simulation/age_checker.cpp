#include "simulation/age_checker.hpp"

#include <fmt/format.h>

#include <stdexcept>

#include "furlong/feed_message.hpp"

namespace furlong::simulation {
namespace {

constexpr std::int64_t kNeverNs = -1'000'000 * kSecondNs;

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
  record_send_time(item);
  std::uint64_t& newest_index = publishers_[host_index].newest_indexes[item.run_index];
  if (!item.is_true || item.end_index < newest_index) return;
  std::vector<std::int64_t>& times_ns = open_run(publishers_[host_index].arrivals_ns, item.run_index);
  times_ns.resize(std::max(times_ns.size(), item.end_index + 1), times_ns.empty() ? kNeverNs : times_ns.back());
  times_ns[item.end_index] = item.arrival_ns;
  if (item.is_heartbeat()) return;  // One that is ahead could be an outlier, so it ends no state.
  std::ranges::fill(std::span(times_ns).first(item.end_index + 1).subspan(newest_index), item.arrival_ns);
  newest_index = item.end_index;
}

void AgeChecker::record_snapshot(std::uint32_t host_index, const Cursor& cursor, std::int64_t arrival_ns) {
  std::vector<std::int64_t>& times_ns = open_run(publishers_[host_index].arrivals_ns, cursor.run_index);
  times_ns.resize(std::max(times_ns.size(), cursor.index + 1), times_ns.empty() ? kNeverNs : times_ns.back());
  times_ns[cursor.index] = std::max(times_ns[cursor.index], arrival_ns);
}

void AgeChecker::record_rewind(std::uint32_t host_index, std::uint32_t run_index) {
  publishers_[host_index].newest_indexes[run_index] = 0;
}

// An item vouches for the state before its first update, and for every later one.
void AgeChecker::record_send_time(const FeedItem& item) {
  if (!item.is_true || item.feed_time_ns == kNoFeedTime) return;
  std::vector<std::int64_t>& times_ns = open_run(send_times_ns_, item.run_index);
  times_ns.resize(std::max(times_ns.size(), item.end_index + 1), times_ns.empty() ? kNeverNs : times_ns.back());
  for (std::uint64_t index = item.begin_index; index < times_ns.size() && times_ns[index] < item.send_ns; ++index)
    times_ns[index] = item.send_ns;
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
  const std::int64_t age_ns = now_ns - get_time_ns(send_times_ns_, cursor);
  if (config_.feed_clock == FeedClock::kArrival || age_ns <= config_.max_age_ns + config_.path_delay_ns) return;
  throw std::runtime_error(fmt::format("P6: fresh although late or superseded at the source: age_ns={} run={} index={}",
                                       age_ns, cursor.run_index, cursor.index));
}

}  // namespace furlong::simulation
