#pragma once

#include <array>
#include <optional>
#include <vector>

#include "protocol/batch_encoder.hpp"
#include "protocol/host_context.hpp"
#include "protocol/message_decoder.hpp"
#include "protocol/recovery/byte_budget.hpp"
#include "protocol/recovery/send_scheduler.hpp"
#include "protocol/state_table.hpp"
#include "segment/segment_provider.hpp"

namespace furlong {

// Serves repairs from its host's ring, snapshots from its table, and clock probes. It also tells the publishers how
// far the stream has advanced here, and the highest epoch that any host follows.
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

 private:
  struct SharedSnapshot {
    StateTable table;
    SendScheduler scheduler;
    std::optional<std::int64_t> build_time_ns;  // Empty if the table is not valid.
    std::uint64_t checksum = 0;
    // Which entries a host needs: by host index, and the lowest of all, for multicast.
    std::array<std::uint64_t, ClusterConfig::kMaxHostCount> base_sequences{};
    std::uint64_t shared_base_sequence = kMaxSequence;

    [[nodiscard]] std::uint64_t get_sequence() const noexcept { return table.get_position().next_sequence; }
  };

  void refresh_head() noexcept;
  void on_message(const Message& message, std::int64_t now_ns) noexcept;
  void on_request(const Message& message, std::int64_t now_ns) noexcept;
  void on_repair_request(std::uint32_t host_index, const RequestMessage& request, std::int64_t now_ns) noexcept;
  void on_snapshot_request(std::uint32_t host_index, const RequestMessage& request, std::int64_t now_ns) noexcept;
  void schedule(SendScheduler& scheduler, std::uint32_t host_index, const RequestMessage& request, const Range& limits,
                std::size_t item_size, std::int64_t now_ns) noexcept;
  void reply(std::uint32_t host_index, StatusReason reason, std::uint64_t subject = 0) noexcept;

  [[nodiscard]] SharedSnapshot* find_snapshot(std::uint64_t next_sequence) noexcept;
  [[nodiscard]] SharedSnapshot* provide_snapshot(std::uint32_t host_index, std::uint64_t minimum_sequence,
                                                 std::int64_t now_ns) noexcept;

  [[nodiscard]] std::optional<SendScheduler::Job> find_job(SendScheduler& scheduler, std::uint64_t available_end,
                                                           std::uint64_t max_size, std::int64_t now_ns) noexcept;
  bool send_repair(std::int64_t now_ns) noexcept;
  bool send_chunks(SharedSnapshot& snapshot, std::int64_t now_ns) noexcept;
  bool send_job(SendScheduler& scheduler, SendScheduler::Job job, const DatagramBatch& batch, Counter counter,
                std::int64_t now_ns) noexcept;
  void charge_host(std::uint32_t host_index, std::uint64_t size, std::int64_t now_ns) noexcept;

  HostContext context_;
  SegmentProvider& provider_;
  MessageDecoder decoder_;
  BatchEncoder encoder_;
  std::optional<SegmentView> view_;
  std::optional<StreamState> head_;
  Epoch served_epoch_;
  Epoch highest_epoch_;

  SendScheduler repairs_;
  std::array<SharedSnapshot, 2> snapshots_;  // Two, so that a new one does not cut off a transfer.
  ByteBudget total_budget_;
  std::vector<ByteBudget> host_budgets_;

  std::int64_t next_announcement_ns_ = kNoTimeNs;
  std::int64_t next_poll_ns_ = kNoTimeNs;
};

}  // namespace furlong
