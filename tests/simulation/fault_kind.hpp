#pragma once

#include <array>
#include <cstdint>
#include <initializer_list>
#include <string_view>

namespace furlong::simulation {

// What a run can have besides the process, clock and network faults that every run has.
enum class FaultKind : std::uint8_t {
  // The feed's path. Without any of these, a linked handler passes a sequenced feed.
  kUdpFeed,          // The feed passes the datagram decoder and the line arbiter.
  kUnsequencedFeed,  // Each publisher's process has a private session.
  kReplay,           // The only publisher plays a file, from its start in each process.
  // The feed's clock. Without either, it is probed for a UDP feed, and declared for a linked one.
  kDeclaredClock,
  kAgesFromArrival,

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
  kSourceClockSteps,   // The source's clock steps, and is corrected. A declared one steps back, and a probed one never.
  kProbeFaults,        // Clock probes or their replies are lost or late.
  kGapUpdates,         // The source loses updates, and says so in a message.
  kVariableMessages,   // A message has 0, 1 or 2 updates, and long runs of them have none.
  kRewinds,            // A restarted handler replays the session from its start.
  kHandlerSnapshots,   // A handler loads snapshots, which can be ahead of its line or behind it.
  kPartialSnapshots,   // They lack a third of the symbols.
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
  kWallClockSteps,         // Frequent steps of wall clocks, and crashes that lose a segment.
  kLongEvents,             // An event has many updates: those of a long message, or of messages in up to two items.
  kSharedPorts,  // Receivers and servers share their ports and threads with an overloaded stream. No seed draws it.
  kBooks,        // The feed has books of up to three levels. No seed draws it.
  kPartition,    // The stream is one of three partitions, and its feed defines symbols of the others. Nor this one.
  kExitSignals,  // The kernel reports each crash of a publisher to its host's server. Nor this one.
  kFeedRepair,   // The sender of a UDP feed answers repair requests. Nor this one.
};

// clang-format off
inline constexpr auto kFaultKindNames = std::to_array<std::string_view>({
    "udp_feed", "unsequenced_feed", "replay", "declared_clock", "ages_from_arrival", "no_refresh", "rare_heartbeats",
    "quiet_market", "unequal_lines", "late_feed", "two_lines", "different_datagram", "symbol_moves", "early_updates",
    "bad_updates", "many_bad_updates", "repeated_trades", "reused_session", "earlier_session", "wrong_session",
    "impossible_session", "stray_heartbeats", "old_session", "sequence_jumps", "outlier_sequence", "source_clock_steps",
    "probe_faults", "gap_updates", "variable_messages", "rewinds", "handler_snapshots", "partial_snapshots",
    "untimed_heartbeats", "reported_losses", "different_ids", "different_times", "paused_standby", "constant_faults",
    "clean_failovers", "mirror", "conflation", "changing_subscriptions", "user_kinds", "wall_clock_steps",
    "long_events", "shared_ports", "books", "partition", "exit_signals", "feed_repair"});
// clang-format on
static_assert(kFaultKindNames.size() == static_cast<std::size_t>(FaultKind::kFeedRepair) + 1);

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
