#pragma once

#include <algorithm>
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
inline constexpr unsigned kReplayNonceBitCount = 30;  // The 32 bits above them are a hash of the replay's input.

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
// input_hash identifies the updates and their numbering.
[[nodiscard]] constexpr std::int64_t make_replay_session(std::uint64_t random_seed,
                                                         std::uint32_t input_hash = 0) noexcept {
  const std::uint64_t nonce = random_seed % (std::uint64_t{1} << kReplayNonceBitCount);
  return static_cast<std::int64_t>(nonce | std::uint64_t{input_hash} << kReplayNonceBitCount | kReplaySessionFlag |
                                   kPrivateSessionFlag);
}
[[nodiscard]] constexpr bool are_replays_of_one_input(std::uint64_t session_id, std::uint64_t other_id) noexcept {
  return is_replay_session(session_id) && (session_id ^ other_id) >> kReplayNonceBitCount == 0;
}

inline constexpr std::int64_t kMaxFeedTimeNs = std::int64_t{1} << 62U;
inline constexpr std::int64_t kDefaultMaxFeedDelayNs = 5 * kMillisecondNs;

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

// Nothing shows that an unsequenced session has every update of another session's state at `replaced`. Its table then
// needs a feed gap, as if its handler had stated a loss at sequence 1.
[[nodiscard]] constexpr bool may_lack_updates(std::uint64_t session_id, const FeedPosition& replaced) noexcept {
  return is_unsequenced_session(session_id) && session_id != replaced.session_id && !is_empty(replaced);
}

// Only an update discards state, so an empty state precedes every other. Two private sessions have no order at all.
[[nodiscard]] constexpr bool is_earlier(const FeedPosition& position, const FeedPosition& other) noexcept {
  if (position.session_id == other.session_id) {
    return std::tie(position.next_sequence, position.partial_update_count) <
           std::tie(other.next_sequence, other.partial_update_count);
  }
  if (is_empty(other) || is_private_session(position.session_id & other.session_id)) return false;
  return is_empty(position) || (position.session_id < other.session_id && !is_private_session(other.session_id));
}

// Times on the clock of the epoch counters: the publishers' wall clock in milliseconds, but above every counter that
// they have heard of. An operator's reset voids exactly the states that started before it, so a process that learns of
// a reset late, or a second time, keeps a later state.
struct StateTimes {
  std::uint64_t reset_ms = 0;  // Of the latest reset that the state's publisher knew, or 0.
  std::uint64_t start_ms = 0;  // When the table was empty. At least reset_ms. Copies and continuations keep it.

  [[nodiscard]] constexpr bool is_voided_by(const StateTimes& other) const noexcept {
    return start_ms < other.reset_ms;
  }
};

[[nodiscard]] constexpr std::uint64_t to_epoch_time_ms(std::int64_t wall_time_ns) noexcept {
  return static_cast<std::uint64_t>(std::max<std::int64_t>(wall_time_ns, 0) / kMillisecondNs);
}

// Which of two states is the later one.
struct StateVersion {
  StateTimes times;
  FeedPosition position;
  bool has_instruments = false;  // At an empty position, only a restatement has given it any.

  // Against another session, such a restatement counts as a part of the first message.
  [[nodiscard]] constexpr FeedPosition get_order_position(std::uint64_t other_session_id) const noexcept {
    const bool is_restated = has_instruments && is_empty(position) && position.session_id != other_session_id;
    return is_restated ? FeedPosition{position.session_id, 1, 1} : position;
  }
  [[nodiscard]] constexpr bool may_replace(const StateVersion& current) const noexcept {
    return current.times.is_voided_by(times) ||
           (!times.is_voided_by(current.times) && !is_earlier(get_order_position(current.position.session_id),
                                                              current.get_order_position(position.session_id)));
  }
};

}  // namespace furlong
