#pragma once

#include <cstdint>
#include <memory>
#include <type_traits>

#include "furlong/clock.hpp"
#include "protocol/cluster_config.hpp"
#include "transport/udp/udp_socket.hpp"

namespace furlong {

// Opens `host`'s socket for `port`. Null for Port::kRepair with the unicast transport. Throws std::runtime_error.
[[nodiscard]] std::unique_ptr<UdpSocket> open_host_socket(const ClusterConfig& config, const HostConfig& host,
                                                          Port port);

// Passes the result of one receive call to machine.on_datagrams.
template <typename Machine>
ReceiveResult receive_once(UdpSocket& socket, Machine& machine) noexcept {
  const ReceiveResult result = socket.receive();
  if (result.batches.empty()) return result;
  const std::int64_t now_ns = get_time_ns();
  for (const ReceivedBatch& received : result.batches) machine.on_datagrams(received.batch, received.source, now_ns);
  return result;
}

// Receives while should_receive() holds, until `socket`, which may be null, is drained. The number of calls is bounded,
// so that a flood on one socket does not starve the others. Returns whether anything arrived.
template <typename Machine, typename ShouldReceive = std::true_type>
bool drain_socket(UdpSocket* socket, Machine& machine, ShouldReceive should_receive = {}) noexcept {
  constexpr int kMaxCallCount = 64;
  bool has_received = false;
  for (int call_count = 0; socket != nullptr && call_count < kMaxCallCount && should_receive(); ++call_count) {
    const ReceiveResult result = receive_once(*socket, machine);
    has_received = has_received || !result.batches.empty();
    if (result.is_drained) break;
  }
  return has_received;
}

// Defers a state machine's timers while its view of the repair traffic is old, as after a long batch or a preemption.
// It would otherwise ask for, or send, what is already queued on a socket.
class PollGate {
 public:
  // drain_start_ns is when the caller began to drain its sockets. Opens after a few refusals, so that a flood does not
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
