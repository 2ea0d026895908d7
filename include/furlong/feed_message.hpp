#pragma once

#include <cstdint>
#include <span>
#include <string_view>

#include "furlong/update.hpp"

// What a sequenced feed states. docs/publishing.md explains the calls, and docs/feeds.md has the rules.
//
// session_start_ns  When the source's numbering began, in nanoseconds since 1970. The same for every handler of the
//                   feed, and later for each new numbering.
// sequence          The source's own number of a message. A session starts at 1, with no instruments.
// feed_time_ns      When the source first produced the message, in nanoseconds since 1970 on the source's clock. It is
//                   the same in every copy, and never decreases with the sequence: pass the running maximum of times
//                   that jitter.
// arrival_time_ns   On get_time_ns(): no later than the arrival, at this host, of this message and of any later one.
namespace furlong {

inline constexpr std::int64_t kNoFeedTime = 0;

// One message of the source. Pass every message, also one that yields no update.
struct FeedMessage {
  std::int64_t session_start_ns = 0;
  std::uint64_t sequence = 0;
  std::int64_t feed_time_ns = kNoFeedTime;
  std::int64_t arrival_time_ns = 0;
  std::span<const Update> updates;
};

// Consecutive messages that have one update each, and all the same feed time. Without updates it is a heartbeat.
struct FeedBatch {
  std::int64_t session_start_ns = 0;
  std::uint64_t first_sequence = 0;
  std::int64_t feed_time_ns = kNoFeedTime;
  std::int64_t arrival_time_ns = 0;
  std::span<const Update> updates;
};

// The source's statement that it has sent nothing from next_sequence on.
struct FeedHeartbeat {
  std::int64_t session_start_ns = 0;
  std::uint64_t next_sequence = 0;
  std::int64_t feed_time_ns = kNoFeedTime;  // Without one, it keeps prices fresh only with age_from = "arrival".
  std::int64_t arrival_time_ns = 0;
};

// The whole table, from a snapshot channel or from the handler's own book, exact after every message below
// next_sequence, which is at least 2. Every field that it lacks is invalid. It makes nothing fresh, and a trade in it
// adds no volume.
struct FeedSnapshot {
  std::int64_t session_start_ns = 0;
  std::uint64_t next_sequence = 0;
  std::span<const Update> updates;
};

// How a program marks the ends of its feed events.
enum class EventEnds : std::uint8_t {
  // As kFlagged. But until the program has ended an event with a quote, a trade or a user value, a call that leaves an
  // event open returns kUndeclaredEventEnds.
  kUndeclared,
  kFlagged,      // By kEndOfEventFlag, so an event can span calls.
  kEachMessage,  // Each message is one event, whatever its flags. The library copies the updates to set the flag.
};

// Never repeat a call because of its result. After the four results that name an invalid update, the call's other
// updates were published, and what the invalid one could have changed is invalid. After the later ones, nothing was.
// clang-format off
enum class [[nodiscard]] PublishResult : std::uint8_t {
  kAccepted,  // Published, retained, or a repeat.
  kInvalidKind,
  kInvalidInstrumentId,
  kInvalidSymbol,
  kInvalidStatus,
  kInvalidSequence,
  kInvalidArrivalTime,
  kSupersededSession,
  kOutOfSequence,  // A heartbeat ahead or of another session, a snapshot behind, or an arrival before a reset.
  kInvalidSessionStart,
  kInvalidFeedTime,
  kFeedConflict,  // Nothing more of this session is published, unless an operator resets the feed.
  kSnapshotNotNeeded,
  kUnorderedFeed,
  kUndeclaredEventEnds,  // The updates were published, but readers are stale until their event ends.
};
// clang-format on

// A sentence that states the violated rule.
[[nodiscard]] std::string_view describe_result(PublishResult result) noexcept;

// Checks one update of a feed against the rules that publish applies.
PublishResult validate_update(const Update& update, std::uint32_t max_instruments) noexcept;

}  // namespace furlong
