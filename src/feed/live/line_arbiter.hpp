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
//
// It does not decide what the feed means. A datagram that it cannot order, because it is of another session or behind,
// is forwarded as it is, unless it is the exact copy of another line's. FeedAdmission judges it.
class LineArbiter {
 public:
  static constexpr std::size_t kDefaultWindowSize = 1U << 17U;
  static constexpr std::size_t kMaxMessageSize = 1024;  // In updates. A forwarded datagram can have more.

  enum class Result : std::uint8_t {
    kConsumed,  // Stored, or a duplicate.
    kRetry,     // There is no space yet. Offer the datagram again after take_message.
  };

  // window_size is a power of two, and at least the number of updates in any datagram.
  explicit LineArbiter(std::int64_t hold_timeout_ns, std::size_t window_size = kDefaultWindowSize);

  // arrival_bound_ns never decreases. It is no later than the arrival of this datagram and of any offered after it.
  [[nodiscard]] Result add_datagram(const FeedDatagram& datagram, std::int64_t arrival_bound_ns, std::int64_t now_ns,
                                    std::size_t line_index = 0) noexcept;

  // The next message, valid until the next call of either function; null if there is none. Every datagram that arrived
  // before scanned_ns has been offered, except those queued behind a kRetry. Holds time out on that clock, so a paused
  // caller does not skip what is waiting in a socket.
  [[nodiscard]] const FeedBatch* take_message(std::int64_t scanned_ns) noexcept;

 private:
  static constexpr std::size_t kMaxMarkCount = 4096;
  static constexpr std::size_t kRecentDatagramCount = 8191;  // A prime, so that datagrams of one size use every entry.
  // After this many hold timeouts with only datagrams that it cannot order, the arbiter orders those instead.
  static constexpr std::int64_t kRestartHoldCount = 4;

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
  struct RecentDatagram {
    std::uint32_t checksum = 0;
    std::uint32_t lines = 0;  // A bit for each line that has carried it.
  };

  [[nodiscard]] bool has_ordered_message() const noexcept;
  [[nodiscard]] bool can_order(const FeedDatagram& datagram) const noexcept;
  [[nodiscard]] Result order_datagram(const FeedDatagram& datagram, std::int64_t arrival_bound_ns,
                                      std::int64_t now_ns) noexcept;
  void forward_updates(const FeedDatagram& datagram, std::uint64_t end_sequence,
                       std::int64_t arrival_bound_ns) noexcept;
  [[nodiscard]] const FeedBatch* take_ordered_message(std::int64_t scanned_ns) noexcept;
  void restart_order(std::uint64_t session_id) noexcept;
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
  FeedBatch message_;
  std::int64_t last_ordered_ns_ = 0;

  std::vector<RecentDatagram> recent_datagrams_;  // By first sequence.
  std::vector<Update> forwarded_updates_;
  FeedBatch forwarded_message_;
  bool has_forwarded_message_ = false;
  std::uint32_t waiting_lines_ = 0;  // A bit for each line that got kRetry because of a forwarded message.
};

}  // namespace furlong
