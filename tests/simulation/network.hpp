#pragma once

#include <functional>
#include <memory>
#include <queue>
#include <vector>

#include "protocol/cluster_config.hpp"
#include "simulation/random.hpp"

namespace furlong::simulation {

struct Packet {
  std::int64_t delivery_ns = 0;
  std::uint64_t serial = 0;
  std::uint32_t host_index = 0;
  Port port{};
  Endpoint source;
  std::shared_ptr<const std::vector<std::byte>> bytes;
  std::size_t datagram_size = 0;
  bool is_multicast = false;
  std::uint32_t live_path_index = 0;

  [[nodiscard]] DatagramBatch get_batch() const { return {*bytes, datagram_size}; }
  friend bool operator>(const Packet& left, const Packet& right) {
    return std::tie(left.delivery_ns, left.serial) > std::tie(right.delivery_ns, right.serial);
  }
};

// One fault's effect on the packets from some hosts to some hosts.
struct Impairment {
  static constexpr std::uint32_t kAll = 0xFFFF'FFFF;

  std::int64_t end_ns = 0;
  std::uint32_t source_mask = kAll;
  std::uint32_t destination_mask = kAll;
  std::uint32_t port_mask = kAll;
  std::int64_t loss_percent = 0;
  std::int64_t duplicate_percent = 0;
  std::int64_t corrupt_percent = 0;
  std::int64_t full_buffer_percent = 0;
  std::int64_t delay_ns = 0;
  std::int64_t jitter_ns = 0;           // Reorders.
  std::uint32_t live_path_mask = kAll;  // Everything but the mirror group takes path 0.
  std::size_t min_size = 0;             // It spares a send of smaller datagrams.
};

class Network {
 public:
  Network(const ClusterConfig& config, Random& random) : config_(config), random_(random) {}

  // An upper bound of what the current impairments add to one packet's latency.
  [[nodiscard]] std::int64_t get_max_delay_ns() const {
    std::int64_t delay_ns = 0;
    for (const Impairment& impairment : impairments_) delay_ns += impairment.delay_ns + impairment.jitter_ns;
    return delay_ns;
  }
  void impair(const Impairment& impairment) { impairments_.push_back(impairment); }
  std::size_t send(std::uint32_t source_index, Port source_port, const Endpoint& destination, DatagramBatch batch);
  // Moves the true time to now_ns and hands over the packets that are due.
  void advance(std::int64_t now_ns, const std::function<void(Packet)>& deliver);

  std::function<void(const Packet&)> on_delivery;  // Optional.

 private:
  void transmit(std::uint32_t source_index, Packet packet);

  const ClusterConfig& config_;
  Random& random_;
  std::int64_t now_ns_ = 0;
  std::uint64_t next_serial_ = 0;
  std::vector<Impairment> impairments_;
  std::priority_queue<Packet, std::vector<Packet>, std::greater<>> packets_;
};

}  // namespace furlong::simulation
