#pragma once

#include <optional>

#include "protocol/host_context.hpp"

namespace furlong {

// The maxima of what a process has heard of from any host.
struct HighestKnown {
  Epoch epoch;
  std::uint64_t reset_ms = 0;
};

// `head` is empty if the segment has no table. With now_ns, the mark's offsets become bounds of their clocks at that
// time; without it, the status has none.
[[nodiscard]] StatusMessage describe_segment(const std::optional<StreamState>& head, const HighestKnown& highest,
                                             std::optional<std::int64_t> now_ns = {}) noexcept;

// A local time on a clock that no feed's clock is slower than, and on one that none is faster than.
[[nodiscard]] inline std::int64_t get_slow_time_ns(std::int64_t time_ns, std::int64_t drift_ppm) noexcept {
  return time_ns - time_ns / 1'000'000 * drift_ppm;
}
[[nodiscard]] inline std::int64_t get_fast_time_ns(std::int64_t time_ns, std::int64_t drift_ppm) noexcept {
  return get_slow_time_ns(time_ns, -drift_ppm);
}

// With the offsets for this host's clock.
[[nodiscard]] FeedMark get_local_mark(const ClusterConfig& config, const StatusMessage& status,
                                      std::int64_t now_ns) noexcept;

// Describes `head` to the sender of `probe`.
void answer_probe(const HostContext& context, const Message& probe, const std::optional<StreamState>& head,
                  const HighestKnown& highest, std::int64_t now_ns) noexcept;

// Describes `head` to the writer of every publisher host, except this host's if is_own_host_skipped.
void announce_to_publishers(const HostContext& context, const std::optional<StreamState>& head,
                            const HighestKnown& highest, bool is_own_host_skipped, std::int64_t now_ns) noexcept;

// Tells every other publisher that a handler has stated `loss` in session_id, under the reset count of `epoch`.
void announce_loss(const HostContext& context, const Epoch& epoch, const StateTimes& times, std::uint64_t session_id,
                   const StatedLoss& loss) noexcept;

[[nodiscard]] inline std::int64_t get_announcement_interval_ns(const ClusterConfig& config) noexcept {
  return std::clamp(config.takeover_timeout_ns / 5, 10 * kMillisecondNs, 20 * kMillisecondNs);
}

}  // namespace furlong
