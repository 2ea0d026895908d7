#pragma once

#include <array>
#include <cstdint>
#include <string>

#include "metrics/path_status.hpp"
#include "protocol/cluster_config.hpp"

namespace furlong {

// "line_a", "line_b", "live_group", "mirror_group", or the name of a server's host.
[[nodiscard]] std::string get_path_name(const ClusterConfig& config, const PathCounters& path);
// "kind=... path=... state=..."
[[nodiscard]] std::string describe_path(const ClusterConfig& config, const PathCounters& path);

// Derives the state of each path in Counters::paths from its counts, by one rule for every kind, and logs the changes.
//
// A path is expected to deliver its own expected_count and, if it carries a copy of the same data, what the other
// path of its kind delivered.
class PathMonitor {
 public:
  explicit PathMonitor(Counters& counters) noexcept : counters_(counters) {}

  // Call it about ten times a second.
  void check_paths(const ClusterConfig& config);

 private:
  // The totals at the start of a path's measurement window.
  struct Window {
    std::uint64_t expected_count = 0;
    std::uint64_t delivered_count = 0;
    std::uint64_t timely_count = 0;
    unsigned check_count = 0;
  };
  struct PathHistory {
    Window window;
    // As of the previous check, so that data in flight does not count as missing.
    std::uint64_t expected_count = 0;
  };

  [[nodiscard]] std::uint64_t get_expected_count(const PathCounters& path) const noexcept;
  [[nodiscard]] PathState measure_state(const PathCounters& path, PathHistory& history) const noexcept;

  Counters& counters_;
  std::array<PathHistory, Counters::kMaxPathCount> histories_{};
};

}  // namespace furlong
