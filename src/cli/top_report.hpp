#pragma once

#include <nlohmann/json.hpp>
#include <optional>
#include <string>
#include <vector>

#include "metrics/statistics_file.hpp"
#include "node/host_diagnosis.hpp"
#include "protocol/cluster_config.hpp"

namespace furlong {

// One observation of a host.
struct HostSample {
  std::optional<SegmentGeometry> geometry;  // Empty without a segment.
  std::optional<StreamState> head;          // Read before the processes, so a reader's lag is never overstated.
  std::int64_t time_ns = 0;
  std::vector<ProcessStatistics> processes;
};

// Rates and latency percentiles cover the time between the samples. `cluster` supplies host names, and may be empty.
[[nodiscard]] std::string format_host_report(const ClusterConfig& cluster, const HostSample& previous,
                                             const HostSample& current);

// Appends the stream, role, name, process id and counters of each process to the array `document`.
void add_processes_json(nlohmann::ordered_json& document, const std::string& stream,
                        const std::vector<ProcessStatistics>& processes);

}  // namespace furlong
