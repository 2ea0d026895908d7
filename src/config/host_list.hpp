#pragma once

#include <vector>

#include "config/config.hpp"

namespace furlong {

// The host list of a daemon that runs with `running` and has read `reloaded`. Every host keeps its index: a new plain
// host is appended, and a missing one gets is_removed. Throws ConfigError if the stream, or the publisher, recovery or
// relay hosts differ.
[[nodiscard]] std::vector<HostConfig> merge_host_lists(const ClusterConfig& running, const ClusterConfig& reloaded);

}  // namespace furlong
