#pragma once

#include <algorithm>
#include <cstdint>

#include "furlong/clock.hpp"
#include "metrics/stale_reason.hpp"
#include "segment/stream_state.hpp"

namespace furlong {

// Large if the origin time or the clock bound is unknown.
[[nodiscard]] inline std::int64_t get_age_ns(const StreamState& state, std::int64_t now_ns) noexcept {
  // Unsigned, because the segment's content is not trusted to stay clear of overflow.
  return static_cast<std::int64_t>(static_cast<std::uint64_t>(now_ns) -
                                   static_cast<std::uint64_t>(state.origin_time_ns) -
                                   static_cast<std::uint64_t>(state.clock_bound.offset_ns));
}

inline constexpr std::int64_t kDiagnosisMarginNs = 20 * kMillisecondNs;

// Data of this age has been missing for long enough that a running writer has set the flag of its cause: a publisher
// has noticed a silent feed, and a receiver has asked the other hosts.
[[nodiscard]] inline std::int64_t get_diagnosis_age_ns(std::int64_t stream_max_age_ns) noexcept {
  return std::clamp(stream_max_age_ns, 80 * kMillisecondNs, -kNoTimeNs) + kDiagnosisMarginNs;
}

// Why `head`, which is not fresh, is not newer. kNoData if its flags do not say yet.
[[nodiscard]] inline StaleReason diagnose_stream(const StreamState& head, std::int64_t stream_max_age_ns,
                                                 std::int64_t now_ns) noexcept {
  const auto has_flag = [&](std::uint64_t flag) { return (head.flags & flag) != 0; };
  if (has_flag(kStoppedFlag)) return StaleReason::kNoWriter;
  // A host that refuses an epoch renews only the conflict flag.
  if (has_flag(kIsolatedFlag) && !has_flag(kFeedConflictFlag)) return StaleReason::kHostLink;
  if (has_flag(kFeedConflictFlag) || head.feed_mark.is_conflict()) return StaleReason::kFeedConflict;
  if (has_flag(kFeedSilentFlag)) return StaleReason::kFeedSilent;
  if (has_flag(kFeedLateFlag)) return StaleReason::kFeedLate;
  if (has_flag(kInLossFlag) && !has_flag(kOriginFlag)) return StaleReason::kPacketLoss;
  if (!head.clock_bound.is_known()) return StaleReason::kNoClockBound;
  // The publisher's own host has no other host to ask.
  const std::int64_t overdue_age_ns =
      has_flag(kOriginFlag) ? stream_max_age_ns + kDiagnosisMarginNs : get_diagnosis_age_ns(stream_max_age_ns);
  const bool is_overdue = get_age_ns(head, now_ns) > overdue_age_ns;
  return is_overdue && has_flag(kOriginFlag | kLiveSilentFlag) ? StaleReason::kPublisher : StaleReason::kNoData;
}

}  // namespace furlong
