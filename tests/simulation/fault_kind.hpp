#pragma once

#include <array>
#include <cstdint>
#include <initializer_list>
#include <string_view>

namespace furlong::simulation {

// What a run can have besides the process, clock and network faults that every run has.
enum class FaultKind : std::uint8_t {
  // The feed's path. Without either, a linked handler passes a sequenced feed.
  kUdpFeed,          // The feed passes the datagram decoder and the line arbiter.
  kUnsequencedFeed,  // Each publisher's process has a private session, and no feed times.

  kNoRefresh,          // The feed has no refresh cycle.
  kRareHeartbeats,     // A feed message every 40 ms, with a max_age of 250 ms.
  kQuietMarket,        // Periods with only heartbeats.
  kUnequalLines,       // Each publisher's feed has its own constant delay, and loses single messages.
  kLateFeed,           // One publisher's feed is up to a second late, and its host may be partitioned.
  kTwoLines,           // Lines A and B, with skew and independent loss and delay.
  kDifferentDatagram,  // One publisher gets a datagram with another quote, under a mirror.
  kSymbolMoves,        // A symbol takes another id, which may belong to another symbol.
  kEarlyUpdates,       // Updates precede their definition.
  kBadUpdates,         // Ids at or above max_instruments, and invalid kinds and statuses.
  kManyBadUpdates,     // The same for a third of the updates.
  kRepeatedTrades,     // The refresh cycle repeats the last trade with kRefreshFlag.
  kReusedSession,      // The feed restarts at sequence 1 with the same session start.
  kEarlierSession,     // The feed restarts with an earlier session start.
  kWrongSession,       // A second sender with a later session start sends updates for a while.
  kImpossibleSession,  // A message has a session start that cannot be a time, or is far in the future.
  kStrayHeartbeats,    // A second sender with a later session start sends only heartbeats.
  kOldSession,         // Messages of a superseded session arrive, as late duplicates or from a sender that still runs.
  kSequenceJumps,      // The feed skips sequences, with or without lost updates.
  kOutlierSequence,    // Heartbeats have a sequence that is far too high.
  kSourceClockSteps,   // The source's clock steps, and is corrected.
  kVariableMessages,   // A message has 0, 1 or 2 updates, and long runs of them have none.
  kRewinds,            // A restarted handler replays the session from its start.
  kLateJoins,          // A handler that has missed messages restates every instrument.
  kTimedRestatements,  // Each handler restates instruments by its own timer.
  kUntimedHeartbeats,  // Heartbeats have no feed time.
  kReportedLosses,     // A handler cannot decode a message and calls publish_feed_gap, or its call is refused.
  kDifferentIds,       // Each publisher's handler assigns other instrument ids.
  kDifferentTimes,     // Each publisher's handler stamps other source times.
  kPausedStandby,      // The active publisher crashes and restarts while the standbys are paused.
  kConstantFaults,     // Faults stay unchanged for seconds.
  kCleanFailovers,     // Crashes and handovers only with ready standbys, which must cost no update.
  kMirror,             // A second live path.
  kConflation,         // Half of the readers conflate.
  kChangingSubscriptions,  // Readers add and remove symbols.
  kUserKinds,              // The feed has two user-defined kinds of update.
  kSplitRestatements,      // After a loss, each handler restates other symbols. No seed draws it.
  kWallClockSteps,         // Frequent steps of wall clocks, and crashes that lose a segment. No seed draws it.
};

// clang-format off
inline constexpr auto kFaultKindNames = std::to_array<std::string_view>({
    "udp_feed", "unsequenced_feed", "no_refresh", "rare_heartbeats", "quiet_market", "unequal_lines", "late_feed",
    "two_lines", "different_datagram", "symbol_moves", "early_updates", "bad_updates", "many_bad_updates",
    "repeated_trades", "reused_session", "earlier_session", "wrong_session", "impossible_session", "stray_heartbeats",
    "old_session", "sequence_jumps", "outlier_sequence", "source_clock_steps", "variable_messages", "rewinds",
    "late_joins", "timed_restatements", "untimed_heartbeats", "reported_losses", "different_ids", "different_times",
    "paused_standby", "constant_faults", "clean_failovers", "mirror", "conflation", "changing_subscriptions",
    "user_kinds", "split_restatements", "wall_clock_steps"});
// clang-format on
static_assert(kFaultKindNames.size() == static_cast<std::size_t>(FaultKind::kWallClockSteps) + 1);

class FaultKinds {
 public:
  constexpr FaultKinds(std::initializer_list<FaultKind> kinds = {}) {
    for (const FaultKind kind : kinds) insert(kind);
  }

  constexpr void insert(FaultKind kind) { bits_ |= std::uint64_t{1} << static_cast<unsigned>(kind); }
  constexpr void insert(FaultKinds kinds) { bits_ |= kinds.bits_; }
  constexpr void erase(FaultKinds kinds) { bits_ &= ~kinds.bits_; }
  [[nodiscard]] constexpr bool contains(FaultKind kind) const {
    return ((bits_ >> static_cast<unsigned>(kind)) & 1U) != 0;
  }
  [[nodiscard]] constexpr bool contains_any(FaultKinds kinds) const { return (bits_ & kinds.bits_) != 0; }

 private:
  std::uint64_t bits_ = 0;
};

}  // namespace furlong::simulation
