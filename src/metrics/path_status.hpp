#pragma once

#include <algorithm>
#include <cstdint>
#include <span>
#include <string_view>

#include "core/enum_name.hpp"
#include "metrics/counters.hpp"

// The redundant paths of one daemon, in Counters::paths (docs/packet-loss.md). Set-up code adds them, the thread that
// uses one counts its traffic, and PathMonitor derives its state.
namespace furlong {

// With the meaning of PathCounters::id. Append only.
enum class PathKind : std::uint8_t {
  kNone,
  kFeedLine,            // 0 for line A, 1 for line B.
  kReceivedGroup,       // The index in ClusterConfig::get_live_groups().
  kSentGroup,           // The same.
  kRecoveryServer = 5,  // The host's address.
};

// Append only.
enum class PathState : std::uint8_t {
  kUp,
  kNoInterface,  // Its interface is absent or down, has no carrier, or has too low an MTU.
  kSilent,       // It delivered nothing of what was expected.
  kSlow,         // It delivered less than a quarter of that within max_age.
};

[[nodiscard]] inline std::string_view get_name(PathKind kind) noexcept {
  return select_name(kind, {"none", "feed_line", "received_group", "sent_group", "unused", "recovery_server"});
}
[[nodiscard]] inline std::string_view get_name(PathState state) noexcept {
  return select_name(state, {"up", "no_interface", "silent", "slow"});
}
[[nodiscard]] inline PathKind get_kind(const PathCounters& path) noexcept {
  return static_cast<PathKind>(path.kind.get());
}
[[nodiscard]] inline PathState get_state(const PathCounters& path) noexcept {
  return static_cast<PathState>(path.state.get());
}

// The paths that were added.
template <typename AnyCounters>
[[nodiscard]] auto get_paths(AnyCounters& counters) noexcept {
  const std::span paths = std::span(counters.paths).first(Counters::kMaxPathCount);
  return paths.first(std::ranges::find(paths, PathKind::kNone, get_kind) - paths.begin());
}

// For a path that was not added, it returns an entry that nothing reports.
[[nodiscard]] inline PathCounters& find_path(Counters& counters, PathKind kind, std::uint64_t id) noexcept {
  for (PathCounters& path : get_paths(counters)) {
    if (get_kind(path) == kind && path.id.get() == id) return path;
  }
  return counters.paths.back();
}

// Paths beyond Counters::kMaxPathCount are not reported.
inline PathCounters& add_path(Counters& counters, PathKind kind, std::uint64_t id) noexcept {
  if (PathCounters& path = find_path(counters, kind, id); &path != &counters.paths.back()) return path;
  PathCounters& path = counters.paths[get_paths(counters).size()];
  path.id.set(id);
  path.kind.set(static_cast<std::uint64_t>(kind));
  return path;
}

}  // namespace furlong
