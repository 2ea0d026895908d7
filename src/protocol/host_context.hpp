#pragma once

#include <cstdint>
#include <utility>

#include "core/stream_name.hpp"
#include "metrics/counters.hpp"
#include "protocol/cluster_config.hpp"
#include "wire/wire.hpp"

namespace furlong {

// What a state machine knows about its surroundings. The referenced objects must outlive it.
//
// Every machine takes input through on_datagrams(batch, source, now_ns) and runs its timers in poll(now_ns).
// now_ns must be read after the datagrams were received: the clock bounds depend on it.
struct HostContext {
  const ClusterConfig& config;
  std::uint32_t host_index;
  DatagramSink& transport;
  Counters& counters;
  std::uint64_t random_seed;  // Different for each start of each process.

  [[nodiscard]] const HostConfig& get_host() const noexcept { return config.hosts[host_index]; }
  [[nodiscard]] Endpoint get_endpoint(std::uint32_t other_host_index, Port port) const noexcept {
    return config.get_endpoint(config.hosts[other_host_index].address, port);
  }

  // Sends a fixed-size message. Each one is repeated by a timer, so a full buffer is treated as loss.
  void send_message(const Endpoint& endpoint, auto message) const noexcept {
    message.header.stream_id = get_stream_id(config.stream);
    const std::span<std::byte> bytes = std::as_writable_bytes(std::span(&message, 1));
    write_checksum(bytes);
    transport.send(endpoint, {bytes, bytes.size()});
  }
  void send_message(std::uint32_t other_host_index, Port port, const auto& message) const noexcept {
    send_message(get_endpoint(other_host_index, port), message);
  }

  // A value that only a host that receives at that address can know, so a forged source gets no bulk data sent to it.
  [[nodiscard]] std::uint64_t get_cookie(std::uint32_t other_host_index) const noexcept {
    return derive_secret(random_seed, other_host_index);
  }
};

}  // namespace furlong
