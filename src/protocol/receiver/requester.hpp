#pragma once

#include <vector>

#include "protocol/receiver/congestion_window.hpp"
#include "protocol/receiver/queue_avoidance.hpp"
#include "protocol/receiver/queue_delay_estimator.hpp"
#include "protocol/receiver/server_directory.hpp"
#include "protocol/receiver/server_timeout.hpp"
#include "protocol/receiver/snapshot_assembler.hpp"
#include "protocol/receiver/transfer.hpp"

namespace furlong {

// Decides when a receiver asks which server for the items that it lacks: sequences, or a snapshot's instrument ids.
//
// Each request has its own timer. One whose answer fits a single send is repeated after about two round trips, and then
// also goes to a second server. A larger, "bulk" request usually follows an outage that all hosts shared, so it waits
// for request_timeout and is not hedged (journal/fast-repair.md).
class Requester {
 public:
  Requester(const HostContext& context, ServerDirectory& servers, const QueueDelayEstimator& queue_delay);

  // Forgets the outstanding requests, so the next poll asks for everything.
  void reset() noexcept;
  // Also ends the pacing.
  void finish_transfer() noexcept {
    reset();
    window_.remove_limit();
    queue_avoidance_.disable();
  }
  // A hole could not be repaired, so a paced snapshot slows down before a queue overflows. If the link's queue was the
  // cause, it starts paced: it would otherwise lengthen that queue, and so cause the next snapshot.
  void on_repair_refused(bool is_queue_too_long, std::int64_t now_ns) noexcept;
  void on_unverified(std::uint32_t host_index, std::uint64_t cookie) noexcept;
  // `entry_count` is not 0 if the server is silent until it has copied that many entries into a snapshot.
  void on_pending(std::uint32_t host_index, std::uint64_t entry_count) noexcept;
  void on_queued(std::uint32_t host_index, std::int64_t now_ns) noexcept;
  // The server of host_index supplied `items`, of which some were missing.
  void on_progress(std::uint32_t host_index, const Range& items, std::int64_t now_ns) noexcept;
  void on_live_loss() noexcept {
    has_loss_ = true;
    ++live_loss_count_;
  }

  // Requests the holes that `held` leaves in `expected`, whose end must not decrease between resets.
  void poll_repairs(const Epoch& epoch, const RangeSet& held, const Range& expected, bool may_displace_live_data,
                    std::int64_t now_ns) noexcept;
  void poll_snapshot(const Epoch& epoch, SnapshotAssembler& assembler, std::uint64_t minimum_sequence,
                     std::int64_t now_ns) noexcept;

  // Whether recovery is slowed to what the link can carry.
  [[nodiscard]] bool is_paced() const noexcept { return window_.is_limited(); }
  // Whether it has left a server that answers but lacks the data, and has got none since.
  [[nodiscard]] bool has_left_pending_server() const noexcept {
    return !requests_.empty() && server_timeout_.was_failure_pending();
  }
  // Whether the server's byte budget slows it.
  [[nodiscard]] bool is_throttled() const noexcept { return is_throttled_; }

 private:
  struct OutstandingRequest {
    Range range;                // From its first hole to its last.
    std::uint64_t size = 0;     // In bytes, of the holes when it was last sent.
    std::int64_t start_ns = 0;  // Of its timer.
    std::uint32_t attempt = 0;
    std::uint64_t live_loss_count = 0;  // The Requester's, when it was last sent.
    std::uint64_t lost_size = 0;        // Of its earlier attempts that were mostly lost, together with live data.
    bool is_answered = false;           // In part, since it was last sent.
    bool is_repeat_due = false;

    [[nodiscard]] bool is_bulk() const noexcept { return size > kMaxBytesPerSend; }
  };

  // Returns whether it changed to another server.
  bool check_server(std::int64_t max_pending_timeouts, std::int64_t now_ns) noexcept;
  void poll_transfer(Transfer& transfer, std::int64_t now_ns) noexcept;
  [[nodiscard]] bool check_overrun(const Transfer& transfer, OutstandingRequest& request,
                                   std::int64_t now_ns) const noexcept;
  void repeat_requests(Transfer& transfer, std::int64_t now_ns) noexcept;
  void add_requests(Transfer& transfer, std::int64_t now_ns) noexcept;
  // Asks for the leading holes of request.range, up to max_size bytes, and shrinks the range to them. Returns whether
  // later holes remain in it.
  bool send_request(Transfer& transfer, OutstandingRequest& request, std::uint64_t max_size,
                    std::int64_t now_ns) noexcept;
  [[nodiscard]] std::int64_t get_timeout_ns(const OutstandingRequest& request) const noexcept;
  [[nodiscard]] std::int64_t get_round_trip_ns() const noexcept {
    return servers_.get_round_trip_ns(server_index_) + queue_delay_ns_;
  }
  [[nodiscard]] bool is_queued() const noexcept;

  HostContext context_;
  ServerDirectory& servers_;
  const QueueDelayEstimator& queue_delay_;
  ServerTimeout server_timeout_;
  CongestionWindow window_;
  QueueAvoidance queue_avoidance_;
  std::vector<OutstandingRequest> requests_;  // Ascending and disjoint. It never exceeds its initial capacity.
  std::uint64_t requested_end_ = 0;           // Every hole below it is in requests_.
  std::uint64_t item_size_ = 0;               // Of the last poll's transfer.
  std::int64_t queue_delay_ns_ = 0;           // At the last poll.
  std::int64_t next_request_ns_ = kNoTimeNs;
  std::optional<std::int64_t> queued_since_ns_;  // The first "queued" since the last progress.
  std::uint64_t live_loss_count_ = 0;
  std::uint64_t sent_cookie_ = 0;
  std::uint32_t server_index_ = 0;
  bool is_throttled_ = false;
  bool has_loss_ = false;  // Since the last poll.
};

}  // namespace furlong
