#pragma once

#include <array>
#include <cstdint>
#include <initializer_list>
#include <string_view>

namespace furlong::simulation {

// What a run can have besides the process, clock and network faults that every run has.
enum class FaultKind : std::uint8_t {
  kUdpFeed,          // The feed passes the datagram decoder and the line arbiter, instead of a linked handler.
  kNoRefresh,        // The feed has no refresh cycle.
  kRareHeartbeats,   // A feed message every 40 ms, with a max_age of 250 ms.
  kUnequalLines,     // Each publisher's feed has its own constant delay, and loses single messages.
  kLateFeed,         // One publisher's feed is up to a second late, and its host may be partitioned.
  kSymbolMoves,      // A symbol takes another id, which may belong to another symbol.
  kEarlyUpdates,     // Updates precede their definition.
  kBadUpdates,       // Ids at or above max_instruments, and invalid kinds and statuses.
  kRepeatedTrades,   // The refresh cycle repeats the last trade with kRefreshFlag.
  kRestartSameId,    // The feed restarts at sequence 1 under the same session id.
  kLowerSessionId,   // A new session has a lower id.
  kOldSession,       // Messages of a superseded session arrive, as late duplicates or from a sender that still runs.
  kSequenceJumps,    // The feed skips sequences, with or without lost updates.
  kOutlierSequence,  // One heartbeat has a sequence that is far too high.
  kPausedStandby,    // The active publisher crashes and restarts while the standbys are paused.
  kConstantFaults,   // Faults stay unchanged for seconds.
  kDifferentIds,     // Each publisher's handler assigns other instrument ids.
  kDifferentTimes,   // Each publisher's handler stamps other source times.
  kCleanFailovers,   // Only crashes and handovers with a ready standby, which must cost no update.
  kMirror,           // A second live path, which the standbys feed unless the handlers differ.
  kConflation,       // Half of the readers conflate.
  kChangingSubscriptions,  // Readers add and remove symbols.
  kUserKinds,              // The feed has two user-defined kinds of update.
};

inline constexpr auto kFaultKindNames = std::to_array<std::string_view>({"udp_feed",         "no_refresh",
                                                                         "rare_heartbeats",  "unequal_lines",
                                                                         "late_feed",        "symbol_moves",
                                                                         "early_updates",    "bad_updates",
                                                                         "repeated_trades",  "restart_same_id",
                                                                         "lower_session_id", "old_session",
                                                                         "sequence_jumps",   "outlier_sequence",
                                                                         "paused_standby",   "constant_faults",
                                                                         "different_ids",    "different_times",
                                                                         "clean_failovers",  "mirror",
                                                                         "conflation",       "changing_subscriptions",
                                                                         "user_kinds"});

class FaultKinds {
 public:
  constexpr FaultKinds(std::initializer_list<FaultKind> kinds = {}) {
    for (const FaultKind kind : kinds) insert(kind);
  }

  constexpr void insert(FaultKind kind) { bits_ |= 1U << static_cast<unsigned>(kind); }
  [[nodiscard]] constexpr bool contains(FaultKind kind) const {
    return ((bits_ >> static_cast<unsigned>(kind)) & 1U) != 0;
  }
  [[nodiscard]] constexpr bool contains_any(FaultKinds kinds) const { return (bits_ & kinds.bits_) != 0; }

 private:
  std::uint32_t bits_ = 0;
};

}  // namespace furlong::simulation
