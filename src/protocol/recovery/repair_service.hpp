#pragma once

#include "protocol/recovery/recovery_output.hpp"
#include "protocol/recovery/repair_history.hpp"

namespace furlong {

// Serves ranges of updates from the host's ring.
class RepairService {
 public:
  RepairService(const ClusterConfig& config, std::uint64_t ring_slots, RecoveryOutput& output)
      : window_size_(config.get_reorder_window_size()),
        credit_size_(2 * config.get_max_datagram_size()),
        output_(output),
        scheduler_(output.make_scheduler()),
        history_(ring_slots),
        pending_interval_ns_(config.request_timeout_ns / 8),
        next_pending_times_ns_(config.hosts.size(), kNoTimeNs),
        is_unicast_(config.transport == TransportKind::kUnicast) {}

  void set_host_count(std::size_t host_count) {
    scheduler_.set_host_count(host_count);
    next_pending_times_ns_.resize(host_count, kNoTimeNs);
  }
  void clear() noexcept {
    scheduler_.clear();
    requested_end_ = 0;
  }
  [[nodiscard]] RepairHistory& get_history() noexcept { return history_; }
  // No request since clear() had a sequence at or above it.
  [[nodiscard]] std::uint64_t get_requested_end() const noexcept { return requested_end_; }
  void on_request(const SegmentView& view, const StreamState& head, std::uint32_t host_index,
                  const RequestMessage& request, std::int64_t now_ns) noexcept;
  // Another server sent `range` to the repair group.
  void on_multicast(const Range& range, std::int64_t now_ns) noexcept {
    scheduler_.complete({SendScheduler::kRepairGroup, range}, now_ns);
  }
  // Returns whether any request remains.
  bool expire_requests(std::int64_t now_ns) noexcept { return scheduler_.expire_requests(now_ns); }
  // Sends at most one batch. Returns whether it did.
  bool send_repair(const SegmentView& view, const StreamState& head, std::int64_t now_ns) noexcept;

 private:
  [[nodiscard]] const RepairHistory::Entry* find_copy(const StreamState& head, std::uint64_t sequence) const noexcept {
    const RepairHistory::Entry* const entry = history_.find_entry(sequence);
    return entry != nullptr && entry->ring_position >= head.install_ring_position ? entry : nullptr;
  }

  std::uint64_t window_size_;
  std::uint64_t credit_size_;  // A repair does not wait for the budget that the last chunk took.
  RecoveryOutput& output_;
  SendScheduler scheduler_;
  RepairHistory history_;
  // A host needs one "pending" in each request_timeout, however often it asks.
  std::int64_t pending_interval_ns_;
  std::vector<std::int64_t> next_pending_times_ns_;  // By host index.
  std::uint64_t requested_end_ = 0;
  bool is_unicast_;
};

}  // namespace furlong
