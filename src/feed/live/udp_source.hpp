#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <memory>
#include <vector>

#include "feed/feed_config.hpp"
#include "feed/feed_source.hpp"
#include "feed/live/clock_probe.hpp"
#include "feed/live/line_arbiter.hpp"
#include "feed/live/line_racer.hpp"
#include "feed/live/live_format.hpp"
#include "feed/live/repair_client.hpp"
#include "feed/live/repair_socket.hpp"
#include "metrics/counters.hpp"
#include "protocol/cluster_config.hpp"
#include "transport/udp/udp_socket.hpp"

namespace furlong {

// For line A and, if there is one, line B.
[[nodiscard]] std::vector<SocketOptions> make_line_options(const FeedConfig& feed, const HostConfig& host);

// Receives the live feed on one or two lines, and repairs on a further socket for each. It opens if the interface of
// one is usable.
//
// A message's arrival time is the start of the last receive call that found the socket drained, the earlier of the two
// lines'. Unlike a kernel timestamp it is on get_time_ns(), so a step of the wall clock cannot make a price look fresh.
// A delay below the socket shows in the feed time.
class UdpSource final : public FeedSource {
 public:
  // `counters` may be null. Throws std::runtime_error.
  UdpSource(const FeedConfig& config, const ClusterConfig& cluster, const HostConfig& host, Counters* counters,
            std::size_t hold_capacity = LineArbiter::kDefaultCapacity);

  [[nodiscard]] const FeedBatch* poll(std::int64_t now_ns) noexcept override;
  [[nodiscard]] bool has_backlog() const noexcept override;
  void maintain_input() override;
  [[nodiscard]] std::optional<SourceClockSample> take_clock_sample() noexcept override {
    return prober_ ? prober_->take_sample() : std::nullopt;
  }
  void confirm_message() noexcept override { arbiter_.confirm_message(); }
  void forget_positions() noexcept override { arbiter_.forget_positions(); }
  [[nodiscard]] std::shared_ptr<LineRacer> start_line_racer(const ClusterConfig& cluster,
                                                            RacingWriter& writer) override;

  [[nodiscard]] std::size_t get_line_count() const noexcept { return lines_.size(); }
  [[nodiscard]] std::optional<NetworkInterface> get_interface(std::size_t line_index) const {
    return lines_.at(line_index).socket->get_binding().get_interface();
  }
  [[nodiscard]] Endpoint get_local_endpoint(std::size_t line_index) const {
    return lines_.at(line_index).socket->get_local_endpoint();
  }
  [[nodiscard]] std::uint64_t get_drop_count(FeedDropReason reason) const noexcept {
    return drop_counts_[static_cast<std::size_t>(reason)];
  }

 private:
  // What a receive call returned, and the arbiter has not consumed.
  struct PendingDatagrams {
    std::span<const ReceivedBatch> batches;
    std::size_t offset = 0;  // In the first batch.

    [[nodiscard]] bool is_empty() const noexcept { return batches.empty(); }
    [[nodiscard]] std::span<const std::byte> get_datagram() const noexcept {
      const DatagramBatch& batch = batches.front().batch;
      return batch.bytes.subspan(offset, std::min(batch.datagram_size, batch.bytes.size() - offset));
    }
    void pop_datagram() noexcept {
      offset += batches.front().batch.datagram_size;
      if (offset < batches.front().batch.bytes.size()) return;
      offset = 0;
      batches = batches.subspan(1);
    }
  };

  struct Line {
    Counter datagram_counter{};
    std::int64_t arrival_bound_ns = 0;  // No later than the arrival of any datagram that the arbiter has not consumed.
    std::shared_ptr<UdpSocket> socket;
    DatagramQueue* racer_queue = nullptr;  // What a LineRacer has taken from the socket.
    std::unique_ptr<RepairSocket> repair_socket;
    PendingDatagrams datagrams;
    std::int64_t next_arrival_bound_ns = 0;  // Applies once `datagrams` is consumed.
    bool is_blocked = false;                 // The arbiter returned kRetry in its last turn.
    bool is_drained = true;                  // As of the last receive call.
    bool has_new_data = false;               // In its last turn.
    bool has_corruption = false;             // A checksum or a tag has been wrong.
    PathCounters* path = nullptr;
  };

  void read_line(Line& line, std::int64_t now_ns) noexcept;
  void offer_datagrams(Line& line, std::int64_t now_ns) noexcept;
  [[nodiscard]] bool is_sender(const Endpoint& source) const noexcept {
    return std::ranges::find(sender_addresses_, source.address) != sender_addresses_.end();
  }
  // Reads the answers, and sends the next request if there is none.
  void poll_repairs(std::int64_t now_ns) noexcept;
  void offer_repair(std::int64_t now_ns) noexcept;
  [[nodiscard]] std::int64_t get_arrival_bound_ns() const noexcept {
    return std::min(lines_.front().arrival_bound_ns, lines_.back().arrival_bound_ns);
  }
  void increment_counter(Counter counter) const noexcept {
    if (counters_ != nullptr) (*counters_)[counter].add();
  }
  void count_drop(FeedDropReason reason, const Endpoint& source) noexcept;
  [[nodiscard]] std::int64_t get_scanned_time_ns(std::int64_t now_ns) const noexcept;

  FeedDecoder decoder_;
  std::vector<std::uint32_t> sender_addresses_;
  Counters* counters_;
  std::int64_t max_deferral_ns_;
  std::optional<SenderClockProber> prober_;  // With FeedClock::kProbed.
  LineArbiter arbiter_;
  FeedRepairClient repair_client_;
  PendingDatagrams repairs_;
  std::size_t repair_line_index_ = 0;     // Of repairs_.
  std::int64_t next_repair_poll_ns_ = 0;  // 0: the repair sockets may have more.
  std::vector<Line> lines_;
  std::shared_ptr<LineRacer> racer_;
  std::size_t line_index_ = 0;  // Whose turn it is.
  std::array<std::uint64_t, static_cast<std::size_t>(FeedDropReason::kSender) + 1> drop_counts_{};
};

}  // namespace furlong
