#pragma once

#include <cstdint>
#include <memory>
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
  // Like the transport, it is shared by the context's copies, which one thread uses at a time.
  std::shared_ptr<EnvelopeWriter> envelope_writer =
      std::make_shared<EnvelopeWriter>(EnvelopeOptions{config.get_wire_name(), config.keys});

  [[nodiscard]] const HostConfig& get_host() const noexcept { return config.hosts[host_index]; }
  [[nodiscard]] Endpoint get_endpoint(std::uint32_t other_host_index, Port port) const noexcept {
    return config.get_endpoint(config.hosts[other_host_index].address, port);
  }

  // Sends a control message that any host may accept. Each one is repeated by a timer, so a full buffer is treated as
  // loss.
  template <typename Struct>
  void send_message(const Endpoint& endpoint, Struct message) const noexcept {
    message.route.source_address = get_host().address;
    constexpr std::size_t kMinSize = std::is_same_v<Struct, StatusMessage> ? 0 : kMinRequestSize;
    std::array<std::byte, std::max(kFixedSize<Struct>, kMinSize)> bytes{};
    write_unaligned(bytes, 0, encode_fixed_part(message));
    envelope_writer->seal_datagram(bytes, kFixedSize<Struct>);
    transport.send(endpoint, {bytes, bytes.size()});
  }
  // Only that host accepts it.
  void send_message(std::uint32_t other_host_index, Port port, auto message) const noexcept {
    if (config.hosts[other_host_index].is_removed) return;
    message.route.destination_address = config.hosts[other_host_index].address;
    send_message(get_endpoint(other_host_index, port), message);
  }

  // A value that only a host that receives at that address can know, so a forged source gets no bulk data sent to it.
  [[nodiscard]] std::uint64_t get_cookie(std::uint32_t other_host_index) const noexcept {
    return derive_secret(random_seed, config.hosts[other_host_index].address);
  }
};

}  // namespace furlong
