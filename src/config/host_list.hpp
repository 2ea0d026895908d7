#pragma once

#include "config/config.hpp"

namespace furlong {

// In the environment of the daemons of a `furlong up` that runs every host. A change of the publishers takes several
// steps in order (a feed for the new one, its readiness and a handover), so they refuse it as `furlong up` does.
inline constexpr const char* kFixedPublishersVariable = "FURLONG_FIXED_PUBLISHERS";

// These throw ConfigError.
void require_same_partitions(const ClusterConfig& running, const ClusterConfig& reloaded);
void require_same_partitions(const ClusterConfig& running, const ClusterFile& reloaded);
void require_same_publishers(const ClusterConfig& running, const ClusterConfig& reloaded);

// For a daemon that runs with `running` and has read `reloaded`. Throws ConfigError if the stream or a remaining host's
// roles differ.
void require_reloadable(const ClusterConfig& running, const ClusterConfig& reloaded);

}  // namespace furlong
