#pragma once

#include <cstdint>
#include <optional>

#include "core/time_source.hpp"
#include "metrics/counters.hpp"
#include "protocol/cluster_config.hpp"
#include "transport/transport.hpp"

namespace furlong {

// Decides which hosts hold a lease, from the control messages that a role's state machine leaves to it.
class ControlObserver {
 public:
  virtual ~ControlObserver() = default;

  // Gets the result of each receive call on Channel::kControl, also an empty one, and runs its timers.
  virtual void observe_batches(std::span<const ReceivedBatch> batches, std::int64_t now_ns) noexcept = 0;
};

// What a role's loop runs on, in a daemon and in the simulation alike. The referenced objects must outlive it.
struct LoopContext {
  const ClusterConfig& config;
  Transport& transport;
  const TimeSource& clock;
  Counters& counters;
  ControlObserver* observer = nullptr;  // Optional. It runs only while config.has_leases.

  // Passes the result of one receive call to machine.on_datagrams.
  template <typename Machine>
  ReceiveResult receive_once(Channel channel, Machine& machine) const noexcept {
    const ReceiveResult result = transport.receive(channel);
    if (channel == Channel::kControl && observer != nullptr) {
      const auto observe = [&] {
        if (config.has_leases) observer->observe_batches(result.batches, clock.read_time_ns());
      };
      // The observer shares `config` and the nonces with the machine, so it needs the machine's lock, if that has one.
      if constexpr (requires { machine.call_with_lock(observe); }) {
        machine.call_with_lock(observe);
      } else {
        observe();
      }
    }
    if (result.batches.empty()) return result;
    const std::int64_t now_ns = clock.read_time_ns();
    for (const ReceivedBatch& received : result.batches) machine.on_datagrams(received.batch, received.source, now_ns);
    return result;
  }

  // Receives until `channel` is drained. The number of calls is bounded, so that a flood
  // on one channel does not starve the others. Returns whether anything arrived.
  template <typename Machine>
  bool drain_channel(Channel channel, Machine& machine) const noexcept {
    return drain_channel(channel, machine, [] {});
  }
  // on_backlog() follows each call but the first that leaves more in the channel.
  template <typename Machine, typename OnBacklog>
  bool drain_channel(Channel channel, Machine& machine, OnBacklog&& on_backlog) const noexcept {
    constexpr int kMaxCallCount = 64;
    bool has_received = false;
    for (int call_count = 0; call_count < kMaxCallCount; ++call_count) {
      const ReceiveResult result = receive_once(channel, machine);
      has_received = has_received || !result.batches.empty();
      if (result.is_drained) break;
      if (call_count != 0) on_backlog();
    }
    return has_received;
  }

  // Records a pass of a process's main loop that ends now. busy_thread is set if the pass had work.
  void record_duty_cycle(std::int64_t start_ns, std::optional<DaemonThread> busy_thread = {}) const noexcept {
    const std::int64_t end_ns = clock.read_time_ns();
    if (busy_thread) counters.add_busy_time(*busy_thread, end_ns - start_ns);
    counters[Counter::kMaxDutyCycleNs].raise_to(static_cast<std::uint64_t>(end_ns - start_ns));
    counters[Counter::kLastPollTimeNs].set(static_cast<std::uint64_t>(end_ns));
  }
};

// Defers a state machine's timers while its view of the repair traffic is old, as after a long batch or a preemption.
// It would otherwise ask for, or send, what is already queued on a channel.
class PollGate {
 public:
  // drain_start_ns is when the caller began to drain its channels. Opens after a few refusals, so that a flood does not
  // stop the timers.
  [[nodiscard]] bool is_open(std::int64_t drain_start_ns, std::int64_t now_ns) noexcept {
    if (now_ns - drain_start_ns > kMaxViewAgeNs && ++refusal_count_ <= kMaxRefusalCount) return false;
    refusal_count_ = 0;
    return true;
  }

 private:
  static constexpr std::int64_t kMaxViewAgeNs = 200 * kMicrosecondNs;
  static constexpr int kMaxRefusalCount = 8;
  int refusal_count_ = 0;
};

}  // namespace furlong
