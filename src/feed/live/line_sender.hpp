#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "feed/feed_config.hpp"
#include "feed/live/clock_probe.hpp"
#include "feed/live/live_format.hpp"
#include "feed/live/repair_server.hpp"
#include "furlong/feed_message.hpp"
#include "protocol/cluster_config.hpp"
#include "transport/udp/udp_socket.hpp"

namespace furlong {

struct LineSenderOptions {
  std::string stream;
  std::uint32_t source_address = 0;    // It also selects the interface.
  std::vector<Endpoint> destinations;  // Each gets every datagram.
  std::uint32_t mtu = 1500;
  int multicast_ttl = 1;
  int send_buffer_bytes = 0;
  std::vector<std::pair<Endpoint, std::uint32_t>> line_addresses;  // Each replaces source_address for one destination.
  std::shared_ptr<KeyStore> keys;                                  // Null: datagrams have no tag.
  // For repairs: 1.3 s of 10M updates/s. It is at least the MTU, or 0 for a sender that offers none.
  std::size_t retained_bytes = 128U << 20U;
  bool needs_clock_probes = false;  // Its feed times are not of the wall clock.
  // For ThreadedLineSender. False if ages count from the arrival, since any heartbeat then makes the last state fresh.
  bool may_repeat_position = false;
};

// Both lines of `feed`, each from the sender address of its interface, or else from the first one. Throws
// std::runtime_error for a unicast line whose destination it cannot know.
[[nodiscard]] LineSenderOptions make_sender_options(const FeedConfig& feed, const ClusterConfig& cluster);

// Sends batches as live feed datagrams, with the session start, sequence and feed time that they have. Each destination
// has its own socket, and nothing waits: what meets a full send buffer is lost for that destination alone.
class LineSender {
 public:
  // Throws std::invalid_argument or std::runtime_error.
  explicit LineSender(const LineSenderOptions& options);

  // Replaces the sockets, so that a child of fork gets its own requests. If it throws as the constructor does, they
  // stay.
  void open_sockets();

  // A message of any size; without updates, a heartbeat. Its arrival time is not sent.
  // It first reloads the keys if they are a second old.
  void send(const FeedBatch& message) noexcept;
  // Replies to the waiting clock probes, and continues the repairs. It is cheap enough to follow every send, and to be
  // called in a spin loop. get_source_time_ns is called after each probe has been received; if empty, they get no
  // reply.
  void answer_requests(std::int64_t session_start_ns, const std::function<std::int64_t()>& get_source_time_ns) noexcept;
  // Whether answer_requests has more to send, and when it last had.
  [[nodiscard]] bool has_repairs() const noexcept { return repair_server_ && repair_server_->has_requests(); }
  [[nodiscard]] std::int64_t get_repair_time_ns() const noexcept { return repair_time_ns_; }
  // Of the sockets on which requests arrive.
  [[nodiscard]] std::vector<int> get_descriptors() const;

  // Messages of this many updates typically take one system call, and larger ones raise the rate little.
  [[nodiscard]] static constexpr std::size_t get_batch_size() noexcept { return 2048; }
  [[nodiscard]] const SocketStatistics& get_statistics() const noexcept { return sockets_.front()->get_statistics(); }

 private:
  void answer_probe(std::span<const std::byte> bytes, const Endpoint& source, UdpSocket& socket,
                    std::int64_t session_start_ns, const std::function<std::int64_t()>& get_source_time_ns) noexcept;
  void follow_interfaces() noexcept;
  void reload_keys() noexcept;

  std::shared_ptr<KeyStore> keys_;
  std::int64_t next_reload_ns_ = 0;
  bool has_reload_failed_ = false;
  FeedEncoder encoder_;
  ClockCodec clock_codec_;
  LineSenderOptions options_;
  std::vector<std::unique_ptr<UdpSocket>> sockets_;  // In the order of the destinations.
  std::optional<FeedRepairServer> repair_server_;
  std::int64_t next_receive_ns_ = 0;
  std::int64_t repair_time_ns_ = 0;
  std::uint64_t error_count_ = 0;
  std::int64_t next_follow_ns_ = 0;
};

}  // namespace furlong
