#pragma once

#include <optional>

#include "protocol/receiver/server_directory.hpp"
#include "protocol/receiver/snapshot_assembler.hpp"

namespace furlong {

// Decides when a receiver asks which server for what it lacks: at once for a new hole, again after a timeout without
// progress, and elsewhere when a server stays silent or keeps answering "pending".
class Requester {
 public:
  Requester(const HostContext& context, ServerDirectory& servers) noexcept : context_(context), servers_(servers) {}

  // Forgets the outstanding requests, so the next poll asks for everything.
  void reset() noexcept;
  // Makes the next poll repeat the outstanding requests, without counting a timeout.
  void repeat_now() noexcept { is_repeat_due_ = true; }
  void on_unverified(std::uint64_t cookie) noexcept { is_repeat_due_ = is_repeat_due_ || cookie != sent_cookie_; }
  // `entry_count` is not 0 if the server is silent until it has copied that many entries into a snapshot.
  void on_pending(std::uint64_t entry_count) noexcept;
  // Requested data arrived, from item `first_item` on.
  void on_progress(std::uint64_t first_item, std::int64_t now_ns) noexcept;

  // Requests the holes that `held` leaves in `expected`, whose end must not decrease between resets.
  void poll_repairs(const Epoch& epoch, const RangeSet& held, const Range& expected, std::int64_t now_ns) noexcept;
  void poll_snapshot(const Epoch& epoch, SnapshotAssembler& assembler, std::uint64_t minimum_sequence,
                     std::int64_t now_ns) noexcept;

 private:
  enum class Action : std::uint8_t { kWait, kSend, kSendElsewhere };

  [[nodiscard]] Action check_timer(std::int64_t max_pending_timeouts, std::int64_t now_ns) noexcept;
  void start_timer(std::int64_t now_ns) noexcept;
  void send_holes(RequestMessage request, const RangeSet& present, const Range& range) noexcept;

  HostContext context_;
  ServerDirectory& servers_;
  std::uint32_t server_index_ = 0;
  std::optional<std::int64_t> deadline_ns_;  // Empty while nothing is outstanding.
  std::int64_t last_progress_ns_ = kNoTimeNs;
  std::int64_t next_request_ns_ = kNoTimeNs;
  std::uint64_t sent_cookie_ = 0;
  std::uint32_t attempt_ = 0;
  std::uint32_t silent_count_ = 0;    // Timeouts since this server last answered.
  std::uint32_t failover_count_ = 0;  // Since the last progress.
  bool is_pending_ = false;
  bool is_repeat_due_ = false;
  std::uint64_t requested_end_ = 0;         // Every hole below it was requested.
  std::uint64_t timed_end_ = kMaxSequence;  // The timer waits for the items below it.
};

}  // namespace furlong
