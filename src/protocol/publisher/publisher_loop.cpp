#include "protocol/publisher/publisher_loop.hpp"

#include <algorithm>
#include <utility>

namespace furlong {
namespace {

// From the end of one pass to the next, while feed messages arrive. Each pass makes at least one system call.
constexpr std::int64_t kActivePassIntervalNs = kMillisecondNs;
constexpr std::int64_t kStandbyPassIntervalNs = 4 * kMicrosecondNs;

}  // namespace

bool PublisherLoop::poll() noexcept {
  // A handler that polls after each message would otherwise pay a system call for each, and fall behind its feed.
  if (std::exchange(has_new_feed_message_, false)) return has_work_ && !core_.is_active();
  if (core_.is_active() && context_.clock.read_time_ns() < next_pass_ns_) return false;
  return run_pass();
}

bool PublisherLoop::run_pass() noexcept {
  context_.transport.set_membership(!core_.is_active());  // PublisherCore::publish can change the role too.
  const std::int64_t start_ns = context_.clock.read_time_ns();
  if (core_.is_active()) {
    has_work_ = context_.drain_channel(Channel::kControl, core_);
    core_.poll(context_.clock.read_time_ns());
    core_.start_race();
    context_.record_duty_cycle(start_ns);
  } else {
    has_work_ = standby_loop_.poll();
  }
  context_.transport.set_membership(!core_.is_active());
  // A standby's feed may take twice as long as the pass took: lost stream can be repaired, and lost feed cannot.
  const std::int64_t end_ns = context_.clock.read_time_ns();
  const std::int64_t interval_ns = std::clamp(2 * (end_ns - start_ns), kStandbyPassIntervalNs, kActivePassIntervalNs);
  next_pass_ns_ = end_ns + (core_.is_active() ? kActivePassIntervalNs : interval_ns);
  return has_work_;
}

}  // namespace furlong
