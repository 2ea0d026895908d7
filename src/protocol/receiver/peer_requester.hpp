#pragma once

#include <vector>

#include "protocol/receiver/congestion_window.hpp"
#include "protocol/receiver/queue_delay_estimator.hpp"
#include "protocol/receiver/requester.hpp"
#include "protocol/receiver/server_directory.hpp"
#include "protocol/receiver/source_selector.hpp"

namespace furlong {

// Requests over unicast, in blocks of one send from many servers at once (journal/peer-repairs.md).
//
// A block first goes to a peer, which sends what it has and forgets the rest. If that fails, it goes upstream, where it
// waits for the data for a bounded time. The two alternate. A request is never repeated: it ends, and its holes are
// requested anew, so a stalled server costs one timeout.
//
// Answers that have timed out may only wait in a queue. So their server gets one probe at a time, until one of those
// brings a missing item. After two timeouts in a row without any progress, that holds for all servers.
//
// Invariant: the ranges of the outstanding requests are disjoint, and their missing bytes exceed neither the congestion
// window nor its maximum by more than a block, except until a smaller window takes effect.
class PeerRequester final : public Requester {
 public:
  PeerRequester(const HostContext& context, ServerDirectory& servers, const QueueDelayEstimator& queue_delay);

  void reset() noexcept override;
  void finish_transfer() noexcept override {
    reset();
    window_.remove_limit();
  }
  void start_epoch() noexcept override {
    finish_transfer();
    sources_.forget_sequences();
  }
  void on_items(std::uint32_t host_index, const Range& items, bool is_new, std::int64_t now_ns) noexcept override;
  void on_status(std::uint32_t host_index, const StatusMessage& status, std::int64_t now_ns) noexcept override;
  void on_live_loss() noexcept override { has_live_loss_ = true; }
  void on_repair_refused(bool is_queue_too_long, std::int64_t now_ns) noexcept override {
    if (is_queue_too_long) window_.limit_to(0, now_ns);
  }
  void poll(Transfer& transfer, std::int64_t now_ns) noexcept override;

  [[nodiscard]] bool is_unavailable(std::uint64_t sequence, std::int64_t now_ns) const noexcept override {
    return now_ns >= next_source_ns_ &&
           sources_.is_unavailable(get_need(sequence), sequence == first_item_ ? now_ns - first_item_ns_ : 0, now_ns);
  }
  [[nodiscard]] bool is_paced() const noexcept override { return window_.is_limited(); }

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
    bool is_overtaken = false;  // By its server's answer to a later request, so its timeout is a loss.
  };

  [[nodiscard]] SourceSelector::Need get_need(std::uint64_t item) const noexcept {
    if (!is_repair_) return {std::max<std::uint64_t>(minimum_sequence_, 1) - 1};
    return {item, head_sequence_ - std::min(head_sequence_, item)};
  }
  [[nodiscard]] std::int64_t get_timeout_ns(std::uint64_t size, std::int64_t now_ns) const noexcept;
  [[nodiscard]] bool is_queued() const noexcept;
  void measure_round_trip(const Request& request, std::int64_t now_ns) noexcept;
  void end_probing(std::uint32_t host_index) noexcept;
  void on_pending(Request& request, const StatusMessage& status, std::int64_t now_ns) noexcept;
  // Changes between a peer and an upstream server for the next request of `range`.
  void alternate_source(const Request& request, const Range& range) noexcept;
  // Returns whether one of them lost most of its data, or got no answer behind a queue.
  bool end_requests(const Transfer& transfer, std::int64_t now_ns) noexcept;
  void adjust_window(const Transfer& transfer, bool has_lost_data, std::int64_t now_ns) noexcept;
  void add_requests(Transfer& transfer, std::int64_t now_ns) noexcept;

  HostContext context_;
  ServerDirectory& servers_;
  const QueueDelayEstimator& queue_delay_;
  SourceSelector sources_;
  CongestionWindow window_;
  std::size_t window_factor_;      // Of its limits.
  std::vector<Request> requests_;  // In the order of sending. It never exceeds its initial capacity.
  RangeSet requested_;             // Their ranges.
  RangeSet upstream_;              // Ranges whose next request goes upstream, unless a peer is known to have them.
  // Of the last poll's transfer.
  Epoch epoch_;
  bool is_repair_ = false;
  std::uint64_t item_size_ = 0;
  std::uint64_t head_sequence_ = 0;
  std::uint64_t minimum_sequence_ = 0;
  std::uint64_t first_item_ = 0;
  std::int64_t first_item_ns_ = 0;  // Since when it has been the first.

  std::uint64_t outstanding_size_ = 0;  // Missing bytes of requests_, at the last poll.
  std::int64_t queue_delay_ns_ = 0;     // Likewise.
  std::int64_t base_round_trip_ns_ = 0;
  // Of a request's first answer, over all servers.
  std::int64_t round_trip_ns_ = 0;
  std::int64_t round_trip_deviation_ns_ = 0;
  std::optional<std::int64_t> last_progress_ns_;  // Empty between transfers.
  std::int64_t silent_timeout_ns_ = kMaxTimeNs;   // The first timeout since the last progress.
  bool is_probing_ = false;                       // A request from after silent_timeout_ns_ has timed out too.
  bool is_searching_ = false;                     // This transfer has been without progress for too long.
  std::int64_t next_request_ns_ = kNoTimeNs;
  std::int64_t next_source_ns_ = kNoTimeNs;  // Until then, a refusal may bring the link another source.
  bool has_live_loss_ = false;               // Since the last poll.
};

}  // namespace furlong
