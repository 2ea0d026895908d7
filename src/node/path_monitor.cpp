#include "node/path_monitor.hpp"

#include <fmt/format.h>

#include <utility>

#include "config/config.hpp"
#include "os/logger.hpp"

namespace furlong {
namespace {

// A measurement window has at least this many checks and expected items. Random loss rarely takes all of them.
constexpr unsigned kMinWindowCheckCount = 10;
constexpr std::uint64_t kMinExpectedCount = 4;
// A path that is not in use, such as an active publisher's received groups, counts as up after this many.
constexpr unsigned kMaxWindowCheckCount = 100;
constexpr std::uint64_t kSlowDivisor = 4;

}  // namespace

std::string get_path_name(const ClusterConfig& config, const PathCounters& path) {
  const auto id = static_cast<std::uint32_t>(path.id.get());
  if (get_kind(path) == PathKind::kRecoveryServer) return describe_host_address(config, id);
  if (get_kind(path) == PathKind::kFeedLine) return id == 0 ? "line_a" : "line_b";
  return id == 0 ? "live_group" : "mirror_group";
}

std::string describe_path(const ClusterConfig& config, const PathCounters& path) {
  return fmt::format("kind={} path={} state={}", get_name(get_kind(path)), get_path_name(config, path),
                     get_name(get_state(path)));
}

void PathMonitor::check_paths(const ClusterConfig& config) {
  const std::span<PathCounters> paths = get_paths(counters_);
  for (std::size_t index = 0; index < paths.size(); ++index) {
    PathCounters& path = paths[index];
    const PathState state = measure_state(path, histories_[index]);
    if (state == get_state(path)) continue;
    path.state.set(static_cast<std::uint64_t>(state));
    if (state == PathState::kUp) {
      get_logger()->info("a path works again: {}", describe_path(config, path));
    } else {
      get_logger()->warn("a path has failed: {}", describe_path(config, path));
    }
  }
}

// The total of the other paths, which are one at most where they carry the same data.
std::uint64_t PathMonitor::get_expected_count(const PathCounters& path) const noexcept {
  std::uint64_t count = path.expected_count.get();
  if (get_kind(path) != PathKind::kFeedLine && get_kind(path) != PathKind::kReceivedGroup) return count;
  for (const PathCounters& other : get_paths(counters_)) {
    if (&other != &path && get_kind(other) == get_kind(path)) count += other.timely_count.get();
  }
  return count;
}

PathState PathMonitor::measure_state(const PathCounters& path, PathHistory& history) const noexcept {
  const Window end{std::exchange(history.expected_count, get_expected_count(path)), path.delivered_count.get(),
                   path.timely_count.get()};
  if (path.has_interface_error.get() != 0) {
    history.window = end;
    return PathState::kNoInterface;
  }
  const std::uint64_t expected_count = end.expected_count - history.window.expected_count;
  // While the other path delivers nothing either, whatever this one delivers shows that it works.
  const std::uint64_t timely_count = end.timely_count - history.window.timely_count;
  const bool is_idle = std::max(expected_count, timely_count) < kMinExpectedCount;
  if (++history.window.check_count < (is_idle ? kMaxWindowCheckCount : kMinWindowCheckCount)) {
    return get_state(path) == PathState::kNoInterface ? PathState::kUp : get_state(path);
  }
  const Window start = std::exchange(history.window, end);
  if (is_idle) return PathState::kUp;
  if (end.delivered_count == start.delivered_count) return PathState::kSilent;
  return timely_count * kSlowDivisor < expected_count ? PathState::kSlow : PathState::kUp;
}

}  // namespace furlong
