#pragma once

#include <optional>

#include "protocol/receiver/reorder_window.hpp"
#include "protocol/receiver/server_directory.hpp"

namespace furlong {

// A bit of StreamState::flags: the active publisher has lately heard no other host, and none has followed it since.
inline constexpr std::uint64_t kUnfollowedFlag = 16;
// Only in a status: its highest epoch has kUnfollowedFlag.
inline constexpr std::uint64_t kHighestUnfollowedFlag = 4096;

// Decides how a host's segment enters the epoch that its receiver follows, and takes it across a continuation.
//
// A host that is behind the continuation's first sequence repairs up to it. One that is ahead compares the updates that
// it has from the old epoch with the new one's, and enters the epoch at its own sequence if they are identical. So its
// table is always exactly the publisher's. Every other host takes a snapshot.
//
// Invariant: the segment's StateVersion never decreases, and an unsequenced session enters it only with an origin time
// after the segment's last change.
class EpochTransition {
 public:
  enum class Method : std::uint8_t { kUndecided, kRepair, kSnapshot };

  EpochTransition(const HostContext& context, SegmentWriter& writer, const ServerDirectory& servers) noexcept;

  void begin(const Epoch& epoch) noexcept;
  // `status` and clock_bound are of the followed epoch. Returns whether it decided the method.
  bool on_status(const StatusMessage& status, const ClockBound& clock_bound, std::int64_t now_ns) noexcept;
  // Asks for a status while the method is undecided.
  void poll(std::int64_t now_ns) noexcept;
  // Leaves the method undecided if the snapshot would be the segment's first of this epoch.
  void require_snapshot() noexcept;

  // True while only the age of the followed epoch's state keeps the method undecided.
  [[nodiscard]] bool is_awaiting_origin() const noexcept { return is_awaiting_origin_; }

  // For kRepair. Writes or compares the held updates from get_next_sequence() on. False if one differs from the ring's.
  [[nodiscard]] bool reconcile_updates(const ReorderWindow& window) noexcept;
  [[nodiscard]] std::uint64_t get_next_sequence() const noexcept { return next_sequence_; }
  [[nodiscard]] bool is_reconciled() const noexcept { return next_sequence_ == entry_sequence_; }
  // The segment's clock bound, converted to the followed epoch's clock.
  [[nodiscard]] ClockBound convert_clock_bound(std::int64_t now_ns) const noexcept;

  // For kSnapshot.
  [[nodiscard]] std::uint64_t get_minimum_snapshot_sequence() const noexcept { return minimum_snapshot_sequence_; }
  // False, and raises that minimum, for a snapshot that would take the segment back.
  [[nodiscard]] bool accept_snapshot(const StreamPosition& position) noexcept;
  // The segment's table, if it is a state of the followed epoch.
  [[nodiscard]] TableVersion get_table_version() const noexcept;

  [[nodiscard]] Method get_method() const noexcept { return method_; }
  [[nodiscard]] const EpochStart& get_epoch_start() const noexcept { return epoch_start_; }

 private:
  // The sequence below which the segment and the followed epoch agree. Empty if they have no common epoch.
  [[nodiscard]] std::optional<std::uint64_t> find_common_end() const noexcept;
  // To every publisher. That of the segment's epoch may not hear the followed one, which it can replace, and that of
  // the followed one may not know the segment's stated loss.
  void report_segment(std::uint64_t flags) const noexcept;
  void enter_skipped_epoch() noexcept;
  [[nodiscard]] bool plan_snapshot(const StatusMessage& status, const ClockBound& clock_bound,
                                   std::int64_t now_ns) noexcept;

  HostContext context_;
  SegmentWriter& writer_;
  const ServerDirectory& servers_;

  Epoch epoch_;
  EpochStart epoch_start_;
  Method method_ = Method::kUndecided;
  bool can_repair_ = false;
  bool is_awaiting_origin_ = false;
  std::uint64_t next_sequence_ = 0;
  std::uint64_t entry_sequence_ = 0;  // The first that the segment gets in the followed epoch.
  std::uint64_t minimum_snapshot_sequence_ = 0;
  std::int64_t first_status_ns_ = kMaxTimeNs;  // While the method is undecided, the segment has not changed since.
  std::int64_t next_query_ns_ = kNoTimeNs;
};

}  // namespace furlong
