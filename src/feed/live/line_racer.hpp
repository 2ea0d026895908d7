#pragma once

#include <atomic>
#include <deque>
#include <memory>
#include <vector>

#include "feed/live/live_format.hpp"
#include "protocol/racing/racing_writer.hpp"
#include "transport/datagram_queue.hpp"
#include "transport/udp/udp_socket.hpp"

namespace furlong {

// The helper of an active publisher. While the UdpSource's thread is stalled, it receives from the same sockets, and
// publishes the datagrams that directly continue the stream. It passes every one on to the UdpSource.
//
// A datagram that either thread holds when it stalls reaches the other by the second line. Reading the lines all the
// time would keep the sending threads, which run this, from their sends (journal/racing-writers.md).
class LineRacer {
 public:
  // `writer` must outlive every call of poll.
  LineRacer(ClusterConfig config, std::vector<std::uint32_t> sender_addresses,
            const std::vector<std::shared_ptr<UdpSocket>>& sockets, RacingWriter& writer);

  // For the UdpSource. No datagram that it has yet to receive arrived before arrival_bound_ns.
  void report_poll(std::int64_t now_ns, std::int64_t arrival_bound_ns) noexcept {
    if (now_ns >= next_report_ns_) store_report(now_ns, arrival_bound_ns);
  }
  [[nodiscard]] DatagramQueue& get_queue(std::size_t line_index) noexcept { return lines_[line_index].queue; }

  // For any other thread. At most one receive call for each line, and none while another thread is in this function.
  // Returns whether they had datagrams.
  bool poll(std::int64_t now_ns) noexcept {
    return now_ns - reported_ns_.load(std::memory_order_relaxed) > kStallNs && poll_lines();
  }

 private:
  // Longer than most timer ticks, which stop all threads together, and than the owner's work on a datagram. It decides
  // only who reads the sockets.
  static constexpr std::int64_t kStallNs = 40 * kMicrosecondNs;
  static constexpr std::int64_t kReportIntervalNs = kStallNs / 8;  // Each costs the other threads a cache miss.
  static constexpr std::uint64_t kMaxBacklogSize = 8192;  // In bytes: the owner's work for about half of kStallNs.

  struct Line {
    std::shared_ptr<UdpSocket> socket;
    std::shared_ptr<UdpSocket::ReceiveBuffers> buffers;
    std::int64_t drained_ns = kNoTimeNs;
    DatagramQueue queue;
  };

  void store_report(std::int64_t now_ns, std::int64_t arrival_bound_ns) noexcept;
  bool poll_lines() noexcept;
  bool receive_datagrams(Line& line) noexcept;
  // False if the ring still lacks a part of a valid datagram.
  bool publish_datagram(std::span<const std::byte> bytes, const Endpoint& source, std::int64_t arrival_ns) noexcept;

  ClusterConfig config_;
  std::vector<std::uint32_t> sender_addresses_;
  RacingWriter& writer_;
  std::deque<Line> lines_;

  alignas(128) std::int64_t next_report_ns_ = kNoTimeNs;  // The UdpSource's.
  alignas(128) std::atomic<std::int64_t> reported_ns_ = kMaxTimeNs;
  std::atomic<std::int64_t> arrival_bound_ns_ = kNoTimeNs;

  alignas(128) std::atomic<bool> is_locked_ = false;  // It guards the producer's part of lines_, and what follows.
  FeedDecoder decoder_;
  // The ring has had the feed up to here since that report, so the other line's copies need no decoding.
  FeedPosition published_end_;
  std::int64_t published_report_ns_ = kNoTimeNs;
};

}  // namespace furlong
