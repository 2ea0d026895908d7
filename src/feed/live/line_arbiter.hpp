#pragma once

#include <algorithm>
#include <array>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <map>
#include <memory_resource>
#include <span>
#include <vector>

#include "furlong/feed_message.hpp"
#include "os/page_population.hpp"
#include "wire/range_set.hpp"

namespace furlong {

// Merges the datagrams of any number of lines into sequence order, without repeats. Updates after a missing one are
// held until it arrives or the hold times out; the next message then shows the jump. It does no I/O.
//
// It orders each session separately, and never chooses between them: FeedAdmission does, and confirm_message follows
// it. A heartbeat, or a datagram with an impossible session start or feed time, passes at once and changes nothing. A
// datagram that contradicts the released updates passes too, and the order continues from it.
//
// A hole of a repaired session does not time out until it is abandoned. That needs the message before the hole, or
// the session's start, to have arrived while this object listened. Heartbeats show such a hole too, and do not pass it.
class LineArbiter {
 public:
  static constexpr std::size_t kDefaultCapacity = 1U << 17U;  // 400 ms of a feed of 10M updates/s.
  static constexpr std::size_t kMaxHeldSize = 35;             // In updates. A larger datagram is held as several.
  static constexpr std::size_t kMaxSessionCount = 4;

  enum class Result : std::uint8_t {
    kConsumed,
    kRetry,  // Held updates must be released first. Offer the datagram again after take_message.
  };

  // `capacity` counts held datagrams, and suffices for the largest datagram. Only a long hold allocates most of its
  // pages.
  LineArbiter(std::int64_t hold_timeout_ns, std::function<std::int64_t()> get_wall_time_ns,
              std::size_t capacity = kDefaultCapacity, std::int64_t listen_start_ns = 0);

  // True if add_datagram would drop it. This does not read the updates.
  [[nodiscard]] bool is_repeat(const FeedBatch& datagram) const noexcept;

  // Afterwards, call take_message until it returns null. The datagram's updates must stay valid that long.
  // Neither its arrival time nor now_ns decreases.
  // A repair is released with the arrival time of the message before it, since its lost copy arrived no earlier.
  [[nodiscard]] Result add_datagram(const FeedBatch& datagram, std::int64_t now_ns, bool is_repair = false) noexcept;

  // The next message, valid until the next call of either function; null if there is none. Every datagram that arrived
  // before scanned_ns has been offered, except those queued behind a kRetry. Holds time out on that clock, so a paused
  // caller does not skip what is waiting in a socket.
  [[nodiscard]] const FeedBatch* take_message(std::int64_t scanned_ns) noexcept;

  // The admission has accepted the last message. Its session is then ordered whatever the wall clock shows, and
  // continues after that message, also if it was a heartbeat.
  void confirm_message() noexcept;
  // The session of that message, or 0.
  [[nodiscard]] std::int64_t get_admitted_start_ns() const noexcept { return admitted_start_ns_; }

  // index is below kMaxSessionCount. With a start_ns of 0, it has no session.
  void set_repaired_session(std::size_t index, std::int64_t start_ns) noexcept;
  // Like the next three functions, it is for the time after take_message has returned null.
  [[nodiscard]] bool has_missing_sequence() const noexcept {
    return std::ranges::any_of(sessions_, [this](const Session& session) { return awaits_repair(session); });
  }
  // The start of that session's first hole if it waits for a repair, and otherwise 0.
  [[nodiscard]] std::uint64_t get_missing_sequence(std::int64_t start_ns) const noexcept;
  // Writes the first holes, with up to max_update_count sequences in all, and returns their number. These two need a
  // missing sequence.
  [[nodiscard]] std::size_t find_holes(std::int64_t start_ns, std::span<Range> holes,
                                       std::uint64_t max_update_count) const noexcept;
  void abandon_hole(std::int64_t start_ns) noexcept;

  // For a reset of the feed: nothing counts as released any more, and the held datagrams are dropped.
  void forget_positions() noexcept;

 private:
  struct HeldDatagram {
    FeedBatch batch;  // Its arrival time, and hold_start_ns, are the earliest of this entry and all later ones.
    std::int64_t hold_start_ns = 0;
    bool is_repair = false;
    std::array<Update, kMaxHeldSize> updates;
  };
  using HeldDatagrams = std::pmr::multimap<std::uint64_t, HeldDatagram>;  // By first sequence.

  struct Session {
    HeldDatagrams held;
    std::int64_t start_ns = 0;
    std::uint64_t next_sequence = 1;
    std::int64_t feed_time_ns = 0;  // Of the last released update.
    std::int64_t last_use_ns = INT64_MIN;
    std::int64_t arrival_time_ns = INT64_MIN;  // Of the last message in order; before that, of the session start.
    std::uint64_t announced_sequence = 0;      // The first sequence of the lines' latest datagram.
    std::uint64_t abandoned_sequence = 0;
    bool is_repaired = false;
    bool is_flushing = false;  // `held` is released without its timeout.

    [[nodiscard]] bool is_contradicted_by(const FeedBatch& datagram) const noexcept;
    [[nodiscard]] bool is_repeat(const FeedBatch& datagram) const noexcept;
    [[nodiscard]] bool holds_contradiction_of(const FeedBatch& datagram) const noexcept;
  };

  [[nodiscard]] bool is_possible_start(std::int64_t start_ns) const noexcept;
  [[nodiscard]] bool awaits_repair(const Session& session) const noexcept {
    return (!session.held.empty() || session.announced_sequence > session.next_sequence) && session.is_repaired &&
           session.start_ns >= min_repaired_start_ns_ && session.arrival_time_ns >= listen_start_ns_ &&
           session.abandoned_sequence != session.next_sequence;
  }
  [[nodiscard]] bool is_repaired(std::int64_t start_ns) const noexcept {
    return start_ns != 0 && std::ranges::find(repaired_starts_ns_, start_ns) != repaired_starts_ns_.end();
  }
  [[nodiscard]] std::vector<Session>::iterator find_replaceable_session() noexcept;
  void start_session(Session& session, const FeedBatch& datagram) noexcept;
  void pass_datagram(Session* session, const FeedBatch& datagram) noexcept;
  [[nodiscard]] Result order_datagram(Session& session, const FeedBatch& datagram, std::int64_t now_ns,
                                      bool is_repair) noexcept;
  [[nodiscard]] Result hold_datagram(Session& session, const FeedBatch& datagram, std::int64_t now_ns,
                                     bool is_repair) noexcept;
  void release_updates(Session& session, const FeedBatch& datagram, bool is_repair) noexcept;
  void add_free_node();
  void free_first_held(Session& session) noexcept;

  std::int64_t hold_timeout_ns_;
  std::function<std::int64_t()> get_wall_time_ns_;
  std::int64_t listen_start_ns_;
  UninitializedArray<std::byte> node_bytes_;
  std::pmr::monotonic_buffer_resource node_resource_;
  std::size_t unused_node_count_;  // Those that node_bytes_ still has space for.
  std::vector<Session> sessions_;  // A new one replaces the least recently used, but not the admitted one.
  std::array<std::int64_t, kMaxSessionCount> repaired_starts_ns_{};
  std::int64_t admitted_start_ns_ = 0;
  std::int64_t min_repaired_start_ns_ = 0;  // The admission ignores every earlier session.
  std::vector<HeldDatagrams::node_type> free_nodes_;
  FeedBatch message_;
  bool has_message_ = false;
};

}  // namespace furlong
