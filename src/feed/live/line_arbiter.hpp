#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <vector>

#include "feed/live/live_format.hpp"
#include "furlong/clock.hpp"

namespace furlong {

// Merges the datagrams of any number of lines into one ordered feed without duplicates. Updates after a missing one
// are held until it arrives or the hold times out; the next message then shows the jump. It does no I/O.
class LineArbiter {
 public:
  static constexpr std::size_t kDefaultWindowSize = 1U << 17U;
  static constexpr std::size_t kMaxMessageSize = 1024;  // In updates.
  // A lower session id is adopted once it alone has been heard for this long, as after a step of the sender's clock.
  static constexpr std::int64_t kLowerSessionTimeoutNs = kSecondNs;

  enum class Result : std::uint8_t {
    kConsumed,  // Stored, or a duplicate.
    kOldSession,
    kRetry,  // There is no space yet. Offer the datagram again after take_message.
  };

  // window_size is a power of two, and at least the number of updates in any datagram.
  explicit LineArbiter(std::int64_t hold_timeout_ns, std::size_t window_size = kDefaultWindowSize);

  // arrival_bound_ns never decreases. It is no later than the arrival of this datagram and of any offered after it.
  [[nodiscard]] Result add_datagram(const FeedDatagram& datagram, std::int64_t arrival_bound_ns,
                                    std::int64_t now_ns) noexcept;

  // The next message, valid until the next call of either function; null if there is none. Every datagram that arrived
  // before scanned_ns has been offered, except those queued behind a kRetry. Holds time out on that clock, so a paused
  // caller does not skip what is waiting in a socket.
  [[nodiscard]] const FeedMessage* take_message(std::int64_t scanned_ns) noexcept;

 private:
  static constexpr std::size_t kMaxMarkCount = 4096;
  // A silence of this length restarts kLowerSessionTimeoutNs, so that isolated late datagrams never add up to it.
  static constexpr std::int64_t kLowerSessionSilenceNs = 100 * kMillisecondNs;

  // Records when the sequences below end_sequence became known. The oldest mark bounds the arrival of all that is held.
  struct Mark {
    std::uint64_t end_sequence;
    std::int64_t arrival_bound_ns;
    std::int64_t receive_time_ns;
  };
  struct Heartbeat {
    std::uint64_t next_sequence;
    std::int64_t arrival_bound_ns;
  };
  struct LowerSession {
    std::uint64_t session_id = 0;
    std::int64_t first_time_ns = 0;
    std::int64_t last_time_ns = 0;
  };

  [[nodiscard]] bool should_adopt_session(std::uint64_t session_id, std::int64_t now_ns) noexcept;
  void start_session(std::uint64_t session_id) noexcept;
  void add_mark(const Mark& mark) noexcept;
  void store_updates(const FeedDatagram& datagram) noexcept;
  void advance_to(std::uint64_t sequence) noexcept;
  // How many sequences from next_sequence_ on are alike present or missing, up to `limit` and the end of the ring.
  [[nodiscard]] std::size_t count_run(bool is_present, std::uint64_t limit) const noexcept;
  void skip_missing(std::uint64_t end_sequence) noexcept;
  [[nodiscard]] std::size_t get_index(std::uint64_t sequence) const noexcept {
    return (sequence - ring_base_sequence_) & (updates_.size() - 1);
  }

  std::int64_t hold_timeout_ns_;
  std::vector<Update> updates_;  // A ring of the sequences from next_sequence_ on.
  std::vector<std::uint8_t> is_present_;
  std::uint64_t ring_base_sequence_ = 1;
  std::uint64_t next_sequence_ = 1;
  std::uint64_t known_end_sequence_ = 1;  // The newest mark's; next_sequence_ if there is no mark.
  std::vector<Mark> marks_;               // A queue.
  std::uint64_t mark_begin_ = 0;
  std::uint64_t mark_end_ = 0;
  std::optional<Heartbeat> heartbeat_;
  LowerSession lower_session_;
  FeedMessage message_;
};

}  // namespace furlong
