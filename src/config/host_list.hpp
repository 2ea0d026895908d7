#pragma once

#include "config/config.hpp"

namespace furlong {

// In the environment of the daemons of a `furlong up` that runs every host. A change of the publishers takes several
// steps in order (a feed for the new one, its readiness and a handover), so they refuse it as `furlong up` does.
inline constexpr const char* kFixedPublishersVariable = "FURLONG_FIXED_PUBLISHERS";

// Throws ConfigError if a stream's name, partitions, ports or keys' paths, or a remaining host's roles differ.
void require_reloadable(const ClusterConfig& running, const ClusterConfig& reloaded);

// The streams that a process serves. The others may have restarted with changes that it has never seen.
struct ReloadScope {
  Role role = Role::kReader;  // Those in which its host has this role, before or after the reload. kReader: any role.
  std::string stream;         // Unless empty, only this one.
};

// The verdict on a reload: throws ConfigError unless `host`, of `running`, can apply `reloaded` to every stream of
// `scope` and can use their key files. It changes nothing, and all processes that serve a stream judge it alike.
void require_reloadable(const ClusterFile& running, const ClusterFile& reloaded, const HostConfig& host,
                        const ReloadScope& scope = {});

}  // namespace furlong
