#pragma once

#include <algorithm>

#include "protocol/loop_context.hpp"
#include "protocol/recovery/recovery_server.hpp"

namespace furlong {

// The recovery server's loop.
class RecoveryLoop {
 public:
  RecoveryLoop(const LoopContext& context, RecoveryServer& server) noexcept : context_(context), server_(server) {}

  // One pass, which never blocks. Returns whether the next should follow at once. Throws if the segment cannot be read.
  bool poll() {
    const std::int64_t start_ns = context_.clock.read_time_ns();
    const bool has_requests = context_.drain_channel(Channel::kControl, server_);
    // Last, because the ring gains what another server multicasts, and the poll must know that it was already sent.
    const std::int64_t drain_start_ns = context_.clock.read_time_ns();
    const bool has_repairs = context_.drain_channel(Channel::kRepair, server_);
    const std::int64_t now_ns = context_.clock.read_time_ns();
    const bool has_work = !poll_gate_.is_open(drain_start_ns, now_ns) || server_.poll(now_ns);
    const bool is_busy = has_requests || has_repairs || has_work;
    context_.record_duty_cycle(start_ns, is_busy ? std::optional(DaemonThread::kRecovery) : std::nullopt);
    return has_work;
  }

  // After a pass that returned false. Unless the host spins, it blocks until a datagram arrives or a timer is due, for
  // at most kMaxWaitNs.
  void wait_for_work() const noexcept {
    if (server_.should_spin()) return;
    context_.transport.wait_for_datagram(
        std::min(server_.get_next_poll_ns() - context_.clock.read_time_ns(), kMaxWaitNs));
  }

 private:
  static constexpr std::int64_t kMaxWaitNs = 100 * kMillisecondNs;

  LoopContext context_;
  RecoveryServer& server_;
  PollGate poll_gate_;
};

}  // namespace furlong
