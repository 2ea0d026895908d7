#pragma once

#include <optional>
#include <vector>

#include "protocol/batch_encoder.hpp"
#include "protocol/recovery/byte_budget.hpp"
#include "protocol/recovery/send_scheduler.hpp"
#include "protocol/status_message.hpp"
#include "segment/segment_view.hpp"

namespace furlong {

// A recovery server's view of its host's segment.
struct ServedSegment {
  std::optional<SegmentView> view;
  std::optional<StreamState> head;  // Empty if the segment has no table.
  HighestKnown highest;
};

[[nodiscard]] inline std::span<const std::byte> get_last_datagram(const DatagramBatch& batch) noexcept {
  return batch.bytes.subspan((batch.bytes.size() - 1) / batch.datagram_size * batch.datagram_size);
}

// Sends a recovery server's answers, and keeps its repairs and snapshots within the byte budgets.
class RecoveryOutput {
 public:
  RecoveryOutput(const HostContext& context, const ServedSegment& segment);

  // Follows a change of the hosts.
  void update_hosts();
  void send_status(std::uint32_t host_index, const Refusal& refusal) noexcept;
  // Queues the parts of `request` that are within `limits`. Only a recent loss is presumed to be shared.
  void schedule_request(SendScheduler& scheduler, std::uint32_t host_index, const RequestMessage& request,
                        const Range& limits, std::size_t item_size, std::int64_t now_ns,
                        bool is_recent = true) noexcept;
  // The next job that the budgets allow, if credit_size of the bytes sent do not count.
  [[nodiscard]] std::optional<SendScheduler::Job> find_job(SendScheduler& scheduler, std::uint64_t available_end,
                                                           std::uint64_t max_size, std::uint64_t credit_size,
                                                           std::int64_t now_ns) noexcept;
  // Sends `batch`, which has the leading items of `job`. Returns whether the transport took any.
  bool send_job(SendScheduler& scheduler, SendScheduler::Job job, const DatagramBatch& batch, Counter counter,
                std::int64_t now_ns) noexcept;

  [[nodiscard]] BatchEncoder& get_encoder() noexcept { return encoder_; }
  [[nodiscard]] SendScheduler make_scheduler() const {
    return {context_.config.hosts.size(), context_.config.transport == TransportKind::kMulticast};
  }

 private:
  void charge_host(std::uint32_t host_index, std::uint64_t size, std::int64_t now_ns) noexcept;

  HostContext context_;
  const ServedSegment& segment_;
  BatchEncoder encoder_;
  ByteBudget total_budget_;
  ByteBudget group_budget_;  // That of one host, since every host receives the repair group.
  std::vector<ByteBudget> host_budgets_;
  std::vector<std::int64_t> request_times_ns_;  // Of each host's last request.
};

}  // namespace furlong
