#pragma once

#include <cstdint>
#include <tuple>

#include "furlong/clock.hpp"
#include "furlong/update.hpp"

// The one order of states, which publishers, hosts and readers all enforce without a timeout.
namespace furlong {

// A private session is one publisher's own numbering of a file, of the generator or of a feed without sequences.
inline constexpr std::uint64_t kPrivateSessionFlag = std::uint64_t{1} << 63U;
// A file or the generator. Its session starts at the beginning of the feed, so its table lacks nothing.
inline constexpr std::uint64_t kReplaySessionFlag = std::uint64_t{1} << 62U;

[[nodiscard]] constexpr bool is_private_session(std::uint64_t session_id) noexcept {
  return (session_id & kPrivateSessionFlag) != 0;
}
[[nodiscard]] constexpr bool is_replay_session(std::uint64_t session_id) noexcept {
  return is_private_session(session_id) && (session_id & kReplaySessionFlag) != 0;
}
[[nodiscard]] constexpr bool is_unsequenced_session(std::uint64_t session_id) noexcept {
  return is_private_session(session_id) && !is_replay_session(session_id);
}
// As FeedBatch::session_start_ns.
[[nodiscard]] constexpr std::int64_t make_private_session(std::uint64_t random_seed) noexcept {
  return static_cast<std::int64_t>((random_seed & ~kReplaySessionFlag) | kPrivateSessionFlag);
}
[[nodiscard]] constexpr std::int64_t make_replay_session(std::uint64_t random_seed) noexcept {
  return static_cast<std::int64_t>(random_seed | kReplaySessionFlag | kPrivateSessionFlag);
}

inline constexpr std::int64_t kMaxFeedTimeNs = std::int64_t{1} << 62U;
// By how much two linked handlers' running maximums of one source's times may differ without a conflict.
inline constexpr std::int64_t kFeedTimeJitterNs = 5 * kMillisecondNs;

// After the year 2000, and at most a second ahead. A wrong start in the future would outrank the true sessions.
// After a step back of the wall clock, a sender counts up from its previous start, so those values are possible too.
[[nodiscard]] constexpr bool is_possible_session_start(std::int64_t start_ns, std::int64_t wall_time_ns,
                                                       std::int64_t previous_start_ns = 0) noexcept {
  return start_ns >= 946'684'800 * kSecondNs &&
         (start_ns - kSecondNs <= wall_time_ns || start_ns - kMillisecondNs <= previous_start_ns);
}

[[nodiscard]] constexpr bool is_empty(const FeedPosition& position) noexcept {
  return position.next_sequence == 1 && position.partial_update_count == 0;
}

// Only an update discards state, so an empty state precedes every other. Every replay starts at the first update of its
// input, so it precedes any other replay. Other private sessions have no order: see needs_later_origin.
[[nodiscard]] constexpr bool is_earlier(const FeedPosition& position, const FeedPosition& other) noexcept {
  if (position.session_id == other.session_id) {
    return std::tie(position.next_sequence, position.partial_update_count) <
           std::tie(other.next_sequence, other.partial_update_count);
  }
  if (is_empty(other)) return false;
  if (is_private_session(position.session_id & other.session_id))
    return is_replay_session(position.session_id & other.session_id);
  return is_empty(position) || (position.session_id < other.session_id && !is_private_session(other.session_id));
}

// Only time orders an unsequenced session. Its state may replace the one at `replaced` once its origin time is after
// the last change of that one. An origin time is a lower bound, so the feed has then passed every replaced update.
[[nodiscard]] constexpr bool needs_later_origin(std::uint64_t session_id, const FeedPosition& replaced) noexcept {
  return is_unsequenced_session(session_id) && session_id != replaced.session_id && !is_empty(replaced);
}

// Identifies a handler's report that updates are missing although no jump shows it. Zeros: there has been none.
struct StatedLoss {
  std::uint64_t sequence = 0;  // The updates precede this message.
  std::uint64_t count = 0;     // Of the reports at that sequence. A snapshot there can lie between two of them.

  friend auto operator<=>(const StatedLoss&, const StatedLoss&) = default;
};

// Which of two states is the later one. Each reset of the feed raises the generation.
struct StateVersion {
  std::uint64_t generation = 0;
  FeedPosition position;
  StatedLoss stated_loss{};

  [[nodiscard]] constexpr bool may_replace(const StateVersion& current) const noexcept {
    if (generation != current.generation) return generation > current.generation;
    return !is_earlier(position, current.position) && !lacks_loss_of(current);
  }
  [[nodiscard]] constexpr bool lacks_loss_of(const StateVersion& other) const noexcept {
    return generation == other.generation && position.session_id == other.position.session_id &&
           stated_loss < other.stated_loss;
  }
};

// What a table lacks of its session. Of two tables at one feed position, the lower one is the more complete.
struct FeedCoverage {
  std::uint64_t lacks_snapshot = 0;  // 1 if no handler's snapshot has followed the last feed gap.
  std::uint64_t complete_from = 0;   // The feed sequence after that gap, or 0 if there is none.
  // The last one that its feed gaps account for. A table with a lower one can have wrong values, so this sorts first.
  StatedLoss stated_loss{};

  // True if the table has no value from before `loss`. A snapshot at exactly its sequence can precede it.
  [[nodiscard]] bool has_gap_after(const StatedLoss& loss) const noexcept {
    return complete_from + lacks_snapshot > loss.sequence;
  }
  [[nodiscard]] bool has_snapshot_at_loss() const noexcept {
    return lacks_snapshot == 0 && complete_from != 0 && complete_from == stated_loss.sequence;
  }
  friend bool operator==(const FeedCoverage&, const FeedCoverage&) = default;
  friend auto operator<=>(const FeedCoverage& left, const FeedCoverage& right) noexcept {
    return std::tie(right.stated_loss, left.lacks_snapshot, left.complete_from) <=>
           std::tie(left.stated_loss, right.lacks_snapshot, right.complete_from);
  }
};

}  // namespace furlong
