#include "protocol/failover/election.hpp"

#include <array>
#include <tuple>

namespace furlong {
namespace {

// In steps of kMinElectionTimeoutNs.
constexpr std::int64_t kRestartFactor = 2;     // Lets a standby that has followed the stream go first.
constexpr std::int64_t kIncompleteFactor = 2;  // Lets a standby that would lose no state go first.
constexpr std::int64_t kStartFactor = 5;       // Lets the first publisher of the configuration win a common start.
// In election timeouts. Lets the hosts of a running publisher recover first.
constexpr std::int64_t kDeficitFactor = 5;

// By backoff level: the time from a displacement to the next takeover from a publisher that may still be running.
constexpr std::array<std::int64_t, 6> kBackoffNs{
    0, 0, 400 * kMillisecondNs, 4 * kSecondNs, 16 * kSecondNs, 64 * kSecondNs};
constexpr std::uint32_t kShortLevel = 2;  // Within P5, and enough for hosts to enter an epoch whose feed is late.
constexpr std::uint32_t kLongLevel = 3;
// In election timeouts. Longer than another publisher needs to undo a takeover.
constexpr std::int64_t kLastingFactor = 20;
constexpr std::int64_t kBackoffMemoryNs = 10 * kSecondNs;
// A continuation costs no update, so the backoff delays it only while stalls follow each other within this time.
constexpr std::int64_t kStallMemoryNs = 200 * kMillisecondNs;
// The default takeover_timeout. A shorter one does not shorten the limit of the stale time.
constexpr std::int64_t kMinStallTimeoutNs = 20 * kMillisecondNs;

}  // namespace

std::int64_t get_deficit_limit_ns(const ClusterConfig& config, const StreamHealth& stream) noexcept {
  return (stream.is_feed_late ? 1 : kDeficitFactor) * get_election_timeout_ns(config) + 2 * stream.tolerance_ns;
}

std::uint32_t get_backoff_level(const Backoff& backoff) noexcept {
  return backoff.elapsed_ns < kBackoffNs[backoff.level] + kBackoffMemoryNs ? backoff.level : 0;
}

TakeoverPlan plan_takeover(const ClusterConfig& config, const StreamHealth& stream, const Candidate& candidate,
                           const Backoff& backoff) noexcept {
  using enum TakeoverReason;
  // A long takeover_timeout tolerates the stalls of a publisher that has the stream, and then there is none.
  const std::int64_t timeout_ns = stream.are_all_restarted ? kMinElectionTimeoutNs : get_election_timeout_ns(config);
  const std::uint32_t level = get_backoff_level(backoff);
  const bool is_complete = candidate.completeness != Completeness::kLess && !stream.is_isolated;
  const std::int64_t loss_factor = is_complete ? 0 : kIncompleteFactor;
  const std::int64_t start_factor = stream.has_advanced             ? 0
                                    : candidate.can_continue        ? 1
                                    : !candidate.is_first_publisher ? kStartFactor
                                    : stream.has_epoch              ? kRestartFactor
                                                                    : 0;
  // A takeover that costs a snapshot also waits for the repairs that would make it a continuation.
  std::int64_t unit_ns = timeout_ns;
  std::int64_t tolerance_ns =
      stream.is_ahead && stream.has_advanced && !candidate.can_continue ? kMaxToleranceNs : stream.tolerance_ns;
  if (candidate.can_continue && is_complete && stream.has_advanced && !stream.is_bypassed) {
    // A displaced publisher that still runs shows that stalls exceed takeover_timeout on these machines.
    const bool has_stalls = std::min(backoff.elapsed_ns, stream.steady_ns) < kStallMemoryNs;
    unit_ns = std::min(config.takeover_timeout_ns << 2 * (has_stalls ? level : 0), timeout_ns);
    if (candidate.is_backlog_full) std::tie(unit_ns, tolerance_ns) = std::pair(config.takeover_timeout_ns, 0);
  }
  // Only the first unit tolerates a stall of the stream. The steps after it order the standbys, so a long
  // takeover_timeout does not lengthen them.
  const std::int64_t silence_wait_ns =
      std::max(unit_ns + (loss_factor + start_factor) * kMinElectionTimeoutNs, tolerance_ns) +
      candidate.rank * std::min(unit_ns, kMinElectionTimeoutNs) / 2;
  TakeoverPlan plan{kSilence, INT64_MAX};
  const auto consider = [&](TakeoverReason reason, std::int64_t wait_ns, std::uint32_t backoff_level) {
    const auto delay_ns = std::max<std::int64_t>({wait_ns, kBackoffNs[backoff_level] - backoff.elapsed_ns, 0});
    if (delay_ns < plan.delay_ns) plan = {reason, delay_ns};
  };

  // Two quorums share a host, which sees the other's epoch advance. So a takeover with one needs no backoff, if the
  // displaced publisher has no cause to undo it. Without one, a displacement shows that this host's own links fail.
  const std::uint32_t cutoff_level = stream.has_quorum || level == 0 ? 0 : kLongLevel;
  const bool is_observable = stream.has_epoch && stream.has_quorum && !candidate.has_missed_epoch;
  const bool has_stopped = candidate.is_in_epoch || (is_observable && stream.silence_ns >= timeout_ns);
  const std::uint32_t silence_level =
      has_stopped ? 0 : std::max(candidate.is_late ? level : std::min(level, kShortLevel), cutoff_level);
  const std::int64_t handover_wait_ns = candidate.rank * std::min(config.takeover_timeout_ns / 2, 5 * kMillisecondNs);
  if (candidate.completeness == Completeness::kMore && !candidate.is_lagging)
    consider(kMoreComplete, 0, level > 1 ? cutoff_level : 0);
  if (stream.handover_ns) consider(kHandover, handover_wait_ns - *stream.handover_ns, 0);
  consider(kSilence, silence_wait_ns - stream.silence_ns, silence_level);
  // Only the rule for silence applies.
  if (stream.silence_ns >= timeout_ns / 2 || !stream.has_witness || candidate.is_lagging) return plan;
  consider(kDeficit, get_deficit_limit_ns(config, stream) + candidate.rank * timeout_ns / 2 - stream.deficit_ns,
           std::max(stream.is_feed_late ? 0 : level, cutoff_level));
  if (stream.outage_ns != 0) {
    // No tolerance lengthens an outage, and a takeover that lasted shows no fault of this publisher's own.
    consider(
        kDeficit, (kDeficitFactor + 1) * timeout_ns + candidate.rank * timeout_ns / 2 - stream.outage_ns,
        std::max(backoff.active_ns < kLastingFactor * timeout_ns ? level : std::min(level, kShortLevel), cutoff_level));
  }
  if (stream.stale_ns != 0 && candidate.can_continue) {
    // Each stall is shorter than takeover_timeout, so one is never enough. They may follow the active role, as in an
    // overload, so a displaced publisher waits.
    const std::int64_t limit_ns = 3 * std::max(config.takeover_timeout_ns, kMinStallTimeoutNs) / 2;
    consider(kDeficit, limit_ns + candidate.rank * limit_ns / 4 - stream.stale_ns,
             level == 0 ? 0 : std::max(level, kLongLevel));
  }
  return plan;
}

// A takeover from a running publisher that was undone did not help, and another one soon would not either.
std::uint32_t raise_backoff_level(const Backoff& backoff, TakeoverReason own_reason) noexcept {
  const std::uint32_t min_level = own_reason == TakeoverReason::kDeficit ? kLongLevel : 1;
  return std::clamp<std::uint32_t>(get_backoff_level(backoff) + 1, min_level, kBackoffNs.size() - 1);
}

}  // namespace furlong
