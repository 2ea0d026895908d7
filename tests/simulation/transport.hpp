#pragma once

#include <algorithm>
#include <array>
#include <deque>
#include <functional>
#include <vector>

#include "core/time_source.hpp"
#include "simulation/network.hpp"

namespace furlong::simulation {

// The sockets of one thread.
class SimulatedTransport final : public Transport {
 public:
  SimulatedTransport(Network& network, const TimeSource& clock, std::uint32_t host_index, Port control_port)
      : network_(network), clock_(clock), host_index_(host_index), control_port_(control_port) {}

  void deliver(Channel channel, const Packet& packet) {
    if (channel == Channel::kLive) channel = get_live_channel(packet.live_path_index);
    if ((packet.is_multicast && !is_group_member_) || get_queue(channel).size() >= kQueueCapacity) return;
    get_queue(channel).push_back(packet);
    wait_end_ns_ = std::nullopt;
  }
  [[nodiscard]] bool has_datagrams(Channel channel) const {
    return !queues_[static_cast<std::size_t>(channel)].empty();
  }
  // Whether the thread is blocked in wait_for_datagram.
  [[nodiscard]] bool is_waiting() const { return wait_end_ns_ && clock_.read_time_ns() < *wait_end_ns_; }

  std::size_t send(const Endpoint& destination, const DatagramBatch& batch) noexcept override {
    return network_.send(host_index_, control_port_, destination, batch);
  }

  ReceiveResult receive(Channel channel) noexcept override {
    if (before_receive) before_receive();
    std::deque<Packet>& queue = get_queue(channel);
    received_packets_.clear();
    batches_.clear();
    for (; !queue.empty() && batches_.size() < kMaxBatchesPerReceive; queue.pop_front()) {
      const Packet& packet = received_packets_.emplace_back(std::move(queue.front()));
      batches_.push_back({packet.get_batch(), packet.source});
    }
    return {batches_, batches_.size() < kMaxBatchesPerReceive};
  }

  [[nodiscard]] bool has_spare_receive_buffer(Channel channel) const noexcept override {
    return queues_[static_cast<std::size_t>(channel)].size() < kQueueCapacity / 2;
  }

  void join_groups() noexcept override {
    for (std::deque<Packet>& queue : std::span(queues_).subspan(1)) queue.clear();
    is_group_member_ = true;
  }
  void leave_groups() noexcept override { is_group_member_ = false; }

  void wait_for_datagram(std::int64_t timeout_ns) noexcept override {
    if (std::ranges::all_of(queues_, [](const auto& queue) { return queue.empty(); })) {
      wait_end_ns_ = clock_.read_time_ns() + timeout_ns;
    }
  }

  std::function<void()> before_receive;

 private:
  static constexpr std::size_t kQueueCapacity = 400;
  static constexpr std::size_t kMaxBatchesPerReceive = 16;

  std::deque<Packet>& get_queue(Channel channel) { return queues_[static_cast<std::size_t>(channel)]; }

  Network& network_;
  const TimeSource& clock_;
  std::uint32_t host_index_;
  Port control_port_;
  bool is_group_member_ = true;
  std::optional<std::int64_t> wait_end_ns_;
  std::array<std::deque<Packet>, static_cast<std::size_t>(get_live_channel(2))> queues_;
  std::vector<Packet> received_packets_;  // They own the bytes of batches_.
  std::vector<ReceivedBatch> batches_;
};

}  // namespace furlong::simulation
