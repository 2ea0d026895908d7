#pragma once

#include "config/config_table.hpp"
#include "protocol/cluster_config.hpp"

namespace furlong {

// Adds the subnet of a [[hosts]] table to `cluster`, which has the listed hosts. `host` has the table's other keys.
// Returns whether this machine joins as that host, which then has its address: it has exactly one in the subnet, and
// none of cluster.hosts.
[[nodiscard]] bool read_subnet(ConfigTable& table, ClusterConfig& cluster, HostConfig& host);

}  // namespace furlong
