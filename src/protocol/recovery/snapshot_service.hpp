#pragma once

#include <array>

#include "protocol/recovery/recovery_output.hpp"
#include "protocol/state_table.hpp"

namespace furlong {

// Builds snapshots of the host's table, one for all hosts that wait, and serves their chunks. It rebuilds a
// snapshot whose transfer lasts over half a reorder window, so that no host has to hold more updates.
class SnapshotService {
 public:
  SnapshotService(const HostContext& context, RecoveryOutput& output);

  void clear() noexcept;
  void on_request(const SegmentView& view, const StreamState& head, std::uint32_t host_index,
                  const RequestMessage& request, std::int64_t now_ns) noexcept;
  // Returns whether any request remains.
  bool expire_requests(std::int64_t now_ns) noexcept;
  // Sends at most one batch of each snapshot. Returns whether it did.
  bool send_chunks(const SegmentView& view, std::int64_t now_ns) noexcept;

 private:
  struct SharedSnapshot {
    StateTable table;
    SendScheduler scheduler;
    std::optional<std::int64_t> build_time_ns;  // Empty if the table is not valid.
    std::span<const InstrumentState> entries;   // In `table`.
    std::uint64_t checksum = 0;
    std::int64_t last_request_ns = kNoTimeNs;
    std::uint64_t minimum_sequence = 0;  // The highest of its requests.
    // Which entries a host needs: by host index, and the lowest of all, for multicast.
    std::array<std::uint64_t, ClusterConfig::kMaxHostCount> base_sequences{};
    std::uint64_t shared_base_sequence = kMaxSequence;

    [[nodiscard]] std::uint64_t get_sequence() const noexcept { return table.get_position().next_sequence; }
  };

  [[nodiscard]] SharedSnapshot* provide_snapshot(const SegmentView& view, const StreamState& head,
                                                 std::uint32_t host_index, std::uint64_t minimum_sequence,
                                                 std::int64_t now_ns) noexcept;
  // The snapshot that serves the host's transfer, if it has one.
  [[nodiscard]] SharedSnapshot* find_transfer(std::uint32_t host_index, std::uint64_t snapshot_sequence) noexcept;
  void announce_build(std::uint32_t host_index, const StreamState& head) noexcept;
  // Keeps the snapshot's requests, unless it fails.
  bool build_snapshot(SharedSnapshot& snapshot, const SegmentView& view, Epoch epoch, std::int64_t now_ns) noexcept;
  bool renew_snapshot(SharedSnapshot& snapshot, const SegmentView& view, std::int64_t now_ns) noexcept;

  const ClusterConfig& config_;
  Counters& counters_;
  RecoveryOutput& output_;
  std::array<SharedSnapshot, 2> snapshots_;  // Two, so that a new one does not cut off a transfer.
};

}  // namespace furlong
