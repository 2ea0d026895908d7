#pragma once

#include <cstdint>
#include <memory>

#include "furlong/clock.hpp"
#include "net/udp_socket.hpp"
#include "protocol/cluster_config.hpp"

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

// Receives until `socket`, which may be null, is drained, or for a bounded number of calls, so that a flood on one
// socket does not starve the others. Returns whether anything arrived.
template <typename Machine>
bool drain_socket(UdpSocket* socket, Machine& machine) noexcept {
  constexpr int kMaxCallCount = 16;
  bool has_received = false;
  for (int call_count = 0; socket != nullptr && call_count < kMaxCallCount; ++call_count) {
    const ReceiveResult result = receive_once(*socket, machine);
    has_received = has_received || !result.batches.empty();
    if (result.is_drained) break;
  }
  return has_received;
}

}  // namespace furlong
