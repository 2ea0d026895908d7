#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <map>
#include <vector>

#include "furlong/feed_message.hpp"

namespace furlong {

// Merges the datagrams of any number of lines into sequence order, without repeats. Updates after a missing one are
// held until it arrives or the hold times out; the next message then shows the jump. It does no I/O.
//
// It orders each session separately, and never chooses between them: FeedAdmission does. A heartbeat, or a datagram
// with an impossible session start or feed time, passes at once and changes nothing. A datagram that contradicts the
// released updates passes too, and the order continues from it.
class LineArbiter {
 public:
  static constexpr std::size_t kDefaultCapacity = 4096;
  static constexpr std::size_t kMaxHeldSize = 35;  // In updates. A larger datagram is held as several.

  enum class Result : std::uint8_t {
    kConsumed,
    kRetry,  // Held updates must be released first. Offer the datagram again after take_message.
  };

  // `capacity` counts held datagrams, and suffices for the largest datagram.
  LineArbiter(std::int64_t hold_timeout_ns, std::function<std::int64_t()> get_wall_time_ns,
              std::size_t capacity = kDefaultCapacity);

  // True if add_datagram would drop it. This does not read the updates.
  [[nodiscard]] bool is_repeat(const FeedBatch& datagram) const noexcept;

  // Afterwards, call take_message until it returns null. The datagram's updates must stay valid that long.
  // Neither its arrival time nor now_ns decreases.
  [[nodiscard]] Result add_datagram(const FeedBatch& datagram, std::int64_t now_ns) noexcept;

  // The next message, valid until the next call of either function; null if there is none. Every datagram that arrived
  // before scanned_ns has been offered, except those queued behind a kRetry. Holds time out on that clock, so a paused
  // caller does not skip what is waiting in a socket.
  [[nodiscard]] const FeedBatch* take_message(std::int64_t scanned_ns) noexcept;

  // For a reset of the feed: nothing counts as released any more, and the held datagrams are dropped.
  void forget_positions() noexcept;

 private:
  static constexpr std::size_t kMaxSessionCount = 4;

  struct HeldDatagram {
    FeedBatch batch;  // Its arrival time, and hold_start_ns, are the earliest of this entry and all later ones.
    std::int64_t hold_start_ns = 0;
    std::array<Update, kMaxHeldSize> updates;
  };
  using HeldDatagrams = std::multimap<std::uint64_t, HeldDatagram>;  // By first sequence.

  struct Session {
    std::int64_t start_ns = 0;
    std::uint64_t next_sequence = 1;
    std::int64_t feed_time_ns = 0;  // Of the last released update.
    std::int64_t last_use_ns = INT64_MIN;
    HeldDatagrams held;
    bool is_flushing = false;  // `held` is released without its timeout.

    [[nodiscard]] bool is_contradicted_by(const FeedBatch& datagram) const noexcept;
    [[nodiscard]] bool is_repeat(const FeedBatch& datagram) const noexcept;
    [[nodiscard]] bool holds_contradiction_of(const FeedBatch& datagram) const noexcept;
  };

  [[nodiscard]] bool is_possible_start(std::int64_t start_ns) const noexcept;
  [[nodiscard]] Result order_datagram(Session& session, const FeedBatch& datagram, std::int64_t now_ns) noexcept;
  [[nodiscard]] Result hold_datagram(Session& session, const FeedBatch& datagram, std::int64_t now_ns) noexcept;
  void release_updates(Session& session, const FeedBatch& datagram) noexcept;
  void free_first_held(Session& session) noexcept;

  std::int64_t hold_timeout_ns_;
  std::function<std::int64_t()> get_wall_time_ns_;
  std::array<Session, kMaxSessionCount> sessions_;  // A new one replaces the least recently used.
  std::vector<HeldDatagrams::node_type> free_nodes_;
  FeedBatch message_;
  bool has_message_ = false;
};

}  // namespace furlong
