#pragma once

#include <algorithm>
#include <array>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>

#include "core/no_time.hpp"
#include "feed/live/line_arbiter.hpp"
#include "feed/live/repair_format.hpp"
#include "furlong/clock.hpp"
#include "transport/transport.hpp"

namespace furlong {

// Asks the lines' senders for the arbiter's holes in one session. It does no I/O.
// One request is in flight, and its status or its timeout starts the next, so a slow link slows the repair. A
// request that follows a timeout, or an answer without data, asks for one datagram. One that ends without its first
// sequence passes the turn to the next line.
//
// Invariant: the arbiter waits for a repair only while a sender of that session offers one, has not refused the first
// missing sequence, and the requests since the last one that brought its first sequence have taken less than
// kAnswerTimeoutNs.
class SessionRepair {
 public:
  static constexpr std::size_t kMaxLineCount = 2;
  // Only the time spent waiting for requests counts, so a pause of the publisher does not.
  static constexpr std::int64_t kAnswerTimeoutNs = 500 * kMillisecondNs;

  struct Request {
    std::size_t line_index = 0;
    Endpoint destination;
    std::span<const std::byte> bytes;  // Valid until the next make_request.
  };

  SessionRepair() noexcept : SessionRepair(0) {}  // Of no session.
  explicit SessionRepair(std::int64_t session_start_ns) noexcept;

  // FeedRepairClient describes these.
  void record_offer(std::size_t line_index, const Endpoint& source, std::int64_t now_ns) noexcept {
    Sender& sender = senders_[line_index];
    if (sender.endpoint != source) [[unlikely]]
      sender = {source};
    sender.offer_time_ns = now_ns;
  }
  void record_repair(const FeedBatch& datagram, std::int64_t now_ns) noexcept;
  void add_status(std::size_t line_index, const FeedRepairMessage& status, std::int64_t now_ns) noexcept;
  void remove_sender(std::size_t line_index, const Endpoint& endpoint, LineArbiter& arbiter) noexcept;
  [[nodiscard]] std::optional<Request> make_request(LineArbiter& arbiter, FeedRepairCodec& codec,
                                                    std::size_t max_range_count, std::int64_t now_ns) noexcept;

  [[nodiscard]] std::int64_t get_session_start_ns() const noexcept { return session_start_ns_; }
  [[nodiscard]] std::int64_t get_offer_time_ns() const noexcept {
    return std::ranges::max(senders_, {}, &Sender::offer_time_ns).offer_time_ns;
  }
  [[nodiscard]] bool is_waiting() const noexcept { return is_waiting_; }

 private:
  struct Sender {
    Endpoint endpoint;
    std::int64_t offer_time_ns = kNoTimeNs;  // kNoTimeNs: there is none.
    std::uint64_t cookie = 0;
    Range unavailable;
  };

  void adjust_window(std::uint64_t sent_datagram_count, std::int64_t now_ns) noexcept;
  // Starts with line_index_.
  [[nodiscard]] std::optional<std::size_t> find_line(std::uint64_t sequence) const noexcept;
  [[nodiscard]] std::int64_t get_retry_timeout_ns() const noexcept;

  std::array<Sender, kMaxLineCount> senders_;
  std::int64_t session_start_ns_;
  std::size_t line_index_ = 0;
  std::uint64_t window_;  // The updates of one request.
  std::int64_t round_trip_ns_ = kMillisecondNs;
  std::int64_t unanswered_ns_ = 0;
  int retry_count_ = 0;
  bool is_answer_lost_ = false;  // Only the status of the last one arrived.

  // Of the request in flight.
  bool is_waiting_ = false;
  std::int64_t first_request_time_ns_ = 0;  // A status of an earlier try is as good.
  std::int64_t progress_time_ns_ = 0;
  std::uint64_t requested_sequence_ = 0;
  bool has_requested_sequence_ = false;
  // Since its first try.
  std::uint64_t requested_count_ = 0;
  std::uint64_t received_datagram_count_ = 0;
  std::int64_t first_repair_time_ns_ = 0;
};

}  // namespace furlong
