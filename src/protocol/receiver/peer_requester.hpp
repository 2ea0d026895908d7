#pragma once

#include <vector>

#include "protocol/receiver/congestion_window.hpp"
#include "protocol/receiver/queue_delay_estimator.hpp"
#include "protocol/receiver/server_directory.hpp"
#include "protocol/receiver/source_selector.hpp"
#include "protocol/receiver/transfer.hpp"

namespace furlong {

// Requests missing updates over unicast, in blocks of one send from many servers at once (journal/peer-repairs.md).
//
// A block first goes to a peer, which sends what it has and forgets the rest. If that fails, it goes upstream, where it
// waits for the data for a bounded time. The two alternate. A request is never repeated: it ends, and its holes are
// requested anew, so a stalled server costs one timeout.
//
// Invariant: the ranges of the outstanding requests are disjoint, and their missing bytes exceed neither the congestion
// window nor kMaxWindowSize by more than a block, except until a smaller window takes effect.
class PeerRequester {
 public:
  PeerRequester(const HostContext& context, const ServerDirectory& servers, const QueueDelayEstimator& queue_delay);

  // Forgets the outstanding requests and the pacing.
  void finish_transfer() noexcept;
  void start_epoch() noexcept {
    finish_transfer();
    sources_.forget_sequences();
  }
  // The server of host_index supplied `items`, of which some were missing.
  void on_progress(std::uint32_t host_index, const Range& items, std::int64_t now_ns) noexcept;
  void on_status(std::uint32_t host_index, const StatusMessage& status, std::int64_t now_ns) noexcept;
  void on_live_loss() noexcept { has_live_loss_ = true; }

  // Requests the holes that `held` leaves in `expected`. head_sequence is the stream's next one.
  void poll_repairs(const Epoch& epoch, const RangeSet& held, const Range& expected, std::uint64_t head_sequence,
                    bool may_displace_live_data, std::int64_t now_ns) noexcept;

  // Whether no server can repair `sequence` any more.
  [[nodiscard]] bool is_unavailable(std::uint64_t sequence, std::int64_t now_ns) const noexcept {
    return sources_.is_unavailable(get_need(sequence), now_ns);
  }
  // Whether no requested item has arrived for duration_ns.
  [[nodiscard]] bool is_stalled(std::int64_t duration_ns, std::int64_t now_ns) const noexcept {
    return now_ns - last_progress_ns_.value_or(now_ns) > duration_ns;
  }
  // Whether recovery is slowed to what the link can carry.
  [[nodiscard]] bool is_paced() const noexcept { return window_.is_limited(); }

 private:
  enum class State : std::uint8_t {
    kSent,
    kPending,   // The server waits for the data.
    kAnswered,  // In part.
    kEnded,
  };
  struct Request {
    Range range;             // From its first hole to its last.
    std::uint64_t size = 0;  // In bytes, of the holes when it was sent.
    std::uint32_t host_index = 0;
    bool is_upstream = false;
    std::uint64_t cookie = 0;
    std::int64_t sent_ns = 0;
    std::int64_t deadline_ns = 0;
    std::int64_t wait_end_ns = 0;  // When a server stops waiting for the data.
    State state = State::kSent;
  };

  [[nodiscard]] SourceSelector::Need get_need(std::uint64_t sequence) const noexcept {
    return {sequence, head_sequence_ - std::min(head_sequence_, sequence)};
  }
  [[nodiscard]] std::int64_t get_timeout_ns(std::uint64_t size, std::int64_t now_ns) const noexcept;
  [[nodiscard]] bool is_queued() const noexcept;
  void measure_round_trip(const Request& request, std::int64_t now_ns) noexcept;
  void on_pending(Request& request, std::uint64_t available_end, std::int64_t now_ns) noexcept;
  // Changes between a peer and an upstream server for the next request of `range`.
  void alternate_source(const Request& request, const Range& range) noexcept;
  // Returns whether one of them lost most of its data, or got no answer behind a queue.
  bool end_requests(const Transfer& transfer, std::int64_t now_ns) noexcept;
  void adjust_window(const Transfer& transfer, bool has_lost_data, bool may_displace_live_data,
                     std::int64_t now_ns) noexcept;
  void add_requests(Transfer& transfer, std::int64_t now_ns) noexcept;

  HostContext context_;
  const ServerDirectory& servers_;
  const QueueDelayEstimator& queue_delay_;
  SourceSelector sources_;
  CongestionWindow window_;
  std::vector<Request> requests_;  // In the order of sending. It never exceeds its initial capacity.
  RangeSet requested_;             // Their ranges.
  RangeSet upstream_;              // Ranges whose next request goes upstream, unless a peer is known to have them.
  Epoch epoch_;
  std::uint64_t head_sequence_ = 0;
  std::uint64_t outstanding_size_ = 0;  // Missing bytes of requests_, at the last poll.
  std::int64_t queue_delay_ns_ = 0;     // Likewise.
  std::int64_t base_round_trip_ns_ = 0;
  // Of a request's first answer, over all servers.
  std::int64_t round_trip_ns_ = 0;
  std::int64_t round_trip_deviation_ns_ = 0;
  std::optional<std::int64_t> last_progress_ns_;  // Empty between transfers.
  std::int64_t next_request_ns_ = kNoTimeNs;
  bool has_live_loss_ = false;  // Since the last poll.
};

}  // namespace furlong
