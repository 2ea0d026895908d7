#pragma once

#include "protocol/loop_context.hpp"
#include "protocol/receiver/receiver.hpp"

namespace furlong {

// Decides when a Receiver's channels are read and its timers run. Machine is Receiver, or a standby's PublisherCore.
template <typename Machine>
class ReceiverLoop {
 public:
  // `machine` is or contains `receiver`.
  ReceiverLoop(const LoopContext& context, Machine& machine, const Receiver& receiver)
      : context_(context),
        machine_(machine),
        receiver_(receiver),
        live_path_count_(context.config.get_live_groups().size()) {}

  // One pass, which never blocks. Returns whether it did any work.
  bool poll() noexcept {
    const std::int64_t start_ns = context_.clock.read_time_ns();
    const bool is_deferring = receiver_.should_defer_live_data() && has_spare_live_buffers();
    bool has_work = is_deferring ? machine_.write_held_updates(start_ns) : receive_live_data(start_ns);
    if (start_ns >= next_control_ns_ + get_control_delay_ns(has_work, start_ns) ||
        (receiver_.is_recovering() && !is_deferring)) {
      has_work = poll_control() || has_work;
    } else if (!has_work) {
      return false;
    }
    context_.record_duty_cycle(start_ns, has_work ? std::optional(kThread) : std::nullopt);
    return has_work;
  }

 private:
  static constexpr DaemonThread kThread =
      std::is_same_v<Machine, Receiver> ? DaemonThread::kReceiver : DaemonThread::kFollower;
  static constexpr std::int64_t kControlIntervalNs = 40 * kMicrosecondNs;
  static constexpr std::int64_t kBacklogControlDelayNs = 200 * kMicrosecondNs;

  // Control work costs least directly after a live batch, when the next one is furthest away. Behind a backlog, its
  // two system calls would follow every batch.
  [[nodiscard]] std::int64_t get_control_delay_ns(bool has_work, std::int64_t now_ns) const noexcept {
    if (!has_work) return kControlIntervalNs;
    return now_ns - live_drained_ns_ > kControlIntervalNs ? kBacklogControlDelayNs : 0;
  }

  [[nodiscard]] bool has_spare_live_buffers() const noexcept {
    for (std::size_t path_index = 0; path_index < live_path_count_; ++path_index) {
      if (!context_.transport.has_spare_receive_buffer(get_live_channel(path_index))) return false;
    }
    return true;
  }

  bool receive_live_data(std::int64_t start_ns) noexcept {
    bool is_drained = true;
    bool has_received = false;
    for (std::size_t path_index = 0; path_index < live_path_count_; ++path_index) {
      const ReceiveResult live = context_.receive_once(get_live_channel(path_index), machine_);
      for (const ReceivedBatch& received : live.batches) {
        receiver_.measure_path(received.batch, find_path(context_.counters, PathKind::kReceivedGroup, path_index));
      }
      is_drained = is_drained && live.is_drained;
      has_received = has_received || !live.batches.empty();
    }
    if (is_drained) live_drained_ns_ = start_ns;
    return (is_drained && machine_.on_live_socket_drained(start_ns)) || has_received;
  }

  // Returns whether the next pass should follow at once.
  bool poll_control() noexcept {
    const std::int64_t start_ns = context_.clock.read_time_ns();
    // A flood must not delay live data. Repairs and chunks go first only while its socket has room.
    const auto receive_urgent_live_data = [&] {
      if (!receiver_.is_recovering() || !has_spare_live_buffers()) receive_live_data(context_.clock.read_time_ns());
    };
    const bool has_repairs = context_.drain_channel(Channel::kRepair, machine_, receive_urgent_live_data);
    const bool has_replies = context_.drain_channel(Channel::kControl, machine_, receive_urgent_live_data);
    const std::int64_t now_ns = context_.clock.read_time_ns();
    if (!poll_gate_.is_open(start_ns, now_ns)) return true;
    machine_.poll(now_ns);
    next_control_ns_ = start_ns + kControlIntervalNs;
    return has_repairs || has_replies;
  }

  LoopContext context_;
  Machine& machine_;
  const Receiver& receiver_;
  std::size_t live_path_count_;
  PollGate poll_gate_;
  std::int64_t next_control_ns_ = kNoTimeNs;
  std::int64_t live_drained_ns_ = kNoTimeNs;
};

}  // namespace furlong
