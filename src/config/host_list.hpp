#pragma once

#include <vector>

#include "config/config.hpp"

namespace furlong {

// In the environment of the daemons of a `furlong up` that runs every host. A change of the publishers takes several
// steps in order (a feed for the new one, its readiness and a handover), so they refuse it as `furlong up` does.
inline constexpr const char* kFixedPublishersVariable = "FURLONG_FIXED_PUBLISHERS";

// Throws ConfigError.
void require_same_publishers(const ClusterConfig& running, const ClusterConfig& reloaded);

// The host list of a daemon that runs with `running` and has read `reloaded`. Every host keeps its index: a new
// host is appended, and a missing one gets is_removed and loses its roles. Only is_forwarding_allowed changes in the
// others. Throws ConfigError if the stream or a remaining host's roles differ.
[[nodiscard]] std::vector<HostConfig> merge_host_lists(const ClusterConfig& running, const ClusterConfig& reloaded);

}  // namespace furlong
