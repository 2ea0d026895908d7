#pragma once

#include <bitset>
#include <vector>

#include "protocol/receiver/congestion_window.hpp"
#include "protocol/receiver/queue_avoidance.hpp"
#include "protocol/receiver/queue_delay_estimator.hpp"
#include "protocol/receiver/requester.hpp"
#include "protocol/receiver/server_directory.hpp"
#include "protocol/receiver/server_timeout.hpp"

namespace furlong {

// Requests from one recovery server at a time, so that it can answer all hosts with one multicast.
//
// Each request has its own timer. One whose answer fits a single send is repeated after about two round trips, and then
// also goes to a second server. A larger, "bulk" request usually follows an outage that all hosts shared, so it waits
// for request_timeout and is not hedged (journal/fast-repair.md).
//
// Invariant: silence repeats a request whole only if it is small, and only a few times. Otherwise the repeat is a probe
// for its last missing item. A server sends in ascending order, so what is missing when that arrives is lost.
class MulticastRequester final : public Requester {
 public:
  MulticastRequester(const HostContext& context, ServerDirectory& servers, const QueueDelayEstimator& queue_delay);

  void reset() noexcept override;
  void finish_transfer() noexcept override {
    reset();
    window_.remove_limit();
    queue_avoidance_.disable();
    first_hole_ = 0;
  }
  void start_epoch() noexcept override {
    reset();
    first_hole_ = refused_sequence_ = unavailable_sequence_ = 0;
  }
  void on_items(std::uint32_t host_index, const Range& items, bool is_new, std::int64_t now_ns) noexcept override;
  void on_status(std::uint32_t host_index, const StatusMessage& status, std::int64_t now_ns) noexcept override;
  void on_live_loss() noexcept override {
    has_loss_ = true;
    ++live_loss_count_;
  }
  // A paced snapshot then slows down before a queue overflows. If the link's queue was the cause, it starts paced: it
  // would otherwise lengthen that queue, and so cause the next snapshot.
  void on_repair_refused(bool is_queue_too_long, std::int64_t now_ns) noexcept override;
  void poll(Transfer& transfer, std::int64_t now_ns) noexcept override;

  [[nodiscard]] bool is_unavailable(std::uint64_t sequence, std::int64_t /*now_ns*/) const noexcept override {
    return sequence == unavailable_sequence_;
  }
  [[nodiscard]] bool is_paced() const noexcept override { return window_.is_limited(); }

 private:
  struct OutstandingRequest {
    Range range;                // From its first hole to its last.
    std::uint64_t size = 0;     // In bytes, of the holes when it was last sent.
    std::int64_t start_ns = 0;  // Of its timer.
    std::uint32_t attempt = 0;
    std::uint64_t live_loss_count = 0;  // The Requester's, when it was last sent.
    std::uint64_t lost_size = 0;        // Of its earlier attempts that were mostly lost, together with live data.
    std::int64_t sent_ns = 0;
    std::uint64_t probe_end = 0;                     // Follows the probed item, if it was last sent as a probe.
    std::optional<std::uint32_t> probed_host_index;  // The server that has answered that probe.
    bool is_answered = false;                        // In part, since it was last sent.
    bool is_repeat_due = false;                      // An answer has shown that the rest will not arrive.
    bool is_overtaken = false;                       // By the answer to a later request, so its timeout is a loss.
    bool is_server_changed = false;                  // Since it was last sent.

    [[nodiscard]] bool is_bulk() const noexcept { return size > kMaxBytesPerSend; }
  };

  void on_queued(std::int64_t now_ns) noexcept;
  void on_refusal(std::uint32_t host_index, const StatusMessage& status, std::int64_t now_ns) noexcept;
  void check_server(std::int64_t max_pending_timeouts, std::int64_t now_ns) noexcept;
  void poll_transfer(Transfer& transfer, std::int64_t now_ns) noexcept;
  [[nodiscard]] bool check_overrun(const Transfer& transfer, OutstandingRequest& request,
                                   std::int64_t now_ns) const noexcept;
  void repeat_requests(Transfer& transfer, std::int64_t now_ns) noexcept;
  void add_requests(Transfer& transfer, std::int64_t now_ns) noexcept;
  // Asks for the leading holes of request.range, up to max_size bytes, and shrinks the range to them. Returns whether
  // later holes remain in it.
  bool send_request(Transfer& transfer, OutstandingRequest& request, std::uint64_t max_size,
                    std::int64_t now_ns) noexcept;
  void send_probe(Transfer& transfer, OutstandingRequest& request, std::int64_t now_ns) noexcept;
  // Sets the request's range and timer, and sends transfer.message, whose ranges are set.
  void restart_request(Transfer& transfer, OutstandingRequest& request, const Range& range,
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
  // Of a repair:
  Epoch epoch_;
  std::uint64_t first_hole_ = 0;  // At the last poll.
  std::uint64_t refused_sequence_ = 0;
  std::bitset<ClusterConfig::kMaxHostCount> refusing_hosts_;  // Those that lack refused_sequence_.
  std::uint64_t unavailable_sequence_ = 0;
  bool is_throttled_ = false;
  bool has_loss_ = false;  // Since the last poll.
};

}  // namespace furlong
