#pragma once

#include <vector>

#include "config/config.hpp"

namespace furlong {

// The host list of a daemon that runs with `running` and has read `reloaded`. Every host keeps its index: a new
// host is appended, and a missing one gets is_removed and loses its roles. Throws ConfigError if the stream, the relays
// or a remaining host's roles differ.
[[nodiscard]] std::vector<HostConfig> merge_host_lists(const ClusterConfig& running, const ClusterConfig& reloaded);

}  // namespace furlong
