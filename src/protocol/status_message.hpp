#pragma once

#include <optional>

#include "protocol/host_context.hpp"

namespace furlong {

// Describes a segment. `head` is empty if it has no table.
[[nodiscard]] StatusMessage describe_segment(const std::optional<StreamState>& head,
                                             const Epoch& highest_epoch) noexcept;

// A local time on a clock that no feed's clock is slower than. FeedMark::clock_offset_ns is relative to it.
[[nodiscard]] inline std::int64_t get_slow_time_ns(const ClusterConfig& config, std::int64_t time_ns) noexcept {
  return time_ns - time_ns / 1'000'000 * config.clock_drift_ppm;
}

// With the offset for this host's clock.
[[nodiscard]] FeedMark get_local_mark(const ClusterConfig& config, const StatusMessage& status,
                                      std::int64_t now_ns) noexcept;

// Makes `status`, which describes `head`, the answer to `probe` and sends it.
void answer_probe(const HostContext& context, const Message& probe, const std::optional<StreamState>& head,
                  StatusMessage status, std::int64_t now_ns) noexcept;

// Describes `head` to the writer of every publisher host, except this host's if is_own_host_skipped.
void announce_to_publishers(const HostContext& context, const std::optional<StreamState>& head,
                            const Epoch& highest_epoch, bool is_own_host_skipped, std::int64_t now_ns) noexcept;

[[nodiscard]] inline std::int64_t get_announcement_interval_ns(const ClusterConfig& config) noexcept {
  return std::clamp(config.takeover_timeout_ns / 5, 10 * kMillisecondNs, 20 * kMillisecondNs);
}
// Between hosts, FeedMark::clock_offset_ns is a lower bound of the source's clock when the status was made.
void add_source_time(const ClusterConfig& config, const std::optional<StreamState>& head, StatusMessage& status,
                     std::int64_t now_ns) noexcept;

}  // namespace furlong
