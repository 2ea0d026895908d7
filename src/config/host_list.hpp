#pragma once

#include "config/config.hpp"

namespace furlong {

// In the environment of the daemons of a `furlong up` that runs every host. A change of the publishers takes several
// steps in order (a feed for the new one, its readiness and a handover), so they refuse it as `furlong up` does.
inline constexpr const char* kFixedPublishersVariable = "FURLONG_FIXED_PUBLISHERS";

// Throws ConfigError if a stream's name, partitions, ports or keys' paths, or a remaining host's roles differ.
void require_reloadable(const ClusterConfig& running, const ClusterConfig& reloaded);

// The verdict on a reload: throws ConfigError unless `host`, of `running`, can apply all of `reloaded` and can use the
// key files. It changes nothing, and depends on no role, so all processes of a host apply a file or none does.
void require_reloadable(const ClusterFile& running, const ClusterFile& reloaded, const HostConfig& host);

}  // namespace furlong
