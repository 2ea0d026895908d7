#pragma once

#include "protocol/receiver/snapshot_assembler.hpp"

namespace furlong {

// An unsequenced standby orders its feed only against the stream that its own host had. After a partition, the hosts of
// the other side have had more of that stream. They refuse that standby's snapshots until its feed has passed their
// table, or until a timeout, because source times can be wrong.
class SourceTimeGuard {
 public:
  explicit SourceTimeGuard(SegmentWriter& writer) noexcept : writer_(writer) {}

  // Call it as soon as the host follows another epoch than its segment's, and regularly until it has entered that.
  void poll(std::int64_t now_ns) noexcept;
  // For a complete snapshot at `position`. live_sequence is the epoch's highest known one.
  [[nodiscard]] bool accept_snapshot(const StreamPosition& position, const SnapshotAssembler& snapshot,
                                     std::uint64_t live_sequence, std::int64_t now_ns) noexcept;
  [[nodiscard]] bool may_request_snapshot(std::int64_t now_ns) const noexcept { return now_ns >= next_request_ns_; }
  [[nodiscard]] std::uint64_t get_minimum_sequence(const Epoch& epoch) const noexcept {
    return epoch == refused_epoch_ ? minimum_sequence_ : 0;
  }

 private:
  // True if a valid value differs from the table's and has a lower source time, and the highest one is lower too.
  [[nodiscard]] bool is_behind_table(const StreamPosition& position, const SnapshotAssembler& snapshot) const noexcept;

  SegmentWriter& writer_;
  Epoch table_epoch_;  // The segment's, for which deadline_ns_ was set.
  Epoch refused_epoch_;
  std::uint64_t minimum_sequence_ = 0;
  std::int64_t next_request_ns_ = kNoTimeNs;
  std::int64_t deadline_ns_ = kNoTimeNs;
};

}  // namespace furlong
