#pragma once

#include <optional>

#include "protocol/host_context.hpp"

namespace furlong {

// Only in the status of a recovery server: its host's active publisher has exited.
inline constexpr std::uint64_t kPublisherExitedFlag = 16384;

// The maxima of what a process has heard of from any host.
struct HighestKnown {
  Epoch epoch;
  std::uint64_t generation = 0;
};

// `head` is empty if the segment has no table.
[[nodiscard]] StatusMessage describe_segment(const std::optional<StreamState>& head,
                                             const HighestKnown& highest) noexcept;

// Describes `head` to the sender of `probe`.
void answer_probe(const HostContext& context, const Message& probe, const std::optional<StreamState>& head,
                  const HighestKnown& highest, std::int64_t now_ns) noexcept;

// Describes `head` to the writer of every publisher host, except this host's if is_own_host_skipped.
void announce_to_publishers(const HostContext& context, const std::optional<StreamState>& head,
                            const HighestKnown& highest, bool is_own_host_skipped) noexcept;

[[nodiscard]] inline std::int64_t get_announcement_interval_ns(const ClusterConfig& config) noexcept {
  return std::clamp(config.takeover_timeout_ns / 5, 10 * kMillisecondNs, 20 * kMillisecondNs);
}

}  // namespace furlong
