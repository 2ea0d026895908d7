#include "protocol/recovery/send_scheduler.hpp"

#include "furlong/clock.hpp"

namespace furlong {
namespace {

// Two hosts that ask for the same range within this time have shared a loss, and more probably have.
constexpr std::int64_t kCoalescingWindowNs = 10 * kMillisecondNs;
// Consecutive multicasts within this time take one entry of the history.
constexpr std::int64_t kHistoryResolutionNs = 500 * kMicrosecondNs;
constexpr std::int64_t kRequestLifetimeNs = 200 * kMillisecondNs;

}  // namespace

SendScheduler::SendScheduler(std::size_t host_count, bool can_multicast)
    : can_multicast_(can_multicast), hosts_(host_count), reachabilities_(host_count) {}

void SendScheduler::clear() noexcept {
  shared_.ranges.clear();
  for (Queue& queue : hosts_) queue.ranges.clear();
  requests_ = {};
  multicasts_ = {};
  has_requests_ = false;
}

void SendScheduler::add_request(const Request& request, std::int64_t now_ns) noexcept {
  reachabilities_[request.host_index].on_request(request.range, request.linger_ns, now_ns);
  const bool can_multicast = can_multicast_to(request.host_index, now_ns);
  needed_.clear();
  needed_.add(request.range);
  for (const Event& multicast : multicasts_.events) {
    if (can_multicast && now_ns - multicast.time_ns < request.linger_ns) needed_.remove(multicast.range);
  }
  if (needed_.is_empty()) return;

  has_requests_ = true;
  Queue& queue = hosts_[request.host_index];
  queue.last_activity_ns = now_ns;
  for (const Range& range : needed_.get_ranges()) {
    // A shared range stays in the host's queue as well, until the multicast removes it from all queues.
    queue.ranges.add(range);
    if (!can_multicast || request.is_probe) continue;
    if (request.is_shared) share(range, now_ns);
    for (const Event& other : requests_.events) {
      if (other.host_index != request.host_index && now_ns - other.time_ns < kCoalescingWindowNs) {
        share(range.intersect(other.range), now_ns);
      }
    }
  }
  if (can_multicast && !request.is_probe) requests_.add({request.range, now_ns, request.host_index});
}

void SendScheduler::share(const Range& range, std::int64_t now_ns) noexcept {
  if (range.is_empty()) return;
  shared_.ranges.add(range);
  shared_.last_activity_ns = now_ns;
}

void SendScheduler::complete(const Job& job, std::int64_t now_ns) noexcept {
  if (job.range.is_empty()) return;
  if (job.destination != kRepairGroup) {
    hosts_[job.destination].ranges.remove(job.range);
    hosts_[job.destination].last_activity_ns = now_ns;
    reachabilities_[job.destination].on_unicast(job.range);
    return;
  }
  shared_.ranges.remove(job.range);
  for (std::size_t index = 0; has_requests_ && index < hosts_.size(); ++index) {
    reachabilities_[index].on_multicast(job.range, now_ns);
    if (reachabilities_[index].is_reachable(now_ns) && hosts_[index].remove_range(job.range))
      hosts_[index].last_activity_ns = now_ns;
  }
  shared_.last_activity_ns = now_ns;
  Event& newest = multicasts_.events[multicasts_.newest_index];
  if (newest.range.end == job.range.begin && now_ns - newest.time_ns < kHistoryResolutionNs) {
    newest.range.end = job.range.end;
  } else {
    multicasts_.add({job.range, now_ns});
  }
}

bool SendScheduler::expire_requests(std::int64_t now_ns) noexcept {
  if (!has_requests_) return false;
  has_requests_ = false;
  const auto expire = [&](Queue& queue) {
    if (now_ns - queue.last_activity_ns > kRequestLifetimeNs) queue.ranges.clear();
    has_requests_ = has_requests_ || !queue.ranges.is_empty();
  };
  expire(shared_);
  std::ranges::for_each(hosts_, expire);
  return has_requests_;
}

}  // namespace furlong
