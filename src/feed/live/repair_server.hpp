#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <vector>

#include "feed/live/datagram_history.hpp"
#include "feed/live/repair_format.hpp"
#include "transport/transport.hpp"
#include "wire/replay_filter.hpp"

namespace furlong {

// The sender's side of the live feed's repair. It answers a request with the retained datagrams that overlap its
// ranges, and then a status. It does no I/O, and nothing that a publisher does makes it wait or retain more.
//
// Invariant: only an endpoint that has returned its cookie gets more bytes than it sent, and all answers together stay
// within kBytesPerSecond.
class FeedRepairServer {
 public:
  static constexpr std::int64_t kBytesPerSecond = 200'000'000;
  // A status directly follows the repairs, so a queue that they have filled drops it, and the next request would wait
  // for a timeout. It is sent this often at doubling intervals, unless that request replaces it.
  static constexpr int kStatusCount = 8;

  // Throws what the KeyStore throws.
  FeedRepairServer(const EnvelopeOptions& options, std::size_t retained_bytes);

  // For each batch that was sent to the lines.
  void retain_batch(const DatagramBatch& batch, std::int64_t now_ns) noexcept;
  // Ignores anything but a new, intact request. That replaces the source's unfinished one, and is answered through
  // `sink`, which must outlive this object.
  void add_request(std::span<const std::byte> bytes, const Endpoint& source, DatagramSink& sink) noexcept;
  // Makes a few sends at most, so that live data does not wait long.
  void send_repairs(std::int64_t now_ns) noexcept;

  void discard_requests() noexcept { answers_.clear(); }

  [[nodiscard]] bool has_requests() const noexcept { return !answers_.empty(); }

 private:
  struct Answer {
    Endpoint destination;
    DatagramSink* sink = nullptr;
    FeedRepairMessage status;
    FeedRepairRanges ranges;
    std::size_t range_index = 0;
    std::uint64_t sequence = 0;  // Everything below it has been answered.
    int status_count = 0;
    std::int64_t next_status_ns = 0;
  };

  [[nodiscard]] std::uint64_t compute_cookie(const Endpoint& endpoint) noexcept;
  // The next datagram of the answer, or none at its end. What it skips becomes the status's unavailable range.
  [[nodiscard]] DatagramHistory::Datagram find_next_datagram(Answer& answer) const noexcept;
  // False once the answer is complete.
  [[nodiscard]] bool send_batch(Answer& answer) noexcept;
  void send_status(const Answer& answer) noexcept;

  DatagramHistory history_;
  FeedRepairCodec codec_;
  EnvelopeWriter envelope_writer_;  // A repair gets a new nonce, and the current key.
  Gmac cookie_function_;
  ReplayFilter replay_filter_;
  std::vector<Answer> answers_;
  std::size_t answer_index_ = 0;  // Whose turn it is.
  std::vector<std::byte> buffer_;
  std::int64_t budget_bytes_ = 0;
  std::int64_t budget_time_ns_ = 0;
};

}  // namespace furlong
