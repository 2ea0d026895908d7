#pragma once

#include <cstdint>
#include <optional>

#include "metrics/takeover_reason.hpp"
#include "protocol/cluster_config.hpp"

// When a standby starts an epoch. Only availability depends on it: two live epochs both carry true prices.
// docs/architecture.md has the table of delays.
namespace furlong {

inline constexpr std::int64_t kMinElectionTimeoutNs = 50 * kMillisecondNs;

// The unit of every delay except that of a continuation after silence. The others cost a snapshot, or rest on slower
// evidence, so a short takeover_timeout does not shorten them.
[[nodiscard]] inline std::int64_t get_election_timeout_ns(const ClusterConfig& config) noexcept {
  return std::max(config.takeover_timeout_ns, kMinElectionTimeoutNs);
}

// The longest wait for a stalled publisher. It leaves 200 ms of a failover's 500 ms for the backlog or a snapshot.
inline constexpr std::int64_t kMaxToleranceNs = 300 * kMillisecondNs;

// The stream, compared with the standby's own feed.
struct StreamHealth {
  std::int64_t silence_ns = 0;  // For this time, no host has seen it advance.
  // The time in which this standby would have served readers better, less that in which it would not. 0 while the
  // stream is timely.
  std::int64_t deficit_ns = 0;
  std::int64_t stale_ns = 0;                // The same for the part of each silence in which readers were stale.
  std::int64_t outage_ns = 0;               // For this time it has advanced with a deficit, and no host has been fresh.
  std::int64_t tolerance_ns = 0;            // This standby could as well have a stall of this length itself.
  std::int64_t steady_ns = INT64_MAX;       // Since the end of the last silence of takeover_timeout or more.
  std::optional<std::int64_t> handover_ns;  // Its publisher has asked for a takeover that this standby can give.
  std::uint64_t missing_count = 0;          // With is_ahead, the stream's updates that this standby's host lacks.
  bool is_ahead = false;           // Another host has more of the session of this standby's feed than its own host.
  bool has_epoch = false;          // Some host has reported its state in the followed one.
  bool has_advanced = false;       // Any epoch has, since this process started.
  bool are_all_restarted = false;  // Every publisher has restarted, and none has seen an epoch advance.
  bool is_feed_late = false;       // Its publisher says that its own feed causes the staleness.
  bool has_quorum = false;         // Its server runs, and most hosts have answered it during this failure.
  bool is_isolated = false;        // None has, and its own feed has stopped too.
  bool is_bypassed = false;        // It advances without live data, so only statuses show its progress.
  bool has_witness = false;        // Any other host has answered it during this failure.
  bool is_server_down = false;     // The recovery server of the standby's host does not run.
  bool is_multicast_down = false;  // The standby's multicast reaches no other host.
};

// Of the epoch that the standby would start, relative to the stream.
enum class Completeness : std::uint8_t { kLess, kSame, kMore };

struct Candidate {
  Completeness completeness = Completeness::kSame;
  bool can_continue = false;      // Its epoch would cost readers no gap.
  bool is_backlog_full = false;   // A longer wait could end that, or keep readers stale for the rest of a burst.
  bool is_in_epoch = false;       // Its host has entered the highest epoch that it has heard of.
  bool has_missed_epoch = false;  // It does not even follow that one.
  bool is_late = false;           // Its epoch would make nothing fresh.
  bool is_lagging = false;        // Its epoch would start far behind a stream that advances.
  bool is_first_publisher = false;
  std::int64_t rank = 0;  // Among the standbys: first those that can continue, each in the configuration's order.
};

// Grows with each displacement that a publisher did not ask for, which shows that takeovers do not help here.
// A handover resets it.
struct Backoff {
  std::uint32_t level = 0;
  std::int64_t elapsed_ns = 0;  // Since the last displacement.
  std::int64_t active_ns = 0;   // For how long it had been active by then.
};

struct TakeoverPlan {
  TakeoverReason reason = TakeoverReason::kSilence;
  std::int64_t delay_ns = 0;  // From now, if the failure lasts. 0: the takeover is due.
};

// The deficit at which the first standby replaces a publisher that still runs.
[[nodiscard]] std::int64_t get_deficit_limit_ns(const ClusterConfig& config, const StreamHealth& stream) noexcept;
// The earliest takeover of a standby whose own feed is live.
[[nodiscard]] TakeoverPlan plan_takeover(const ClusterConfig& config, const StreamHealth& stream,
                                         const Candidate& candidate, const Backoff& backoff) noexcept;

// 0 once the backoff is forgotten.
[[nodiscard]] std::uint32_t get_backoff_level(const Backoff& backoff) noexcept;
// The level after a displacement. own_reason is that of the epoch that was displaced.
[[nodiscard]] std::uint32_t raise_backoff_level(const Backoff& backoff, TakeoverReason own_reason) noexcept;

}  // namespace furlong
