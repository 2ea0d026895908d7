#pragma once

#include "protocol/message_decoder.hpp"
#include "protocol/recovery/repair_service.hpp"
#include "protocol/recovery/snapshot_service.hpp"
#include "segment/segment_provider.hpp"

namespace furlong {

// Throws std::runtime_error if no snapshot of the segment could be built, for which hosts would wait forever.
void validate_segment(const SegmentView& view, const ClusterConfig& config);

// Serves repairs from its host's ring, snapshots from its table, and clock probes. It also tells the publishers how
// far the stream has advanced here, the highest epoch that any host follows, and at once that its host's publisher has
// exited. A peer server only answers requests.
//
// Its transport is the Port::kRecovery socket. Its input is that socket and, with multicast, the repair group, from
// which it learns what other servers have already sent. Drain both before each poll.
class RecoveryServer {
 public:
  RecoveryServer(const HostContext& context, SegmentProvider& provider);

  void on_datagrams(const DatagramBatch& batch, const Endpoint& source, std::int64_t now_ns) noexcept;
  // Sends at most one batch of each queue. Returns whether it did. Throws if the segment cannot be read.
  bool poll(std::int64_t now_ns);
  // After a poll that returned false: when to poll again, unless a datagram arrives first.
  [[nodiscard]] std::int64_t get_next_poll_ns() const noexcept { return next_poll_ns_; }
  // Of its segment and of any host that has contacted it.
  [[nodiscard]] const HighestKnown& get_highest() const noexcept { return segment_.highest; }
  // Whether its thread should poll without blocking. A wake-up takes longer than the rest of a repair.
  [[nodiscard]] bool should_spin() const noexcept { return should_spin_; }

 private:
  // A unicast request that this host cannot answer yet. Its host asks another server after end_ns.
  struct WaitingRequest {
    std::uint32_t host_index = 0;
    std::int64_t end_ns = 0;
    RequestMessage request;
  };

  [[nodiscard]] bool is_dedicated() const noexcept { return context_.get_host().is_recovery; }
  void update_hosts() noexcept;
  [[nodiscard]] bool has_publisher_exited() const noexcept;  // The one of its own host.
  void refresh_head() noexcept;
  void on_message(const Message& message, std::int64_t now_ns) noexcept;
  void on_request(const Message& message, std::int64_t now_ns) noexcept;
  // False if the segment has not reached the request. With multicast, a repair then waits in the scheduler instead.
  bool try_serve_request(std::uint32_t host_index, const RequestMessage& request, std::int64_t now_ns) noexcept;
  // Whether a snapshot should wait until this host has caught up.
  [[nodiscard]] bool check_catch_up(const StreamState& head, std::int64_t now_ns) noexcept;

  HostContext context_;
  SegmentProvider& provider_;
  MessageDecoder decoder_;
  ServedSegment segment_;
  Epoch served_epoch_;
  RecoveryOutput output_;
  RepairService repairs_;
  SnapshotService snapshots_;
  std::vector<WaitingRequest> waiting_requests_;   // It never exceeds its initial capacity.
  std::int64_t old_table_request_ns_ = kNoTimeNs;  // The last one.
  std::int64_t catch_up_end_ns_ = kNoTimeNs;
  bool should_spin_ = false;
  std::optional<std::uint64_t> host_list_version_;

  bool is_exit_announced_ = false;
  std::int64_t next_announcement_ns_ = kNoTimeNs;
  std::int64_t next_poll_ns_ = kNoTimeNs;
};

}  // namespace furlong
