#include "protocol/publisher/election.hpp"

#include <array>

namespace furlong {
namespace {

// In election timeouts.
constexpr std::int64_t kRestartFactor = 2;     // Lets a standby that has followed the stream go first.
constexpr std::int64_t kIncompleteFactor = 3;  // Lets a standby that would lose no state go first.
constexpr std::int64_t kStartFactor = 5;       // Lets the first publisher of the configuration win a common start.
constexpr std::int64_t kStalenessFactor = 6;
constexpr std::int64_t kUndeliveredFactor = 6;

// By backoff level: the time from a displacement to the next takeover from a publisher that may still be running.
constexpr std::array<std::int64_t, 6> kBackoffNs{
    0, 0, 400 * kMillisecondNs, 4 * kSecondNs, 16 * kSecondNs, 64 * kSecondNs};
constexpr std::uint32_t kLongBackoffLevel = 3;
constexpr std::int64_t kBackoffMemoryNs = 10 * kSecondNs;
// A continuation costs no update, so the backoff delays it only while stalls follow each other within this time.
constexpr std::int64_t kStallMemoryNs = 200 * kMillisecondNs;

std::uint32_t get_level(const Backoff& backoff) noexcept {
  return backoff.elapsed_ns < kBackoffNs[backoff.level] + kBackoffMemoryNs ? backoff.level : 0;
}

}  // namespace

TakeoverPlan plan_takeover(const ClusterConfig& config, const StreamHealth& stream, const Candidate& candidate,
                           const Backoff& backoff) noexcept {
  if (candidate.completeness == Completeness::kMore) return {TakeoverReason::kMoreComplete, 0};
  const std::int64_t election_timeout_ns = get_election_timeout_ns(config);
  const std::uint32_t level = get_level(backoff);
  const bool is_complete = candidate.completeness == Completeness::kSame;
  const std::int64_t start_factor = stream.has_any_epoch_advanced || candidate.can_continue ? 0
                                    : !candidate.is_first_publisher                         ? kStartFactor
                                    : stream.has_epoch                                      ? kRestartFactor
                                                                                            : 0;

  TakeoverPlan plan{TakeoverReason::kSilence, kBackoffNs.back() + 1000 * election_timeout_ns};
  const auto consider = [&](TakeoverReason reason, std::int64_t delay_ns) {
    if (delay_ns < plan.delay_ns && plan.delay_ns != 0) plan = {reason, std::max<std::int64_t>(delay_ns, 0)};
  };
  // Standbys wait in the order of the configuration, so that they rarely start epochs at the same time.
  const auto get_wait_ns = [&](std::int64_t factor, std::int64_t unit_ns) {
    return factor * unit_ns + candidate.rank * unit_ns / 2 + start_factor * election_timeout_ns;
  };
  if (stream.handover_ns) {
    consider(TakeoverReason::kHandover,
             candidate.rank * std::min(config.takeover_timeout_ns / 2, 5 * kMillisecondNs) - *stream.handover_ns);
  }

  // A displaced publisher that still runs shows that stalls exceed takeover_timeout on these machines.
  std::int64_t silence_unit_ns = election_timeout_ns;
  if (candidate.can_continue && stream.has_any_epoch_advanced) {
    const bool has_stalls = std::min(backoff.elapsed_ns, stream.steady_ns) < kStallMemoryNs;
    const std::uint32_t stall_level = std::min(level, !has_stalls ? 0 : candidate.is_backlog_full ? 1 : level);
    silence_unit_ns = std::min(config.takeover_timeout_ns << 2 * stall_level, silence_unit_ns);
  }
  // An epoch that advanced and then stopped has failed. One that never did may only be out of this host's reach.
  const std::int64_t silence_backoff_ns =
      stream.has_epoch_advanced ? 0 : kBackoffNs[std::min(level, kLongBackoffLevel)];
  consider(TakeoverReason::kSilence,
           std::max(get_wait_ns(is_complete ? 1 : kIncompleteFactor, silence_unit_ns) - stream.silence_ns,
                    silence_backoff_ns - backoff.elapsed_ns));

  const auto consider_preemption = [&](TakeoverReason reason, std::int64_t factor, std::int64_t duration_ns) {
    consider(reason,
             std::max(get_wait_ns(factor, election_timeout_ns) - duration_ns, kBackoffNs[level] - backoff.elapsed_ns));
  };
  // A silent stream also lags and reaches nobody, but that is no other reason.
  if (stream.silence_ns >= election_timeout_ns / 2) return plan;
  if (is_complete) {
    consider_preemption(TakeoverReason::kLag, 1, stream.lag_ns);
    consider_preemption(TakeoverReason::kStaleness, kStalenessFactor, stream.staleness_ns);
  }
  if (stream.is_feed_late) {
    consider(TakeoverReason::kStaleness,
             get_wait_ns(is_complete ? 1 : kIncompleteFactor, election_timeout_ns) - stream.staleness_ns);
  }
  consider_preemption(TakeoverReason::kUndelivered, kUndeliveredFactor, stream.undelivered_ns);
  return plan;
}

// A takeover from a running publisher that was undone did not help, and another one soon would not either.
std::uint32_t raise_backoff_level(const Backoff& backoff, TakeoverReason own_reason) noexcept {
  const std::uint32_t min_level = own_reason > TakeoverReason::kSilence ? kLongBackoffLevel : 1;
  return std::clamp<std::uint32_t>(get_level(backoff) + 1, min_level, kBackoffNs.size() - 1);
}

}  // namespace furlong
