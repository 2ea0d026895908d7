#pragma once

#include <array>
#include <cstdint>
#include <memory>
#include <vector>

#include "feed/feed_config.hpp"
#include "feed/feed_source.hpp"
#include "feed/live/line_arbiter.hpp"
#include "metrics/counters.hpp"
#include "protocol/cluster_config.hpp"
#include "transport/udp/udp_socket.hpp"

namespace furlong {

// Receives the live feed on one or two lines.
//
// A message's arrival time is the start of the last receive call that found the socket drained, the earlier of the two
// lines'. Unlike a kernel timestamp it is on get_time_ns(), so a step of the wall clock cannot make a price look fresh.
// Where a socket can read empty while the host holds a datagram, it is the arrival time of the previous data instead.
class UdpSource final : public FeedSource {
 public:
  // `counters` may be null. Throws std::runtime_error.
  UdpSource(const FeedConfig& config, const ClusterConfig& cluster, const HostConfig& host, Counters* counters);

  [[nodiscard]] const FeedBatch* poll(std::int64_t now_ns) noexcept override;
  [[nodiscard]] bool has_backlog() const noexcept override;
  [[nodiscard]] bool check_input() override;

  [[nodiscard]] std::size_t get_line_count() const noexcept { return lines_.size(); }
  [[nodiscard]] const NetworkInterface& get_interface(std::size_t line_index) const {
    return lines_.at(line_index).interface;
  }
  [[nodiscard]] Endpoint get_local_endpoint(std::size_t line_index) const {
    return lines_.at(line_index).socket->get_local_endpoint();
  }
  [[nodiscard]] std::uint64_t get_drop_count(FeedDropReason reason) const noexcept {
    return drop_counts_[static_cast<std::size_t>(reason)];
  }

 private:
  struct Line {
    Counter datagram_counter{};
    std::int64_t arrival_bound_ns = 0;  // No later than the arrival of any datagram that the arbiter has not consumed.
    std::unique_ptr<UdpSocket> socket;
    std::span<const ReceivedBatch> batches;  // Not empty between polls only while the arbiter has no space.
    std::size_t batch_offset = 0;
    std::int64_t next_arrival_bound_ns = 0;  // Applies once `batches` is consumed.
    bool is_drained = true;                  // As of the last receive call.
    bool is_coalescing = false;
    NetworkInterface interface;
  };

  void open_line(const Endpoint& endpoint, std::uint32_t interface_address, int buffer_bytes);
  [[nodiscard]] std::int64_t update_arrival_bound_ns() noexcept;
  void read_line(Line& line, std::int64_t now_ns) noexcept;
  // Returns false if the arbiter has no space.
  [[nodiscard]] bool offer_datagram(const Line& line, std::span<const std::byte> bytes, const Endpoint& source,
                                    std::int64_t now_ns) noexcept;
  void increment_counter(Counter counter) const noexcept {
    if (counters_ != nullptr) (*counters_)[counter].add();
  }
  void count_drop(FeedDropReason reason, const Endpoint& source) noexcept;
  [[nodiscard]] std::int64_t get_scanned_time_ns(std::int64_t now_ns) const noexcept;

  std::uint64_t stream_id_;
  std::vector<std::uint32_t> sender_addresses_;
  Counters* counters_;
  LineArbiter arbiter_;
  std::vector<Line> lines_;
  std::size_t next_line_index_ = 0;
  bool can_read_empty_with_data_ = !get_offloads().has_queue_size;  // A socket accelerator can.
  std::int64_t data_bound_ns_ = get_time_ns();  // The bound of the newest datagram, and the different one before it.
  std::int64_t previous_data_bound_ns_ = data_bound_ns_;
  std::array<std::uint64_t, static_cast<std::size_t>(FeedDropReason::kSender) + 1> drop_counts_{};
};

}  // namespace furlong
