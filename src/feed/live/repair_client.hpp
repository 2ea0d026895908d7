#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>

#include "feed/live/line_arbiter.hpp"
#include "feed/live/repair_format.hpp"
#include "furlong/clock.hpp"
#include "transport/transport.hpp"

namespace furlong {

// The publisher's side of the live feed's repair: it asks the lines' senders for the arbiter's holes. It does no I/O.
// One request is in flight, and its status or its timeout starts the next, so a slow link slows the repair. A
// request that follows a timeout, or an answer without data, asks for one datagram. One that ends without its first
// sequence passes the turn to the next line.
//
// Invariant: the arbiter waits for a repair only while a sender of that session offers one, has not refused the first
// missing sequence, and the requests since the last one that brought its first sequence have taken less than
// kAnswerTimeoutNs.
class FeedRepairClient {
 public:
  static constexpr std::size_t kMaxLineCount = 2;
  // Only the time spent waiting for requests counts, so a pause of the publisher does not.
  static constexpr std::int64_t kAnswerTimeoutNs = 500 * kMillisecondNs;

  struct Request {
    std::size_t line_index = 0;
    Endpoint destination;
    std::span<const std::byte> bytes;  // Valid until the next make_request.
  };

  // `arbiter` must outlive this object. Throws what the KeyStore throws.
  FeedRepairClient(const EnvelopeOptions& options, std::size_t max_datagram_size, LineArbiter& arbiter);

  // For each verified datagram of a line that offers repair, before the arbiter gets it.
  void record_offer(std::size_t line_index, const Endpoint& source, std::int64_t session_start_ns,
                    std::int64_t now_ns) noexcept {
    Sender& sender = senders_[line_index];
    if (sender.session_start_ns == session_start_ns && sender.endpoint == source) [[likely]] {
      sender.offer_time_ns = now_ns;
    } else {
      replace_sender(sender, {source, session_start_ns, now_ns});
    }
  }
  // For each verified datagram of an answer.
  void record_repair(const FeedBatch& datagram, std::int64_t now_ns) noexcept;
  // Ignores anything but an intact status from that line's sender.
  void add_status(std::size_t line_index, std::span<const std::byte> bytes, std::int64_t now_ns) noexcept;
  // The kernel has reported that a request to that line's sender cannot be delivered.
  void remove_sender(std::size_t line_index, const Endpoint& endpoint) noexcept;

  [[nodiscard]] bool is_active() const noexcept { return is_waiting_ || arbiter_.get_missing_sequence() != 0; }
  // Call it while is_active(), once the waiting answers have been added and the arbiter has no message.
  [[nodiscard]] std::optional<Request> make_request(std::int64_t now_ns) noexcept;

 private:
  struct Sender {
    Endpoint endpoint;
    std::int64_t session_start_ns = 0;  // 0: there is none.
    std::int64_t offer_time_ns = 0;
    std::uint64_t cookie = 0;
    Range unavailable;
  };

  void replace_sender(Sender& sender, const Sender& replacement) noexcept;
  void select_session() noexcept;
  void adjust_window(std::uint64_t sent_datagram_count, std::int64_t now_ns) noexcept;
  // Starts with line_index_.
  [[nodiscard]] std::optional<std::size_t> find_line(std::uint64_t sequence) const noexcept;
  [[nodiscard]] std::int64_t get_retry_timeout_ns() const noexcept;

  LineArbiter& arbiter_;
  FeedRepairCodec codec_;
  std::size_t max_range_count_;
  std::array<Sender, kMaxLineCount> senders_;
  std::int64_t session_start_ns_ = 0;  // The latest of senders_.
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
