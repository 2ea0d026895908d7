#pragma once

#include <algorithm>
#include <array>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>

#include "feed/live/session_repair.hpp"

namespace furlong {

// The publisher's side of the live feed's repair. It does no I/O.
//
// Invariant: each session has its own senders, requests and timeouts, and no other one displaces the session that the
// admission is in. So an idle or superseded sender changes no repair.
class FeedRepairClient {
 public:
  using Request = SessionRepair::Request;
  static constexpr std::int64_t kAnswerTimeoutNs = SessionRepair::kAnswerTimeoutNs;

  // `arbiter` must outlive this object. Throws what the KeyStore throws.
  FeedRepairClient(const EnvelopeOptions& options, std::size_t max_datagram_size, LineArbiter& arbiter);

  // For each verified datagram of a line that offers repair, before the arbiter gets it.
  void record_offer(std::size_t line_index, const Endpoint& source, std::int64_t session_start_ns,
                    std::int64_t now_ns) noexcept {
    SessionRepair* const session = find_session(session_start_ns);
    (session != nullptr ? *session : add_session(session_start_ns)).record_offer(line_index, source, now_ns);
  }
  // For each verified datagram of an answer.
  void record_repair(const FeedBatch& datagram, std::int64_t now_ns) noexcept;
  // Ignores anything but an intact status from that line's sender.
  void add_status(std::size_t line_index, std::span<const std::byte> bytes, std::int64_t now_ns) noexcept;
  // The kernel has reported that a request to that line's sender cannot be delivered.
  void remove_sender(std::size_t line_index, const Endpoint& endpoint) noexcept;

  [[nodiscard]] bool is_active() const noexcept {
    return std::ranges::any_of(sessions_, &SessionRepair::is_waiting) || arbiter_.has_missing_sequence();
  }
  // Call it while is_active(), once the waiting answers have been added and the arbiter has no message.
  [[nodiscard]] std::optional<Request> make_request(std::int64_t now_ns) noexcept;

 private:
  [[nodiscard]] SessionRepair* find_session(std::int64_t start_ns) noexcept {
    const auto session = std::ranges::find_if(
        sessions_, [&](const SessionRepair& other) { return other.get_session_start_ns() == start_ns; });
    return session != sessions_.end() ? &*session : nullptr;
  }
  [[nodiscard]] SessionRepair& add_session(std::int64_t start_ns) noexcept;

  LineArbiter& arbiter_;
  FeedRepairCodec codec_;
  std::size_t max_range_count_;
  std::array<SessionRepair, LineArbiter::kMaxSessionCount> sessions_;
  std::size_t session_index_ = 0;  // Of the last request.
};

}  // namespace furlong
