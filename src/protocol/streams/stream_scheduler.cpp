#include "protocol/streams/stream_scheduler.hpp"

#include <algorithm>
#include <utility>

namespace furlong {
namespace {

// A stream's timers must not take a channel for empty that filled during the turns of others.
constexpr std::int64_t kMaxViewAgeNs = 20 * kMicrosecondNs;
// One long pass, such as a snapshot's install, must not make the next round as long.
constexpr std::int64_t kMaxTurnNs = 2 * kMillisecondNs;

}  // namespace

void StreamScheduler::poll_sockets() noexcept {
  for (StreamTask* const task : tasks_) task->transport.clear_readable_flags();
  if (poller_.find_readable_sockets() || !multiplexer_.is_drained()) multiplexer_.route_datagrams();
}

bool StreamScheduler::run_round() {
  std::int64_t view_ns = clock_.read_time_ns();
  std::int64_t now_ns = view_ns;
  poll_sockets();
  bool has_work = false;
  const auto refresh_view = [&] {
    if (now_ns - view_ns <= kMaxViewAgeNs) return;
    view_ns = now_ns;
    poll_sockets();
  };
  const std::int64_t turn_ns = std::min(std::exchange(longest_pass_ns_, 0), kMaxTurnNs);
  for (StreamTask* const task : tasks_) {
    refresh_view();
    if (task->transport.get_next_turn_ns() > now_ns) continue;
    for (const std::int64_t end_ns = now_ns + turn_ns;; refresh_view()) {
      task->transport.begin_turn();
      const bool has_pass_work = task->run_pass();
      has_work = has_work || has_pass_work;
      const std::int64_t start_ns = std::exchange(now_ns, clock_.read_time_ns());
      longest_pass_ns_ = std::max(longest_pass_ns_, now_ns - start_ns);
      if (!has_pass_work || !task->transport.has_datagrams() || 2 * now_ns - start_ns >= end_ns) break;
    }
  }
  return has_work;
}

void StreamScheduler::wait_for_work(std::int64_t max_timeout_ns) noexcept {
  is_waiting_ = true;  // Before the inboxes are read. deliver_batch writes an inbox before it reads this.
  const std::int64_t now_ns = clock_.read_time_ns();
  std::int64_t end_ns = now_ns + max_timeout_ns;
  for (const StreamTask* const task : tasks_) end_ns = std::min(end_ns, task->transport.get_next_turn_ns());
  if (end_ns > now_ns) poller_.wait_for_sockets(end_ns - now_ns);
  is_waiting_ = false;
}

}  // namespace furlong
